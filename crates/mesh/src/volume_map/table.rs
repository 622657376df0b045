//! A small hash table with linear probing, which clones share.
//!
//! A row's place follows from its id alone. So a lookup misses the cache once, where a library's
//! table misses it three times in a row, and the misses of many lookups can overlap.

use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;

#[derive(Debug, Clone)]
pub(super) struct Table<V> {
    /// At least one is empty.
    slots: Arc<[Option<(VolumeId, V)>]>,
    len: usize,
}

/// Tables come in few sizes, so that one can use the memory that another has outgrown.
fn slots_for(rows: usize) -> usize {
    let least = rows + rows / 4 + 1;
    let power = least.next_power_of_two().max(8);
    if least <= power / 4 * 3 { power / 4 * 3 } else { power }
}

/// An id is already the hash of a name that the owner signed. Its other half picks the shard.
fn home(volume: VolumeId, slots: usize) -> usize {
    (((u128::from_le_bytes(volume.0) >> 64) * slots as u128) >> 64) as usize
}

/// The slot that holds `volume`, or else the empty one where it belongs.
fn find<V>(slots: &[Option<(VolumeId, V)>], volume: VolumeId) -> usize {
    let mut at = home(volume, slots.len());
    while slots[at].as_ref().is_some_and(|(held, _)| *held != volume) {
        at = if at + 1 == slots.len() { 0 } else { at + 1 };
    }
    at
}

impl<V> Table<V> {
    pub fn new(rows: Vec<(VolumeId, V)>) -> Self {
        let mut table = Self::with_room_for(rows.len());
        table.fill(rows);
        table
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn get(&self, volume: VolumeId) -> Option<&V> {
        self.slots[find(&self.slots, volume)].as_ref().map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, &V)> {
        self.slots.iter().flatten().map(|(volume, value)| (*volume, value))
    }

    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.slots) > 1
    }

    /// Reads the memory that a lookup or a write will want. No branch depends on what it finds.
    pub fn touch(&self, volume: VolumeId) -> usize {
        let first = home(volume, self.slots.len()).min(self.slots.len() - 3);
        let held = self.slots[first..first + 3].iter().map(|slot| usize::from(slot.is_some()));
        held.sum::<usize>() + Arc::strong_count(&self.slots)
    }

    fn with_room_for(rows: usize) -> Self {
        Self { slots: (0..slots_for(rows)).map(|_| None).collect(), len: 0 }
    }

    fn fill(&mut self, rows: impl IntoIterator<Item = (VolumeId, V)>) {
        let slots = Arc::get_mut(&mut self.slots).expect("only an unshared table is changed");
        for (volume, value) in rows {
            self.len += usize::from(slots[find(slots, volume)].replace((volume, value)).is_none());
        }
    }
}

impl<V: Clone> Table<V> {
    /// The table must not be shared.
    pub fn insert(&mut self, volume: VolumeId, value: V) {
        if slots_for(self.len + 1) > self.slots.len() && self.get(volume).is_none() {
            let mut old = std::mem::replace(self, Self::with_room_for(self.len + 1));
            self.fill(old.take_rows());
        }
        self.fill([(volume, value)]);
    }

    /// Leaves the table empty. It copies the rows only if they are shared.
    pub fn take_rows(&mut self) -> impl Iterator<Item = (VolumeId, V)> {
        self.len = 0;
        Arc::make_mut(&mut self.slots).iter_mut().filter_map(Option::take)
    }
}
