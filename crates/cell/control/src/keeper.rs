//! What a keeper and its host say to each other, on the Unix socket that is its standard input.

use serde::{Deserialize, Serialize};
use tallyguard_protocol::ids::{CellId, MemberId};

/// The settings that make the node's image run as a keeper.
pub const KEEPER_SETTINGS: &[u8] = br#""keeper""#;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeeperOrder {
    /// The next message carries a socket that leads to a node.
    Link,
    /// Erase the batons of this identity, and answer with [`KeeperReport::Ended`].
    End(CellId),
    /// The same for every baton, those on their way too. The keeper then exits.
    Stop,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeeperReport {
    /// At its start, and after each change.
    Holds(Vec<MemberId>),
    Ended(EndFiles),
}

/// The name and contents of each.
pub type EndFiles = Vec<(String, Vec<u8>)>;
