//! The TCP links that clients have opened to a relay.

use super::allowance::Allowance;
use super::stream::Parcels;
use super::{Broken, Downlinks, Scratch, Stream};
use crate::RelayError;
use crate::monitor::ClientCounts;
use crate::relay::ClientId;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rustix::net::sockopt;
use slab::Slab;
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::parcel::{Kind, Notice, Parcel};
use tallyguard_protocol::wire;

/// A client that leaves this much unread, on top of the kernel's buffers, is dropped.
const MOST_BACKLOG: usize = 256 << 10;
/// Frees the links of hosts that lost power.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);
/// How often a muted client's allowance is looked at again.
const MUTE_FOR: Duration = Duration::from_millis(10);

pub(crate) fn listen(address: &str) -> Result<std::net::TcpListener, RelayError> {
    let listen = || tallyguard_serve::bind(tallyguard_serve::resolve(address.trim())?);
    listen().map_err(|cause| RelayError::Listen { address: address.to_owned(), cause })
}

struct Client {
    stream: Stream,
    peer: SocketAddr,
    allowance: Allowance,
    /// It has more to read, and so is among the readable or the muted.
    queued: bool,
}

pub(crate) struct Clients {
    clients: Slab<Client>,
    first_token: usize,
    readable: VecDeque<ClientId>,
    muted: VecDeque<(Instant, ClientId)>,
    unflushed: Vec<ClientId>,
    capacity: usize,
    cut: u64,
    refused: u64,
}

impl Clients {
    pub fn new(first_token: usize, capacity: usize) -> Self {
        Self {
            clients: Slab::new(),
            first_token,
            readable: VecDeque::new(),
            muted: VecDeque::new(),
            unflushed: Vec::new(),
            capacity,
            cut: 0,
            refused: 0,
        }
    }

    /// Returns none, and closes the socket, if there is no room for another client.
    pub fn add(
        &mut self,
        socket: TcpStream,
        peer: SocketAddr,
        registry: &Registry,
    ) -> io::Result<Option<ClientId>> {
        if self.clients.len() >= self.capacity {
            self.refused += 1;
            if self.refused.is_power_of_two() {
                let Self { capacity, refused, .. } = self;
                tracing::warn!(
                    capacity,
                    refused,
                    "too many clients; raise the limit on open files"
                );
            }
            return Ok(None);
        }
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE_AFTER)?;
        let token = Token(self.first_token + self.clients.vacant_key());
        let stream = Stream::new(socket, registry, token)?;
        let allowance = Allowance::new(Instant::now());
        Ok(Some(self.clients.insert(Client { stream, peer, allowance, queued: false })))
    }

    pub fn remove(&mut self, id: ClientId, why: &Broken) {
        let client = self.clients.remove(id);
        if client.queued {
            self.readable.retain(|&other| other != id);
            self.muted.retain(|&(_, other)| other != id);
        }
        self.cut += u64::from(matches!(why, Broken::Clogged | Broken::Violation(_)));
        tracing::debug!(client = %client.peer, %why, "a client's link ended");
    }

    pub fn counts(&self) -> ClientCounts {
        let (linked, muted) = (self.clients.len() as u64, self.muted.len() as u64);
        ClientCounts { linked, muted, cut: self.cut, refused: self.refused }
    }

    pub fn ready(&mut self, event: &Event) {
        let id = event.token().0 - self.first_token;
        let Some(client) = self.clients.get_mut(id) else { return };
        if event.is_writable() && client.stream.backlog() > 0 {
            self.unflushed.push(id);
        }
        if client.stream.notice(event) && !std::mem::replace(&mut client.queued, true) {
            self.readable.push_back(id);
        }
    }

    /// When the next client is to be read, if any is waiting.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        if self.readable.is_empty() { self.muted.front().map(|it| it.0) } else { Some(now) }
    }

    /// Starts a round of reads, and returns how many clients are in it.
    pub fn start_round(&mut self, now: Instant) -> usize {
        while let Some((_, id)) = self.muted.pop_front_if(|(until, _)| *until <= now) {
            self.readable.push_back(id);
        }
        self.readable.len()
    }

    /// Reads the client at the front of the queue, unless it has spent its allowance.
    pub fn read_next<'a>(
        &mut self,
        scratch: &'a mut Scratch,
        now: Instant,
    ) -> Option<(ClientId, Result<Parcels<'a>, Broken>)> {
        let id = self.readable.pop_front()?;
        let client = &mut self.clients[id];
        if client.allowance.is_spent(now) {
            self.muted.push_back((now + MUTE_FOR, id));
            return None;
        }
        let read = client.stream.read(scratch).map(|(parcels, more)| {
            parcels.clone().for_each(|parcel| client.allowance.charge(parcel, now));
            client.queued = more;
            self.readable.extend(more.then_some(id));
            parcels
        });
        Some((id, read))
    }

    /// Writes to every client that has parcels waiting. Returns those whose links have broken.
    pub fn flush(&mut self) -> Vec<(ClientId, Broken)> {
        let flush = |id| Some((id, self.clients.get_mut(id)?.stream.flush(MOST_BACKLOG).err()?));
        self.unflushed.sort_unstable();
        self.unflushed.dedup();
        self.unflushed.drain(..).filter_map(flush).collect()
    }
}

impl Downlinks for Clients {
    fn send(&mut self, id: ClientId, parcel: Parcel) {
        let Client { stream, allowance, .. } = &mut self.clients[id];
        allowance.refund(parcel);
        if stream.push(parcel) || stream.backlog() > MOST_BACKLOG {
            self.unflushed.push(id);
        }
    }

    fn announce(&mut self, route: Route, notice: Notice) {
        let Notice { greets, serves, term } = notice;
        tracing::info!(cell = %route, greets, serves, term, "the way to a cell has changed");
        let parcel =
            Parcel { kind: Kind::Notice, route, tag: 0, body: &wire::PARCEL.encode(&notice) };
        for (id, client) in &mut self.clients {
            client.stream.push(parcel);
            self.unflushed.push(id);
        }
    }
}
