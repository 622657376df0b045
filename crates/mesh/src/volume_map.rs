//! A map from volumes that grows in small steps, and that a snapshot copies almost nothing of.

use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;

/// The mean size of a shard, and so of what one change can cost in copying or rehashing.
const SHARD_ROWS: usize = 160;

/// Ids are hashes of names that the owner signed, so the hasher needs no secret. A fixed one also
/// lets a simulation replay.
type Shard<V> = HashMap<VolumeId, V, foldhash::fast::FixedState>;

/// Linear hashing over shards. A clone shares its shards, and a change copies the one it touches.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct VolumeMap<V> {
    shards: Vec<Arc<Shard<V>>>,
    len: usize,
}

impl<V> Default for VolumeMap<V> {
    fn default() -> Self {
        Self { shards: vec![Arc::default()], len: 0 }
    }
}

impl<V: Clone> VolumeMap<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, volume: VolumeId) -> Option<&V> {
        self.shards[self.shard_of(volume)].get(&volume)
    }

    pub fn get_mut(&mut self, volume: VolumeId) -> Option<&mut V> {
        self.shard_mut(volume).get_mut(&volume)
    }

    pub fn insert(&mut self, volume: VolumeId, value: V) {
        self.len += usize::from(self.shard_mut(volume).insert(volume, value).is_none());
        if self.len > self.shards.len() * SHARD_ROWS {
            self.split();
        }
    }

    pub fn remove(&mut self, volume: VolumeId) {
        let shard = self.shard_mut(volume);
        let removed = shard.remove(&volume).is_some();
        if shard.len() < shard.capacity() / 4 {
            shard.shrink_to_fit();
        }
        self.len -= usize::from(removed);
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, &V)> {
        (0..self.shard_count()).flat_map(|number| self.shard(number))
    }

    pub fn shard_count(&self) -> usize {
        self.shards.len()
    }

    pub fn shard(&self, number: usize) -> impl Iterator<Item = (VolumeId, &V)> {
        self.shards[number].iter().map(|(&volume, value)| (volume, value))
    }

    fn shard_of(&self, volume: VolumeId) -> usize {
        shard_among(self.shards.len(), volume)
    }

    fn shard_mut(&mut self, volume: VolumeId) -> &mut Shard<V> {
        let number = self.shard_of(volume);
        Arc::make_mut(&mut self.shards[number])
    }

    /// Adds a shard, which takes about half of the volumes of one other.
    fn split(&mut self) {
        let new = self.shards.len();
        let source = Arc::make_mut(&mut self.shards[new - (1 << new.ilog2())]);
        let moved = source.extract_if(|&volume, _| shard_among(new + 1, volume) == new).collect();
        source.shrink_to_fit();
        self.shards.push(Arc::new(moved));
    }
}

fn shard_among(shards: usize, volume: VolumeId) -> usize {
    let mask = shards.next_power_of_two() - 1;
    let number = u128::from_le_bytes(volume.0) as usize & mask;
    if number < shards { number } else { number & (mask >> 1) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::Lineage;

    fn volume(number: usize) -> VolumeId {
        VolumeId::new(Lineage([0; 32]), &number.to_string())
    }

    #[test]
    fn it_finds_every_volume_as_it_grows_and_leaves_its_clones_alone() {
        let mut map = VolumeMap::default();
        (0..1000).for_each(|number| map.insert(volume(number), number));
        let snapshot = map.clone();
        (500..10_000).for_each(|number| map.insert(volume(number), number + 1));
        (0..100).for_each(|number| map.remove(volume(number)));

        assert_eq!((map.len(), map.iter().count()), (9900, 9900));
        for number in 0..10_000 {
            let expected = (number >= 100).then_some(number + usize::from(number >= 500));
            assert_eq!(map.get(volume(number)).copied(), expected);
            assert_eq!(snapshot.get(volume(number)).copied(), (number < 1000).then_some(number));
        }
        let largest = (0..map.shard_count()).map(|number| map.shard(number).count()).max();
        assert!(largest < Some(3 * SHARD_ROWS));
    }
}
