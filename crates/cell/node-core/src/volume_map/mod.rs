//! A map from volumes in which no step takes long, however large it is: not growing, not taking a
//! snapshot, and not changing it while a snapshot is in use.

mod bulk;
mod shard;
mod table;
#[cfg(test)]
mod tests;

pub(crate) use bulk::threads_for_shards;
pub(crate) use shard::Shard;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::hint::black_box;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::Size;

/// The mean size of a shard, and so of what one change can cost in copying or rehashing.
const SHARD_ROWS: Size = Size { usual: 512, shrunk: 1 };
const SHARDS_AT_ONCE: usize = 256;
/// More than the misses that a processor keeps under way.
const PREFETCHED_AT_ONCE: usize = 64;
/// The most rows that one call merges from layers, which takes about a third of a millisecond.
const SETTLE_ROWS: Size = Size { usual: 1024, shrunk: 1 };

/// Linear hashing over shards, which the low bits of an id pick. A clone shares its shards.
pub(crate) struct VolumeMap<V> {
    shards: Vec<Shard<V>>,
    len: usize,
    /// The shard that [`Self::settle_some`] looks at next.
    next_to_settle: usize,
}

impl<V: Clone> Clone for VolumeMap<V> {
    /// Counting a reference waits for memory, and only plain reads overlap their waits.
    fn clone(&self) -> Self {
        let mut shards = Vec::with_capacity(self.shards.len());
        for some in self.shards.chunks(SHARDS_AT_ONCE) {
            black_box(some.iter().fold(0, |seen, shard| seen ^ shard.base().touch_counts()));
            shards.extend_from_slice(some);
        }
        Self { shards, ..*self }
    }
}

impl<V: Clone + std::fmt::Debug> std::fmt::Debug for VolumeMap<V> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

impl<V: Default> Default for VolumeMap<V> {
    fn default() -> Self {
        Self { shards: vec![Shard::new(Vec::new())], len: 0, next_to_settle: 0 }
    }
}

impl<V> VolumeMap<V> {
    /// Puts together all that [`Self::into_shards`] gave, which is at least one.
    pub fn from_shards(shards: Vec<Shard<V>>) -> Option<Self> {
        let len = shards.iter().map(Shard::len).sum();
        (!shards.is_empty()).then_some(Self { shards, len, next_to_settle: 0 })
    }

    pub fn into_shards(self) -> Vec<Shard<V>> {
        self.shards
    }

    pub fn shards(&self) -> &[Shard<V>] {
        &self.shards
    }

    /// What would be in shard `number` if this map had `total` shards, and perhaps more. It leaves
    /// the map if no other number needs it, so that it can be changed in place.
    pub fn take_shard(&mut self, number: usize, total: usize) -> Shard<V>
    where
        V: Clone + Default,
    {
        self.replace_shard(number, total, Shard::new(Vec::new())).unwrap_or_else(|| {
            self.shards[self.shard_of(VolumeId((number as u128).to_le_bytes()))].clone()
        })
    }

    /// Takes shard `number` from a map of `total` shards, if it covers the same ids in both.
    pub fn replace_shard(
        &mut self,
        number: usize,
        total: usize,
        shard: Shard<V>,
    ) -> Option<Shard<V>> {
        let stride = |shards: usize| {
            let whole = shards.next_power_of_two();
            if number | (whole / 2) < shards { whole } else { whole / 2 }
        };
        (number < self.shards.len() && stride(self.shards.len()) == stride(total)).then(|| {
            self.len = self.len - self.shards[number].len() + shard.len();
            std::mem::replace(&mut self.shards[number], shard)
        })
    }

    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, volume: VolumeId) -> Option<&V> {
        self.shards[self.shard_of(volume)].get(volume)
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, &V)> {
        self.shards.iter().flat_map(Shard::iter)
    }

    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    pub fn shard(&self, number: usize) -> impl Iterator<Item = (VolumeId, &V)> {
        self.shards[number].iter()
    }

    /// The first `limit` rows after `cursor`, in an order that depends only on the ids. So a cursor
    /// holds good on any member, however the map grows.
    pub fn after(&self, cursor: Option<VolumeId>, limit: usize) -> Vec<(VolumeId, &V)> {
        // With its bits reversed, the ids that share their low bits, and so a shard, are a range.
        let rank = |volume: VolumeId| u128::from_le_bytes(volume.0).reverse_bits();
        let span = u128::MAX >> self.shards.len().next_power_of_two().ilog2();
        let mut from = cursor.map_or(Some(0), |volume| rank(volume).checked_add(1));
        let mut page = Vec::new();
        while let Some(first) = from.filter(|_| page.len() < limit) {
            let (range, sorted) = (first..=first | span, page.len());
            let shard = self.shard(self.shard_of(VolumeId(first.reverse_bits().to_le_bytes())));
            page.extend(shard.filter(|&(volume, _)| range.contains(&rank(volume))));
            page[sorted..].sort_by_cached_key(|&(volume, _)| rank(volume));
            from = range.end().checked_add(1);
        }
        page.truncate(limit);
        page
    }

    /// Pulls these volumes' rows into the cache. In loops this short the processor overlaps the
    /// misses, which it cannot do amid other work.
    pub fn prefetch(&self, mut volumes: impl Iterator<Item = VolumeId>)
    where
        V: Clone,
    {
        let table = |volume| (self.shards[self.shard_of(volume)].base(), volume);
        while let Some(first) = volumes.next() {
            let mut tables = [table(first); PREFETCHED_AT_ONCE];
            let others = tables[1..].iter_mut().zip(&mut volumes);
            let count = others.fold(1, |count, (place, volume)| {
                *place = table(volume);
                count + 1
            });
            let tables = &tables[..count];
            black_box(tables.iter().fold(0, |seen, (table, it)| seen ^ table.touch_index(*it)));
            let mut rows = [tables[0].0.guess(first); PREFETCHED_AT_ONCE];
            rows.iter_mut().zip(tables).for_each(|(row, (table, it))| *row = table.guess(*it));
            black_box(rows[..count].iter().fold(0, |seen, (volume, _)| seen ^ volume.0[0]));
            // A row spans two or three lines, and only a copy reads them all.
            rows[..count].iter().for_each(|&row| drop(black_box(row.clone())));
        }
    }

    fn shard_of(&self, volume: VolumeId) -> usize {
        shard_among(self.shards.len(), volume)
    }
}

impl<V: Clone + Default> VolumeMap<V> {
    pub fn insert(&mut self, volume: VolumeId, value: V) {
        let number = self.shard_of(volume);
        match self.shards[number].get_in_place(volume) {
            Some(held) => *held = value,
            None => self.insert_slowly(number, volume, value),
        }
    }

    /// Keeps the value that the volume has, if any, unless `is_outdated` says so of it.
    ///
    /// It copies a shard that a snapshot shares. If each shard is written again and again, that
    /// costs far less than a layer.
    #[inline]
    pub fn insert_in_place_if(
        &mut self,
        volume: VolumeId,
        value: V,
        is_outdated: impl Fn(&V) -> bool,
    ) {
        let number = self.shard_of(volume);
        if let Some(held) = self.shards[number].get_in_place(volume) {
            if is_outdated(held) {
                *held = value;
            }
        } else if self.shards[number].get(volume).is_none_or(is_outdated) {
            self.shards[number].unshare();
            self.insert_slowly(number, volume, value);
        }
    }

    #[inline(never)]
    fn insert_slowly(&mut self, number: usize, volume: VolumeId, value: V) {
        self.change_shard(number, |shard| shard.insert(volume, value));
        if self.len > self.shards.len() * SHARD_ROWS.get() {
            self.split();
        }
    }

    pub fn remove_from_shard(&mut self, number: usize, is_removed: impl Fn(VolumeId, &V) -> bool) {
        if !self.shard(number).any(|(volume, value)| is_removed(volume, value)) {
            return;
        }
        let remove = |rows: &mut Vec<_>| rows.retain(|(volume, value)| !is_removed(*volume, value));
        self.change_shard(number, |shard| shard.rebuild(remove));
    }

    /// Merges a few of the layers that snapshots have left. They double the cost of a lookup, and
    /// writes merge them only in shards that are written often.
    pub fn settle_some(&mut self) {
        let mut budget = SETTLE_ROWS.get();
        for _ in 0..SHARDS_AT_ONCE.min(self.shards.len()) {
            let number = self.next_to_settle % self.shards.len();
            while budget > 0
                && let merged @ 1.. = self.shards[number].merge_some(budget)
            {
                budget = budget.saturating_sub(merged);
            }
            if budget == 0 {
                return;
            }
            self.next_to_settle = number + 1;
        }
    }

    pub fn change_all(&mut self, change: impl Fn(&mut V)) {
        for shard in &mut self.shards {
            shard.rebuild(|rows| rows.iter_mut().for_each(|(_, value)| change(value)));
        }
    }

    fn change_shard(&mut self, number: usize, change: impl FnOnce(&mut Shard<V>)) {
        self.len -= self.shards[number].len();
        change(&mut self.shards[number]);
        self.len += self.shards[number].len();
    }

    /// Adds a shard, which takes about half of the volumes of one other.
    fn split(&mut self) {
        let new = self.shards.len();
        let shard = split_off(&mut self.shards[new - (1 << new.ilog2())], new);
        self.shards.push(shard);
    }
}

fn split_off<V: Clone + Default>(source: &mut Shard<V>, new: usize) -> Shard<V> {
    let moves = |(volume, _): &mut (VolumeId, V)| shard_among(new + 1, *volume) == new;
    Shard::new(source.rebuild(|rows| rows.extract_if(.., moves).collect()))
}

#[inline]
pub(crate) fn shard_among(shards: usize, volume: VolumeId) -> usize {
    let mask = shards.next_power_of_two() - 1;
    let number = u128::from_le_bytes(volume.0) as usize & mask;
    if number < shards { number } else { number & (mask >> 1) }
}

impl<V: Serialize> Serialize for VolumeMap<V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.shards.serialize(to)
    }
}

impl<'de, V: Deserialize<'de> + Default> Deserialize<'de> for VolumeMap<V> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_shards(Vec::deserialize(from)?).ok_or_else(|| D::Error::custom("no shard"))
    }
}
