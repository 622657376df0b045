//! Blocks that have been checked and opened, within a bound on their bytes.
//!
//! A clock hand takes a life from each block that it passes, and evicts one that has none. A block is wiped once
//! it is evicted and its last reader has let it go.

use super::pointer::BlockId;
use crate::wiped::Wiped;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock, RwLockWriteGuard};

const SHARDS: usize = 16;
/// A block's place in the map and on the clock, and its allocations' headers.
const BYTES_BESIDE_A_BLOCK: usize = 160;

pub(crate) struct BlockCache {
    shards: [RwLock<CacheShard>; SHARDS],
}

/// How many passes of the hand a block outlasts after a use.
#[derive(Clone, Copy)]
pub(super) enum BlockRole {
    Data = 1,
    Index = 2,
    Filter = 3,
}

#[derive(Default)]
#[repr(align(128))]
struct CacheShard {
    blocks: foldhash::HashMap<BlockId, (Arc<Wiped>, AtomicU8)>,
    clock: VecDeque<BlockId>,
    bytes: usize,
    limit: usize,
}

fn cost(block: &Wiped) -> usize {
    block.capacity() + BYTES_BESIDE_A_BLOCK
}

impl BlockCache {
    pub fn new(bytes: usize) -> Self {
        let shard = |_| RwLock::new(CacheShard { limit: bytes / SHARDS, ..CacheShard::default() });
        Self { shards: std::array::from_fn(shard) }
    }

    fn shard(&self, at: usize) -> RwLockWriteGuard<'_, CacheShard> {
        self.shards[at % SHARDS].write().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn get(&self, id: BlockId, role: BlockRole) -> Option<Arc<Wiped>> {
        let shard = self.shards[id as usize % SHARDS].read();
        let shard = shard.unwrap_or_else(PoisonError::into_inner);
        let (block, lives) = shard.blocks.get(&id)?;
        if lives.load(Relaxed) != role as u8 {
            lives.store(role as u8, Relaxed);
        }
        Some(block.clone())
    }

    pub(super) fn insert(&self, id: BlockId, role: BlockRole, block: &Arc<Wiped>) {
        // It is dropped last, so that blocks are wiped outside the lock.
        let mut evicted = smallvec::SmallVec::<[_; 4]>::new();
        let shard = &mut *self.shard(id as usize);
        if cost(block) > shard.limit || shard.blocks.contains_key(&id) {
            return;
        }
        shard.bytes += cost(block);
        while shard.bytes > shard.limit {
            let oldest = shard.clock.pop_front().expect("the new block fits alone");
            let (old, lives) = shard.blocks.get_mut(&oldest).expect("the clock has each block");
            if let Some(fewer) = lives.get_mut().checked_sub(1) {
                *lives.get_mut() = fewer;
                shard.clock.push_back(oldest);
            } else {
                shard.bytes -= cost(old);
                evicted.extend(shard.blocks.remove(&oldest));
            }
        }
        // One life short, so that a block which is read once displaces none that is read again.
        shard.blocks.insert(id, (block.clone(), (role as u8 - 1).into()));
        shard.clock.push_back(id);
    }

    /// Evicts every block, and takes none from now on.
    pub fn close(&self) {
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
            cache.insert(id as BlockId, BlockRole::Data, &block);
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
