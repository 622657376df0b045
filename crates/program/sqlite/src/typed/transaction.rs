//! A transaction that ends with its scope.

use crate::{Connection, Result};

/// An open transaction, which is rolled back when it is dropped. Unlike a closure's, each of its
/// statements waits for the mesh.
#[derive(Debug)]
pub struct Transaction<'a> {
    connection: &'a Connection,
    has_ended: bool,
}

impl Connection {
    /// Begins a transaction that takes the write lock at its first statement.
    pub fn transaction(&mut self) -> Result<Transaction<'_>> {
        self.unchecked_transaction()
    }

    /// The same, where the compiler cannot tell that none is open.
    pub fn unchecked_transaction(&self) -> Result<Transaction<'_>> {
        self.begin().map(|()| Transaction { connection: self, has_ended: false })
    }
}

impl Transaction<'_> {
    /// Commits, and returns once that is acked. The transaction has ended even if it fails.
    pub fn commit(mut self) -> Result<()> {
        self.has_ended = true;
        match self.connection.in_transaction() {
            true => self.connection.end(true),
            // A statement has ended it, perhaps with a rollback. This fails, and says so.
            false => self.connection.run("COMMIT", &[]).map(drop),
        }
    }

    /// Rolls back.
    pub fn rollback(mut self) -> Result<()> {
        self.has_ended = true;
        self.connection.end(false)
    }
}

impl std::ops::Deref for Transaction<'_> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        self.connection
    }
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        if !self.has_ended {
            // It fails only if the connection is closed, which has rolled back.
            let _ = self.connection.end(false);
        }
    }
}
