//! A connection whose results are held back, so that it need not wait for the mesh itself.

use crate::Error;
use rusqlite::Connection;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tallyguard_sdk::Volume;
use tallyguard_vfs::{Confirmation, Deferred};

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
    deferred: Deferred,
}

impl Pipelined {
    /// See [`crate::open`].
    pub fn open(volume: &Volume, name: &str) -> Result<Self, Error> {
        let (connection, deferred) = Deferred::open(volume, || crate::open(volume, name));
        Ok(Self { connection: connection?, deferred })
    }

    /// Runs `body` now. Its result, even an `Err`, is released only once the mesh has confirmed
    /// that this instance owns the volume, and has acked every commit that `body` made or saw.
    ///
    /// So `body` must let nothing out by another way. A transaction that it leaves open goes on in
    /// the next call, and is not saved until it is committed. A call inside one has taken effect there
    /// even if the mesh does not answer, so that error is in doubt: roll the transaction back.
    pub fn run<T, E: Into<Error>>(
        &mut self,
        body: impl FnOnce(&Connection) -> Result<T, E>,
    ) -> Withheld<T> {
        let began_outside = self.connection.is_autocommit();
        let result = Some(body(&self.connection).map_err(Into::into));
        let was_in_transaction = !(began_outside && self.connection.is_autocommit());
        Withheld { result, confirmation: self.deferred.confirm(was_in_transaction) }
    }
}

/// The result of [`Pipelined::run`]. Any executor can poll it, and dropping it cancels nothing.
#[must_use = "a commit is not saved, and a row is not true, until this resolves to Ok"]
pub struct Withheld<T> {
    result: Option<Result<T, Error>>,
    confirmation: Confirmation,
}

impl<T> Withheld<T> {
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
