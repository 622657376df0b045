//! What the connections to one database share: its write lock, and the count of its commits.
//!
//! Each reader has a snapshot of the volume, so it holds up no writer, and no commit does anything for it.

use super::provenance::{Known, Provenance};
use super::stamp::WriterStamp;
use super::stored::{DatabaseKeys, Header, StoredDatabase};
use crate::queue::TurnQueue;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use tallyguard_sdk::{Error, Volume};

pub struct SharedDatabase {
    pub volume: Volume,
    pub keys: DatabaseKeys,
    pub writers: Arc<TurnQueue>,
    pub provenance: Arc<Provenance>,
    /// It changes only under the volume's lock, with the write that commits.
    commits: AtomicU64,
}

impl SharedDatabase {
    pub fn new(volume: Volume, name: &[u8]) -> Self {
        let (writers, provenance, commits) = Default::default();
        Self { volume, keys: DatabaseKeys::new(name), writers, provenance, commits }
    }

    pub fn commits(&self) -> u64 {
        self.commits.load(SeqCst)
    }

    /// Returns the commit's number. If the volume refuses it after this, snapshots merely seem outdated.
    pub fn count_commit(&self) -> u64 {
        self.commits.fetch_add(1, SeqCst) + 1
    }

    /// The newest state, with the number of its last commit. `known` saves reading its header, if that is of the same
    /// commit. Only what describes strays can have changed since, which a writer reads again.
    pub fn newest(&self, known: Option<(u64, &Header)>) -> Result<(StoredDatabase, u64), Error> {
        loop {
            let (before, snapshot) = (self.commits(), self.volume.snapshot()?);
            if self.commits() == before {
                let header = known.filter(|(commit, _)| *commit == before).map(|it| it.1.clone());
                return Ok((StoredDatabase::in_snapshot(snapshot, &self.keys, header)?, before));
            }
        }
    }

    /// Reads it from the file, the first time.
    pub fn stamp(&self, known: &mut Known) -> Result<WriterStamp, Error> {
        let read = || self.newest(None)?.0.with_committed(0, WriterStamp::of);
        let stamp = known.stamp.map_or_else(read, Ok)?;
        Ok(*known.stamp.insert(stamp))
    }
}
