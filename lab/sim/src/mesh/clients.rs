//! A node's side of its clients' connections, with the real quotas in front of the core.

use super::{NodeId, Place, Process};
use crate::audit::Asked;
use crate::fleet::{ConnectionId, Packet, ProgramId};
use crate::hard::Hard;
use crate::world::World;
use tallyguard_node::quotas::{Admitted, Quotas, Rejection};
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::duty::Duty;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::{Answer, AuthenticatedRequest, ReplyTo};
use tallyguard_protocol::handshake::Creation;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::record::Command;
use tallyguard_protocol::wire;

pub struct Ticket {
    asked: Asked,
    recipient: Recipient,
}

/// Where an envelope came from, and so where its response goes.
#[derive(Clone, Copy)]
pub struct Source {
    pub connection: ConnectionId,
    pub tag: u64,
}

pub enum Recipient {
    Relay(Source, Admitted),
    /// Its host has gone round the agent.
    Program(ProgramId, ReplyTo),
    /// Only the audit wants the answer.
    Nobody,
    /// It is for a hello, and says nothing of the volume.
    Welcome,
}

impl World {
    /// The node that holds the machine's client port: the newest that serves, if any does.
    pub fn listener_on(&self, place: Place) -> Option<NodeId> {
        let here = self.live(place.cell).filter(|(_, it)| it.place == place && it.first.is_none());
        let listener = here.max_by_key(|(_, node)| node.hint.serves).map(|(id, _)| id);
        listener.filter(|_| !self.cells[place.cell].machines[place.machine].is_hidden_from_relays)
    }

    pub fn node_hears(&mut self, id: NodeId, connection: ConnectionId, packet: Packet) {
        self.on_node(id, move |world| {
            for Envelope { kind, tag, body, .. } in packet.envelopes() {
                let source = Source { connection, tag };
                if !world.forge(id, source, kind, body) {
                    world.take_envelope(id, source, kind, body);
                }
            }
        });
    }

    /// A node that begins to serve takes the port from any other on its machine.
    pub fn announce(&mut self, id: NodeId) {
        let Process { place, hint, .. } = self.nodes[id];
        let others = self.live(place.cell).filter(|&(other, it)| other != id && it.place == place);
        let displaced: Vec<_> = others.flat_map(|(_, node)| node.clients.clone()).collect();
        if hint.serves && self.nodes[id].first.is_none() {
            displaced.into_iter().for_each(|connection| self.break_connection(connection));
        }
        for connection in self.nodes[id].clients.clone() {
            self.send_hint(id, Source { connection, tag: 0 });
        }
    }

    /// Gives a frame straight to the core, whatever the node has said that it can do.
    pub fn request(&mut self, id: NodeId, program: ProgramId, frame: &[u8]) {
        if let Some(Ok((request, reply_to))) =
            self.nodes[id].sessions.as_ref().map(|root| root.open_request(frame))
        {
            let recipient = Recipient::Program(program, reply_to);
            self.on_node(id, move |world| world.pass_to_core(id, request, recipient));
        }
    }

    pub fn pass_to_core(
        &mut self,
        id: NodeId,
        request: AuthenticatedRequest,
        recipient: Recipient,
    ) {
        let volume = self.volumes.iter().position(|volume| volume.id == request.caller.volume);
        let volume = volume.expect("its MAC was checked");
        let asked = self.audit_request(id, volume, *request);
        self.audit_promotion(volume, *request);
        self.audit_fence(*request);
        // Hellos name no launch here. So a first read stands for a limited key's hello, whose entry
        // then races the claims, moves and orders for that volume.
        if volume % 2 == 1 && request.caller.sender.native && request.command == Command::Head {
            let creation = Creation { caller: request.caller, key: PublicKey([1; 32]) };
            let asked = self.audit_request(id, volume, *request);
            let ticket = Ticket { asked, recipient: Recipient::Welcome };
            self.feed(id, move |core| core.create_record(creation, ticket));
        }
        self.feed(id, move |core| core.request(request, Ticket { asked, recipient }));
    }

    pub(super) fn answer(&mut self, id: NodeId, ticket: Ticket, answer: Answer) {
        if !matches!(ticket.recipient, Recipient::Welcome) {
            self.audit_answer(id, &ticket.asked, answer);
        }
        let mut frame = Vec::new();
        match ticket.recipient {
            Recipient::Relay(source, admitted) => {
                admitted.reply_to.seal(answer, &mut frame);
                let now = self.instant();
                self.quotas(id).note_answer(&admitted, &answer, now);
                self.quotas(id).release(&admitted);
                self.respond(id, source, Kind::Reply, &frame);
            }
            Recipient::Program(program, reply_to) => {
                reply_to.seal(answer, &mut frame);
                self.pass_reply(program, None, frame);
            }
            Recipient::Nobody | Recipient::Welcome => {}
        }
    }

    /// `refusal` is a "busy" or a redirect.
    pub(super) fn turn_away(&mut self, id: NodeId, ticket: Ticket, refusal: Kind) {
        if let Recipient::Relay(source, admitted) = ticket.recipient {
            self.quotas(id).release(&admitted);
            self.respond(id, source, refusal, &[]);
        }
    }

    fn take_envelope(&mut self, id: NodeId, source: Source, kind: Kind, body: &[u8]) {
        let node = &self.nodes[id];
        match kind {
            _ if !node.is_alive() => {}
            Kind::Probe => self.send_hint(id, source),
            Kind::Hello if node.sessions.is_some() => {
                let pinned: CellRef = wire::ENVELOPE.decode(body).expect("it is whole");
                self.respond(
                    id,
                    source,
                    Kind::Welcome,
                    &wire::ENVELOPE.encode(&(pinned, Some(id))),
                );
            }
            Kind::Request if node.hint.serves => self.take_request(id, source, body),
            Kind::Hello | Kind::Request => self.respond(id, source, Kind::Redirect, &[]),
            _ => self.violate(format!("a relay sent node {id} a {kind:?}")),
        }
    }

    fn take_request(&mut self, id: NodeId, source: Source, frame: &[u8]) {
        let (sessions, now) = (self.nodes[id].sessions.clone().expect("it serves"), self.instant());
        match self.quotas(id).admit(frame, source.connection, &sessions, now) {
            Ok(admitted) => {
                self.pass_to_core(id, admitted.request, Recipient::Relay(source, admitted))
            }
            Err(Rejection::NoRoom | Rejection::TooManyRepeats | Rejection::OverRate) => {
                self.reach(Hard::Shed);
                self.respond(id, source, Kind::Busy, &[]);
            }
            Err(Rejection::Bad(_)) => self.respond(id, source, Kind::Busy, &[]),
        }
    }

    /// They are large, so a node gets them with its first request.
    fn quotas(&mut self, id: NodeId) -> &mut Quotas {
        let (limits, now) = (self.plan.limits, self.instant());
        self.nodes[id].quotas.get_or_insert_with(|| Quotas::new(limits, now))
    }

    fn send_hint(&mut self, id: NodeId, to: Source) {
        let mut hint = self.nodes[id].hint;
        if self.forgery_of(id).is_some_and(|forgery| forgery.raises_term) {
            hint.term = u64::MAX;
        }
        self.respond(id, to, Kind::RoutingHint, &wire::ENVELOPE.encode(&hint));
        self.send_duty(id, to.connection);
    }

    pub fn tell_duty(&mut self, id: NodeId, duty: Duty) {
        self.nodes[id].duty = duty;
        self.nodes[id].clients.clone().into_iter().for_each(|client| self.send_duty(id, client));
    }

    /// A host that forges answers also asks for every request.
    fn send_duty(&mut self, id: NodeId, connection: ConnectionId) {
        let duty = self.forgery_of(id).map_or(self.nodes[id].duty, |_| Duty { place: 0, load: 0 });
        self.respond(id, Source { connection, tag: 0 }, Kind::Duty, &wire::ENVELOPE.encode(&duty));
    }

    pub(super) fn respond(
        &mut self,
        id: NodeId,
        Source { connection, tag }: Source,
        kind: Kind,
        body: &[u8],
    ) {
        let route = self.cells[self.nodes[id].place.cell].route;
        self.send_down(connection, Packet::of(Envelope { kind, route, tag, body }));
    }
}
