//! What each message and task of a snapshot's transfer leads to.

use super::Consensus;
use super::snapshots::{ALL_PARTS, Helped, OutgoingSnapshot, Received};
use super::translate::snapshot_message;
use crate::message::{
    Message, SnapshotAck, SnapshotHints, SnapshotId, SnapshotOutline, SnapshotPart, SnapshotPatch,
};
use crate::output::Output;
use crate::patches::{Done, SnapshotTask, TaskResult, Work};
use crate::state::State;
use tallyguard_protocol::ids::MemberId;

/// The sender's side.
impl Consensus {
    /// Answers a member that asks for a snapshot, unless the entries `after` its last will do.
    /// Only a leader speaks for a term in which nothing has been applied yet.
    pub fn send_snapshot(&mut self, to: MemberId, after: u64, state: &State) {
        if after + 1 < self.node.raft.raft_log.first_index()
            && (state.term == self.term() || self.holds_term())
            && state.membership.members.contains_key(&to)
            && !self.helped.get(&to).is_some_and(Helped::is_recent)
        {
            self.helped.insert(to, Helped::new(state.index));
            self.outgoing_snapshots.insert(to, OutgoingSnapshot::new(self.term(), state, true));
        }
    }

    pub fn receive_snapshot_ack(&mut self, from: MemberId, ack: SnapshotAck) {
        if let Some(snapshot) = self.outgoing_snapshots.get_mut(&from) {
            snapshot.hear(ack);
        }
    }

    pub fn outline_snapshot<T>(&mut self, to: MemberId, name: SnapshotId) -> Option<Output<T>> {
        Some(Message::SnapshotOutline(self.outgoing_snapshots.get_mut(&to)?.outline(name)?).to(to))
    }

    pub fn receive_hints<T>(&mut self, from: MemberId, hints: SnapshotHints) -> Option<Output<T>> {
        let shards = self.outgoing_snapshots.get_mut(&from)?.shards(hints.name, &hints.numbers)?;
        Some(Output::Task(SnapshotTask(Work::Compare { to: from, hints, shards: shards.to_vec() })))
    }
}

/// The side of the member that gets the snapshot.
impl Consensus {
    pub fn receive_snapshot<T>(
        &mut self,
        from: MemberId,
        part: SnapshotPart,
        out: &mut Vec<Output<T>>,
    ) {
        if self.disk_is_backed_up() || !self.snapshot_source.accepts(from) {
            return;
        }
        match self.incoming_snapshot.receive(part) {
            Received::Nothing => {}
            Received::Part(ack) => {
                self.snapshot_source.note_part(from, ack.parts == 1);
                if ack.parts == 1 && self.cache.is_some() {
                    out.push(Message::WantOutline(ack.name).to(from));
                }
                out.push(Message::SnapshotAck(ack).to(from));
            }
            Received::Whole { term, state } => self.restore(from, term, state),
        }
    }

    pub fn receive_outline<T>(
        &mut self,
        from: MemberId,
        outline: SnapshotOutline,
        out: &mut Vec<Output<T>>,
    ) {
        if !self.snapshot_source.accepts(from) {
            return;
        }
        let name = outline.name;
        self.incoming_snapshot.receive_outline(from, outline);
        self.continue_patching(name, out);
    }

    pub fn receive_patch<T>(&mut self, from: MemberId, patch: SnapshotPatch) -> Option<Output<T>> {
        if !self.snapshot_source.accepts(from) {
            return None;
        }
        self.snapshot_source.note_part(from, false);
        self.incoming_snapshot.cached(patch.name)?.receive(patch).map(Output::Task)
    }

    /// A result for a snapshot that has been given up is dropped.
    pub fn finish_task<T>(&mut self, TaskResult(done): TaskResult, out: &mut Vec<Output<T>>) {
        match done {
            Done::Compared { to, patch } => out.push(Message::SnapshotPatch(patch).to(to)),
            Done::Hashed { part, hints } => {
                let Some(snapshot) = self.incoming_snapshot.cached(hints.name) else { return };
                snapshot.await_patch(part);
                out.push(Message::SnapshotHints(hints).to(snapshot.leader));
            }
            Done::Patched { name, numbers, total, shards } => {
                let Some(snapshot) = self.incoming_snapshot.cached(name) else { return };
                let Some(cache) = &mut self.cache else { return };
                match shards {
                    Some(shards) => {
                        snapshot.finish_part(numbers.start, total, shards, &mut cache.0)
                    }
                    None => {
                        let hints = snapshot.ask_for_whole(numbers);
                        out.push(Message::SnapshotHints(hints).to(snapshot.leader));
                    }
                }
                self.continue_patching(name, out);
            }
        }
    }

    fn continue_patching<T>(&mut self, name: SnapshotId, out: &mut Vec<Output<T>>) {
        let Some(snapshot) = self.incoming_snapshot.cached(name) else { return };
        let (Some(cache), leader) = (&mut self.cache, snapshot.leader) else { return };
        out.extend(std::iter::from_fn(|| snapshot.next_task(&mut cache.0)).map(Output::Task));
        if let Some(state) = self.incoming_snapshot.take_if_patched() {
            out.push(Message::SnapshotAck(SnapshotAck { name, parts: ALL_PARTS }).to(leader));
            self.restore(leader, name.term, state);
        }
    }

    fn restore(&mut self, from: MemberId, term: u64, state: Box<State>) {
        // What is committed is so in every later term, so our term's leader could have sent it too.
        // Past the end of our log, it undoes nothing that we have acked to that leader.
        let is_past_our_log = state.index > self.node.raft.raft_log.last_index();
        let term = if is_past_our_log { term.max(self.term()) } else { term };
        let mut message = snapshot_message(term, &state);
        if self.leader() == Some(from) {
            self.step(from, message);
        } else if self.follow_term(term) {
            self.node.raft.restore(message.take_snapshot());
        }
        let accepted = self.node.snap().map(|snapshot| snapshot.get_metadata().index);
        if accepted == Some(state.index) {
            self.restored = Some(state);
            self.cache = None;
        }
    }
}
