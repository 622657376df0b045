//! Connections from relays to nodes and gateways. Each carries the real envelopes, in order until
//! the fault rates say otherwise.

use super::RelayId;
use crate::mesh::{NodeId, Place};
use crate::world::World;
use std::time::Duration;
use tallyguard_protocol::envelope::Envelope;
use tallyguard_relay::relay::LinkId;

pub type ConnectionId = usize;

/// What a relay's settings list.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Address {
    Machine(Place),
    Gateway(RelayId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Server {
    Node(NodeId),
    Gateway(RelayId),
}

pub struct Connection {
    relay: RelayId,
    link: LinkId,
    /// None if nothing listened at the address.
    server: Option<Server>,
    /// When the last packet arrives, towards the server and back.
    arrivals: [Duration; 2],
}

/// A run of envelopes, as a socket carries them.
#[derive(Clone, Default)]
pub struct Packet(Vec<u8>);

impl Packet {
    pub fn of(envelope: Envelope) -> Self {
        let mut packet = Self::default();
        packet.push(envelope);
        packet
    }

    pub fn push(&mut self, envelope: Envelope) {
        envelope.write(&mut self.0);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn envelopes(&self) -> impl Iterator<Item = Envelope<'_>> {
        let mut unread = self.0.as_slice();
        std::iter::from_fn(move || {
            Envelope::read(&mut unread).expect("it was written as envelopes")
        })
    }
}

impl World {
    pub(super) fn connect(&mut self, relay: RelayId, link: LinkId, to: Address) -> ConnectionId {
        let server = match to {
            Address::Gateway(gateway) => Some(Server::Gateway(gateway)),
            Address::Machine(place) => self.listener_on(place).map(Server::Node),
        };
        let (id, opened) = (self.connections.len(), self.now + 2 * self.hop());
        self.connections.push(Connection { relay, link, server, arrivals: [opened; 2] });
        match server {
            Some(server) => self.clients_of(server).push(id),
            None => self.break_connection(id),
        }
        id
    }

    /// The relay has hung up. What it had sent to a node may still arrive.
    pub(super) fn disconnect(&mut self, id: ConnectionId) {
        let Some(server) = self.connections[id].server else { return };
        self.clients_of(server).retain(|&client| client != id);
        if let Server::Gateway(gateway) = server {
            let now = self.instant();
            self.relays[gateway].core.client_left(id, now);
        }
    }

    /// The server has closed it, and the relay will find that out.
    pub fn break_connection(&mut self, id: ConnectionId) {
        self.disconnect(id);
        let Connection { relay, link, arrivals, .. } = self.connections[id];
        let time = arrivals[1].max(self.now + self.hop());
        self.at(time, move |world| world.relay_loses(relay, link, id));
    }

    pub(super) fn send_up(&mut self, id: ConnectionId, packet: Packet) {
        let Some(server) = self.connections[id].server else { return };
        self.carry(id, 0, move |world| match server {
            Server::Node(node) => world.node_hears(node, id, packet),
            Server::Gateway(gateway) => world.gateway_hears(gateway, id, packet),
        });
    }

    pub fn send_down(&mut self, id: ConnectionId, packet: Packet) {
        let Connection { relay, link, .. } = self.connections[id];
        self.carry(id, 1, move |world| world.relay_hears(relay, link, id, packet));
    }

    fn carry(
        &mut self,
        id: ConnectionId,
        direction: usize,
        arrive: impl FnOnce(&mut Self) + Clone + 'static,
    ) {
        let Connection { server, arrivals, .. } = self.connections[id];
        let is_short = matches!(server, Some(Server::Gateway(_)));
        let due = self.now + if is_short { self.short_hop() } else { self.hop() };
        let last = arrivals[direction];
        if let Some(time) = self.send_in_order(self.plan.host_fault_rates, due, last, arrive) {
            self.connections[id].arrivals[direction] = time;
        }
    }

    fn clients_of(&mut self, server: Server) -> &mut Vec<ConnectionId> {
        match server {
            Server::Node(node) => &mut self.nodes[node].clients,
            Server::Gateway(gateway) => &mut self.relays[gateway].clients,
        }
    }
}
