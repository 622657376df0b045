//! A mesh node as a state machine. It has no socket, disk or clock: the server and the simulator
//! feed a [`Node`] events and carry out its [`Output`]s.
//!
//! # Why a host cannot wind a cell back
//!
//! A member is one launch. Its id comes from a key that dies with the process, and it never reads
//! a disk to vote or answer. A restarted node or a clone is a stranger, which gets the cell's state
//! from its peers and then takes a seat by joint consensus. So Raft sees only members that stop for
//! good, the model that it is proven in, whatever the hosts do with their disks.
//!
//! Every answer, a read's too, waits for an entry that this node proposed after the request came.
//! That entry commits only on a majority's synced logs, and only in the term it was proposed in.
//!
//! | Module | Job |
//! |---|---|
//! | `node` | The public face: founding, waiting to be admitted, then membership |
//! | `member` | One turn of an admitted node |
//! | `proposals` | Batching, and the one way out for an answer |
//! | `consensus` | The Raft library, its storage and its elections |
//! | `state` | What the log's entries build: volumes, roster and policy |
//! | `presence`, `steward` | Who is healthy, and the leader's next change of members |
//! | `log` | What goes to disk, and how a recovery reads it |
#![forbid(unsafe_code)]

mod candidate;
mod consensus;
mod courier;
mod log;
mod member;
mod message;
mod node;
mod output;
mod presence;
mod proposals;
mod state;
mod steward;
mod view;

pub use consensus::Retention;
pub use log::{LogRecord, SealedLog};
pub use message::PeerMessage;
pub use node::{Node, RollCall, Start};
pub use output::{ExitReason, Output};
pub use state::{LEVEL, LogRecordV1, Peer};
