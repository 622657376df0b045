//! Ports that anyone may connect to. Nodes and relays share this, so it is trusted code.
#![forbid(unsafe_code)]

mod address;
mod listen;
mod monitor;

pub use address::{port_of, resolve};
pub use listen::{accept, bind, raise_file_limit, serve_each};
pub use monitor::{Monitored, serve_monitoring};
