//! A small hash table whose rows lie side by side, and which clones share.
//!
//! A lookup reads one line of the index and then the row. Unlike a library's table, it lets a
//! caller fetch each of those for many volumes at once.

use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;

/// An entry of the index is a row's position above these bits of its hash.
const TAG_BITS: u32 = 8;
const EMPTY: u32 = u32::MAX;

#[derive(Debug, Clone)]
pub(super) struct Table<V> {
    /// Probed linearly. Its length is a power of two, and at least half of it is empty.
    index: Arc<[u32]>,
    /// Those from `len` on are spare, and there is at least one.
    rows: Arc<[KeyedValue<V>]>,
    len: usize,
}

type KeyedValue<V> = (VolumeId, V);

/// An id is already the hash of a name that the operator signed. Its other half picks the shard.
fn hash(volume: VolumeId) -> usize {
    (u128::from_le_bytes(volume.0) >> 64) as usize
}

fn tag(volume: VolumeId) -> u8 {
    volume.0[15]
}

fn add_to_index(index: &mut [u32], volume: VolumeId, position: usize) {
    let (mut at, mask) = (hash(volume), index.len() - 1);
    while index[at & mask] != EMPTY {
        at = at.wrapping_add(1);
    }
    index[at & mask] = (position as u32) << TAG_BITS | u32::from(tag(volume));
}

/// Up to a quarter more. There are few sizes, so that a table can use what another has outgrown.
fn room_for(rows: usize) -> usize {
    (rows + 2).next_multiple_of((rows.next_power_of_two() / 8).max(2))
}

impl<V: Default> Table<V> {
    /// No volume is in `rows` twice.
    pub fn new(rows: impl ExactSizeIterator<Item = (VolumeId, V)>) -> Self {
        let (len, mut rows) = (rows.len(), rows.fuse());
        let spare = || (VolumeId([0; 16]), V::default());
        let rows: Arc<[_]> =
            (0..room_for(len)).map(|_| rows.next().unwrap_or_else(spare)).collect();
        let mut index = vec![EMPTY; (2 * rows.len()).next_power_of_two()];
        (0..len).for_each(|position| add_to_index(&mut index, rows[position].0, position));
        Self { index: index.into(), rows, len }
    }
}

impl<V> Table<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn get(&self, volume: VolumeId) -> Option<&V> {
        self.position(volume).map(|at| &self.rows[at].1)
    }

    /// None too if the table is shared.
    #[inline]
    pub fn get_mut(&mut self, volume: VolumeId) -> Option<&mut V> {
        let at = self.position(volume)?;
        Some(&mut Arc::get_mut(&mut self.rows)?[at].1)
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, &V)> {
        self.rows[..self.len].iter().map(|(volume, value)| (*volume, value))
    }

    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.rows) > 1
    }

    /// Reads what a lookup or a write reads first. The result means nothing.
    #[inline]
    pub fn touch_index(&self, volume: VolumeId) -> usize {
        self.index[hash(volume) & (self.index.len() - 1)] as usize ^ Arc::strong_count(&self.rows)
    }

    /// Reads what a clone changes. The result means nothing.
    pub fn touch_counts(&self) -> usize {
        Arc::strong_count(&self.index) ^ Arc::strong_count(&self.rows)
    }

    /// Reads no row, so it may give another volume's.
    #[inline]
    pub fn guess(&self, volume: VolumeId) -> &KeyedValue<V> {
        &self.rows[self.find(volume, |_| true).unwrap_or(0)]
    }

    #[inline]
    fn position(&self, volume: VolumeId) -> Option<usize> {
        self.find(volume, |at| self.rows[at].0 == volume)
    }

    #[inline]
    fn find(&self, volume: VolumeId, is_its_row: impl Fn(usize) -> bool) -> Option<usize> {
        let mut at = hash(volume);
        loop {
            let entry = self.index[at & (self.index.len() - 1)];
            let position = (entry >> TAG_BITS) as usize;
            if entry == EMPTY {
                return None;
            } else if entry as u8 == tag(volume) && is_its_row(position) {
                return Some(position);
            }
            at = at.wrapping_add(1);
        }
    }
}

/// These copy the table if it is shared.
impl<V: Clone + Default> Table<V> {
    pub fn insert(&mut self, volume: VolumeId, value: V) {
        let at = self.position(volume).unwrap_or_else(|| {
            if self.len + 1 == self.rows.len() {
                *self = Self::new(self.take_rows());
            }
            add_to_index(Arc::make_mut(&mut self.index), volume, self.len);
            self.len += 1;
            self.len - 1
        });
        Arc::make_mut(&mut self.rows)[at] = (volume, value);
    }

    /// Copies only the rows. The index changes too seldom to be worth a copy.
    pub fn unshare(&mut self) {
        Arc::make_mut(&mut self.rows);
    }

    /// The table is of no use afterwards.
    pub fn take_rows(&mut self) -> impl ExactSizeIterator<Item = (VolumeId, V)> {
        let rows = Arc::make_mut(&mut self.rows)[..self.len].iter_mut();
        rows.map(|(volume, value)| (*volume, std::mem::take(value)))
    }
}
