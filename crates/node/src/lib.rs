//! A mesh node's process: the sockets, disk and threads round the state machine.
//!
//! ```text
//! clients ◀──▶ doors ◀──▶ core ◀──▶ peers
//!                ▲          ▲
//!                ▼          ▼
//!            greeters   log writer ──▶ checkpoints
//! ```
//!
//! | Module | Job |
//! |---|---|
//! | `launch` | From the host's settings to running threads |
//! | `driver` | The core's thread: feeds the state machine and carries out what it says |
//! | `door` | Client links: MACs, handshakes and fair budgets |
//! | `peers` | Attested, encrypted links to other nodes |
//! | `log`, `disk` | The sealed log, and the core's use of it through the disk's faults |
//! | `monitor` | Metrics, probes and the account of the node's state in its logs |
#![forbid(unsafe_code)]

mod clerk;
mod courier;
mod disk;
mod door;
mod driver;
mod input;
mod launch;
pub mod log;
mod mailbox;
mod monitor;
pub mod peers;
mod stored_logs;
mod threads;

pub use disk::AfterSync;
pub use door::quotas;
pub use launch::{main, main_with_hook};
pub use stored_logs::read_logs;
