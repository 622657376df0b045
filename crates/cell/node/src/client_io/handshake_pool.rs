//! Handshakes. Each costs as much as some hundreds of writes, and anyone can ask for one.
//!
//! So there are two lanes. A link earns places in the fast lane by bringing launches that are
//! attested and new. Other hellos take the slow lane: one thread, which pauses after wasted work.
//! A flood so gets a fraction of a core, and no link is ever shut out.

use super::IoMessage;
use super::launch_pace::LaunchPace;
use super::machine_rates::RateAccount;
use crate::giving_way::giving_way;
use crate::input::ReturnAddress;
use crate::mailbox::Mailbox;
use crate::monitor::Metrics;
use crate::threads::{lock, yield_to_writes};
use std::collections::HashSet;
use std::io;
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};
use tallyguard_daemon::contain;
use tallyguard_io::spawn_pool;
use tallyguard_protocol::handshake::{Creation, Responder, is_truly_dated};
use tallyguard_protocol::ids::{MachineTag, OwnerId};

const PAUSE_AFTER_WASTE: Duration = Duration::from_millis(1);
/// At least this many launches are remembered as having shaken hands, so that a replay is no new one.
const REMEMBERED: usize = 100_000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HandshakeLane {
    Fast,
    Slow,
}

pub struct Hello {
    pub body: Vec<u8>,
    pub from: ReturnAddress,
    pub account: RateAccount,
    pub io_thread: Arc<Mailbox<IoMessage>>,
}

pub struct HandshakeDone {
    pub to: ReturnAddress,
    /// None if the hello was unreadable.
    pub welcome: Option<Vec<u8>>,
    /// What the welcome must wait for.
    pub creation: Option<Box<Creation>>,
    pub lane: HandshakeLane,
    /// The machine of the launch, if that is attested and new.
    pub launched_on: Option<MachineTag>,
    pub account: RateAccount,
}

/// The queues to the threads that all I/O threads share.
#[derive(Clone)]
pub struct HandshakePool {
    lanes: [mpsc::Sender<Hello>; 2],
    pool_state: Arc<PoolState>,
}

struct PoolState {
    responder: OnceLock<Responder>,
    seen_launches: Mutex<SeenLaunches>,
    pace: Mutex<LaunchPace>,
    metrics: Arc<Metrics>,
}

/// The latest, and those before them.
#[derive(Default)]
pub(super) struct SeenLaunches([HashSet<OwnerId>; 2]);

impl SeenLaunches {
    /// Returns whether the launch is new.
    pub fn note(&mut self, launch: OwnerId) -> bool {
        let [latest, earlier] = &mut self.0;
        if latest.len() == REMEMBERED {
            *earlier = std::mem::take(latest);
        }
        latest.insert(launch) && !earlier.contains(&launch)
    }
}

impl HandshakePool {
    /// The threads start with the node, while a failure costs no state.
    pub fn start(fast_threads: usize, metrics: Arc<Metrics>) -> io::Result<Self> {
        let pool_state = Arc::new(PoolState {
            responder: OnceLock::new(),
            seen_launches: Mutex::default(),
            pace: Mutex::new(LaunchPace::new(Instant::now())),
            metrics,
        });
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

    pub fn responder(&self) -> Option<&Responder> {
        self.pool_state.responder.get()
    }

    pub fn share_pace_among(&self, voters: usize) {
        lock(&self.pool_state.pace).voters_up = voters.max(1) as u32;
    }

    pub fn submit(&self, lane: HandshakeLane, hello: Hello) {
        self.lanes[lane as usize].send(hello).expect("the threads run as long as the process");
    }
}

impl PoolState {
    fn serve(&self, lane: HandshakeLane, hellos: impl Iterator<Item = Hello>) {
        yield_to_writes();
        for hello in hellos {
            let rest = match (giving_way(|| self.answer(lane, hello)), lane) {
                (true, _) => lock(&self.pace).rest_after_a_launch(Instant::now()),
                (false, HandshakeLane::Slow) => PAUSE_AFTER_WASTE,
                (false, HandshakeLane::Fast) => Duration::ZERO,
            };
            std::thread::sleep(rest);
        }
    }

    /// Returns whether the launch is attested and new.
    fn answer(&self, lane: HandshakeLane, Hello { body, from, account, io_thread }: Hello) -> bool {
        let answered = contain(|| {
            let may_pay = account == RateAccount::Boots || is_truly_dated(&body);
            may_pay.then(|| self.responder.wait().answer(&body).ok())?
        });
        let (welcome, caller) = answered.flatten().unzip();
        self.metrics.count_hello(caller.as_ref().map(Result::is_ok));
        self.metrics.slow_hellos.inc_by((lane == HandshakeLane::Slow).into());
        let caller = caller.and_then(Result::ok);
        let creation = caller.and_then(|it| self.responder.wait().creation(&body, it));
        let new_launch = caller.filter(|it| self.is_new(it.sender.owner));
        io_thread.post(IoMessage::HandshakeDone(HandshakeDone {
            to: from,
            welcome,
            creation: creation.map(Box::new),
            lane,
            launched_on: new_launch.map(|caller| caller.machine),
            account,
        }));
        // However nice, a thread keeps its core for milliseconds while another waits for it.
        std::thread::yield_now();
        new_launch.is_some()
    }

    fn is_new(&self, launch: OwnerId) -> bool {
        lock(&self.seen_launches).note(launch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_choice_among_the_remembered_launches_makes_a_replay_new() {
        let mut seen = SeenLaunches::default();
        let launches = || (0..REMEMBERED as u128).map(|n| OwnerId((n << 20).to_le_bytes()));
        assert!(seen.note(OwnerId([1; 16])) && launches().all(|launch| seen.note(launch)));
        assert!(!launches().any(|launch| seen.note(launch)));
    }

    #[test]
    fn the_remembered_launches_take_no_more_room_however_many_come() {
        let mut seen = SeenLaunches::default();
        let mut room_after = |round: u128| {
            let launches = (0..REMEMBERED as u128).map(|n| OwnerId((n << 8 | round).to_le_bytes()));
            launches.for_each(|launch| assert!(seen.note(launch)));
            seen.0.iter().map(HashSet::capacity).sum::<usize>()
        };
        let room = Vec::from_iter((0..8).map(&mut room_after));
        assert!(room.iter().all(|&it| it <= room[1]), "{room:?}");
    }
}
