//! A TCP connection that carries parcels, and holds almost no memory between them.

use crate::relay::Violation;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use tallyguard_protocol::handshake::MAX_HANDSHAKE;
use tallyguard_protocol::parcel::{HEADER_LEN, Parcel};
use tallyguard_protocol::wire::Malformed;

/// The longest parcel that a relay carries.
const MAX_PARCEL: usize = HEADER_LEN + MAX_HANDSHAKE;
/// An emptied buffer keeps no more than this, or than its last use needed.
const BYTES_KEPT: usize = 512;

/// Why a link ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Broken {
    #[error("closed by the far end")]
    Closed,
    #[error("the far end has stopped reading")]
    Clogged,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Violation(#[from] Violation),
}

/// Room for one read, which a thread's streams share.
pub(crate) struct Scratch(Box<[u8]>);

impl Scratch {
    pub fn new(read_size: usize) -> Self {
        Self(vec![0; MAX_PARCEL + read_size].into())
    }
}

pub(crate) struct Stream {
    socket: TcpStream,
    /// The start of a parcel whose end has not arrived.
    partial: Vec<u8>,
    unsent: Vec<u8>,
    /// The far end has closed, so a short read is not the last.
    closing: bool,
}

impl Stream {
    pub fn new(mut socket: TcpStream, registry: &Registry, token: Token) -> io::Result<Self> {
        tallyguard_serve::send_at_once(&socket)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { socket, partial: Vec::new(), unsent: Vec::new(), closing: false })
    }

    /// Returns whether the event calls for a [`Self::read`].
    pub fn notice(&mut self, event: &Event) -> bool {
        self.closing |= event.is_read_closed() || event.is_error();
        self.closing || event.is_readable()
    }

    /// Reads once. Returns the whole parcels, still packed, and whether more may be waiting.
    pub fn read<'a>(&mut self, scratch: &'a mut Scratch) -> Result<(Parcels<'a>, bool), Broken> {
        let (before, room) = scratch.0.split_at_mut(MAX_PARCEL);
        let length = match self.socket.read(room) {
            Ok(0) => return Err(Broken::Closed),
            Ok(length) => length,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                return Ok((Parcels(&[]), false));
            }
            Err(error) => return Err(error.into()),
        };
        // On a stream socket a short read means that it is drained, which saves a system call.
        let more = length == room.len() || self.closing;
        let start = MAX_PARCEL - self.partial.len();
        before[start..].copy_from_slice(&self.partial);
        let bytes = &scratch.0[start..MAX_PARCEL + length];
        let rest = unfinished(bytes).map_err(Violation::from)?;
        self.partial = rest.to_vec();
        Ok((Parcels(&bytes[..bytes.len() - rest.len()]), more))
    }

    /// Returns whether the parcel is the first that waits for a [`Self::flush`].
    pub fn push(&mut self, parcel: Parcel) -> bool {
        let first = self.unsent.is_empty();
        parcel.write(&mut self.unsent);
        first
    }

    pub fn backlog(&self) -> usize {
        self.unsent.len()
    }

    /// Writes all that has gathered in one call, so packets fill as the load rises.
    pub fn flush(&mut self, most_backlog: usize) -> Result<(), Broken> {
        if self.unsent.is_empty() {
            return Ok(());
        }
        let written = match self.socket.write(&self.unsent) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            written => written?,
        };
        self.unsent.drain(..written);
        if self.unsent.is_empty() && self.unsent.capacity() > BYTES_KEPT.max(8 * written) {
            self.unsent.shrink_to(BYTES_KEPT);
        }
        if self.unsent.len() > most_backlog { Err(Broken::Clogged) } else { Ok(()) }
    }
}

impl AsFd for Stream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// What follows the last whole parcel.
fn unfinished(mut bytes: &[u8]) -> Result<&[u8], Malformed> {
    while Parcel::read(&mut bytes)?.is_some() {}
    match bytes.len() {
        found if found > MAX_PARCEL => Err(Malformed::TooLarge { found, limit: MAX_PARCEL }),
        _ => Ok(bytes),
    }
}

/// Parcels that are known to be whole.
#[derive(Clone)]
pub(crate) struct Parcels<'a>(&'a [u8]);

impl<'a> Iterator for Parcels<'a> {
    type Item = Parcel<'a>;

    fn next(&mut self) -> Option<Parcel<'a>> {
        Parcel::read(&mut self.0).ok().flatten()
    }
}
