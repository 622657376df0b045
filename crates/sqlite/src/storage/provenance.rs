//! A database's stamp while it is open, and how far the check of its indexes has got.

use super::stamp::WriterStamp;
use crate::mutex::lock;
use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};

#[derive(Default)]
pub struct Provenance {
    known: Mutex<Known>,
    /// How often the database has been replaced by one that needs another look. It changes only
    /// while `known` is locked, and before the commit that replaces it.
    generation: AtomicU64,
    /// The holder of the write lock checks indexes, so no wait for that lock times out.
    pub is_mending: AtomicBool,
}

#[derive(Default, Clone)]
pub struct Known {
    /// What the next commit writes. None until it has been read.
    pub stamp: Option<WriterStamp>,
    /// The indexes that have been checked, and whether a function of the program's stood in for a built-in one.
    pub checked: HashMap<String, bool>,
    /// The indexes whose check a function or a collation of the program's has failed.
    pub failed_in_function: HashSet<String>,
    /// The indexes in which no two rows were found to share a key that is `UNIQUE`.
    pub without_duplicates: HashSet<String>,
    /// How often an index has been mended or the database replaced, which outdates a look in progress.
    pub changes: u64,
    schema_version: i32,
}

impl Known {
    /// A constraint's index is renamed with its table, so its name holds for one schema.
    pub fn follow_schema(&mut self, version: i32) {
        if std::mem::replace(&mut self.schema_version, version) != version {
            let lasts = |name: &String| !name.starts_with("sqlite_autoindex_");
            self.checked.retain(|name, _| lasts(name));
            self.without_duplicates.retain(lasts);
            self.changes += 1;
        }
    }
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
        known.changes += 1;
        known.checked.clear();
        known.without_duplicates.clear();
        known.failed_in_function.clear();
        self.generation.fetch_add(1, SeqCst);
    }
}
