//! The port at which each host's agent takes its store's connection.

use mio::event::Event;
use mio::net::TcpListener;
use mio::{Interest, Registry, Token};
use std::io;
use std::net::{IpAddr, SocketAddr};
use tallyguard_adversary::net::Captured;
use tallyguard_io::{ReadBuffer, Socket, Stream};
use tallyguard_protocol::envelope::Envelope;
use tallyguard_protocol::handshake::MAX_HANDSHAKE;

const READ_SIZE: usize = 64 << 10;

pub struct AgentDoors {
    /// By store. Each has two tokens, the listener's first.
    doors: Vec<(TcpListener, Option<Stream>)>,
    registry: Registry,
    first: Token,
    buffer: ReadBuffer,
    /// What each store has sent.
    pub heard: Vec<(usize, Captured)>,
}

impl AgentDoors {
    /// Each store's door is on the address that is given for it.
    pub fn new(ips: &[IpAddr], registry: Registry, first: Token) -> io::Result<Self> {
        let door = |store: usize| {
            let mut listener = TcpListener::bind((ips[store], 0).into())?;
            registry.register(&mut listener, Token(first.0 + 2 * store), Interest::READABLE)?;
            Ok((listener, None))
        };
        let doors = (0..ips.len()).map(door).collect::<io::Result<_>>()?;
        let buffer = ReadBuffer::new(READ_SIZE, MAX_HANDSHAKE);
        Ok(Self { doors, registry, first, buffer, heard: Vec::new() })
    }

    pub fn address(&self, store: usize) -> io::Result<SocketAddr> {
        self.doors[store].0.local_addr()
    }

    /// A store dials again after any failure here.
    pub fn note(&mut self, event: &Event) {
        let place = event.token().0 - self.first.0;
        let (store, (listener, connected)) = (place / 2, &mut self.doors[place / 2]);
        if place.is_multiple_of(2) {
            while let Ok((tcp, _)) = listener.accept() {
                let token = Token(event.token().0 + 1);
                let socket =
                    tcp.set_nodelay(true).and_then(|()| Socket::new(tcp, &self.registry, token));
                *connected = socket.ok().map(Stream::new);
            }
            return;
        }
        connected.take_if(|stream| {
            stream.socket.note(event);
            while stream.socket.is_readable() {
                let Ok((_, envelopes)) = stream.read(&mut self.buffer) else { return true };
                self.heard.extend(envelopes.map(|it| (store, Captured::new(it))));
            }
            stream.socket.flush().is_err()
        });
    }

    pub fn give(&mut self, store: usize, envelope: Envelope) {
        self.doors[store].1.take_if(|stream| {
            stream.push(envelope);
            stream.socket.flush().is_err()
        });
    }
}
