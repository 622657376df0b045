//! What other threads tell the core.

use crate::keeper_link::KeeperLink;
use crate::peers::NewLink;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_enclave::Dir;
use tallyguard_io::ConnectionId;
use tallyguard_node_core::{ResumableLog, TaskResult};
use tallyguard_protocol::frame::AuthenticatedRequest;
use tallyguard_protocol::handshake::Creation;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::parking::{FromKeeper, Parked};
use tallyguard_protocol::status::RestartObstacle;
use tallyguard_protocol::transfer::FromCell;

pub enum Input {
    Request(AuthenticatedRequest, Ticket),
    Creation(Box<Creation>, Ticket),
    Admin(AdminCall),
    Disk(DiskEvent),
    /// A recovery node's disk holds a log that it did not read.
    UnreadLog,
    RestartObstacle(Option<RestartObstacle>),
    /// The node is to stop, and its log is broken.
    Halt,
    Keeper(Box<KeeperEvent>),
    Linked(Box<NewLink>),
    /// Another thread has finished coding a peer's message.
    Coded,
    TaskDone(Box<TaskResult>),
    Delivered(Box<FromCell<Receipt>>),
}

/// Stands for a request while the core has it.
#[derive(Debug, Clone, Copy)]
pub struct Ticket {
    pub io_thread: u16,
    pub slot: u32,
    /// The slot holds a welcome, and not a request.
    pub is_welcome: bool,
}

/// Where an envelope came from, and so where its response goes.
#[derive(Debug, Clone, Copy)]
pub struct ReturnAddress {
    pub link: ConnectionId,
    pub route: Route,
    pub tag: u64,
}

pub struct AdminCall {
    pub body: Vec<u8>,
    pub io_thread: u16,
    pub from: ReturnAddress,
}

/// Numbers what the host has said of its data path, from 1.
pub type PathChange = u64;

/// What the disk's threads tell the core.
pub enum DiskEvent {
    Synced {
        sequence_number: u64,
        took: Duration,
        /// How often the log had moved by then.
        moves: u64,
    },
    Failed(io::Error),
    WantsCheckpoint,
    Working,
    /// The data path may no longer lead to the node's directory.
    PathChanged(PathChange),
    /// The host has handed over another directory or another name, and this node has locked it.
    Moved {
        to: Dir,
    },
    /// The node has the directory that the path led to at that change.
    Followed(PathChange),
}

/// What the threads that deal with the keeper tell the core. All that is said of one link comes
/// before the next is offered.
pub enum KeeperEvent {
    Offered,
    Linked(Arc<KeeperLink>),
    Heard(FromKeeper),
    /// The link is lost, or the host has found no keeper.
    Absent,
    LogRead(Parked, Option<Box<ResumableLog>>),
}
