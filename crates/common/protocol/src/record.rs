//! What the mesh keeps for one volume, and the commands that change it.
//!
//! A command has no result of its own. The answer to every request is the volume's [`VolumeState`]
//! at some moment after the request arrived, so a duplicate or a late reply says nothing untrue.

use crate::cell::CellRef;
use crate::ids::{Digest, OwnerId, PublicKey};
use crate::planted::Bug;
use serde::{Deserialize, Serialize};

/// An instance numbers at most this many writes past its last ack.
pub const WINDOW: u64 = 1 << 14;
/// A claim skips every counter that the previous owner could have used.
pub const CLAIM_JUMP: u64 = WINDOW + 1;
/// A counter's bits from here up hold the generation, so a recovery reuses no counter.
pub const GENERATION_SHIFT: u32 = 48;
/// The bits of [`Record::moves`] from here up hold a generation. See [`Record::moved`].
const MOVES_GENERATION_SHIFT: u32 = 16;

pub fn generation_of(counter: u64) -> u16 {
    (counter >> GENERATION_SHIFT) as u16
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    pub counter: u64,
    pub digest: Digest,
    /// Nobody, after a recovery or a [`Command::Fence`].
    pub owner: Option<OwnerId>,
    /// The counter at which the last owner claimed.
    pub epoch: u64,
    /// The highest security version that has claimed.
    pub security_version: u32,
    /// It rises whenever the volume changes cells, by one or more.
    pub moves: u32,
}

impl Record {
    /// A volume before its first claim.
    pub const UNBORN: Self = Self {
        counter: 0,
        digest: Digest::EMPTY,
        owner: None,
        epoch: 0,
        security_version: 0,
        moves: 0,
    };

    /// Whether a cell could have made this record. A counter only rises from its owner's epoch.
    pub fn is_sound(&self) -> bool {
        self.epoch <= self.counter
    }

    /// Whether a recovery that led to a cell of `generation` may have put this record back.
    pub fn predates(&self, generation: u16) -> bool {
        generation_of(self.counter).max((self.moves >> MOVES_GENERATION_SHIFT) as u16) < generation
    }

    /// The record as it leaves a cell of generation `from` for one of generation `to`. That cell's past recoveries
    /// have lost nothing of this stay, so the move's number says so. A resend keeps the number.
    pub fn moved(self, from: u16, to: u16) -> Self {
        let is_current = self.owner.is_some() && !self.predates(from);
        let moves = match is_current && self.predates(to) {
            true => u32::from(to) << MOVES_GENERATION_SHIFT | u32::from(self.moves as u16),
            false => self.moves,
        };
        Self { moves: moves.saturating_add(1), ..self }
    }

    /// Whether this record could have grown from `earlier`.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.moves >= earlier.moves
            && (self.counter > earlier.counter
                || (self.counter, self.digest) == (earlier.counter, earlier.digest))
    }
}

/// All that a cell knows of a volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum VolumeState {
    Unknown,
    Live(Record),
    /// For ever.
    Destroyed,
    Moved {
        to: CellRef,
        moves: u32,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Changes nothing.
    Head,
    /// Takes ownership, if the volume is still at this epoch and digest.
    Claim {
        epoch: u64,
        digest: Digest,
    },
    /// Moves the head. It is cumulative, so loss and reordering are harmless.
    Advance {
        counter: u64,
        digest: Digest,
    },
    Destroy,
    /// Changes nothing. The sender has ended, and says why so that the cell can record it.
    Alarm(AlarmReason),
    /// Leaves the volume with no owner, if it is still at this epoch. The head then stays where it
    /// is, so that a claimant can catch up with an owner that was writing faster than it could claim.
    Fence {
        epoch: u64,
    },
    /// Gives a new volume its empty record, which is charged to this limited signing key. No frame
    /// may hold it: a node makes it of a hello.
    Create {
        key: PublicKey,
    },
    /// Like [`Self::Head`], from a store. It is all that a store's session can ask, of any volume.
    HeadForStore,
}

/// What only a program can see: why its disk could not show the head, or that it was fenced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AlarmReason {
    Missing,
    Stale,
    Forked,
    Corrupt,
    /// The disk is sound, and proves that the mesh has lost writes.
    MeshBehind,
    /// The disk has sealed files of a volume that the cell has never seen.
    WrongMesh,
    /// The sender no longer owns the volume. If only a read showed that, no node could tell.
    Fenced,
}

impl AlarmReason {
    /// The `error` value that the program ends with.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Missing => "missing",
            Self::Stale => "stale",
            Self::Forked => "forked",
            Self::Corrupt => "corrupt",
            Self::MeshBehind => "mesh_behind",
            Self::WrongMesh => "wrong_mesh",
            Self::Fenced => "fenced",
        }
    }
}

impl Command {
    /// Whether it asks for more than an answer.
    pub fn may_change_record(&self) -> bool {
        !matches!(self, Self::Head | Self::HeadForStore | Self::Alarm(_))
    }
}

/// What a command's outcome depends on in its sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sender {
    pub owner: OwnerId,
    pub security_version: u32,
    /// The sender may create the volume here. That needs the cell that it was born in, and room for
    /// the key that signed the sender's manifest.
    pub native: bool,
}

impl VolumeState {
    /// Applies `command` in a cell at `generation`. A command that fails changes nothing.
    pub fn apply(&mut self, sender: &Sender, command: &Command, generation: u16) {
        let record = match *self {
            Self::Live(record) => record,
            Self::Unknown if sender.native => Record::UNBORN,
            _ => return,
        };
        let owns = record.owner == Some(sender.owner);
        match *command {
            Command::Claim { epoch, digest }
                if !owns && (epoch, digest) == (record.epoch, record.digest) =>
            {
                if let Some(claimed) = claim(record, sender, generation) {
                    *self = Self::Live(claimed);
                }
            }
            Command::Advance { counter, digest }
                if owns && counter > record.counter && fits(counter, generation) =>
            {
                *self = Self::Live(Record { counter, digest, ..record });
            }
            Command::Advance { counter, digest } if !owns && Bug::NoFence.is_planted() => {
                *self = Self::Live(Record { counter, digest, owner: Some(sender.owner), ..record });
            }
            Command::Fence { epoch }
                if !owns
                    && record.owner.is_some()
                    && epoch == record.epoch
                    && sender.security_version >= record.security_version =>
            {
                *self = Self::Live(Record { owner: None, ..record });
            }
            Command::Create { .. } => *self = Self::Live(record),
            Command::Destroy if owns => *self = Self::Destroyed,
            _ => {}
        }
    }
}

fn claim(record: Record, sender: &Sender, generation: u16) -> Option<Record> {
    let jump = if Bug::NoCounterJump.is_planted() { 1 } else { CLAIM_JUMP };
    let epoch = record.counter.checked_add(jump)?.max(u64::from(generation) << GENERATION_SHIFT);
    let Sender { owner, security_version, .. } = *sender;
    // Release 0.2 imported unsound records, whose epoch a claim would lower.
    let may_claim = security_version >= record.security_version && epoch >= record.epoch;
    (may_claim && fits(epoch, generation)).then_some(Record {
        counter: epoch,
        epoch,
        owner: Some(owner),
        security_version,
        ..record
    })
}

/// Whether a whole window after `counter` stays clear of the next generation's counters.
fn fits(counter: u64, generation: u16) -> bool {
    counter.checked_add(CLAIM_JUMP).is_some_and(|reach| generation_of(reach) <= generation)
}
