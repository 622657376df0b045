//! A log whose change time has moved, and nothing else that shows.
//!
//! A new link or mode does that, but so does a restore in place. So the store reads the log again before it vouches for
//! another record, and its disk has failed only if a record is gone. It waits for that record's end, since a scan
//! proves nothing of half a record.

use super::Replica;
use super::files::ScanStart;
use super::log_index::LogIndex;
use crate::surroundings::Surroundings;
use std::collections::BTreeMap;
use tallyguard_layout::FileName;
use tallyguard_protocol::planted::Bug;

pub(super) type TouchedLogs = BTreeMap<FileName, TouchedLog>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum TouchedLog {
    /// Its last record had this counter.
    Found(u64),
    BeingRead,
}

impl Replica {
    /// Call it before the index takes the records of the write that met the change.
    pub(super) fn note_touch(&mut self, log: FileName) {
        if let Some(index) = self.files.get(log).and_then(|it| it.index.as_ref())
            && !Bug::StoreBelievesATouchedLog.is_planted()
        {
            self.touched.entry(log).or_insert(TouchedLog::Found(index.sealed));
            self.suspect(log);
        }
    }

    pub(super) fn reread_touched_logs(&mut self) {
        self.touched.retain(|&log, touch| {
            let Some(kept) = self.files.change(log) else { return false };
            let sealed = kept.index.as_ref().map_or(0, |it| it.sealed);
            match (*touch, kept.unread) {
                (TouchedLog::Found(_), Some(ScanStart::Beginning)) => return false,
                (TouchedLog::Found(before), None) if sealed > before => {
                    (*touch, kept.unread) = (TouchedLog::BeingRead, Some(ScanStart::Beginning));
                    self.may_have_chores = true;
                }
                _ => {}
            }
            true
        });
    }

    /// The index to go on with after a scan, or None if the volume must be opened afresh.
    pub(super) fn judge_scan(
        &mut self,
        log: FileName,
        found: Box<LogIndex>,
        around: &mut Surroundings,
    ) -> Option<Box<LogIndex>> {
        if self.touched.get(&log) != Some(&TouchedLog::BeingRead) {
            return Some(found);
        }
        self.touched.remove(&log);
        match self.files.change(log).and_then(|it| it.index.clone()) {
            // Only the old one has the start of the next record.
            Some(old) if old.ends_like(&found) => Some(old),
            Some(old) if old.sealed >= found.sealed => {
                self.fail(around);
                None
            }
            _ => Some(found),
        }
    }
}
