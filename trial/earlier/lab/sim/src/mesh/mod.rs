//! The mesh's side of the world: cells, their machines, and the launches of nodes on them.

mod admin;
mod cell;
mod clients;
mod disk;
mod forgery;
mod launch;
mod links;
mod process;
mod upgrade;

pub use admin::AdminCaller;
pub use cell::{Cell, Place};
pub use clients::{Recipient, Ticket};
#[cfg(test)]
pub use disk::Log;
pub use forgery::Forgery;
pub use launch::Death;
pub use links::{Cut, HiddenCommit};
pub use process::{NodeId, Process};
