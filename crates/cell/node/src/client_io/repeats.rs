//! Keeps replayed requests from crowding out new ones.
//!
//! A repeat has a true MAC and must be answerable, since its first reply may have been lost. Relays
//! reorder requests, and a hedge through another gateway may reach the same node, so each recent
//! request passes twice. Honest hosts send few other repeats, so those get a small ration. Only
//! speed depends on what is kept here.

use super::handshake_pool::SeenLaunches;
use super::links::LINK_NUMBERS;
use super::machine_number;
use std::time::{Duration, Instant};
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::ids::OwnerId;

const PERIOD: Duration = Duration::from_millis(100);
/// In each period, this many repeats pass whoever sends them, and then a few for each machine and
/// for each link. So one link's replays do not shut out the copy that another brings.
/// Every I/O thread of every voter has this ration, and each repeat that passes costs all voters a
/// round.
const COMMON_RATION: u32 = 64;
const OWN_RATION: u8 = 4;
/// A boot needs fewer requests than this.
const MANY_TRIES: u8 = 16;
const IS_OWNER: u8 = u8::MAX;

#[derive(Clone, Copy, Default)]
struct Seen {
    launch: [u8; 3],
    /// How many requests it has made while it owned nothing, up to [`MANY_TRIES`]. Or [`IS_OWNER`], if
    /// the last answer named it as its volume's owner.
    tries: u8,
    /// The low bits of the highest serial.
    serial: u32,
    /// Bit `n` is set if the serial `n` below the highest has come once, or twice.
    once: u64,
    twice: u64,
}

/// How often a request has reached this I/O thread.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Sighting {
    First,
    Second,
    /// Or it is too old to tell.
    Later,
}

pub struct Repeats {
    seen: Vec<Seen>,
    /// The launches that have once been spared the tries of one that they evicted.
    spared: SeenLaunches,
    period_start: Instant,
    passed: u32,
    passed_by_machine: Vec<u8>,
    passed_by_link: Vec<u8>,
}

impl Repeats {
    pub fn new(slots: usize, now: Instant) -> Self {
        Self {
            seen: vec![Seen::default(); slots],
            spared: SeenLaunches::default(),
            period_start: now,
            passed: 0,
            passed_by_machine: vec![0; super::MACHINE_NUMBERS],
            passed_by_link: vec![0; LINK_NUMBERS],
        }
    }

    /// In a loop this short the processor overlaps the cache misses.
    pub fn prefetch(&self, launches: impl Iterator<Item = OwnerId>) {
        let slots: Vec<_> = launches.map(|launch| self.locate(launch).0).collect();
        let touch =
            |sum, slot: usize| sum ^ self.seen[slot].once ^ u64::from(self.seen[slot].tries);
        std::hint::black_box(slots.into_iter().fold(0, touch));
    }

    pub fn note(&mut self, request: &Request) -> Sighting {
        let ((slot, launch), serial) =
            (self.locate(request.caller.sender.owner), request.serial as u32);
        let seen = &mut self.seen[slot];
        if seen.launch != launch || seen.once == 0 {
            // A launch that comes back inherits the tries, or two old ones that share a slot would
            // each be new whenever they were replayed.
            let is_fresh =
                matches!(seen.tries, 0 | IS_OWNER) || self.spared.note(request.caller.sender.owner);
            let tries = if is_fresh { 0 } else { seen.tries };
            *seen = Seen { launch, serial, tries, ..Seen::default() };
        }
        let ahead = serial.wrapping_sub(seen.serial);
        if ahead as i32 > 0 {
            let (once, twice) = (seen.once.unbounded_shl(ahead), seen.twice.unbounded_shl(ahead));
            *seen = Seen { serial, once, twice, ..*seen };
        }
        let bit = 1u64.unbounded_shl(seen.serial.wrapping_sub(serial));
        if !seen.once & bit != 0 {
            seen.once |= bit;
            Sighting::First
        } else if !seen.twice & bit != 0 {
            seen.twice |= bit;
            Sighting::Second
        } else {
            Sighting::Later
        }
    }

    /// Whether the launch that was last noted in this one's slot is known to be an owner.
    pub fn is_from_an_owner(&self, request: &Request) -> bool {
        self.seen[self.locate(request.caller.sender.owner).0].tries == IS_OWNER
    }

    /// Likewise, whether it is known to ask in vain.
    pub fn is_from_a_straggler(&self, request: &Request) -> bool {
        self.seen[self.locate(request.caller.sender.owner).0].tries == MANY_TRIES
    }

    pub fn note_ownership(&mut self, request: &Request, is_owner: bool) {
        self.set_tries(request, |_| if is_owner { IS_OWNER } else { 0 });
    }

    pub fn note_try(&mut self, request: &Request) {
        self.set_tries(request, |tries| tries + u8::from(tries < MANY_TRIES));
    }

    pub fn note_straggler(&mut self, request: &Request) {
        self.set_tries(request, |_| MANY_TRIES);
    }

    fn set_tries(&mut self, request: &Request, change: impl Fn(u8) -> u8) {
        let (slot, launch) = self.locate(request.caller.sender.owner);
        if self.seen[slot].launch == launch {
            self.seen[slot].tries = change(self.seen[slot].tries);
        }
    }

    /// The slot of a launch, and what tells it from others there.
    fn locate(&self, owner: OwnerId) -> (usize, [u8; 3]) {
        let owner @ [.., a, b, c] = owner.0;
        (u128::from_le_bytes(owner) as usize % self.seen.len(), [a, b, c])
    }

    /// Whether the ration has room for this repeat. If so it is charged.
    pub fn allow(&mut self, request: &Request, now: Instant) -> bool {
        if now - self.period_start >= PERIOD {
            self.period_start = now;
            self.passed = 0;
            self.passed_by_machine.fill(0);
            self.passed_by_link.fill(0);
        }
        let by_machine = &mut self.passed_by_machine[machine_number(request.caller.machine)];
        let allowed = self.passed < COMMON_RATION || *by_machine < OWN_RATION;
        if allowed {
            self.passed += 1;
            *by_machine = by_machine.saturating_add(1);
        }
        allowed
    }

    /// Likewise for the ration of the link with this number, once [`Self::allow`] has refused.
    pub fn allow_link(&mut self, link: usize) -> bool {
        let passed = &mut self.passed_by_link[link];
        std::mem::replace(passed, passed.saturating_add(1)) < OWN_RATION
    }
}
