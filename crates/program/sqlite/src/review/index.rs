//! Compares one computed index with its table, and rebuilds it in one transaction if they differ.
//!
//! Connections may differ in whether they replace a built-in function. An index that may be sound for the
//! others is rebuilt only for a statement that needs it, and they then compare it again.

use super::{fails_the_statement, is_lasting, true_outcome, under_lock, with_progress};
use crate::raw::{Database, IndexJob, RawStatement};
use crate::storage::{IndexFunctions, WriterStamp};
use crate::{Error, Result, SqlErrorKind, ValueRef, Values, code};
use std::ffi::CStr;

const OF_OTHER_FUNCTIONS: &str =
    "it may suit connections that have another function under the same name";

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
        IndexFunctions::Replaced => &mut stamp.is_rebuilt,
    }
}

fn check(db: &Database, name: &CStr, is_needed: bool) -> Result<()> {
    let has_stand_in = match run(db, name, IndexJob::Compare, |job| Ok(job.calls_stand_in())) {
        // It lacks a function, which matters only if the index is due.
        Err(error) if is_lasting(&error) => false,
        outcome => outcome?,
    };
    let (own, others) = match has_stand_in {
        true => (IndexFunctions::Replaced, IndexFunctions::BuiltIn),
        false => (IndexFunctions::BuiltIn, IndexFunctions::Replaced),
    };
    let verdict = || (name.to_owned(), own);
    let is_due = || {
        with_progress(db, |stamp, progress| {
            progress.is_unchecked(name)
                || *must_compare(stamp, own) && !progress.sound.contains(&verdict())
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
            let rebuilt = rebuild(db, name, others);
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

fn rebuild(db: &Database, name: &CStr, others: IndexFunctions) -> Result<()> {
    let commit = |job: RawStatement| {
        job.run(&[], &mut Values::default(), usize::MAX, false)?;
        db.query("COMMIT", &[]).map(drop)
    };
    let warn_others =
        |it| with_progress(db, |stamp, _| std::mem::replace(must_compare(stamp, others), it));
    let were_warned = warn_others(true)?;
    match run(db, name, IndexJob::RebuildInPlace, commit) {
        Err(Error::Volume(tallyguard_sdk::Error::TooLarge { what: "transaction", .. })) => {
            run(db, name, IndexJob::RebuildBeside, commit)
        }
        outcome => outcome,
    }
    .inspect_err(|_| _ = warn_others(were_warned))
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
