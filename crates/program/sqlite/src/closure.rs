//! Transactions whose statements wait for nothing, because only their end lets anything out.

use crate::gate::{Gate, Withheld};
use crate::{Connection, Error, Result, SqlErrorKind};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::SeqCst;

/// Runs `body` now as one transaction, which is committed if it returns `Ok`.
///
/// Either result is released only once the mesh has confirmed that this instance owns the volume,
/// and has acked every commit that `body` made or saw. So `body` must let nothing out by another
/// way. In return the statements on its argument wait for nothing.
///
/// ```
/// # use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
/// # let volume = MemoryMesh::new(1).open("keys", &MemoryDisk::default())?;
/// let db = tallyguard_sqlite::open(volume.pipelined(), "limiter.db")?;
/// db.execute_batch("CREATE TABLE budget AS SELECT 1 AS left")?;
/// let charge = |tx: &tallyguard_sqlite::Connection| {
///     let left: i64 = tx.query_one("SELECT left FROM budget", [], |row| row.get(0))?;
///     tx.execute("UPDATE budget SET left = ?", [(left - 1).max(0)]).map(|_| left > 0)
/// };
/// assert!(tallyguard_sqlite::transact(&db, charge).wait()?); // or .await
/// assert!(!tallyguard_sqlite::transact(&db, charge).wait()?);
/// # Ok::<(), tallyguard_sqlite::Error>(())
/// ```
///
/// # Errors
/// Once `body` has started, every failure of the volume is [in doubt](Error::in_doubt).
pub fn transact<T, E: Into<Error>>(
    connection: &Connection,
    body: impl FnOnce(&Connection) -> Result<T, E>,
) -> Withheld<T> {
    let volume = &connection.shared.volume;
    let closure = match connection.start_closure() {
        Ok(closure) => closure,
        Err(error) => return Withheld::new(Err(error), None).refused_if(volume, |_| true),
    };
    match catch_unwind(AssertUnwindSafe(|| body(closure.tx()))) {
        Ok(Ok(value)) => closure.commit().and_then(|()| Ok(value)),
        Ok(Err(error)) => (closure.abort().and_then(|()| Err(error.into().doubted())))
            .refused_if(volume, |error| error.sql_kind().is_none()),
        // That it panicked is a result too.
        Err(panic) => Withheld::new(closure.abort().wait().map(|()| resume_unwind(panic)), None),
    }
}

/// A closure in progress, for a caller that cannot use [`transact`]. It has the write lock, and
/// the connection's other calls wait for it until their busy timeout.
///
/// What its `tx` has given counts only if [`Self::commit`] or [`Self::abort`] then succeeds, or
/// fails with an [`Error::Sql`]. Dropping it rolls back, and vouches for nothing.
pub struct Closure {
    tx: Connection,
}

impl Connection {
    /// Takes the write lock, and begins a closure. It is refused inside a transaction.
    pub fn start_closure(&self) -> Result<Closure> {
        let mut session = self.enter()?;
        // In a failed transaction, `BEGIN` gives the better error.
        if session.is_open() && session.failure().is_none() {
            let why = "a closure cannot start inside a transaction; commit or roll back first";
            return Err(SqlErrorKind::Transaction.because(why));
        }
        let begun = session.begin_for_writing().and_then(|()| {
            session.db.context().hold.borrow_mut().take_write_lock()?;
            self.check_alive()
        });
        if let Err(error) = begun {
            if session.failure().is_none() {
                session.end();
            }
            let gate =
                session.trace.tells.then(|| Gate::after(&session, &self.shared.released, false));
            drop(session);
            return Withheld::new(Err(error), gate).wait();
        }
        let closure = Some(session.start_closure());
        Ok(Closure { tx: Self { shared: self.shared.clone(), closure } })
    }
}

impl Closure {
    /// The handle for the body. It refuses `COMMIT` and `ROLLBACK`, and everything once the closure has ended.
    pub fn tx(&self) -> &Connection {
        &self.tx
    }

    /// Ends the transaction, with a commit unless that fails.
    pub fn commit(self) -> Withheld<()> {
        self.end(true)
    }

    /// Rolls back. It fails only for the volume, and then the body's own error must be dropped.
    pub fn abort(self) -> Withheld<()> {
        self.end(false)
    }

    fn end(self, commits: bool) -> Withheld<()> {
        let shared = &self.tx.shared;
        let ended = self.tx.enter().map(|mut session| {
            session.end_closure();
            let result = match session.failure() {
                Some(cause @ Error::Volume(_)) => Err(cause.clone()),
                _ if commits => session.control("COMMIT").map_err(Error::undone),
                _ => Ok(()),
            };
            session.end();
            Withheld::new(
                result.map_err(Error::doubted),
                Some(Gate::after(&session, &shared.released, true)),
            )
        });
        // An error of SQL's would vouch for what the `tx` has given.
        ended
            .unwrap_or_else(|error| Withheld::new(Err(Error::refusal(&error.to_string())), None))
            .refused_if(&shared.volume, |_| true)
    }
}

impl Drop for Closure {
    fn drop(&mut self) {
        let (shared, number) = (&self.tx.shared, self.tx.closure.expect("a tx has a closure"));
        if shared.closure.compare_exchange(number, 0, SeqCst, SeqCst).is_ok() {
            // The end of any call on the `tx` now rolls back: of this one, or of the one that runs.
            drop(self.tx.enter());
        }
    }
}
