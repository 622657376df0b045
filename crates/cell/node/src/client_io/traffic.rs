//! Whether clients get through to this node. Every relay probes every node at least every 2 s.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tallyguard_node_core::ClientTraffic;

const STEADY_GAP: Duration = Duration::from_secs(3);
/// Far longer than that gap, so that nodes whose last client left together agree.
const ABSENT_AFTER: Duration = Duration::from_secs(6);
/// One call from an operator's tool is not steady traffic.
const STEADY_AFTER: Duration = Duration::from_secs(1);

pub struct Traffic {
    /// Set by an I/O thread that has read something.
    pub heard: Arc<AtomicBool>,
    pub(super) packets: Arc<AtomicUsize>,
    steady_since: Instant,
    last_heard: Instant,
}

impl Traffic {
    pub fn new(now: Instant) -> Self {
        Self { heard: Arc::default(), packets: Arc::default(), steady_since: now, last_heard: now }
    }

    /// How many packets of requests have come since the last call.
    pub fn take_packets(&self) -> usize {
        self.packets.swap(0, Relaxed)
    }

    pub fn review(&mut self, now: Instant) -> ClientTraffic {
        if self.heard.swap(false, Relaxed) {
            if now > self.last_heard + STEADY_GAP {
                self.steady_since = now;
            }
            self.last_heard = now;
        }
        let has_lasted = self.last_heard >= self.steady_since + STEADY_AFTER;
        match now - self.last_heard {
            quiet if quiet >= ABSENT_AFTER => ClientTraffic::Absent,
            quiet if quiet <= STEADY_GAP && has_lasted => ClientTraffic::Steady,
            _ => ClientTraffic::Occasional,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ClientTraffic::*;

    #[test]
    fn a_relays_probes_are_steady_traffic_and_one_call_is_not() {
        let start = Instant::now();
        let mut traffic = Traffic::new(start);
        for (second, heard, expected) in [
            (5, false, Occasional),
            (6, false, Absent),
            (7, true, Occasional),
            (8, false, Occasional),
            (9, true, Steady),
            (12, false, Steady),
            (13, false, Occasional),
            (15, false, Absent),
        ] {
            traffic.heard.store(heard, Relaxed);
            assert_eq!(traffic.review(start + Duration::from_secs(second)), expected, "{second}");
        }
    }
}
