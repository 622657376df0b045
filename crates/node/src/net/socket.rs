//! A stream that never blocks, and remembers what its edge-triggered poll has said.

use mio::event::Event;
use mio::{Interest, Registry, Token};
use std::io::{self, ErrorKind, Read, Write};

pub struct Socket {
    stream: mio::net::TcpStream,
    readable: bool,
    writable: bool,
    /// No further event will come, so reading goes on until it meets the end.
    hung_up: bool,
    /// What [`Self::flush`] has yet to hand to the kernel.
    pub unsent: Vec<u8>,
}

impl Socket {
    pub fn new(stream: std::net::TcpStream, registry: &Registry, token: Token) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        let mut stream = mio::net::TcpStream::from_std(stream);
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { stream, readable: false, writable: true, hung_up: false, unsent: Vec::new() })
    }

    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || self.hung_up;
    }

    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// Reads what has arrived, which may be nothing. The end of the stream is an error.
    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.stream.read(buffer) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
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

    /// Sends as much of [`Self::unsent`] as the kernel takes.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.writable && !self.unsent.is_empty() {
            match self.stream.write(&self.unsent) {
                Ok(length) => drop(self.unsent.drain(..length)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
