//! One I/O thread's waiting hellos. Links take turns at the lanes of the [`HandshakePool`], and each
//! link's hellos are served in order.
//!
//! Agents keep a storm on their hosts, so the queue has room for a hello or two from each of a
//! large fleet, and a launch that has got this far is seldom turned away.

use super::IoMessage;
use super::handshake_pool::{HandshakeDone, HandshakeLane, HandshakePool, Hello};
use super::links::{LINK_NUMBERS, link_number};
use super::machine_rates::RateAccount;
use super::shares::Shares;
use crate::input::ReturnAddress;
use crate::mailbox::Mailbox;
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

const ROOM_KIB: usize = 8 << 10;
/// How many may be with the pool's threads at once, by lane. It keeps them busy between two turns.
const PLACES: [usize; 2] = [32, 2];
const CREDIT_FOR_A_LAUNCH: u8 = 4;
/// An older hello is shed. Relays do not send another copy sooner, or forget this one.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

struct Waiting {
    body: Vec<u8>,
    from: ReturnAddress,
    arrived: Instant,
}

#[derive(Default)]
struct Backlog {
    hellos: VecDeque<Waiting>,
    /// Whether its link is among each lane's turns.
    has_turn: [bool; 2],
}

pub struct HelloQueue {
    io_thread: Arc<Mailbox<IoMessage>>,
    /// By the link's number, as are the turns and the credit.
    backlogs: HashMap<usize, Backlog>,
    turns: [VecDeque<usize>; 2],
    credit: Vec<u8>,
    free_places: [usize; 2],
    room: Shares,
}

fn kib(body: &[u8]) -> usize {
    1 + body.len() / 1024
}

impl HelloQueue {
    pub fn new(io_thread: Arc<Mailbox<IoMessage>>) -> Self {
        Self {
            io_thread,
            backlogs: HashMap::new(),
            turns: Default::default(),
            credit: vec![0; LINK_NUMBERS],
            free_places: PLACES,
            room: Shares::new(ROOM_KIB, LINK_NUMBERS),
        }
    }

    /// False if there is no room for it.
    pub fn push(&mut self, body: &[u8], from: ReturnAddress, now: Instant) -> bool {
        let link = link_number(from.link);
        if !self.room.has_room_for(link) {
            return false;
        }
        (0..kib(body)).for_each(|_| self.room.take(link));
        let hello = Waiting { body: body.to_vec(), from, arrived: now };
        self.backlogs.entry(link).or_default().hellos.push_back(hello);
        self.review(link);
        true
    }

    pub fn finish(&mut self, done: &HandshakeDone) {
        let link = link_number(done.to.link);
        self.free_places[done.lane as usize] += 1;
        if done.launched_on.is_some() {
            self.credit[link] = self.credit[link].saturating_add(CREDIT_FOR_A_LAUNCH);
            self.review(link);
        }
    }

    /// Fills the pool's free places. Returns the senders of the hellos that were too old, or that
    /// have no account with room, and so must be told "busy".
    pub fn start_handshakes(
        &mut self,
        pool: &HandshakePool,
        account_for: impl Fn(&[u8]) -> Option<RateAccount>,
        now: Instant,
    ) -> Vec<ReturnAddress> {
        let mut shed = Vec::new();
        for lane in [HandshakeLane::Fast, HandshakeLane::Slow] {
            while self.free_places[lane as usize] > 0
                && let Some(link) = self.turns[lane as usize].pop_front()
            {
                let backlog = self.backlogs.get_mut(&link).expect("it had a turn");
                backlog.has_turn[lane as usize] = false;
                if let Some(Waiting { body, from, arrived }) = backlog.hellos.pop_front() {
                    (0..kib(&body)).for_each(|_| self.room.give_back(link));
                    if now < arrived + LONGEST_WAIT
                        && let Some(account) = account_for(&body)
                    {
                        self.free_places[lane as usize] -= 1;
                        self.credit[link] -= u8::from(lane == HandshakeLane::Fast);
                        pool.submit(
                            lane,
                            Hello { body, from, account, io_thread: self.io_thread.clone() },
                        );
                    } else {
                        shed.push(from);
                    }
                }
                self.review(link);
            }
        }
        shed
    }

    /// Gives the link the turns that it is due, or forgets it.
    fn review(&mut self, link: usize) {
        let Some(backlog) = self.backlogs.get_mut(&link) else { return };
        if !backlog.hellos.is_empty() {
            for (lane, is_open) in
                [(HandshakeLane::Fast, self.credit[link] > 0), (HandshakeLane::Slow, true)]
            {
                if is_open && !std::mem::replace(&mut backlog.has_turn[lane as usize], true) {
                    self.turns[lane as usize].push_back(link);
                }
            }
        } else if backlog.has_turn == [false; 2] {
            self.backlogs.remove(&link);
        }
    }
}
