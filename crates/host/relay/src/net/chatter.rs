//! How much a node or gateway may say unasked. A flood of it would take the relay's one thread.

use crate::relay::{CELL_ROOM, MAX_CELLS, UpstreamRole};
use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;
use tallyguard_protocol::envelope::Kind;

/// So 500 envelopes a second may come unasked, and 2,000 at once.
const PRICE: Duration = Duration::from_millis(2);
const BURST: Duration = Duration::from_secs(4);
/// A timing and a reply.
const ANSWERS_TO_A_REQUEST: usize = 2;
const MOST_EXPECTED: usize = ANSWERS_TO_A_REQUEST * CELL_ROOM;

/// It outlasts the link's connections, or reconnecting would pay.
pub(super) struct Chatter {
    answers_to_a_probe: usize,
    expected: usize,
    unasked: RateLimit,
    barred_until: Instant,
}

impl Chatter {
    pub fn new(role: UpstreamRole, now: Instant) -> Self {
        let answers_to_a_probe = if role == UpstreamRole::Gateway { MAX_CELLS } else { 1 };
        let unasked = RateLimit::new(BURST, now);
        Self { answers_to_a_probe, expected: 0, unasked, barred_until: now }
    }

    pub fn asked(&mut self, kind: Kind) {
        let answers =
            if kind == Kind::Probe { self.answers_to_a_probe } else { ANSWERS_TO_A_REQUEST };
        self.expected = MOST_EXPECTED.min(self.expected + answers);
    }

    /// Counts an envelope that has come. False if it is one too many.
    pub fn allows(&mut self, now: Instant) -> bool {
        match self.expected.checked_sub(1) {
            Some(rest) => self.expected = rest,
            None if self.unasked.is_exceeded(now) => self.barred_until = now + BURST,
            None => self.unasked.charge(PRICE, now),
        }
        !self.is_barred(now)
    }

    /// Whether the link must stay closed.
    pub fn is_barred(&self, now: Instant) -> bool {
        now < self.barred_until
    }
}
