//! The databases of one volume: their names, and the locks that their connections share.

use crate::failure::{SqliteFailure, code};
use crate::locks::Locks;
use crate::stored::DatabaseKeys;
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use tallyguard_sdk::{Error, Volume};

const MAX_NAME: usize = 255;
/// Room for a name, with what [`full_path`] and SQLite add to it.
pub const MAX_PATH: usize = 512;
const FULL_PATH_PREFIX: &str = "tallyguard:";

pub struct Namespace {
    pub volume: Volume,
    process: u32,
    locks: Mutex<HashMap<Vec<u8>, Weak<Mutex<Locks>>>>,
}

impl Namespace {
    pub fn new(volume: Volume) -> Self {
        Self { volume, process: std::process::id(), locks: Mutex::default() }
    }

    /// A child of `fork` would wait for threads that it lacks, and repeat its parent's requests.
    pub fn check_process(&self) -> Result<(), Error> {
        let forked =
            || Error::BadRequest("a child of fork() cannot use its parent's volume".into());
        (self.process == std::process::id()).then_some(()).ok_or_else(forked)
    }

    pub fn locks_of(&self, name: &[u8]) -> Arc<Mutex<Locks>> {
        let mut all = lock(&self.locks);
        all.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            all.retain(|_, locks| locks.strong_count() > 0);
            let locks = Arc::default();
            all.insert(name.to_vec(), Arc::downgrade(&locks));
            locks
        })
    }

    pub fn exists(&self, name: &[u8]) -> Result<bool, SqliteFailure> {
        let header = self.volume.read(|view| DatabaseKeys::new(name).header(view)).wait().flatten();
        Ok(header.map_err(SqliteFailure::reading)?.length > 0)
    }

    /// Removes a database, unless some connection has it open.
    pub fn delete(&self, name: &[u8]) -> Result<(), SqliteFailure> {
        let all = lock(&self.locks);
        if all.get(name).is_some_and(|locks| locks.strong_count() > 0) {
            return Err(SqliteFailure::refusal(code::BUSY, "a connection has the database open"));
        }
        let deleted = self.volume.transact(|tx| DatabaseKeys::new(name).delete_all(tx));
        drop(all);
        deleted.wait().map(drop).map_err(SqliteFailure::writing)
    }
}

/// No holder of these locks leaves their contents half changed.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A path for `path`'s database that no other connection has.
///
/// Connections with equal paths could share a cache, and one could then read under a lock that
/// another took long ago.
pub fn full_path(path: &[u8]) -> Result<Vec<u8>, SqliteFailure> {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    let prefix = format!("{FULL_PATH_PREFIX}{}:", NEXT.fetch_add(1, Ordering::Relaxed));
    let name = database_name(path).ok_or_else(|| {
        let why = format!(
            "a database's name has 1 to {MAX_NAME} bytes, and does not end in -journal or -wal"
        );
        SqliteFailure::refusal(code::CANTOPEN, why)
    })?;
    Ok([prefix.as_bytes(), name].concat())
}

/// The name in a plain or a full path. A journal's path has none.
pub fn database_name(path: &[u8]) -> Option<&[u8]> {
    let name = match path.strip_prefix(FULL_PATH_PREFIX.as_bytes()) {
        Some(numbered) => numbered.splitn(2, |&byte| byte == b':').nth(1)?,
        None => path,
    };
    let is_journal = name.ends_with(b"-journal") || name.ends_with(b"-wal");
    ((1..=MAX_NAME).contains(&name.len()) && !is_journal).then_some(name)
}
