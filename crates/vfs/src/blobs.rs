//! Every thread's blobs that are open for writing.
//!
//! C and Python may hand a blob to another thread, and a write to it calls nothing of ours. So a
//! call of theirs that fails may have written to any. A blob of `rusqlite` cannot leave its thread.

use crate::decision::{CommitDecision, OpenTransactions};
use crate::mutex::lock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, Mutex};

const STILL_OPEN: u64 = u64::MAX;

/// How many batches the process has started.
static BATCHES: AtomicU64 = AtomicU64::new(0);
/// Each with the newest batch at the time that its blobs were seen to be closed.
static TRANSACTIONS: LazyLock<Mutex<OpenTransactions<u64>>> = LazyLock::new(Mutex::default);
/// The newest batch that may have written to a blob whose transaction has been committed since.
static COMMITTED: AtomicU64 = AtomicU64::new(0);

pub(crate) fn next_batch() -> u64 {
    BATCHES.fetch_add(1, SeqCst) + 1
}

pub(crate) fn note_open(transaction: &Arc<CommitDecision>) {
    transaction.has_shared_blob.set(true);
    lock(&TRANSACTIONS).insert(transaction, STILL_OPEN);
}

pub(crate) fn note_closed(transaction: &Arc<CommitDecision>) {
    if transaction.has_shared_blob.get() {
        lock(&TRANSACTIONS).insert(transaction, BATCHES.load(SeqCst));
    }
}

pub(crate) fn note_commit(transaction: &Arc<CommitDecision>) {
    if transaction.has_shared_blob.get()
        && let Some(last) = lock(&TRANSACTIONS).note_of(transaction)
    {
        COMMITTED.fetch_max(last.min(BATCHES.load(SeqCst)), SeqCst);
    }
}

/// The open transactions whose blobs `batch` may have written to, and whether it may have written
/// to those of a committed one.
pub(crate) fn in_reach_of(batch: u64) -> (Vec<Arc<CommitDecision>>, bool) {
    let open = lock(&TRANSACTIONS).iter().filter(|it| it.1 >= batch).map(|it| it.0).collect();
    (open, COMMITTED.load(SeqCst) >= batch)
}
