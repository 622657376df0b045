//! Sockets that never block, for both sides of a relay.

mod address;
mod allowance;
mod clients;
mod stream;
mod uplinks;

pub(crate) use address::Address;
pub(crate) use clients::{Clients, listen};
pub(crate) use stream::{Broken, Scratch, Stream};
pub(crate) use uplinks::{Downlinks, Uplinked};
