//! Which writes to hold until their ack. No promise rests on it.
//!
//! A reply waits for every write that has returned. A database's log is written and synced without pause, so nearly
//! every reply would wait for a write. If the write waits in place of its sync, the log is no slower, and replies
//! wait only for a check. See `journal/mount.md`.

use crate::format::InodeNumber;
use crate::waiting::ChangeNumber;

#[derive(Default)]
pub(crate) struct SyncHabit {
    /// The last change before the last sync.
    synced: ChangeNumber,
    last_written: InodeNumber,
    /// The file whose write was the only change that the last sync saved.
    log: Option<InodeNumber>,
}

impl SyncHabit {
    /// Returns whether to hold this write. A wrong guess costs one write one round.
    pub fn note_write(&mut self, file: InodeNumber) -> bool {
        self.last_written = file;
        self.log.take_if(|log| *log == file).is_some()
    }

    /// After other changes a sync has its own round to wait for, and so would wait twice.
    pub fn note_sync(&mut self, file: InodeNumber, last_change: ChangeNumber) {
        let changes = last_change.saturating_sub(self.synced);
        self.synced += changes;
        if changes > 0 {
            self.log = Some(file).filter(|_| changes == 1 && self.last_written == file);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each digit is a write to that file, and `s` syncs file 1. A held write comes back as `H`.
    fn held(calls: &str) -> String {
        let (mut habit, mut changes) = (SyncHabit::default(), 0);
        let play = |call: char| match call.to_digit(10) {
            Some(file) => {
                changes += 1;
                if habit.note_write(file.into()) { 'H' } else { call }
            }
            None => {
                habit.note_sync(1, changes);
                call
            }
        };
        calls.chars().map(play).collect()
    }

    #[test]
    fn only_the_write_after_a_sync_of_one_write_is_held() {
        assert_eq!(held("1s1s1ss1s"), "1sHsHssHs");
        assert_eq!(held("1s111s11s1"), "1sH11s11s1");
        assert_eq!(held("1s21s1s1"), "1s2Hs1sH");
        assert_eq!(held("2s2s1"), "2s2s1");
    }
}
