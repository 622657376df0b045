//! The connection to the host's agent, through which the store reads heads.

use crate::links::dial;
use mio::event::Event;
use mio::{Registry, Token};
use std::net::SocketAddr;
use std::time::{Duration, SystemTime};
use tallyguard_io::{ReadBuffer, ReadError, Stream};
use tallyguard_protocol::handshake::MAX_HANDSHAKE;
use tallyguard_protocol::head_reader::HeadReader;

const TICK: Duration = Duration::from_millis(25);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);
const READ_SIZE: usize = 64 << 10;
/// An agent that takes nothing is dialled afresh.
const MAX_BACKLOG: usize = 1 << 20;

pub(crate) struct AgentLink {
    pub reader: HeadReader,
    address: SocketAddr,
    token: Token,
    stream: Option<Stream>,
    buffer: ReadBuffer,
    tick_at: Duration,
    dial_at: Duration,
}

impl AgentLink {
    pub fn new(mut reader: HeadReader, address: SocketAddr, token: Token) -> Self {
        reader.note_date(SystemTime::now().into());
        let (buffer, zero) = (ReadBuffer::new(READ_SIZE, MAX_HANDSHAKE), Duration::ZERO);
        Self { reader, address, token, stream: None, buffer, tick_at: zero, dial_at: zero }
    }

    pub fn note(&mut self, event: &Event) {
        self.stream.iter_mut().for_each(|stream| stream.socket.note(event));
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let is_readable = self.stream.as_ref().is_some_and(|it| it.socket.is_readable());
        is_readable.then_some(Duration::ZERO).or(self.reader.is_waiting().then_some(self.tick_at))
    }

    pub fn receive(&mut self, now: Duration) {
        self.reader.note_date(SystemTime::now().into());
        if let Some(stream) = self.stream.as_mut().filter(|it| it.socket.is_readable()) {
            match stream.read(&mut self.buffer) {
                Ok((_, envelopes)) => envelopes.for_each(|it| self.reader.receive(it, now)),
                Err(ReadError::Io(_) | ReadError::Malformed(_)) => self.stream = None,
            }
        }
    }

    pub fn send(&mut self, registry: &Registry, now: Duration) {
        if self.reader.is_waiting() && self.stream.is_none() && self.dial_at <= now {
            self.stream = dial(self.address, registry, self.token).ok().map(Stream::new);
            (self.dial_at, self.tick_at) = (now + REDIAL_PAUSE, now);
            self.reader.link_lost();
        }
        if self.reader.is_waiting() && self.tick_at <= now {
            self.tick_at = now + TICK;
            self.reader.tick(now);
        }
        let output = self.reader.take_output();
        self.stream.take_if(|stream| {
            stream.socket.unsent.extend(output);
            stream.socket.flush().is_err() || stream.backlog() > MAX_BACKLOG
        });
    }
}
