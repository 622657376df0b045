//! What operators and other cells ask of a node. Each request only reads, or is signed.

use crate::activation::{RootConfirmation, SignedActivation};
use crate::authority::{Authority, Delegated};
use crate::census::{OpenMoveById, ReleaseCount, Whereabouts};
use crate::disk::DiskFault;
use crate::envelope::MAX_INSTALL;
use crate::event::{DetailedEvent, RecordedEvent};
use crate::floors::FloorLevels;
use crate::founding::{
    Cargo, Charter, DraftError, LogPart, LogReport, LoggedFloors, Offer, OperatorRecords,
};
use crate::ids::{Hash, Lineage, MachineTag, MemberId, ProgramId, Signature, VolumeId};
use crate::naming::{NamingReport, SignedCreation, SignedEntry};
use crate::order::{Halt, ListedOrder, MovingVolume, Receipt, RootHalt, SignedOrder, SurvivorHalt};
use crate::record::VolumeState;
use crate::signed::{Signed, Statement};
use crate::status::{CellView, KeeperStatus, NodeStatus, ParkingStatus};
use crate::token::EnclaveSigned;
use crate::transfer::{FromCell, MigrationBatch};
use crate::wire;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminRequest {
    /// Any node answers with [`AdminReply::Status`].
    Status,
    /// A node started to found or recover answers with [`AdminReply::Offer`].
    Offer { nonce: Hash },
    /// Gives such a node the signed charter, and the offers that it was drafted from.
    Install { charter: Box<Charter>, offers: Vec<EnclaveSigned<Offer>> },
    /// What [`Self::RootHalt`] was in releases 0.1 and 0.2. Later nodes refuse it.
    Halt(Signed<Halt>),
    /// The leader answers with [`AdminReply::Inspection`].
    Inspect { volume: VolumeId, nonce: Hash },
    /// The leader answers with [`AdminReply::Receipt`]. Repeating the last order repeats that.
    Order(Box<SignedOrder>),
    /// The leader answers with [`AdminReply::Receipt`].
    Import(Box<FromCell<MigrationBatch>>),
    /// The leader answers with [`AdminReply::Review`].
    Review { nonce: Hash },
    /// The leader answers with [`AdminReply::Receipt`]. It may be repeated at any time. A
    /// successor that is not yet active takes only [`Self::ActivateSuccessor`].
    Activate(Box<SignedActivation>),
    /// Any member answers with [`AdminReply::Events`]: the first of those numbered above `after`.
    Events { nonce: Hash, after: u64 },
    /// Any member answers with [`AdminReply::Volumes`]: the first of those that follow `after`.
    Volumes { nonce: Hash, after: Option<VolumeId> },
    /// Like [`Self::RootHalt`], by a signing key. A node that has a majority in reach refuses it.
    HaltIfClosed(Box<Delegated<SurvivorHalt>>),
    /// A node that has lost its majority answers with [`AdminReply::HaltChallenge`].
    HaltChallenge,
    /// Any member answers with [`AdminReply::Orders`]. A cell keeps them from level 3 on.
    Orders { nonce: Hash },
    /// Any member answers with [`AdminReply::Moves`]: the first open move whose order is numbered
    /// above `after`, if there is one.
    Moves { nonce: Hash, after: u64 },
    /// Like [`Self::Events`], with [`AdminReply::DetailedEvents`].
    DetailedEvents { nonce: Hash, after: u64 },
    /// What [`Self::LogReport`] was in release 0.3. Later nodes refuse it.
    LoggedFloors,
    /// Like [`Self::Activate`], with the root holders' confirmation.
    ActivateSuccessor(Box<SignedActivation>, Signed<RootConfirmation>),
    /// Any node of a cell answers with [`AdminReply::HaltChallenge`].
    RootHaltChallenge,
    /// Any node of the cell answers once its memory is on its disk, and then exits.
    RootHalt(Signed<RootHalt>),
    /// A node started to recover answers with [`AdminReply::LogReport`].
    LogReport,
    /// A node started to recover answers with [`AdminReply::LogPart`].
    LogPart { cargo: Cargo, number: u32 },
    /// Brings such a part to the node that starts the successor, once that has the charter.
    TakeLogPart(Box<Signed<LogPart>>),
    /// The leader answers with [`AdminReply::Receipt`]. It may be repeated at any time.
    Enter(Box<SignedEntry>),
    /// Any member that has a leader answers with [`AdminReply::Naming`].
    Naming { nonce: Hash },
    /// Any member answers with [`AdminReply::Census`], whose total is the number of live volumes.
    Census { nonce: Hash },
    /// Like [`Self::Volumes`], with [`AdminReply::Whereabouts`] of at most `most` volumes.
    Whereabouts { nonce: Hash, after: Option<VolumeId>, most: u16 },
    /// Like [`Self::Moves`], with [`AdminReply::MovesById`], for the moves that it leaves out.
    MovesById { nonce: Hash, after: u64 },
    /// Any node answers with [`AdminReply::Parking`].
    Parking,
    /// Any node after release 0.5 answers with [`AdminReply::Keeper`].
    Keeper,
    /// Any member answers with [`AdminReply::ClosedFloors`]. From level 6.
    ClosedFloors { nonce: Hash },
    /// The leader answers with [`AdminReply::Receipt`]. It may be repeated at any time. From level 7.
    Create(Box<SignedCreation>),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum AdminReply {
    Status(Box<NodeStatus>),
    Offer(Box<EnclaveSigned<Offer>>),
    Done,
    Inspection(Box<FromCell<Inspection>>),
    Receipt(Box<FromCell<Receipt>>),
    /// Ask another node, or this one later.
    NotLeader,
    Refused(String),
    Review(Box<FromCell<Review>>),
    /// The node has halted, but its memory is not on its disk. It exits once it is.
    HaltedInMemory(DiskFault),
    Events(Box<FromCell<Page<RecordedEvent>>>),
    Volumes(Box<FromCell<Page<ListedVolume>>>),
    /// What a [`SurvivorHalt`] or a [`RootHalt`] must list.
    HaltChallenge(Hash),
    Orders(Box<FromCell<Page<ListedOrder>>>),
    Moves(Box<FromCell<Page<OpenMove>>>),
    DetailedEvents(Box<FromCell<Page<DetailedEvent>>>),
    LoggedFloors(Box<Signed<LoggedFloors>>),
    /// To a repeated charter: the node starts the cell once these nodes have sent what they read.
    AwaitingLogs(Vec<MemberId>),
    LogReport(Box<Signed<LogReport>>),
    LogPart(Box<Signed<LogPart>>),
    Naming(Box<FromCell<NamingReport>>),
    Census(Box<FromCell<Page<ReleaseCount>>>),
    Whereabouts(Box<FromCell<Page<(VolumeId, Whereabouts)>>>),
    MovesById(Box<FromCell<Page<OpenMoveById>>>),
    Parking(ParkingStatus),
    Keeper(KeeperStatus),
    /// One item: the floors below which no write can be acked or take effect. A view shows them sooner.
    ClosedFloors(Box<FromCell<Page<FloorLevels>>>),
}

/// A volume's state at some moment after the nonce arrived.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inspection {
    pub volume: VolumeId,
    pub nonce: Hash,
    #[serde(rename = "standing")]
    pub volume_state: VolumeState,
    /// The program that the volume belongs to, if one is on record.
    pub program: Option<ProgramId>,
    /// Where its last claimant ran, if that is on record.
    pub machine: Option<MachineTag>,
}

impl Statement for Inspection {
    const KIND: &'static str = "inspection";
}

/// The leader's view at some moment after the nonce arrived. Unlike a status, it is safe to act on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Review {
    pub nonce: Hash,
    pub leader: MemberId,
    pub view: CellView,
    /// The entry that the leader had applied.
    pub index: u64,
}

impl Statement for Review {
    const KIND: &'static str = "review";
}

/// A page holds at most this many items, so that it fits one reply and holds up no write for long.
pub const PAGE_ITEMS: usize = 2048;

/// Part of a list in one member's state. It is as fresh as any [`Review`] with no higher index.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page<T> {
    /// The hash of the request, which holds a nonce and says where the page begins.
    pub request: Hash,
    /// The entry that the member had applied.
    pub index: u64,
    /// How many items the list has ever had.
    pub total: u64,
    /// Fewer than [`PAGE_ITEMS`] only at the end of the list, unless the request says otherwise.
    pub items: Vec<T>,
}

impl Statement for Page<RecordedEvent> {
    const KIND: &'static str = "page of events";
}

impl Statement for Page<DetailedEvent> {
    const KIND: &'static str = "page of detailed events";
}

/// What a list shows of a volume. It has no counter, since the latest is known only to a majority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedVolume {
    pub volume: VolumeId,
    pub state: ListedState,
    pub program: Option<ProgramId>,
    pub machine: Option<MachineTag>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListedState {
    Live { security_version: u32 },
    Destroyed,
    Moved,
}

impl Statement for Page<ListedVolume> {
    const KIND: &'static str = "page of volumes";
}

impl Statement for Page<ListedOrder> {
    const KIND: &'static str = "page of orders";
}

/// The volumes that one order has sent away, and that their new cell has not signed for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenMove {
    pub sequence: u64,
    pub to: Lineage,
    pub volumes: Vec<MovingVolume>,
}

impl Statement for Page<OpenMove> {
    const KIND: &'static str = "page of moves";
}

impl Statement for Page<ReleaseCount> {
    const KIND: &'static str = "census";
}

impl Statement for Page<(VolumeId, Whereabouts)> {
    const KIND: &'static str = "page of whereabouts";
}

impl Statement for Page<OpenMoveById> {
    const KIND: &'static str = "page of moves by id";
}

impl Statement for Page<FloorLevels> {
    const KIND: &'static str = "closed floors";
}

pub const CLOSED_FLOORS_FROM_LEVEL: u8 = 6;

impl AdminRequest {
    /// A follower passes these to the leader and returns its reply.
    pub fn needs_the_leader(&self) -> bool {
        matches!(
            self,
            Self::Inspect { .. }
                | Self::Order(_)
                | Self::Enter(_)
                | Self::Create(_)
                | Self::Import(_)
                | Self::Review { .. }
                | Self::Activate(_)
                | Self::ActivateSuccessor(..)
        )
    }

    /// Trims what a node may pass on to its leader, and so to its log. See [`Signed::trim`].
    pub fn trim(&mut self, authority: &Authority) {
        match self {
            Self::Order(order) => order.trim(authority),
            Self::Enter(entry) => entry.trim(authority),
            Self::Create(creation) => creation.trim(authority),
            Self::Import(batch) => batch.trim(authority),
            Self::Activate(activation) => activation.trim(authority),
            Self::ActivateSuccessor(activation, confirmation) => {
                activation.trim(authority);
                authority.trim(confirmation);
            }
            _ => {}
        }
    }

    pub fn hash(&self) -> Hash {
        Hash::of("tallyguard admin request", self)
    }
}

/// Checks that the nodes can be sent `plan` with its `offers`, however many roots sign it.
pub fn check_fits(
    plan: &Charter,
    operator: &OperatorRecords,
    offers: &[EnclaveSigned<Offer>],
) -> Result<(), DraftError> {
    let mut charter = Box::new(plan.clone());
    let roots = plan.body.rules.authority.roots.iter();
    charter.certificate.signatures = roots.map(|&root| (root, Signature([0; 64]))).collect();
    let request = AdminRequest::Install { charter, offers: offers.to_vec() };
    let longest = offers.iter().max_by_key(|offer| wire::ADMIN.encode(offer).len());
    let machine = longest.map(|offer| offer.token.unverified().machine);
    match operator.seats.iter().find(|seat| Some(seat.machine) == machine) {
        Some(seat) if wire::ADMIN.encode(&request).len() > MAX_INSTALL => {
            Err(DraftError::TooLong(seat.id))
        }
        _ => Ok(()),
    }
}
