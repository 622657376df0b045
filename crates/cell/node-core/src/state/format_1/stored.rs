//! The types in a log of format 1, field for field. Never change them.
//!
//! Those that come from the protocol crate are hashed into a cell's identity, so are frozen too.
#![expect(dead_code, reason = "a field that a recovery does not need must still be read past")]

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::cell::{CellCertificate, CellRef, Seat};
use tallyguard_protocol::ids::{
    CellId, Digest, Hash, Lineage, MemberId, OwnerId, ProgramId, PublicKey, SeatId, VolumeId,
};
use tallyguard_protocol::signed::Signed;

#[derive(Deserialize)]
pub enum Content {
    Checkpoint { state: Box<State>, tail: Vec<Entry>, halted: bool },
    Append { entries: Vec<Entry>, committed: u64 },
}

#[derive(Deserialize)]
pub struct State {
    pub index: u64,
    pub term: u64,
    pub lineage: Lineage,
    pub generation: u16,
    pub membership: Membership,
    pub floors: Floors,
    pub migrations: BTreeMap<u64, Migration>,
    pub last_order: Option<DecidedOrder>,
    #[serde(deserialize_with = "from_pages")]
    pub rows: BTreeMap<VolumeId, VolumeState>,
}

fn from_pages<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<BTreeMap<VolumeId, VolumeState>, D::Error> {
    Ok(Vec::<Vec<(VolumeId, VolumeState)>>::deserialize(from)?.into_iter().flatten().collect())
}

#[derive(Deserialize)]
pub struct Membership {
    pub seats: BTreeMap<SeatId, Seat>,
    pub retired: BTreeSet<SeatId>,
    pub members: BTreeMap<MemberId, Holder>,
    pub voters: BTreeSet<MemberId>,
    pub outgoing: BTreeSet<MemberId>,
    pub wanted_voters: u8,
    permit: Option<MemberId>,
    pub changed: u64,
}

#[derive(Deserialize)]
pub struct Holder {
    pub peer: Peer,
    pub seat: SeatId,
    pub admitted: u64,
}

#[derive(Deserialize)]
pub struct Peer {
    pub member: MemberId,
    pub machine: PublicKey,
    pub security_version: u32,
    pub signer_serial: u32,
}

#[derive(Deserialize)]
pub struct Floors {
    pub node: u32,
    pub signer: u32,
    pub programs: BTreeMap<ProgramId, (String, u32)>,
}

#[derive(Deserialize)]
pub struct Migration {
    pub to: Lineage,
    pub generation: u16,
    pub records: Vec<(VolumeId, Record)>,
    pub addresses: Vec<String>,
}

#[derive(Deserialize)]
pub struct DecidedOrder {
    pub sequence: u64,
    pub hash: Hash,
    pub outcome: Result<(), OrderRefused>,
}

#[derive(Deserialize)]
pub enum OrderRefused {
    Sequence(u64),
    SignerRetired,
    RetiresItself,
    FloorIsHigher(u32),
    NoSuchSeat(SeatId),
    NotAVoter(SeatId),
    Unhealthy,
    PermitOpen(SeatId),
    Seats(BadRules),
    NotHere(VolumeId),
    TooManyVolumes,
    SameCell,
    TooManyMoves,
}

#[derive(Deserialize)]
pub enum BadRules {
    Roots,
    VoterCount(u8),
    SeatCount(u8, usize),
    RepeatedSeat(SeatId),
    ZoneName(SeatId),
    Zones,
}

#[derive(Clone, Copy, Deserialize)]
pub enum VolumeState {
    Unknown,
    Live(Record),
    Destroyed,
    Moved { to: CellRef, moves: u32 },
}

#[derive(Clone, Copy, Deserialize)]
pub struct Record {
    pub counter: u64,
    pub digest: Digest,
    pub owner: Option<OwnerId>,
    pub epoch: u64,
    pub security_version: u32,
    pub moves: u32,
}

#[derive(Deserialize)]
pub struct Entry {
    pub term: u64,
    pub index: u64,
    pub changes_members: bool,
    pub payload: Bytes,
}

#[derive(Deserialize)]
pub enum Body {
    Batch(Vec<(VolumeId, Sender, Command)>),
    Change(Change),
    Order(Box<Vetted>),
    Import(Vec<(VolumeId, Record)>),
    Delivered(u64),
}

#[derive(Deserialize)]
pub struct Sender {
    pub owner: OwnerId,
    pub security_version: u32,
    pub native: bool,
}

#[derive(Deserialize)]
pub enum Command {
    Head,
    Claim { epoch: u64, digest: Digest },
    Advance { counter: u64, digest: Digest },
    Destroy,
    Alarm(u8),
}

#[derive(Deserialize)]
pub enum Change {
    Admit { peer: Peer, seat: SeatId },
    Evict(MemberId),
    EnterJoint(BTreeSet<MemberId>),
    LeaveJoint,
}

#[derive(Deserialize)]
pub struct Vetted {
    pub cell: CellId,
    pub sequence: u64,
    pub action: Action,
    pub signer_serial: u32,
    healthy: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Action {
    AddSeat(Seat),
    RemoveSeat(SeatId),
    SetVoters(u8),
    Permit(SeatId),
    CancelPermit,
    NodeFloor(u32),
    ProgramFloor { program: String, version: u32 },
    SignerFloor(u32),
    Destroy(Vec<VolumeId>),
    Move { volumes: Vec<(Lineage, String)>, to: Signed<CellCertificate>, addresses: Vec<String> },
}
