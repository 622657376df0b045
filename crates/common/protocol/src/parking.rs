//! What a stopping node leaves with its machine's keeper, and what the two say to each other.
//!
//! Keepers outlive releases, so no encoding here changes. A later release puts what it adds to a baton
//! in [`Baton::memory`], which no keeper reads.

use crate::cell::{CellCertificate, Seated};
use crate::disk::SyncedLog;
use crate::ids::{CellId, Hash, MachineTag, MemberId, SeatId};
use crate::keys::CellSecret;
use crate::signed::Statement;
use crate::token::EnclaveSigned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The level from which members park.
pub const PARKING_LEVEL: u8 = 5;

/// All that a member has promised and that its log does not hold. One launch or keeper has it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Baton {
    pub cell: CellId,
    pub certificate: CellCertificate,
    pub member: MemberId,
    /// How often the member has parked, this time included.
    pub hop: u32,
    /// Of the launch that parked. No lower one may resume.
    pub security_version: u32,
    pub signer_serial: u32,
    pub secret: CellSecret,
    pub rules: CellRules,
    /// Raft's term and vote, in a format that any release of the rules' level reads.
    pub memory: Vec<u8>,
}

impl Baton {
    /// Any launch that attests can send a baton, but only a member has its cell's secret.
    pub fn is_genuine(&self) -> bool {
        self.certificate.id() == self.cell && self.certificate.key == self.secret.signing().public()
    }
}

/// Who votes in a cell, and who may hold its secret.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRules {
    /// A committed entry after which these held. The higher it is, the newer they are.
    pub index: u64,
    pub term: u64,
    pub level: u8,
    pub node_floor: u32,
    pub signer_floor: u32,
    /// The voters, and during a change of voters then the outgoing ones.
    pub voter_sets: Vec<Vec<Seated>>,
    pub seats: BTreeMap<SeatId, MachineTag>,
    /// Only those machines that have a seat, so that the rules stay small.
    pub revoked: BTreeSet<MachineTag>,
}

impl CellRules {
    pub fn votes(&self, member: MemberId) -> bool {
        self.voter_sets.iter().flatten().any(|voter| voter.member == member)
    }

    /// Whether `member` votes for the seat that `machine` has.
    pub fn votes_on(&self, member: MemberId, machine: MachineTag) -> bool {
        let mut voters = self.voter_sets.iter().flatten();
        voters.any(|it| it.member == member && self.seats.get(&it.seat) == Some(&machine))
    }

    /// Whether `agrees` holds for a majority of each set of voters. A revoked one never agrees.
    pub fn has_majority(&self, agrees: impl Fn(MemberId) -> bool) -> bool {
        let counts = |voter: &&Seated| {
            agrees(voter.member)
                && self.seats.get(&voter.seat).is_some_and(|it| !self.revoked.contains(it))
        };
        let carries =
            |voters: &Vec<Seated>| 2 * voters.iter().filter(counts).count() > voters.len();
        !self.voter_sets.is_empty() && self.voter_sets.iter().all(carries)
    }

    /// Whether such a launch may be given the cell's secret.
    pub fn check_launch(
        &self,
        machine: MachineTag,
        security_version: u32,
        signer_serial: u32,
    ) -> Result<(), BatonRefused> {
        if self.revoked.contains(&machine) || !self.seats.values().any(|&it| it == machine) {
            Err(BatonRefused::Machine)
        } else if security_version < self.node_floor || signer_serial < self.signer_floor {
            Err(BatonRefused::BelowFloor)
        } else {
            Ok(())
        }
    }

    pub fn adopt_if_newer(&mut self, other: &Self) {
        if other.index > self.index {
            self.clone_from(other);
        }
    }
}

/// Why a keeper does not give a baton to a launch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum BatonRefused {
    #[error("too few voters, running or parked, have answered")]
    NoMajority,
    #[error("this machine has been revoked, or has no seat")]
    Machine,
    #[error("this node's manifest is below one of the cell's floors")]
    BelowFloor,
    #[error(
        "this node's manifest has a lower security version or an older signing key than the one \
         that parked; sign the image again"
    )]
    BelowParkedLaunch,
    #[error("the cell uses entries that this node's release cannot read")]
    ReleaseTooOld,
}

/// What anyone may know of a baton.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parked {
    pub cell: CellId,
    pub member: MemberId,
    pub hop: u32,
    pub log: SyncedLog,
}

/// The end file of a member whose baton has been erased.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndFile {
    pub cell: CellId,
    pub member: MemberId,
    pub hop: u32,
    pub sealed: Vec<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    /// It runs, has a leader, and its disk takes writes.
    Working,
    /// It runs, but could not now help a node to join.
    Waiting,
    Parked,
}

/// A member's or its keeper's word, given after a keeper made `nonce`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollAnswer {
    pub nonce: Hash,
    pub member: MemberId,
    pub presence: Presence,
    pub rules: CellRules,
    proof: Hash,
}

impl RollAnswer {
    pub fn new(
        secret: &CellSecret,
        nonce: Hash,
        member: MemberId,
        presence: Presence,
        rules: &CellRules,
    ) -> Self {
        let proof = secret.prove(ROLL_ANSWER, &(nonce, member, presence, rules));
        Self { nonce, member, presence, rules: rules.clone(), proof }
    }

    pub fn is_genuine(&self, secret: &CellSecret) -> bool {
        let Self { nonce, member, presence, rules, proof } = self;
        secret.has_proved(ROLL_ANSWER, &(nonce, member, presence, rules), *proof)
    }
}

const ROLL_ANSWER: &str = "tallyguard roll answer";

/// A founder's word that it has yet to get the secret, and so has applied nothing. It has a vote
/// all the same, so it answers a roll call with its launch key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FounderAnswer {
    pub nonce: Hash,
}

impl Statement for FounderAnswer {
    const KIND: &'static str = "founder's roll answer";
}

/// How far one launch's roll call has come. Whether to resume is the launch's choice.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollTally {
    pub number: u64,
    pub nonce: Hash,
    /// The newest of any answer.
    pub rules: CellRules,
    pub answers: BTreeMap<MemberId, Presence>,
    /// The cell's batons, the oldest first, and whether the launch may take each.
    pub batons: Vec<(Parked, Result<(), BatonRefused>)>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ToKeeper {
    /// The last thing that a launch sends. It has no reply.
    Park { baton: Box<Baton>, log: SyncedLog, end_file: Vec<u8> },
    /// Asks for the tally. A higher `number` first begins a new roll call.
    CallRoll { cell: CellId, number: u64, level: u8 },
    /// An answer to the sender's roll call. The reply is the tally.
    Count(Box<RollAnswer>),
    /// The reply is the baton, or else the tally.
    Take(Parked),
    /// Another keeper's roll call, which the launch `asker` has brought.
    Answer { cell: CellId, nonce: Hash, asker: MemberId },
    /// The logs of the cell's other members are being deleted, and those of lower generations. It
    /// may come late, so it concerns only the very batons that were kept when its link was made.
    Forget { cell: CellId, except: Vec<MemberId>, generations_below: u16 },
    /// Erases the cell's batons, for a recovery.
    End { cell: CellId },
    /// Its reply also shows that all before it has been answered.
    List,
    /// The same as [`Self::Count`].
    CountFounder(Box<EnclaveSigned<FounderAnswer>>),
    /// The sender has not used this baton, and never will. If it went out on this link, the member
    /// parks again at the next hop. It has no reply. A keeper of release 0.5 closes the link.
    GiveBack(Parked),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FromKeeper {
    /// In place of a tally.
    NoBaton,
    Tally(Box<RollTally>),
    Baton(Box<Baton>),
    Answers {
        asker: MemberId,
        answers: Vec<RollAnswer>,
    },
    Ended(Vec<EndFile>),
    Parked(Vec<Parked>),
}
