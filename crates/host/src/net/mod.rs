//! Sockets that never block, for both sides of a relay.

mod address;
mod allowance;
mod clients;
mod datagram;
mod stream;
mod uplinks;

pub(crate) use address::Address;
pub(crate) use clients::{Clients, listen};
pub(crate) use datagram::{Inbox, Port};
pub(crate) use stream::{Broken, Scratch, Stream};
pub(crate) use uplinks::{Downlinks, Uplinked};

/// How many tokens a relay takes for its upstream links.
pub(crate) const TOKENS: usize = 2 * crate::settings::MAX_UPSTREAMS;
