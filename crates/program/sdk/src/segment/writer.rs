//! Seals sorted entries into a segment, a piece at a time.
//!
//! After the header come *groups*, each of data blocks, their index, and perhaps a filter. The root is last.

use super::file::{SealedSegment, SegmentFacts};
use super::filter::{self, FilterHash};
use super::index::{IndexBuilder, bound_between};
use super::pointer::BlockPointer;
use super::run::SegmentPart;
use super::sizes::{BLOCKS_A_GROUP, SegmentSizes};
use crate::disk::{DiskOp, Ends};
use crate::format::entry::KeyChange;
use crate::format::segment_key::SegmentSalt;
use crate::format::{Keys, segment_key};
use crate::wiped::Wiped;
use tallyguard_layout::{FileName, Listed, block};
use tallyguard_protocol::cipher::{BlockCipher, BlockNumber};
use tallyguard_protocol::ids::Hash;

/// The stored bytes of a file that is being made.
struct SealedBytes {
    file: FileName,
    cipher: BlockCipher,
    unflushed: Vec<u8>,
    /// It has had all that was flushed.
    hasher: blake3::Hasher,
}

impl SealedBytes {
    fn length(&self) -> u32 {
        (self.hasher.count() as usize + self.unflushed.len()) as u32
    }

    /// Leaves `plaintext` empty. A block's number is its offset.
    fn seal(&mut self, plaintext: &mut Wiped) -> BlockPointer {
        let offset = self.length();
        let tag = self.cipher.seal(BlockNumber(offset.into(), 0), plaintext);
        self.unflushed.extend_from_slice(&block::framing(plaintext.len()));
        self.unflushed.append(plaintext);
        self.unflushed.extend_from_slice(tag.as_ref());
        self.pointer_from(offset)
    }

    /// To all from `offset` on, none of which may have been flushed.
    fn pointer_from(&self, offset: u32) -> BlockPointer {
        BlockPointer::to(offset, &self.unflushed[offset as usize - self.hasher.count() as usize..])
    }

    fn flush(&mut self, is_last: bool) -> DiskOp {
        let (offset, bytes) = (self.hasher.count(), std::mem::take(&mut self.unflushed));
        self.hasher.update(&bytes);
        let ends = if is_last { Ends::File(self.hash()) } else { Ends::Nothing };
        DiskOp::Append { file: self.file, offset, bytes, ends }
    }

    fn hash(&self) -> Hash {
        Hash(self.hasher.finalize().into())
    }
}

/// With the entries, this fixes every byte of a segment.
#[derive(Clone)]
pub(super) struct SegmentPlan {
    pub keys: Keys,
    file: FileName,
    sizes: SegmentSizes,
    has_filters: bool,
}

pub(super) struct SegmentWriter {
    pub plan: SegmentPlan,
    out: SealedBytes,
    salt: SegmentSalt,
    block: Wiped,
    block_bound: Wiped,
    index: IndexBuilder,
    group_bound: Wiped,
    group_offset: u32,
    /// Those of the group's keys. None if the segment has no filters.
    hashes: Option<Vec<FilterHash>>,
    root: IndexBuilder,
    first_key: Wiped,
    last_key: Wiped,
    entries: u32,
    deletions: u32,
}

impl SegmentWriter {
    pub fn new(keys: &Keys, file: FileName, sizes: SegmentSizes, has_filters: bool) -> Self {
        Self::of(SegmentPlan { keys: keys.clone(), file, sizes, has_filters })
    }

    pub fn of(plan: SegmentPlan) -> Self {
        let SegmentPlan { file, has_filters, .. } = plan;
        let (cipher, salt, unflushed) = segment_key::create(&plan.keys, file);
        let out = SealedBytes { file, cipher, unflushed, hasher: blake3::Hasher::new() };
        let [block, block_bound, group_bound, first_key, last_key] = Default::default();
        let [index, root] = Default::default();
        Self {
            group_offset: out.length(),
            out,
            salt,
            plan,
            block,
            block_bound,
            index,
            group_bound,
            hashes: has_filters.then(Vec::new),
            root,
            first_key,
            last_key,
            entries: 0,
            deletions: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.entries == 0
    }

    /// About how long the file would be if it ended here.
    pub fn bytes(&self) -> u64 {
        u64::from(self.out.length()) + self.block.len() as u64
    }

    /// Takes an entry whose key is above all so far. Returns an append whenever a piece is full.
    pub fn push(&mut self, entry: KeyChange) -> Option<DiskOp> {
        let mut piece = None;
        if self.is_empty() {
            self.first_key.set_to(entry.key);
        } else {
            assert!(self.last_key[..] < *entry.key, "a segment's keys are in order");
            // BLAKE3 hashes four whole chunks at once, so a little over 4 KiB takes a third as long as a little under.
            if self.block.len().max(entry.encoded_len()) >= self.plan.sizes.block {
                piece = self.end_block_before(entry.key);
            }
        }
        entry.append_to(self.block.with_room(entry.encoded_len()));
        self.hashes.iter_mut().for_each(|it| it.push(FilterHash::of(&self.salt, entry.key)));
        self.last_key.set_to(entry.key);
        self.entries += 1;
        self.deletions += u32::from(entry.value.is_none());
        piece
    }

    fn end_block_before(&mut self, key: &[u8]) -> Option<DiskOp> {
        self.end_block();
        self.block_bound.set_to(bound_between(&self.last_key, key));
        let group_bytes = (self.out.length() - self.group_offset) as usize;
        if self.index.children() < BLOCKS_A_GROUP
            && group_bytes < BLOCKS_A_GROUP * self.plan.sizes.block
        {
            return None;
        }
        self.end_group();
        self.group_bound.set_to(&self.block_bound);
        (self.out.unflushed.len() >= self.plan.sizes.piece).then(|| self.out.flush(false))
    }

    fn end_block(&mut self) {
        if self.out.unflushed.is_empty() {
            // A piece ends within a group of its size.
            self.out
                .unflushed
                .reserve(self.plan.sizes.piece + 2 * BLOCKS_A_GROUP * self.plan.sizes.block);
        }
        let pointer = self.out.seal(&mut self.block);
        self.index.push(&self.block_bound, &[pointer.encode()]);
    }

    fn end_group(&mut self) {
        let span = self.out.pointer_from(self.group_offset);
        let mut pointers = vec![self.out.seal(&mut self.index.take()).encode(), span.encode()];
        if let Some(hashes) = &mut self.hashes {
            let mut shards = filter::build(hashes, self.plan.sizes.block);
            pointers.extend(shards.iter_mut().map(|shard| self.out.seal(shard).encode()));
            hashes.clear();
        }
        self.root.push(&self.group_bound, &pointers);
        self.group_offset = self.out.length();
    }

    /// The last append, and the segment once that is synced. None if it has no entries, and so no file.
    pub fn finish(mut self) -> Option<(DiskOp, SegmentPart)> {
        if self.is_empty() {
            return None;
        }
        self.end_block();
        self.end_group();
        let root = self.out.seal(&mut self.root.take());
        let append = self.out.flush(true);
        let Self { out, salt, entries, deletions, first_key, last_key, .. } = self;
        let listed = Listed { file: out.file, length: out.length().into(), hash: out.hash() };
        let facts = SegmentFacts { listed, salt, root, entries, deletions };
        let segment = SealedSegment::new(facts, &last_key, out.cipher);
        Some((append, SegmentPart { first_key, is_whole: true, segment }))
    }
}
