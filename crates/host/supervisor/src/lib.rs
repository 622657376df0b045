//! What a host does for its node or its store: it launches it, gives it a disk, and starts it again.
//!
//! None of this is trusted. A host that does otherwise can only stop its own.
#![forbid(unsafe_code)]

pub mod adoption;
pub mod data_dir;
pub mod keeper;
pub mod keeper_socket;
mod left_under_0_4;
mod names;
pub mod node;
mod node_input;
mod parked_sign;
mod path_watch;
mod restart;
pub mod seeding;
pub mod store;
pub mod supervisor;
