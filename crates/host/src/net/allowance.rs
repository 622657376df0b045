//! How much a client may send in vain.
//!
//! A relay holds no key, so it cannot tell junk from a request. But the mesh answers only sound
//! requests, and rations replays. So each envelope is charged when it arrives and refunded when it
//! is answered: an honest client is never limited, and a flood is read at a trickle.

use crate::relay::weight;
use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;
use tallyguard_protocol::envelope::{Envelope, Kind};

/// What a request costs, so 500 a second may go unanswered for ever.
const PRICE: Duration = Duration::from_millis(2);
/// Room for all that a host's programs have in flight during an election.
const CREDIT: Duration = PRICE.saturating_mul(1024);
/// A new link has less, or reconnecting would pay.
const FIRST_CREDIT: Duration = PRICE.saturating_mul(128);

pub(super) struct Allowance(RateLimit);

impl Allowance {
    pub fn new(now: Instant) -> Self {
        let mut limit = RateLimit::new(CREDIT, now);
        limit.charge(CREDIT - FIRST_CREDIT, now);
        Self(limit)
    }

    pub fn charge(&mut self, envelope: Envelope, now: Instant) {
        self.0.charge(price(envelope), now);
    }

    pub fn charge_for_a_ping(&mut self, now: Instant) {
        self.0.charge(PRICE, now);
    }

    /// A welcome is longer than its hello, and a reply weighs what a request does.
    pub fn refund(&mut self, response: Envelope) {
        if matches!(response.kind, Kind::Reply | Kind::Welcome) {
            self.0.refund(price(response));
        }
    }

    pub fn is_spent(&self, now: Instant) -> bool {
        self.0.is_exceeded(now)
    }
}

fn price(envelope: Envelope) -> Duration {
    PRICE * weight(envelope.body) as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::Route;

    /// How many requests get in over ten seconds, at up to 100 a millisecond.
    fn admitted(response: Kind) -> u32 {
        let envelope = |kind| Envelope { kind, route: Route([1; 8]), tag: 0, body: &[0; 100] };
        let start = Instant::now();
        let (mut allowance, mut admitted) = (Allowance::new(start), 0);
        for now in (0..1_000_000).map(|step| start + Duration::from_micros(10 * step)) {
            if !allowance.is_spent(now) {
                allowance.charge(envelope(Kind::Request), now);
                allowance.refund(envelope(response));
                admitted += 1;
            }
        }
        admitted
    }

    #[test]
    fn only_a_client_that_sends_in_vain_is_held_back() {
        assert_eq!(admitted(Kind::Reply), 1_000_000);
        assert!((5000..5200).contains(&admitted(Kind::Busy)));
    }
}
