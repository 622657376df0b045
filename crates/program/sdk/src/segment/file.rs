//! One segment, and the checked reading of its blocks.

use super::cache::{BlockRole, MOST_BYTES_AN_ANSWER};
use super::cursor::SortedPage;
use super::filter::FilterHash;
use super::index::IndexBlock;
use super::pointer::BlockPointer;
use super::reader::{BlockAddress, ReadFailure, SegmentReader};
use crate::format::segment_key::SegmentSalt;
use crate::wiped::Wiped;
use std::io::{self, ErrorKind::TimedOut, ErrorKind::WouldBlock};
use std::sync::{Arc, OnceLock, Weak};
use tallyguard_layout::Listed;
use tallyguard_layout::block::{self, FRAMING_LEN};
use tallyguard_protocol::cipher::{BlockCipher, BlockNumber, TAG_LEN};

/// Far above the largest root, and the data of the largest group.
const MAX_READ: u32 = 16 << 20;

/// What the list of runs says of a segment, but for its keys.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) struct SegmentFacts {
    pub listed: Listed,
    pub salt: SegmentSalt,
    pub root: BlockPointer,
    /// Deletions included.
    pub entries: u32,
    pub deletions: u32,
}

pub(super) struct SealedSegment {
    pub facts: SegmentFacts,
    pub last_key: Wiped,
    cipher: BlockCipher,
    /// It is about a 2,000th of the segment, and every read needs it. So it is kept outside the cache.
    root: OnceLock<Arc<Wiped>>,
}

/// A block of data, and all the data of its group.
#[derive(Clone, Copy)]
pub(super) struct DataPlace {
    pub block: BlockPointer,
    pub span: BlockPointer,
}

/// Whether a key that is looked up in a segment is expected to be there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyOdds {
    /// No older segment could have it, so the filter is not read. Keys that were written in order stay in the
    /// segments of their spills, whose filters would take as much of the cache as their indexes.
    Likely,
    Unlikely,
}

/// A segment that a merge has replaced. Its file must stay until it has no readers.
pub(crate) struct RetiredSegment {
    listed: Listed,
    segment: Weak<SealedSegment>,
}

impl RetiredSegment {
    pub(super) fn new(segment: &Arc<SealedSegment>) -> Self {
        Self { listed: segment.facts.listed, segment: Arc::downgrade(segment) }
    }

    pub fn listed(&self) -> Listed {
        self.listed
    }

    /// Once it is false, it stays so.
    pub fn has_readers(&self) -> bool {
        self.segment.strong_count() > 0
    }
}

impl SealedSegment {
    pub fn new(facts: SegmentFacts, last_key: &[u8], cipher: BlockCipher) -> Arc<Self> {
        Arc::new(Self { facts, last_key: Wiped(last_key.to_vec()), cipher, root: OnceLock::new() })
    }

    pub fn bytes(&self) -> u64 {
        self.facts.listed.length
    }

    pub fn damaged(&self) -> ReadFailure {
        let error = io::Error::new(io::ErrorKind::InvalidData, "it is damaged");
        ReadFailure { file: self.facts.listed.file, error }
    }

    /// The plaintext of one or more blocks, end to end. It goes past the cache.
    pub fn read(&self, reader: SegmentReader, at: BlockPointer) -> Result<Arc<Wiped>, ReadFailure> {
        self.check(reader, at, reader.fetch(self.address_of(at)?))
    }

    pub fn address_of(&self, at: BlockPointer) -> Result<BlockAddress, ReadFailure> {
        let BlockPointer { offset, length, hash } = at;
        let address = BlockAddress { file: self.facts.listed.file, offset, length, hash };
        if length > MAX_READ { Err(self.damaged()) } else { Ok(address) }
    }

    /// The plaintext of what the source gave for `at`, if that has the pointer's hash.
    pub fn check(
        &self,
        reader: SegmentReader,
        at: BlockPointer,
        stored: io::Result<Vec<u8>>,
    ) -> Result<Arc<Wiped>, ReadFailure> {
        let open = |stored: Vec<u8>| {
            let is_true = BlockPointer::to(at.offset, &stored) == at;
            let opened = is_true.then(|| self.open(at.offset, Wiped(stored))).flatten();
            opened.map(Arc::new).ok_or_else(|| self.damaged())
        };
        let file = self.facts.listed.file;
        let check =
            |it: io::Result<_>| it.map_err(|error| ReadFailure { file, error }).and_then(open);
        let checked = check(stored).or_else(|failure| {
            // A sound file may have taken the name of the one that is open.
            let was_late = matches!(failure.error.kind(), TimedOut | WouldBlock);
            match !was_late && reader.source.reopen(file) {
                true => check(reader.fetch(self.address_of(at)?)),
                false => Err(failure),
            }
        });
        checked.inspect_err(|failure| {
            if failure.is_damage() {
                reader.source.note_damage(failure);
            }
        })
    }

    fn open(&self, offset: u32, mut bytes: Wiped) -> Option<Wiped> {
        let (mut from, mut opened) = (0, 0);
        while from < bytes.len() {
            let length = block::length_in(bytes[from..].first_chunk()?).ok()?;
            let (start, number) = (from + FRAMING_LEN, u64::from(offset) + from as u64);
            from = start + length + TAG_LEN;
            self.cipher.open(BlockNumber(number, 0), bytes.get_mut(start..from)?)?;
            bytes.copy_within(start..start + length, opened);
            opened += length;
        }
        bytes[opened..].fill(0);
        bytes.truncate(opened);
        Some(bytes)
    }

    pub fn cached(
        &self,
        reader: SegmentReader,
        at: BlockPointer,
        role: BlockRole,
    ) -> Result<Arc<Wiped>, ReadFailure> {
        self.look(reader, at, role, Arc::clone)
    }

    fn look<T>(
        &self,
        reader: SegmentReader,
        at: BlockPointer,
        role: BlockRole,
        look: impl Fn(&Arc<Wiped>) -> T,
    ) -> Result<T, ReadFailure> {
        if let Some(found) = reader.cache.and_then(|cache| cache.look(at.id(), role, &look)) {
            return Ok(found);
        }
        let block = self.read(reader, at)?;
        reader.cache.iter().for_each(|cache| cache.insert(at.id(), role, &block));
        Ok(look(&block))
    }

    pub fn root(&self, reader: SegmentReader) -> Result<&[u8], ReadFailure> {
        if let Some(root) = self.root.get() {
            return Ok(root);
        }
        let root = self.read(reader, self.facts.root)?;
        Ok(self.root.get_or_init(|| root))
    }

    /// The only block that can have an entry for `key`. None if the filter shows that there is none.
    pub fn locate(
        &self,
        reader: SegmentReader,
        key: &[u8],
        odds: KeyOdds,
    ) -> Result<Option<DataPlace>, ReadFailure> {
        let group = IndexBlock::child_for(self.root(reader)?, key).ok_or_else(|| self.damaged())?;
        let (span, shards) = group.more.split_first().ok_or_else(|| self.damaged())?;
        if odds == KeyOdds::Unlikely && !shards.is_empty() {
            let hash = FilterHash::of(&self.facts.salt, key);
            let shard = BlockPointer::decode(&shards[hash.shard(shards.len())]);
            if !self.look(reader, shard, BlockRole::Filter, |shard| hash.may_be_in(shard))? {
                return Ok(None);
            }
        }
        let seek = |index: &Arc<Wiped>| {
            index.warm();
            Some(IndexBlock::child_for(index, key)?.pointer)
        };
        let block = self.look(reader, group.pointer, BlockRole::Index, seek)?;
        let block = block.ok_or_else(|| self.damaged())?;
        Ok(Some(DataPlace { block, span: BlockPointer::decode(span) }))
    }

    fn block_for_an_answer(
        &self,
        reader: SegmentReader,
        at: BlockPointer,
    ) -> Result<Arc<Wiped>, ReadFailure> {
        if let Some(block) = reader.cache.and_then(|cache| cache.get(at.id(), BlockRole::Data)) {
            return Ok(block);
        }
        let block = self.read(reader, at)?;
        let cache =
            reader.cache.filter(|it| block.len() > MOST_BYTES_AN_ANSWER || it.wants(at.id()));
        cache.iter().for_each(|cache| cache.insert(at.id(), BlockRole::Data, &block));
        Ok(block)
    }

    /// The block that has an entry for `key`, from that entry on. The entry may be a deletion.
    pub fn find(
        &self,
        reader: SegmentReader,
        key: &[u8],
        odds: KeyOdds,
    ) -> Result<Option<SortedPage>, ReadFailure> {
        let Some(place) = self.locate(reader, key, odds)? else { return Ok(None) };
        let page = SortedPage::starting_at(key, self.block_for_an_answer(reader, place.block)?);
        Ok(page.first().is_some_and(|entry| entry.key == key).then_some(page))
    }
}
