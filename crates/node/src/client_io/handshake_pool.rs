//! Handshakes. Each costs as much as some hundreds of writes, and anyone can ask for one.
//!
//! So there are two lanes. A link earns places in the fast lane by bringing launches that are
//! attested and new. Other hellos take the slow lane: one thread, which pauses after wasted work.
//! A flood so gets a fraction of a core, and no link is ever shut out.

use super::IoMessage;
use super::links::{LINK_NUMBERS, link_number};
use super::shares::Shares;
use crate::input::ReturnAddress;
use crate::mailbox::Mailbox;
use crate::monitor::Metrics;
use crate::threads::lock;
use std::io;
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::Duration;
use tallyguard_io::{ConnectionId, spawn_pool};
use tallyguard_protocol::handshake::Responder;
use tallyguard_protocol::ids::OwnerId;
use tallyguard_serve::contain;

/// What one I/O thread may have waiting in each lane.
const MAX_FAST: usize = 512;
const MAX_SLOW: usize = 128;
const CREDIT_FOR_A_LAUNCH: u8 = 4;
const PAUSE_AFTER_WASTE: Duration = Duration::from_millis(1);
/// Launches that are remembered as having shaken hands. Of two in one slot, the later is kept.
const REMEMBERED: usize = 1 << 14;
/// Handshake threads yield a busy core to the threads that serve writes.
const NICENESS: i32 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
enum HandshakeLane {
    Fast,
    Slow,
}

struct Hello {
    body: Vec<u8>,
    from: ReturnAddress,
    io_thread: Arc<Mailbox<IoMessage>>,
}

pub struct HandshakeDone {
    pub to: ReturnAddress,
    /// None if the hello was unreadable.
    pub welcome: Option<Vec<u8>>,
    lane: HandshakeLane,
    new_launch: bool,
}

/// The queues to the threads that all I/O threads share.
#[derive(Clone)]
pub struct HandshakePool {
    lanes: [mpsc::Sender<Hello>; 2],
    pool_state: Arc<PoolState>,
}

struct PoolState {
    responder: OnceLock<Responder>,
    seen_launches: Mutex<Vec<OwnerId>>,
    metrics: Arc<Metrics>,
}

impl HandshakePool {
    /// The threads start with the node, while a failure costs no state.
    pub fn start(fast_threads: usize, metrics: Arc<Metrics>) -> io::Result<Self> {
        let seen_launches = Mutex::new(vec![OwnerId([0; 16]); REMEMBERED]);
        let pool_state = Arc::new(PoolState { responder: OnceLock::new(), seen_launches, metrics });
        let open = |lane, threads| {
            let pool_state = pool_state.clone();
            spawn_pool("handshake", threads, move |hellos| pool_state.serve(lane, hellos))
        };
        Ok(Self {
            lanes: [open(HandshakeLane::Fast, fast_threads)?, open(HandshakeLane::Slow, 1)?],
            pool_state,
        })
    }

    /// Returns a handle for the I/O threads, which submit no hello before they have it.
    pub fn admit(&self, responder: Responder) -> Self {
        self.pool_state.responder.get_or_init(|| responder);
        self.clone()
    }
}

impl PoolState {
    fn serve(&self, lane: HandshakeLane, hellos: impl Iterator<Item = Hello>) {
        // On Linux this lowers only the calling thread. Failing that, it runs as it is.
        rustix::process::nice(NICENESS).ok();
        for Hello { body, from, io_thread } in hellos {
            let answered = contain(|| self.responder.wait().answer(&body).ok());
            let (welcome, caller) = answered.flatten().unzip();
            self.metrics.count_hello(caller.as_ref().map(Result::is_ok));
            self.metrics.slow_hellos.inc_by((lane == HandshakeLane::Slow).into());
            let new_launch = matches!(caller, Some(Ok(caller)) if self.is_new(caller.sender.owner));
            io_thread.post(IoMessage::HandshakeDone(HandshakeDone {
                to: from,
                welcome,
                lane,
                new_launch,
            }));
            if lane == HandshakeLane::Slow && !new_launch {
                std::thread::sleep(PAUSE_AFTER_WASTE);
            }
        }
    }

    fn is_new(&self, launch: OwnerId) -> bool {
        let slot = u128::from_le_bytes(launch.0) as usize % REMEMBERED;
        std::mem::replace(&mut lock(&self.seen_launches)[slot], launch) != launch
    }
}

/// One I/O thread's budgets for hellos.
pub struct Lanes {
    io_thread: Arc<Mailbox<IoMessage>>,
    by_link: [Shares; 2],
    credit: Vec<u8>,
}

impl Lanes {
    pub fn new(io_thread: Arc<Mailbox<IoMessage>>) -> Self {
        let by_link = [MAX_FAST, MAX_SLOW].map(|places| Shares::new(places, LINK_NUMBERS));
        Self { io_thread, by_link, credit: vec![0; LINK_NUMBERS] }
    }

    /// False if there is no room for it.
    pub fn submit(
        &mut self,
        body: &[u8],
        from: ReturnAddress,
        handshake_pool: &HandshakePool,
    ) -> bool {
        let Some(lane) = self.lane_for(from.link) else { return false };
        let link = link_number(from.link);
        self.by_link[lane as usize].take(link);
        self.credit[link] -= u8::from(lane == HandshakeLane::Fast);
        let hello = Hello { body: body.to_vec(), from, io_thread: self.io_thread.clone() };
        handshake_pool.lanes[lane as usize]
            .send(hello)
            .expect("the handshake threads run as long as the process");
        true
    }

    fn lane_for(&self, link: ConnectionId) -> Option<HandshakeLane> {
        let lane = if self.credit[link_number(link)] > 0 {
            HandshakeLane::Fast
        } else {
            HandshakeLane::Slow
        };
        self.by_link[lane as usize].has_room_for(link_number(link)).then_some(lane)
    }

    pub fn finish(&mut self, done: &HandshakeDone) {
        let link = link_number(done.to.link);
        self.by_link[done.lane as usize].give_back(link);
        if done.new_launch {
            self.credit[link] = self.credit[link].saturating_add(CREDIT_FOR_A_LAUNCH);
        }
    }
}
