//! A connection, and the calls that every language makes on it.

mod call;
mod stream;
mod together;

pub use stream::{MoreRows, Streamed};

use crate::access::SharedConnection;
use crate::functions::{Collation, Function};
use crate::gate::Withheld;
use crate::patience::Patience;
use crate::raw::Database;
use crate::session::SqlSession;
use crate::settings::SettingsRule;
use crate::storage::Hold;
use crate::text::StatementKind;
use crate::whole::flush_words;
use crate::{
    BlobPlace, ChangeCounts, ConnectionOptions, Error, Output, Result, SqlErrorKind, ValueRef,
    Values,
};
use call::Plan;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tallyguard_sdk::Volume;

/// A connection to a sealed database, or a closure's `tx` on one.
///
/// Each call returns once the mesh has vouched for what it
/// gives. Only a `tx` does not wait. Clones are the same connection, and any thread may use them.
#[derive(Clone)]
pub struct Connection {
    pub(crate) shared: Arc<SharedConnection>,
    /// The number of the closure whose `tx` this is.
    pub(crate) closure: Option<u64>,
}

/// What [`Connection::run_many`] does if no transaction is open.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outside {
    /// Each run commits by itself.
    CommitEach,
    /// All runs commit together, or none does.
    CommitAll,
    /// Once the statement is prepared, it runs `BEGIN`, and leaves that transaction open.
    Begin,
    /// The same with `BEGIN IMMEDIATE`, so nothing is open if it gets no lock.
    BeginImmediate,
}

impl Connection {
    /// Opens the database called `name` in `volume`, and asks the mesh nothing.
    pub fn open(volume: &Volume, name: &[u8], options: ConnectionOptions) -> Result<Self> {
        let patience = Arc::new(Patience::default());
        let db = Database::open(Hold::open(volume, name, patience.clone())?, patience.clone())?;
        let timeout = options.busy_timeout;
        let shared = SharedConnection::new(volume.clone(), patience, SqlSession::new(db, options));
        let connection = Self { shared: Arc::new(shared), closure: None };
        connection.busy_timeout(timeout).map(|()| connection)
    }

    /// Runs one statement.
    pub fn run(&self, sql: &str, parameters: &[ValueRef<'_>]) -> Result<Output> {
        let kind = StatementKind::of(sql);
        self.call(Plan::One(&kind), |session| run_once(session, &kind, sql, parameters))
    }

    /// Like [`Self::run`], but a query with over 1 MiB of rows gives only the first, and runs on as the others are
    /// fetched. Any other call on the connection first runs it to its end, and keeps its rows in memory.
    pub fn stream(&self, sql: &str, parameters: &[ValueRef<'_>]) -> Result<Streamed> {
        let kind = StatementKind::of(sql);
        let (output, remainder) = self
            .call(Plan::One(&kind), |session| {
                session.may_pause = true;
                let output = run_once(session, &kind, sql, parameters);
                session.may_pause = false;
                Ok((output?, session.take_remainder()))
            })
            .inspect_err(|_| self.shared.tidy_if_idle())?;
        Ok((output, remainder.map(|remainder| MoreRows::new(self, remainder))))
    }

    /// Runs one statement now, and does not wait for the mesh. Calls that are in flight together
    /// share their syncs. It is refused inside a transaction, and cannot begin one.
    pub fn submit(&self, sql: &str, parameters: &[ValueRef<'_>]) -> Withheld<Output> {
        let kind = StatementKind::of(sql);
        let call = self.enter().and_then(|session| {
            if session.is_open() || kind.is_control() {
                let why =
                    "only a statement outside a transaction can be left in flight; use a closure";
                return Err(SqlErrorKind::Transaction.because(why));
            }
            Ok(self.call_with(session, Plan::One(&kind), |it| run_once(it, &kind, sql, parameters)))
        });
        // A broken constraint is the write's answer.
        let is_refusal =
            |error: &Error| kind != StatementKind::Query && !error.is_constraint_violation();
        call.unwrap_or_else(|error| Withheld::new(Err(error), None))
            .refused_if(&self.shared.volume, is_refusal)
    }

    /// Runs one statement for each row of parameters, until a run fails. It waits for the mesh once.
    pub fn run_many(&self, sql: &str, rows: &Values, outside: Outside) -> Result<Output> {
        let kind = StatementKind::of(sql);
        if kind.is_control() {
            let why = "a statement that begins, marks or ends a transaction must be run by itself";
            return Err(SqlErrorKind::Transaction.because(why));
        }
        let each = |session: &mut SqlSession| {
            let (mut output, mut parameters) = (Output::default(), Vec::new());
            for row in 0..rows.len() {
                parameters.clear();
                parameters.extend(rows.row(row));
                session.execute(&kind, sql, &parameters, &mut output)?;
            }
            if rows.is_empty() {
                session.check(&kind, sql)?;
            }
            Ok(output)
        };
        let begins = matches!(outside, Outside::Begin | Outside::BeginImmediate);
        let plan = if begins { Plan::Begun(&kind) } else { Plan::One(&kind) };
        self.call(plan, |session| match outside {
            _ if begins && !session.is_open() => {
                let begin = if outside == Outside::Begin { "BEGIN" } else { "BEGIN IMMEDIATE" };
                session.check(&kind, sql)?;
                session.control(begin).and_then(|()| each(session))
            }
            Outside::CommitAll if !session.is_open() => {
                session.check(&kind, sql)?;
                session.control("BEGIN")?;
                let outcome =
                    each(session).and_then(|output| session.control("COMMIT").map(|()| output));
                session.end();
                outcome.map_err(Error::bare)
            }
            _ => each(session),
        })
    }

    /// Runs the statements of a script until one fails, and drops their rows. It waits for the mesh once.
    pub fn execute_batch(&self, script: &str) -> Result<()> {
        if script.contains('\0') {
            return Err(SqlErrorKind::Text.because("the script has a zero byte"));
        }
        self.call(Plan::Script(script), |session| session.run_script(script))
    }

    /// Makes an `INSERT`, `UPDATE` or `DELETE` inside a transaction, and tells nothing, not even
    /// whether it worked. So it does not wait for the mesh.
    ///
    /// After an error later ones are skipped. The next call that waits for the mesh reports that
    /// error, as [rolled back](Error::rolled_back).
    pub fn stage_values(&self, sql: &str, parameters: &[ValueRef<'_>]) -> Result<()> {
        let mut session = self.enter()?;
        if !session.is_open() || StatementKind::of(sql) != StatementKind::Write {
            let why = "only an INSERT, UPDATE or DELETE inside a transaction can be staged";
            return Err(SqlErrorKind::Transaction.because(why));
        }
        session.stage(sql, parameters)
    }

    /// Begins a transaction that takes the write lock at its first statement.
    pub fn begin(&self) -> Result<()> {
        self.call(Plan::One(&StatementKind::Begin), SqlSession::begin_for_writing)
    }

    /// For a pool: from now on, a pragma that would change a setting against `rule` is refused.
    #[doc(hidden)]
    pub fn restrict_settings(&self, rule: SettingsRule) -> Result<()> {
        self.enter().map(|session| session.db.context().settings.rule.set(rule))
    }

    /// For a pool: whether a pragma may have changed a setting since this was last asked.
    #[doc(hidden)]
    pub fn take_settings_change(&self) -> Result<bool> {
        Ok(self.enter()?.db.context().settings.has_changed.take())
    }

    /// Runs `BEGIN` unless a transaction is open, for a driver that always has one. A commit that
    /// follows a failed one with only this between still gives the same error.
    pub fn keep_transaction_open(&self) -> Result<()> {
        self.call(Plan::One(&StatementKind::Begin), |session| {
            if session.is_open() { Ok(()) } else { session.begin_unasked() }
        })
    }

    /// Ends the open transaction, if there is one. Unlike `COMMIT`, it leaves none open even if a
    /// deferred constraint fails. Committing again right after a failed commit gives the same error.
    pub fn end(&self, commits: bool) -> Result<()> {
        let kind = if commits { StatementKind::Commit } else { StatementKind::Rollback };
        self.call(Plan::One(&kind), |session| session.finish(commits))
    }

    /// How many bytes a blob has.
    pub fn blob_length(&self, place: BlobPlace<'_>) -> Result<usize> {
        self.without_sql(StatementKind::Query, |db| db.blob_length(place))
    }

    /// Up to `most` bytes of a blob, from `offset` on.
    pub fn read_blob(&self, place: BlobPlace<'_>, offset: usize, most: usize) -> Result<Vec<u8>> {
        self.without_sql(StatementKind::Query, |db| db.read_blob(place, offset, most))
    }

    /// Overwrites a part of a blob, which cannot grow.
    pub fn write_blob(&self, place: BlobPlace<'_>, offset: usize, bytes: &[u8]) -> Result<()> {
        self.without_sql(StatementKind::Write, |db| db.write_blob(place, offset, bytes))
    }

    /// The bytes of a plain file with the database `schema`, such as `main`.
    pub fn serialize(&self, schema: &str) -> Result<Vec<u8>> {
        self.with_pages(StatementKind::Query, |db| {
            flush_words(db).and_then(|()| db.serialize(schema))
        })
    }

    /// Replaces the whole database with the bytes of a plain file, in one commit. It is refused
    /// inside a transaction.
    pub fn restore(&self, image: &[u8]) -> Result<()> {
        self.with_pages(StatementKind::Other, |db| match db.is_in_transaction() {
            true => Err(SqlErrorKind::Transaction
                .because("a database cannot be restored inside a transaction")),
            false => db.restore(image),
        })
    }

    /// For work on the whole file, which rebuilds no index first. So a backup writes nothing.
    fn with_pages<T: Default>(
        &self,
        kind: StatementKind,
        work: impl FnOnce(&Database) -> Result<T>,
    ) -> Result<T> {
        self.call(Plan::One(&kind), |session| {
            session.needs_no_index = true;
            session.step_without_sql(&kind, work)
        })
    }

    fn without_sql<T: Default>(
        &self,
        kind: StatementKind,
        work: impl FnOnce(&Database) -> Result<T>,
    ) -> Result<T> {
        self.call(Plan::One(&kind), |session| session.step_without_sql(&kind, work))
    }

    /// Defines a SQL function for this connection, or with `None` removes it. An `arity` of -1
    /// takes any number of arguments.
    pub fn define_function(
        &self,
        name: &str,
        arity: i32,
        is_deterministic: bool,
        function: Option<Function>,
    ) -> Result<()> {
        self.enter()?.define(|db| db.define_function(name, arity, is_deterministic, function))
    }

    /// Defines a collation for this connection, or with `None` removes it.
    pub fn define_collation(&self, name: &str, collation: Option<Collation>) -> Result<()> {
        self.enter()?.define(|db| db.define_collation(name, collation))
    }

    /// As `sqlite3_limit`: sets the limit with this number unless `value` is negative, and returns
    /// the old one, or -1 if there is no such limit.
    pub fn limit(&self, id: i32, value: i32) -> Result<i32> {
        Ok(self.enter()?.db.limit(id, value))
    }

    /// Sets [`ConnectionOptions::busy_timeout`], as `PRAGMA busy_timeout` does.
    pub fn busy_timeout(&self, timeout: Duration) -> Result<()> {
        let session = self.enter()?;
        session.db.show_busy_timeout(timeout);
        self.shared.patience.set_timeout(timeout);
        Ok(())
    }

    /// Stops the call that another thread or a function is in: its running statement, or its wait
    /// for the write lock or for room. It also stops a query whose rows are still to be fetched. It never
    /// ends a wait for the mesh.
    pub fn interrupt(&self) {
        self.shared.patience.set_interrupted(true);
    }

    /// Rolls back an open transaction, and closes the connection for all of its clones. Dropping
    /// the last one does the same. A `tx` refuses, and its closure then writes nothing.
    pub fn close(&self) -> Result<()> {
        if self.closure.is_some() {
            return Err(self.enter()?.refuse_end("a closure cannot close its connection"));
        }
        match self.shared.enter(None) {
            Err(error) if error.sql_kind() == Some(SqlErrorKind::Closed) => Ok(()),
            session => session.map(|session| session.close()),
        }
    }

    /// Whether this is a closure's `tx`.
    pub fn is_tx(&self) -> bool {
        self.closure.is_some()
    }

    /// Whether a transaction is open, even a failed one. A closure's shows only on its `tx`.
    pub fn in_transaction(&self) -> bool {
        if self.is_tx() { self.is_live_tx() } else { self.shared.is_in_transaction.load(Relaxed) }
    }

    /// Whether the open transaction has failed, and takes only `ROLLBACK`.
    pub fn is_transaction_failed(&self) -> bool {
        self.in_transaction() && self.shared.has_failed.load(Relaxed)
    }

    /// How many rows the last `INSERT`, `UPDATE` or `DELETE` changed. Like the next two, it shows
    /// only what the mesh has vouched for, except on a `tx`.
    pub fn changes(&self) -> u64 {
        self.counts().changes
    }

    /// How many rows the connection has changed in all.
    pub fn total_changes(&self) -> u64 {
        self.counts().total_changes
    }

    /// The rowid that the connection has last inserted.
    pub fn last_insert_rowid(&self) -> i64 {
        self.counts().last_insert_rowid
    }

    fn is_live_tx(&self) -> bool {
        self.closure == Some(self.shared.closure.load(Relaxed))
    }

    fn counts(&self) -> ChangeCounts {
        if self.is_live_tx() {
            self.shared.withheld_counts()
        } else {
            self.shared.released.counts()
        }
    }
}

fn run_once(
    session: &mut SqlSession,
    kind: &StatementKind,
    sql: &str,
    parameters: &[ValueRef<'_>],
) -> Result<Output> {
    let mut output = Output::default();
    session.execute(kind, sql, parameters, &mut output).map(|()| output)
}

impl std::fmt::Debug for Connection {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Connection").field("is_tx", &self.is_tx()).finish_non_exhaustive()
    }
}
