//! Keepers, and nodes that park with them. The keepers and the nodes' choices are the product's own.
//!
//! | Module | Job |
//! |---|---|
//! | `keepers` | Their launches and links |
//! | `stopping` | A node's gate, its end or its baton, and the reading of a parked log |
//! | `faults` | What hosts and careless operators do |
//! | `recovery` | Recoveries beside parked members |
//! | `thief` | A retired key's enclave, which asks every keeper for the secret |

mod faults;
mod keepers;
mod recovery;
mod stopping;
mod thief;

pub use faults::ParkingFault;
pub use keepers::{KeeperId, KeeperLink, KeeperProcess};

use crate::rng::SeededRng;

/// The part of a plan that only runs with keepers have.
#[derive(Debug, Clone, Copy, Default)]
pub struct ParkingPlan {
    /// The share of a node's turns at whose gate it is stopped, during the chaos.
    pub stops_at_gate: f64,
    /// The same for turns in which it votes in an election or changes its voters.
    pub stops_at_milestone: f64,
    /// The share of batons and of requests for them that hosts deliver once more, later.
    pub replays: f64,
}

impl ParkingPlan {
    pub fn draw(rng: &mut SeededRng) -> Self {
        Self {
            stops_at_gate: rng.one_of(&[0.0, 0.0, 0.0003, 0.002]),
            stops_at_milestone: rng.one_of(&[0.0, 0.02, 0.15]),
            replays: rng.one_of(&[0.0, 0.3, 1.0]),
        }
    }
}
