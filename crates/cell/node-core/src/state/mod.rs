//! What the log's entries build. Every member that has applied the same entries has the same state.

mod activation;
mod additions;
mod births;
mod census;
mod changed_rows;
mod commit_point;
mod entry;
mod event_details;
mod events;
mod floor_shares;
mod format_1;
mod freezes;
mod imports;
mod invariants;
mod leaving;
mod level;
mod margins;
mod membership;
mod moves;
mod orders;
mod owed_numbers;
mod policy;
mod row;
mod rules;
mod shares;
mod soundness;
mod submission;
mod tip;

pub(crate) use births::{AnyEntry, EntryTerms};
pub(crate) use commit_point::CommitPoint;
pub(crate) use entry::{Body, Entry, Vetted};
pub use format_1::LogRecordV1;
pub(crate) use format_1::{ReplayedV1, replay_v1};
pub use level::LEVEL;
pub(crate) use level::level_of_request;
pub use membership::Peer;
pub(crate) use membership::{Change, Holder, Membership};
pub(crate) use orders::Outcome;
pub(crate) use owed_numbers::strength;
pub(crate) use row::{Operation, Row};
pub(crate) use submission::{Submission, SubmissionProgress};
pub(crate) use tip::Guards;
pub use tip::{Ballot, Tip};

use crate::volume_map::VolumeMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tallyguard_protocol::cell::{GenesisRules, MAX_VOLUMES};
use tallyguard_protocol::event::DetailedEvent;
use tallyguard_protocol::founding::LastOrder;
use tallyguard_protocol::frame::{Answer, Request};
use tallyguard_protocol::ids::{Lineage, MemberId, SeatId, VolumeId};
use tallyguard_protocol::order::OrderRefused;
use tallyguard_protocol::record::{Command, Record, VolumeState};

/// Where every cell identity's log begins, as a snapshot. A state before it is an empty joiner's.
pub(crate) const FIRST_INDEX: u64 = 1;

/// A clone is a snapshot, and is cheap.
///
/// Its encoded fields are frozen. New ones go in [`additions`].
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct State {
    /// The last entry applied.
    pub index: u64,
    pub term: u64,
    pub lineage: Lineage,
    pub generation: u16,
    /// Every member reads entries up to this level. Only [`Self::raise_level`] changes it.
    pub level: u8,
    pub membership: Membership,
    pub floors: policy::Floors,
    pub migrations: BTreeMap<u64, Arc<moves::Migration>>,
    pub imports: imports::Imports,
    pub rules: rules::Rules,
    pub freezes: freezes::Freezes,
    pub events: events::Events,
    progress: BTreeMap<MemberId, SubmissionProgress>,
    last_order: Option<orders::DecidedOrder>,
    activations: activation::Activations,
    /// Every node holds every record, so without a limit they would all run out of memory together.
    pub volume_limit: u64,
    pub rows: VolumeMap<Row>,
    /// None until the cell has reached that level.
    #[serde(skip)]
    pub level_3: Option<additions::Level3>,
    #[serde(skip)]
    pub level_4: Option<additions::Level4>,
    #[serde(skip)]
    pub level_5: Option<additions::Level5>,
    #[serde(skip)]
    pub level_6: Option<additions::Level6>,
    #[serde(skip)]
    pub level_7: Option<additions::Level7>,
    #[serde(skip)]
    pub level_8: Option<additions::Level8>,
}

impl State {
    /// The seats of `rules`, with no members and no volumes.
    pub fn blank(rules: &GenesisRules) -> Self {
        let seats = rules.seats.iter().map(|seat| (seat.id, seat.clone())).collect();
        Self {
            index: 0,
            term: 0,
            lineage: rules.lineage(),
            generation: 0,
            level: 0,
            membership: Membership { seats, wanted_voters: rules.voters, ..Membership::default() },
            floors: policy::Floors::default(),
            migrations: BTreeMap::new(),
            imports: imports::Imports::default(),
            rules: rules::Rules::default(),
            freezes: freezes::Freezes::default(),
            events: events::Events::default(),
            progress: BTreeMap::new(),
            last_order: None,
            activations: activation::Activations::default(),
            volume_limit: MAX_VOLUMES,
            rows: VolumeMap::default(),
            level_3: None,
            level_4: None,
            level_5: None,
            level_6: None,
            level_7: None,
            level_8: None,
        }
    }

    /// The first state of a new identity: these volumes with no owners, and the founders as voters.
    pub fn found(
        mut self,
        generation: u16,
        founders: impl Iterator<Item = (SeatId, Peer)>,
    ) -> Self {
        self.rows.change_all(|row| {
            if let VolumeState::Live(record) = &mut row.volume_state {
                record.owner = None;
            }
        });
        self.activations = activation::Activations::default();
        // What was frozen was never answered, so it is dropped. The operator can give an order
        // again.
        self.freezes = freezes::Freezes::default();
        self.decide_last_order(Err(OrderRefused::InProgress));
        self.rules = rules::Rules::new(&self.floors);
        self.progress.clear();
        self.close_if_leaving();
        self.end_returned_moves();
        self.stamp_events(None);
        let holder = |(seat, peer): (SeatId, Peer)| {
            (peer.member, Holder { peer, seat, admitted: FIRST_INDEX })
        };
        let members: BTreeMap<_, _> = founders.map(holder).collect();
        let voters = members.keys().copied().collect();
        let (outgoing, permit, changed) = (Default::default(), None, FIRST_INDEX);
        let membership =
            Membership { members, voters, outgoing, permit, changed, ..self.membership };
        Self { index: FIRST_INDEX, term: 1, generation, membership, ..self }
    }

    pub fn is_blank(&self) -> bool {
        self.index < FIRST_INDEX
    }

    pub fn volumes(&self) -> u64 {
        self.rows.len() as u64
    }

    /// How many more records it may create.
    fn room(&self) -> u64 {
        self.volume_limit.saturating_sub(self.volumes())
    }

    pub fn next_order(&self) -> u64 {
        self.last_order.as_ref().map_or(1, |last| last.sequence + 1)
    }

    pub fn last_order(&self) -> Option<LastOrder> {
        self.last_order.as_ref().map(|last| LastOrder {
            sequence: last.sequence,
            hash: last.hash,
            is_carried_out: last.outcome == Some(Ok(())) && !self.is_closing_a_floor(),
        })
    }

    fn change_members(&mut self, change: &Change) {
        if matches!(change, Change::EnterJoint(_)) {
            self.rules.index = self.index;
        }
        assert_eq!(invariants::check_members_may_change(&self.membership, change), Ok(()));
        self.membership.apply(change, self.index);
        self.progress.retain(|member, _| self.membership.members.contains_key(member));
    }

    /// The seat that `node` may take, if it may take one.
    pub fn seat_for(&self, node: &Peer) -> Option<SeatId> {
        let seat = self.membership.seat_on(node.machine)?;
        (self.floors.admit(node) && !self.membership.retired.contains(&seat)).then_some(seat)
    }
}

/// A state that entries can be applied to.
#[derive(Debug, Clone)]
pub(crate) struct StateMachine {
    state: State,
    /// What the last entry added to the record of events.
    new_events: Vec<DetailedEvent>,
    last_ballot_index: u64,
    /// The rows that the files of records lack. None if there are no such files.
    changed_rows: Option<VolumeMap<Row>>,
    census: census::Census,
}

impl StateMachine {
    pub fn new(state: State) -> Self {
        let census = census::Census::of(state.rows.iter().map(|(_, row)| row));
        Self {
            last_ballot_index: state.index,
            state,
            census,
            new_events: Vec::new(),
            changed_rows: None,
        }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn into_state(self) -> State {
        self.state
    }

    pub fn volume_state(&self, volume: VolumeId) -> VolumeState {
        self.row(volume).volume_state
    }

    pub fn row(&self, volume: VolumeId) -> &Row {
        self.state.rows.get(volume).unwrap_or(&Row::UNKNOWN)
    }

    /// What the sender of `request` is told, once its entry has been applied.
    pub fn answer(&self, request @ Request { caller, command, .. }: &Request) -> Answer {
        // The list is no secret, and a store that is shut out must still keep a thief out.
        if let Some(question) = request.asks_for_revocations() {
            let mut page = question.answer(self.state.floors.revoked.iter().copied());
            page.highest_generation = (self.state.level >= 8).then_some(self.state.generation);
            return Answer::Revocations(page);
        }
        let row = self.row(caller.volume);
        // Any program may read the head, which is how a disk is verified without a claim.
        let is_intruder = matches!(command, Command::Claim { .. } | Command::Fence { .. })
            && row.excludes(caller.program);
        let answer = match command {
            _ if is_intruder => Answer::WrongProgram,
            Command::Claim { .. }
                if caller.sender.native
                    && self.lacks_entry(caller.volume, caller.program, command) =>
            {
                Answer::NotEntered
            }
            Command::Claim { .. }
                if caller.sender.native && !self.has_room_for([caller.volume]) =>
            {
                Answer::CellFull
            }
            // Only a program whose session may not create its volume sends this for an unknown one.
            Command::Fence { .. } if !caller.sender.native && self.awaits_entry(caller.volume) => {
                Answer::NotEntered
            }
            Command::Fence { .. }
                if !caller.sender.native
                    && row.volume_state == VolumeState::Unknown
                    && self.state.has_no_room_for(caller.sender.owner) =>
            {
                Answer::CellFull
            }
            // This makes the event, since a program of 0.3 gives up without asking.
            Command::Create { .. }
                if row.volume_state == VolumeState::Unknown
                    && self.state.has_no_room_for(caller.sender.owner) =>
            {
                Answer::CellFull
            }
            _ => Answer::VolumeState(row.volume_state),
        };
        self.state.floors.refusal(caller).unwrap_or(answer)
    }

    /// The record that would ack an advance or confirm a read, if a round may do so now.
    ///
    /// It has the advance's own counter, or else one that the log holds. So it shows nothing that a
    /// majority has not synced by the time of the ack.
    pub fn record_to_ack(&self, Request { caller, command, .. }: &Request) -> Option<Record> {
        let mut volume_state = self.volume_state(caller.volume);
        match command {
            Command::Head => {}
            Command::Advance { .. } => {
                volume_state.apply(&caller.sender, command, self.state.generation)
            }
            _ => return None,
        }
        let VolumeState::Live(record) = volume_state else { return None };
        let is_open = self.state.floors.refusal(caller).is_none()
            && !self.state.freezes.contains(caller.volume);
        (is_open && record.owner == Some(caller.sender.owner)).then_some(record)
    }

    /// Whether `request` would change its volume's row, were the volume not frozen.
    pub fn would_obey(&self, request: &Request) -> bool {
        self.plan(&request.into()).is_some()
    }

    /// The row that `operation` would leave now, or none if it would fail. It changes nothing.
    pub fn plan(&self, operation: &Operation) -> Option<Row> {
        if self.state.is_over_share(operation) {
            return None;
        }
        let Operation { claimant, sender, .. } = *operation;
        let is_retired = self.state.floors.refusal_of(claimant, sender.security_version).is_some();
        let row = self.row(operation.volume).after(operation, self.state.generation);
        let volume = operation.volume;
        row.filter(|_| {
            !is_retired
                && self.has_room_for([volume])
                && !self.lacks_entry(volume, claimant.program, &operation.command)
        })
    }

    /// Whether those of `volumes` that have no record yet would fit under the limit.
    fn has_room_for(&self, volumes: impl IntoIterator<Item = VolumeId>) -> bool {
        let new = volumes.into_iter().filter(|&volume| self.state.rows.get(volume).is_none());
        new.count() as u64 <= self.state.room()
    }

    /// Carries out `operation`, if it would succeed.
    fn execute(&mut self, operation: &Operation) {
        if let Some(row) = self.plan(operation) {
            let last_claimant = self.row(operation.volume).binding.machine;
            self.set(operation.volume, row);
            self.state.charge_for(operation);
            let event = operation.event().and_then(|it| self.state.record_event(it, last_claimant));
            self.new_events.extend(event);
        }
    }

    pub fn take_new_events(&mut self) -> Vec<DetailedEvent> {
        std::mem::take(&mut self.new_events)
    }

    /// Applies the next entry, whose decoded payload is `body`. Orders and imports may fail.
    pub fn apply(&mut self, entry: &Entry, body: &Body) -> Outcome {
        assert_eq!(entry.index, self.state.index + 1, "entries are applied in order");
        self.state.index = entry.index;
        self.state.term = entry.term;
        self.new_events.clear();
        let outcome = self.apply_body(body);
        self.settle();
        self.state.finish_drain();
        outcome
    }

    fn apply_body(&mut self, body: &Body) -> Outcome {
        match body {
            Body::Empty => {}
            Body::Submission(submission) => self.take_submission(submission),
            Body::Change(change) => self.state.change_members(change),
            Body::Order(vetted) => return self.obey(vetted),
            Body::Enter(entry) => return self.enter(EntryTerms::from(&**entry)),
            Body::Create(creation) => return self.enter(EntryTerms::from(&**creation)),
            Body::Activate(order) => return self.activate(order),
            Body::Import(import) => return self.import(import),
            Body::RaiseLevel(level) => self.state.raise_level(*level),
            Body::StampEvents(time) => self.state.stamp_events(Some(*time)),
            Body::Delivered(sequence) => drop(self.state.migrations.remove(sequence)),
        }
        Ok(())
    }

    fn set(&mut self, volume: VolumeId, row: Row) {
        let old = self.state.rows.get(volume).unwrap_or(&Row::UNKNOWN);
        self.census.note(old, &row);
        let old = old.volume_state;
        invariants::assert_volume_may_change(old, row.volume_state);
        if old != VolumeState::Destroyed && !matches!(row.volume_state, VolumeState::Live(_)) {
            self.state.imports.conflicts.remove(&volume);
        }
        if let VolumeState::Live(new) = &row.volume_state
            && !matches!(&old, VolumeState::Live(old) if Ballot::of(old) == Ballot::of(new))
        {
            self.last_ballot_index = self.state.index;
        }
        self.note_change(volume, &row);
        self.state.rows.insert(volume, row);
    }
}
