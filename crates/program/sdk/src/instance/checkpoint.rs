//! Writes a snapshot beside the live log, a piece at a time.
//!
//! It becomes part of the chain when a record carries its hash. What it replaces goes only
//! once it is synced *and* that record is acked. From then on every head descends from the record,
//! so no instance, even a successor in this directory, can need the older files.
//!
//! A checkpoint that no record names is of no use to anyone, and the next launch removes it. So the
//! hash waits until the file is whole, and crashes cannot pile up checkpoints. A small one is
//! recorded at once instead, with the write that started it, which spares an empty write. The two
//! files are synced side by side, and the advance waits for both: a boot can read a file whose sync
//! has failed, so only the head can tell it that a checkpoint is durable.

use crate::disk::{DiskOp, FileName};
use crate::format::Keys;
use crate::format::file::Block;
use crate::format::writer::Writer;
use crate::limits::MAX_VALUE;
use crate::store::StorePage;
use tallyguard_layout::Listed;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::planted::Bug;

/// Sealing a piece holds up the volume's calls, and syncing it holds up the log's syncs.
const PIECE_BYTES: usize = 512 << 10;
/// The most that one sync takes while writes wait for the checkpoint.
const HURRIED_BYTES: usize = 8 * PIECE_BYTES;
/// No file of one piece is longer than this.
pub(super) const MAX_SMALL_BYTES: usize = PIECE_BYTES + MAX_VALUE + (8 << 10);

pub(super) struct Checkpoint {
    pub file: FileName,
    /// It holds the next piece, sealed. None once the last has gone to the disk.
    writer: Option<Writer>,
    unsealed: std::vec::IntoIter<StorePage>,
    pages: usize,
    /// Known once the last piece is sealed.
    listed: Option<Listed>,
    pub flushed_bytes: usize,
    /// Its first piece has been synced, so the file with its name is this instance's.
    exists: bool,
    is_small: bool,
    /// All of it has been synced.
    is_whole: bool,
    /// The counter of the record that carries the hash.
    recorded_at: Option<u64>,
}

impl Checkpoint {
    /// `pages` are the state at `digest`.
    pub fn new(keys: &Keys, file: FileName, digest: Digest, pages: Vec<StorePage>) -> Self {
        let mut checkpoint = Self {
            file,
            writer: Some(Writer::create(keys, file, digest)),
            pages: pages.len(),
            unsealed: pages.into_iter(),
            listed: None,
            flushed_bytes: 0,
            exists: false,
            is_small: false,
            is_whole: false,
            recorded_at: None,
        };
        checkpoint.seal_piece();
        checkpoint.is_small = checkpoint.unsealed.len() == 0;
        checkpoint
    }

    /// The empty one that follows a spill. No record names it before it is whole.
    pub fn after_a_spill(keys: &Keys, file: FileName, digest: Digest) -> Self {
        Self { is_small: false, ..Self::new(keys, file, digest, Vec::new()) }
    }

    /// An empty block ends the file.
    fn seal_piece(&mut self) {
        let Some(writer) = &mut self.writer else { return };
        let (pages, mut count, mut length) = (self.unsealed.as_slice(), 0, 0);
        while let Some(page) = pages.get(count).filter(|_| length < PIECE_BYTES) {
            count += 1;
            length += page.bytes().len();
        }
        if count > 0 {
            let mut block = Block::with_capacity(length);
            for page in self.unsealed.by_ref().take(count) {
                block.buffer().extend_from_slice(page.bytes());
            }
            writer.seal(block);
        }
        if self.unsealed.len() == 0 {
            writer.seal(Block::with_capacity(0));
            self.listed = Some(writer.finish());
        }
    }

    /// Adds a piece to the next append, while the disk is busy with the last.
    pub fn hurry(&mut self) {
        let has_room = self.writer.as_ref().is_some_and(|it| it.unflushed_bytes() < HURRIED_BYTES);
        if has_room && self.unsealed.len() > 0 {
            self.seal_piece();
        }
    }

    /// The next append, if any.
    pub fn next_piece(&mut self) -> Option<DiskOp> {
        let writer = self.writer.as_mut()?;
        let append = writer.flush();
        self.flushed_bytes = writer.flushed_bytes();
        self.writer.take_if(|_| self.unsealed.len() == 0);
        self.seal_piece();
        Some(append)
    }

    pub fn share_left(&self) -> f64 {
        self.unsealed.len() as f64 / self.pages.max(1) as f64
    }

    pub fn piece_synced(&mut self) {
        self.exists = true;
        self.is_whole = self.writer.is_none();
    }

    /// Whether a record names it, and must not be advanced to yet.
    pub fn holds_back_its_record(&self) -> bool {
        self.recorded_at.is_some() && !self.is_whole && !Bug::UnsyncedCheckpointTrusted.is_planted()
    }

    /// Whether there is a file, and no record names it.
    pub fn is_disposable(&self) -> bool {
        self.exists && self.recorded_at.is_none()
    }

    pub fn awaits_record(&self) -> bool {
        (self.is_small || self.is_whole) && self.recorded_at.is_none()
    }

    /// Its line in the inventory, if the record that ends at `counter` is the first to carry its hash.
    pub fn record_at(&mut self, counter: u64) -> Option<Listed> {
        self.awaits_record().then(|| {
            self.recorded_at = Some(counter);
            self.listed.expect("a small or whole checkpoint has been sealed")
        })
    }

    pub fn is_acked(&self, acked: u64) -> bool {
        self.recorded_at.is_some_and(|counter| counter <= acked)
    }
}
