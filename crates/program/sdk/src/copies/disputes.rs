//! After a recovery, a boot hears out the stores that it does not need.
//!
//! One zone's word cannot stop a boot, or a hostile zone could stop them all. But a log that opens with the volume's
//! key cannot be forged. So the boot waits a little for every store, and fetches the log or header that a frozen one names.

use super::boot_files::CheckedFiles;
use super::links::{GroupLinks, LinkUse, StoreLinkId};
use super::range::RangeRead;
use crate::disk::FileName;
use bytes::Bytes;
use std::collections::BTreeMap;
use tallyguard_layout::Listed;

/// Two seconds.
const PATIENCE_TICKS: u64 = 8;
/// A log that is arriving earns one more tick for each this many bytes.
const BYTES_A_TICK: u64 = 1 << 20;
/// The proof is in the first records past the head, and no record is much longer.
const MOST_BYTES: u64 = 80 << 20;

#[derive(Default)]
pub(super) struct Disputes {
    /// By store. Each has one say.
    logs: BTreeMap<u8, (Listed, Option<RangeRead>)>,
    /// Those in which the boot has waited for nothing else.
    ticks: u64,
    is_awaited: bool,
}

impl Disputes {
    pub fn note(&mut self, store: u8, log: Listed) {
        if !log.file.is_segment() {
            self.logs.entry(store).or_insert((log, None));
        }
    }

    pub fn link_down(&mut self, link: StoreLinkId) {
        let read = self.logs.get_mut(&link.store).map(|it| &mut it.1);
        read.and_then(|read| read.take_if(|it| !it.has_ended()));
    }

    pub fn hear_bytes(
        &mut self,
        link: StoreLinkId,
        id: u64,
        bytes: &mut Bytes,
        links: &mut GroupLinks,
    ) {
        let read = self.logs.get_mut(&link.store).and_then(|it| it.1.as_mut());
        read.into_iter().filter(|it| it.link == link).for_each(|it| it.hear(id, bytes, links));
    }

    /// Returns whether the boot is waiting for this alone.
    pub fn tick(&mut self) -> bool {
        self.ticks += u64::from(self.is_awaited);
        self.is_awaited
    }

    /// The boot lacks something else again.
    pub fn pause(&mut self) {
        self.is_awaited = false;
    }

    /// Call it once `files` are whole. Gives the start of each log, when no more of any is to be waited for.
    pub fn hear_out(
        &mut self,
        have_all_spoken: bool,
        files: &CheckedFiles,
        links: &mut GroupLinks,
    ) -> Option<Vec<(FileName, Vec<u8>)>> {
        self.is_awaited = true;
        for (&store, (log, read)) in self.logs.iter_mut().filter(|it| it.1.1.is_none()) {
            let rest = files.range_of(*log);
            let rest = rest.start..rest.end.min(rest.start + MOST_BYTES);
            let link = links.link(store, LinkUse::Main);
            *read = link.map(|link| RangeRead::start(link, log.file, rest, links));
        }
        let reads = || self.logs.values().map(|it| it.1.as_ref());
        let fetched = reads().flatten().map(|it| it.so_far().len() as u64).max().unwrap_or(0);
        let is_late = self.ticks > PATIENCE_TICKS + fetched / BYTES_A_TICK;
        let is_done = have_all_spoken && reads().all(|it| it.is_some_and(RangeRead::has_ended));
        let start = |(log, read): &(Listed, Option<RangeRead>)| {
            Some((log.file, [files.start_of(*log), read.as_ref()?.so_far()].concat()))
        };
        (is_done || is_late).then(|| self.logs.values().filter_map(start).collect())
    }
}
