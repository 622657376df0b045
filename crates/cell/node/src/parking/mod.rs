//! The real side of parking, whose rules are in `tallyguard_node_core`.
//!
//! | Module | Job |
//! |---|---|
//! | `keeper` | The keeper's process |
//! | `node_side` | The threads with which a node hears its keeper, and reads a parked member's log |

pub mod keeper;
mod node_side;

pub use node_side::{KeeperListener, KeeperSide};
