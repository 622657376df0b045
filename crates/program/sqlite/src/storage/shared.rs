//! What the connections to one database share: its snapshots and its write lock.
//!
//! The volume holds only the newest state. A commit first gives each open snapshot the blocks that
//! it is about to replace, so readers never hold up a writer.

use super::block::{BLOCK, PlainBlock, blocks_in};
use super::draft::{BlockMap, bytes_of};
use super::provenance::{Known, Provenance};
use super::stamp::WriterStamp;
use super::stored::{DatabaseKeys, Header};
use crate::mutex::lock;
use crate::queue::TurnQueue;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use tallyguard_sdk::{Error, Pending, Transaction, View, Volume};

pub type Ack = Pending<()>;

/// Its key, and its share of the sealing.
const MOST_BYTES_BESIDE_A_BLOCK: usize = 512;

pub struct SharedDatabase {
    pub volume: Volume,
    pub writers: Arc<TurnQueue>,
    pub provenance: Arc<Provenance>,
    /// Where both are needed, this is locked inside the volume's lock.
    versions: Mutex<Versions>,
}

struct Versions {
    keys: DatabaseKeys,
    commits: u64,
    snapshots: BTreeMap<u64, Replaced>,
    next_snapshot: u64,
}

/// What has been overwritten since a snapshot was taken.
struct Replaced {
    /// The snapshot has no block from this index on.
    end: u64,
    /// `None` is a block of zeros.
    blocks: BTreeMap<u64, Option<Arc<PlainBlock>>>,
}

/// The database as one commit left it.
pub struct Snapshot {
    shared: Arc<SharedDatabase>,
    id: u64,
    commit: u64,
}

impl SharedDatabase {
    pub fn new(volume: Volume, name: &[u8]) -> Self {
        let versions = Versions {
            keys: DatabaseKeys::new(name),
            commits: 0,
            snapshots: BTreeMap::new(),
            next_snapshot: 0,
        };
        Self {
            volume,
            writers: Arc::default(),
            provenance: Arc::default(),
            versions: versions.into(),
        }
    }

    /// The newest state, which may be stale or unacked until it is confirmed.
    pub fn snapshot(self: &Arc<Self>) -> Result<(Snapshot, Header), Error> {
        self.with_versions(|view, versions| {
            let (header, id) = (versions.keys.header(view)?, versions.next_snapshot);
            versions.next_snapshot += 1;
            let replaced = Replaced { end: blocks_in(header.length), blocks: BTreeMap::new() };
            versions.snapshots.insert(id, replaced);
            Ok((Snapshot { shared: self.clone(), id, commit: versions.commits }, header))
        })
    }

    /// Reads it from the file, the first time.
    pub fn stamp(&self, known: &mut Known) -> Result<WriterStamp, Error> {
        let read =
            |view: &View<'_>, Versions { keys, .. }: &mut Versions| match keys.header(view)?.length
            {
                0 => Ok(WriterStamp::of(&[])),
                _ => keys.block(view, 0).map(WriterStamp::of),
            };
        let stamp = known.stamp.map_or_else(|| self.with_versions(read), Ok)?;
        Ok(*known.stamp.insert(stamp))
    }

    fn with_versions<T>(
        &self,
        read: impl FnOnce(&View<'_>, &mut Versions) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.volume.read_unconfirmed(|view| read(view, &mut lock(&self.versions)))?
    }
}

impl Snapshot {
    pub fn is_newest(&self) -> bool {
        lock(&self.shared.versions).commits == self.commit
    }

    /// For the holder of the write lock, whose snapshot is the newest. From now on it reads what the
    /// volume has, and this gives the header of that.
    pub fn catch_up(&self) -> Result<Header, Error> {
        let header = self.newest_header()?;
        let mut versions = lock(&self.shared.versions);
        versions.snapshots.get_mut(&self.id).expect("a snapshot is listed").blocks.clear();
        Ok(header)
    }

    fn newest_header(&self) -> Result<Header, Error> {
        self.shared.with_versions(|view, versions| versions.keys.header(view))
    }

    pub fn with_block<T>(&self, index: u64, take: impl FnOnce(&[u8]) -> T) -> Result<T, Error> {
        self.shared.with_versions(|view, Versions { keys, snapshots, .. }| {
            match snapshots[&self.id].blocks.get(&index) {
                Some(Some(block)) => Ok(take(block)),
                Some(None) => Ok(take(&[0; BLOCK])),
                None => keys.block(view, index).map(take),
            }
        })
    }

    /// Makes one write to the volume, for the holder of the write lock. An error means that the
    /// volume did not take it. After a commit, this snapshot shows that commit.
    pub fn write(
        &mut self,
        header: &Header,
        blocks: BlockMap,
        commits: bool,
        is_deletion: bool,
    ) -> Result<Ack, Error> {
        // A rollback must be able to remove what was sent ahead.
        if commits || !is_deletion {
            let bytes = bytes_of(blocks.values()) + blocks.len() * MOST_BYTES_BESIDE_A_BLOCK;
            self.shared.provenance.admit_write(bytes)?;
        }
        let ack = self.shared.volume.transact_reserved(|tx| {
            let mut versions = lock(&self.shared.versions);
            // If the volume refuses the write after this, other snapshots merely seem outdated.
            if commits {
                versions.commits += 1;
                self.commit = versions.commits;
                let own = versions.snapshots.get_mut(&self.id).expect("a snapshot is listed");
                own.end = blocks_in(header.length);
            }
            versions.keys.set_header(tx, header)?;
            for (index, block) in blocks {
                versions.preserve(tx, index, self.id)?;
                versions.keys.set_block(tx, index, block)?;
            }
            if is_deletion {
                tx.mark_as_deletion();
            }
            Ok(())
        });
        // The volume gives its verdict only with the mesh's answer, but shows a write at once.
        if self.newest_header().as_ref() != Ok(header) {
            ack.wait()?;
            return Err(Error::InDoubt(Box::new(Error::Closed)));
        }
        Ok(ack)
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        // The blocks are erased after the lock is released.
        let _replaced = lock(&self.shared.versions).snapshots.remove(&self.id);
    }
}

impl Versions {
    /// Gives block `index` to each snapshot that needs it, other than the writer's.
    fn preserve(&mut self, tx: &Transaction<'_>, index: u64, writer: u64) -> Result<(), Error> {
        let mut copy = None;
        for (&id, replaced) in &mut self.snapshots {
            if id != writer && index < replaced.end && !replaced.blocks.contains_key(&index) {
                if copy.is_none() {
                    copy = Some(PlainBlock::unless_zero(self.keys.block(tx, index)?).map(Arc::new));
                }
                replaced.blocks.insert(index, copy.clone().flatten());
            }
        }
        Ok(())
    }
}
