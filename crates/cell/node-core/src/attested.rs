//! The only kind of peer that a node listens to.

use crate::state::Peer;
use std::ops::Deref;
use tallyguard_protocol::cell::Origin;
use tallyguard_protocol::signed::Untrusted;
use tallyguard_protocol::token::Token;

/// A node of this lineage that has shown, on a link, that it holds its token's launch key.
///
/// Unlike a [`Peer`], it cannot be decoded from a message or written out by hand.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AttestedPeer(Peer);

impl AttestedPeer {
    /// `remote_static` is the key that the other end used in the link's handshake.
    pub fn attest(
        token: &Token,
        origin: &Origin,
        remote_static: Option<&[u8]>,
    ) -> Result<Self, Untrusted> {
        let launch = token.verify_node(origin)?.holds(remote_static)?;
        Ok(Self(Peer::new(&launch)))
    }
}

impl Deref for AttestedPeer {
    type Target = Peer;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}
