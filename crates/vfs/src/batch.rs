//! Calls that run many statements, whose error must cover those before the one that failed.

use crate::failure::{amend_cause, tells_outcome};
use crate::withheld::CommitDecision;
use std::cell::RefCell;
use std::ffi::c_int;
use tallyguard_sdk::Error;

thread_local! {
    static HISTORY: RefCell<History> = RefCell::default();
}

/// What this thread last did, each with the number of the newest batch at that time.
#[derive(Default)]
struct History {
    batches: u64,
    commit: u64,
    write: Option<(u64, CommitDecision)>,
}

/// SQLite may be called while the thread's locals are being destroyed.
fn note(change: impl FnOnce(&mut History)) {
    let _ = HISTORY.try_with(|history| change(&mut history.borrow_mut()));
}

pub(crate) fn note_commit() {
    note(|history| history.commit = history.batches);
}

pub(crate) fn note_write(transaction: &CommitDecision) {
    note(|history| history.write = Some((history.batches, transaction.clone())));
}

/// Starts a batch of statements on this thread, and gives its number. A batch needs no end.
pub fn start_batch() -> u64 {
    HISTORY.with_borrow_mut(|history| {
        history.batches += 1;
        history.batches
    })
}

/// Makes the cause of the failure with `code` tell of the whole batch. It is in doubt if the batch
/// has committed anything. An open transaction that the batch has changed is rolled back.
pub fn fail_batch(batch: u64, code: c_int) {
    amend_cause(code, |mut cause| {
        let (commit, write) = HISTORY.with_borrow(|it| (it.commit, it.write.clone()));
        if let Some((_, transaction)) =
            write.filter(|(at, _)| *at >= batch && !tells_outcome(&cause))
        {
            cause = Error::RolledBack(Box::new(cause));
            transaction.get_or_init(|| Err(cause.clone()));
        }
        match cause {
            cause if commit < batch || cause.in_doubt() => cause,
            Error::RolledBack(cause) => Error::InDoubt(cause),
            cause => Error::InDoubt(Box::new(cause)),
        }
    });
}
