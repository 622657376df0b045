//! Blocks that have been checked and opened, and the answers that were found in them, within a bound on their bytes.
//!
//! A clock hand takes a life from each block that it passes, and evicts one that has none. A block is wiped once
//! it is evicted and its last reader has let it go.

use super::pointer::BlockId;
use super::spans::RecentSpans;
use crate::heap::EvictedBlock;
use crate::wiped::Wiped;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LockResult, PoisonError, RwLock, RwLockWriteGuard, TryLockResult};

const SHARDS: usize = 32;
/// An insertion holds a shard for a microsecond or two. To sleep and be woken takes ten times that.
const SPINS: usize = 400;
/// A block's place in the map and on the clock, and its allocations' headers.
const BYTES_BESIDE_A_BLOCK: usize = 192;
/// Answers take at most one of so many shares of a full cache. More would add few hits, and crowd out indexes.
const SHARES_FOR_ANSWERS: usize = 4;
/// A larger entry takes longer to copy than to find again.
pub(super) const MOST_BYTES_AN_ANSWER: usize = 16 << 10;
const SHARES_FOR_SPANS: usize = 16;
/// It remembers about as many blocks that it has passed over as it could hold.
const BYTES_A_PASSED_BLOCK: usize = 4 << 10;

/// Lists of runs with the same id give every key the same value. The default is one that no list has had.
#[derive(Clone, Copy)]
pub(super) struct ContentsId(u64);

impl Default for ContentsId {
    fn default() -> Self {
        static LAST: AtomicU64 = AtomicU64::new(0);
        Self(LAST.fetch_add(1, Relaxed))
    }
}

pub(crate) struct BlockCache {
    pub(super) spans: RecentSpans,
    shards: [RwLock<CacheShard>; SHARDS],
    /// It is seeded, so nobody can choose keys whose answers displace each other.
    hasher: foldhash::quality::RandomState,
    /// Parts of the ids of blocks that were read for one answer, and not kept. It is empty if all are kept.
    passed: Box<[AtomicU32]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BlockRole {
    Data,
    Index,
    Filter,
    /// The entry that a search of all the runs found for one key, or a deletion if it found none.
    Answer,
}

impl BlockRole {
    /// How many passes of the hand a block outlasts after a use.
    fn lives(self) -> u8 {
        match self {
            Self::Data => 1,
            Self::Index => 2,
            Self::Filter | Self::Answer => 3,
        }
    }
}

#[derive(Default)]
#[repr(align(128))]
struct CacheShard {
    blocks: foldhash::HashMap<BlockId, (Arc<Wiped>, AtomicU8)>,
    /// Answers have a hand of their own, since the blocks' passes far more often for the same bytes.
    of_blocks: CacheClock,
    of_answers: CacheClock,
    limit: usize,
}

#[derive(Default)]
struct CacheClock {
    ids: VecDeque<BlockId>,
    bytes: usize,
}

fn cost(block: &Wiped) -> usize {
    block.capacity() + BYTES_BESIDE_A_BLOCK
}

fn spinning<T>(attempt: impl Fn() -> TryLockResult<T>, wait: impl FnOnce() -> LockResult<T>) -> T {
    let soon = (0..SPINS).find_map(|_| attempt().inspect_err(|_| std::hint::spin_loop()).ok());
    soon.unwrap_or_else(|| wait().unwrap_or_else(PoisonError::into_inner))
}

impl BlockCache {
    pub fn new(bytes: usize) -> Self {
        let for_spans = bytes / SHARES_FOR_SPANS;
        let limit = (bytes - for_spans) / SHARDS;
        let shards =
            std::array::from_fn(|_| RwLock::new(CacheShard { limit, ..Default::default() }));
        Self {
            spans: RecentSpans::new(for_spans),
            shards,
            hasher: Default::default(),
            passed: Box::default(),
        }
    }

    /// For a disk whose kernel keeps what was read. A block that has given one answer is then kept only when it is
    /// read again. Most never are, and would crowd out the indexes that every miss needs.
    pub fn above_a_local_disk(bytes: usize) -> Self {
        let passed = (0..bytes / BYTES_A_PASSED_BLOCK).map(|_| AtomicU32::new(0)).collect();
        Self { passed, ..Self::new(bytes) }
    }

    /// Whether to keep a block that has just been read for an answer, which is kept in any case.
    pub(super) fn wants(&self, id: BlockId) -> bool {
        let (place, mark) = ((id >> 64) as usize, (id >> 32) as u32);
        let place = place.checked_rem(self.passed.len());
        place.is_none_or(|at| self.passed[at].swap(mark, Relaxed) == mark)
    }

    fn shard(&self, at: usize) -> RwLockWriteGuard<'_, CacheShard> {
        let shard = &self.shards[at % SHARDS];
        spinning(|| shard.try_write(), || shard.write())
    }

    /// For the answer about `key` in runs with these `contents`. Another key may have the same id.
    pub(super) fn id_of_answer(&self, contents: ContentsId, key: &[u8]) -> BlockId {
        BlockId::from(contents.0) << 64 | BlockId::from(self.hasher.hash_one(key))
    }

    /// `look` runs under the shard's lock. That costs less than a share in a block which other threads use.
    pub(super) fn look<T>(
        &self,
        id: BlockId,
        role: BlockRole,
        look: impl FnOnce(&Arc<Wiped>) -> T,
    ) -> Option<T> {
        let shard = &self.shards[id as usize % SHARDS];
        let shard = spinning(|| shard.try_read(), || shard.read());
        let (block, lives) = shard.blocks.get(&id)?;
        if lives.load(Relaxed) != role.lives() {
            lives.store(role.lives(), Relaxed);
        }
        Some(look(block))
    }

    pub(super) fn get(&self, id: BlockId, role: BlockRole) -> Option<Arc<Wiped>> {
        self.look(id, role, Arc::clone)
    }

    pub(super) fn insert(&self, id: BlockId, role: BlockRole, block: &Arc<Wiped>) {
        // It is dropped last, so that blocks are wiped outside the lock.
        let mut evicted = smallvec::SmallVec::<[_; 4]>::new();
        let CacheShard { blocks, of_blocks, of_answers, limit } = &mut *self.shard(id as usize);
        if cost(block) > *limit || blocks.contains_key(&id) {
            return;
        }
        while of_blocks.bytes + of_answers.bytes + cost(block) > *limit {
            let answers_yield =
                of_answers.bytes > *limit / SHARES_FOR_ANSWERS || of_blocks.bytes == 0;
            let clock = if answers_yield { &mut *of_answers } else { &mut *of_blocks };
            let oldest = clock.ids.pop_front().expect("the new block fits alone");
            let (old, lives) = blocks.get_mut(&oldest).expect("the clock has each block");
            if let Some(fewer) = lives.get_mut().checked_sub(1) {
                *lives.get_mut() = fewer;
                clock.ids.push_back(oldest);
            } else {
                clock.bytes -= cost(old);
                evicted.extend(blocks.remove(&oldest).map(|it| EvictedBlock(it.0)));
            }
        }
        // With fewer lives, so that a block which is read once displaces none that is read again.
        let (clock, lives) = match role {
            BlockRole::Answer => (of_answers, 0),
            _ => (of_blocks, role.lives() - 1),
        };
        blocks.insert(id, (block.clone(), lives.into()));
        clock.ids.push_back(id);
        clock.bytes += cost(block);
    }

    /// Evicts every block, and takes none from now on.
    pub fn close(&self) {
        self.spans.close();
        for at in 0..SHARDS {
            let _evicted = std::mem::take(&mut *self.shard(at));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_within_its_bound_and_keeps_what_is_read_again() {
        let (cache, mut held) = (BlockCache::new(1 << 20), Vec::new());
        for id in 0..5000 {
            let block = Arc::new(Wiped(vec![id as u8; 1000 + id % 3000]));
            let role = if id % 3 == 1 { BlockRole::Answer } else { BlockRole::Data };
            cache.insert(id as BlockId, role, &block);
            held.push(Arc::downgrade(&block));
            assert!(cache.get(0, BlockRole::Data).is_some());
        }
        let bytes: usize = held.iter().filter_map(|it| Some(it.upgrade()?.len())).sum();
        assert!((3 << 18..1 << 20).contains(&bytes), "{bytes}");
        cache.close();
        cache.insert(0, BlockRole::Data, &Arc::default());
        assert!(held.iter().all(|it| it.strong_count() == 0));
        assert!(cache.get(0, BlockRole::Data).is_none());
    }
}
