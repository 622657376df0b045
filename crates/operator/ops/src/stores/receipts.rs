//! Whether files that a machine has lost may have given receipts which can still be used.
//!
//! A hostile host can hold back an advance until its epoch ends. If the only honest store that had that write has
//! lost it meanwhile, the ack leaves the volume to the hostile zone alone, however many stores held the last head.
//! So each member must have had its files since before the epoch began. One that did not see it begin, as a store
//! that was down, needs the word of its own zone, or of both others, on when that was. Its own zone can be believed
//! because a hostile zone's receipts are worthless anyway. Silence counts for nothing.

use super::counting::OldReceipts;
use std::time::{Duration, Instant};
use tallyguard_copies::{ReceiptReport, ReceiptedRecords};
use tallyguard_protocol::group::ZoneIndex;

/// The store made it at some time between these two.
#[derive(Debug, Clone, Copy)]
pub(super) struct TimedReport {
    pub report: ReceiptReport,
    pub asked: Instant,
    pub answered: Instant,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct MemberWord {
    pub zone: ZoneIndex,
    /// It is draining, revoked or unlisted.
    pub is_leaving: bool,
    pub is_down: bool,
    /// None if it is down, or of release 0.7.
    pub report: Option<TimedReport>,
}

/// A verdict on each member of a volume's group.
pub(super) fn judge(members: &[MemberWord]) -> Vec<OldReceipts> {
    let verdict = |member: &MemberWord| match member.report {
        None if member.is_down && member.is_leaving => OldReceipts::Usable,
        None => OldReceipts::Untold,
        Some(TimedReport { report, answered, .. }) => match report.records {
            ReceiptedRecords::Kept => OldReceipts::Harmless,
            ReceiptedRecords::KeptFor(age)
                if is_epoch_younger(members, member.zone, age, answered) =>
            {
                OldReceipts::Harmless
            }
            ReceiptedRecords::KeptFor(_) | ReceiptedRecords::Lost => OldReceipts::Usable,
        },
    };
    members.iter().map(verdict).collect()
}

/// Whether the zone `own`, or else both others, say that the epoch began after files which had that `age` at that time.
fn is_epoch_younger(members: &[MemberWord], own: ZoneIndex, age: Duration, at: Instant) -> bool {
    let says_so = |witness: TimedReport| {
        let (sooner, later) = (at.duration_since(witness.asked), witness.asked.duration_since(at));
        let epoch_age = witness.report.epoch_age;
        epoch_age.is_some_and(|it| it.saturating_add(sooner) <= age.saturating_add(later))
    };
    let agrees = |zone: ZoneIndex| {
        members.iter().filter(|it| it.zone == zone).filter_map(|it| it.report).any(says_so)
    };
    agrees(own) || ZoneIndex::ALL.into_iter().filter(|it| *it != own).all(agrees)
}

#[cfg(test)]
mod tests {
    use super::*;
    use OldReceipts::{Harmless, Untold, Usable};

    /// The verdict on a store whose disk is 10 s old. Its zone's other store, and one in each other zone, are
    /// silent or may give the epoch's age.
    fn verdict(epoch_ages: [Option<Option<u64>>; 3]) -> OldReceipts {
        let now = Instant::now();
        let home = |zone, records, epoch_age: Option<Option<u64>>| {
            let report = |age: Option<u64>| ReceiptReport {
                records,
                epoch_age: age.map(Duration::from_secs),
            };
            let report =
                epoch_age.map(|it| TimedReport { report: report(it), asked: now, answered: now });
            MemberWord { zone, is_leaving: false, is_down: report.is_none(), report }
        };
        let [own, second, third] = ZoneIndex::ALL;
        judge(&[
            home(own, ReceiptedRecords::KeptFor(Duration::from_secs(10)), Some(None)),
            home(own, ReceiptedRecords::Kept, epoch_ages[0]),
            home(second, ReceiptedRecords::Kept, epoch_ages[1]),
            home(third, ReceiptedRecords::Kept, epoch_ages[2]),
        ])[0]
    }

    const YOUNG: Option<Option<u64>> = Some(Some(9));
    const NO_WORD: [Option<Option<u64>>; 3] = [Some(Some(11)), Some(None), None];

    #[test]
    fn a_new_disk_is_cleared_by_its_own_zone_or_by_both_others() {
        for no in NO_WORD {
            assert_eq!([[YOUNG, no, no], [no, YOUNG, YOUNG]].map(verdict), [Harmless; 2]);
        }
    }

    #[test]
    fn one_other_zone_clears_no_disk_even_if_the_third_is_silent() {
        for no in NO_WORD {
            assert_eq!([[no, YOUNG, no], [no, no, YOUNG], [no; 3]].map(verdict), [Usable; 3]);
        }
    }

    #[test]
    fn a_store_that_is_down_counts_as_lost_once_it_is_to_leave() {
        let down = |is_leaving| MemberWord {
            zone: ZoneIndex::ALL[0],
            is_leaving,
            is_down: true,
            report: None,
        };
        assert_eq!(judge(&[down(false), down(true)]), [Untold, Usable]);
    }
}
