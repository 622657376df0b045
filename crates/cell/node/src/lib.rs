//! A mesh node's process: the sockets, disk and threads round the state machine.
//!
//! ```text
//! clients ◀──▶ I/O threads ◀──▶ core ◀──▶ peers
//!                   ▲             ▲
//!                   ▼             ▼
//!          handshake threads  log writer ──▶ checkpoints
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | `launch` | From the host's settings to running threads |
//! | `driver` | One turn of the core: feeds the state machine and carries out what it says |
//! | `turns`, `sleep` | Which thread takes the next turn, and when |
//! | `client_io` | The I/O threads for client links: MACs, handshakes and fair budgets |
//! | `peers` | Attested, encrypted links to other nodes |
//! | `log`, `disk` | The sealed log, and the core's use of it through the disk's faults |
//! | `stop_request`, `stopping`, `gate` | Stopping in good order on a signal, a panic or a failed allocation |
//! | `parking`, `keeper_link` | The keeper, and a node's link to it |
//! | `monitor` | Metrics, probes and the account of the node's state in its logs |
#![forbid(unsafe_code)]

mod admin_queue;
mod client_io;
mod disk;
mod driver;
mod gate;
mod giving_way;
mod input;
mod keeper_link;
mod launch;
pub mod log;
mod mailbox;
mod migration_sender;
mod monitor;
mod parking;
pub mod peers;
mod sleep;
mod stop_request;
mod stopping;
mod stored_logs;
mod threads;
mod turns;
mod unread_logs;

pub use client_io::quotas;
pub use disk::AfterSync;
pub use launch::{main, main_with_hook};
pub use stop_request::stop_after_abort;
pub use stored_logs::read_logs;

#[cfg(doc)]
#[doc = include_str!("formats.md")]
pub mod formats {}
