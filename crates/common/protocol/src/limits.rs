//! What a limited signing key may sign. It never signs a node's manifest or an activation.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most bytes that limits may take, encoded. They travel in every handshake.
pub const MAX_LIMITS: usize = 1024;

/// How many more records limited keys may add to a cell that holds `volumes`. The last sixteenth of
/// its `limit` is kept for keys with no limits, which is less than is left when the alert fires.
pub fn room_for_limited_keys(volumes: u64, limit: u64) -> u64 {
    (limit - limit.div_ceil(16)).saturating_sub(volumes)
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// The key reaches only the volumes whose names start with one of these.
    ///
    /// An empty set reaches none. A sealing key depends on the volume alone, so a limit on programs
    /// by itself would keep no volume's data from the key's holder.
    pub volume_prefixes: BTreeSet<String>,
    /// The program names that it may use, or any if there are none.
    pub programs: BTreeSet<String>,
    pub orders: BTreeSet<OrderKind>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum OrderKind {
    Permit,
    Seats,
    NodeFloor,
    ProgramFloor,
    SignerFloor,
    RevokeMachine,
    Retire,
    Move,
    SetProgram,
    VolumeLimit,
    Restrict,
    Tag,
}

impl OrderKind {
    /// Those that a limited key can be allowed.
    pub const ALL: [Self; 10] = [
        Self::Permit,
        Self::Seats,
        Self::NodeFloor,
        Self::ProgramFloor,
        Self::SignerFloor,
        Self::RevokeMachine,
        Self::Retire,
        Self::Move,
        Self::SetProgram,
        Self::VolumeLimit,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Permit => "permit",
            Self::Seats => "seats",
            Self::NodeFloor => "node-floor",
            Self::ProgramFloor => "program-floor",
            Self::SignerFloor => "signer-floor",
            Self::RevokeMachine => "revoke-machine",
            Self::Retire => "retire",
            Self::Move => "move",
            Self::SetProgram => "set-program",
            Self::VolumeLimit => "volume-limit",
            Self::Restrict => "restrict",
            Self::Tag => "tag",
        }
    }

    /// The word for an order's kind, which only a withdrawal lacks.
    pub fn name(kind: Option<Self>) -> &'static str {
        kind.map_or("withdraw", Self::as_str)
    }

    /// Whether such an order can affect volumes that it does not name.
    pub fn affects_the_whole_cell(self) -> bool {
        !matches!(self, Self::Retire | Self::Move | Self::SetProgram)
    }
}

impl Limits {
    pub fn allow_launch(&self, program: &str, volume: &str) -> bool {
        self.allow_program(program) && self.allow_volume(volume)
    }

    pub(crate) fn allow_volume(&self, name: &str) -> bool {
        self.volume_prefixes.iter().any(|prefix| name.starts_with(prefix))
    }

    pub(crate) fn allow_program(&self, name: &str) -> bool {
        self.programs.is_empty() || self.programs.contains(name)
    }
}

impl std::fmt::Display for Limits {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match Vec::from_iter(&self.volume_prefixes) {
            none if none.is_empty() => write!(f, "no volume")?,
            _ if self.allow_volume("") => write!(f, "every volume")?,
            prefixes => write!(f, "volumes whose names start with one of {prefixes:?}")?,
        }
        match Vec::from_iter(&self.programs) {
            any if any.is_empty() => write!(f, ", any program")?,
            programs => write!(f, ", the programs {programs:?}")?,
        }
        match Vec::from_iter(self.orders.iter().map(|kind| kind.as_str())) {
            none if none.is_empty() => write!(f, ", and no order"),
            orders => write!(f, ", and the orders {orders:?}"),
        }
    }
}
