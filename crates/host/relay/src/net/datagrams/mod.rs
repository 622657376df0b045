//! Requests and replies as datagrams, beside an agent's TCP link to its gateway.
//!
//! A host has too few writes to pack, so a gateway's cost is one packet each way for each. Datagrams
//! need no acknowledgements, and it can take and send many in one system call. They are only ever a
//! first try: TCP carries everything else, and whatever they lose or are too slow with.
//!
//! A datagram is the link's key, and then envelopes. The key alone is a ping, or its echo.

mod lane;
mod port;

pub(super) use lane::DatagramLane;
pub(crate) use port::DatagramBuffers;
pub(super) use port::{DatagramClient, DatagramPort};

use tallyguard_protocol::envelope::{DATAGRAM_KEY_LEN, Envelope, HEADER_LEN};

/// It fits the smallest MTU that IPv6 allows, so nothing is fragmented.
pub(super) const MAX_DATAGRAM: usize = 1200;
/// An agent has at most this many requests unanswered as datagrams. That is all the congestion
/// control that they need: a busier or slower link goes by TCP, which packs more the further it lags.
const WINDOW: usize = 16;

type DatagramKey = [u8; DATAGRAM_KEY_LEN];

fn has_room(datagram: &[u8], envelope: Envelope) -> bool {
    datagram.len() + HEADER_LEN + envelope.body.len() <= MAX_DATAGRAM
}
