//! What a node's host does: it launches the node, gives it a disk, and starts it again.
//!
//! None of this is trusted. A host that does otherwise can only stop its own node.
#![forbid(unsafe_code)]

pub mod adoption;
pub mod data_dir;
pub mod keeper;
pub mod keeper_socket;
mod left_under_0_4;
mod names;
pub mod node;
mod node_input;
mod path_watch;
mod restart;
pub mod supervisor;
