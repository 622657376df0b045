//! Ports that anyone may connect to. Nodes and relays share this, so it is trusted code.
#![forbid(unsafe_code)]

mod listen;
mod monitor;

pub use listen::{accept, bind, serve_each};
pub use monitor::{Monitored, serve_monitoring};
