//! Sockets that never block, for both sides of a relay.

mod allowance;
mod chatter;
mod clients;
mod datagrams;
mod uplinks;

pub(crate) use clients::{Clients, listen};
pub(crate) use datagrams::DatagramBuffers;
pub(crate) use uplinks::{Downlinks, UPLINK_TOKENS, Uplinked};

use crate::relay::Violation;
use mio::net::TcpStream;
use mio::{Registry, Token};
use std::io;
use tallyguard_io::{ReadBuffer, ReadError, Socket, Stream};
use tallyguard_protocol::handshake::MAX_HANDSHAKE;

/// Why a link ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Broken {
    #[error("the far end has stopped reading")]
    Clogged,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Violation(#[from] Violation),
}

impl From<ReadError> for Broken {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Io(error) => error.into(),
            ReadError::Malformed(why) => Violation::from(why).into(),
        }
    }
}

/// A relay carries nothing longer than a handshake.
pub(crate) fn read_buffer(read_size: usize) -> ReadBuffer {
    ReadBuffer::new(read_size, MAX_HANDSHAKE)
}

fn register(stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Socket> {
    tallyguard_daemon::send_at_once(&stream)?;
    Socket::new(stream, registry, token)
}

/// After a flush, frees the stream's spare memory and checks that its far end keeps up.
fn check_flush(stream: &mut Stream, written: usize, max_backlog: usize) -> Result<(), Broken> {
    if written > 0 {
        stream.trim(written);
    }
    if stream.backlog() > max_backlog { Err(Broken::Clogged) } else { Ok(()) }
}
