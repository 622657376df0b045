//! A store's process: the sockets, directory, threads and metrics round `tallyguard-store-core`.
//!
//! One thread at a time runs the core and every socket, and waits for no disk or handshake meanwhile. So a slow
//! disk holds up no beat and no other link. Reads and writes have a pool of threads each, so a read waits for no sync.
#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod agent_link;
mod crew;
mod dir_shelf;
mod history;
mod history_file;
mod launch;
mod links;
mod metrics;
mod overhang;
mod seeds;
mod shares;
mod shell;
mod volume_share;
mod workers;

pub use dir_shelf::DirShelf;
pub use history_file::close_history;
pub use launch::{main, main_with};
