//! What a node shares with the host that launches it and the tools that operate it.
//!
//! Operators' tools depend on this crate, and not on the node. The node uses it too, so it is
//! trusted code.

pub mod admin_client;
#[allow(unsafe_code)]
mod btrfs;
pub mod data_dir;
pub mod home;
pub mod keeper;
pub mod settings;
