//! A node's view of itself and its cell, for people and monitors. Safety never rests on it.

use crate::cell::Seat;
use crate::disk::DiskFault;
use crate::ids::{CellId, Lineage, MachineTag, MemberId, SeatId};
use crate::parking::BatonRefused;
use crate::parking::CellRules;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The level of the oldest release that may run beside this one.
pub const OLDEST_LEVEL: u8 = 4;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub lineage: Lineage,
    /// None before the charter is installed.
    pub cell: Option<CellId>,
    pub member: MemberId,
    pub seat: Option<SeatId>,
    pub state: SeatState,
    pub condition: Condition,
    pub leader: Option<MemberId>,
    pub term: u64,
    /// How many changes of leader this member has seen, after its first leader.
    pub elections: u64,
    pub applied: u64,
    /// Why this node's disk does not count as durable, if it does not.
    pub disk: Option<DiskFault>,
    /// Why its host could not launch it again, as the host says.
    pub restart_obstacle: Option<RestartObstacle>,
    /// None until the node has the cell's state. A seat is down in it if this node cannot reach it.
    pub view: Option<CellView>,
    /// It is asked for by itself, since release 0.4 reads the rest.
    #[serde(skip)]
    pub parking: Option<ParkingStatus>,
    /// So is this, which release 0.5 does not give.
    #[serde(skip)]
    pub keeper: Option<KeeperStatus>,
}

/// What a node knows of keepers and batons.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParkingStatus {
    /// It would park if it stopped now.
    pub has_keeper: bool,
    /// How often its member has resumed.
    pub hop: u32,
    /// The voter that is parked with this launch's keeper.
    pub parked: Option<MemberId>,
    /// The running and parked voters that have answered this launch are a majority.
    pub can_resume: bool,
    /// Why its keeper gives it no baton, though it holds one.
    pub refusal: Option<BatonRefused>,
    /// Its disk does not hold the log that the baton names.
    pub lacks_log: bool,
}

/// Which keeper a launch has.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperStatus {
    /// The launch may have a keeper that has yet to say what it holds. So it may yet resume a member.
    pub is_silent: bool,
    pub linked: Option<LinkedKeeper>,
    /// The newest rules that this launch knows of, while it waits to resume.
    pub rules: Option<CellRules>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkedKeeper {
    /// Each launch of a keeper has its own.
    pub id: MemberId,
    pub security_version: u32,
    /// The node would park with it if it stopped now.
    pub is_in_use: bool,
}

impl NodeStatus {
    /// The voter that this launch could resume.
    pub fn parked(&self) -> Option<MemberId> {
        let ParkingStatus { parked, hop, .. } = self.parking?;
        // It may have resumed between the two questions.
        parked.or((hop > 0 && self.view.is_none()).then_some(self.member))
    }

    /// Whether a voter may be parked here, unknown to this launch.
    pub fn awaits_its_keeper(&self) -> bool {
        let could_resume = self.cell.is_some() && self.state != SeatState::Voter;
        could_resume
            && self.parked().is_none()
            && self.keeper.as_ref().is_some_and(|it| it.is_silent)
    }

    /// Whether a rollout may go on: this node has its place, and the cell can spare a voter.
    pub fn readiness(&self) -> Result<(), String> {
        if let Some(fault) = self.disk {
            return Err(fault.to_string());
        }
        let can_spare_one = self.view.as_ref().is_some_and(|view| view.failures_tolerated > 0);
        match (self.condition, self.state) {
            (Condition::Open, SeatState::Voter | SeatState::Spare) if self.leader.is_none() => {
                Err("the cell serves, but this node has no leader".into())
            }
            (Condition::Open, SeatState::Voter | SeatState::Spare) if can_spare_one => Ok(()),
            (Condition::Open, SeatState::Voter | SeatState::Spare) => {
                Err("the cell serves, but it cannot lose another voter".into())
            }
            (Condition::Open, _) => Err("the node is still joining".into()),
            (closed, _) => Err(closed.to_string()),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SeatState {
    Voter,
    Joining,
    Spare,
    Down,
    /// Only the tools say this, since peers cannot tell it from down.
    Parked,
}

impl SeatState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Voter => "voter",
            Self::Joining => "joining",
            Self::Spare => "spare",
            Self::Down => "down",
            Self::Parked => "parked",
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestartObstacle {
    MeshDirectory,
    Manifest,
    Platform,
    SeatRemoved,
}

impl std::fmt::Display for RestartObstacle {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let why = match self {
            Self::MeshDirectory => {
                "its mesh directory lacks a valid config or the current charter, or its data \
                 directory cannot be opened"
            }
            Self::Manifest => {
                "its manifest does not match its binary or its cell, or is too old for it"
            }
            Self::Platform => "its platform does not answer",
            Self::SeatRemoved => "its seat has been removed, and votes only until a spare runs",
        };
        write!(f, "could not restart: {why}")
    }
}

/// Whether the cell serves, as far as this node can tell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Condition {
    Open,
    AwaitingCharter,
    NoMajority,
    MajorityRestarted,
    Halted,
    AwaitingActivation,
    ReleaseTooOld,
    DisksStalled,
    CellTooOld,
}

impl std::fmt::Display for Condition {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(match self {
            Self::Open => "a majority of the voters is in reach",
            Self::AwaitingCharter => "the node is waiting for a charter signed by the root keys",
            Self::NoMajority => {
                "no majority is in reach; voters that are paused, parked or cut off can still \
                 resume the cell, which needs a recovery only if a majority is lost for good"
            }
            Self::MajorityRestarted => {
                "a majority of the voters has restarted and their disks may be old, so the cell \
                 stays closed unless they resume from their keepers; if they cannot, it needs a \
                 recovery signed by the root keys"
            }
            Self::ReleaseTooOld => {
                "the cell uses entries that this node's release cannot read; upgrade the node"
            }
            Self::CellTooOld => {
                "the cell is below level 4, so this release stays out of it; run release 0.4 on \
                 every seat until `status --json` shows level 4, and upgrade only then"
            }
            Self::DisksStalled => {
                "too few voters have a disk that takes writes; mend the disks and restart no node, \
                 and the cell resumes"
            }
            Self::Halted => "the node was halted by an order, for a recovery",
            Self::AwaitingActivation => {
                "the cell serves nobody until it is activated, for which most nodes must first copy \
                 its state; restart no node, and if `tallyguard cell install` or `tallyguard \
                 recover apply` has ended, run it again"
            }
        })
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellView {
    /// Every voter is healthy and no change of voters is open.
    pub healthy: bool,
    /// How many voters may stop at once, whichever they are.
    pub failures_tolerated: u8,
    pub voters: u8,
    /// Decisions need a majority of the old voters and of the new.
    pub swap_is_open: bool,
    pub seats: Vec<SeatView>,
    pub permit: Option<SeatId>,
    pub generation: u16,
    /// Every member's release reads entries up to this level.
    pub level: u8,
    pub volumes: u64,
    pub volume_limit: u64,
    /// Volumes that have left and that their new cell has not yet confirmed.
    pub moving: u64,
    /// Live volumes that another cell has tried to hand over with another history.
    pub conflicts: u64,
    pub next_order: u64,
    pub node_floor: u32,
    pub signer_floor: u32,
    pub program_floors: Vec<(String, u32)>,
    pub revoked_machines: BTreeSet<MachineTag>,
}

impl CellView {
    /// False for a cell that is cordoned or leaving. Tools send it no volume.
    pub fn takes_volumes(&self) -> bool {
        self.volume_limit > 0
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatView {
    pub seat: Seat,
    pub retired: bool,
    pub state: SeatState,
    pub member: Option<MemberId>,
    pub security_version: Option<u32>,
    /// The serial of the key that signed the node's manifest.
    pub signer_serial: Option<u32>,
}
