//! The owner's order that lets a founded or recovered identity begin to act.
//!
//! Until that order commits, an identity answers no program, obeys no other order, exports and
//! imports nothing, and deletes no log, so it is safe to abandon. The owner activates at most one
//! successor of each identity, and never goes back on it.

use crate::authority::Delegated;
use crate::cell::Charter;
use crate::ids::CellId;
use crate::signed::Statement;
use serde::{Deserialize, Serialize};

/// It has no sequence number: it names one identity, on which a repeat has no effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Activation {
    pub cell: CellId,
    /// The identity that it was recovered from. None at genesis.
    pub succeeds: Option<CellId>,
    pub generation: u16,
}

impl Statement for Activation {
    const KIND: &'static str = "activation";
}

pub type SignedActivation = Delegated<Activation>;

impl Activation {
    pub fn of(charter: &Charter) -> Self {
        Self {
            cell: charter.id(),
            succeeds: charter.terms.recovery.as_ref().map(|plan| plan.from),
            generation: charter.card.unverified().generation,
        }
    }

    /// Whether the owner, having chosen this identity, must never activate or recover `other`.
    /// Both are of one lineage.
    pub fn rules_out(&self, other: &Self) -> bool {
        self.cell != other.cell
            && (self.generation >= other.generation || self.succeeds == other.succeeds)
    }
}
