//! A volume's keys and values, in *layers*, of which the newest that has a key hides the others.
//!
//! Writes go to the *table*, in memory. A small volume has nothing else. A large one *freezes* its table now
//! and then, and *spills* the frozen one to a run of [segments](crate::segment).

mod key_filter;
mod merge;
mod page;
mod page_list;
mod table;
#[cfg(test)]
mod tests;
mod usage;

pub(crate) use merge::Unmerged;
pub(crate) use page::StorePage;
pub(crate) use table::MemoryTable;

use crate::format::Keys;
use crate::format::entry::KeyChange;
use crate::segment::{
    BuiltSegment, JobId, KeyBounds, MergedCursor, ReadFailure, RetiredSegment, Runs, SegmentJob,
    SegmentReader, SegmentSizes, SortedPage, TableSize,
};
use tallyguard_layout::FileName;

/// A clone is a snapshot, and takes constant time.
#[derive(Clone, Default)]
pub(crate) struct Store {
    table: MemoryTable,
    /// Newest first.
    frozen: Vec<MemoryTable>,
    runs: Runs,
}

/// What a step of a spill or a merge has left over.
pub(crate) struct Landed {
    pub retired: Vec<RetiredSegment>,
    /// The oldest frozen table, if the runs now have all of it. It takes long to wipe.
    pub spilled: Option<MemoryTable>,
}

/// The table alone.
impl Store {
    pub fn keys(&self) -> usize {
        self.table.entries - self.table.deletions
    }

    /// With its deletions.
    pub fn table_entries(&self) -> usize {
        self.table.entries
    }

    /// The sum of its keys and values.
    pub fn live_bytes(&self) -> usize {
        self.table.live_bytes()
    }

    /// What its entries take in a checkpoint.
    pub fn encoded_bytes(&self) -> usize {
        self.table.encoded_bytes
    }

    pub fn table_size(&self) -> TableSize {
        self.table.size()
    }

    /// The pages that can hold a key from `start` on.
    pub fn pages_from(&self, start: &[u8]) -> impl Iterator<Item = &StorePage> + Clone + use<'_> {
        self.table.pages.iter_from(self.table.page_for(start))
    }

    pub fn apply(&mut self, entry: KeyChange<'_>) {
        self.table.apply(entry, self.runs.is_layered());
    }

    /// The pages as they are now. Later writes copy a page before they change it.
    pub fn snapshot(&self) -> Vec<StorePage> {
        self.table.pages.iter_from(0).cloned().collect()
    }

    /// Adds a run of a snapshot's entries, all after those already here.
    pub fn restore(&mut self, run: &[u8]) {
        self.table.restore(run);
    }
}

impl Unmerged {
    pub fn merge_into(self, store: &mut Store) {
        self.merge_into_table(&mut store.table, store.runs.is_layered());
    }
}

/// Reading all the layers.
impl Store {
    fn tables(&self) -> impl Iterator<Item = &MemoryTable> {
        std::iter::once(&self.table).chain(&self.frozen)
    }

    /// The value of `key`, as far as memory can tell. None if only the runs know.
    pub fn peek(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let held = self.tables().find_map(|table| table.peek(key));
        held.or_else(|| (!self.runs.is_layered()).then_some(None))
    }

    pub fn find_in_tables(&self, key: &[u8]) -> Option<SortedPage> {
        self.tables().find_map(|table| table.find(key))
    }

    /// What holds the newest entry for `key`, from that entry on. The entry may be a deletion.
    pub fn find(
        &self,
        reader: SegmentReader,
        key: &[u8],
    ) -> Result<Option<SortedPage>, ReadFailure> {
        match self.find_in_tables(key) {
            None => self.runs.find(reader, key),
            held => Ok(held),
        }
    }

    /// Gives `found` the place of each key, in any order, with what [`Self::find`] would give.
    pub fn find_many(
        &self,
        reader: SegmentReader,
        keys: &[&[u8]],
        found: &mut dyn FnMut(usize, Option<SortedPage>),
    ) -> Result<(), ReadFailure> {
        let mut wanted = Vec::new();
        for (at, key) in keys.iter().enumerate() {
            match self.find_in_tables(key) {
                None => wanted.push(at),
                held => found(at, held),
            }
        }
        self.runs.find_many(reader, keys, wanted, found)
    }

    /// It keeps the layers as they are now.
    pub fn cursor(&self, bounds: KeyBounds) -> MergedCursor {
        MergedCursor::new(self.tables().map(MemoryTable::walk).chain(self.runs.walks()), bounds)
    }

    /// Unlike [`Self::usage`], it is never too small.
    pub fn most_bytes(&self) -> usize {
        self.runs.stored_bytes() as usize
            + self.tables().map(MemoryTable::live_bytes).sum::<usize>()
    }
}

/// Spills and merges. Neither changes any key's value.
impl Store {
    pub fn runs(&self) -> &Runs {
        &self.runs
    }

    pub fn frozen_tables(&self) -> usize {
        self.frozen.len()
    }

    pub fn frozen_sizes(&self) -> impl Iterator<Item = TableSize> {
        self.frozen.iter().map(MemoryTable::size)
    }

    pub fn frozen_bytes(&self) -> usize {
        self.frozen.iter().map(|table| table.encoded_bytes).sum()
    }

    /// Starts an empty table. From now on deletions are kept, so the next record must have the list of runs.
    pub fn freeze(&mut self) {
        let next = MemoryTable::with_a_filter(self.table.entries);
        self.frozen.insert(0, std::mem::replace(&mut self.table, next));
        self.runs.become_layered();
    }

    /// The next step of the oldest frozen table's spill, unless one is out. It may make `file`.
    pub fn next_spill(
        &mut self,
        keys: &Keys,
        file: FileName,
        sizes: SegmentSizes,
    ) -> Option<SegmentJob> {
        let table = self.frozen.last()?;
        self.runs.next_spill((table.walk(), table.encoded_bytes), keys, file, sizes)
    }

    /// The next step of the merge that has waited longest, among those of up to `largest` bytes. It may make `file`.
    pub fn next_merge(
        &mut self,
        keys: &Keys,
        file: FileName,
        sizes: SegmentSizes,
        largest: u64,
    ) -> Option<SegmentJob> {
        self.runs.next_merge(keys, file, sizes, largest)
    }

    /// Takes a step's result, once its file is synced.
    pub fn land(&mut self, built: BuiltSegment) -> Landed {
        let (retired, has_spilled) = self.runs.land(built);
        Landed { retired, spilled: self.frozen.pop_if(|_| has_spilled) }
    }

    /// See [`Runs::give_up`].
    pub fn give_up(&mut self, job: JobId, damaged: Option<FileName>) {
        self.runs.give_up(job, damaged);
    }

    pub fn forget_damage(&mut self) {
        self.runs.forget_damage();
    }

    /// See [`Runs::merge_afresh`].
    pub fn merge_afresh(&mut self) -> bool {
        self.runs.merge_afresh()
    }

    /// Has all the runs merged into one, whether or not that is due.
    pub fn compact(&mut self, sizes: SegmentSizes) {
        self.runs.compact(sizes);
    }

    /// For a boot, before it applies the entries of the record that has this list. No step may be out.
    pub fn set_runs(&mut self, runs: Runs) {
        self.runs = runs;
    }
}
