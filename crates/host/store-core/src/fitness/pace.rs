//! Whether the disk is slow, going by the records that the store syncs for all its volumes.

use std::time::Duration;

/// A sync that takes this long is late.
pub(crate) const LATE_SYNC: Duration = Duration::from_millis(50);
/// The syncs of this period and the last one count.
const PERIOD: Duration = Duration::from_secs(1);
/// A disk is slow if more than one sync in this many is late, so a hiccup has no spare called.
const SLOW_SHARE: u32 = 4;
/// The same for taking on more work. So spares stop coming well before their load makes the disk slow.
const STRAINED_SHARE: u32 = 32;
/// Fewer late syncs than this are a hiccup even on a quiet disk.
const FEWEST_LATE: u32 = 3;

#[derive(Debug, Default)]
pub(crate) struct DiskPace {
    /// How many syncs are late, and have yet to end.
    overdue: usize,
    /// The last two periods in which any ended, the earlier first.
    periods: [SyncCount; 2],
}

#[derive(Debug, Default, Clone, Copy)]
struct SyncCount {
    until: Duration,
    all: u32,
    late: u32,
}

impl DiskPace {
    pub fn note_overdue(&mut self) {
        self.overdue += 1;
    }

    pub fn note_end(&mut self, was_overdue: bool, now: Duration) {
        self.overdue -= usize::from(was_overdue);
        if self.periods[1].until <= now {
            self.periods = [self.periods[1], SyncCount { until: now + PERIOD, all: 0, late: 0 }];
        }
        self.periods[1].all += 1;
        self.periods[1].late += u32::from(was_overdue);
    }

    pub fn is_slow(&self, now: Duration) -> bool {
        self.is_often_late(SLOW_SHARE, now)
    }

    pub fn is_strained(&self, now: Duration) -> bool {
        self.is_often_late(STRAINED_SHARE, now)
    }

    fn is_often_late(&self, share: u32, now: Duration) -> bool {
        let recent = self.periods.iter().filter(|it| now < it.until + PERIOD);
        let (all, late) = recent.fold((0, 0), |sum, it| (sum.0 + it.all, sum.1 + it.late));
        self.overdue > 0 || late >= FEWEST_LATE && late > all / share
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_late_syncs_strain_a_disk_and_many_make_it_slow_until_they_are_two_seconds_old() {
        let verdict = |late: u32, all: u32, age: u32| {
            let mut pace = DiskPace::default();
            for is_late in (0..all).map(|it| it < late) {
                pace.overdue += usize::from(is_late);
                pace.note_end(is_late, PERIOD);
            }
            (pace.is_strained(PERIOD * (1 + age)), pace.is_slow(PERIOD * (1 + age)))
        };
        assert_eq!([verdict(2, 2, 0), verdict(3, 100, 0)], [(false, false); 2]);
        assert_eq!([verdict(4, 100, 0), verdict(25, 100, 0)], [(true, false); 2]);
        assert_eq!([verdict(3, 3, 0), verdict(26, 100, 1)], [(true, true); 2]);
        assert_eq!(verdict(100, 100, 2), (false, false));
    }
}
