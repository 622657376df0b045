//! A node's log: what it has written, what of that is synced, and what a crash leaves.

use super::{Death, NodeId, Place};
use crate::hard::Hard;
use crate::world::{World, log};
use std::collections::VecDeque;
use tallyguard_mesh::{LogRecord, SealedLog};
use tallyguard_protocol::ids::{CellId, MemberId};

pub struct Log {
    member: MemberId,
    /// From the last checkpoint on.
    synced: Vec<LogRecord>,
    unsynced: VecDeque<(Option<u64>, LogRecord)>,
    is_syncing: bool,
    /// The launches whose logs were on the machine when this one started.
    predecessors: Vec<NodeId>,
    is_deleted: bool,
}

impl Log {
    pub fn new(member: MemberId, predecessors: Vec<NodeId>) -> Self {
        let (synced, unsynced) = Default::default();
        Self { member, synced, unsynced, is_syncing: false, predecessors, is_deleted: false }
    }

    pub fn records(&self) -> usize {
        self.synced.len()
    }

    /// Changes with every write and every sync.
    #[cfg(test)]
    pub fn progress(&self) -> (usize, usize, bool) {
        (self.synced.len(), self.unsynced.len(), self.is_deleted)
    }

    /// What the first `records` that were synced hold.
    pub fn cut_to(&self, records: usize) -> Option<SealedLog> {
        SealedLog::replay(self.member, self.synced[..records].iter().cloned()).unwrap()
    }

    pub fn on_disk(&self) -> Option<SealedLog> {
        self.cut_to(self.records())
    }

    pub fn in_memory(&self) -> Option<SealedLog> {
        let unsynced = self.unsynced.iter().map(|(_, record)| record);
        SealedLog::replay(self.member, self.synced.iter().chain(unsynced).cloned()).unwrap()
    }
}

impl World {
    pub fn write(&mut self, id: NodeId, mark: Option<u64>, record: LogRecord) {
        let full_until = self.machine(self.nodes[id].place).full_until;
        if self.now < full_until && self.try_kill(id, Death::Kill) {
            return log!(self, "node {id} found its disk full");
        }
        self.nodes[id].log.unsynced.push_back((mark, record));
        self.start_sync(id);
    }

    fn start_sync(&mut self, id: NodeId) {
        let log = &mut self.nodes[id].log;
        let covered = log.unsynced.len();
        if covered == 0 || std::mem::replace(&mut log.is_syncing, true) {
            return;
        }
        let start = self.machine(self.nodes[id].place).stalled_until.max(self.now);
        let end = start + self.dice.about(self.plan.sync);
        self.at(end, move |world| {
            world.on_node(id, move |world| {
                let mark = world.make_durable(id, covered);
                world.nodes[id].log.is_syncing = false;
                world.start_sync(id);
                world.feed(id, move |core| mark.into_iter().for_each(|mark| core.synced(mark)));
            });
        });
    }

    /// Returns the last mark among the records.
    fn make_durable(&mut self, id: NodeId, records: usize) -> Option<u64> {
        let (node, mut last_mark) = (&mut self.nodes[id], None);
        for (mark, record) in node.log.unsynced.drain(..records) {
            self.audit.synced(node.place, &record);
            if record.is_checkpoint() {
                node.log.synced.clear();
            }
            node.log.synced.push(record);
            last_mark = mark.or(last_mark);
        }
        last_mark
    }

    pub fn tear_log(&mut self, id: NodeId) {
        let unsynced = self.nodes[id].log.unsynced.len();
        if unsynced > 0 {
            self.reach(Hard::TornNodeLog);
            let kept = self.dice.within(0..unsynced + 1);
            self.make_durable(id, kept);
            self.nodes[id].log.unsynced.clear();
        }
    }

    pub fn forget_predecessors(&mut self, id: NodeId) {
        for predecessor in std::mem::take(&mut self.nodes[id].log.predecessors) {
            log!(self, "node {id} deletes the log of node {predecessor}");
            self.nodes[predecessor].log.is_deleted = true;
        }
    }

    pub fn forget_launches(&mut self, id: NodeId, except: &[MemberId]) {
        let identity = self.nodes[id].identity;
        for predecessor in self.nodes[id].log.predecessors.clone() {
            let old = &mut self.nodes[predecessor];
            if old.identity == identity && !except.contains(&old.log.member) {
                old.log.is_deleted = true;
                log!(self, "node {id} deletes the log of node {predecessor}, which was dropped");
            }
        }
    }

    pub fn logs_on(&self, place: Place) -> impl Iterator<Item = NodeId> {
        (0..self.nodes.len()).filter(move |&id| {
            let node = &self.nodes[id];
            node.place == place && !node.log.is_deleted && node.log.records() > 0
        })
    }

    /// The logs of `identity` that the machine's host shows to a recovery.
    pub fn read_logs(&mut self, place: Place, identity: CellId) -> Vec<SealedLog> {
        let lies = self.plan.liar == Some(place.machine);
        let ids: Vec<NodeId> = self.logs_on(place).collect();
        let nodes =
            ids.iter().map(|&id| &self.nodes[id]).filter(|node| node.identity == Some(identity));
        let read = |log: &Log, dice: &mut crate::dice::Dice| match lies {
            true => log.cut_to(dice.within(0..log.records())),
            false => log.on_disk(),
        };
        nodes.filter_map(|node| read(&node.log, &mut self.dice)).collect()
    }
}
