//! Counts a shard's calls and their waits.

use crate::breakdown::Spent;
use crate::results::{CellTallies, FleetResults, Tally};
use crate::stalls::SlowCall;
use crate::waits::Waits;
use std::ops::Range;
use std::time::Duration;
use tallyguard_protocol::timing::Timing;

const SORTED_AT_ONCE: usize = 256;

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

/// Where a program runs, by the host's index in its thread, and the cell of its volume.
#[derive(Debug, Clone, Copy)]
pub struct Home {
    pub host: usize,
    pub cell: usize,
}

pub struct Score {
    pub results: FleetResults,
    pub measured: Range<Duration>,
    /// Since the last progress report, and in the warm-up too.
    pub answered: u64,
    pub failed: u64,
    timeout: Duration,
    /// Each host's reads and its writes, for each cell.
    by_host: Vec<Vec<[Waits; 2]>>,
    /// Not yet in `by_host`. They go there together, so that the misses of the cache overlap.
    unsorted: Vec<(Home, bool, Duration)>,
}

impl Score {
    pub fn new(hosts: usize, cells: usize, timeout: Duration) -> Self {
        Self {
            results: FleetResults { cells: vec![Default::default(); cells], ..Default::default() },
            measured: Duration::MAX..Duration::MAX,
            answered: 0,
            failed: 0,
            timeout,
            by_host: vec![vec![Default::default(); cells]; hosts],
            unsorted: Vec::new(),
        }
    }

    /// The SDK counts its timeout from the call, and the workload from the intended time.
    fn judge(&self, intent: Intent, fate: Fate, now: Duration) -> (Fate, Duration) {
        match (fate, now.saturating_sub(intent.at)) {
            (Fate::Skipped, wait) => (fate, wait),
            (Fate::Acked, wait) if wait <= self.timeout => (fate, wait),
            _ => (Fate::Failed, self.timeout),
        }
    }

    /// Counts a write a second time, as one of a program whose own host is never lost.
    pub fn record_unharmed(&mut self, intent: Intent, fate: Fate, now: Duration) {
        let Some(offset) = intent.at.checked_sub(self.measured.start) else { return };
        let judged = self.judge(intent, fate, now);
        count(&mut self.results.unharmed, offset, judged, now <= self.measured.end);
    }

    pub fn record(&mut self, home: Home, intent: Intent, fate: Fate, now: Duration) {
        let (fate, wait) = self.judge(intent, fate, now);
        self.answered += u64::from(fate == Fate::Acked);
        self.failed += u64::from(fate == Fate::Failed);
        let Some(offset) = intent.at.checked_sub(self.measured.start) else { return };
        let tally = tally(&mut self.results.cells[home.cell], intent.is_write);
        count(tally, offset, (fate, wait), now <= self.measured.end);
        if fate == Fate::Skipped {
            return;
        }
        self.unsorted.push((home, intent.is_write, wait));
        if self.unsorted.len() == SORTED_AT_ONCE {
            self.sort_by_host();
        }
        if intent.is_write {
            self.results.note_write(SlowCall { at: offset, wait, late: intent.late });
        }
    }

    fn sort_by_host(&mut self) {
        for (home, is_write, wait) in self.unsorted.drain(..) {
            self.by_host[home.host][home.cell][usize::from(is_write)].record(wait);
        }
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
        self.sort_by_host();
        let mut all = CellTallies::default();
        self.results.cells.iter().for_each(|cell| all.merge(cell));
        for (host, is_write) in self.by_host.iter().flat_map(|it| [(it, false), (it, true)]) {
            let mut in_all_cells = Waits::default();
            for (cell, waits) in self.results.cells.iter_mut().zip(host) {
                note_host(tally(cell, is_write), &waits[usize::from(is_write)]);
                in_all_cells.merge(&waits[usize::from(is_write)]);
            }
            note_host(tally(&mut all, is_write), &in_all_cells);
        }
        FleetResults { writes: all.writes, reads: all.reads, ..self.results }
    }
}

fn count(tally: &mut Tally, offset: Duration, (fate, wait): (Fate, Duration), is_in_time: bool) {
    match fate {
        Fate::Skipped => return tally.skipped += 1,
        Fate::Failed => tally.failed += 1,
        Fate::Acked => {
            tally.acked += 1;
            tally.acked_in_time += u64::from(is_in_time);
        }
    }
    tally.second(offset.as_secs() as usize).record(wait);
}

fn note_host(tally: &mut Tally, waits: &Waits) {
    tally.worst_host_p99_ms = tally.worst_host_p99_ms.max(waits.quantile_ms(0.99));
}

fn tally(cell: &mut CellTallies, is_write: bool) -> &mut Tally {
    if is_write { &mut cell.writes } else { &mut cell.reads }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{CellCalls, Report};
    use crate::results::Results;
    use crate::workload::Seconds;

    #[test]
    fn failures_enter_as_the_timeout_and_skips_and_the_warm_up_not_at_all() {
        let millis = Duration::from_millis;
        let mut score = Score::new(2, 2, millis(500));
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
            score.record(Home { host, cell: at as usize / 2500 }, intent, fate, millis(now));
        }
        let expect = [("writes.failed".into(), 1.0), ("writes.skipped".into(), 1.0)].into();
        let (fleet, duration_s) = (score.finish(), Seconds(millis(2000)));
        let Report { writes, reads, cells, slowest, failures, .. } =
            Report::new(&Results { fleet, duration_s, expect, ..Results::default() });
        assert_eq!((writes.offered, writes.acked, writes.failed, writes.skipped), (4, 2, 2, 1));
        assert_eq!((writes.per_s, writes.max_ms, writes.worst_host_p99_ms), (0.5, 500.0, 500.0));
        assert!((20.0..20.2).contains(&writes.p50_ms));
        let of_cell = |it: &CellCalls| (it.writes.offered, it.writes.max_ms);
        assert_eq!(Vec::from_iter(cells.iter().map(of_cell)), [(3, 500.0), (1, 20.0)]);
        assert_eq!(Vec::from_iter(slowest.iter().map(|it| it.wait_ms)), [500.0, 2.0]);
        assert_eq!((reads.offered, reads.p99_ms), (0, 0.0));
        assert_eq!(failures, ["writes.failed is 2, and at most 1 was expected"]);
    }
}
