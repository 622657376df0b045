//! The hosts' agents: they find a leader and resend, and during the chaos they do much else.

use super::ProgramId;
use crate::dice::ms;
use crate::hard::Hard;
use crate::mesh::{NodeId, Ticket};
use crate::world::World;
use tallyguard_adversary::net::flip_a_bit;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::handshake::HandshakeError;
use tallyguard_protocol::ids::Route;

const MISROUTED: f64 = 0.1;
const CORRUPTED: f64 = 0.01;
/// The share of returned requests that an agent sends again, rather than leave it to the program.
const RESENT: f64 = 0.7;

impl World {
    pub fn cell_at(&self, route: Route) -> usize {
        self.cells.iter().position(|cell| cell.route == route).expect("routes come from charters")
    }

    /// The handshake's outcome, without its cost.
    pub fn greet(&mut self, id: ProgramId, pinned: CellRef) {
        let cell = self.cell_at(pinned.route);
        let greeters =
            self.live(cell).filter(|(_, node)| node.notice.greets && node.held.is_none());
        let greeters: Vec<NodeId> = greeters.map(|(node, _)| node).collect();
        let Some(node) = self.dice.any(greeters).map(|node| &self.nodes[node]) else { return };
        let (Some(found), Some(sessions)) = (node.identity, &node.sessions) else { return };
        let result = match found == pinned.id {
            true => Ok(sessions.session(self.caller(id, cell))),
            false => Err(HandshakeError::WrongCell { pinned: pinned.id, found }),
        };
        self.send(self.plan.host_weather, move |world| {
            world.drive(id, move |core| core.greeted(pinned, result));
        });
    }

    pub fn relay_request(&mut self, id: ProgramId, route: Route, frame: Vec<u8>) {
        if self.now >= self.programs[id].stonewalled_until {
            return self.forward(id, self.cell_at(route), frame);
        }
        let replies = &self.programs[id].replies;
        if let Some(old) = self.dice.any(replies.iter().rev().take(3)).cloned() {
            self.reach(Hard::ReplyReplayed);
            self.deliver(id, old);
        }
    }

    pub fn relay_again(&mut self, id: ProgramId, cell: usize, frame: Vec<u8>) {
        if self.dice.chance(RESENT) {
            let delay = self.dice.about(ms(20));
            self.after(delay, move |world| world.forward(id, cell, frame));
        }
    }

    pub fn relay_reply(&mut self, id: ProgramId, mut frame: Vec<u8>) {
        self.programs[id].replies.push(frame.clone());
        self.maybe_corrupt(&mut frame);
        if self.now >= self.programs[id].stonewalled_until {
            self.deliver(id, frame);
        }
    }

    fn deliver(&mut self, id: ProgramId, frame: Vec<u8>) {
        self.send(self.plan.host_weather, move |world| {
            world.drive(id, move |core| core.receive(&frame))
        });
    }

    fn forward(&mut self, id: ProgramId, cell: usize, mut frame: Vec<u8>) {
        self.maybe_corrupt(&mut frame);
        if let Some(node) = self.choose_node(cell) {
            self.send(self.plan.host_weather, move |world| world.request(node, id, frame));
        }
    }

    fn choose_node(&mut self, cell: usize) -> Option<NodeId> {
        let is_served = self.live(cell).any(|(_, node)| node.notice.leads);
        let is_misrouted = !self.is_calm() && (!is_served || self.dice.chance(MISROUTED));
        let is_chosen = |&id: &NodeId| {
            is_misrouted || (self.nodes[id].notice.leads && self.nodes[id].held.is_none())
        };
        let nodes: Vec<NodeId> = self.live_ids(cell).into_iter().filter(is_chosen).collect();
        self.dice.any(nodes)
    }

    pub fn request(&mut self, node: NodeId, id: ProgramId, frame: Vec<u8>) {
        self.on_node(node, move |world| {
            let sessions = world.nodes[node].sessions.as_ref();
            if let Some(Ok((request, reply_to))) = sessions.map(|root| root.open_request(&frame)) {
                let asked = world.audit_request(node, world.programs[id].volume, request);
                world.feed(node, move |core| {
                    core.request(request, Ticket { asked, program: id, reply_to, frame })
                });
            }
        });
    }

    fn maybe_corrupt(&mut self, frame: &mut [u8]) {
        if !self.is_calm() && self.dice.chance(CORRUPTED) {
            flip_a_bit(frame, &mut self.dice.0);
        }
    }
}
