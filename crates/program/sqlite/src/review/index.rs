//! Compares one computed index with its table, and rebuilds it in one transaction if they differ.

use super::{fails_the_statement, is_lasting, true_outcome, under_lock, with_progress};
use crate::raw::{Database, IndexJob, RawStatement};
use crate::{Error, Result, SqlErrorKind, ValueRef, Values};
use std::ffi::CStr;

/// Why the index must stay set aside, if it must. An error is for the program's statement to fail with.
pub fn failure_to_check(db: &Database, name: &CStr) -> Result<Option<Error>> {
    let Err(error) = check(db, name) else { return Ok(None) };
    let is_the_statements = match error.sql_kind() {
        // A function may fail by chance, as at a signal, and the program must hear of that.
        Some(SqlErrorKind::Callback) => differs(db, name).is_ok(),
        _ => fails_the_statement(&error),
    };
    if is_the_statements { Err(error) } else { Ok(Some(error)) }
}

fn check(db: &Database, name: &CStr) -> Result<()> {
    let has_stand_in = match run(db, name, IndexJob::Compare, |job| Ok(job.calls_stand_in())) {
        // It lacks a function, which matters only if the index is due.
        Err(error) if is_lasting(&error) => false,
        outcome => outcome?,
    };
    // A connection without the program's stand-in may have rebuilt it by the built-in function.
    let is_due = || {
        with_progress(db, |stamp, progress| {
            progress.is_unchecked(name)
                || has_stand_in && stamp.is_rebuilt && !progress.checked_by_stand_in.contains(name)
        })
    };
    let note_checked = || {
        with_progress(db, |_, progress| {
            progress.note_checked(name);
            progress.checked_by_stand_in.extend(has_stand_in.then(|| name.to_owned()));
        })
    };
    if !is_due()? {
        return Ok(());
    }
    let is_wrong = differs(db, name)?;
    if !is_wrong && !has_stand_in {
        return note_checked();
    }
    under_lock(db, || {
        // Another connection may have rebuilt it meanwhile.
        if is_due()? && (is_wrong || differs(db, name)?) {
            rebuild(db, name, has_stand_in)?;
        }
        note_checked()
    })
}

fn differs(db: &Database, name: &CStr) -> Result<bool> {
    run(db, name, IndexJob::Compare, |job| {
        let mut rows = Values::default();
        job.run(&[], &mut rows, usize::MAX, false)?;
        Ok(rows.get(0, 0) != Some(ValueRef::Integer(0)))
    })
}

fn rebuild(db: &Database, name: &CStr, has_stand_in: bool) -> Result<()> {
    let commit = |job: RawStatement| {
        job.run(&[], &mut Values::default(), usize::MAX, false)?;
        db.query("COMMIT", &[]).map(drop)
    };
    let set_rebuilt =
        |it| with_progress(db, |stamp, _| std::mem::replace(&mut stamp.is_rebuilt, it));
    let was_rebuilt = with_progress(db, |stamp, _| stamp.is_rebuilt)?;
    set_rebuilt(was_rebuilt || !has_stand_in)?;
    match run(db, name, IndexJob::RebuildInPlace, commit) {
        Err(Error::Volume(tallyguard_sdk::Error::TooLarge { what: "transaction", .. })) => {
            run(db, name, IndexJob::RebuildBeside, commit)
        }
        outcome => outcome,
    }
    .inspect_err(|_| _ = set_rebuilt(was_rebuilt))
}

/// Runs `body` in a transaction of its own, unless the index is gone.
fn run<T: Default>(
    db: &Database,
    name: &CStr,
    job: IndexJob,
    body: impl FnOnce(RawStatement) -> Result<T>,
) -> Result<T> {
    let prepared = db.query("BEGIN", &[]).and_then(|_| db.prepare_index_job(name, job));
    true_outcome(db, prepared.and_then(|job| job.map_or_else(|| Ok(T::default()), body)))
}
