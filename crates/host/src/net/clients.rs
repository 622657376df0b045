//! The TCP links that clients have opened to a relay.

use super::{Downlinks, Stream};
use crate::relay::ClientId;
use mio::event::Event;
use mio::net::{TcpListener, TcpStream};
use mio::{Registry, Token};
use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use slab::Slab;
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::parcel::{Kind, Notice, Parcel};
use tallyguard_protocol::wire;

/// A client that leaves this much unread, on top of the kernel's buffers, is dropped.
const MOST_BACKLOG: usize = 256 << 10;
/// Frees the links of hosts that lost power.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);
/// When a gateway fails, its agents all arrive at once. The kernel may lower this.
const LISTEN_BACKLOG: i32 = 8192;

/// Also lifts the process's soft limit on open files, whose usual 1,024 is too few for a gateway.
pub(crate) fn listen(address: &str) -> io::Result<TcpListener> {
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    let listener = std::net::TcpListener::bind(address.trim())?;
    listener.set_nonblocking(true)?;
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    Ok(TcpListener::from_std(listener))
}

pub(crate) struct Client {
    pub stream: Stream,
    pub peer: SocketAddr,
    /// It is in the queue for a read.
    queued: bool,
}

pub(crate) struct Clients {
    clients: Slab<Client>,
    first_token: usize,
    readable: VecDeque<ClientId>,
    unflushed: Vec<ClientId>,
}

impl Clients {
    pub fn new(first_token: usize) -> Self {
        Self { clients: Slab::new(), first_token, readable: VecDeque::new(), unflushed: Vec::new() }
    }

    pub fn add(
        &mut self,
        socket: TcpStream,
        peer: SocketAddr,
        registry: &Registry,
    ) -> io::Result<ClientId> {
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE_AFTER)?;
        let token = Token(self.first_token + self.clients.vacant_key());
        let stream = Stream::new(socket, registry, token)?;
        Ok(self.clients.insert(Client { stream, peer, queued: false }))
    }

    pub fn remove(&mut self, id: ClientId) -> Client {
        self.clients.remove(id)
    }

    pub fn ready(&mut self, event: &Event) {
        let id = event.token().0 - self.first_token;
        let Some(client) = self.clients.get_mut(id) else { return };
        if event.is_writable() && client.stream.backlog() > 0 {
            self.unflushed.push(id);
        }
        if client.stream.notice(event) {
            self.queue(id);
        }
    }

    /// Puts the client at the back of the queue for a read.
    pub fn queue(&mut self, id: ClientId) {
        if self.clients.get_mut(id).is_some_and(|it| !std::mem::replace(&mut it.queued, true)) {
            self.readable.push_back(id);
        }
    }

    pub fn queue_length(&self) -> usize {
        self.readable.len()
    }

    /// Takes the front of the queue, which may have left meanwhile.
    pub fn next_readable(&mut self) -> Option<(ClientId, &mut Stream)> {
        let id = self.readable.pop_front()?;
        let client = self.clients.get_mut(id)?;
        client.queued = false;
        Some((id, &mut client.stream))
    }

    /// Writes to every client that has parcels waiting. Returns those whose links have broken.
    pub fn flush(&mut self) -> Vec<(ClientId, super::Broken)> {
        let flush = |id| Some((id, self.clients.get_mut(id)?.stream.flush(MOST_BACKLOG).err()?));
        self.unflushed.sort_unstable();
        self.unflushed.dedup();
        self.unflushed.drain(..).filter_map(flush).collect()
    }
}

impl Downlinks for Clients {
    fn send(&mut self, id: ClientId, parcel: Parcel) {
        let stream = &mut self.clients[id].stream;
        if stream.push(parcel) || stream.backlog() > MOST_BACKLOG {
            self.unflushed.push(id);
        }
    }

    fn announce(&mut self, route: Route, notice: Notice) {
        let Notice { greets, leads, term } = notice;
        tracing::info!(cell = %route, greets, leads, term, "the way to a cell has changed");
        let parcel = Parcel { kind: Kind::Notice, route, tag: 0, body: &wire::encode(&notice) };
        for (id, client) in &mut self.clients {
            client.stream.push(parcel);
            self.unflushed.push(id);
        }
    }
}
