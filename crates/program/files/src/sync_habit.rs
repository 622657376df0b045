//! Which writes to hold until their ack. No promise rests on it.
//!
//! A reply waits for every write that has returned. A database's log is written and synced without pause, so nearly
//! every reply would wait for a write. If the write waits in place of its sync, the log is no slower, and replies
//! wait only for a check. See `journal/mount.md`.

use crate::format::InodeNumber;
use crate::waiting::ChangeNumber;

pub static HOLD: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(1);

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
            self.log = match HOLD.load(std::sync::atomic::Ordering::Relaxed) {
                0 => None,
                1 => Some(file).filter(|_| changes == 1 && self.last_written == file),
                _ => Some(file),
            };
        }
    }
}
