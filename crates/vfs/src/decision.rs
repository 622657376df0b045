//! A transaction's fate, shared with the calls that may still fail it.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use tallyguard_sdk::Error;

#[derive(Default)]
pub(crate) struct CommitDecision {
    /// Whether it may commit. Its commit and a failed confirmation race to decide that.
    pub outcome: OnceLock<Result<(), Error>>,
    /// The call that failed it was in doubt, so the program must be able to read before it rolls back.
    pub allows_reads: SharedFlag,
    /// A blob may be open for writing, which changes it with no trace of that.
    pub has_blob: SharedFlag,
    /// It has had such a blob outside a closure, which another thread may have been given.
    pub has_shared_blob: SharedFlag,
    pub has_ended: SharedFlag,
}

impl CommitDecision {
    /// Forbids the commit. Returns false if it is too late for that.
    pub fn forbid(&self, error: &Error) -> bool {
        self.outcome.get_or_init(|| Err(error.clone())).is_err()
    }
}

#[derive(Default)]
pub(crate) struct SharedFlag(AtomicBool);

impl SharedFlag {
    pub fn get(&self) -> bool {
        self.0.load(SeqCst)
    }

    pub fn set(&self, value: bool) {
        self.0.store(value, SeqCst);
    }
}

/// Transactions that have not ended, each with a note.
#[derive(Default)]
pub(crate) struct OpenTransactions<T>(Vec<(Weak<CommitDecision>, T)>);

impl<T: Copy> OpenTransactions<T> {
    pub fn insert(&mut self, transaction: &Arc<CommitDecision>, note: T) {
        let is_other = |it: Arc<_>| !Arc::ptr_eq(&it, transaction);
        self.0.retain(|(it, _)| it.upgrade().is_some_and(is_other));
        self.0.push((Arc::downgrade(transaction), note));
    }

    pub fn note_of(&self, transaction: &Arc<CommitDecision>) -> Option<T> {
        self.iter().find(|(it, _)| Arc::ptr_eq(it, transaction)).map(|(_, note)| note)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Arc<CommitDecision>, T)> {
        let live = self.0.iter().filter_map(|(it, note)| Some((it.upgrade()?, *note)));
        live.filter(|(it, _)| !it.has_ended.get())
    }
}
