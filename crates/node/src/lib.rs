//! A mesh node's process: the sockets, disk and threads round the state machine.
#![forbid(unsafe_code)]

pub mod admin_client;
pub mod settings;
