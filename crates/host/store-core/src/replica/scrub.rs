//! Hashes a volume's files in turn, since rot changes no file's length or time.
//!
//! A store reads a fixed number of bytes a second for this, and its volumes have equal shares. So a small
//! volume is hashed whole at each look, and a large one a few files at a time. See `journal/scrub.md`.

use super::Replica;
use super::files::Doubt;
use crate::surroundings::Surroundings;
use std::time::Duration;
use tallyguard_layout::FileName;

/// For all of a store's volumes together.
const BYTES_A_SECOND: u64 = 8 << 20;
/// To read a shorter file costs the disk as much.
const LEAST_COST: u64 = 16 << 10;

#[derive(Debug)]
pub(super) struct Scrub {
    /// The bytes that the volume may read, as of that time.
    credit: u64,
    credited_at: Duration,
    /// The last file that was hashed. Older ones follow, so new files never make a round longer.
    last: Option<FileName>,
    /// Chooses the first file, so that frequent restarts starve none.
    lot: u16,
}

impl Scrub {
    pub fn new(now: Duration, lot: u16) -> Self {
        Self { credit: 0, credited_at: now, last: None, lot }
    }

    /// Those of `files`, which are in order, whose turn has come. Whatever the `share` of bytes a second,
    /// a round takes no more than `longest`.
    fn due(
        &mut self,
        files: &[(FileName, u64)],
        share: u64,
        longest: Duration,
        now: Duration,
    ) -> Vec<FileName> {
        let cost = |length: u64| length.max(LEAST_COST);
        let round: u64 = files.iter().map(|it| cost(it.1)).sum();
        let rate = (share as f64).max(round as f64 / longest.as_secs_f64());
        let earned = rate * (now - std::mem::replace(&mut self.credited_at, now)).as_secs_f64();
        self.credit = self.credit.saturating_add(earned as u64).min(round);
        let (older, newer) = files.split_at(match self.last {
            Some(last) => files.partition_point(|it| it.0 < last),
            None => (files.len() * usize::from(self.lot)) >> u16::BITS,
        });
        let pay = |&(file, length): &(FileName, u64)| {
            (self.credit, self.last) = (self.credit.checked_sub(cost(length))?, Some(file));
            Some(file)
        };
        older.iter().rev().chain(newer.iter().rev()).map_while(pay).collect()
    }
}

impl Replica {
    /// Spends what the volume has earned since it last did, so asking more often reads no more.
    pub(super) fn scrub(&mut self, around: &Surroundings) {
        let files = Vec::from_iter(self.files.iter().map(|(file, kept)| (file, kept.length)));
        let share = BYTES_A_SECOND / around.volumes.max(1) as u64;
        for file in self.scrub.due(&files, share, around.settings.periods.rehash, around.now) {
            self.files.doubt(file, Doubt::Routine);
            self.may_have_chores = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;
    use tallyguard_layout::FileKind;

    const MIB: u64 = 1 << 20;
    const SECOND: Duration = Duration::from_secs(1);
    const WEEK: Duration = Duration::from_hours(7 * 24);

    fn files(count: u32, length: u64) -> Vec<(FileName, u64)> {
        let name = |serial| FileName { counter: 1, kind: FileKind::Segment { serial } };
        (0..count).map(|serial| (name(serial), length)).collect()
    }

    #[test]
    fn a_large_volume_reads_its_share_however_often_it_is_asked() {
        let (files, mut scrub) = (files(100, 10 * MIB), Scrub::new(Duration::ZERO, 40_000));
        let due = (1..=4000).flat_map(|tick| scrub.due(&files, MIB, WEEK, SECOND / 4 * tick));
        let mut due = Vec::from_iter(due);
        due.sort();
        assert_eq!(due, Vec::from_iter(files.iter().map(|it| it.0)));
    }

    #[test]
    fn a_round_ends_in_time_with_no_share_and_while_the_volume_grows() {
        let (mut scrub, mut hashed) = (Scrub::new(Duration::ZERO, 0), BTreeSet::new());
        for hour in 1..=7 * 24 {
            hashed.extend(scrub.due(&files(50 + hour, MIB), 0, WEEK, SECOND * 3600 * hour));
        }
        assert!(files(50, MIB).iter().all(|it| hashed.contains(&it.0)));
    }

    #[test]
    fn a_small_volume_saves_up_no_more_than_one_round() {
        let (files, mut scrub) = (files(3, 100), Scrub::new(Duration::ZERO, 7));
        assert_eq!(scrub.due(&files, MIB, WEEK, WEEK).len(), 3);
        assert_eq!(scrub.due(&files, MIB, WEEK, WEEK), []);
    }
}
