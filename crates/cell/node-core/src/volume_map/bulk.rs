//! Millions of changes at once, for a node that reads its disk and has nothing else to do yet.

use super::{SHARD_ROWS, Shard, VolumeMap, split_off};
use crate::bulk_work::threads_for_records;
use tallyguard_protocol::ids::VolumeId;

/// Fewer are not worth a thread, so a simulation starts none.
const SHARDS_OF_A_THREAD: usize = 64;

impl<V: Clone + Default + Send + Sync> VolumeMap<V> {
    /// As [`Self::insert`] for each in turn.
    pub fn insert_all<'a>(&mut self, rows: impl Iterator<Item = (VolumeId, &'a V)>)
    where
        V: 'a,
    {
        let mut by_shard = vec![Vec::new(); self.shards.len()];
        rows.for_each(|row| by_shard[self.shard_of(row.0)].push(row));
        map_in_parallel(&mut self.shards, |number, shard| {
            by_shard[number].iter().for_each(|&(volume, value)| shard.insert(volume, value.clone()))
        });
        self.len = self.shards.iter().map(Shard::len).sum();
        let wanted = self.len.div_ceil(SHARD_ROWS.get());
        while self.shards.len() < wanted {
            let (first, half) = (self.shards.len(), 1 << self.shards.len().ilog2());
            let sources = &mut self.shards[first - half..half.min(wanted - half)];
            let new = map_in_parallel(sources, |at, source| split_off(source, first + at));
            self.shards.extend(new);
        }
    }
}

pub(crate) fn threads_for_shards(shards: usize) -> usize {
    threads_for_records(shards.saturating_mul(SHARD_ROWS.usual))
}

fn map_in_parallel<T: Send, R: Send>(
    shards: &mut [T],
    work: impl Fn(usize, &mut T) -> R + Sync,
) -> Vec<R> {
    let size = shards.len().div_ceil(threads_for_shards(shards.len())).max(SHARDS_OF_A_THREAD);
    let work_on = |first: usize, share: &mut [T]| -> Vec<R> {
        (first..).zip(share).map(|(number, shard)| work(number, shard)).collect()
    };
    if shards.len() <= size {
        return work_on(0, shards);
    }
    std::thread::scope(|scope| {
        let shares = (0..).step_by(size).zip(shards.chunks_mut(size));
        let threads: Vec<_> =
            shares.map(|(first, share)| scope.spawn(move || work_on(first, share))).collect();
        threads.into_iter().flat_map(|it| it.join().expect("a panic ends the process")).collect()
    })
}
