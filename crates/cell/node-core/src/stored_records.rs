//! A large cell's records lie in files of their own, so that a checkpoint holds only those that
//! have changed since the last such file.

use crate::bulk_work::threads_for_records;
use crate::state::Row;
use crate::volume_map::{Shard, VolumeMap};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::Size;

/// About 2 MB either way.
const PIECE_SHARDS: Size = Size { usual: 32, shrunk: 1 };
const PIECE_ROWS: Size = Size { usual: 16 << 10, shrunk: 1 };
/// Only a forged cache has a larger shard, and each part of a snapshot might have to search it.
const MAX_CACHED_SHARD: usize = 4096;

/// How many read a file of records that has so many frames.
pub fn threads_for_pieces(pieces: usize) -> usize {
    threads_for_records(pieces.saturating_mul(PIECE_ROWS.usual))
}

/// What the files of records must hold before any later checkpoint is written.
#[derive(Debug)]
pub struct RecordUpdate {
    pub(crate) rows: VolumeMap<Row>,
    /// Since the last update or whole checkpoint. None stands for all.
    pub(crate) changed: Option<VolumeMap<Row>>,
    /// Shows its maker whether the log still has it.
    pub(crate) in_use: Arc<()>,
}

/// One frame of a file of records. Each is decoded by itself, so a reader can use several cores.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RecordPiece {
    /// The next of a map's shards. Its checkpoint says how many frames the file has.
    Shards(Vec<Shard<Row>>),
    /// They replace those of earlier pieces.
    Changed(Vec<(VolumeId, Row)>),
}

impl RecordUpdate {
    pub(crate) fn new(rows: VolumeMap<Row>, changed: Option<VolumeMap<Row>>) -> Self {
        Self { rows, changed, in_use: Arc::default() }
    }

    pub fn volumes(&self) -> usize {
        self.rows.len()
    }

    /// None if the files must be written afresh.
    pub fn changed(&self) -> Option<Vec<VolumeId>> {
        Some(self.changed.as_ref()?.iter().map(|(volume, _)| volume).collect())
    }

    /// The records of `only` those volumes, or else all of them.
    pub(crate) fn cut<'a>(
        &'a self,
        only: Option<&'a [VolumeId]>,
    ) -> Box<dyn Iterator<Item = RecordPiece> + 'a> {
        let Some(volumes) = only else {
            let pieces = self.rows.shards().chunks(PIECE_SHARDS.get());
            return Box::new(pieces.map(|shards| RecordPiece::Shards(shards.to_vec())));
        };
        let piece = |volumes: &[VolumeId]| {
            self.rows.prefetch(volumes.iter().copied());
            let row = |&volume| (volume, self.rows.get(volume).expect("no record goes").clone());
            RecordPiece::Changed(volumes.iter().map(row).collect())
        };
        Box::new(volumes.chunks(PIECE_ROWS.get()).map(piece))
    }
}

/// Puts the records together again from the pieces that come before a checkpoint.
#[derive(Default)]
pub(crate) struct StoredRecords {
    shards: Vec<Shard<Row>>,
    changed: Vec<Vec<(VolumeId, Row)>>,
}

impl StoredRecords {
    pub fn add(&mut self, piece: RecordPiece) {
        match piece {
            RecordPiece::Shards(shards) => self.shards.extend(shards),
            RecordPiece::Changed(changed) => self.changed.push(changed),
        }
    }

    /// All the records of a checkpoint that itself holds `latest`.
    pub fn beneath(&mut self, latest: VolumeMap<Row>) -> VolumeMap<Row> {
        let Self { shards, changed } = std::mem::take(self);
        let Some(mut rows) = VolumeMap::from_shards(shards) else { return latest };
        let changed = changed.iter().flatten().map(|(volume, row)| (*volume, row));
        rows.insert_all(changed.chain(latest.iter()));
        rows
    }
}

/// The records that an earlier launch left on this node's disk. Nothing in it is believed until
/// the leader's hashes have confirmed it.
#[derive(Debug)]
pub struct RecordCache(pub(crate) VolumeMap<Row>);

impl RecordCache {
    pub(crate) fn new(rows: VolumeMap<Row>) -> Option<Self> {
        rows.shards().iter().all(|shard| shard.len() <= MAX_CACHED_SHARD).then_some(Self(rows))
    }

    pub fn volumes(&self) -> usize {
        self.0.len()
    }
}
