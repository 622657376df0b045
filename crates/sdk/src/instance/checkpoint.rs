//! Writes a snapshot beside the live log, a piece at a time, and then removes what it replaces.
//!
//! Files go only once the checkpoint is synced *and* its digest is acked. From then on every head
//! descends from that digest, so no instance, even a successor in this directory, can need them.

use crate::disk::{DiskOp, FileKind, FileName};
use crate::format::Keys;
use crate::format::chain::counter_of;
use crate::format::file::{Block, Writer};
use crate::store::Page;
use tallyguard_protocol::ids::Digest;

/// Sealing a piece holds up the volume's calls, and syncing it holds up the log's syncs.
const PIECE_BYTES: usize = 512 << 10;

pub(super) struct Checkpoint {
    pub file: FileName,
    /// None once the last piece has gone to the disk.
    writer: Option<Writer>,
    pages: std::vec::IntoIter<Page>,
}

impl Checkpoint {
    /// `pages` are the state at `digest`.
    pub fn new(keys: &Keys, digest: Digest, pages: Vec<Page>) -> Self {
        let file = FileName { counter: counter_of(digest), kind: FileKind::Checkpoint };
        Self { file, writer: Some(Writer::create(keys, file, digest)), pages: pages.into_iter() }
    }

    /// The next append, if any. An empty block ends the file.
    pub fn next_piece(&mut self) -> Option<DiskOp> {
        let writer = self.writer.as_mut()?;
        let (mut count, mut length) = (0, 0);
        while let Some(page) = self.pages.as_slice().get(count).filter(|_| length < PIECE_BYTES) {
            (count, length) = (count + 1, length + page.bytes().len());
        }
        if count > 0 {
            let mut block = Block::with_capacity(length);
            for page in self.pages.by_ref().take(count) {
                block.buffer().extend_from_slice(page.bytes());
            }
            writer.seal(block);
        }
        if self.pages.len() > 0 {
            return Some(writer.flush());
        }
        writer.seal(Block::with_capacity(0));
        self.writer.take().map(|mut writer| writer.flush())
    }
}
