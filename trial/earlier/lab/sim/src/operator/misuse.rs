//! Papers in the wrong hands: a stolen signing key, a halt order that a host has kept, and a key of
//! another mesh with the same roots. None of them may stop or change a cell.

use crate::hard::Hard;
use crate::keys::{self, TESTBED};
use crate::mesh::NodeId;
use crate::rng::ms;
use crate::world::{Checked, World, log};
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::order::{Action, Halt, Order, RootHalt, SurvivorHalt};
use tallyguard_protocol::signed::Signed;

const OVER_A_DAY: Duration = Duration::from_secs(26 * 60 * 60);
const UNTIL_PEERS_ARE_SILENT: Duration = ms(400);
/// A node asks its peers again before it obeys, and one that woke would answer.
const UNTIL_A_ROLL_CALL_ENDS: Duration = ms(600);

impl World {
    pub(super) fn misuse_papers(&mut self, cell: usize) -> Checked {
        match self.rng.within(0..3) {
            0 => self.halt_with_a_stolen_key(cell),
            1 => self.replay_the_roots_halt(cell),
            _ => self.order_with_another_meshs_key(cell),
        }
    }

    /// The operator takes a cell in hand before halting it.
    pub fn audit_halt(&mut self, id: NodeId) {
        self.reach(Hard::Halted);
        if !self.cells[self.nodes[id].place.cell].in_operators_hands {
            self.violate(format!("node {id} halted, though the roots did not want that"));
        }
    }

    /// A permit for the leader's seat makes a moment without a leader, in which the thief asks.
    fn halt_with_a_stolen_key(&mut self, cell: usize) -> Checked {
        let Some(leader) = self.leader(cell).filter(|_| self.is_whole(cell)) else { return Ok(()) };
        let (nodes, seat) = (self.live_ids(cell), self.nodes[leader].place.machine);
        log!(self, "a thief has the signing key of cell {cell}");
        self.order_without_waiting(cell, Action::Permit(seat as _));
        for _ in 0..100 {
            self.run_for(self.plan.hop.min(ms(1)))?;
            for &id in &nodes {
                if self.is_linked_to_all(id, &nodes)
                    && self.nodes[id].running().status().leader.is_none()
                {
                    self.reach(Hard::ThiefFoundNoLeader);
                    self.try_to_halt(id, &nodes)?;
                }
            }
        }
        self.halt_among_frozen_peers(&nodes)
    }

    /// A node whose peers are frozen hears no leader and no majority, but it still has its links.
    fn halt_among_frozen_peers(&mut self, nodes: &[NodeId]) -> Checked {
        let id = self.rng.one_of(nodes);
        let is_running = |&peer: &NodeId| peer != id && self.nodes[peer].held.is_none();
        let peers: Vec<_> = nodes.iter().copied().filter(is_running).collect();
        peers.iter().for_each(|&peer| self.pause_node(peer));
        self.run_for(UNTIL_PEERS_ARE_SILENT)?;
        if self.is_linked_to_all(id, nodes) {
            self.try_to_halt(id, nodes)?;
            self.run_for(UNTIL_A_ROLL_CALL_ENDS)?;
        }
        peers.into_iter().for_each(|peer| self.resume_node(peer));
        Ok(())
    }

    fn try_to_halt(&mut self, id: NodeId, nodes: &[NodeId]) -> Checked {
        let reply = self.ask_at_once(id, AdminRequest::HaltChallenge)?;
        if let Some(AdminReply::HaltChallenge(challenge)) = reply
            && self.is_linked_to_all(id, nodes)
        {
            let halt = Halt { cell: self.cells[self.nodes[id].place.cell].charter().id() };
            let halt = SurvivorHalt { halt, challenges: vec![challenge] };
            let order = Box::new(keys::signer(self.release).sign(halt));
            self.ask_at_once(id, AdminRequest::HaltIfClosed(order))?;
        }
        Ok(())
    }

    /// A node that has lost its links may rightly obey a signing key.
    fn is_linked_to_all(&self, id: NodeId, nodes: &[NodeId]) -> bool {
        let node = &self.nodes[id];
        let is_linked = |&other: &NodeId| {
            other == id || node.known_links.contains(&self.nodes[other].peer.member)
        };
        node.is_alive() && node.held.is_none() && nodes.iter().all(is_linked)
    }

    /// The roots sign, and a host withholds their order until they have withdrawn it or forgotten it.
    fn replay_the_roots_halt(&mut self, cell: usize) -> Checked {
        let clocks = |world: &Self| {
            Vec::from_iter(world.nodes.iter().map(|it| it.clock.reading.max(it.clock.told)))
        };
        let asked_at = clocks(self);
        let challenges = self.halt_challenges(cell, &AdminRequest::RootHaltChallenge)?;
        let answered_at = clocks(self);
        let mut halt =
            Signed::draft(RootHalt { cell: self.cells[cell].charter().id(), challenges });
        TESTBED.sign_as_roots(&mut halt);
        let next_order =
            |world: &Self, id: NodeId| Some(world.nodes[id].status()?.view?.next_order);
        let before: Vec<_> = (0..self.nodes.len()).map(|id| next_order(self, id)).collect();
        let is_withdrawn = self.rng.chance(0.5);
        if is_withdrawn {
            self.order(cell, Action::Skip)?;
        } else {
            self.live_ids(cell)
                .into_iter()
                .for_each(|id| self.nodes[id].clock.reading += OVER_A_DAY);
        }
        self.run_for(ms(20))?;
        for id in self.live_ids(cell) {
            let node = &self.nodes[id];
            // A node that lags has yet to hear of the withdrawal, and a host may turn its clock back.
            let knows = match (before.get(id), is_withdrawn) {
                (None, _) => true,
                (Some(&then), true) => then.is_some() && next_order(self, id) > then,
                (Some(_), false) => {
                    let drafted_at =
                        asked_at.get(id).max(answered_at.get(id)).expect("it was there");
                    node.clock.read_at + ms(20) > self.now
                        && node.clock.reading >= *drafted_at + OVER_A_DAY
                }
            };
            if knows && node.is_alive() && node.held.is_none() {
                self.reach(Hard::HaltReplayed);
                self.ask_at_once(id, AdminRequest::RootHalt(halt.clone()))?;
            }
        }
        Ok(())
    }

    fn order_with_another_meshs_key(&mut self, cell: usize) -> Checked {
        let Some(view) = self.view(cell) else { return Ok(()) };
        let (id, sequence) = (self.cells[cell].charter().id(), view.next_order);
        let order = keys::STAGING_SIGNER.sign(Order { cell: id, sequence, action: Action::Skip });
        match self.ask_leader(cell, &AdminRequest::Order(Box::new(order)))? {
            Some(AdminReply::Receipt(it)) if it.statement.unverified().outcome.is_ok() => {
                return Err(format!("cell {cell} obeyed a signing key of another mesh"));
            }
            Some(_) => self.reach(Hard::OtherMeshsKeyRefused),
            None => {}
        }
        Ok(())
    }
}
