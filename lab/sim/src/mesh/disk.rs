//! A node's log: what it has written, what of that is synced, and what a crash leaves.

use super::{NodeId, Place};
use crate::hard::Hard;
use crate::rng::{SeededRng, ms};
use crate::world::{World, log};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;
use tallyguard_node_core::{LogRecord, Node, RecordCache, RecordUpdate, ReplayedLog, ResumableLog};
use tallyguard_protocol::disk::DiskFault::Full;
use tallyguard_protocol::ids::MemberId;

/// A record, and the files of records as they were when it was written.
struct Written {
    record: LogRecord,
    record_files: Rc<Vec<LogRecord>>,
}

/// What a reader gets from a log that was `written` so: all from its last checkpoint on.
fn read<'a>(written: impl Iterator<Item = &'a Written>) -> impl Iterator<Item = LogRecord> {
    let written: Vec<_> = written.collect();
    let start = written.iter().rposition(|it| it.record.is_checkpoint());
    let pieces = start.map(|start| written[start].record_files.iter()).into_iter().flatten();
    pieces.chain(written.into_iter().skip(start.unwrap_or(0)).map(|it| &it.record)).cloned()
}

pub struct Log {
    pub member: MemberId,
    /// An end file says that its member stopped after this many records.
    pub ends_after: Option<usize>,
    /// Each with the time of its sync. What a checkpoint replaced is kept, as a backup would.
    synced: Vec<(Duration, Written)>,
    unsynced: VecDeque<(Option<u64>, Written)>,
    /// The pieces that the next checkpoint will rest on.
    record_files: Rc<Vec<LogRecord>>,
    is_syncing: bool,
    has_lost_writes: bool,
    /// The launches whose logs were on the machine when this one started.
    predecessors: Vec<NodeId>,
    deleted_at: Option<Duration>,
}

impl Log {
    pub fn new(member: MemberId, predecessors: Vec<NodeId>) -> Self {
        let (synced, unsynced) = Default::default();
        Self {
            member,
            ends_after: None,
            synced,
            unsynced,
            record_files: Rc::default(),
            is_syncing: false,
            has_lost_writes: false,
            predecessors,
            deleted_at: None,
        }
    }

    pub fn records(&self) -> usize {
        self.synced.len()
    }

    /// Changes with every write and every sync.
    #[cfg(test)]
    pub fn progress(&self) -> (usize, usize, bool) {
        (self.synced.len(), self.unsynced.len(), self.is_deleted())
    }

    #[cfg(test)]
    pub fn lose_writes(&mut self) {
        self.has_lost_writes = true;
    }

    pub fn has_lost_writes(&self) -> bool {
        self.has_lost_writes
    }

    pub fn is_deleted(&self) -> bool {
        self.deleted_at.is_some()
    }

    /// How many records a backup that was taken at `time` has.
    pub fn records_at(&self, time: Duration) -> usize {
        match self.deleted_at {
            Some(deleted_at) if deleted_at <= time => 0,
            _ => self.synced.partition_point(|&(synced_at, _)| synced_at <= time),
        }
    }

    fn first(&self, records: usize) -> impl Iterator<Item = &Written> {
        self.synced[..records].iter().map(|(_, written)| written)
    }

    /// What the first `records` that were synced hold.
    pub fn cut_to(&self, records: usize) -> Option<ReplayedLog> {
        ReplayedLog::replay(self.member, read(self.first(records))).unwrap()
    }

    pub fn resumable(&self, records: usize) -> Option<ResumableLog> {
        ResumableLog::replay(read(self.first(records)))
    }

    pub fn store_records(&mut self, update: &RecordUpdate) {
        let (changed, files) = (update.changed(), Rc::make_mut(&mut self.record_files));
        if changed.is_none() {
            files.clear();
        }
        files.extend(update.pieces(changed.as_deref()));
    }

    pub fn on_disk(&self) -> Option<ReplayedLog> {
        self.cut_to(self.records())
    }

    pub fn in_memory(&self) -> Option<ReplayedLog> {
        let unsynced = self.unsynced.iter().map(|(_, record)| record);
        ReplayedLog::replay(self.member, read(self.first(self.records()).chain(unsynced))).unwrap()
    }
}

impl World {
    pub fn write(&mut self, id: NodeId, sequence_number: Option<u64>, mut record: LogRecord) {
        if sequence_number == Some(1) {
            self.audit_first_checkpoint(id, &record);
        }
        let full_until = self.machine(self.nodes[id].place).full_until;
        let log = &mut self.nodes[id].log;
        if self.now < full_until {
            if !std::mem::replace(&mut log.has_lost_writes, true) {
                log!(self, "node {id} finds its disk full");
                self.nodes[id].core.as_mut().expect("it is alive").set_disk_fault(Some(Full));
                self.rewrite_once_there_is_room(id);
            }
            return;
        }
        if log.has_lost_writes && !(record.is_checkpoint() && sequence_number.is_some()) {
            return;
        }
        if std::mem::take(&mut log.has_lost_writes) {
            self.nodes[id].core.as_mut().expect("it is alive").set_disk_fault(None);
        }
        let log = &mut self.nodes[id].log;
        if let Some(records) = sequence_number.and_then(|_| record.take_records()) {
            log.store_records(&records);
        }
        let record_files = log.record_files.clone();
        log.unsynced.push_back((sequence_number, Written { record, record_files }));
        self.start_sync(id);
    }

    /// After a lost write a log takes nothing but a checkpoint, which stands for all before it.
    fn rewrite_once_there_is_room(&mut self, id: NodeId) {
        let full_until = self.machine(self.nodes[id].place).full_until;
        self.at(full_until.max(self.now) + ms(2), move |world| {
            world.on_node(id, move |world| {
                let full_until = world.machine(world.nodes[id].place).full_until;
                if world.nodes[id].log.has_lost_writes && world.now >= full_until {
                    world.reach(Hard::LogRewritten);
                    world.feed(id, Node::rewrite_log);
                }
                if world.nodes[id].log.has_lost_writes {
                    world.rewrite_once_there_is_room(id);
                }
            });
        });
    }

    fn start_sync(&mut self, id: NodeId) {
        let log = &mut self.nodes[id].log;
        let covered = log.unsynced.len();
        if covered == 0 || std::mem::replace(&mut log.is_syncing, true) {
            return;
        }
        let start = self.machine(self.nodes[id].place).stalled_until.max(self.now);
        let sync = self.machine(self.nodes[id].place).slow_sync.unwrap_or(self.plan.sync);
        let end = start + self.rng.about(sync);
        self.at(end, move |world| {
            world.on_node(id, move |world| {
                let sequence_number = world.make_durable(id, covered);
                world.nodes[id].log.is_syncing = false;
                world.forget_own_earlier_logs(id);
                world.start_sync(id);
                world.feed(id, move |core| {
                    sequence_number
                        .into_iter()
                        .for_each(|sequence_number| core.synced(sequence_number))
                });
            });
        });
    }

    /// Returns the last sequence number among the records.
    fn make_durable(&mut self, id: NodeId, records: usize) -> Option<u64> {
        let mut last_sequence_number = None;
        for _ in 0..records {
            let (sequence_number, written) =
                self.nodes[id].log.unsynced.pop_front().expect("it was written");
            self.audit_sync(id, &written.record);
            self.nodes[id].log.synced.push((self.now, written));
            last_sequence_number = sequence_number.or(last_sequence_number);
        }
        last_sequence_number
    }

    pub fn tear_log(&mut self, id: NodeId) {
        let unsynced = self.nodes[id].log.unsynced.len();
        if unsynced > 0 {
            self.reach(Hard::TornNodeLog);
            let kept = self.rng.within(0..unsynced + 1);
            self.make_durable(id, kept);
            self.nodes[id].log.unsynced.clear();
        }
    }

    /// A resumed launch's first checkpoint stands for all that its member wrote before.
    fn forget_own_earlier_logs(&mut self, id: NodeId) {
        if let Some(parked) = self.nodes[id].resumed_from {
            for node in self.nodes[..id].iter_mut().filter(|it| it.member() == parked.member) {
                node.log.deleted_at.get_or_insert(self.now);
            }
        }
    }

    pub fn forget_predecessors(&mut self, id: NodeId) {
        let own = self.nodes[id].resumed_from.map(|parked| parked.member);
        let mut predecessors = std::mem::take(&mut self.nodes[id].log.predecessors);
        predecessors.retain(|&it| Some(self.nodes[it].member()) != own);
        for predecessor in predecessors {
            log!(self, "node {id} deletes the log of node {predecessor}");
            self.nodes[predecessor].log.deleted_at.get_or_insert(self.now);
        }
    }

    pub fn forget_launches(&mut self, id: NodeId, except: &[MemberId]) {
        let identity = self.nodes[id].identity;
        for predecessor in self.nodes[id].log.predecessors.clone() {
            let old = &mut self.nodes[predecessor];
            if old.identity == identity && !except.contains(&old.log.member) {
                old.log.deleted_at.get_or_insert(self.now);
                log!(self, "node {id} deletes the log of node {predecessor}, which was dropped");
            }
        }
    }

    /// What a joiner's host gives it to read: its last launch's log, or nothing, or any log that
    /// any node of any cell has ever had, which whoever has the machine's secrets could seal anew.
    pub fn cache_for(&self, place: Place) -> Option<RecordCache> {
        // The choice draws on no generator that the rest of the run uses.
        let mut rng = SeededRng::new(self.now.as_nanos() as u64);
        let (log, records) = match rng.within(0..4) {
            0 => return None,
            1 => {
                let log = &self.nodes[rng.within(0..self.nodes.len())].log;
                (log, rng.within(0..log.records() + 1))
            }
            _ => {
                let log = &self.nodes[self.logs_on(place).last()?].log;
                (log, log.records())
            }
        };
        RecordCache::from_log(read(log.first(records)))
    }

    pub fn logs_on(&self, place: Place) -> impl Iterator<Item = NodeId> {
        (0..self.nodes.len()).filter(move |&id| {
            let node = &self.nodes[id];
            node.place == place && !node.log.is_deleted() && node.log.records() > 0
        })
    }
}
