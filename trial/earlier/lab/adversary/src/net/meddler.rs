//! Seeded tampering with envelopes. It takes the time as an argument, so a simulator can drive it.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::Route;

/// How many past envelopes are kept for replays.
const RECORDED: usize = 256;
/// How many envelopes may wait. More are dropped, which a host may do anyway.
const MAX_WAITING: usize = 1 << 16;
/// A reordered envelope waits up to this much longer than its neighbours.
const REORDER_SPREAD: Duration = Duration::from_millis(20);

/// What to do to passing envelopes. Each share is from 0 to 1, and the default does nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Mischief {
    pub drop: f64,
    pub duplicate: f64,
    /// An earlier envelope's body goes ahead of this one, under this one's tag.
    pub replay: f64,
    pub corrupt: f64,
    pub reorder: f64,
    pub delay: Duration,
}

/// An envelope that owns its body.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Captured {
    pub kind: Kind,
    pub route: Route,
    pub tag: u64,
    pub body: Vec<u8>,
}

impl Captured {
    pub fn new(envelope: Envelope) -> Self {
        Self {
            kind: envelope.kind,
            route: envelope.route,
            tag: envelope.tag,
            body: envelope.body.to_vec(),
        }
    }

    pub fn envelope(&self) -> Envelope<'_> {
        Envelope { kind: self.kind, route: self.route, tag: self.tag, body: &self.body }
    }
}

/// One direction of a tampered link. `To` is whatever the caller needs to deliver an envelope.
#[derive(Debug)]
pub struct Meddler<To = ()> {
    mischief: Mischief,
    rng: SmallRng,
    holding: bool,
    recorded: Vec<Captured>,
    /// By due time, then by arrival.
    waiting: BTreeMap<(Duration, u64), (To, Captured)>,
    arrivals: u64,
}

impl<To: Clone> Meddler<To> {
    pub fn new(seed: u64, mischief: Mischief) -> Self {
        Self {
            mischief,
            rng: SmallRng::seed_from_u64(seed),
            holding: false,
            recorded: Vec::new(),
            waiting: BTreeMap::new(),
            arrivals: 0,
        }
    }

    /// Changes what happens to later envelopes.
    pub fn set(&mut self, mischief: Mischief) {
        self.mischief = mischief;
    }

    /// While holding, nothing is due. Afterwards, everything that was held is.
    pub fn hold(&mut self, holding: bool) {
        self.holding = holding;
    }

    /// Takes an envelope in. What becomes of it comes out of [`Self::take_due`].
    pub fn offer(&mut self, now: Duration, to: To, envelope: Envelope) {
        let Mischief { drop, duplicate, replay, corrupt, .. } = self.mischief;
        let mut envelope = Captured::new(envelope);
        if self.rng.random_bool(replay)
            && let Some(old) = self.earlier_body(envelope.kind)
        {
            self.inject(now, to.clone(), Captured { body: old, ..envelope.clone() });
        }
        self.record(&envelope);
        if self.rng.random_bool(drop) {
            return;
        }
        if self.rng.random_bool(corrupt) {
            flip_a_bit(&mut envelope.body, &mut self.rng);
        }
        if self.rng.random_bool(duplicate) {
            self.inject(now, to.clone(), envelope.clone());
        }
        self.inject(now, to, envelope);
    }

    pub fn take_due(&mut self, now: Duration) -> Option<(To, Captured)> {
        if self.next_due()? > now {
            return None;
        }
        self.waiting.pop_first().map(|(_, delivery)| delivery)
    }

    /// When [`Self::take_due`] will next have something.
    pub fn next_due(&self) -> Option<Duration> {
        self.waiting.first_key_value().filter(|_| !self.holding).map(|(&(due, _), _)| due)
    }

    /// The envelopes that have not been delivered yet.
    pub(super) fn waiting(&self) -> impl Iterator<Item = &Captured> {
        self.waiting.values().map(|(_, envelope)| envelope)
    }

    /// A sample of the envelopes that have passed, untouched.
    pub fn recorded(&self) -> &[Captured] {
        &self.recorded
    }

    fn earlier_body(&mut self, kind: Kind) -> Option<Vec<u8>> {
        let alike: Vec<&Captured> = self.recorded.iter().filter(|old| old.kind == kind).collect();
        alike.choose(&mut self.rng).map(|old| old.body.clone())
    }

    fn record(&mut self, envelope: &Captured) {
        if self.recorded.len() < RECORDED {
            self.recorded.push(envelope.clone());
        } else {
            self.recorded[self.rng.random_range(0..RECORDED)].clone_from(envelope);
        }
    }

    /// Queues an envelope that nobody sent.
    pub(super) fn inject(&mut self, now: Duration, to: To, envelope: Captured) {
        let mut due = now + self.mischief.delay;
        if self.rng.random_bool(self.mischief.reorder) {
            due += REORDER_SPREAD.mul_f64(self.rng.random());
        }
        if self.waiting.len() < MAX_WAITING {
            self.arrivals += 1;
            self.waiting.insert((due, self.arrivals), (to, envelope));
        }
    }
}

/// Flips one bit, unless there are no bytes.
pub fn flip_a_bit(bytes: &mut [u8], rng: &mut impl Rng) {
    if !bytes.is_empty() {
        bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LATER: Duration = Duration::from_secs(1);

    /// Offers 100 envelopes, each with its number as its tag and its body.
    fn offered(mischief: Mischief) -> Meddler {
        let mut meddler = Meddler::new(7, mischief);
        for tag in 0..100u64 {
            let body = &tag.to_le_bytes();
            let envelope = Envelope { kind: Kind::Reply, route: Route([0; 8]), tag, body };
            meddler.offer(Duration::ZERO, (), envelope);
        }
        meddler
    }

    fn due(meddler: &mut Meddler, now: Duration) -> Vec<(u64, u64)> {
        std::iter::from_fn(|| meddler.take_due(now))
            .map(|((), envelope)| {
                (envelope.tag, u64::from_le_bytes(envelope.body.try_into().unwrap()))
            })
            .collect()
    }

    fn outcome(mischief: Mischief) -> Vec<(u64, u64)> {
        due(&mut offered(mischief), LATER)
    }

    fn untouched() -> Vec<(u64, u64)> {
        (0..100).map(|number| (number, number)).collect()
    }

    #[test]
    fn each_kind_of_mischief_does_what_it_says() {
        let none = Mischief::default();
        assert_eq!(outcome(none), untouched());
        assert_eq!(outcome(Mischief { drop: 1.0, ..none }), []);
        assert_eq!(outcome(Mischief { duplicate: 1.0, ..none }).len(), 200);

        let corrupted = outcome(Mischief { corrupt: 1.0, ..none });
        assert!(corrupted.iter().all(|(tag, body)| (tag ^ body).count_ones() == 1));

        let replayed = outcome(Mischief { replay: 1.0, ..none });
        assert_eq!(replayed.iter().filter(|(tag, body)| body < tag).count(), 99);

        let mut reordered = outcome(Mischief { reorder: 0.5, ..none });
        assert_ne!(reordered, untouched());
        reordered.sort_unstable();
        assert_eq!(reordered, untouched());
    }

    #[test]
    fn delayed_and_held_envelopes_arrive_late_and_in_order() {
        let mut meddler = offered(Mischief { delay: LATER, ..Mischief::default() });
        assert_eq!(due(&mut meddler, LATER / 2), []);
        meddler.hold(true);
        assert_eq!(due(&mut meddler, LATER), []);
        meddler.hold(false);
        assert_eq!(due(&mut meddler, LATER), untouched());
    }

    #[test]
    fn a_seed_replays_exactly() {
        let mischief = Mischief { drop: 0.2, replay: 0.3, reorder: 0.4, ..Mischief::default() };
        assert_eq!(outcome(mischief), outcome(mischief));
    }
}
