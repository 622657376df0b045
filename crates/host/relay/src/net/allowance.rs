//! How much a client may send in vain.
//!
//! A relay holds no key, so it cannot tell junk from a request. But the mesh answers only sound
//! requests, and rations replays. So each envelope is charged when it arrives and refunded when it
//! is answered: an honest client is never limited, and a flood is read at a trickle.
//!
//! An honest client sends in vain in proportion to its traffic, as when a pause makes it repeat all
//! that it has in flight. So each reply also pays for one more envelope, which costs the mesh less
//! than another sound request would.

use crate::relay::{CLIENT_ROOM, weight};
use std::time::{Duration, Instant};
use tallyguard_io::RateLimit;
use tallyguard_protocol::envelope::{Envelope, Kind};

/// What a request costs, so 500 a second may go unanswered for ever.
const PRICE: Duration = Duration::from_millis(2);
/// Room for all that a host's programs have in flight during an election.
const CREDIT: Duration = PRICE.saturating_mul(1024);
/// A new link has less, or reconnecting would pay.
const FIRST_CREDIT: Duration = PRICE.saturating_mul(128);

/// Enough to fill a client's room in the table, and to repeat all of that.
const MOST_SAVINGS: Duration = PRICE.saturating_mul(2 * CLIENT_ROOM as u32);

pub(super) struct Allowance {
    limit: RateLimit,
    /// Spent once the limit is reached. They drain with time, so only a host that is answered more
    /// than 500 times a second has any.
    savings: Duration,
    drained_at: Instant,
}

impl Allowance {
    pub fn prefetch(&self) {
        std::hint::black_box((self.savings, self.drained_at));
    }

    pub fn new(now: Instant) -> Self {
        let mut limit = RateLimit::new(CREDIT, now);
        limit.charge(CREDIT - FIRST_CREDIT, now);
        Self { limit, savings: Duration::ZERO, drained_at: now }
    }

    pub fn charge(&mut self, envelope: Envelope, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.drained_at, now);
        self.savings = self.savings.saturating_sub(elapsed);
        match self.savings.checked_sub(price(envelope)).filter(|_| self.limit.is_exceeded(now)) {
            Some(rest) => self.savings = rest,
            None => self.limit.charge(price(envelope), now),
        }
    }

    pub fn charge_for_a_ping(&mut self, now: Instant) {
        self.limit.charge(PRICE, now);
    }

    /// A welcome is longer than its hello, and a reply weighs what a request does.
    pub fn refund(&mut self, response: Envelope) {
        if matches!(response.kind, Kind::Reply | Kind::Welcome) {
            self.limit.refund(price(response));
        }
        if response.kind == Kind::Reply {
            self.savings = MOST_SAVINGS.min(self.savings + PRICE);
        }
    }

    pub fn is_spent(&self, now: Instant) -> bool {
        self.savings < PRICE && self.limit.is_exceeded(now)
    }
}

fn price(envelope: Envelope) -> Duration {
    PRICE * weight(envelope.body) as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::Route;

    fn envelope(kind: Kind) -> Envelope<'static> {
        Envelope { kind, route: Route([1; 8]), tag: 0, body: &[0; 100] }
    }

    /// How many requests get in over ten seconds, at up to 100 a millisecond.
    fn admitted(response: Kind) -> u32 {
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

    /// How many requests get in at once, and unanswered, after ten seconds at this rate.
    fn burst_after(replies_per_s: u32) -> usize {
        let mut now = Instant::now();
        let mut allowance = Allowance::new(now);
        for _ in 0..10 * replies_per_s {
            now += Duration::from_secs(1) / replies_per_s;
            allowance.charge(envelope(Kind::Request), now);
            allowance.refund(envelope(Kind::Reply));
        }
        let send = |_: &u32| {
            allowance.charge(envelope(Kind::Request), now);
            !allowance.is_spent(now)
        };
        (0..).take_while(send).count()
    }

    #[test]
    fn a_spent_link_recovers_though_a_third_of_what_it_sends_is_repeats() {
        let mut now = Instant::now();
        let (mut allowance, mut read) = (Allowance::new(now), 0);
        while !allowance.is_spent(now) {
            allowance.charge(envelope(Kind::Request), now);
        }
        for _ in 0..100_000 {
            now += Duration::from_micros(10);
            if !allowance.is_spent(now) {
                read += 1;
                allowance.charge(envelope(Kind::Request), now);
                allowance.refund(envelope(if read % 3 == 0 { Kind::Busy } else { Kind::Reply }));
            }
        }
        assert!(read > 90_000, "only {read} were read");
    }

    #[test]
    fn only_a_hot_host_may_repeat_a_whole_table() {
        // What the last reply saved has not drained yet.
        assert_eq!([200, 400].map(burst_after), [1024 + 1; 2]);
        assert_eq!(burst_after(30_000), 1024 + 2 * CLIENT_ROOM);
    }
}
