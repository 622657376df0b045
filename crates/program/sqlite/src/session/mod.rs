//! Runs a connection's statements, and owns the state of its transaction.
//!
//! What this returns is not confirmed. It notes in a [`Trace`] what the gate has to know.

mod paused;
#[cfg(test)]
mod tests;

use crate::code;
use crate::nesting::{Nesting, Outlook};
use crate::queue::GrantedTurn;
use crate::raw::{Database, KeptStatement, RawStatement, Stepped};
use crate::remainder::BATCH_BYTES;
use crate::review::IndexReview;
use crate::text::{self, StatementKind};
use crate::whole::whole_or_not_at_all;
use crate::{ConnectionOptions, Error, Output, Result, SqlErrorKind, ValueRef};
use paused::PausedQuery;
use std::rc::Rc;

/// How many prepared statements a connection keeps.
const MAX_PREPARED: usize = 256;

pub struct SqlSession {
    pub db: Database,
    options: ConnectionOptions,
    prepared: foldhash::HashMap<Box<str>, KeptStatement>,
    transaction: TransactionState,
    review: IndexReview,
    /// The next step can run before the review has checked anything.
    pub needs_no_index: bool,
    /// The next statement, if it is a query, gives only its first batch of rows.
    pub may_pause: bool,
    paused: Option<PausedQuery>,
    /// The closure in progress, by its number, which has the connection's turn.
    pub closure: Option<(u64, GrantedTurn)>,
    pub trace: Trace,
    /// What the program was told of a commit that failed and left nothing open. Any later commit is
    /// a retry, and gets that again, until the program rolls back or runs another statement.
    failed_commit: Option<Error>,
}

/// The transaction as the program knows it.
#[derive(Default)]
struct TransactionState {
    nesting: Nesting,
    /// It takes the write lock at its first statement, and keeps it until it ends or reports a failure.
    is_for_writing: bool,
    /// Some staged write's outcome has not been through the gate.
    has_staged: bool,
    /// The first error of those.
    staged_error: Option<Error>,
    /// Why it was rolled back, once the program has been told.
    failure: Option<Error>,
}

/// What the call in progress has done so far.
#[derive(Default)]
pub struct Trace {
    /// Its outcome may depend on data.
    pub tells: bool,
    /// Some statement of it has succeeded.
    pub has_run: bool,
    /// One of those may have changed something.
    has_changed: bool,
    /// It has done something that no rollback undoes.
    pub has_lasted: bool,
    /// The error of its last statement, if that was a commit which failed and left nothing open.
    failed_commit: Option<Error>,
}

impl SqlSession {
    pub fn new(db: Database, options: ConnectionOptions) -> Self {
        db.configure(options.foreign_keys, options.for_untrusted_sql);
        let (prepared, transaction, review, trace) = Default::default();
        Self {
            db,
            options,
            prepared,
            transaction,
            review,
            needs_no_index: false,
            may_pause: false,
            paused: None,
            closure: None,
            trace,
            failed_commit: None,
        }
    }

    pub fn start_call(&mut self) {
        self.trace = Trace::default();
        let context = self.db.context();
        context.hold.borrow_mut().start_call();
        // A whole closure has one timeout.
        if self.closure.is_none() {
            context.patience.set_expiry(None);
        }
        let was_interrupted = context.patience.set_interrupted(false);
        self.paused.iter_mut().for_each(|paused| paused.is_interrupted |= was_interrupted);
    }

    pub fn max_result_bytes(&self) -> usize {
        self.options.max_result_bytes
    }

    pub fn nesting(&self) -> &Nesting {
        &self.transaction.nesting
    }

    pub fn is_open(&self) -> bool {
        self.nesting().is_open()
    }

    pub fn failure(&self) -> Option<&Error> {
        self.transaction.failure.as_ref()
    }

    /// Runs one statement, and adds what it gives to `output`.
    pub fn execute(
        &mut self,
        kind: &StatementKind,
        sql: &str,
        parameters: &[ValueRef<'_>],
        output: &mut Output,
    ) -> Result<()> {
        match kind {
            StatementKind::Empty => Ok(()),
            _ => {
                self.needs_no_index = *kind == StatementKind::Other && text::needs_no_index(sql);
                let earlier_rows = output.values.len();
                self.step(kind, |session| {
                    session.with_second_review(|it| {
                        // A search of an FTS table may have been refused after some rows.
                        output.values.truncate(earlier_rows);
                        it.run(kind, sql, parameters, output)
                    })
                })
            }
        }
    }

    /// Fails as [`Self::execute`] would before it ran the statement.
    pub fn check(&mut self, kind: &StatementKind, sql: &str) -> Result<()> {
        let has_text = *kind != StatementKind::Empty;
        self.step(&StatementKind::Query, |session| {
            session.with_second_review(|it| {
                has_text.then(|| it.prepare(kind, sql)).transpose().map(drop)
            })
        })
    }

    /// Runs a statement with NULL for any parameter, and drops its rows.
    pub fn control(&mut self, sql: &str) -> Result<()> {
        let nulls = vec![ValueRef::Null; text::parameter_names(sql).len()];
        self.execute(&StatementKind::of(sql), sql, &nulls, &mut Output::default())
    }

    /// Runs the statements of a script until one fails.
    pub fn run_script(&mut self, script: &str) -> Result<()> {
        let mut statements = text::statements(script);
        let outcome = statements.try_for_each(|sql| self.control(sql));
        statements.for_each(|skipped| self.follow_refused(&StatementKind::of(skipped)));
        outcome
    }

    /// Begins a transaction that the program has not asked for, so a commit may still be a retry.
    pub fn begin_unasked(&mut self) -> Result<()> {
        let failed_commit = self.failed_commit.take();
        let begun = self.control("BEGIN");
        self.failed_commit = failed_commit;
        begun
    }

    /// Begins a transaction that takes the write lock at its first statement.
    pub fn begin_for_writing(&mut self) -> Result<()> {
        self.control("BEGIN").map(|()| self.transaction.is_for_writing = true)
    }

    /// Does the work of one statement of this kind, by the rules of the transaction.
    pub fn step<T: Default>(
        &mut self,
        kind: &StatementKind,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let needs_no_index = std::mem::take(&mut self.needs_no_index);
        let commits = self.nesting().is_committed_by(kind);
        let ends = commits || *kind == StatementKind::Rollback;
        if ends && self.db.context().is_withheld.get() {
            return Err(self.refuse_end(
                "a closure is one transaction, and cannot commit it or roll it back by itself; \
                 return or fail instead, or use a savepoint",
            ));
        }
        let failed_commit = self.failed_commit.take().or(self.trace.failed_commit.take());
        if let Some(error) = failed_commit.filter(|_| *kind == StatementKind::Commit) {
            return Err(self.fail_commit(error));
        }
        if *kind == StatementKind::Rollback && self.is_open() {
            self.end();
            self.trace.has_run = true;
            return Ok(T::default());
        }
        if let Some(error) = self.earlier_error() {
            return Err(self.refuse(kind, error));
        }
        self.trace.tells |= commits || !kind.is_control();
        let lasts = self.nesting().lasts(kind);
        if kind.is_control() && !self.is_open() {
            self.review.before_transaction();
        }
        let work =
            |session: &mut Self| session.review_if_due(needs_no_index).and_then(|()| work(session));
        let attempted = self.attempt(self.transaction.is_for_writing && !kind.is_control(), work);
        if attempted.is_ok() {
            self.trace.has_run = true;
            self.trace.has_changed |= kind.may_change();
            self.trace.has_lasted |= lasts;
        }
        let outcome = self.conclude(kind, attempted);
        if !self.transaction.is_for_writing {
            self.db.context().hold.borrow_mut().release();
        }
        outcome
    }

    /// The same for a call on a blob or the whole file, which is never a deletion.
    pub fn step_without_sql<T: Default>(
        &mut self,
        kind: &StatementKind,
        work: impl FnOnce(&Database) -> Result<T>,
    ) -> Result<T> {
        self.step(kind, |session| {
            if kind.may_change() {
                session.db.context().hold.borrow_mut().only_deletes = Some(false);
            }
            work(&session.db)
        })
    }

    fn review_if_due(&mut self, needs_no_index: bool) -> Result<()> {
        if self.is_open() { Ok(()) } else { self.review.before_statement(&self.db, needs_no_index) }
    }

    /// If an index that is set aside refuses `work`, tries to rebuild that, since its cause may be gone.
    fn with_second_review(&mut self, mut work: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        self.review.repeat_after_refusal(&self.db);
        let outcome = work(self);
        if let Err(error) = &outcome {
            self.review.note_failure(&self.db, error);
        }
        if !self.review.repeat_after_refusal(&self.db) || outcome.is_ok() || self.is_open() {
            return outcome;
        }
        let _the_refusal = self.db.context().take_reason();
        self.db.roll_back();
        let outcome = self.review_if_due(false).and_then(|()| work(self));
        self.db.context().has_met_set_aside.set(false);
        outcome
    }

    /// Defines a function or a collation, which an index that is still to be checked may need.
    pub fn define(&mut self, define: impl FnOnce(&Database) -> Result<()>) -> Result<()> {
        self.review.repeat();
        define(&self.db)
    }

    /// The error of a transaction that has failed, or of a staged write, which now fails it.
    fn earlier_error(&mut self) -> Option<Error> {
        self.trace.tells |= std::mem::take(&mut self.transaction.has_staged);
        if let Some(error) = self.transaction.staged_error.take() {
            return Some(self.fail(error));
        }
        Some(
            match self.transaction.failure.clone()? {
                Error::Sql(earlier) => SqlErrorKind::FailedTransaction.because(format!(
                    "an earlier statement of this transaction failed: {}",
                    earlier.message
                )),
                cause => cause,
            }
            .undone(),
        )
    }

    /// With an error comes whether the transaction cannot go on, whatever SQLite has made of it.
    fn attempt<T>(
        &mut self,
        takes_lock: bool,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T, (Error, bool)> {
        let context = self.db.context();
        context.hold.borrow_mut().start_statement().map_err(|error| (error.into(), true))?;
        if context.patience.is_interrupted() {
            // SQLite rolls back at an interrupted write, and so leaves no part of the call.
            return Err((Error::sqlite(code::INTERRUPT), self.trace.has_changed));
        }
        if takes_lock {
            context
                .hold
                .borrow_mut()
                .take_write_lock()
                .map_err(|refusal| (refusal.into(), false))?;
        }
        let outcome = work(self);
        let context = self.db.context();
        context.expects_write.set(false);
        match (context.take_failure(), context.take_reason(), outcome) {
            (Some(failure), ..) => Err((failure, true)),
            // SQLite has dropped the error, or it has reached the commit.
            (None, Some(reason), Ok(_)) => Err((reason, true)),
            (None, reason, outcome) => outcome.map_err(|error| (reason.unwrap_or(error), false)),
        }
    }

    /// Every statement ends here. One that has sent a commit can fail only in doubt.
    fn conclude<T>(
        &mut self,
        kind: &StatementKind,
        attempted: Result<T, (Error, bool)>,
    ) -> Result<T> {
        let was_open = self.is_open();
        let error = match attempted {
            Ok(value) => match self.follow(kind) {
                Ok(()) => return Ok(value),
                Err(error) => error,
            },
            Err((error, is_fatal)) => self.after_error(kind, error, is_fatal),
        };
        // `OR FAIL` commits the rows before the one that broke a constraint, as on a plain file.
        let is_by_design = !was_open && error.is_constraint_violation();
        if is_by_design || !self.db.context().hold.borrow().statement_has_committed() {
            return Err(error);
        }
        self.trace.tells = true;
        let error = error.after_a_commit();
        Err(if was_open { self.fail_commit(error) } else { error })
    }

    fn follow(&mut self, kind: &StatementKind) -> Result<()> {
        self.transaction.nesting.follow(kind);
        match (self.is_open(), self.db.is_in_transaction()) {
            (true, true) => Ok(()),
            (false, false) => {
                // No snapshot may be left for the next statement.
                if self.paused.is_none() {
                    self.db.roll_back();
                }
                self.transaction = TransactionState::default();
                Ok(())
            }
            _ => {
                self.trace.tells = true;
                Err(self.fail(Error::refusal("SQLite began or ended a transaction unasked")))
            }
        }
    }

    fn after_error(&mut self, kind: &StatementKind, error: Error, is_fatal: bool) -> Error {
        self.abort_paused();
        // These fail for the state of the connection or of the lock, and for no data.
        let is_about_state =
            matches!(kind, StatementKind::Begin | StatementKind::Commit | StatementKind::Rollback)
                && matches!(error.primary_code(), Some(code::ERROR | code::BUSY | code::INTERRUPT));
        self.trace.tells |= !is_about_state;
        if !self.is_open() {
            self.end();
            return error.bare();
        }
        if !is_fatal && self.db.is_in_transaction() {
            return error;
        }
        let error = self.fail(error);
        self.refuse(kind, error)
    }

    /// Fails a statement of a transaction that has failed.
    fn refuse(&mut self, kind: &StatementKind, error: Error) -> Error {
        if self.nesting().is_surely_ended_by(kind) {
            return self.fail_commit(error);
        }
        self.follow_refused(kind);
        error
    }

    fn follow_refused(&mut self, kind: &StatementKind) {
        if self.failure().is_some() {
            self.transaction.nesting.follow_refused(kind);
        }
    }

    /// Does `work` as if the failed transaction had ended, which it has not.
    pub fn beside_failure<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let failed = std::mem::take(&mut self.transaction);
        let outcome = work(self);
        self.transaction = failed;
        outcome
    }

    /// Fails a closure whose body tries to end it. If that goes on, it must not have the writes
    /// committed that it meant to undo.
    pub fn refuse_end(&mut self, why: &str) -> Error {
        self.earlier_error().unwrap_or_else(|| self.fail(SqlErrorKind::Transaction.because(why)))
    }

    fn fail_commit(&mut self, error: Error) -> Error {
        self.end();
        self.trace.failed_commit.insert(error).clone()
    }

    /// Rolls back. A transaction that the program has open stays so, and takes only its end.
    pub fn fail(&mut self, cause: Error) -> Error {
        self.fail_as(self.nesting().clone(), cause.clone());
        cause.undone()
    }

    /// Rolls back, and leaves the program with `nesting` as a failed transaction.
    pub fn fail_as(&mut self, nesting: Nesting, cause: Error) {
        self.end();
        let failure = nesting.is_open().then(|| cause.bare());
        self.transaction = TransactionState { nesting, failure, ..TransactionState::default() };
    }

    /// Commits or rolls back whatever is open. Only a closure's transaction outlasts this.
    pub fn finish(&mut self, commits: bool) -> Result<()> {
        if !(self.is_open() || commits && self.failed_commit.is_some()) {
            self.failed_commit = None;
            return Ok(());
        }
        self.control(if commits { "COMMIT" } else { "ROLLBACK" }).map_err(|error| match () {
            _ if self.closure.is_some() || !self.is_open() => error,
            // As after the rollback that `sqlite3` makes here, a later commit is no retry.
            _ if error.is_constraint_violation() => {
                self.end();
                error.undone()
            }
            _ => self.fail_commit(error.undone()),
        })
    }

    /// Ends a call whose gate has failed, by its text alone.
    pub fn fail_call(&mut self, outlook: Outlook, cause: Error) -> Error {
        let is_undone = !cause.in_doubt() && (outlook.was_open || outlook.nesting.is_open());
        self.fail_as(outlook.nesting, cause.clone());
        let error = if is_undone { cause.undone() } else { cause };
        let commits = outlook.commits || self.trace.failed_commit.is_some();
        self.trace.failed_commit = (commits && !self.is_open()).then(|| error.clone());
        error
    }

    /// Takes note of the error that the program gets for the call's last statement, past the gate.
    pub fn tell(&mut self, error: Option<&Error>) {
        if self.trace.failed_commit.take().is_some() {
            self.failed_commit = error.cloned();
        }
        if error.is_none() {
            self.note_success();
        }
    }

    pub fn note_success(&mut self) {
        if self.failure().is_none() {
            self.transaction.nesting.note_success();
        }
    }

    /// Rolls back whatever is open, and frees the lock.
    pub fn end(&mut self) {
        self.abort_paused();
        self.db.roll_back();
        let context = self.db.context();
        let _of_the_rollback = (context.take_failure(), context.take_reason());
        self.db.finish_rollbacks();
        let _of_its_rest = (context.take_failure(), context.take_reason());
        context.hold.borrow_mut().release();
        self.transaction = TransactionState::default();
    }

    /// Makes a write, and keeps its outcome for the next call that passes the gate.
    pub fn stage(&mut self, sql: &str, parameters: &[ValueRef<'_>]) -> Result<()> {
        if self.transaction.failure.is_some() {
            return self.earlier_error().map_or(Ok(()), Err);
        }
        self.failed_commit = None;
        // Freeing the lock would tell of an error.
        (self.transaction.has_staged, self.transaction.is_for_writing) = (true, true);
        if self.transaction.staged_error.is_none() {
            let run = |it: &mut Self| {
                it.run(&StatementKind::Write, sql, parameters, &mut Output::default())
            };
            self.transaction.staged_error = match self.attempt(true, run) {
                Ok(()) if self.db.is_in_transaction() => None,
                Ok(()) => Some(Error::sqlite(code::ABORT_ROLLBACK)),
                Err((error, _)) => Some(error),
            };
        }
        Ok(())
    }

    fn run(
        &mut self,
        kind: &StatementKind,
        sql: &str,
        parameters: &[ValueRef<'_>],
        output: &mut Output,
    ) -> Result<()> {
        if matches!(kind, StatementKind::RollbackTo(_)) {
            self.review.before_partial_rollback(&self.db);
        }
        let statement = self.prepare(kind, sql)?;
        self.note_purpose(&statement, sql);
        let (rows, max_size) = (&mut output.values, self.options.max_result_bytes);
        match *kind == StatementKind::Write && self.options.for_untrusted_sql {
            true => {
                whole_or_not_at_all(&self.db, || statement.run(parameters, rows, max_size, true))?
            }
            false if self.may_pause && *kind == StatementKind::Query => {
                if statement.start(parameters, rows, max_size, BATCH_BYTES)? == Stepped::Paused {
                    self.paused = Some(PausedQuery::new(KeptStatement(statement.clone())));
                }
            }
            false => statement.run(parameters, rows, max_size, false)?,
        }
        if *kind == StatementKind::Other && self.is_open() && text::deletes(sql) {
            self.review.after_drop(&self.db)?;
        }
        let counts = self.db.counts();
        if let Some(columns) = statement.columns() {
            (output.columns, output.float_digits) = (columns, self.db.float_digits());
        }
        if *kind == StatementKind::Write && counts.changes > 0 {
            output.changes += counts.changes;
        }
        output.last_insert_rowid = counts.last_insert_rowid;
        Ok(())
    }

    /// A transaction that only deletes may take the last of the disk.
    fn note_purpose(&self, statement: &RawStatement, sql: &str) {
        let mut hold = self.db.context().hold.borrow_mut();
        if !self.db.is_in_transaction() {
            hold.only_deletes = None;
        }
        if statement.writes_main() {
            hold.only_deletes = Some(hold.only_deletes != Some(false) && text::deletes(sql));
        }
    }

    fn prepare(&mut self, kind: &StatementKind, sql: &str) -> Result<Rc<RawStatement>> {
        if let Some(statement) = self.prepared.get(sql) {
            return Ok(statement.0.clone());
        }
        let mut statements = text::statements(sql);
        let first = statements.next().unwrap_or_default();
        if statements.next().is_some() {
            return Err(SqlErrorKind::Text.because("You can only execute one statement at a time."));
        }
        if sql.contains('\0') {
            return Err(SqlErrorKind::Text.because("the statement has a zero byte"));
        }
        if *kind == StatementKind::Explain && self.options.for_untrusted_sql {
            return Err(Error::refusal(
                "EXPLAIN shows addresses in the enclave; use EXPLAIN QUERY PLAN",
            ));
        }
        let statement = Rc::new(RawStatement::prepare_for_program(&self.db, first)?);
        // A pragma may act as it is prepared, and `EXPLAIN` does not follow the schema.
        if !matches!(kind, StatementKind::Other | StatementKind::Explain) {
            if self.prepared.len() >= MAX_PREPARED {
                self.prepared.clear();
            }
            self.prepared.insert(sql.into(), KeptStatement(statement.clone()));
        }
        Ok(statement)
    }
}
