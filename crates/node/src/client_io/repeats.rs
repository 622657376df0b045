//! Keeps replayed requests from crowding out new ones.
//!
//! A repeat has a true MAC and must be answerable, since its first reply may have been lost. Relays
//! reorder requests, and a hedge through another gateway may reach the same node, so each recent
//! request passes twice. Honest hosts send few other repeats, so those get a small ration. Only
//! speed depends on what is kept here.

use super::machine_number;
use std::time::{Duration, Instant};
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::ids::OwnerId;

const PERIOD: Duration = Duration::from_millis(100);
/// In each period, this many repeats pass whoever sends them, and then a few for each machine.
/// Every I/O thread of every voter has this ration, and each repeat that passes costs all voters a
/// round.
const COMMON_RATION: u32 = 64;
const MACHINE_RATION: u8 = 4;

#[derive(Clone, Copy, Default)]
struct Seen {
    launch: [u8; 3],
    /// The last answer named it as its volume's owner.
    is_owner: bool,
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
    period_start: Instant,
    passed: u32,
    passed_by_machine: Vec<u8>,
}

impl Repeats {
    pub fn new(slots: usize, now: Instant) -> Self {
        Self {
            seen: vec![Seen::default(); slots],
            period_start: now,
            passed: 0,
            passed_by_machine: vec![0; super::MACHINE_NUMBERS],
        }
    }

    /// In a loop this short the processor overlaps the cache misses.
    pub fn prefetch(&self, launches: impl Iterator<Item = OwnerId>) {
        let slots: Vec<_> = launches.map(|launch| self.locate(launch).0).collect();
        let touch =
            |sum, slot: usize| sum ^ self.seen[slot].once ^ u64::from(self.seen[slot].is_owner);
        std::hint::black_box(slots.into_iter().fold(0, touch));
    }

    pub fn note(&mut self, request: &Request) -> Sighting {
        let ((slot, launch), serial) =
            (self.locate(request.caller.sender.owner), request.serial as u32);
        let seen = &mut self.seen[slot];
        if seen.launch != launch || seen.once == 0 {
            *seen = Seen { launch, serial, ..Seen::default() };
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
        self.seen[self.locate(request.caller.sender.owner).0].is_owner
    }

    pub fn note_ownership(&mut self, request: &Request, is_owner: bool) {
        let (slot, launch) = self.locate(request.caller.sender.owner);
        if self.seen[slot].launch == launch {
            self.seen[slot].is_owner = is_owner;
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
        }
        let by_machine = &mut self.passed_by_machine[machine_number(request.caller.machine)];
        let allowed = self.passed < COMMON_RATION || *by_machine < MACHINE_RATION;
        if allowed {
            self.passed += 1;
            *by_machine = by_machine.saturating_add(1);
        }
        allowed
    }
}
