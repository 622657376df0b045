//! The question that a coordinator asks in a round, and a voter's answer.

use crate::state::{Ballot, Guards, Tip};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::timing::Micros;

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Round {
    /// Its coordinator uses each number once.
    pub number: u64,
    /// Its coordinator had seen every freeze up to this index settled.
    pub settled: u64,
    pub question: Question,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Question {
    /// Keep and sync these advances, unless their owner is shut out.
    Store(Arc<Vec<(VolumeId, Tip)>>),
    /// Say if one of these owners is shut out.
    Confirm(Arc<Vec<(VolumeId, Ballot)>>),
    /// Say what tips you hold for these volumes.
    Lookup(Arc<Vec<VolumeId>>),
    /// As `Store`, for a voter that may lack some of the owners' claims. Those are all in the log
    /// up to `claimed_by`. Each advance has its owner's guards at the same position.
    StoreGuarded { advances: Arc<Vec<(VolumeId, Tip)>>, guards: Vec<Guards>, claimed_by: u64 },
}

impl Question {
    pub fn requests(&self) -> usize {
        match self {
            Self::Store(advances) | Self::StoreGuarded { advances, .. } => advances.len(),
            Self::Confirm(owners) => owners.len(),
            Self::Lookup(volumes) => volumes.len(),
        }
    }

    /// How many advances it asks the voter to store, if it asks for that.
    pub fn advances(&self) -> Option<usize> {
        match self {
            Self::Store(advances) | Self::StoreGuarded { advances, .. } => Some(advances.len()),
            Self::Confirm(_) | Self::Lookup(_) => None,
        }
    }
}

/// A voter's answer to a round. Positions count the items of its question.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub round: u64,
    /// The voter's rules index as it voted. If that is ahead of the coordinator's, the vote may
    /// have come too late for a drain, and counts only once the coordinator has caught up.
    pub rules_index: u64,
    /// The items whose owner the voter knows to be frozen or replaced.
    pub refused: Vec<u32>,
    /// What the voter holds for the items of a lookup.
    pub tips: Vec<(u32, Tip)>,
    /// How long it waited for the voter's disk. Only reports and the pace of rounds use it.
    pub sync: Micros,
}

/// Both of its lists are in ascending order.
impl Vote {
    #[inline]
    pub fn refuses(&self, position: u32) -> bool {
        self.refused.binary_search(&position).is_ok()
    }

    #[inline]
    pub fn tip_at(&self, position: u32) -> Option<Tip> {
        let found = self.tips.binary_search_by_key(&position, |&(position, _)| position);
        found.ok().map(|at| self.tips[at].1)
    }
}
