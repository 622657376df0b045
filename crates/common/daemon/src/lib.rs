//! What every server needs: ports that anyone may connect to, and logging.
//!
//! Nodes and relays share this, so it is trusted code.
#![forbid(unsafe_code)]

mod connect;
mod contain;
mod guests;
mod hearing;
mod listen;
pub mod logging;
mod monitor;

pub use connect::connect;
pub use contain::{contain, is_contained};
pub use guests::serve_each;
pub use hearing::{HeardLinks, LastHeard};
pub use listen::{accept, bind, keep_alive, raise_file_limit};
pub use monitor::{Monitored, serve_monitoring};
pub use tallyguard_io::send_at_once;
pub use tallyguard_io::{Endpoint, known_names, port_of, recall_names, resolve};
