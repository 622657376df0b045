//! Calls that run many statements, whose error must cover those before the one that failed.

use crate::decision::{CommitDecision, OpenTransactions};
use crate::failure::amend_cause;
use std::cell::RefCell;
use std::ffi::c_int;
use std::sync::Arc;
use tallyguard_sdk::Error;

thread_local! {
    static HISTORY: RefCell<History> = RefCell::default();
}

/// What this thread last did, each with the number of the newest batch at that time.
#[derive(Default)]
struct History {
    batches: u64,
    commit: u64,
    writes: OpenTransactions<u64>,
}

/// SQLite may be called while the thread's locals are being destroyed.
fn note(change: impl FnOnce(&mut History)) {
    let _ = HISTORY.try_with(|history| change(&mut history.borrow_mut()));
}

pub(crate) fn note_commit() {
    note(|history| history.commit = history.batches);
}

pub(crate) fn note_write(transaction: &Arc<CommitDecision>) {
    note(|history| history.writes.insert(transaction, history.batches));
}

/// Starts a batch of statements on this thread, and gives its number. A batch needs no end.
pub fn start_batch() -> u64 {
    HISTORY.with_borrow_mut(|history| {
        history.batches += 1;
        history.batches
    })
}

/// Makes the cause of the failure with `code` tell of the whole batch, as [`error_of_batch`] does.
pub fn fail_batch(batch: u64, code: c_int) {
    amend_cause(code, |cause| error_of_batch(batch, cause));
}

/// The error of a batch that `cause` has stopped. It is in doubt if the batch has committed
/// anything. Each open transaction that the batch has changed is rolled back.
pub fn error_of_batch(batch: u64, cause: Error) -> Error {
    let was_rolled_back = cause.rolled_back();
    let mut in_doubt = cause.in_doubt();
    let cause = match cause {
        Error::InDoubt(cause) | Error::RolledBack(cause) => cause,
        cause => Box::new(cause),
    };
    let (rolled_back, mut has_changed) = (Error::RolledBack(cause.clone()), false);
    HISTORY.with_borrow(|history| {
        in_doubt |= history.commit >= batch;
        for (transaction, _) in history.writes.iter().filter(|(_, at)| *at >= batch) {
            transaction.forbid(&rolled_back);
            if in_doubt {
                transaction.allows_reads.set(true);
            }
            has_changed = true;
        }
    });
    match (in_doubt, was_rolled_back || has_changed) {
        (true, _) => Error::InDoubt(cause),
        (false, true) => rolled_back,
        (false, false) => *cause,
    }
}
