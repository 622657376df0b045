//! Counts a shard's calls and their waits.

use crate::breakdown::Spent;
use crate::results::{FleetResults, Tally};
use crate::waits::Waits;
use std::ops::Range;
use std::time::Duration;
use tallyguard_protocol::timing::Timing;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Acked,
    Failed,
    Skipped,
}

/// A call of the workload's traffic.
#[derive(Debug, Clone, Copy)]
pub struct Intent {
    /// When it should have been made.
    pub at: Duration,
    /// How long after that it was made.
    pub late: Duration,
    pub is_write: bool,
}

pub struct Score {
    pub results: FleetResults,
    pub measured: Range<Duration>,
    /// Since the last progress report, and in the warm-up too.
    pub answered: u64,
    pub failed: u64,
    timeout: Duration,
    /// Each host's reads, and its writes.
    by_host: Vec<[Waits; 2]>,
}

impl Score {
    pub fn new(hosts: usize, timeout: Duration) -> Self {
        Self {
            results: FleetResults::default(),
            measured: Duration::MAX..Duration::MAX,
            answered: 0,
            failed: 0,
            timeout,
            by_host: vec![Default::default(); hosts],
        }
    }

    pub fn record(&mut self, host: usize, intent: Intent, fate: Fate, now: Duration) {
        let wait = now.saturating_sub(intent.at);
        // The SDK counts its timeout from the call, and the workload from the intended time.
        let fate = if fate == Fate::Acked && wait > self.timeout { Fate::Failed } else { fate };
        self.answered += u64::from(fate == Fate::Acked);
        self.failed += u64::from(fate == Fate::Failed);
        let Some(offset) = intent.at.checked_sub(self.measured.start) else { return };
        let tally = tally(&mut self.results, intent.is_write);
        let wait = match fate {
            Fate::Skipped => return tally.skipped += 1,
            Fate::Failed => {
                tally.failed += 1;
                self.timeout
            }
            Fate::Acked => {
                tally.acked += 1;
                tally.acked_in_time += u64::from(now <= self.measured.end);
                wait
            }
        };
        tally.second(offset.as_secs() as usize).record(wait);
        self.by_host[host][usize::from(intent.is_write)].record(wait);
    }

    /// Samples how long after its intended time a call is made.
    pub fn note_lateness(&mut self, at: Duration, now: Duration) {
        if at.subsec_nanos().is_multiple_of(16) && self.measured.contains(&at) {
            self.results.late.record(now - at);
        }
    }

    pub fn record_timing(&mut self, intent: Intent, timing: Timing, now: Duration) {
        if let Some(offset) = intent.at.checked_sub(self.measured.start) {
            self.results.breakdown.record(offset, Spent::of(now - intent.at, intent.late, timing));
        }
    }

    pub fn finish(mut self) -> FleetResults {
        for is_write in [false, true] {
            let p99s =
                self.by_host.iter().map(|host| host[usize::from(is_write)].quantile_ms(0.99));
            tally(&mut self.results, is_write).worst_host_p99_ms = p99s.fold(0.0, f64::max);
        }
        self.results
    }
}

fn tally(results: &mut FleetResults, is_write: bool) -> &mut Tally {
    if is_write { &mut results.writes } else { &mut results.reads }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::Report;
    use crate::results::Results;
    use crate::workload::Seconds;

    #[test]
    fn failures_enter_as_the_timeout_and_skips_and_the_warm_up_not_at_all() {
        let millis = Duration::from_millis;
        let mut score = Score::new(2, millis(500));
        score.measured = millis(1000)..millis(3000);
        for (host, at, fate, now) in [
            (0, 900, Fate::Failed, 1100),
            (0, 1000, Fate::Acked, 1002),
            (0, 1100, Fate::Skipped, 1100),
            (0, 2990, Fate::Acked, 3010),
            (1, 2000, Fate::Failed, 2001),
            (1, 2000, Fate::Acked, 2600),
        ] {
            let intent = Intent { at: millis(at), late: Duration::ZERO, is_write: true };
            score.record(host, intent, fate, millis(now));
        }
        let expect = [("writes.failed".into(), 1.0), ("writes.skipped".into(), 1.0)].into();
        let (fleet, duration_s) = (score.finish(), Seconds(millis(2000)));
        let Report { writes, reads, failures, .. } =
            Report::new(&Results { fleet, duration_s, expect, ..Results::default() });
        assert_eq!((writes.offered, writes.acked, writes.failed, writes.skipped), (4, 2, 2, 1));
        assert_eq!((writes.per_s, writes.max_ms, writes.worst_host_p99_ms), (0.5, 500.0, 500.0));
        assert!((20.0..20.2).contains(&writes.p50_ms));
        assert_eq!((reads.offered, reads.p99_ms), (0, 0.0));
        assert_eq!(failures, ["writes.failed is 2, and at most 1 was expected"]);
    }
}
