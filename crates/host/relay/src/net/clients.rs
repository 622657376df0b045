//! The TCP links that clients have opened to a relay.

use super::allowance::Allowance;
use super::datagrams::{DatagramBuffers, DatagramClient, DatagramPort};
use super::{Broken, Downlinks, check_flush, register};
use crate::monitor::ClientCounts;
use crate::relay::ClientId;
use crate::{RelayError, RelayKind};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};
use tallyguard_daemon::{HeardLinks, LastHeard};
use tallyguard_io::{ClientTable, Envelopes, MAX_UNSENT, ReadBuffer};
use tallyguard_protocol::envelope::{DATAGRAMS_WANTED, Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire;

/// How often a muted client's allowance is looked at again.
const MUTE_FOR: Duration = Duration::from_millis(10);

pub(crate) fn listen(address: &str) -> Result<std::net::TcpListener, RelayError> {
    let listen = || tallyguard_daemon::bind(tallyguard_daemon::resolve(address.trim())?);
    listen().map_err(|cause| RelayError::Listen { address: address.to_owned(), cause })
}

struct ClientState {
    peer: SocketAddr,
    dialled: IpAddr,
    last_heard: LastHeard,
    allowance: Allowance,
    datagrams: Option<DatagramClient>,
}

/// The relay knows each client by its slot in the table.
pub(crate) struct Clients {
    table: ClientTable<ClientState>,
    heard: HeardLinks,
    port: Option<DatagramPort>,
    /// Lowering it drops nobody.
    pub capacity: usize,
    datagrams: u64,
    cut: u64,
    refused: u64,
}

impl Clients {
    pub fn new(first_token: usize, capacity: usize) -> Self {
        Self {
            table: ClientTable::new(first_token),
            heard: HeardLinks::new(Instant::now()),
            port: None,
            capacity,
            datagrams: 0,
            cut: 0,
            refused: 0,
        }
    }

    pub fn open_port(
        &mut self,
        address: SocketAddr,
        registry: &Registry,
        token: Token,
    ) -> io::Result<()> {
        self.port = Some(DatagramPort::bind(address, registry, token)?);
        Ok(())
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
        tallyguard_daemon::keep_alive(&socket)?;
        let (last_heard, allowance) = (self.heard.add(), Allowance::new(Instant::now()));
        let dialled = socket.local_addr()?.ip();
        let state = ClientState { peer, dialled, last_heard, allowance, datagrams: None };
        Ok(Some(self.table.add(state, |token| register(socket, registry, token))?.slot))
    }

    pub fn remove(&mut self, id: ClientId, why: &Broken) {
        let client = self.table.remove(self.table.id_at(id)).expect("the slot is held");
        self.cut += u64::from(matches!(why, Broken::Clogged | Broken::Violation(_)));
        tracing::debug!(client = %client.state.peer, %why, "a client's link ended");
    }

    /// Agents probe their gateways. A program that is idle says nothing, and shares its agent's host.
    pub fn counts(&self, kind: RelayKind, now: Instant) -> ClientCounts {
        let linked = match kind {
            RelayKind::Agent => self.table.count(),
            RelayKind::Gateway => self.heard.count(now),
        };
        let (linked, muted) = (linked as u64, self.table.paused_count() as u64);
        ClientCounts {
            linked,
            muted,
            datagrams: self.datagrams,
            cut: self.cut,
            refused: self.refused,
        }
    }

    pub fn ready(&mut self, event: &Event) {
        self.table.note(event);
    }

    pub fn port_ready(&mut self) {
        self.port.iter_mut().for_each(DatagramPort::ready);
    }

    /// When the next client is to be read, if any is waiting.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        let port = self.port.as_ref().and_then(|port| port.wake_at(now));
        self.table.wake_at(now).into_iter().chain(port).min()
    }

    /// Reads the next client of this round that has not spent its allowance.
    pub fn read_next<'a>(
        &mut self,
        buffer: &'a mut ReadBuffer,
        now: Instant,
    ) -> Option<(ClientId, Result<Envelopes<'a>, Broken>)> {
        loop {
            let client = self.table.next_turn(now)?;
            let id = client.id;
            if !client.state.allowance.is_spent(now) {
                let read = client.stream.read(buffer).map(|(_, envelopes)| envelopes);
                for envelope in read.iter().cloned().flatten() {
                    let ClientState { peer, dialled, last_heard, allowance, datagrams } =
                        &mut client.state;
                    last_heard.note(now);
                    allowance.charge(envelope, now);
                    if envelope.kind == Kind::Request {
                        datagrams.iter_mut().for_each(|client| client.forget(envelope.tag));
                    } else if envelope.route == DATAGRAMS_WANTED && self.port.is_some() {
                        let key = datagrams
                            .get_or_insert(DatagramClient::new(id.slot, *peer, *dialled))
                            .key;
                        client.stream.push(Envelope {
                            kind: Kind::DatagramKey,
                            body: &key,
                            ..envelope
                        });
                    }
                }
                return Some((id.slot, read.map_err(Broken::from)));
            }
            self.table.pause(id, now + MUTE_FOR);
        }
    }

    /// Reads one batch of datagrams, and returns the requests in those that are in order.
    pub fn read_datagrams<'a>(
        &mut self,
        buffers: &'a mut DatagramBuffers,
        now: Instant,
    ) -> Vec<(ClientId, Envelopes<'a>)> {
        let Some(port) = &mut self.port else { return Vec::new() };
        let datagrams = port.read(buffers, now);
        prefetch(&mut self.table, datagrams.iter().filter_map(|it| DatagramClient::named_in(it.1)));
        let mut accepted = Vec::with_capacity(datagrams.len());
        for (source, datagram) in datagrams {
            let mut accept = || {
                let id = DatagramClient::named_in(datagram)?;
                let ClientState { allowance, datagrams, .. } = &mut self.table.at(id)?.state;
                let client = datagrams.as_mut().filter(|_| !allowance.is_spent(now))?;
                let requests = client.accept(source, datagram)?;
                requests.clone().for_each(|request| allowance.charge(request, now));
                if requests.clone().next().is_some() {
                    accepted.push((id, requests));
                } else {
                    allowance.charge_for_a_ping(now);
                    if port.is_serving(now) {
                        port.echo(client);
                    }
                }
                Some(())
            };
            if accept().is_none() {
                port.count_junk(now);
            }
        }
        self.datagrams += accepted.len() as u64;
        accepted
    }

    /// Returns whether there were any.
    pub fn flush_datagrams(&mut self) -> bool {
        self.port.as_mut().is_some_and(DatagramPort::flush)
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

/// In a loop this short the processor overlaps the cache misses.
fn prefetch(table: &mut ClientTable<ClientState>, clients: impl Iterator<Item = ClientId>) {
    for id in clients {
        if let Some(ClientState { allowance, datagrams, .. }) = table.at(id).map(|it| &it.state) {
            allowance.prefetch();
            datagrams.iter().for_each(DatagramClient::prefetch);
        }
    }
}

impl Downlinks for Clients {
    fn send(&mut self, id: ClientId, envelope: Envelope) {
        let client = self.table.at(id).expect("the slot is held");
        client.state.allowance.refund(envelope);
        let datagrams = self.port.as_mut().zip(client.state.datagrams.as_mut());
        if !datagrams.is_some_and(|(port, client)| port.push(client, envelope)) {
            client.stream.push(envelope);
            self.table.touch(self.table.id_at(id));
        }
    }

    fn prefetch(&mut self, clients: impl Iterator<Item = ClientId>) {
        prefetch(&mut self.table, clients);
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
