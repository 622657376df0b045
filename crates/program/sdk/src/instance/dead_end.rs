//! Signs that a running instance's cell will never answer it again.
//!
//! None is proof, since a retired key or a node's host could give it. So a sign ends the instance only if its cell
//! also stays silent. The next launch may then have a new manifest, and otherwise says what to do.

use tallyguard_protocol::activation::NotFollowed;
use tallyguard_protocol::handshake::HandshakeError;

/// A healthy cell answers well within this.
const SHORTEST_PATIENCE: u8 = 10;
/// Long enough to mend a config that has lost a cell.
const LONGEST_PATIENCE: u8 = 250;

/// Why an instance's cell may be out of its reach for good.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DeadEnd {
    /// The cell has a successor that the manifest does not follow.
    Successor,
    /// Another cell has answered in its place, as it does when the relay lacks the right one.
    OtherCell,
}

impl DeadEnd {
    pub(super) fn shown_by(error: &HandshakeError) -> Option<Self> {
        match error {
            HandshakeError::WrongCell { .. }
            | HandshakeError::NotFollowed { why: NotFollowed::NotASuccessor, .. } => {
                Some(Self::OtherCell)
            }
            HandshakeError::NotFollowed { .. } => Some(Self::Successor),
            _ => None,
        }
    }

    /// For how many ticks the cell must have been silent.
    pub(super) fn patience(self, timeout_ticks: u64) -> u8 {
        match self {
            Self::Successor => {
                timeout_ticks.clamp(SHORTEST_PATIENCE.into(), LONGEST_PATIENCE.into()) as u8
            }
            Self::OtherCell => LONGEST_PATIENCE,
        }
    }
}
