//! Whether a copy of a key-value volume goes back to the logs that it already has.
//!
//! One that takes each file once keeps getting newer states. But the last head will be in a log of which
//! it has only the start, so a boot on it must not fence.

use crate::disk::FileName;
use std::collections::BTreeMap;

/// A log that a look has read through.
pub(super) struct LogSpan {
    pub file: FileName,
    /// The write that it follows.
    pub from: u64,
    /// Its last write. None if it has none, or ends within a record as it does while it is being copied.
    pub to: Option<u64>,
}

#[derive(Default)]
pub(super) struct LogGrowth {
    /// Where the logs ended at the last look.
    ends: BTreeMap<FileName, u64>,
    has_extended_one: bool,
    has_left_one_short: bool,
}

impl LogGrowth {
    /// Takes a look's newest logs, in order.
    pub fn note(&mut self, logs: &[LogSpan]) {
        for (at, log) in logs.iter().enumerate() {
            let Some((to, &before)) = log.to.zip(self.ends.get(&log.file)) else { continue };
            self.has_extended_one |= to > before;
            self.has_left_one_short |=
                to == before && logs.get(at + 1).is_some_and(|it| it.from > to);
        }
        self.ends = logs.iter().filter_map(|log| Some((log.file, log.to?))).collect();
    }

    pub fn may_take_each_file_once(&self) -> bool {
        self.has_left_one_short && !self.has_extended_one
    }
}
