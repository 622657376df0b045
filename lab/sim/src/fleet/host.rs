//! A program's host. It passes envelopes to its agent and back, and during the chaos does much
//! else.

use super::network::Packet;
use super::{ProgramId, RelayId};
use crate::hard::Hard;
use crate::mesh::NodeId;
use crate::world::World;
use tallyguard_adversary::net::flip_a_bit;
use tallyguard_protocol::activation::{Activation, Pin};
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::Session;
use tallyguard_protocol::handshake::HandshakeError;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire;
use tallyguard_sdk::instance::Instance;

/// The share of requests that a host shows to a node of its own choice, as well or instead. It
/// shows them all while no node serves.
const MISROUTED: f64 = 0.1;
const CORRUPTED: f64 = 0.01;
const HELLO_TAG: u64 = 0;

impl World {
    pub fn cell_at(&self, route: Route) -> usize {
        self.cells.iter().position(|cell| cell.route == route).expect("routes come from charters")
    }

    /// A handshake travels like a real one, without its cost: a hello is just the pinned cell.
    pub fn shake_hands(&mut self, id: ProgramId, pinned: CellRef) {
        let body = &wire::ENVELOPE.encode(&pinned);
        self.pass_to_agent(
            id,
            Envelope { kind: Kind::Hello, route: pinned.route, tag: HELLO_TAG, body },
        );
    }

    pub fn send_request(&mut self, id: ProgramId, route: Route, tag: u64, mut frame: Vec<u8>) {
        if self.now < self.programs[id].stonewalled_until {
            return self.replay_a_reply(id);
        }
        self.maybe_corrupt(&mut frame);
        let cell = self.cell_at(route);
        let is_served = self.live(cell).any(|(_, node)| node.hint.serves);
        if self.hosts_meddle() && (!is_served || self.rng.chance(MISROUTED)) {
            let laggard = self.laggard(cell).filter(|_| self.rng.chance(0.6));
            if let Some(node) = laggard.or_else(|| self.rng.any(self.live_ids(cell))) {
                let frame = frame.clone();
                self.send(move |world| world.request(node, id, &frame));
            }
            if is_served && self.rng.chance(0.3) {
                return;
            }
        }
        self.pass_to_agent(id, Envelope { kind: Kind::Request, route, tag, body: &frame });
    }

    /// The voter that is furthest behind and still serves.
    pub fn laggard(&self, cell: usize) -> Option<NodeId> {
        let serving = self.live(cell).filter(|(_, node)| node.hint.serves);
        serving.min_by_key(|(_, node)| node.running().last_applied()).map(|it| it.0)
    }

    pub(super) fn pass_to_program(&mut self, id: ProgramId, packet: Packet) {
        for envelope in packet.envelopes() {
            match envelope.kind {
                Kind::Reply => self.pass_reply(id, Some(envelope.tag), envelope.body.to_vec()),
                Kind::Welcome => self.pass_welcome(id, envelope.body),
                Kind::Busy => self.deliver(id, Instance::shed),
                kind => self.violate(format!("an agent sent its program a {kind:?}")),
            }
        }
    }

    /// A reply that has gone round the agent has no tag.
    pub fn pass_reply(&mut self, id: ProgramId, tag: Option<u64>, mut frame: Vec<u8>) {
        self.programs[id].replies.push(frame.clone());
        self.maybe_corrupt(&mut frame);
        if self.now >= self.programs[id].stonewalled_until {
            self.deliver(id, move |core| {
                core.receive(&frame);
                tag.into_iter().for_each(|tag| core.close_exchange(tag));
            });
        }
    }

    /// Programs see their connections to this agent break.
    pub(super) fn tell_programs_of_loss(&mut self, agent: RelayId) {
        for volume in 0..self.volumes.len() {
            if self.volumes[volume].agent == agent {
                self.running(volume)
                    .into_iter()
                    .for_each(|id| self.deliver(id, Instance::envelopes_lost));
            }
        }
    }

    pub(super) fn pass_to_agent(&mut self, id: ProgramId, envelope: Envelope) {
        self.agent_hears(self.volumes[self.programs[id].volume].agent, id, Packet::of(envelope));
    }

    fn pass_welcome(&mut self, id: ProgramId, welcome: &[u8]) {
        let (pinned, node): (CellRef, Option<NodeId>) =
            wire::ENVELOPE.decode(welcome).expect("it is whole");
        let Some(node) = node else {
            let forged = Err(HandshakeError::Malformed("a node's host wrote it".into()));
            return self.finish_handshake(id, pinned, forged);
        };
        let node = &self.nodes[node];
        let (found, sessions) =
            node.identity.zip(node.sessions.as_ref()).expect("it has shaken hands");
        let session = sessions.session(self.caller(id, node.place.cell));
        let pin = Pin { cell: pinned.id, signer_serial: self.programs[id].release };
        let accepted = match &node.activation {
            _ if found == pinned.id => Ok(()),
            // The program would ask for the activation, get none, and start another handshake.
            None => Err(HandshakeError::OtherActivated),
            Some(signed) => signed
                .unverified()
                .check_followed_from(pin, signed.signer_serial())
                .map_err(|why| HandshakeError::NotFollowed { pinned: pinned.id, found, why }),
        };
        if accepted.is_ok() {
            self.programs[id].handshake_with = Some(found);
        }
        if accepted.is_ok() && found != pinned.id {
            self.reach(Hard::FollowedActivation);
            return self.deliver(id, move |core| {
                core.note_successor();
                core.handshake_done(pinned, Ok(session));
                core.close_exchange(HELLO_TAG);
            });
        }
        self.finish_handshake(id, pinned, accepted.map(|()| session));
    }

    fn finish_handshake(
        &mut self,
        id: ProgramId,
        pinned: CellRef,
        result: Result<Session, HandshakeError>,
    ) {
        self.deliver(id, move |core| {
            core.handshake_done(pinned, result);
            core.close_exchange(HELLO_TAG);
        });
    }

    /// Programs of the identities that this replaces hear of it, if their hosts pass it on.
    pub fn tell_programs_of_recovery(&mut self, activation: &Activation) {
        for id in 0..self.programs.len() {
            let program = &self.programs[id];
            let is_replaced =
                program.handshake_with.is_some_and(|it| activation.predecessors.contains(&it));
            if program.is_alive() && is_replaced && !(self.hosts_meddle() && self.rng.chance(0.8)) {
                self.reach(Hard::ToldOfRecovery);
                self.deliver(id, Instance::cell_recovered);
            }
        }
    }

    fn replay_a_reply(&mut self, id: ProgramId) {
        let replies = &self.programs[id].replies;
        if let Some(old) = self.rng.any(replies.iter().rev().take(3)).cloned() {
            self.reach(Hard::ReplyReplayed);
            self.deliver(id, move |core| core.receive(&old));
        }
    }

    fn deliver(&mut self, id: ProgramId, input: impl FnOnce(&mut Instance) + Clone + 'static) {
        let due = self.now + self.short_hop();
        self.send_in_order(self.plan.host_fault_rates, due, due, move |world| {
            world.drive(id, input)
        });
    }

    fn hosts_meddle(&self) -> bool {
        self.plan.hosts_meddle && !self.is_calm()
    }

    fn maybe_corrupt(&mut self, frame: &mut [u8]) {
        if self.hosts_meddle() && self.rng.chance(CORRUPTED) {
            flip_a_bit(frame, &mut self.rng.0);
        }
    }
}
