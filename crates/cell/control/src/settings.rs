//! What a host tells the node that it launches, and what it hears back.
//!
//! The host may lie in any of it. A lie can keep the node from serving, and no more.

use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::Duration;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::status::RestartObstacle;

/// The node's exit code after the cell has dropped or replaced it. Start it again to join afresh.
pub const EXIT_REPLACED: u8 = 75;
/// The node's exit code after an order halted it. Leave it stopped until the recovery.
pub const EXIT_HALTED: u8 = 76;
/// A recovery node's exit code once its disk is not the one that it read. Start it to recover again.
pub const EXIT_READS_AGAIN: u8 = 77;
/// How long a stopping node waits for its disk.
pub const STOP_TIMEOUT: Duration = Duration::from_secs(4);

/// The JSON in a node's launch request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub start: StartMode,
    /// Where to listen. Port 0 takes any free port, which [`Listening`] then names.
    pub listen: Addresses,
    /// The peer ports of the cell's seats, as `host:port`. The node's own may be among them.
    pub peers: Vec<String>,
    /// For a recovery: by the record that release 0.4 kept, the node may have acked on another disk
    /// since. A log that has no marks then counts as damaged, unless it was halted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub left_under_0_4: bool,
}

/// Why the node was started. It never falls back from one of these to another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StartMode {
    /// Offers to found a new cell, and waits for the charter.
    Found,
    /// Joins this cell as a new member.
    Join(Box<Charter>),
    /// Resumes the seat's other voter, beside a node that has said [`WANTS_SECOND`]. It shares that
    /// node's directory and keeper, and needs it among its peers. Stop it when that node ends.
    Second(Box<Charter>),
    /// Reads this cell's logs, offers to found its successor, and waits for the charter.
    Recover(Box<Charter>),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    /// For agents, gateways and admin requests.
    pub client: SocketAddr,
    pub peer: SocketAddr,
    /// For `/metrics`, `/livez` and `/readyz`. If absent, a free port on loopback.
    #[serde(default = "any_loopback_port")]
    pub metrics: SocketAddr,
}

fn any_loopback_port() -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 0))
}

/// The one JSON line on the node's standard output, once its ports are open.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listening {
    pub listening: Addresses,
    /// These four are always true. A supervisor of release 0.6 withholds instructions without them.
    #[serde(default)]
    pub voids_old_logs: bool,
    #[serde(default)]
    pub learns_addresses: bool,
    #[serde(default)]
    pub parks: bool,
    #[serde(default)]
    pub awaits_keeper: bool,
    /// A node of release 0.6 would read no more instructions after [`Instruction::PathLeadsElsewhere`].
    #[serde(default)]
    pub heeds_path: bool,
}

/// The bytes by which an image shows that its node reads this level. Up to level 3 none did.
pub const fn level_mark(level: u8) -> [u8; 32] {
    let mut mark = *b"[a Tallyguard node of level ?  ]";
    mark[28] = b'0' + level;
    mark
}

/// A message on the node's standard input, which is a Unix socket.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Instruction {
    /// It means the same as [`Self::ChangeDirectory`], and keeps the numbers of the others.
    ChangeDirectoryOf0_4,
    /// What would now keep the host from launching the node again. It is only passed on.
    Report(Option<RestartObstacle>),
    /// The next message carries the directory that now has the data directory's path. The node acks
    /// nothing until it has deleted its log in the old one.
    ChangeDirectory,
    /// What the host last found for this `host:port`, in case the node's own lookups fail.
    Learn(String, Vec<SocketAddr>),
    /// The next message carries a socket that leads to this machine's keeper.
    LinkToKeeper,
    /// No keeper listens on this machine. It is only passed on.
    NoKeeper,
    /// Only a supervisor of release 0.6 sends it, once the seat has left logs in this directory. The
    /// next message carries a socket, which is dropped.
    LeftDirectory(String),
    /// A node of release 0.6 sends [`WANTS_SECOND`] only after this.
    LaunchesSecond,
    /// The data path no longer leads to the node's directory. The node acks nothing until it has
    /// followed the next [`Self::ChangeDirectory`], which may bring the same directory.
    PathLeadsElsewhere,
}

/// What a node sends on that socket.
pub type Notice = [u8; 7];
/// The node holds its seat.
pub const JOINED: Notice = *b"joined\n";
/// The cell needs a launch with [`StartMode::Second`]. It is repeated for as long as that holds.
pub const WANTS_SECOND: Notice = *b"second\n";

impl Settings {
    pub fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("settings have no map with odd keys")
    }
}
