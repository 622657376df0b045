//! The envelope that relays pack, route and resend. Nothing in it is authenticated.
//!
//! A stream or datagram is a run of envelopes, each laid out as
//! `version: u8, kind: u8, length: u32, route: [u8; 8], tag: u64, body`, little-endian.

use crate::frame::MAX_FRAME;
use crate::handshake::MAX_HANDSHAKE;
use crate::ids::{Route, prefix};
use crate::record::{GENERATION_SHIFT, generation_of};
use crate::wire::{ENVELOPE, Malformed};
use serde::{Deserialize, Serialize};

pub const HEADER_LEN: usize = 22;
/// No admin reply is longer, nor any request that a member takes.
pub const MAX_ADMIN: usize = 256 << 10;
/// A plan comes with every seat's offer, to nodes that are no members yet.
pub const MAX_INSTALL: usize = 1 << 20;
/// A probe with this route asks a gateway for a [`Kind::DatagramKey`].
pub const DATAGRAMS_WANTED: Route = Route(*b"udp-key?");
/// A probe with this route says that the answer with its tag was no good.
pub const COMPLAINT: Route = Route(*b"no-good!");
/// A probe with this route tells an agent that its sender has waited one more second for its disk.
pub const DISK_STALLS: Route = Route(*b"stalled!");
pub const DATAGRAM_KEY_LEN: usize = 12;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    /// A [`crate::frame::Request`], for any voter.
    Request,
    /// A [`crate::frame::Reply`].
    Reply,
    /// A handshake's first message or an [`crate::activation::QUERY`], for any node.
    Hello,
    /// The answer to either.
    Welcome,
    /// No body. The tagged envelope was shed; send it again later.
    Busy,
    /// No body. The tagged envelope needs another node.
    Redirect,
    /// No body. Asks for a [`RoutingHint`].
    Probe,
    /// A [`RoutingHint`]: sent when a link opens, when it changes, and after a probe.
    RoutingHint,
    /// A [`crate::admin::AdminRequest`].
    Admin,
    /// A [`crate::admin::AdminReply`].
    AdminReply,
    /// A [`crate::timing::Timing`] for the reply that follows. Sent only to those who ask.
    Timing,
    /// What starts each datagram between this client and its gateway. Sent only to those who ask.
    DatagramKey,
    /// A [`crate::short_reply::ShortReply`]. Sent only to those who ask.
    ShortReply,
    /// A [`crate::duty::Duty`]. Sent only to those who ask.
    Duty,
}

impl Kind {
    const ALL: [Self; 14] = [
        Self::Request,
        Self::Reply,
        Self::Hello,
        Self::Welcome,
        Self::Busy,
        Self::Redirect,
        Self::Probe,
        Self::RoutingHint,
        Self::Admin,
        Self::AdminReply,
        Self::Timing,
        Self::DatagramKey,
        Self::ShortReply,
        Self::Duty,
    ];

    pub fn max_body(self) -> usize {
        match self {
            Self::Busy | Self::Redirect | Self::Probe => 0,
            Self::Request | Self::Reply | Self::ShortReply => MAX_FRAME,
            Self::RoutingHint | Self::Timing | Self::Duty => MAX_FRAME,
            Self::DatagramKey => DATAGRAM_KEY_LEN,
            Self::Hello | Self::Welcome => MAX_HANDSHAKE,
            Self::Admin => MAX_INSTALL,
            Self::AdminReply => MAX_ADMIN,
        }
    }
}

/// What the far end of a link can do for the envelope's cell. A routing hint, and no more.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoutingHint {
    /// It answers hellos.
    #[serde(rename = "greets")]
    pub answers_hellos: bool,
    /// It takes requests.
    pub serves: bool,
    pub term: u64,
}

impl RoutingHint {
    /// Set in the term of a cell that has been drained. Every release's relays pass a term on.
    pub const DRAINED: u64 = 1;

    /// A sign that each instance that still talks to this cell should look for its volume.
    pub fn is_drained(&self) -> bool {
        self.term & Self::DRAINED != 0
    }

    /// The term of a node whose identity is of this generation.
    pub fn term_of(generation: u16) -> u64 {
        u64::from(generation) << GENERATION_SHIFT
    }

    /// A higher one than a program's own is a sign that its cell has been recovered.
    pub fn generation(&self) -> u16 {
        generation_of(self.term)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Envelope<'a> {
    pub kind: Kind,
    /// The cell that it is for or from.
    pub route: Route,
    /// Chosen by the sender on this link, and echoed in the response.
    pub tag: u64,
    pub body: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn complaint(tag: u64) -> Self {
        Self { kind: Kind::Probe, route: COMPLAINT, tag, body: &[] }
    }

    /// Appends the envelope to `out`.
    pub fn write(&self, out: &mut Vec<u8>) {
        Self::write_with(self.kind, self.route, self.tag, out, |out| {
            out.extend_from_slice(self.body)
        });
    }

    /// Appends an envelope whose body `fill` appends in place.
    pub fn write_with(
        kind: Kind,
        route: Route,
        tag: u64,
        out: &mut Vec<u8>,
        fill: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = out.len();
        out.extend_from_slice(&[ENVELOPE.version, kind as u8, 0, 0, 0, 0]);
        out.extend_from_slice(&route.0);
        out.extend_from_slice(&tag.to_le_bytes());
        fill(out);
        let length = (out.len() - start - HEADER_LEN) as u32;
        out[start + 2..start + 6].copy_from_slice(&length.to_le_bytes());
    }

    /// The length of the envelope that `start` begins, header and all, once the header has arrived.
    pub fn length(start: &[u8]) -> Option<usize> {
        let header = start.first_chunk::<HEADER_LEN>()?;
        Some(HEADER_LEN + u32::from_le_bytes(prefix(&header[2..])) as usize)
    }

    /// Takes one envelope off the front of `input`, or none if it has not all arrived.
    pub fn read(input: &mut &'a [u8]) -> Result<Option<Self>, Malformed> {
        let Some((header, rest)) = input.split_first_chunk::<HEADER_LEN>() else { return Ok(None) };
        ENVELOPE.check_version(header[0])?;
        let kind = *Kind::ALL.get(usize::from(header[1])).ok_or(Malformed::Encoding)?;
        let length = u32::from_le_bytes(prefix(&header[2..])) as usize;
        if length > kind.max_body() {
            return Err(Malformed::TooLarge { found: length, limit: kind.max_body() });
        }
        let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *input = rest;
        let (route, tag) = (Route(prefix(&header[6..])), u64::from_le_bytes(prefix(&header[14..])));
        Ok(Some(Self { kind, route, tag, body }))
    }
}
