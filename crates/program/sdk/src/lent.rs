//! Copies of what a closure has borrowed from a volume's segments, which last until it returns.

use crate::Error;
use crate::format::entry::Entries;
use crate::limits::{self, MAX_BORROWED};
use crate::wiped::Wiped;
use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

/// It only grows, and nothing in it moves.
#[derive(Default)]
pub(crate) struct LentEntries {
    /// Each row has twice the places of the one before.
    rows: [OnceLock<Box<[OnceLock<Wiped>]>>; 32],
    ledger: Mutex<LentLedger>,
}

#[derive(Default)]
struct LentLedger {
    places: usize,
    /// Of keys and values.
    bytes: usize,
    /// The places of single entries. By a hash, since keys must be wiped.
    by_key: HashMap<u64, usize>,
}

impl LentEntries {
    fn ledger(&self) -> MutexGuard<'_, LentLedger> {
        self.ledger.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// They count from 1.
    fn place(&self, at: usize) -> &OnceLock<Wiped> {
        let row = at.ilog2();
        let new_row = || (0..1 << row).map(|_| OnceLock::new()).collect();
        &self.rows[row as usize].get_or_init(new_row)[at - (1 << row)]
    }

    pub fn keep(&self, entries: Wiped) -> Result<Entries<'_>, Error> {
        let mut ledger = self.ledger();
        ledger.bytes += Entries(&entries).map(|entry| entry.live_len()).sum::<usize>();
        limits::check("data that one closure borrows", ledger.bytes, MAX_BORROWED)?;
        ledger.places += 1;
        let mut all = Entries(&entries);
        if let (Some(only), None) = (all.next(), all.next()) {
            let (hash, at) = (ledger.by_key.hasher().hash_one(only.key), ledger.places);
            ledger.by_key.insert(hash, at);
        }
        Ok(Entries(self.place(ledger.places).get_or_init(|| entries)))
    }

    /// The value that was last kept alone for `key`, so that reading a key again takes no more memory.
    pub fn value_of(&self, key: &[u8]) -> Option<&[u8]> {
        let ledger = self.ledger();
        let at = *ledger.by_key.get(&ledger.by_key.hasher().hash_one(key))?;
        Entries(self.place(at).get()?).next().filter(|entry| entry.key == key)?.value
    }
}
