//! The operator's orders to a cell.

use crate::authority::Delegated;
use crate::cell::{BadRules, CellCertificate, MAX_VOLUMES, Seat};
use crate::ids::{CellId, Hash, Lineage, MachineTag, PublicKey, SeatId, VolumeId};
use crate::leavers::leaver_in;
use crate::limits::{Limits, OrderKind};
use crate::planted::Bug;
use crate::signed::{Signed, Statement};
use serde::{Deserialize, Serialize};

/// The most volumes that one order may name.
pub const MAX_ORDER_VOLUMES: usize = 1024;
/// The most that [`in_orders`] puts in one.
pub const PER_ORDER: usize = 512;
/// The most machines that one key can revoke in a cell. All keys together have twice that.
pub const MAX_REVOKED: usize = 4096;
/// The most bytes of program floors that one key can add to a cell. All keys together have twice that.
pub const PROGRAM_FLOOR_BYTES: usize = 16 << 10;
/// From level 4, a cell that has a program floor of this name creates volumes only by
/// [`Action::Enter`]. A floor of 0 is kept for good, is in every review, and follows no move.
pub const ENTERED_ONLY: &str = "tallyguard entered volumes only";
/// A cell's record of another is a program floor of 0, named with this and that cell's lineage.
pub const OTHER_CELL: &str = "tallyguard cell ";
/// The program of the benchmark's volumes. Until a cell is restricted, its claim needs no entry.
pub const BENCHMARK_PROGRAM: &str = "tallyguard benchmark";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    pub cell: CellId,
    /// One more than the cell's last. A refused order uses its number too, so none can be replayed.
    pub sequence: u64,
    pub action: Action,
}

impl Statement for Order {
    const KIND: &'static str = "order";

    fn is_within(&self, limits: &Limits) -> bool {
        limits.allow_action(&self.action)
    }
}

impl OrderRefused {
    /// Whether an order with this number, once refused so, can never take effect. Any other refusal
    /// decides nothing: a host could keep the order, and deliver it when its turn has come, or with
    /// another key's signature.
    pub fn is_final_for(&self, sequence: u64) -> bool {
        match *self {
            Self::InProgress | Self::SignerRetired => false,
            Self::Sequence { next } => sequence < next,
            _ => true,
        }
    }

    /// Whether the same order might have passed with another key's signature.
    pub fn depends_on_the_key(&self) -> bool {
        matches!(
            self,
            Self::RetiresItself
                | Self::ShareOfRecordsUsed
                | Self::TooManyRevoked
                | Self::TooManyFloors
        )
    }
}

impl SignedOrder {
    pub fn retires_itself(&self) -> bool {
        matches!(self.unverified().action, Action::SignerFloor(floor) if floor > self.signer_serial())
    }
}

/// A cell remembers this many of its latest orders.
pub const LISTED_ORDERS: usize = 256;

/// What a cell remembers of an order that used a number.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedOrder {
    pub sequence: u64,
    pub hash: Hash,
    pub kind: Option<OrderKind>,
    pub signer: PublicKey,
    pub signer_serial: u32,
    /// None while it is being carried out.
    pub outcome: Option<Result<(), OrderRefused>>,
}

pub type SignedOrder = Delegated<Order>;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Adds a spare seat.
    AddSeat(Seat),
    /// Retires a seat. Its member votes on until a spare has taken over.
    RemoveSeat(SeatId),
    SetVoters(u8),
    /// Lets this seat's voter stop. It hands over leadership, and a newcomer may replace it.
    Permit(SeatId),
    CancelPermit,
    /// Admits no node below this security version.
    NodeFloor(u32),
    /// Serves no frame from this program below this security version.
    ProgramFloor {
        program: String,
        version: u32,
    },
    /// Retires every signing key with a lower serial.
    SignerFloor(u32),
    Destroy(Vec<VolumeId>),
    Move {
        volumes: Vec<MovingVolume>,
        to: Box<Destination>,
    },
    /// Sends again those of the volumes that have left for this destination, to these addresses.
    Resend {
        volumes: Vec<MovingVolume>,
        to: Box<Destination>,
        /// Also those that it has signed for, in case a recovery there lost them.
        delivered_too: bool,
    },
    /// Gives the volumes to another program, and fences an instance of the old one.
    SetProgram {
        volumes: Vec<MovingVolume>,
        program: String,
    },
    /// Takes no new volume once the cell holds this many records.
    VolumeLimit(u64),
    /// Like `Destroy`, but a cell can check these names against a limited key's prefixes.
    DestroyNamed(Vec<MovingVolume>),
    /// Serves no program or node on this machine, ever again.
    RevokeMachine(MachineTag),
    /// Only uses its number, so that no other order with that number can take effect.
    Skip,
    /// Gives an empty record to each of these volumes that has none. They must be born in this cell.
    Enter {
        volumes: Vec<MovingVolume>,
        /// They are about to move, so like a move it needs no room under the cell's limit.
        to_leave: bool,
        /// Keeps two operators from each taking the receipt of one order for their own.
        nonce: Hash,
    },
    /// From now on only the requests of [`crate::naming`] create a volume, and `Enter` is refused.
    Restrict,
    /// Gives this identity of a restricted cell its one [`crate::naming::Tag`].
    Tag {
        salt: Hash,
    },
    /// Like `Move`, for volumes whose names the operator may lack. It passes over any that is
    /// neither live here nor on its way to that destination.
    MoveById {
        volumes: Vec<VolumeId>,
        to: Box<Destination>,
    },
    /// The cell of this lineage is leaving the mesh. It creates no volume, and is sent none, ever again.
    CellLeaves(Lineage),
    /// Stops sending volumes to this lost cell. Their redirects stay, since they may have arrived.
    EndMovesTo(Lineage),
}

impl Action {
    /// The volumes that it names in full.
    pub fn named_volumes(&self) -> &[MovingVolume] {
        match self {
            Self::Move { volumes, .. }
            | Self::Resend { volumes, .. }
            | Self::SetProgram { volumes, .. }
            | Self::DestroyNamed(volumes)
            | Self::Enter { volumes, .. } => volumes,
            _ => &[],
        }
    }

    /// The volumes that it lets a cell send, and where to.
    pub fn as_move(&self) -> Option<(impl Iterator<Item = VolumeId>, &Destination)> {
        let (ids, to) = match self {
            Self::Move { to, .. } | Self::Resend { to, .. } => (&[][..], to),
            Self::MoveById { volumes, to } => (&volumes[..], to),
            _ => return None,
        };
        Some((self.named_volumes().iter().map(MovingVolume::id).chain(ids.iter().copied()), &**to))
    }
}

impl OrderKind {
    /// None for [`Action::Skip`].
    pub fn of(action: &Action) -> Option<Self> {
        Some(match action {
            Action::Skip => return None,
            Action::Permit(_) | Action::CancelPermit => Self::Permit,
            Action::AddSeat(_) | Action::RemoveSeat(_) | Action::SetVoters(_) => Self::Seats,
            Action::NodeFloor(_) => Self::NodeFloor,
            Action::ProgramFloor { .. } => Self::ProgramFloor,
            Action::SignerFloor(_) => Self::SignerFloor,
            Action::Destroy(_) | Action::DestroyNamed(_) => Self::Retire,
            Action::Move { .. } | Action::MoveById { .. } | Action::Resend { .. } => Self::Move,
            Action::EndMovesTo(_) => Self::Move,
            Action::SetProgram { .. } => Self::SetProgram,
            // Kinds are in delegations, which older releases must read. These two add the same records.
            Action::Enter { to_leave: true, .. } => Self::Move,
            Action::Enter { to_leave: false, .. } => Self::SetProgram,
            Action::Restrict => Self::Restrict,
            Action::Tag { .. } => Self::Tag,
            Action::VolumeLimit(_) | Action::CellLeaves(_) => Self::VolumeLimit,
            Action::RevokeMachine(_) => Self::RevokeMachine,
        })
    }
}

impl Limits {
    pub fn allow_action(&self, action: &Action) -> bool {
        let reaches =
            |volumes: &[MovingVolume]| volumes.iter().all(|it| self.allow_volume(&it.name));
        let names_are_allowed = match action {
            // An id does not show the name that it was made from.
            Action::Destroy(_) => self.allow_volume(""),
            Action::MoveById { .. } | Action::CellLeaves(_) | Action::EndMovesTo(_) => false,
            Action::ProgramFloor { program, .. } if leaver_in(program).is_some() => false,
            Action::DestroyNamed(volumes)
            | Action::Enter { volumes, .. }
            | Action::Move { volumes, .. }
            | Action::Resend { volumes, .. } => reaches(volumes),
            Action::SetProgram { volumes, program } => {
                reaches(volumes) && self.allow_program(program)
            }
            Action::ProgramFloor { program, .. } => {
                let names_a_cell =
                    program.starts_with(OTHER_CELL) && !Bug::LimitedKeyNamesACell.is_planted();
                !names_a_cell && program != ENTERED_ONLY && self.allow_program(program)
            }
            Action::Restrict | Action::Tag { .. } => false,
            Action::AddSeat(_)
            | Action::RemoveSeat(_)
            | Action::SetVoters(_)
            | Action::Permit(_)
            | Action::CancelPermit
            | Action::NodeFloor(_)
            | Action::SignerFloor(_)
            | Action::VolumeLimit(_)
            | Action::RevokeMachine(_)
            | Action::Skip => true,
        };
        // A key that may give any order can already use up a number, with one that is refused.
        let kind_is_allowed = OrderKind::of(action)
            .map_or(!self.orders.is_empty(), |kind| self.orders.contains(&kind));
        names_are_allowed && kind_is_allowed
    }
}

/// Named in full, so that a cell can tell its own unclaimed volume from a stranger's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MovingVolume {
    pub born_in: Lineage,
    pub name: String,
}

/// Splits `volumes` into orders whose moves each fit one message, beside a cell's fullest floors.
pub fn in_orders(volumes: &[MovingVolume]) -> impl Iterator<Item = &[MovingVolume]> {
    const ROOM: usize = 128 << 10;
    /// The lineage, the id, the record and its binding.
    const BESIDE_A_NAME: usize = 160;
    let longest = volumes.iter().map(|volume| volume.name.len()).max().unwrap_or(0);
    volumes.chunks((ROOM / (longest + BESIDE_A_NAME)).clamp(1, PER_ORDER))
}

impl MovingVolume {
    pub fn id(&self) -> VolumeId {
        VolumeId::new(self.born_in, &self.name)
    }
}

/// The cell that volumes move to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Destination {
    #[serde(rename = "card")]
    pub certificate: Signed<CellCertificate>,
    /// Its nodes' client addresses. Only progress depends on them.
    pub addresses: Vec<String>,
}

/// Why an order changed nothing, or a migration batch was not taken whole.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OrderRefused {
    #[error("the order is out of sequence; the cell's next is number {next}")]
    Sequence { next: u64 },
    #[error("the key that signed the order has been retired")]
    SignerRetired,
    #[error("a signing key cannot retire itself; sign this order with the newer key")]
    RetiresItself,
    #[error("floors only rise, and this one is already {0}")]
    FloorIsHigher(u32),
    #[error("the cell has no seat {0}")]
    NoSuchSeat(SeatId),
    #[error("seat {0} holds no voter, so it can stop without a permit")]
    NotAVoter(SeatId),
    #[error("a permit needs healthy voters and no open change of voters; wait, then ask again")]
    Unhealthy,
    #[error("seat {0} already has a permit; restart that node or cancel the permit")]
    PermitOpen(SeatId),
    #[error(transparent)]
    Seats(#[from] BadRules),
    #[error("volume {0} is not in this cell, so nothing was done")]
    NotHere(VolumeId),
    #[error("an order names at most {MAX_ORDER_VOLUMES} volumes")]
    TooManyVolumes,
    #[error("the destination is this cell's own lineage")]
    SameCell,
    #[error("too many of this signing key's moves are under way; wait for them to finish")]
    TooManyMoves,
    #[error("the move would not fit one message to the other cell; name fewer volumes")]
    TooLarge,
    #[error(
        "the new cell lacks a floor or a revocation that the old one has; give it that order, and \
         the move goes on"
    )]
    FloorsLower,
    #[error("volume {0} is live in the new cell with another history")]
    Conflict(VolumeId),
    #[error("the new cell has already used the order for this move")]
    OrderUsed,
    #[error("an order was still being carried out")]
    InProgress,
    #[error(
        "the cell is at its limit on records, and this would add some; see `order volume-limit`"
    )]
    CellFull,
    #[error("a cell holds at most {MAX_VOLUMES} records; add a cell for more")]
    LimitTooHigh,
    #[error(
        "without the voter on seat {0}, the cell would have no healthy majority; mend the other \
         voters, or move that vote with `order remove-seat`, and then revoke the machine"
    )]
    NeedsVoter(SeatId),
    #[error("the seat's machine has been revoked; enrol it again under a new name")]
    MachineRevoked,
    #[error(
        "the order's key has used up its share of the cell's revocations; use a new signing key, \
         once every node is upgraded"
    )]
    TooManyRevoked,
    #[error(
        "the order's key is limited, and this would add more than its share of the cell's records; \
         use a key with no limits, or see `order volume-limit`"
    )]
    ShareOfRecordsUsed,
    #[error(
        "a floor for another program would take more than this key's share of the cell's room for \
         them; use a new signing key"
    )]
    TooManyFloors,
    #[error("the cell creates only names that end in its tag; see `tallyguard volume name`")]
    NotItsTag,
    #[error("a cell takes a tag only once it is restricted, and only one for each identity")]
    NoTagIsDue,
    #[error("volume {0} is not new, so none was created")]
    NotNew(VolumeId),
    #[error("that cell is being retired, and gets no more volumes")]
    CellIsLeaving,
    #[error(
        "the new cell is not fully installed; run `tallyguard cell install` for it while all cells serve"
    )]
    CellIsNew,
}

/// The order that a cell's nodes write out their memory and stop, before a recovery. Only nodes of
/// releases 0.1 and 0.2 obey it in this bare form, which never expires.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Halt {
    pub cell: CellId,
}

impl Statement for Halt {
    const KIND: &'static str = "halt order";
}

/// The roots' [`Halt`]. It holds only for the launches that issued these challenges, and only for a
/// day, or until the cell takes another order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootHalt {
    pub cell: CellId,
    /// With none, it stands for the bare form.
    #[serde(default)]
    pub challenges: Vec<Hash>,
}

impl Statement for RootHalt {
    const KIND: &'static str = Halt::KIND;

    fn hash(&self) -> Hash {
        match self.challenges.is_empty() {
            true => Halt { cell: self.cell }.hash(),
            false => Hash::of("tallyguard halt order with challenges", self),
        }
    }
}

/// A signing key's [`Halt`]. It holds for a node only during the outage in which that node issued
/// one of the challenges.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurvivorHalt {
    pub halt: Halt,
    pub challenges: Vec<Hash>,
}

impl Statement for SurvivorHalt {
    const KIND: &'static str = "halt order for survivors";
}

/// A cell's signed word on an order or a migration batch, since a host could fake a plain "done".
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The [`Statement::hash`] of what it answers.
    pub subject: Hash,
    pub outcome: Result<(), OrderRefused>,
}

impl Statement for Receipt {
    const KIND: &'static str = "receipt";
}
