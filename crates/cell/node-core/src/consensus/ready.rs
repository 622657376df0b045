//! Turning the library's pending work into writes and messages, in a safe order.

use super::Consensus;
use super::snapshots;
use super::store::RaftStorage;
use super::translate::{entry_from_raft, member_id, raft_id};
use super::unsynced::AfterWrite;
use crate::failure_detector::FailureDetector;
use crate::log::{CellCheckpoint, Content, LogRecord};
use crate::message::Message as OutgoingSnapshot;
use crate::message::RaftMessage;
use crate::output::Output;
use crate::quorum::{GuardsOf, Tips};
use crate::state::{Entry, State, StateMachine, Tip};
use crate::stored_records::RecordUpdate;
use raft::eraftpb::{Message, MessageType};
use raft::{ProgressState, SnapshotStatus};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::Bug;

/// A little over what a live volume adds to a checkpoint.
const ROW_WEIGHT: usize = 128;
/// The least that one sync takes on disk.
const DISK_BLOCK: usize = 4096;
/// A write of marks alone is followed by an empty frame.
const MARKS_ALONE: usize = 2 * DISK_BLOCK;

/// How much log a member keeps. No limit bears on safety.
#[derive(Debug, Clone, Copy)]
pub struct Retention {
    /// Bytes of entries in memory. For a linked member that lacks older ones, the leader or the sender
    /// of its snapshot keeps up to a snapshot's worth more.
    pub in_memory: usize,
    /// Bytes of entries on disk between checkpoints, unless the state is large enough to need more.
    pub on_disk: usize,
    /// A tip that has not risen for this long is folded into its record.
    pub idle_tip: Duration,
}

impl Default for Retention {
    fn default() -> Self {
        Self { in_memory: 24 << 20, on_disk: 64 << 20, idle_tip: Duration::from_secs(10) }
    }
}

impl Retention {
    /// The bytes of a checkpoint of `volumes` and `tips`, and of the records between one and the next.
    pub fn disk_use(self, volumes: u64, tips: u64) -> (u64, u64) {
        let checkpoint = volumes * ROW_WEIGHT as u64 + Tips::weight_of(tips as usize) as u64;
        (checkpoint, (4 * checkpoint).max(self.on_disk as u64))
    }
}

fn checkpoint_weight(state: &State, tips: &Tips) -> usize {
    state.volumes() as usize * ROW_WEIGHT + Tips::weight_of(tips.len())
}

/// Only an ack does. A member's term and vote live in memory and in its baton, and on no disk, so a
/// ballot has no sync to wait for.
fn speaks_for_the_disk(message: &Message) -> bool {
    match message.msg_type {
        MessageType::MsgHeartbeatResponse => false,
        MessageType::MsgRequestPreVote
        | MessageType::MsgRequestPreVoteResponse
        | MessageType::MsgRequestVote
        | MessageType::MsgRequestVoteResponse => Bug::BallotsWaitForTheDisk.is_planted(),
        _ => true,
    }
}

impl Consensus {
    pub fn synced(&mut self, sequence_number: u64) {
        self.unsynced.synced(sequence_number);
    }

    pub fn synced_sequence_number(&self) -> u64 {
        self.unsynced.sequence_numbers().1
    }

    pub fn count_log_as_full(&mut self) {
        self.logged = usize::MAX / 2;
    }

    /// Whether so much waits for the disk that the member must take on no more.
    pub fn disk_is_backed_up(&self) -> bool {
        self.unsynced.is_full() || self.unsynced.has_backpressure()
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub fn disk_is_stalled(&self, now: Duration) -> bool {
        self.unsynced.is_stalled(now)
    }

    pub fn longest_wait_for_disk(&self, now: Duration) -> Duration {
        self.unsynced.longest_wait(now)
    }

    pub fn slow_sync_time(&self) -> Option<Duration> {
        self.unsynced.slow_sync_time()
    }

    /// Issues all pending writes and messages. A snapshot that has come replaces `state_machine`.
    pub fn flush<T>(
        &mut self,
        state_machine: &mut StateMachine,
        tips: &Tips,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        self.marks.follow(state_machine.state());
        loop {
            if self.node.has_ready() {
                self.take_ready(state_machine, tips, now, out);
            }
            if Bug::AckBeforeMajoritySync.is_planted() {
                self.unsynced.synced(u64::MAX);
            }
            let Some(release) = self.unsynced.next_release(now) else { break };
            self.node.on_persist_ready(release.ready);
            self.unsynced_log.take_if(|ready| *ready <= release.ready);
            self.settled = self.settled.max(release.settled);
            self.marks.synced(release.mark);
            release
                .messages
                .into_iter()
                .for_each(|message| self.send(message, state_machine.state(), out));
        }
        self.send_snapshot_parts(out);
        let applied = self.node.store().applied.min(self.node.raft.raft_log.persisted);
        if applied > self.node.raft.raft_log.applied {
            self.node.advance_apply_to(applied);
        }
    }

    fn take_ready<T>(
        &mut self,
        state_machine: &mut StateMachine,
        tips: &Tips,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        let mut ready = self.node.ready();
        if !ready.snapshot().is_empty() {
            *state_machine = StateMachine::logged(
                *self.restored.take().expect("an accepted snapshot has its state"),
            );
            *self.node.mut_store() = RaftStorage::new(state_machine.state());
            self.write_checkpoint(state_machine.state(), tips, false, now, out);
        }
        // A leader's messages go first, to overlap its own sync.
        let immediate = ready.take_messages();
        let entries: Vec<Entry> = ready.take_entries().into_iter().map(entry_from_raft).collect();
        let others = ready.take_persisted_messages();
        self.note_ballots(&others, now);
        let (held, others): (Vec<_>, Vec<_>) = others.into_iter().partition(speaks_for_the_disk);
        if !entries.is_empty() || !ready.snapshot().is_empty() {
            self.unsynced_log = Some(ready.number());
        }
        self.node.mut_store().append(&entries);
        let number = ready.number();
        self.node.advance_append_async(ready);

        immediate
            .into_iter()
            .chain(others)
            .for_each(|message| self.send(message, state_machine.state(), out));
        if !entries.is_empty() {
            self.write_entries(entries, now, out);
        }
        self.unsynced.hold(number, held, now);
    }

    fn send<T>(&mut self, message: Message, state: &State, out: &mut Vec<Output<T>>) {
        let Some(to) = member_id(message.to) else { return };
        if message.msg_type == MessageType::MsgSnapshot {
            if self.outgoing_snapshots.get(&to).is_none_or(|it| !it.was_asked_for) {
                let snapshot = snapshots::OutgoingSnapshot::new(message.term, state, false);
                self.outgoing_snapshots.insert(to, snapshot);
            }
        } else if let Some(message) = RaftMessage::from_raft(message) {
            out.push(OutgoingSnapshot::Raft(message).to(to));
        }
    }

    fn send_snapshot_parts<T>(&mut self, out: &mut Vec<Output<T>>) {
        self.outgoing_snapshots.retain(|&to, snapshot| {
            let parts = std::iter::from_fn(|| snapshot.next_part());
            out.extend(parts.map(|part| OutgoingSnapshot::Snapshot(part).to(to)));
            if snapshot.is_sent() {
                // The library never resends a snapshot that it thinks is on its way. Told that this
                // one arrived, it probes next, and so finds out if it did not.
                self.node.report_snapshot(raft_id(to), SnapshotStatus::Finish);
            }
            !snapshot.is_sent()
        });
    }

    fn next_write(&self) -> u64 {
        self.unsynced.sequence_numbers().0 + 1
    }

    /// Writes `content` with the marks that are new. Its sync moves this member's own.
    fn write<T>(
        &mut self,
        content: Content,
        weight: usize,
        settled: u64,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        let new = self.marks.for_write(self.next_write());
        // A checkpoint has them all.
        let content = if content.marks().is_some() { content } else { content.with_marks(new) };
        let mark = content.marks().map(|marks| marks.own);
        let release = AfterWrite { settled, mark, ..AfterWrite::default() };
        self.unsynced.write(content, weight, release, now, out);
    }

    /// Writes the marks that no other write has taken in time. A failed disk gets no pile of them.
    pub fn write_overdue_marks<T>(&mut self, now: Duration, out: &mut Vec<Output<T>>) {
        if self.marks.is_overdue(now) && self.is_synced() {
            self.logged += MARKS_ALONE;
            let nothing = Content::Append { entries: Vec::new(), committed: 0 };
            let content = nothing.with_marks(self.marks.for_write(self.next_write()));
            self.unsynced.write(content, 0, AfterWrite::default(), now, out);
        }
    }

    fn write_entries<T>(&mut self, entries: Vec<Entry>, now: Duration, out: &mut Vec<Output<T>>) {
        let weight = entries.iter().map(Entry::weight).sum();
        self.logged += DISK_BLOCK.max(weight);
        let committed = self.node.raft.raft_log.committed;
        self.write(Content::Append { entries, committed }, weight, 0, now, out);
    }

    /// Logs advances that this member has accepted, and returns the sequence number that its vote
    /// waits for.
    pub fn write_tips<T>(
        &mut self,
        tips: Arc<Vec<(VolumeId, Tip)>>,
        guards: Vec<GuardsOf>,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) -> u64 {
        if !guards.is_empty() {
            let weight = Tips::weight_of(guards.len());
            self.logged += weight;
            self.unsynced.write(Content::Guards(guards), weight, AfterWrite::default(), now, out);
        }
        let weight = Tips::weight_of(tips.len());
        // Rounds from several coordinators share a sync, and so a block.
        self.logged += weight.max(DISK_BLOCK / 2);
        self.write(Content::Tips(tips), weight, 0, now, out);
        self.unsynced.sequence_numbers().0
    }

    /// Records that the change of members at `index` is committed, which a recovery must know
    /// before it can do without the replaced members' logs.
    pub fn write_settlement<T>(&mut self, index: u64, now: Duration, out: &mut Vec<Output<T>>) {
        self.write(Content::Append { entries: Vec::new(), committed: index }, 0, index, now, out);
    }

    /// Writes everything that this member holds, in a record that later sequence numbers wait for.
    pub fn write_checkpoint<T>(
        &mut self,
        state: &State,
        tips: &Tips,
        halted: bool,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        let checkpoint = self.checkpoint(state.clone(), tips, halted, self.next_write());
        self.write(checkpoint, checkpoint_weight(state, tips), state.index, now, out);
    }

    /// Keeps memory and disk bounded.
    pub fn trim<T>(
        &mut self,
        state_machine: &mut StateMachine,
        tips: &Tips,
        retention: Retention,
        failure_detector: &FailureDetector,
        out: &mut Vec<Output<T>>,
    ) {
        let handed_out = self.node.raft.raft_log.applied;
        let unwanted =
            self.replicated_to_all(failure_detector).map_or(handed_out, |at| at.min(handed_out));
        let snapshot = state_machine.state().volumes() as usize * ROW_WEIGHT;
        self.node.mut_store().trim(unwanted, retention.in_memory);
        self.node.mut_store().trim(handed_out, retention.in_memory + snapshot);
        state_machine.settle_rows();
        // A checkpoint slows the log's syncs, and disks are sized for a row beside each tip anyway.
        let tip_count = tips.recent_len() as u64;
        let rows = tip_count.max(state_machine.checkpoint_rows() as u64);
        let interval = retention.disk_use(rows, tip_count).1;
        if self.logged as u64 > self.staggered(interval, state_machine.state()) {
            // Snapshot upon snapshot would pile up layers, until every shard had been copied. And
            // a drain would put every busy record in a layer, where each write must look for it.
            if self.records_being_stored.strong_count() == 0
                && !state_machine.state().rules.is_draining()
                && let Some(changed) = state_machine.take_changed_rows()
            {
                let update = RecordUpdate::new(state_machine.state().rows.clone(), changed);
                self.records_being_stored = Arc::downgrade(&update.in_use);
                out.push(Output::StoreRecords(update));
            }
            let state = state_machine.state_for_checkpoint();
            let number = self.unsynced.sequence_numbers().0;
            out.push(Output::Compact(LogRecord(self.checkpoint(state, tips, false, number))));
        }
    }

    /// Members log much the same, and a majority cannot hide checkpoints that all write at once. So
    /// each has its own `interval`, up to an eighth shorter.
    fn staggered(&self, interval: u64, state: &State) -> u64 {
        let members = &state.membership.members;
        let rank = members.keys().filter(|&&member| raft_id(member) < self.node.raft.id).count();
        interval - interval / 8 / members.len().max(1) as u64 * rank as u64
    }

    /// The last entry that each linked member has, or will have from the snapshot that it is being
    /// sent. Without the later ones, a member could be behind again after every snapshot.
    fn replicated_to_all(&self, failure_detector: &FailureDetector) -> Option<u64> {
        let is_linked = |member| failure_detector.is_linked(member);
        let members = self.node.raft.prs().iter().filter(|_| self.holds_term());
        let linked = members.filter(|&(&id, _)| member_id(id).is_some_and(is_linked));
        let reaches = linked.map(|(_, progress)| match progress.state {
            ProgressState::Snapshot => progress.pending_snapshot,
            ProgressState::Probe => progress.next_idx - 1,
            ProgressState::Replicate => progress.matched,
        });
        let helped = self.helped.iter().map(|(&member, helped)| {
            failure_detector.heartbeat(member).map_or(0, |it| it.applied).max(helped.index)
        });
        reaches
            .chain(helped)
            .filter(|reach| reach + 1 >= self.node.raft.raft_log.first_index())
            .min()
    }

    /// It stands for all writes up to `number`.
    fn checkpoint(&mut self, state: State, tips: &Tips, halted: bool, number: u64) -> Content {
        self.logged = 0;
        let tail = self.node.store().from(state.index + 1).cloned().collect();
        let marks = self.marks.for_checkpoint(&state, number);
        let checkpoint =
            CellCheckpoint { state: Box::new(state), tail, tips: tips.clone(), halted };
        Content::Checkpoint(checkpoint).with_marks(marks)
    }
}
