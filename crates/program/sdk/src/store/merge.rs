//! Applies many entries to a table in one pass over its pages, as a boot does with a log.
//! One at a time, each would wait on a dozen cache misses.

use super::page::{Lead, PAGE_BYTES, StorePage, lead_of};
use super::table::MemoryTable;
use crate::format::entry::{Entries, KeyChange, overlay};
use crate::wiped::Wiped;
use std::cmp::Reverse;

/// How much of a merge is gathered before it is cut into pages.
const RUN_BYTES: usize = 16 * PAGE_BYTES;
/// A pass goes over about this many keys in the time that one entry takes to apply alone.
const KEYS_A_SEARCH: usize = 32;
/// What a vector costs beside its contents, with the allocator's share.
const VECTOR_BYTES: usize = 48;

/// Entries that the store does not show yet, oldest first.
#[derive(Default)]
pub(crate) struct Unmerged {
    records: Vec<Wiped>,
    entries: usize,
    memory: usize,
}

/// Where an entry is. Many are sorted at once, so it is kept small.
#[derive(Clone, Copy)]
struct EntryPlace {
    lead: Lead,
    record: u32,
    offset: u32,
}

impl Unmerged {
    /// The bytes that it takes while it is merged.
    pub fn memory(&self) -> usize {
        self.memory
    }

    /// Takes entries until its memory reaches `limit`, and returns the rest.
    pub fn add_within<'a>(&mut self, limit: usize, record: &'a [u8]) -> &'a [u8] {
        let mut entries = Entries(record);
        self.memory += VECTOR_BYTES;
        while self.memory < limit {
            let Some(entry) = entries.next() else {
                self.records.push(Wiped(record.to_vec()));
                return &[];
            };
            self.entries += 1;
            self.memory += entry.encoded_len() + size_of::<EntryPlace>();
        }
        self.records.push(Wiped(record[..record.len() - entries.0.len()].to_vec()));
        entries.0
    }

    fn entry(&self, place: &EntryPlace) -> KeyChange<'_> {
        let bytes = &self.records[place.record as usize][place.offset as usize..];
        Entries(bytes).next().expect("a place is that of an entry")
    }

    /// The last entry for each key, in the order of the keys.
    fn sorted(&self) -> Vec<EntryPlace> {
        let mut places = Vec::with_capacity(self.entries);
        for (record, bytes) in (0..).zip(&self.records) {
            let mut offset = 0;
            for entry in Entries(bytes) {
                places.push(EntryPlace { lead: lead_of(entry.key), record, offset });
                offset += entry.encoded_len() as u32;
            }
        }
        let newest_first = |it: &EntryPlace| (self.entry(it).key, Reverse((it.record, it.offset)));
        places.sort_unstable_by(|a, b| {
            a.lead.cmp(&b.lead).then_with(|| newest_first(a).cmp(&newest_first(b)))
        });
        places.dedup_by(|a, b| a.lead == b.lead && self.entry(a).key == self.entry(b).key);
        places
    }

    pub(super) fn merge_into_table(self, table: &mut MemoryTable, keeps_deletions: bool) {
        let places = self.sorted();
        if places.len() <= table.entries / KEYS_A_SEARCH {
            return places.iter().for_each(|place| table.apply(self.entry(place), keeps_deletions));
        }
        let most = table.entries + places.len();
        let empty =
            if keeps_deletions { MemoryTable::with_a_filter(most) } else { Default::default() };
        let mut pages = std::mem::replace(table, empty).pages.into_pages().peekable();
        let (mut rest, mut run) = (&places[..], Wiped::default());
        while !rest.is_empty() || pages.peek().is_some() {
            let (mut page, next) = (pages.next(), pages.peek());
            let is_later = |place: &EntryPlace| {
                next.is_some_and(|next| next.starts_by(place.lead, self.entry(place).key))
            };
            let own;
            (own, rest) = rest.split_at(rest.iter().position(is_later).unwrap_or(rest.len()));
            let changes = own.iter().map(|place| self.entry(place));
            let stays = |page: &mut StorePage| {
                let is_unchanged = changes.clone().next().is_none_or(|it| page.ends_before(it.key));
                is_unchanged && page.bytes().len() > PAGE_BYTES / 2
            };
            if let Some(page) = page.take_if(stays) {
                table.take_run(&mut run);
                table.append(page);
            }
            let merged = overlay(page.iter().flat_map(StorePage::entries), changes);
            for entry in merged.filter(|entry| keeps_deletions || entry.value.is_some()) {
                entry.append_to(&mut run);
                if run.len() >= RUN_BYTES {
                    table.take_run(&mut run);
                }
            }
        }
        table.restore(&run);
    }
}

impl MemoryTable {
    fn take_run(&mut self, run: &mut Wiped) {
        self.restore(run);
        run.fill(0);
        run.clear();
    }
}
