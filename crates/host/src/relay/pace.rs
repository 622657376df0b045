//! When a busy link sends what it has gathered.
//!
//! A node runs out of packets long before it runs out of requests, and a gateway that keeps up
//! would send it one for every two or three. So a relay spreads what it has in flight over a few
//! packets. They grow as the far end slows down, which relieves it, however many relays there are.
//!
//! A packet may leave a little before it must. Answers usually wake the relay in between, and it
//! then needs no wake-up of its own.

use std::time::{Duration, Instant};

/// With fewer answers owed, nothing waits.
const BUSY: u32 = 16;
/// So packets are about this fraction of a round trip apart.
const PACKETS_IN_FLIGHT: u32 = 3;
/// The longest gap while the far end keeps up. Mere distance is no reason for fuller packets.
const USUAL_GAP: Duration = Duration::from_micros(900);
/// The gap between packets to a far end that has fallen far behind.
const LONGEST_GAP: Duration = Duration::from_millis(10);
/// How much of its usual gap a packet may wait in addition, in percent.
const SLACK: u32 = 70;

/// How busy a link and those that share its load are.
#[derive(Debug, Clone, Copy)]
pub(super) struct Load {
    /// Their unanswered envelopes, the gathered ones too.
    pub owed: u32,
    /// What answers took at best.
    pub best: Duration,
    /// How much longer they take now.
    pub queueing: Duration,
    /// When the last packet left on any of them.
    pub last_packet: Instant,
}

impl Load {
    pub fn is_busy(self) -> bool {
        self.owed >= BUSY
    }

    fn usual_gap(self) -> Duration {
        USUAL_GAP.min(self.best.saturating_add(self.queueing) / PACKETS_IN_FLIGHT)
    }

    /// When the next packet may leave.
    fn earliest(self) -> Instant {
        self.last_packet + (self.queueing / PACKETS_IN_FLIGHT).clamp(self.usual_gap(), LONGEST_GAP)
    }

    /// When it must.
    pub fn deadline(self) -> Instant {
        self.earliest() + self.usual_gap() * SLACK / 100
    }
}

#[derive(Debug, Default)]
pub(super) struct PacketPacer {
    gathered: u32,
    hurried: bool,
    held_until: Option<Instant>,
}

impl PacketPacer {
    pub fn gather(&mut self) {
        self.gathered += 1;
    }

    /// The next packet must not wait, since it holds a probe or a hedge.
    pub fn hurry(&mut self) {
        self.hurried = true;
    }

    pub fn is_hurried(&self) -> bool {
        self.hurried
    }

    /// Whether to send now. Packets on other links do not put off one that is being held.
    pub fn release(&mut self, load: Option<Load>, now: Instant) -> bool {
        let go = load.filter(|load| load.is_busy() && !self.hurried).is_none_or(|load| {
            self.gathered >= load.owed / PACKETS_IN_FLIGHT
                || now >= load.earliest()
                || now >= *self.held_until.get_or_insert_with(|| load.deadline())
        });
        if go {
            *self = Self::default();
        }
        go
    }

    pub fn held_until(&self) -> Option<Instant> {
        self.held_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(owed: u32, queueing: Duration, last_packet: Instant) -> Load {
        Load { owed, best: Duration::from_millis(20), queueing, last_packet }
    }

    /// How many packets carry 10,000 envelopes, if `owed` are unanswered throughout.
    fn packets(owed: u32) -> usize {
        let (mut pace, now) = (PacketPacer::default(), Instant::now());
        let sends = |_: &u32| {
            pace.gather();
            pace.release(Some(load(owed, Duration::ZERO, now)), now)
        };
        (0..10_000).filter(sends).count()
    }

    #[test]
    fn packets_grow_with_the_backlog_and_a_quiet_link_never_waits() {
        assert_eq!([1, 15, 100, 1000].map(packets), [10_000, 10_000, 303, 30]);
    }

    #[test]
    fn a_lone_envelope_behind_a_backlog_leaves_once_the_gap_is_over() {
        for (queueing, gap) in [(Duration::ZERO, USUAL_GAP), (Duration::MAX, LONGEST_GAP)] {
            let (mut pace, now) = (PacketPacer::default(), Instant::now());
            let load = Some(load(1000, queueing, now));
            pace.gather();
            assert!(!pace.release(load, now) && !pace.release(load, now + gap / 2));
            assert!((now + gap..now + gap + USUAL_GAP).contains(&pace.held_until().unwrap()));
            assert!(pace.release(load, now + gap));
            assert_eq!(pace.held_until(), None);
        }
    }

    #[test]
    fn packets_on_other_links_do_not_starve_it() {
        let (mut pace, now) = (PacketPacer::default(), Instant::now());
        pace.gather();
        assert!(!pace.release(Some(load(1000, Duration::ZERO, now)), now));
        let later = pace.held_until().unwrap();
        assert!(pace.release(Some(load(1000, Duration::ZERO, later)), later));
    }
}
