//! Compares one computed index with its table, and rebuilds it in one transaction if they differ.
//!
//! Connections may differ in whether they replace a built-in function. An index that may be sound for the
//! others is rebuilt only for a transaction or a statement that needs it, and they then compare it again.

use super::{fails_the_statement, is_lasting, true_outcome, under_lock, with_progress};
use crate::raw::{Database, IndexJob, RawStatement};
use crate::storage::{IndexFunctions, WriterStamp};
use crate::{Error, Result, SqlErrorKind, ValueRef, Values, code};
use std::ffi::CStr;

const OF_OTHER_FUNCTIONS: &str =
    "it may suit connections that have another function under the same name";

pub fn may_suit_others(failure: &Error) -> bool {
    matches!(failure, Error::Sql(it) if it.message == OF_OTHER_FUNCTIONS)
}

/// Why the index must stay set aside, if it must. An error is for the program's statement to fail with.
pub fn failure_to_check(db: &Database, name: &CStr, is_needed: bool) -> Result<Option<Error>> {
    let Err(error) = check(db, name, is_needed) else { return Ok(None) };
    let is_the_statements = match error.sql_kind() {
        // A function may fail by chance, as at a signal, and the program must hear of that.
        Some(SqlErrorKind::Callback) => differs(db, name).is_ok(),
        _ => fails_the_statement(&error),
    };
    if is_the_statements { Err(error) } else { Ok(Some(error)) }
}

/// The stamp's flag that has connections with these functions compare.
fn must_compare(stamp: &mut WriterStamp, functions: IndexFunctions) -> &mut bool {
    match functions {
        IndexFunctions::BuiltIn => &mut stamp.has_stand_ins,
        IndexFunctions::Replaced(_) => &mut stamp.is_rebuilt,
    }
}

fn check(db: &Database, name: &CStr, is_needed: bool) -> Result<()> {
    let stand_ins = match run(db, name, IndexJob::Compare, |job| Ok(job.stand_ins())) {
        // It lacks a function, which matters only if the index is due.
        Err(error) if is_lasting(&error) => 0,
        outcome => outcome?,
    };
    let has_stand_in = stand_ins != 0;
    let own =
        if has_stand_in { IndexFunctions::Replaced(stand_ins) } else { IndexFunctions::BuiltIn };
    let verdict = || (name.to_owned(), own);
    let is_due = || {
        with_progress(db, |stamp, progress| {
            let has_a_verdict = progress.sound.iter().any(|(index, _)| **index == *name);
            progress.is_unchecked(name)
                || (*must_compare(stamp, own) || has_a_verdict)
                    && !progress.sound.contains(&verdict())
        })
    };
    let note_sound = || {
        with_progress(db, |stamp, progress| {
            stamp.has_stand_ins |= has_stand_in;
            progress.note_checked(name);
            progress.sound.insert(verdict());
        })
    };
    if !is_due()? {
        return Ok(());
    }
    if !differs(db, name)? {
        return note_sound();
    }
    let is_shared = has_stand_in || with_progress(db, |stamp, _| stamp.has_stand_ins)?;
    if is_shared && !is_needed {
        // It must stay set aside here, even once another connection has found it sound.
        with_progress(db, |stamp, _| *must_compare(stamp, own) = true)?;
        return Err(SqlErrorKind::Sqlite(code::ERROR).because(OF_OTHER_FUNCTIONS));
    }
    under_lock(db, || {
        // Another connection may have rebuilt it meanwhile.
        if is_due()? {
            db.context().hold.borrow_mut().outdates_reviews = is_shared;
            let rebuilt = rebuild(db, name, has_stand_in);
            db.context().hold.borrow_mut().outdates_reviews = false;
            rebuilt?;
        }
        note_sound()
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
    let before = with_progress(db, |stamp, _| {
        let before = (stamp.is_rebuilt, stamp.has_stand_ins);
        (stamp.is_rebuilt, stamp.has_stand_ins) = (true, stamp.has_stand_ins || has_stand_in);
        before
    })?;
    match run(db, name, IndexJob::RebuildInPlace, commit) {
        Err(Error::Volume(tallyguard_sdk::Error::TooLarge { what: "transaction", .. })) => {
            run(db, name, IndexJob::RebuildBeside, commit)
        }
        outcome => outcome,
    }
    .inspect_err(|_| _ = with_progress(db, |it, _| (it.is_rebuilt, it.has_stand_ins) = before))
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
