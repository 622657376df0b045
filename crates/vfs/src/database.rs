//! One connection's handle on a sealed database: its lock, and its waits for the mesh.

use crate::contents::FileContents;
use crate::deferred::Commits;
use crate::failure::{SqliteFailure, code};
use crate::locks::{Level, Locks};
use crate::namespace::{Namespace, lock};
use crate::policy::ATTACH_REFUSED;
use std::sync::{Arc, Mutex};
use tallyguard_sdk::Error;

pub struct Database {
    namespace: Arc<Namespace>,
    pub contents: FileContents,
    locks: Arc<Mutex<Locks>>,
    level: Level,
    /// Set once this is known to be a connection's main database. Any other is never read.
    pub is_main: bool,
    /// Where commits go unawaited, if the connection's caller waits for the mesh itself.
    deferred: Option<Arc<Commits>>,
    /// A commit that is in doubt. A caller that took it for a rollback would do its work twice.
    doubt: Option<Error>,
}

impl Database {
    pub fn open(
        namespace: Arc<Namespace>,
        name: &[u8],
        create: bool,
    ) -> Result<Self, SqliteFailure> {
        let locks = namespace.locks_of(name);
        if !create && !namespace.exists(name)? {
            return Err(SqliteFailure::refusal(code::CANTOPEN, "the volume has no such database"));
        }
        let mut contents = FileContents::new(namespace.volume.clone(), name);
        // SQLite reads the page size before it takes a lock, and checks it again afterwards.
        contents.refresh().map_err(SqliteFailure::reading)?;
        Ok(Self {
            namespace,
            contents,
            locks,
            level: Level::None,
            is_main: false,
            deferred: Commits::of_opening(),
            doubt: None,
        })
    }

    pub fn is_locked(&self) -> bool {
        self.level > Level::None
    }

    pub fn is_writer(&self) -> bool {
        self.level > Level::Shared
    }

    pub fn has_writer(&self) -> bool {
        lock(&self.locks).has_writer()
    }

    /// Waits until the mesh has confirmed this instance, and acked all that it holds.
    pub fn confirm(&self) -> Result<(), Error> {
        self.namespace.check_process()?;
        match &self.doubt {
            Some(doubt) => Err(doubt.clone()),
            None if self.deferred.is_some() => Ok(()),
            None => self.namespace.volume.read(|_| ()).wait(),
        }
    }

    pub fn lock(&mut self, wanted: Level) -> Result<(), SqliteFailure> {
        if !self.is_main {
            return Err(SqliteFailure::refusal(code::AUTH, ATTACH_REFUSED));
        }
        let starts_transaction = !self.is_locked();
        lock(&self.locks).raise(&mut self.level, wanted);
        // The lock comes first, so that no commit slips in between the confirmation and the reads.
        if starts_transaction
            && self.is_locked()
            && let Err(error) = self.confirm().and_then(|()| self.contents.refresh())
        {
            self.unlock(Level::None);
            return Err(SqliteFailure::new(code::IOERR_RDLOCK, error));
        }
        if self.level >= wanted { Ok(()) } else { Err(SqliteFailure(code::BUSY)) }
    }

    pub fn unlock(&mut self, wanted: Level) {
        self.contents.end_transaction();
        lock(&self.locks).lower(&mut self.level, wanted);
    }

    pub fn commit(&mut self) -> Result<(), SqliteFailure> {
        self.commit_and_wait().map_err(|error| {
            self.doubt = error.in_doubt().then(|| error.clone());
            SqliteFailure::writing(error)
        })
    }

    fn commit_and_wait(&mut self) -> Result<(), Error> {
        self.namespace.check_process()?;
        match (self.contents.commit()?, &self.deferred) {
            (Some(sent), Some(commits)) => commits.push(sent),
            (Some(sent), None) => drop(sent.ack.wait()?),
            // That its writes changed nothing is an answer too, and the lock may be old.
            (None, _) => self.confirm()?,
        }
        Ok(())
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.unlock(Level::None);
    }
}
