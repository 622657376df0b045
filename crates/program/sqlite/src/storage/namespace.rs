//! The databases of one volume: which exist, and which are open.

use super::outbox::Outbox;
use super::scratch::ScratchSpace;
use super::shared::SharedDatabase;
use super::stored::{DatabaseKeys, with_strays};
use crate::mutex::lock;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};
use tallyguard_sdk::{Error, Volume};

const MAX_NAME: usize = 255;

/// One for each instance that has a database open.
static NAMESPACES: Mutex<Vec<Weak<Namespace>>> = Mutex::new(Vec::new());

pub struct Namespace {
    volume: Volume,
    pub scratch: Arc<ScratchSpace>,
    open: Mutex<HashMap<Vec<u8>, Weak<SharedDatabase>>>,
}

impl Namespace {
    pub fn of(volume: &Volume) -> Result<Arc<Self>, Error> {
        tallyguard_sdk::check_process()?;
        let mut all = lock(&NAMESPACES);
        all.retain(|namespace| namespace.strong_count() > 0);
        if let Some(found) = all.iter().filter_map(Weak::upgrade).find(|it| it.volume == *volume) {
            return Ok(found);
        }
        let new = Arc::new(Self {
            volume: volume.clone(),
            scratch: ScratchSpace::new(volume),
            open: Mutex::default(),
        });
        // No transaction is open, so these are what an earlier launch had sent ahead when it died.
        for keys in volume.read_unconfirmed(with_strays).flatten().unwrap_or_default() {
            // Later writes are ordered after it. If it fails, that database's next writer tries again.
            let _ = Outbox::new(volume, &keys, &Arc::default()).sweep_all();
        }
        all.push(Arc::downgrade(&new));
        Ok(new)
    }

    pub(super) fn open(&self, name: &[u8]) -> Result<Arc<SharedDatabase>, Error> {
        check_name(name)?;
        let mut all = lock(&self.open);
        Ok(all.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            all.retain(|_, shared| shared.strong_count() > 0);
            let shared = Arc::new(SharedDatabase::new(self.volume.clone(), name));
            all.insert(name.to_vec(), Arc::downgrade(&shared));
            shared
        }))
    }

    pub fn exists(&self, name: &[u8]) -> Result<bool, Error> {
        check_name(name)?;
        Ok(self.volume.read(|view| DatabaseKeys::new(name).header(view)).wait()??.length > 0)
    }

    /// Removes a database, unless some connection has it open.
    pub fn delete(&self, name: &[u8]) -> Result<(), Error> {
        check_name(name)?;
        let all = lock(&self.open);
        if all.get(name).is_some_and(|shared| shared.strong_count() > 0) {
            return Err(Error::BadRequest("a connection has the database open".into()));
        }
        self.volume.check_alive()?;
        let outbox = Outbox::new(&self.volume, &DatabaseKeys::new(name), &Arc::default());
        let deleted = outbox.delete_database();
        drop(all);
        // Whether there was anything to delete is not confirmed, so the flag must not show it.
        self.volume.confirm().wait().and(deleted).map_err(|error| match error {
            Error::InDoubt(_) | Error::BadRequest(_) => error,
            error => Error::InDoubt(Box::new(error)),
        })
    }
}

/// A name that SQLite would take for something else is refused, so that it misleads nobody.
fn check_name(name: &[u8]) -> Result<(), Error> {
    let is_journal = name.ends_with(b"-journal") || name.ends_with(b"-wal");
    let is_reserved = name.starts_with(b"tallyguard:") || name == b":memory:";
    if (1..=MAX_NAME).contains(&name.len()) && !name.contains(&0) && !is_journal && !is_reserved {
        return Ok(());
    }
    Err(Error::BadRequest(format!(
        "a database's name has 1 to {MAX_NAME} bytes, none of them zero, does not start with \
         tallyguard: or end in -journal or -wal, and is not :memory:"
    )))
}
