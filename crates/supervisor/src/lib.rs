//! What a node's host does: it launches the node, gives it a disk, and starts it again.
//!
//! None of this is trusted. A host that does otherwise can only stop its own node.
#![forbid(unsafe_code)]

pub mod data_dir;
pub mod keeper;
pub mod keeper_socket;
mod left_dirs;
mod left_under_0_4;
mod lender;
mod names;
pub mod node;
mod restart;
pub mod supervisor;

/// Until its `exec`, one test's child has every other test's files open too.
#[cfg(test)]
static SPAWNING: std::sync::Mutex<()> = std::sync::Mutex::new(());
