//! A mesh node as a state machine. It has no socket, disk or clock: the server and the simulator
//! feed a [`Node`] events and carry out its [`Output`]s.
//!
//! # Why a host cannot wind a cell back
//!
//! A member's id comes from a key that dies with its first launch, and it never trusts a disk to
//! vote or answer. A restarted node or a clone is a stranger, which gets the cell's state from its
//! peers and then takes a seat by joint consensus. Only a baton, which never leaves an enclave's
//! memory, lets a launch go on as an earlier member. So Raft sees no member that has forgotten a
//! promise, whatever the hosts do with their disks.
//!
//! Every answer, a read's too, waits for a majority that was asked after the request came: in a
//! round of this node's own for a volume's owner, and through the Raft log for anyone else.
//!
//! | Module | Job |
//! |---|---|
//! | `node` | The public face: founding, waiting to be admitted, then membership |
//! | `member` | One turn of an admitted node |
//! | `write_path` | A member's part in every write and read |
//! | `quorum` | Programs' requests: rounds, tips, and the one way out for an ack |
//! | `admin_proposals` | Operators' requests, which go through the leader |
//! | `consensus` | The Raft library, its storage and its elections |
//! | `patches` | Checking the records from a joiner's old disk against a snapshot |
//! | `state` | What the log's entries build: volumes, membership and policy |
//! | `failure_detector`, `slow_disks`, `failing_voters`, `reconciler`, `sync_probe` | Who is healthy, and the leader's next change of members |
//! | `unwritten_founders` | Vacating the seat of a founder that never had a log |
//! | `links`, `catch_up`, `leader_watch` | Going round a poor link, and replacing a slow leader |
//! | `log`, `stored_records` | What goes to disk, and how a recovery reads it |
//! | `marks` | What each log keeps of how far the others go |
//! | `parking` | Batons, their keeper, and the choice to resume |
#![forbid(unsafe_code)]

mod admin_proposals;
mod attested;
mod bootstrap_node;
mod bulk_work;
mod carried_logs;
mod catch_up;
mod cell;
mod consensus;
mod disk_trial;
mod failing_voters;
mod failure_detector;
mod founding_node;
mod leader_watch;
mod links;
mod log;
mod marks;
mod member;
mod message;
mod migration_scheduler;
#[cfg(test)]
mod model;
mod newcomers;
mod node;
mod output;
mod parking;
mod patches;
mod quorum;
mod reconciler;
#[cfg(test)]
mod released_formats;
mod round_trip;
mod slow_disks;
mod state;
mod stored_records;
mod sync_probe;
mod unwritten_founders;
mod view;
mod volume_map;
mod write_path;

pub use attested::AttestedPeer;
pub use bulk_work::threads_for_records;
pub use consensus::{APPEND_WINDOW, Retention};
pub use failure_detector::ClientTraffic;
pub use log::{LogRecord, ReplayedLog, ResumableLog};
pub use message::{PeerMessage, Pledge, SNAPSHOT_WINDOW};
pub use node::{Node, RollCall, Start};
pub use output::{ExitReason, Output};
pub use parking::{Keeper, LinkMemory, Note};
pub use patches::{SnapshotTask, TaskResult};
pub use quorum::{LARGE_ROUND, TipsWorker};
pub use state::{Ballot, LEVEL, LogRecordV1, Peer, Tip};
pub use stored_records::{RecordCache, RecordUpdate, threads_for_pieces};
