//! What a recovery node reports of each sealed log that it has read.

use crate::cell::{Seat, Seated};
use crate::ids::{CellId, Hash, MemberId, PublicKey, SeatId, prefix};
use crate::planted::Bug;
use serde::{Deserialize, Serialize};

/// The latest order in a log, or the latest that the operator knows of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LastOrder {
    pub sequence: u64,
    pub hash: Hash,
    /// It was accepted and has had its whole effect, as a receipt says. An order can take several
    /// entries, and a recovery drops one that its log has begun and not finished.
    pub is_carried_out: bool,
}

/// How far one member's sealed log reaches.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogPosition {
    pub member: MemberId,
    pub last_term: u64,
    pub last_index: u64,
    pub committed: u64,
    /// It was written from memory on a halt order, so it is all that this member knew.
    pub halted: bool,
}

impl LogPosition {
    /// Orders logs as a Raft election does.
    pub fn rank(&self) -> (u64, u64) {
        (self.last_term, self.last_index)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogSummary {
    #[serde(rename = "reach")]
    pub position: LogPosition,
    /// Each half of its last configuration and of its last committed one, the newest first. An offer
    /// has only those of [`Self::as_offered`].
    #[serde(rename = "halves")]
    pub voter_sets: Vec<Vec<Seated>>,
    pub seats: Vec<Seat>,
    pub generation: u16,
    pub volumes: u64,
    pub node_floor: u32,
    pub signer_floor: u32,
    /// Absent only from an offer made by release 0.1.
    #[serde(default)]
    pub detail: Option<LogDetail>,
}

/// The part of a summary that release 0.1 did not report.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogDetail {
    pub activated: bool,
    pub last_order: Option<LastOrder>,
    /// The seats that the operator has removed. None of them can gain a vote.
    pub retired: Vec<SeatId>,
    /// The seats whose machines the operator has revoked.
    pub revoked: Vec<SeatId>,
    /// The hash of the advances that it holds outside its entries, if there are any.
    pub tips: Option<Hash>,
}

impl LogSummary {
    /// Lists only the sets of voters whose logs a recovery from this one needs.
    ///
    /// If it `ends_in_a_change` of voters, that leaves out the incoming set. Until the change has
    /// ended, every ack and commit takes a majority of the old voters, and so does the entry that
    /// ends it. So if the best of their logs lacks that entry, the new set never decided alone.
    pub fn as_offered(&self, ends_in_a_change: bool) -> Self {
        let has_incoming = (ends_in_a_change && !Bug::IncomingVotersLogsAreNeeded.is_planted())
            || (self.voter_sets.len() > 1 && Bug::EndedChangeNeedsOnlyOldVoters.is_planted());
        Self { voter_sets: self.voter_sets[usize::from(has_incoming)..].to_vec(), ..self.clone() }
    }

    pub(super) fn seat(&self, id: SeatId) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.id == id)
    }

    pub(super) fn machine_of(&self, seat: SeatId) -> Option<PublicKey> {
        self.seat(seat).map(|seat| seat.machine)
    }

    /// Whether `machine` has a seat that the operator has not removed.
    pub(super) fn is_open_to(&self, machine: PublicKey) -> bool {
        let is_retired = |id| self.detail.as_ref().is_some_and(|it| it.retired.contains(&id));
        self.seats.iter().any(|seat| seat.machine == machine && !is_retired(seat.id))
    }

    /// The members of all its sets of voters, some of them more than once.
    pub(super) fn voters(&self) -> impl Iterator<Item = &Seated> {
        self.voter_sets.iter().flatten()
    }

    /// The seat on `machine`, if the operator has revoked that machine.
    pub(super) fn revoked_seat_on(&self, machine: PublicKey) -> Option<SeatId> {
        let mut revoked = self.detail.as_ref()?.revoked.iter().copied();
        revoked.find(|&seat| self.machine_of(seat) == Some(machine))
    }

    /// The newest set of voters that has a seat on `machine`.
    pub(super) fn voter_set_seating(&self, machine: PublicKey) -> Option<&[Seated]> {
        let seat = self.seats.iter().find(|seat| seat.machine == machine)?.id;
        let mut voter_sets = self.voter_sets.iter().map(Vec::as_slice);
        voter_sets.find(|voter_set| voter_set.iter().any(|voter| voter.seat == seat))
    }

    pub(super) fn has_voter_on(&self, seat: SeatId) -> bool {
        self.voters().any(|voter| voter.seat == seat)
    }
}

/// An identity of the lineage, as the names of its log files give it.
///
/// A host can make one up or hide one. An honest host so stops a recovery that would go back on it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LaterIdentity {
    pub generation: u16,
    pub id_prefix: u64,
}

impl LaterIdentity {
    pub fn is(&self, cell: CellId) -> bool {
        self.id_prefix.to_be_bytes() == prefix(&cell.0)
    }
}

impl std::fmt::Display for LaterIdentity {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:016x} of generation {}", self.id_prefix, self.generation)
    }
}
