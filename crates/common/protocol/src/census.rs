//! What a cell shows of the volumes that it keeps, and of those that it no longer does.

use crate::ids::{Lineage, MachineTag, ProgramId, Route, VolumeId};
use serde::{Deserialize, Serialize};

/// How many of a cell's live volumes one release of a program has last booted on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseCount {
    pub program: Option<ProgramId>,
    /// None for the volumes that have never booted.
    pub security_version: Option<u32>,
    pub volumes: u64,
}

/// Where a volume is, by one cell's record of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Whereabouts {
    Here {
        /// Where its last claimant ran.
        machine: Option<MachineTag>,
        /// It has reached this. The latest is known only to a majority.
        counter: u64,
    },
    Left {
        to: Route,
        moves: u32,
        /// Its counter as it left, if an instance owned it then.
        owned_at: Option<u64>,
    },
    Destroyed,
}

/// Like [`crate::admin::OpenMove`], for an order that has no names.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenMoveById {
    pub sequence: u64,
    pub to: Lineage,
    pub volumes: Vec<VolumeId>,
}
