//! A small hash table whose rows lie side by side, so that little memory is spare.

use hashbrown::HashTable;
use tallyguard_protocol::ids::VolumeId;

#[derive(Debug, Clone)]
pub(super) struct Table<V> {
    rows: Vec<(VolumeId, V)>,
    /// Each row's position.
    index: HashTable<u32>,
}

/// An id is already the hash of a name that the owner signed. Its other half picks the shard.
fn hash(volume: VolumeId) -> u64 {
    (u128::from_le_bytes(volume.0) >> 64) as u64
}

impl<V> Default for Table<V> {
    fn default() -> Self {
        Self { rows: Vec::new(), index: HashTable::new() }
    }
}

impl<V> Table<V> {
    /// No volume is in `rows` twice.
    pub fn new(mut rows: Vec<(VolumeId, V)>) -> Self {
        rows.shrink_to_fit();
        let mut index = HashTable::with_capacity(rows.len());
        for (at, &(volume, _)) in (0..).zip(&rows) {
            index.insert_unique(hash(volume), at, |&at| hash(rows[at as usize].0));
        }
        Self { rows, index }
    }

    pub fn rows(&self) -> &[(VolumeId, V)] {
        &self.rows
    }

    pub fn into_rows(self) -> Vec<(VolumeId, V)> {
        self.rows
    }

    pub fn get(&self, volume: VolumeId) -> Option<&V> {
        self.position(volume).map(|at| &self.rows[at].1)
    }

    /// Returns whether the volume is new here.
    pub fn insert(&mut self, volume: VolumeId, value: V) -> bool {
        if let Some(at) = self.position(volume) {
            self.rows[at].1 = value;
            return false;
        }
        let Self { rows, index } = self;
        if rows.len() == rows.capacity() {
            // Doubling would leave up to half of a cell's memory unused.
            rows.reserve_exact(rows.len() / 8 + 4);
        }
        index.insert_unique(hash(volume), rows.len() as u32, |&at| hash(rows[at as usize].0));
        rows.push((volume, value));
        true
    }

    pub fn pop(&mut self) -> Option<(VolumeId, V)> {
        let (row, last) = (self.rows.pop()?, self.rows.len() as u32);
        self.index.find_entry(hash(row.0), |&at| at == last).expect("rows are indexed").remove();
        Some(row)
    }

    /// Reads the index but no row, so it may give another volume's row.
    pub fn guess(&self, volume: VolumeId) -> Option<&(VolumeId, V)> {
        self.index.find(hash(volume), |_| true).map(|&at| &self.rows[at as usize])
    }

    fn position(&self, volume: VolumeId) -> Option<usize> {
        let found = self.index.find(hash(volume), |&at| self.rows[at as usize].0 == volume);
        found.map(|&at| at as usize)
    }
}
