//! The TCP links that clients have opened to a relay.

use super::allowance::Allowance;
use super::{Broken, Downlinks, check_flush, register};
use crate::RelayError;
use crate::monitor::ClientCounts;
use crate::relay::ClientId;
use mio::Registry;
use mio::event::Event;
use mio::net::TcpStream;
use rustix::net::sockopt;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tallyguard_io::{ClientTable, Envelopes, MAX_UNSENT, ReadBuffer};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire;

/// Frees the links of hosts that lost power.
const KEEPALIVE_AFTER: Duration = Duration::from_secs(60);
/// How often a muted client's allowance is looked at again.
const MUTE_FOR: Duration = Duration::from_millis(10);

pub(crate) fn listen(address: &str) -> Result<std::net::TcpListener, RelayError> {
    let listen = || tallyguard_serve::bind(tallyguard_serve::resolve(address.trim())?);
    listen().map_err(|cause| RelayError::Listen { address: address.to_owned(), cause })
}

struct ClientState {
    peer: SocketAddr,
    allowance: Allowance,
}

/// The relay knows each client by its slot in the table.
pub(crate) struct Clients {
    table: ClientTable<ClientState>,
    capacity: usize,
    cut: u64,
    refused: u64,
}

impl Clients {
    pub fn new(first_token: usize, capacity: usize) -> Self {
        Self { table: ClientTable::new(first_token), capacity, cut: 0, refused: 0 }
    }

    /// Returns none, and closes the socket, if there is no room for another client.
    pub fn add(
        &mut self,
        socket: TcpStream,
        peer: SocketAddr,
        registry: &Registry,
    ) -> io::Result<Option<ClientId>> {
        if self.table.count() >= self.capacity {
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
        let state = ClientState { peer, allowance: Allowance::new(Instant::now()) };
        Ok(Some(self.table.add(state, |token| register(socket, registry, token))?.slot))
    }

    pub fn remove(&mut self, id: ClientId, why: &Broken) {
        let client = self.table.remove(self.table.id_at(id)).expect("the slot is held");
        self.cut += u64::from(matches!(why, Broken::Clogged | Broken::Violation(_)));
        tracing::debug!(client = %client.state.peer, %why, "a client's link ended");
    }

    pub fn counts(&self) -> ClientCounts {
        let (linked, muted) = (self.table.count() as u64, self.table.paused_count() as u64);
        ClientCounts { linked, muted, cut: self.cut, refused: self.refused }
    }

    pub fn ready(&mut self, event: &Event) {
        self.table.note(event);
    }

    /// When the next client is to be read, if any is waiting.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        self.table.wake_at(now)
    }

    /// Reads the next client of this round that has not spent its allowance.
    pub fn read_next<'a>(
        &mut self,
        buffer: &'a mut ReadBuffer,
        now: Instant,
    ) -> Option<(ClientId, Result<Envelopes<'a>, Broken>)> {
        loop {
            let client = self.table.next_turn(now)?;
            let (id, allowance) = (client.id, &mut client.state.allowance);
            if !allowance.is_spent(now) {
                let read = client.stream.read(buffer).map(|(_, envelopes)| {
                    envelopes.clone().for_each(|envelope| allowance.charge(envelope, now));
                    envelopes
                });
                return Some((id.slot, read.map_err(Broken::from)));
            }
            self.table.pause(id, now + MUTE_FOR);
        }
    }

    /// Writes to every client that has envelopes waiting, and stops at one whose link has broken.
    pub fn flush_until_broken(&mut self) -> Option<(ClientId, Broken)> {
        loop {
            let (client, written) = self.table.flush_next()?;
            let check = |written| check_flush(&mut client.stream, written, MAX_UNSENT);
            if let Err(why) = written.map_err(Broken::from).and_then(check) {
                return Some((client.id.slot, why));
            }
        }
    }
}

impl Downlinks for Clients {
    fn send(&mut self, id: ClientId, envelope: Envelope) {
        let client = self.table.touch(self.table.id_at(id)).expect("the slot is held");
        client.state.allowance.refund(envelope);
        client.stream.push(envelope);
    }

    fn announce(&mut self, route: Route, hint: RoutingHint) {
        let RoutingHint { answers_hellos, serves, term } = hint;
        tracing::info!(cell = %route, greets = answers_hellos, serves, term, "the way to a cell has changed");
        let envelope = Envelope {
            kind: Kind::RoutingHint,
            route,
            tag: 0,
            body: &wire::ENVELOPE.encode(&hint),
        };
        self.table.ids().into_iter().for_each(|id| self.send(id.slot, envelope));
    }
}
