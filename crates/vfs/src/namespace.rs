//! The databases of one volume: which exist, and which are open.

use crate::failure::{SqliteFailure, code};
use crate::mutex::lock;
use crate::shared::SharedDatabase;
use crate::stored::{DatabaseKeys, with_uncommitted_blocks};
use crate::{batch, withheld};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use tallyguard_sdk::{Error, Volume};

pub struct Namespace {
    pub volume: Volume,
    open: Mutex<HashMap<Vec<u8>, Weak<SharedDatabase>>>,
}

impl Namespace {
    /// Frees what transactions had sent ahead when an earlier launch died. None is open yet.
    pub fn new(volume: Volume) -> Self {
        for (mut keys, header) in
            volume.read_unconfirmed(with_uncommitted_blocks).unwrap_or_default()
        {
            // Later writes are ordered after it. If it fails, that database's next writer tries again.
            drop(volume.transact_reserved(|tx| keys.delete_uncommitted(tx, header)));
        }
        Self { volume, open: Mutex::default() }
    }

    /// The VFS has locks of its own, which a child of `fork` may have in a held state.
    pub fn check_process(&self) -> Result<(), Error> {
        tallyguard_sdk::check_process()
    }

    pub fn open(&self, name: &[u8]) -> Arc<SharedDatabase> {
        let mut all = lock(&self.open);
        all.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            all.retain(|_, shared| shared.strong_count() > 0);
            let shared = Arc::new(SharedDatabase::new(self.volume.clone(), name));
            all.insert(name.to_vec(), Arc::downgrade(&shared));
            shared
        })
    }

    pub fn exists(&self, name: &[u8]) -> Result<bool, SqliteFailure> {
        let header = self.volume.read(|view| DatabaseKeys::new(name).header(view)).wait().flatten();
        Ok(header.inspect_err(withheld::note_failed_lookup).map_err(SqliteFailure::reading)?.length
            > 0)
    }

    /// Removes a database, unless some connection has it open.
    pub fn delete(&self, name: &[u8]) -> Result<(), SqliteFailure> {
        withheld::check_refusal().map_err(SqliteFailure::writing)?;
        let all = lock(&self.open);
        if all.get(name).is_some_and(|shared| shared.strong_count() > 0) {
            return Err(SqliteFailure::refusal(code::BUSY, "a connection has the database open"));
        }
        let deleted = self.volume.transact_reserved(|tx| DatabaseKeys::new(name).delete_all(tx));
        drop(all);
        batch::note_lasting();
        deleted.wait().inspect_err(withheld::note_outage).map_err(SqliteFailure::writing)
    }
}
