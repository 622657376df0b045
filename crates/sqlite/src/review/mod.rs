//! Before a connection's first statement, checks the indexes that another SQLite has computed.
//!
//! An index on an expression or a generated column, or with a `WHERE`, holds what its writer made of
//! each row, and versions differ. So wrong entries are replaced, in as many transactions as that takes.
//! The stamp says "checked" only after the last, and until then each connection comes here first. So
//! no statement uses an index that is half mended, and after a crash the next launch goes on.
//!
//! An index that needs a function which this connection lacks is left for one that has it. Queries
//! do without such an index, and without one that cannot be made right.

mod index;
mod mend;
mod words;

use crate::code;
use crate::raw::Database;
use crate::storage::{Provenance, WriterStamp};
use crate::{Error, Result, SqlErrorKind};
use index::ComputedIndex;
use std::sync::atomic::Ordering::SeqCst;
use tallyguard_sdk::Code;
use words::WordIndex;

/// Returns whether some index had to be left unchecked.
pub fn review(db: &Database) -> Result<bool> {
    let hold = &db.context().hold;
    let provenance = hold.borrow().provenance();
    let stamp = hold.borrow_mut().accept_generation()?;
    db.set_float_digits(if stamp.has_short_floats { 15 } else { 17 });
    db.avoid_no_index();
    if stamp.is_checked && !stamp.is_mended {
        return Ok(false);
    }
    // The end of each of the check's own transactions would switch that off.
    let (counts, defers) = (db.counts(), db.defer_foreign_keys(false));
    let outcome = db.without_limits(|| check_all(db, &provenance));
    db.roll_back();
    db.set_counts(counts);
    db.defer_foreign_keys(defers);
    match unless_impossible(db, outcome)? {
        Some(has_others) => Ok(has_others),
        None => db.avoid_every_computed_index().map(|()| true),
    }
}

fn check_all(db: &Database, provenance: &Provenance) -> Result<bool> {
    let hold = &db.context().hold;
    let schema_version = db.note_schema_version()?;
    provenance.known().follow_schema(schema_version);
    mend_words(db, provenance)?;
    let (indexes, has_others) = due(db, provenance)?;
    if indexes.is_empty() {
        avoid_duplicates(db, provenance)?;
        // No commit is needed for this: the next one takes it along.
        hold.borrow().amend_stamp(|stamp| stamp.is_checked |= !has_others);
        return Ok(has_others);
    }
    under_lock(db, provenance, || check_under_lock(db, provenance))
}

fn mend_words(db: &Database, provenance: &Provenance) -> Result<()> {
    if provenance.known().stamp.is_some_and(|stamp| stamp.is_checked) {
        return Ok(());
    }
    for words in WordIndex::all(db)? {
        let is_checked = provenance.known().checked.contains_key(&words.name);
        if !is_checked && unless_impossible(db, words.depends_on_digits(db))? == Some(true) {
            under_lock(db, provenance, || {
                match unless_impossible(db, db.with_writes_allowed(|| words.mend(db))) {
                    // With no room for it, the table is left as a plain SQLite would leave it.
                    Err(error) if error.code() != Code::TooLarge => return Err(error),
                    _ => provenance.known().checked.insert(words.name.clone(), false),
                };
                Ok(())
            })?;
        }
    }
    Ok(())
}

fn under_lock<T>(
    db: &Database,
    provenance: &Provenance,
    mend: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let hold = &db.context().hold;
    hold.borrow_mut().take_write_lock()?;
    provenance.is_mending.store(true, SeqCst);
    let outcome = mend();
    provenance.is_mending.store(false, SeqCst);
    hold.borrow_mut().release();
    outcome
}

fn check_under_lock(db: &Database, provenance: &Provenance) -> Result<bool> {
    // Another connection may have done it meanwhile.
    let (indexes, mut has_others) = due(db, provenance)?;
    for index in &indexes {
        let outcome = unless_impossible(db, db.with_writes_allowed(|| mend::mend(db, index)));
        let mut known = provenance.known();
        match outcome {
            Ok(Some(())) => drop(known.checked.insert(index.name.clone(), index.has_stand_in)),
            // A function may fail by chance, as at a signal. So its first failure is the statement's.
            Err(error)
                if error.sql_kind() != Some(SqlErrorKind::Callback)
                    || known.failed_in_function.insert(index.name.clone()) =>
            {
                return Err(error);
            }
            _ => has_others = db.avoid_index(&index.name).map(|()| true)?,
        }
    }
    avoid_duplicates(db, provenance)?;
    if !has_others && !indexes.is_empty() {
        let mut hold = db.context().hold.borrow_mut();
        hold.amend_stamp(|stamp| stamp.is_checked = true);
        hold.commit_stamp()?;
    }
    Ok(has_others)
}

/// Mending can give two rows one key. Until the program corrects that, each review looks again.
fn avoid_duplicates(db: &Database, provenance: &Provenance) -> Result<()> {
    // It takes no lock, so only a snapshot keeps each index at its page.
    db.query("BEGIN", &[])?;
    let outcome = avoid_each_with_duplicates(db, provenance);
    db.roll_back();
    outcome
}

fn avoid_each_with_duplicates(db: &Database, provenance: &Provenance) -> Result<()> {
    // From before the snapshot, which the first query takes.
    let before = provenance.known().clone();
    let were_all_checked = before.stamp.is_some_and(|stamp| stamp.is_checked);
    for index in ComputedIndex::all_computed(db)? {
        if before.without_duplicates.contains(&index.name) {
            continue;
        }
        match unless_impossible(db, mend::has_duplicates(db, &index))? {
            Some(false) => {
                let mut known = provenance.known();
                let was_checked = were_all_checked || before.checked.contains_key(&index.name);
                if was_checked && known.changes == before.changes {
                    known.without_duplicates.insert(index.name);
                }
            }
            _ => {
                db.avoid_index(&index.name)?;
                db.context().hold.borrow().amend_stamp(|stamp| stamp.is_mended = true);
            }
        }
    }
    Ok(())
}

/// The indexes that this connection is to check, and whether there are others that it cannot.
fn due(db: &Database, provenance: &Provenance) -> Result<(Vec<ComputedIndex>, bool)> {
    let (mut due, mut has_others) = (Vec::new(), false);
    for index in ComputedIndex::all_computed(db)? {
        let known = provenance.known();
        let Some(WriterStamp { is_checked, is_mended, .. }) = known.stamp else {
            unreachable!("it has been read")
        };
        let is_due = match known.checked.get(&index.name) {
            Some(had_stand_in) => is_mended && index.has_stand_in && !had_stand_in,
            None => !is_checked || is_mended && index.has_stand_in,
        };
        let has_failed = known.failed_in_function.contains(&index.name);
        drop(known);
        if is_due {
            match unless_impossible(db, index.check_computable(db))? {
                Some(()) if !(has_failed && fails_again(db, &index)?) => due.push(index),
                _ => has_others = db.avoid_index(&index.name).map(|()| true)?,
            }
        }
    }
    Ok((due, has_others))
}

/// Whether its function fails on some row. This takes no lock, as mending would.
fn fails_again(db: &Database, index: &ComputedIndex) -> Result<bool> {
    match unless_impossible(db, db.query(&format!("{0} EXCEPT {0}", index.entries), &[])) {
        Err(error) if error.sql_kind() == Some(SqlErrorKind::Callback) => Ok(true),
        outcome => Ok(outcome?.is_none()),
    }
}

/// None for an error of the schema's or the data's, which a later try would meet again. The program
/// then gets to run its own statements, as it would on a plain file.
fn unless_impossible<T>(db: &Database, outcome: Result<T>) -> Result<Option<T>> {
    let context = db.context();
    let error = match (context.take_failure().or(context.take_reason()), outcome) {
        (None, Ok(value)) => return Ok(Some(value)),
        (Some(error), _) | (None, Err(error)) => error,
    };
    let _after_the_failure = context.take_reason();
    if is_lasting(&error) { Ok(None) } else { Err(error) }
}

fn is_lasting(error: &Error) -> bool {
    matches!(
        error.primary_code(),
        Some(code::ERROR | code::CORRUPT | code::NOTADB | code::CONSTRAINT)
    )
}
