//! The joiner's side of a snapshot that it builds from the records on its old disk.

use crate::message::{SnapshotHints, SnapshotId, SnapshotOutline, SnapshotPatch, WINDOW};
use crate::patches::{CachedPart, SnapshotTask, Work};
use crate::state::{Row, State};
use crate::volume_map::{Shard, VolumeMap, threads_for_shards};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Size;

/// If every record differs, a patch is about 2 MB.
const PART_SHARDS: Size = Size { usual: 32, shrunk: 1 };

pub(super) struct CachedSnapshot {
    pub name: SnapshotId,
    pub leader: MemberId,
    rest: Box<State>,
    total: usize,
    /// The first shard that no part has yet covered.
    next: usize,
    /// The first shards of the parts that are begun and not finished. A transfer can start again
    /// under the same name, and the tasks of the first may then still report.
    open: BTreeSet<usize>,
    /// The parts that wait for their patch, and those that are finished, by their first shards.
    asked: BTreeMap<usize, CachedPart>,
    finished: BTreeMap<usize, Vec<Shard<Row>>>,
}

impl CachedSnapshot {
    /// `sent` has the shards that came before the leader knew of the cache.
    pub fn new(leader: MemberId, outline: SnapshotOutline, sent: Vec<Shard<Row>>) -> Self {
        let SnapshotOutline { name, shards: total, rest, .. } = outline;
        let (next, finished) = (sent.len(), BTreeMap::from([(0, sent)]));
        Self {
            name,
            leader,
            rest,
            total,
            next,
            open: BTreeSet::new(),
            asked: BTreeMap::new(),
            finished,
        }
    }

    /// Begins another part, if the window has room.
    pub fn next_task(&mut self, cache: &mut VolumeMap<Row>) -> Option<SnapshotTask> {
        let window = WINDOW.get().min(threads_for_shards(self.total));
        if self.next >= self.total || self.open.len() >= window {
            return None;
        }
        let numbers = self.part_from(self.next);
        self.next = numbers.end;
        self.open.insert(numbers.start);
        let sources = numbers.clone().map(|number| cache.take_shard(number, self.total)).collect();
        let part = CachedPart { numbers, total: self.total, sources, buckets: <_>::default() };
        Some(SnapshotTask(Work::Hash { name: self.name, part }))
    }

    pub fn await_patch(&mut self, part: CachedPart) {
        if self.is_open(&part.numbers) {
            self.asked.insert(part.numbers.start, part);
        }
    }

    pub fn receive(&mut self, patch: SnapshotPatch) -> Option<SnapshotTask> {
        let part = self.asked.remove(&patch.first)?;
        Some(SnapshotTask(Work::Patch { part, patch }))
    }

    /// For a part whose hints misled the leader. A patch that arrives twice cannot pass for the
    /// answer, since its hash covers records that this part no longer has.
    pub fn ask_for_whole(&mut self, numbers: Range<usize>) -> SnapshotHints {
        let (sources, buckets) = Default::default();
        self.await_patch(CachedPart {
            numbers: numbers.clone(),
            total: self.total,
            sources,
            buckets,
        });
        SnapshotHints { name: self.name, numbers, hints: Vec::new() }
    }

    /// The cache gets the new shards in place of those that were taken, in case this transfer fails.
    pub fn finish_part(
        &mut self,
        first: usize,
        total: usize,
        shards: Vec<Shard<Row>>,
        cache: &mut VolumeMap<Row>,
    ) {
        // Another member's snapshot of the same name may have had other shards.
        if total != self.total || !self.is_open(&(first..first + shards.len())) {
            return;
        }
        self.open.remove(&first);
        (first..)
            .zip(&shards)
            .for_each(|(number, it)| drop(cache.replace_shard(number, total, it.clone())));
        self.finished.insert(first, shards);
    }

    fn is_open(&self, numbers: &Range<usize>) -> bool {
        self.open.contains(&numbers.start) && *numbers == self.part_from(numbers.start)
    }

    fn part_from(&self, first: usize) -> Range<usize> {
        first..self.total.min(first + PART_SHARDS.get())
    }

    pub fn is_whole(&self) -> bool {
        self.next >= self.total && self.open.is_empty()
    }

    pub fn into_state(mut self) -> Option<Box<State>> {
        self.rest.rows = VolumeMap::from_shards(self.finished.into_values().flatten().collect())?;
        Some(self.rest)
    }
}
