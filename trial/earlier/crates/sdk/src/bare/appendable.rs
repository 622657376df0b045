//! The files that a later draft may include.
//!
//! Linux reports a failed write once to each open file, and never to one that is opened after it has
//! been reported. So only the descriptor that was opened at a file's creation can vouch for an append.
//!
//! A state may have more files than a process has descriptors, so that one is kept only while the
//! program keeps its own. The program's holds a lock, which goes when its last duplicate is closed.

use super::FileKey;
use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Arc;

/// A file, with a descriptor that is as old as it and that the program does not share.
pub(super) type WatchedFile = (FileKey, Arc<File>);

/// Those of the last state that the program can still write to.
#[derive(Default)]
pub(super) struct Appendable(BTreeMap<FileKey, Arc<File>>);

impl Appendable {
    /// Marks the descriptor that the program gets. Without the mark, `include` is merely refused.
    pub fn mark(programs: &File) {
        let _ = programs.try_lock();
    }

    pub fn get(&self, key: &FileKey) -> Option<&File> {
        self.0.get(key).map(Arc::as_ref)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&FileKey, &Arc<File>)> {
        self.0.iter()
    }

    pub fn note_advance(&mut self, used: impl Iterator<Item = WatchedFile>, retired: &[FileKey]) {
        self.0.extend(used);
        retired.iter().for_each(|key| drop(self.0.remove(key)));
        self.forget_closed();
    }

    pub fn forget_closed(&mut self) {
        self.0.retain(|_, file| file.try_lock_shared().is_err());
    }
}
