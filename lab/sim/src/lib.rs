//! A seeded, deterministic simulator that drives the real cores of the mesh, the relay and the SDK.
//!
//! It stands in for everything round them: clocks, links, disks, hosts and the fleet's operator.
//! One seed draws a `plan`, and plays a spell of chaos and then a calm in which all must heal.
//!
//! | Module | Job |
//! |---|---|
//! | `story` | One seed from start to end |
//! | `shrunk` | Seeds with tiny size limits |
//! | `world` | Virtual time and its events |
//! | `mesh` | Nodes, their links and their disks |
//! | `fleet` | Programs and their disks, agents, gateways and their connections |
//! | `operator` | Founding, orders and recovery |
//! | `faults` | What goes wrong |
//! | `calm` | What must work again afterwards |
//! | `audit` | Checks on every answer, beside those that `tallyguard-check` makes on the history |
#![forbid(unsafe_code)]

mod audit;
mod calm;
mod faults;
mod fleet;
mod hard;
mod keys;
mod mesh;
mod operator;
mod plan;
mod rng;
mod shrunk;
mod story;
mod sweep;
#[cfg(test)]
mod tests;
mod world;

pub use hard::Hard;
pub use story::{Run, run};
pub use sweep::{Failure, Limits, Summary, sweep};
