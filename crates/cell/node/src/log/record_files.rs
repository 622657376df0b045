//! The files that hold a large cell's records, which its checkpoints rest on.
//!
//! The first has every record, and each later one those that changed after the one before. A new
//! file takes in those before it that are not much larger. So there are few files, and a record
//! that does not change is written again only once a quarter of all the records have.

use super::blocks::{RequiredFile, create_file, write_large};
use super::format::{FileCipher, Frame, LogKeys, RecordFile};
use super::freeing::remove_large;
use super::names::LogFileKind;
use super::note::hash_all;
use crate::giving_way::giving_way;
use serde::Serialize;
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use tallyguard_enclave::Dir;
use tallyguard_node_core::threads_for_records;
use tallyguard_protocol::ids::VolumeId;

/// Each file holds over this many times as many records as the next.
const RATIO: usize = 4;
/// For each sealer. Larger than a checkpoint's, as all that changes meanwhile is in memory twice.
const WRITE_STEP: usize = 256 << 10;

/// A snapshot of every record, which is cut into a log's records of type `R`.
pub trait RecordSource<R>: Send {
    fn volumes(&self) -> usize;

    /// Since the source before it. None stands for all.
    fn changed(&self) -> Option<Vec<VolumeId>>;

    /// Of `only` those volumes, or else of all.
    fn pieces<'a>(&'a self, only: Option<&'a [VolumeId]>) -> Box<dyn Iterator<Item = R> + 'a>;
}

/// What the files have yet to be told.
pub struct PendingRecords<R> {
    source: Box<dyn RecordSource<R>>,
    /// What changed in the sources that it overtook.
    earlier: Option<Vec<VolumeId>>,
}

impl<R> PendingRecords<R> {
    pub fn new(source: Box<dyn RecordSource<R>>) -> Self {
        Self { source, earlier: Some(Vec::new()) }
    }

    /// One that stands for both.
    pub fn merge(older: Option<Self>, newer: Option<Self>) -> Option<Self> {
        match (older, newer) {
            (Some(older), Some(Self { source, earlier })) => {
                Some(Self { source, earlier: join(older.into_changed().0, earlier) })
            }
            (older, newer) => newer.or(older),
        }
    }

    fn into_changed(self) -> (Option<Vec<VolumeId>>, Box<dyn RecordSource<R>>) {
        (join(self.earlier, self.source.changed()), self.source)
    }
}

fn join(some: Option<Vec<VolumeId>>, more: Option<Vec<VolumeId>>) -> Option<Vec<VolumeId>> {
    let mut all = some?;
    all.extend(more?);
    Some(all)
}

struct WrittenRecords {
    file: RecordFile,
    required: RequiredFile,
    hash: blake3::Hash,
    /// Empty for the first file, which has them all.
    volumes: Vec<VolumeId>,
    count: usize,
}

#[derive(Default)]
pub struct RecordFiles {
    /// The oldest first.
    stored: Vec<WrittenRecords>,
    /// The checkpoint on the disk needs these until the next is durable.
    replaced: Vec<u64>,
}

impl RecordFiles {
    /// Writes and syncs one file. No other has had this `number`.
    pub fn update<R: Serialize + Send>(
        &mut self,
        dir: &Dir,
        keys: &LogKeys,
        number: u64,
        pending: PendingRecords<R>,
        awaited: bool,
    ) -> io::Result<()> {
        let (changed, source) = pending.into_changed();
        let volumes = self.take_in_smaller(changed);
        let name = keys.name(LogFileKind::Records, number);
        let (cipher, mut pieces) = (keys.cipher(name), Vec::new());
        let file = create_file(dir, name, |file| {
            // A cell that is resuming has no writes to disturb, and waits for this file.
            let is_resuming = number > 0 && number == keys.first_number();
            let records = if is_resuming { usize::MAX } else { source.volumes() };
            let sealers = if awaited { threads_for_records(records) } else { 1 };
            let unsealed = source.pieces(volumes.as_deref());
            // A joiner's first file must not swamp a disk that it shares with voters.
            let is_urgent = awaited && number > 0;
            pieces = write_pieces(file, &cipher, unsealed, sealers, is_urgent)?;
            Ok(())
        })?;
        self.stored.push(WrittenRecords {
            file: RecordFile { number, frames: pieces.len() as u64 },
            hash: hash_all(pieces),
            required: RequiredFile::new(name, &file, file.metadata()?.len())?,
            count: volumes.as_ref().map_or(source.volumes(), Vec::len),
            volumes: volumes.unwrap_or_default(),
        });
        Ok(())
    }

    /// Gives up the files that the new one replaces, and returns what it must hold. None is all.
    fn take_in_smaller(&mut self, mut volumes: Option<Vec<VolumeId>>) -> Option<Vec<VolumeId>> {
        loop {
            if let Some(volumes) = &mut volumes {
                // In this order the ids of one shard are together, for the writer and the reader.
                volumes.sort_by_key(|volume| u128::from_le_bytes(volume.0).reverse_bits());
                volumes.dedup();
            }
            let is_small = |it: &mut WrittenRecords| {
                volumes.as_ref().is_none_or(|volumes| it.count <= RATIO * volumes.len())
            };
            let Some(taken) = self.stored.pop_if(is_small) else { return volumes };
            self.replaced.push(taken.file.number);
            volumes = join(volumes, Some(taken.volumes).filter(|_| !self.stored.is_empty()));
        }
    }

    pub fn list(&self) -> Vec<RecordFile> {
        self.stored.iter().map(|stored| stored.file).collect()
    }

    pub fn hashes(&self) -> impl Iterator<Item = blake3::Hash> {
        self.stored.iter().map(|stored| stored.hash)
    }

    pub fn required(&self) -> impl Iterator<Item = RequiredFile> {
        self.stored.iter().map(|stored| stored.required.clone())
    }

    /// Call once a checkpoint that names [`Self::list`] is durable.
    pub fn remove_replaced(&mut self, dir: &Dir, keys: &LogKeys, awaited: bool) -> io::Result<()> {
        let name = |number| keys.name(LogFileKind::Records, number);
        remove_large(dir, self.replaced.drain(..).map(name), awaited)
    }
}

/// So many `sealers` each encode and seal a piece ahead of the disk. Returns the hash of each piece.
fn write_pieces<R: Serialize + Send>(
    file: &File,
    cipher: &FileCipher,
    pieces: impl Iterator<Item = R>,
    sealers: usize,
    is_urgent: bool,
) -> io::Result<Vec<blake3::Hash>> {
    std::thread::scope(|scope| {
        let (mut pieces, mut sealing, mut written) =
            ((0..).zip(pieces), VecDeque::new(), Vec::new());
        let mut free: Vec<Frame> = Vec::new();
        free.resize_with(sealers, Frame::default);
        loop {
            for (mut frame, (number, piece)) in free.drain(..).zip(&mut pieces) {
                sealing.push_back(std::thread::Builder::new().spawn_scoped(scope, move || {
                    giving_way(|| frame.fill(&piece));
                    frame.seal(cipher, number);
                    (frame.hash(), frame)
                })?);
            }
            let Some(next) = sealing.pop_front() else { return Ok(written) };
            let (hash, frame) = next.join().expect("a panic ends the process");
            write_large(file, frame.sealed(), sealers * WRITE_STEP, is_urgent)?;
            written.push(hash);
            free.push(frame);
        }
    })
}
