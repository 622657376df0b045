//! Since when a store has had each volume's files, and when each epoch began.
//!
//! Tools need both, to tell whether a disk that is gone gave receipts which can still be used. Times are in
//! milliseconds of the host's clock.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_copies::{HeadPosition, ReceiptReport, ReceiptedRecords};
use tallyguard_layout::counter_of;
use tallyguard_protocol::record::{Record, WINDOW};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VolumeHistory {
    pub kept_since: u64,
    /// That of the first head that was read since then.
    first_counter: Option<u64>,
    /// The highest counter of a record that has disappeared since.
    lost_counter: u64,
    /// That of the last head that was read.
    epoch: Option<u64>,
    /// A time at which that epoch had not begun.
    began_after: Option<u64>,
    /// A time at which no later epoch had begun.
    lasted_until: Option<u64>,
    /// The last write that a head has named. The files prove that ack only if its owner lived on for a second.
    pub acked: u64,
}

impl VolumeHistory {
    pub fn since(kept_since: u64) -> Self {
        Self { kept_since, ..Self::default() }
    }

    /// The files may have been replaced. What the mesh has acked stays true.
    pub fn on_a_new_disk(&self, kept_since: u64) -> Self {
        Self { acked: self.acked, ..Self::since(kept_since) }
    }

    /// It says whether that is news.
    pub fn note_ack(&mut self, acked: u64) -> bool {
        let before = self.acked;
        self.acked = before.max(acked);
        self.acked > before
    }

    /// Takes a head that was asked for at `asked_at` or later, and the counter of any record that has
    /// disappeared. It says whether the change is worth saving.
    pub fn note(&mut self, head: &Record, asked_at: Option<u64>, lost: Option<u64>) -> bool {
        let is_new_epoch = self.epoch != Some(head.epoch);
        if is_new_epoch {
            // A recovery can put an earlier epoch back.
            let is_later = self.epoch.is_some_and(|it| it < head.epoch);
            self.began_after = self.lasted_until.filter(|_| is_later);
            (self.epoch, self.lasted_until) = (Some(head.epoch), self.began_after);
        }
        self.lasted_until = asked_at.or(self.lasted_until);
        self.first_counter.get_or_insert(head.counter);
        let is_new_ack = self.note_ack(counter_of(head.digest));
        self.note_loss(lost) || is_new_epoch || is_new_ack
    }

    /// It says whether that is news.
    pub fn note_loss(&mut self, lost: Option<u64>) -> bool {
        let before = self.lost_counter;
        self.lost_counter = before.max(lost.unwrap_or(0));
        self.lost_counter > before
    }

    pub fn report(&self, head: HeadPosition, now: u64) -> ReceiptReport {
        // No owner seals a record more than a window past the head, and a claim skips a whole window.
        let has_outrun_them = |first: u64| head.counter >= first.saturating_add(WINDOW);
        let records = if head.counter < self.lost_counter {
            ReceiptedRecords::Lost
        } else if self.first_counter.is_some_and(has_outrun_them) {
            ReceiptedRecords::Kept
        } else {
            // The times were rounded down, which must not make the files older or the epoch younger.
            ReceiptedRecords::KeptFor(Duration::from_millis(
                now.saturating_sub(self.kept_since + 1),
            ))
        };
        let began_after = self.epoch.and_then(|epoch| match epoch.cmp(&head.epoch) {
            std::cmp::Ordering::Less => self.lasted_until,
            std::cmp::Ordering::Equal => self.began_after,
            std::cmp::Ordering::Greater => None,
        });
        let epoch_age = began_after.and_then(|it| (now + 1).checked_sub(it));
        ReceiptReport { records, epoch_age: epoch_age.map(Duration::from_millis) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ReceiptedRecords::{Kept, KeptFor, Lost};
    use tallyguard_protocol::ids::VolumeId;
    use tallyguard_protocol::record::CLAIM_JUMP;

    const EPOCH: u64 = CLAIM_JUMP;

    fn head(epoch: u64, counter: u64) -> Record {
        Record { epoch, counter, ..Record::UNBORN }
    }

    fn report(history: &VolumeHistory, epoch: u64, counter: u64) -> ReceiptReport {
        history.report(HeadPosition { volume: VolumeId([0; 16]), epoch, counter }, 1000)
    }

    #[test]
    fn a_new_disk_answers_for_its_machine_only_after_a_claim_or_a_window_of_writes() {
        let mut history = VolumeHistory::since(99);
        let young = KeptFor(Duration::from_millis(900));
        assert_eq!(report(&history, EPOCH, EPOCH + WINDOW).records, young);
        history.note(&head(EPOCH, EPOCH + 5), Some(200), None);
        history.note(&head(EPOCH, EPOCH + 9), Some(300), None);
        assert_eq!(report(&history, EPOCH, EPOCH + 4 + WINDOW).records, young);
        assert_eq!(report(&history, EPOCH, EPOCH + 5 + WINDOW).records, Kept);
        let next = EPOCH + 5 + CLAIM_JUMP;
        assert_eq!(report(&history, next, next).records, Kept);
    }

    #[test]
    fn a_record_that_has_disappeared_is_owed_until_the_head_reaches_it() {
        let mut history = VolumeHistory::since(0);
        history.note(&Record::UNBORN, None, None);
        assert!(history.note(&head(EPOCH, EPOCH), None, Some(EPOCH + 2)));
        assert!(!history.note(&head(EPOCH, EPOCH + 1), None, None));
        assert_eq!(report(&history, EPOCH, EPOCH + 1).records, Lost);
        assert_eq!(report(&history, EPOCH, EPOCH + 2).records, Kept);
    }

    #[test]
    fn an_epoch_is_dated_by_the_last_reading_of_an_earlier_one() {
        let (mut history, next) = (VolumeHistory::since(0), 3 * EPOCH);
        let age = |it: &VolumeHistory, epoch| Some(report(it, epoch, epoch).epoch_age?.as_millis());
        history.note(&head(EPOCH, EPOCH), Some(101), None);
        history.note(&head(EPOCH, EPOCH), Some(501), None);
        assert_eq!([age(&history, EPOCH), age(&history, next)], [None, Some(500)]);
        history.note(&head(next, next), Some(801), None);
        assert_eq!([age(&history, EPOCH), age(&history, next)], [None, Some(500)]);
        history.note(&head(EPOCH, EPOCH), Some(901), None);
        assert_eq!(age(&history, EPOCH), None);
    }
}
