//! A cell's life after its founding: getting its share of the volumes, being emptied, and leaving.
//!
//! No step keeps a state of its own. Each finds what is left to do from the cells, so a command that
//! was cut off is resumed by running it again, from any mesh directory that has the volumes' names.

mod claims;
pub mod cordon;
mod gateways;
pub mod giving_up;
mod plan;
pub mod retirement;
mod spread;
mod transfer;

pub use plan::{Grouping, MovePlan, PlannedMove};

use crate::MeshDir;
use std::num::NonZeroU32;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;

/// What every step that moves volumes needs.
pub struct Mover<'a> {
    pub mesh: &'a MeshDir,
    pub signer: Signer,
    pub grouping: Grouping,
    /// Whether a cell is believed about a volume that the register lacks, if no other disputes it.
    pub moves_unregistered: bool,
    /// The cells that the operator does without. Every other must answer.
    pub unasked: Vec<String>,
    /// The most volumes a second, from all cells together.
    pub rate: NonZeroU32,
    /// For each answer, and for each order's volumes to arrive.
    pub timeout: Duration,
}
