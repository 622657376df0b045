//! A database's stamp while it is open, and how far the check of its indexes has got.

use super::stamp::WriterStamp;
use crate::mutex::lock;
use std::collections::BTreeSet;
use std::ffi::CString;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub struct Provenance {
    known: Mutex<Known>,
    /// How often the database has been replaced by one that needs another look. It changes only
    /// while `known` is locked, and before the commit that replaces it.
    generation: AtomicU64,
    /// The holder of the write lock rebuilds an index, so no wait for that lock times out.
    pub is_rebuilding: AtomicBool,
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
    /// The computed indexes that are still to be checked, once they are listed. It only shrinks.
    pub unchecked: Option<BTreeSet<CString>>,
    /// Those that hold what the program's stand-in for a built-in function computes.
    pub checked_by_stand_in: BTreeSet<CString>,
    /// Whether the FTS tables are all sound, once they have been looked at.
    pub has_sound_words: Option<bool>,
}

impl Provenance {
    /// Where both are needed, the volume is locked inside this.
    pub fn known(&self) -> MutexGuard<'_, Known> {
        lock(&self.known)
    }

    pub fn generation(&self) -> u64 {
        self.generation.load(SeqCst)
    }

    pub fn start_generation(&self, known: &mut Known) {
        known.progress = ReviewProgress::default();
        self.generation.fetch_add(1, SeqCst);
    }
}
