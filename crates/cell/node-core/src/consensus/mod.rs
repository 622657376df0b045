//! The one place that touches the Raft library, and that keeps clear of its known faults.

mod cached_snapshot;
mod committed;
mod election;
mod leadership;
mod ready;
mod snapshot_messages;
mod snapshot_source;
mod snapshots;
mod stall;
mod store;
mod translate;
mod unsynced;

pub use ready::Retention;
pub(crate) use stall::Hearing;

use crate::marks::MarkKeeper;
use crate::message::RaftMessage;
use crate::state::{Body, Change, Entry, Membership, State};
use crate::stored_records::RecordCache;
use election::Election;
use raft::eraftpb::{Message, MessageType};
use raft::{RawNode, SnapshotStatus, StateRole};
use snapshot_source::SnapshotSource;
use snapshots::{Helped, Incoming, OutgoingSnapshot};
use stall::NetworkStall;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;
use std::time::Duration;
use store::RaftStorage;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::wire;
use translate::{conf_change, member_id, raft_id};
use unsynced::Unsynced;

pub(crate) const TICK: Duration = Duration::from_millis(10);
const HEARTBEAT_TICKS: usize = 2;
/// A leader steps down after this long without a majority's answers, even if it hears their
/// heartbeats.
const QUORUM_TICKS: usize = 100;
/// Far enough that the library never campaigns by itself.
const NEVER_TICKS: usize = 1 << 30;
const APPEND_SIZE: usize = 256 << 10;
/// About the most bytes of entries that the leader sends a member past the last that it acked. A
/// member that is far behind gets them all at once, so a link must be able to queue them.
pub const APPEND_WINDOW: usize = 4 << 20;

pub(crate) struct Consensus {
    node: RawNode<RaftStorage>,
    election: Election,
    stall: NetworkStall,
    unsynced: Unsynced,
    /// The library's last `Ready` with entries or a snapshot, until it is synced.
    unsynced_log: Option<u64>,
    pub marks: MarkKeeper,
    outgoing_snapshots: BTreeMap<MemberId, OutgoingSnapshot>,
    /// The members that have asked this one for a snapshot, and been sent it.
    helped: BTreeMap<MemberId, Helped>,
    incoming_snapshot: Incoming,
    pub snapshot_source: SnapshotSource,
    /// Until the first snapshot is whole.
    pub cache: Option<RecordCache>,
    /// The state that belongs to the snapshot that the library has just accepted.
    restored: Option<Box<State>>,
    /// See [`unsynced::AfterWrite::settled`].
    settled: u64,
    /// The weight of the entries written since the last checkpoint.
    logged: usize,
    /// The last snapshot of the records, for as long as the log has it.
    records_being_stored: Weak<()>,
    /// The last leader that this member knew, and its term.
    last_leader: Option<(MemberId, u64)>,
    /// A majority doubts that leader, so its messages are ignored.
    is_overruled: bool,
    /// The ticks since the leader was heard in which it had no excuse.
    silent_ticks: usize,
    elections: u64,
    /// See [`Self::yield_to_a_better_candidate`].
    may_yield: bool,
    /// The members that it has not met since it resumed.
    unmet: BTreeSet<MemberId>,
}

impl Consensus {
    pub fn new(me: MemberId, state: &State) -> Self {
        Self::with_storage(me, RaftStorage::new(state))
    }

    /// For a member whose synced log has `state` as committed, and then `tail`.
    pub fn resume(
        me: MemberId,
        state: &State,
        tail: &[Entry],
        term: u64,
        vote: Option<MemberId>,
    ) -> Self {
        let storage =
            RaftStorage::resumed(state, tail, term, vote.map_or(raft::INVALID_ID, raft_id));
        let unmet = state.membership.members.keys().copied().collect();
        Self { settled: state.index, may_yield: true, unmet, ..Self::with_storage(me, storage) }
    }

    fn with_storage(me: MemberId, storage: RaftStorage) -> Self {
        let config = raft::Config {
            id: raft_id(me),
            applied: storage.applied,
            heartbeat_tick: HEARTBEAT_TICKS,
            election_tick: QUORUM_TICKS,
            min_election_tick: NEVER_TICKS,
            max_election_tick: NEVER_TICKS + 1,
            pre_vote: true,
            check_quorum: true,
            max_size_per_msg: APPEND_SIZE as u64,
            max_inflight_msgs: APPEND_WINDOW / APPEND_SIZE,
            ..Default::default()
        };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        Self {
            node: RawNode::new(&config, storage, &silent).expect("the configuration is valid"),
            election: Election::new(me),
            stall: NetworkStall::default(),
            unsynced: Unsynced::default(),
            unsynced_log: None,
            marks: MarkKeeper::default(),
            outgoing_snapshots: BTreeMap::new(),
            helped: BTreeMap::new(),
            incoming_snapshot: Incoming::default(),
            snapshot_source: SnapshotSource::default(),
            cache: None,
            restored: None,
            settled: 0,
            logged: 0,
            records_being_stored: Weak::new(),
            last_leader: None,
            is_overruled: false,
            silent_ticks: 0,
            elections: 0,
            may_yield: false,
            unmet: BTreeSet::new(),
        }
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    /// Who has this member's vote in its term.
    pub fn vote(&self) -> Option<MemberId> {
        member_id(self.node.raft.vote)
    }

    /// The mark that its last write will give it.
    pub fn last_mark(&self) -> u64 {
        self.marks.first_number + self.unsynced.sequence_numbers().0
    }

    pub fn leader(&self) -> Option<MemberId> {
        member_id(self.node.raft.leader_id)
    }

    pub fn last_leader(&self) -> Option<(MemberId, u64)> {
        self.last_leader
    }

    pub fn leads(&self) -> bool {
        self.holds_term() && !self.rests()
    }

    /// Whether it is the leader by Raft's rules, which know nothing of [`Self::rests`].
    fn holds_term(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn elections(&self) -> u64 {
        self.elections
    }

    pub fn settled(&self) -> u64 {
        self.settled
    }

    /// How far the leader knows `member`'s synced log to match its own.
    pub fn matched(&self, member: MemberId) -> u64 {
        self.node.raft.prs().get(raft_id(member)).map_or(0, |progress| progress.matched)
    }

    pub fn receive(&mut self, from: MemberId, message: RaftMessage, now: Duration) {
        let Some(message) = message.into_raft() else { return };
        match message.msg_type {
            _ if self.unsynced.has_backpressure() => {}
            MessageType::MsgAppend if self.unsynced.is_full() => {}
            MessageType::MsgTimeoutNow if !self.may_campaign() => {}
            // The library would count one that was granted for an earlier election, and kept.
            MessageType::MsgRequestPreVoteResponse
                if !message.reject && message.term != self.term() + 1 => {}
            MessageType::MsgRequestPreVote => self.consider_pre_vote(from, message, now),
            _ => self.step(from, message),
        }
    }

    /// The library then finds out what the member lacks, and asks for a new snapshot.
    fn abandon_snapshots(
        &mut self,
        mut is_abandoned: impl FnMut(MemberId, &mut OutgoingSnapshot) -> bool,
    ) {
        let abandoned = self.outgoing_snapshots.extract_if(.., |&to, it| is_abandoned(to, it));
        for (to, _) in abandoned {
            self.node.report_snapshot(raft_id(to), SnapshotStatus::Failure);
        }
    }

    fn step(&mut self, from: MemberId, message: Message) {
        if self.is_overruled && self.last_leader == Some((from, message.term)) {
            return;
        }
        // It fails only for a response from someone who is no longer a member.
        let _ = self.node.step(Message { from: raft_id(from), to: self.node.raft.id, ..message });
    }

    pub fn lost_link(&mut self, member: MemberId) {
        self.abandon_snapshots(|to, _| to == member);
        self.helped.remove(&member);
        self.node.report_unreachable(raft_id(member));
        self.forget_leader(member);
    }

    /// `silence_counts` says whether the leader has no excuse for being silent.
    pub fn tick(&mut self, silence_counts: bool, hearing: Hearing) {
        self.stall.tick(hearing, self.leader().is_some());
        if !self.rests() {
            self.node.tick();
        }
        self.incoming_snapshot.tick();
        let leads = self.leads();
        self.abandon_snapshots(|_, it| !(leads || it.was_asked_for) || !it.tick());
        self.helped.values_mut().for_each(Helped::tick);
        self.tick_leadership(silence_counts);
    }

    pub fn can_propose(&self) -> bool {
        self.leads() && self.node.raft.lead_transferee.is_none() && !self.unsynced.is_full()
    }

    /// Whether all that earlier leaders committed has been applied here.
    pub fn has_applied_own_term(&self) -> bool {
        self.node.raft.raft_log.match_term(self.node.store().applied, self.term())
    }

    /// Otherwise the library would silently turn the change into an empty entry.
    pub fn can_change_members(&self) -> bool {
        self.can_propose() && !self.node.raft.has_pending_conf()
    }

    /// Appends an entry and returns its index. The caller has checked [`Self::can_propose`].
    pub fn propose(&mut self, body: &Body) -> u64 {
        self.node
            .propose(wire::LOG_ENTRY.encode(body), Vec::new())
            .expect("a leader takes proposals");
        self.node.raft.raft_log.last_index()
    }

    /// The caller has checked [`Self::can_change_members`].
    pub fn propose_change(&mut self, change: Change, membership: &Membership) {
        let conf = conf_change(&change, membership);
        self.node
            .propose_conf_change(wire::LOG_ENTRY.encode(&Body::Change(change)), conf)
            .expect("a leader takes proposals");
    }

    /// The caller has checked [`Self::can_change_members`]. The rise takes the place of a change
    /// of members, so nobody is admitted between the look at the members' levels and its effect.
    pub fn propose_level(&mut self, level: u8) {
        self.node.raft.pending_conf_index = self.propose(&Body::RaiseLevel(level));
    }

    pub fn has_unapplied(&self) -> bool {
        self.node.store().applied < self.node.raft.raft_log.committed
    }

    /// The next committed entry. The library would hold it back until our own disk had it, but
    /// commitment already means a majority's disks, so a slow one under the leader delays no ack.
    pub fn next_committed(&mut self, due: fn(&Entry) -> bool) -> Option<Entry> {
        if !self.has_unapplied() {
            return None;
        }
        let index = self.node.store().applied + 1;
        let entry = self.node.store().from(index).next().filter(|entry| due(entry))?.clone();
        self.node.mut_store().applied = index;
        // Nor does the next change of members wait for that disk.
        if self.node.raft.pending_conf_index == index {
            self.node.raft.pending_conf_index = 0;
        }
        Some(entry)
    }

    /// Tells the library of a committed change, before `membership` has it.
    pub fn change_members(&mut self, change: &Change, membership: &Membership) {
        self.node
            .apply_conf_change(&conf_change(change, membership))
            .expect("the membership mirrors the configuration");
        if self.holds_term() {
            // Until followers hear that a change of voters has ended, they need the old voters to
            // elect anyone.
            self.node.raft.bcast_append();
            // If elected during a change of voters, we may have just committed our own removal.
            if !self.node.raft.promotable() {
                self.step_down();
            }
        }
    }
}
