//! When a busy link sends what it has gathered.
//!
//! A node runs out of packets long before it runs out of requests, and a gateway that keeps up
//! would send it one for every two or three. So a relay spreads what it has in flight over a few
//! packets. They grow as the far end slows down, which relieves it, however many relays there are.

use std::time::{Duration, Instant};

/// With fewer answers owed, nothing waits.
const BUSY: u32 = 16;
/// The gap between packets is at most this fraction of a round trip.
const PACKETS_IN_FLIGHT: u32 = 4;
/// The gap between packets to a far end that has fallen far behind.
const LONGEST_GAP: Duration = Duration::from_millis(10);

pub fn knob(name: &str, default: u32) -> u32 {
    let all = std::fs::read_to_string("/tmp/trial-knobs").unwrap_or_default();
    let stored = all.lines().find_map(|line| Some(line.strip_prefix(name)?.strip_prefix('=')?.to_owned()));
    std::env::var(name).ok().or(stored).map_or(default, |it| it.parse().unwrap())
}
pub static KNOBS: std::sync::LazyLock<[u32; 7]> = std::sync::LazyLock::new(|| [knob("K_GAP", 700), knob("K_DIV", 4), knob("K_LATE", 170), knob("K_AHEAD", 1000), knob("K_OLD", 0), knob("K_STICKY", 0), knob("K_AGENT", 0)]);
pub fn ahead() -> Duration { Duration::from_micros(KNOBS[3].into()) }

/// How busy a link and those that share its load are.
#[derive(Debug, Clone, Copy)]
pub(super) struct Load {
    /// Their unanswered envelopes, the gathered ones too.
    pub owed: u32,
    /// What answers took at best.
    pub best: Duration,
    /// How much longer they take now.
    pub queueing: Duration,
    /// When the last packet that was in no hurry left on any of them.
    pub last_packet: Instant,
    pub to_gateway: bool,
}

impl Load {
    pub fn is_busy(self) -> bool {
        self.owed >= BUSY
    }

    fn gap(self) -> Duration {
        let usual = (self.best.saturating_add(self.queueing) / KNOBS[1]).min(Duration::from_micros(KNOBS[0].into()));
        (self.queueing / PACKETS_IN_FLIGHT).clamp(usual, LONGEST_GAP)
    }

    /// When the next packet must leave, if nothing has woken the relay since it could.
    pub fn deadline(self) -> Instant {
        let usual = (self.best.saturating_add(self.queueing) / KNOBS[1]).min(Duration::from_micros(KNOBS[0].into()));
        self.last_packet + self.gap() + usual * (KNOBS[2] - 100) / 100
    }
}

#[derive(Debug, Default)]
pub(super) struct PacketPacer {
    gathered: u32,
    urgent: bool,
    held_until: Option<Instant>,
}

impl PacketPacer {
    pub fn gather(&mut self) {
        self.gathered += 1;
    }

    /// The next packet must not wait, since it holds a probe or a hedge.
    pub fn hurry(&mut self) {
        self.urgent = true;
    }

    pub fn is_hurried(&self) -> bool {
        self.urgent
    }

    /// Whether to send now.
    pub fn release(&mut self, load: Option<Load>, now: Instant) -> bool {
        if let Some(load) = load.filter(|it| KNOBS[4] == 1 || it.to_gateway && KNOBS[6] > 0 && !it.is_busy()) {
            let wait = || (load.queueing / PACKETS_IN_FLIGHT).clamp(Duration::from_micros(800), LONGEST_GAP);
            let go = self.urgent || if KNOBS[4] == 1 {
                load.owed < BUSY || self.gathered >= load.owed / PACKETS_IN_FLIGHT || now >= *self.held_until.get_or_insert_with(|| now + wait())
            } else {
                load.owed <= self.gathered || now >= *self.held_until.get_or_insert(load.last_packet + Duration::from_micros(KNOBS[6].into()))
            };
            if go {
                *self = Self::default();
            }
            return go;
        }
        let go = load.filter(|load| load.is_busy() && !self.urgent).is_none_or(|load| {
            self.gathered >= load.owed / KNOBS[1].max(2)
                || now >= load.last_packet + load.gap()
                || now >= *self.held_until.get_or_insert(load.deadline())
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

    /// How many packets carry 10,000 envelopes, if `owed` are unanswered throughout.
    fn packets(owed: u32) -> usize {
        let (mut pace, now) = (PacketPacer::default(), Instant::now());
        let sends = |_: &u32| {
            pace.gather();
            pace.release(Load { owed, ..Load::default() }, now)
        };
        (0..10_000).filter(sends).count()
    }

    #[test]
    fn packets_grow_with_the_backlog_and_a_quiet_link_never_waits() {
        assert_eq!([1, 15, 100, 1000].map(packets), [10_000, 10_000, 400, 40]);
    }

    #[test]
    fn a_lone_envelope_behind_a_backlog_still_leaves() {
        for (queueing, wait) in [(Duration::ZERO, USUAL_WAIT), (Duration::MAX, LONGEST_WAIT)] {
            let (mut pace, now, load) =
                (PacketPacer::default(), Instant::now(), Load { owed: 1000, queueing });
            pace.gather();
            assert!(!pace.release(load, now) && !pace.release(load, now + wait / 2));
            assert_eq!(pace.held_until(), Some(now + wait));
            assert!(pace.release(load, now + wait));
            assert_eq!(pace.held_until(), None);
        }
    }
}
