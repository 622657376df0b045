//! Calls that run many statements, whose error must cover those before the one that failed.

use crate::decision::{CommitDecision, OpenTransactions};
use crate::failure::amend_cause;
use crate::{blobs, withheld};
use std::cell::RefCell;
use std::ffi::c_int;
use std::sync::Arc;
use tallyguard_sdk::{Error, writes_of_this_thread};

thread_local! {
    static HISTORY: RefCell<History> = RefCell::default();
}

/// What this thread last did, each with the number of its newest batch at that time.
#[derive(Default)]
struct History {
    batches: u64,
    commit: u64,
    writes: OpenTransactions<u64>,
    begun: OpenTransactions<u64>,
    reads: OpenTransactions<u64>,
    /// A rollback of a transaction from before that batch. The batches round it count it too.
    undoing: u64,
    /// How many of its writes to keys are in `commit`.
    key_writes: u64,
    /// A body has said that other coroutines may run in it.
    bystanders: u64,
}

impl History {
    fn may_have_bystanders(&self, batch: u64) -> bool {
        withheld::is_stopped() || self.bystanders >= batch
    }

    fn note_key_writes(&mut self) {
        let count = writes_of_this_thread();
        if std::mem::replace(&mut self.key_writes, count) != count {
            self.commit = self.batches;
        }
    }
}

/// SQLite may be called while the thread's locals are being destroyed.
fn note(change: impl FnOnce(&mut History)) {
    let _ = HISTORY.try_with(|history| change(&mut history.borrow_mut()));
}

pub(crate) fn note_commit() {
    note(|history| history.commit = history.batches);
}

/// For a change that no failure of the call can undo, and that is no commit of a sealed database.
pub(crate) fn note_lasting() {
    withheld::note_landed();
    note_commit();
}

pub(crate) fn note_write(transaction: &Arc<CommitDecision>) {
    note(|history| history.writes.insert(transaction, history.batches));
}

pub(crate) fn note_read(transaction: &Arc<CommitDecision>) {
    note(|history| history.reads.insert(transaction, history.batches));
}

pub(crate) fn note_begun(transaction: &Arc<CommitDecision>) {
    note(|history| history.begun.insert(transaction, history.batches));
}

pub(crate) fn note_rollback(transaction: &Arc<CommitDecision>) {
    note(|history| {
        if history.begun.note_of(transaction).is_none_or(|at| at < history.batches) {
            history.undoing = history.batches;
        }
    });
}

/// Starts a batch of statements on this thread, and gives its number. A batch needs no end.
pub fn start_batch() -> u64 {
    HISTORY.with_borrow_mut(|history| {
        history.note_key_writes();
        history.batches = blobs::next_batch();
        // A write to an open blob calls nothing of ours, so any batch may make one.
        let with_blobs: Vec<_> =
            history.writes.iter().filter(|(it, _)| it.has_blob.get()).collect();
        with_blobs.iter().for_each(|(it, _)| history.writes.insert(it, history.batches));
        history.batches
    })
}

/// For a body in which other work may run, such as a coroutine or a hook. Its statements wait for
/// the mesh from now on, as after [`stop_withholding`](crate::stop_withholding), but no other body's do.
pub fn admit_bystanders() {
    withheld::confine_to_none();
    note(|history| history.bystanders = history.batches);
}

/// Whether some of the batch's statements may have been other work's.
pub fn may_have_bystanders(batch: u64) -> bool {
    HISTORY.with_borrow(|history| history.may_have_bystanders(batch))
}

/// Makes the cause of the failure with `code` tell of the whole batch, as [`join_all_blobs`] and
/// [`error_of_batch`] do.
pub fn fail_batch(batch: u64, code: c_int) {
    amend_cause(code, |cause| {
        join_all_blobs(batch, &cause);
        error_of_batch(batch, cause)
    });
}

/// For a failed batch that may have been handed another thread's blob. Each blob that was open for
/// writing meanwhile counts as its change. Returns whether there was one.
pub fn join_all_blobs(batch: u64, cause: &Error) -> bool {
    let (open, mut is_committed) = blobs::in_reach_of(batch);
    for transaction in &open {
        is_committed |= !transaction.forbid(&Error::RolledBack(bare(cause.clone())));
    }
    if is_committed {
        note_commit();
    } else if !open.is_empty() {
        // The error will say "rolled back", which the caller takes for news of its own transaction.
        let read: Vec<_> = HISTORY.with_borrow(|history| history.reads.iter().collect());
        read.iter().filter(|(_, at)| *at >= batch).for_each(|(it, _)| note_write(it));
    }
    open.iter().for_each(note_write);
    is_committed || !open.is_empty()
}

/// The error of a batch that `cause` has stopped. It is in doubt if the batch has committed
/// anything. Each open transaction that the batch has begun or changed is rolled back.
pub fn error_of_batch(batch: u64, cause: Error) -> Error {
    let was_rolled_back = cause.rolled_back();
    let mut in_doubt = cause.in_doubt();
    let cause = bare(cause);
    let (rolled_back, mut has_changed) = (Error::RolledBack(cause.clone()), false);
    HISTORY.with_borrow_mut(|history| {
        history.note_key_writes();
        in_doubt |= history.commit >= batch;
        has_changed = history.undoing >= batch;
        // A call in doubt may have taken effect, and an empty transaction that it has begun stays.
        let begun = history.begun.iter().filter(|_| !in_doubt);
        for (transaction, _) in history.writes.iter().chain(begun).filter(|(_, at)| *at >= batch) {
            transaction.forbid(&rolled_back);
            if in_doubt {
                transaction.allows_reads.set(true);
            }
            has_changed = true;
        }
        // The change may be another coroutine's, and the caller takes the error for news of its own.
        if history.may_have_bystanders(batch) && !in_doubt && (was_rolled_back || has_changed) {
            for (transaction, _) in history.reads.iter().filter(|(_, at)| *at >= batch) {
                transaction.forbid(&rolled_back);
            }
        }
    });
    match (in_doubt, was_rolled_back || has_changed) {
        (true, _) => Error::InDoubt(cause),
        (false, true) => rolled_back,
        (false, false) => *cause,
    }
}

fn bare(cause: Error) -> Box<Error> {
    match cause {
        Error::InDoubt(cause) | Error::RolledBack(cause) => cause,
        cause => Box::new(cause),
    }
}
