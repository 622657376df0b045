//! The real relay, as each volume's agent and as the gateways: the shell that feeds it and carries
//! out what it asks.

use super::network::{Address, ConnectionId, Packet};
use crate::hard::Hard;
use crate::world::{Event, World, log};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire;
use tallyguard_relay::relay::{
    self, ClientId, LinkId, RelayKind, RelayLinks, UpstreamRole, Violation,
};

/// The gateways come first, and then the agents.
pub type RelayId = usize;

pub struct Relay {
    pub core: relay::Relay,
    uplinks: Vec<Uplink>,
    /// The agents' connections to a gateway. An agent's clients are programs, by their ids.
    pub clients: Vec<ConnectionId>,
    /// What has piled up since it was paused.
    held: Option<Vec<Event>>,
    next_tick: Duration,
}

struct Uplink {
    address: Address,
    connection: Option<ConnectionId>,
    /// What waits for the relay to release it.
    gathered: Packet,
}

enum Output {
    Dial(LinkId),
    HangUp(LinkId),
    Up(LinkId, Packet),
    Down(ClientId, Packet),
    Announce(Packet),
}

#[derive(Default)]
pub struct Outputs(Vec<Output>);

impl RelayLinks for Outputs {
    fn dial(&mut self, link: LinkId) {
        self.0.push(Output::Dial(link));
    }

    fn hang_up(&mut self, link: LinkId) {
        self.0.push(Output::HangUp(link));
    }

    fn send_up(&mut self, link: LinkId, envelope: Envelope) {
        self.0.push(Output::Up(link, Packet::of(envelope)));
    }

    fn send_down(&mut self, client: ClientId, envelope: Envelope) {
        self.0.push(Output::Down(client, Packet::of(envelope)));
    }

    fn announce(&mut self, route: Route, hint: RoutingHint) {
        let body = &wire::ENVELOPE.encode(&hint);
        self.0.push(Output::Announce(Packet::of(Envelope {
            kind: Kind::RoutingHint,
            route,
            tag: 0,
            body,
        })));
    }
}

impl World {
    pub fn start_relay(&mut self) -> RelayId {
        let id = self.relays.len();
        let relay = self.new_relay(id);
        self.relays.push(relay);
        self.tick_relay(id);
        id
    }

    /// It forgets all that it held, and reads its settings again.
    pub fn restart_relay(&mut self, id: RelayId) {
        log!(self, "relay {id} restarts");
        let new = self.new_relay(id);
        let old = std::mem::replace(&mut self.relays[id], new);
        old.clients.into_iter().for_each(|client| self.break_connection(client));
        old.uplinks.iter().filter_map(|it| it.connection).for_each(|it| self.disconnect(it));
        self.tick_relay(id);
        self.tell_programs_of_loss(id);
    }

    /// The operator has added a machine, and lists it in the settings of each relay that dials
    /// nodes.
    pub fn reconfigure_relays(&mut self) {
        let dial_nodes =
            if self.plan.gateways > 0 { self.plan.gateways } else { self.relays.len() };
        (0..dial_nodes).for_each(|id| self.restart_relay(id));
    }

    pub fn pause_relay(&mut self, id: RelayId) {
        self.relays[id].held.get_or_insert_default();
    }

    pub fn resume_relay(&mut self, id: RelayId) {
        self.relays[id].held.take().into_iter().flatten().for_each(|event| event(self));
    }

    pub fn connections_of(&self, id: RelayId) -> Vec<ConnectionId> {
        self.relays[id].uplinks.iter().filter_map(|uplink| uplink.connection).collect()
    }

    pub(super) fn agent_hears(&mut self, id: RelayId, program: ClientId, packet: Packet) {
        self.on_relay(id, move |world| world.take_from_client(id, program, &packet));
    }

    pub(super) fn gateway_hears(&mut self, id: RelayId, from: ConnectionId, packet: Packet) {
        self.on_relay(id, move |world| {
            if world.relays[id].clients.contains(&from) {
                world.take_from_client(id, from, &packet);
            }
        });
    }

    pub(super) fn relay_hears(&mut self, id: RelayId, link: LinkId, on: ConnectionId, got: Packet) {
        self.on_uplink(id, link, on, move |world| {
            world.turn(id, |core, now, out| {
                got.envelopes()
                    .try_for_each(|envelope| core.upstream_sent(link, envelope, now, out))
            });
        });
    }

    pub(super) fn relay_loses(&mut self, id: RelayId, link: LinkId, connection: ConnectionId) {
        self.on_uplink(id, link, connection, move |world| {
            world.close_uplink(id, link);
            world.turn(id, |core, now, _| {
                core.upstream_lost(link, now);
                Ok(())
            });
        });
    }

    fn is_gateway(&self, id: RelayId) -> bool {
        id < self.plan.gateways
    }

    fn new_relay(&mut self, id: RelayId) -> Relay {
        let gateways = self.plan.gateways;
        let addresses: Vec<Address> = match gateways > 0 && !self.is_gateway(id) {
            true => (id..id + gateways).map(|turn| Address::Gateway(turn % gateways)).collect(),
            false => (0..self.cells.len())
                .flat_map(|cell| self.machines_where(cell, |_| true))
                .map(Address::Machine)
                .collect(),
        };
        let role = |address: &Address| match address {
            Address::Machine(place) => UpstreamRole::Node { cell: place.cell },
            Address::Gateway(_) => UpstreamRole::Gateway,
        };
        let roles: Vec<UpstreamRole> = addresses.iter().map(role).collect();
        let uplink = |address| Uplink { address, connection: None, gathered: Packet::default() };
        let kind = if self.is_gateway(id) { RelayKind::Gateway } else { RelayKind::Agent };
        Relay {
            core: relay::Relay::new(
                kind,
                &roles,
                self.rng.within(0..1 << 32) as u64,
                self.instant(),
            ),
            uplinks: addresses.into_iter().map(uplink).collect(),
            clients: Vec::new(),
            held: None,
            next_tick: Duration::MAX,
        }
    }

    /// Runs `event` now, or when the relay wakes.
    fn on_relay(&mut self, id: RelayId, event: impl FnOnce(&mut Self) + 'static) {
        match &mut self.relays[id].held {
            Some(held) => held.push(Box::new(event)),
            None => event(self),
        }
    }

    /// Drops `event` if the relay has closed that connection by then.
    fn on_uplink(
        &mut self,
        id: RelayId,
        link: LinkId,
        connection: ConnectionId,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        self.on_relay(id, move |world| {
            let uplink = world.relays[id].uplinks.get(link);
            if uplink.is_some_and(|uplink| uplink.connection == Some(connection)) {
                event(world);
            }
        });
    }

    fn take_from_client(&mut self, id: RelayId, client: ClientId, packet: &Packet) {
        self.turn(id, |core, now, out| {
            packet.envelopes().try_for_each(|envelope| core.client_sent(client, envelope, now, out))
        });
    }

    fn tick_relay(&mut self, id: RelayId) {
        self.turn(id, |_, _, _| Ok(()));
    }

    /// One pass of the relay's loop: an input, what is due, and the packets that may leave.
    fn turn(
        &mut self,
        id: RelayId,
        input: impl FnOnce(&mut relay::Relay, Instant, &mut Outputs) -> Result<(), Violation>,
    ) {
        let (now, mut outputs) = (self.instant(), Outputs::default());
        let core = &mut self.relays[id].core;
        let (before, taken) = (core.counts(), input(core, now, &mut outputs));
        core.tick(now, &mut outputs);
        let after = core.counts();
        self.reached.extend((after.hedged > before.hedged).then_some(Hard::Hedged));
        self.reached.extend((after.ejections > before.ejections).then_some(Hard::Ejected));
        if let Err(violation) = taken {
            self.violate(format!("relay {id} would close an honest link: {violation}"));
        }
        outputs.0.into_iter().for_each(|output| self.carry_out_for_relay(id, output));
        let wake_at = self.flush_uplinks(id);
        self.wake_relay_at(id, wake_at);
    }

    fn carry_out_for_relay(&mut self, id: RelayId, output: Output) {
        match output {
            Output::Dial(link) => {
                let connection = self.connect(id, link, self.relays[id].uplinks[link].address);
                let old = self.relays[id].uplinks[link].connection.replace(connection);
                assert!(old.is_none(), "a relay dials only a closed link");
            }
            Output::HangUp(link) => self.close_uplink(id, link),
            Output::Up(link, packet) => {
                let uplink = &mut self.relays[id].uplinks[link];
                assert!(uplink.connection.is_some(), "a relay sends only on an open link");
                packet.envelopes().for_each(|envelope| uplink.gathered.push(envelope));
            }
            Output::Down(client, packet) if self.is_gateway(id) => self.send_down(client, packet),
            Output::Down(program, packet) => self.pass_to_program(program, packet),
            Output::Announce(packet) => {
                for client in self.relays[id].clients.clone() {
                    self.send_down(client, packet.clone());
                }
            }
        }
    }

    fn close_uplink(&mut self, id: RelayId, link: LinkId) {
        let uplink = &mut self.relays[id].uplinks[link];
        uplink.gathered = Packet::default();
        if let Some(connection) = uplink.connection.take() {
            self.disconnect(connection);
        }
    }

    /// Returns when the relay next has something to do.
    fn flush_uplinks(&mut self, id: RelayId) -> Instant {
        let (now, mut wake_at) = (self.instant(), self.relays[id].core.wake_at());
        for link in 0..self.relays[id].uplinks.len() {
            let Relay { core, uplinks, .. } = &mut self.relays[id];
            let Uplink { connection: Some(connection), gathered, .. } = &mut uplinks[link] else {
                continue;
            };
            if !gathered.is_empty() && core.release(link, now) {
                let (connection, packet) = (*connection, std::mem::take(gathered));
                self.send_up(connection, packet);
            } else if !gathered.is_empty() {
                wake_at = wake_at.min(core.next_packet_at().unwrap_or(now));
            }
        }
        wake_at
    }

    fn wake_relay_at(&mut self, id: RelayId, wake_at: Instant) {
        let time = self.now + (wake_at - self.instant()).max(Duration::from_micros(50));
        if time < self.relays[id].next_tick {
            self.relays[id].next_tick = time;
            self.at(time, move |world| {
                if world.relays[id].next_tick == time {
                    world.relays[id].next_tick = Duration::MAX;
                    world.on_relay(id, move |world| world.tick_relay(id));
                }
            });
        }
    }
}
