//! Before a connection's statements, checks the indexes that another SQLite has computed.
//!
//! An index on an expression or a virtual column, or with a `WHERE`, holds what its writer made of
//! each row, and versions differ. The same goes for the words of an FTS table. So each is
//! [set aside](IndexesAside) until some connection has found it sound or rebuilt it. No statement can
//! read it, change it or outdate it meanwhile. That is why a verdict from any snapshot still holds,
//! and why a connection may safely learn of one late.

mod index;
mod words;

use crate::raw::{Database, IndexesAside};
use crate::storage::{ReviewProgress, WriterStamp};
use crate::{Error, Result, code};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use tallyguard_sdk::Code;
use words::WordIndex;

/// Where one connection is with the check.
#[derive(Default)]
pub struct IndexReview {
    /// Nothing is set aside, and no function has been defined since that was found.
    is_settled: bool,
    /// What the last check went by. Until that changes, another would end the same.
    basis: Option<Basis>,
    /// The next statement has been refused for an index that is set aside, or begins a transaction.
    is_needed: bool,
    /// The indexes that it could not rebuild.
    failures: BTreeMap<CString, Error>,
    /// What was set aside as the transaction began.
    set_aside: IndexesAside,
}

/// The schema's version, and how many indexes no connection had checked.
type Basis = (i32, Option<usize>);

impl IndexReview {
    /// Has the next statement outside a transaction try again what could not be rebuilt.
    pub fn repeat(&mut self) {
        (self.is_settled, self.basis) = (false, None);
    }

    /// Does so if a statement has been refused since the last call, and says whether one has.
    pub fn repeat_after_refusal(&mut self, db: &Database) -> bool {
        let has_refused = db.context().has_met_set_aside.take();
        self.is_needed |= has_refused;
        has_refused.then(|| self.repeat()).is_some()
    }

    /// A transaction may write, and nothing can be rebuilt once it has begun.
    pub fn before_transaction(&mut self) {
        self.is_needed = true;
        if self.failures.values().any(index::may_suit_others) {
            self.repeat();
        }
    }

    /// SQLite itself refuses an `INDEXED BY` whose index is set aside.
    pub fn note_failure(&self, db: &Database, error: &Error) {
        let has_no_plan = matches!(error, Error::Sql(it) if it.message == "no query solution");
        if has_no_plan && !self.failures.is_empty() {
            db.context().has_met_set_aside.set(true);
        }
    }

    /// Comes before each statement outside a transaction. If that `needs_no_index`, nothing is
    /// checked yet. So settings and functions can come first, and an index can be dropped as it is.
    pub fn before_statement(&mut self, db: &Database, needs_no_index: bool) -> Result<()> {
        let hold = &db.context().hold;
        self.repeat_after_refusal(db);
        let is_needed = std::mem::take(&mut self.is_needed);
        if !hold.borrow().is_reviewed() {
            *self = Self::default();
        }
        if self.is_settled {
            return Ok(());
        }
        let stamp = hold.borrow_mut().accept_generation()?;
        db.set_float_digits(if stamp.has_short_floats { 15 } else { 17 });
        let is_due = stamp.needs_a_review();
        if !is_due {
            // Another connection has dealt with them.
            self.failures.clear();
        } else if !needs_no_index {
            match db.unseen(|| true_outcome(db, self.check_all(db, is_needed))) {
                // The schema cannot be read. The statement meets that as it would on a plain file.
                Err(error) if is_lasting(&error) => {}
                outcome => outcome?,
            }
            hold.borrow_mut().start_statement()?;
        }
        let stamp;
        (self.set_aside, stamp) = self.conclude(db)?;
        hold.borrow_mut().reviewed_stamp = stamp;
        self.is_settled = self.set_aside.is_empty() && !(is_due && needs_no_index);
        db.set_aside(self.set_aside.clone());
        Ok(())
    }

    /// Frees the names of the indexes that the transaction has dropped, for new ones to take.
    pub fn after_drop(&self, db: &Database) -> Result<()> {
        if self.set_aside.is_empty() { Ok(()) } else { db.forget_dropped_indexes() }
    }

    /// A rollback to a savepoint may bring those back.
    pub fn before_partial_rollback(&self, db: &Database) {
        db.set_aside(self.set_aside.clone());
    }

    fn check_all(&mut self, db: &Database, is_needed: bool) -> Result<()> {
        let version = db.read_schema()?;
        let basis =
            || with_progress(db, |_, it| (version, it.unchecked.as_ref().map(BTreeSet::len)));
        if self.basis == Some(basis()?) {
            return Ok(());
        }
        let word_indexes = WordIndex::all(db)?;
        let computed = db.computed_indexes();
        let all = computed.iter().chain(word_indexes.iter().map(|it| &it.name));
        let all = BTreeSet::from_iter(all.cloned());
        with_progress(db, |stamp, progress| {
            let unchecked = progress.unchecked.get_or_insert_with(|| all.clone());
            unchecked.retain(|name| !stamp.is_checked && all.contains(name));
        })?;
        self.failures.clear();
        for name in computed {
            let failure = index::failure_to_check(db, &name, is_needed)?;
            self.failures.extend(failure.map(|error| (name, error)));
        }
        for words in word_indexes {
            if !with_progress(db, |_, progress| progress.is_unchecked(&words.name))? {
                continue;
            }
            // An FTS table may take its rows from a view, which can use any other index.
            db.set_aside(self.conclude(db)?.0.without(&words.name));
            let failure = words.failure_to_check(db)?;
            self.failures.extend(failure.map(|error| (words.name, error)));
        }
        self.basis = Some(basis()?);
        Ok(())
    }

    /// What is left for this connection to set aside, and the stamp that the next commit takes along.
    fn conclude(&self, db: &Database) -> Result<(IndexesAside, WriterStamp)> {
        with_progress(db, |stamp, progress| {
            let mut indexes = BTreeMap::new();
            match &progress.unchecked {
                _ if stamp.is_checked => {}
                None => return (IndexesAside::All, *stamp),
                Some(unchecked) => {
                    stamp.is_checked = unchecked.is_empty();
                    indexes.extend(unchecked.iter().map(|name| (name.clone(), None)));
                }
            }
            for (name, error) in &self.failures {
                indexes.insert(name.clone(), Some(error.clone()));
            }
            (IndexesAside::Only(indexes), *stamp)
        })
    }
}

/// Fails if the database has been replaced since this connection's review began.
fn with_progress<T>(
    db: &Database,
    body: impl FnOnce(&mut WriterStamp, &mut ReviewProgress) -> T,
) -> Result<T> {
    Ok(db.context().hold.borrow().with_progress(body)?)
}

fn under_lock<T>(db: &Database, rebuild: impl FnOnce() -> Result<T>) -> Result<T> {
    let hold = &db.context().hold;
    let provenance = hold.borrow().provenance();
    hold.borrow_mut().start_statement()?;
    hold.borrow_mut().take_write_lock()?;
    hold.borrow_mut().only_deletes = None;
    let room = hold.borrow().room_on_disk().map_err(Error::from);
    let outcome =
        room.and_then(|room| provenance.while_rebuilding(room, || true_outcome(db, rebuild())));
    hold.borrow_mut().release();
    outcome
}

/// Ends any transaction, and gives the error behind SQLite's own if there is one.
fn true_outcome<T>(db: &Database, outcome: Result<T>) -> Result<T> {
    let context = db.context();
    let (failure, reason) = (context.take_failure(), context.take_reason());
    db.roll_back();
    let _of_the_rollback = (context.take_failure(), context.take_reason());
    failure.or(reason).map_or(outcome, Err)
}

/// Whether the program's statement must fail with an error of a check, which says nothing of the index.
fn fails_the_statement(error: &Error) -> bool {
    match error.sql_kind() {
        Some(_) => matches!(error.primary_code(), Some(code::INTERRUPT | code::NOMEM)),
        None => error.code() != Code::TooLarge,
    }
}

/// Whether it is an error of the schema's or the data's, which a later try would meet again.
fn is_lasting(error: &Error) -> bool {
    matches!(
        error.primary_code(),
        Some(code::ERROR | code::CORRUPT | code::NOTADB | code::CONSTRAINT)
    )
}
