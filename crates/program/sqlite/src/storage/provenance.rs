//! A database's stamp while it is open, and how far the check of its indexes has got.

use super::stamp::WriterStamp;
use crate::mutex::lock;
use std::collections::BTreeSet;
use std::ffi::{CStr, CString};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};
use tallyguard_sdk::Error;

#[derive(Default)]
pub struct Provenance {
    known: Mutex<Known>,
    /// How often the database has been replaced by one that needs another look. It changes only
    /// while `known` is locked, and before the commit that replaces it.
    generation: AtomicU64,
    /// While the holder of the write lock rebuilds an index.
    rebuild: Mutex<Option<RebuildRoom>>,
}

/// What an error calls a rebuild for which the host's disk has no room.
pub const REBUILD_ON_DISK: &str = "write to the host's disk that rebuilds another SQLite's index";

/// How many bytes a rebuild has written, and how many the disk had room for as it began.
struct RebuildRoom {
    used: usize,
    limit: usize,
}

#[derive(Default)]
pub struct Known {
    /// What the next commit writes. None until it has been read.
    pub stamp: Option<WriterStamp>,
    pub progress: ReviewProgress,
}

/// What this launch has done to one generation of the database.
#[derive(Default, Clone)]
pub struct ReviewProgress {
    /// The computed indexes and FTS tables that are still to be checked, once they are listed. It only shrinks.
    pub unchecked: Option<BTreeSet<CString>>,
    /// Those that have been compared, each with the functions that found it sound.
    pub sound: BTreeSet<(CString, IndexFunctions)>,
}

/// What one connection computes an index with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum IndexFunctions {
    BuiltIn,
    /// Functions of the program's have the names of built-in ones, of which this is a digest.
    Replaced(u32),
}

impl ReviewProgress {
    pub fn is_unchecked(&self, index: &CStr) -> bool {
        self.unchecked.as_ref().is_some_and(|it| it.contains(index))
    }

    pub fn note_checked(&mut self, index: &CStr) {
        self.unchecked.iter_mut().for_each(|it| _ = it.remove(index));
    }
}

impl Provenance {
    /// Where both are needed, the volume is locked inside this.
    pub fn known(&self) -> MutexGuard<'_, Known> {
        lock(&self.known)
    }

    /// No wait for the write lock times out meanwhile.
    pub fn is_rebuilding(&self) -> bool {
        lock(&self.rebuild).is_some()
    }

    /// For the holder of the write lock, whose `rebuild` may write `limit` bytes.
    pub fn while_rebuilding<T>(&self, limit: usize, rebuild: impl FnOnce() -> T) -> T {
        *lock(&self.rebuild) = Some(RebuildRoom { used: 0, limit });
        let outcome = rebuild();
        *lock(&self.rebuild) = None;
        outcome
    }

    /// Refuses a rebuild's write that might fill the disk. That would end the instance, though the
    /// program may only have asked to read.
    pub fn admit_write(&self, bytes: usize) -> Result<(), Error> {
        let Some(RebuildRoom { used, limit }) = &mut *lock(&self.rebuild) else { return Ok(()) };
        *used += bytes;
        let refusal = || Error::TooLarge { what: REBUILD_ON_DISK, found: *used, limit: *limit };
        if *used > *limit { Err(refusal()) } else { Ok(()) }
    }

    pub fn generation(&self) -> u64 {
        self.generation.load(SeqCst)
    }

    pub fn start_generation(&self, known: &mut Known) {
        known.progress = ReviewProgress::default();
        self.generation.fetch_add(1, SeqCst);
    }

    /// The same for a database that stays, so that what is checked stays so. It returns the new generation.
    pub fn outdate_reviews(&self, known: &mut Known) -> u64 {
        known.progress.sound.clear();
        self.generation.fetch_add(1, SeqCst) + 1
    }
}
