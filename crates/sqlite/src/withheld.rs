//! Calls whose results are held back, so that their statements need not wait for the mesh.

use crate::Error;
use rusqlite::Connection;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tallyguard_sdk::Volume;
use tallyguard_vfs::{
    CLOSURE_MARK, Confirmation, FORCED_ROLLBACK, SqlConnectionId, error_of_batch, start_batch,
    withhold,
};

/// Runs `body` now as one transaction, which is committed if it returns `Ok`. If anything ends that
/// transaction sooner, such as a `COMMIT` in `body`, the call fails and nothing is written.
///
/// Either result is released only once the mesh has confirmed that this instance owns the volume,
/// and has acked every commit that `body` made or saw. So `body` must let nothing out by another
/// way. In return its statements wait for nothing, and many connections' calls share their syncs.
/// Those on any other connection do wait. If the mesh fails one, this call fails too.
///
/// ```
/// # use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
/// # let volume = MemoryMesh::new(1).open("keys", &MemoryDisk::default())?;
/// let db = tallyguard_sqlite::open(volume.pipelined(), "limiter.db")?;
/// db.execute_batch("CREATE TABLE budget AS SELECT 1 AS left")?;
/// let charge = |db: &rusqlite::Connection| {
///     let left: i64 = db.query_one("SELECT left FROM budget", [], |row| row.get(0))?;
///     db.execute("UPDATE budget SET left = ?", [(left - 1).max(0)]).map(|_| left > 0)
/// };
/// assert!(tallyguard_sqlite::transact(&db, charge).wait()?); // or .await
/// assert!(!tallyguard_sqlite::transact(&db, charge).wait()?);
/// # Ok::<(), tallyguard_sqlite::Error>(())
/// ```
pub fn transact<T, E: Into<Error>>(
    connection: &Connection,
    body: impl FnOnce(&Connection) -> Result<T, E>,
) -> Withheld<T> {
    let mut is_declined = false;
    let call = Withheld::of(|| {
        run_marked(connection, "BEGIN IMMEDIATE")?;
        let _unless_committed = RollBack(connection);
        let value = body(connection).map_err(Into::into).inspect_err(|_| is_declined = true)?;
        run_marked(connection, "COMMIT")?;
        Ok(value)
    });
    call.with_refusal(is_declined)
}

fn run_marked(connection: &Connection, sql: &str) -> rusqlite::Result<()> {
    connection.execute_batch(&format!("{sql} {CLOSURE_MARK}"))
}

/// Ends a closure's transaction if it is still open, even after a panic.
struct RollBack<'a>(&'a Connection);

impl Drop for RollBack<'_> {
    fn drop(&mut self) {
        if !self.0.is_autocommit() && run_marked(self.0, "ROLLBACK").is_err() {
            let _ = self.0.execute_batch(FORCED_ROLLBACK);
        }
    }
}

/// A connection that works as [`Volume::transact`] does: statements run at once, and their results
/// are released when the mesh has vouched for them.
///
/// A call costs one round trip however many statements it runs, and calls that are in flight
/// together share their syncs and round trips.
///
/// ```
/// # use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
/// # let volume = MemoryMesh::new(1).open("keys", &MemoryDisk::default())?;
/// let mut db = tallyguard_sqlite::Pipelined::open(volume.pipelined(), "log.db")?;
/// db.run(|db| db.execute("CREATE TABLE log (line TEXT)", [])).wait()?;
/// let insert = |n| db.run(|db| db.execute("INSERT INTO log VALUES (?)", [n]));
/// let inserts: Vec<_> = (0..100).map(insert).collect();
/// for insert in inserts {
///     assert_eq!(insert.wait()?, 1); // or insert.await
/// }
/// # Ok::<(), tallyguard_sqlite::Error>(())
/// ```
pub struct Pipelined {
    connection: Connection,
    id: SqlConnectionId,
    volume: Volume,
}

impl Pipelined {
    /// See [`crate::open`].
    pub fn open(volume: &Volume, name: &str) -> Result<Self, Error> {
        let connection = crate::open(volume, name)?;
        Ok(Self { connection, id: SqlConnectionId::last_opened(), volume: volume.clone() })
    }

    /// Runs `body` now. Its result, even an `Err`, is released only once the mesh has confirmed
    /// that this instance owns the volume, and has acked every commit that `body` made or saw.
    ///
    /// So `body` must let nothing out by another way. A transaction that it leaves open goes on in
    /// the next call, and is not saved until it is committed. If a call that changed it fails, it is
    /// [rolled back](Error::rolled_back), unless a later call has already sent its commit.
    /// A volume's error from `body` is [in doubt](Error::in_doubt) if `body` has committed anything.
    /// A transaction that SQLite rolls back by itself, as for `ON CONFLICT ROLLBACK`, then refuses every
    /// statement until it is ended too. Other connections wait for the mesh, as in [`transact`].
    pub fn run<T, E: Into<Error>>(
        &mut self,
        body: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Withheld<T> {
        Withheld::of(|| {
            // Even a body that runs no statement can tell of the schema.
            tallyguard_vfs::pipeline_on(&self.volume, self.id);
            body(&self.connection).map_err(Into::into)
        })
        .with_refusal(true)
    }
}

/// The result of [`transact`] or [`Pipelined::run`]. Any executor can poll it, and dropping it cancels nothing.
///
/// Dropping one unseen that the volume has refused, or whose transaction could not be begun or
/// committed, ends the instance: see [`tallyguard_sdk::Error::DroppedWrite`].
#[must_use = "a commit is not saved, and a row is not true, until this resolves to Ok"]
pub struct Withheld<T> {
    result: Option<Result<T, Error>>,
    confirmation: Confirmation,
}

impl<T> Withheld<T> {
    fn of(body: impl FnOnce() -> Result<T, Error>) -> Self {
        let batch = start_batch();
        let (result, confirmation) = withhold(|| {
            body().map_err(|error| match error {
                Error::Volume(cause) => error_of_batch(batch, cause).into(),
                error => error,
            })
        });
        Self { result: Some(result), confirmation }
    }

    /// `is_declined` says that an error is the body's own, unless it is the volume's.
    fn with_refusal(self, is_declined: bool) -> Self {
        let cause = match &self.result {
            Some(Err(Error::Volume(cause))) => cause.clone(),
            Some(Err(error)) if !is_declined => {
                tallyguard_sdk::Error::BadRequest(error.to_string())
            }
            _ => return self,
        };
        Self { confirmation: self.confirmation.of_refused_write(cause), ..self }
    }

    /// How much the call committed. A caller that keeps calls in flight should bound the sum.
    pub fn committed_bytes(&self) -> usize {
        self.confirmation.bytes()
    }

    /// Blocks this thread until the mesh has answered.
    pub fn wait(self) -> Result<T, Error> {
        self.confirmation.wait()?;
        self.result.expect("a call is not waited for after it has ended")
    }
}

impl<T> Unpin for Withheld<T> {}

impl<T> Future for Withheld<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        ready!(Pin::new(&mut self.confirmation).poll(context))?;
        Poll::Ready(self.result.take().expect("a call is not polled after it has ended"))
    }
}
