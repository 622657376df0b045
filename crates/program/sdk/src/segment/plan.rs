//! Which runs to merge next. It sees only their sizes.

use std::ops::Range;

/// Runs of about one size are merged once the result is this many halves of the largest. That takes four
/// of them, and bounds how often a byte is written again.
const LEAST_GROWTH_IN_HALVES: u64 = 7;
/// All are merged into the oldest once the others have this share of its size, which bounds the disk's use.
const UPPER_SHARE: f64 = 0.4;
/// Entries that are this many times shorter than the oldest run's may have replaced those.
const SHORTENED: u64 = 4;

/// How the runs' bytes divide. The upper ones may all be waste, since they can replace as many of the base.
#[derive(Clone, Copy, Default)]
pub(crate) struct RunShares {
    /// The oldest run, and those just above it that have only later keys, as in the middle of a merge.
    pub base: u64,
    pub upper: u64,
}

impl RunShares {
    /// What the upper runs have beyond the size at which they are merged into the base.
    pub fn excess(&self) -> u64 {
        self.upper.saturating_sub(due_above(self.base))
    }
}

fn due_above(oldest_bytes: u64) -> u64 {
    (oldest_bytes as f64 * UPPER_SHARE) as u64
}

/// Newest first in every list.
#[derive(Clone, Copy, Default)]
pub(super) struct RunSize {
    pub bytes: u64,
    pub entries: u64,
    pub deletions: u64,
    /// It is being written or merged, or is damaged.
    pub is_busy: bool,
}

impl RunSize {
    pub fn bytes_an_entry(&self) -> u64 {
        self.bytes / self.entries.max(1)
    }
}

/// The oldest run, and the idle ones just above it.
pub(super) fn idle_bottom(runs: &[RunSize]) -> Range<usize> {
    runs.iter().rposition(|run| run.is_busy).map_or(0, |at| at + 1)..runs.len()
}

pub(super) fn choose(runs: &[RunSize]) -> Option<Range<usize>> {
    into_the_oldest(runs).or_else(|| (0..runs.len()).rev().find_map(|last| alike(&runs[..=last])))
}

fn into_the_oldest(runs: &[RunSize]) -> Option<Range<usize>> {
    let chosen = idle_bottom(runs);
    let (oldest, others) = runs[chosen.clone()].split_last()?;
    // A deletion is small, and frees an entry.
    let weight = |run: &RunSize| run.deletions.saturating_mul(oldest.bytes_an_entry()) + run.bytes;
    let above = others.iter().map(weight).fold(0, u64::saturating_add);
    (!others.is_empty() && above >= due_above(oldest.bytes)).then_some(chosen)
}

/// A merge into the oldest run that is due only if short values have replaced its long ones. Their sizes cannot tell
/// that. So each such merge in a row that has freed little, and was a `miss`, makes the next need far more entries.
pub(super) fn guess(runs: &[RunSize], misses: u32) -> Option<Range<usize>> {
    let chosen = idle_bottom(runs);
    let (oldest, others) = runs[chosen.clone()].split_last()?;
    let is_short = |run: &&RunSize| SHORTENED * run.bytes_an_entry() < oldest.bytes_an_entry();
    let entries: u64 = others.iter().filter(is_short).map(|run| run.entries).sum();
    let hidden = entries.saturating_mul(oldest.bytes_an_entry()) / SHORTENED.saturating_pow(misses);
    (hidden > due_above(oldest.bytes)).then_some(chosen)
}

/// The fewest idle runs that end with the last, and are worth merging.
fn alike(runs: &[RunSize]) -> Option<Range<usize>> {
    let (mut sum, mut largest) = (0, 0);
    let first = idle_bottom(runs).rev().find(|&at| {
        (sum, largest) = (sum + runs[at].bytes, runs[at].bytes.max(largest));
        at + 1 < runs.len() && 2 * sum >= LEAST_GROWTH_IN_HALVES * largest
    })?;
    Some(first..runs.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The worst case: each spill replaces keys of the oldest run, and none of another spill's.
    #[test]
    fn updates_leave_few_runs_and_are_written_few_times() {
        let run = |bytes| RunSize { bytes, entries: bytes, ..RunSize::default() };
        // In MiB, with the log and the spill: 10 GB and 100 GB.
        for (volume, most_written, most_runs) in [(10_000, 9, 13), (100_000, 11, 18)] {
            let (mut runs, mut written, spills) = (vec![run(volume)], 0, volume / 8);
            for _ in 0..spills {
                runs.insert(0, run(32));
                written += 2 * 32;
                while let Some(chosen) = choose(&runs) {
                    let sum = runs[chosen.clone()].iter().map(|run| run.bytes).sum();
                    let bytes = if chosen.end == runs.len() { volume } else { sum };
                    written += bytes;
                    runs.splice(chosen, [run(bytes)]);
                }
                assert!(runs.len() <= most_runs, "{}", runs.len());
                assert!(runs.iter().map(|run| run.bytes).sum::<u64>() <= volume * 7 / 5);
            }
            assert!(written <= most_written * spills * 32, "{written}");
        }
    }
}
