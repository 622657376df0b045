//! Lookups that have missed the cache, and whose callers may not wait.
//!
//! On a local disk each gets a thread of the pool. Over links to stores that would cost a dozen wake-ups for each
//! block. So there a few threads take all the lookups that wait, and read the next block of each together.

use super::Driver;
use crate::disk::FileName;
use crate::segment::{BlockAddress, BlockSource, ReadFailure, Runs, SegmentReader, SortedPage};
use crate::wiped::Wiped;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;
use tallyguard_protocol::ids::Hash;

const MOST_THREADS: usize = 4;
const MOST_TOGETHER: usize = 64;
/// Lookups that need more than this between them go on alone, so that their blocks are checked on many threads.
const MOST_BYTES_TOGETHER: u64 = 2 << 20;

pub(crate) type FoundEntry = Result<Option<SortedPage>, ReadFailure>;
/// It tells the caller, who may then drop its last handle and expect the volume to be gone.
pub(crate) type LookupEnd = Box<dyn FnOnce() + Send>;

pub(crate) struct MissedLookup {
    pub runs: Runs,
    pub key: Wiped,
    pub since: Instant,
    #[allow(clippy::type_complexity)]
    pub finish: Box<dyn FnOnce(&Arc<Driver>, FoundEntry) -> LookupEnd + Send>,
}

#[derive(Default)]
pub(super) struct MissQueue(Arc<Mutex<WaitingLookups>>);

#[derive(Default)]
struct WaitingLookups {
    /// Each keeps its volume alive.
    lookups: VecDeque<(Arc<Driver>, MissedLookup)>,
    threads: usize,
}

/// It has the blocks that have been fetched for some lookups, and notes any other that they ask for.
#[derive(Default)]
struct FetchedBlocks {
    fetched: HashMap<[u8; 32], Vec<u8>>,
    wanted: Mutex<Vec<BlockAddress>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl BlockSource for FetchedBlocks {
    fn read_block(
        &self,
        file: FileName,
        offset: u32,
        length: u32,
        hash: Hash,
    ) -> io::Result<Vec<u8>> {
        self.fetched.get(&hash.0).cloned().ok_or_else(|| {
            let mut wanted = lock(&self.wanted);
            if wanted.iter().all(|it| it.hash != hash) {
                wanted.push(BlockAddress { file, offset, length, hash });
            }
            io::ErrorKind::WouldBlock.into()
        })
    }
}

impl Driver {
    pub(crate) fn look_up_later(self: &Arc<Self>, lookup: MissedLookup) {
        if !self.segments().can_read_together() {
            return self.look_up_alone(lookup);
        }
        let queue = &self.aids().misses.0;
        let mut waiting = lock(queue);
        waiting.lookups.push_back((self.clone(), lookup));
        if waiting.threads < MOST_THREADS {
            waiting.threads += 1;
            drop(waiting);
            let queue = queue.clone();
            self.read_on_pool(move || serve(&queue));
        }
    }

    fn look_up_alone(self: &Arc<Self>, MissedLookup { runs, key, since, finish }: MissedLookup) {
        let driver = self.clone();
        self.read_on_pool(move || {
            let reader = driver.reader_within(&runs, driver.patience_after(since));
            let end = finish(&driver, runs.find(reader, &key));
            drop((driver, runs));
            end();
        });
    }

    /// Each round runs the lookups again, and so takes each one block further. After any trouble the rest go on alone,
    /// where each can wait and fail without holding up the others.
    fn look_up_together(self: &Arc<Self>, mut lookups: Vec<MissedLookup>) -> Vec<LookupEnd> {
        let (mut blocks, mut ends, mut is_sound) = (FetchedBlocks::default(), Vec::new(), true);
        loop {
            for lookup in std::mem::take(&mut lookups) {
                let reader = SegmentReader { source: &blocks, ..self.reader_of(&lookup.runs) };
                match lookup.runs.find(reader, &lookup.key) {
                    Err(_) => lookups.push(lookup),
                    found => ends.push((lookup.finish)(self, found)),
                }
            }
            let wanted = std::mem::take(&mut *lock(&blocks.wanted));
            let bytes: u64 = wanted.iter().map(|it| u64::from(it.length)).sum();
            if !is_sound || wanted.is_empty() || bytes > MOST_BYTES_TOGETHER {
                lookups.into_iter().for_each(|lookup| self.look_up_alone(lookup));
                return ends;
            }
            for (at, block) in wanted.iter().zip(self.segments().read_together(&wanted)) {
                is_sound &= block.is_some();
                blocks.fetched.extend(block.map(|block| (at.hash.0, block)));
            }
        }
    }
}

fn serve(queue: &Mutex<WaitingLookups>) {
    loop {
        let mut waiting = lock(queue);
        let count = waiting.lookups.len().min(MOST_TOGETHER);
        let (drivers, lookups): (Vec<_>, _) = waiting.lookups.drain(..count).unzip();
        let Some(driver) = drivers.first() else {
            waiting.threads -= 1;
            return;
        };
        drop(waiting);
        let ends = driver.look_up_together(lookups);
        drop(drivers);
        // A caller that waits for several in turn is then woken once.
        ends.into_iter().rev().for_each(|end| end());
    }
}
