//! A TCP socket that never blocks, and remembers what its edge-triggered poll has reported.

use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};

/// Makes a TCP socket send what it is given without waiting.
///
/// Our links gather their own packets. BBR, the default on some systems, would space those out and
/// now and then allow only four in flight. Reno does neither, but a machine or a route may forbid it.
pub fn send_at_once(socket: impl AsFd) -> io::Result<()> {
    rustix::net::sockopt::set_tcp_nodelay(&socket, true)?;
    rustix::net::sockopt::set_tcp_congestion(&socket, "reno").ok();
    Ok(())
}

pub struct Socket {
    stream: TcpStream,
    readable: bool,
    writable: bool,
    /// No further event will come, so reading goes on until it meets the end.
    hung_up: bool,
    /// What [`Self::flush`] has yet to hand to the kernel.
    pub unsent: Vec<u8>,
}

impl Socket {
    pub fn new(mut stream: TcpStream, registry: &Registry, token: Token) -> io::Result<Self> {
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { stream, readable: false, writable: true, hung_up: false, unsent: Vec::new() })
    }

    /// Has the poll report it again, if it is still ready.
    pub fn rearm(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.reregister(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn from_std(
        stream: std::net::TcpStream,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        Self::new(TcpStream::from_std(stream), registry, token)
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || self.hung_up;
    }

    /// Has the next read and flush ask the kernel, for a caller that takes no events.
    pub fn assume_ready(&mut self) {
        (self.readable, self.writable) = (true, true);
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// Reads what has arrived, which may be nothing. The end of the stream is an error.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.stream.read(buffer) {
            Ok(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the far end")),
            Ok(length) => {
                // A short read has emptied a stream socket, which saves asking again.
                self.readable = length == buffer.len() || self.hung_up;
                Ok(length)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                Ok(0)
            }
            Err(error) => Err(error),
        }
    }

    /// Offers all of [`Self::unsent`] to the kernel in one call, and returns how much it took.
    pub fn flush(&mut self) -> io::Result<usize> {
        if !self.writable || self.unsent.is_empty() {
            return Ok(0);
        }
        let written = match self.stream.write(&self.unsent) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            written => written?,
        };
        self.unsent.drain(..written);
        // A short write has filled the kernel's buffer, and an event will say when it has room.
        self.writable = self.unsent.is_empty() || self.hung_up;
        Ok(written)
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}
