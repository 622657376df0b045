//! Giving a cell an identity: the steps that a founding and a recovery share.

use super::Mishap;
use crate::dice::ms;
use crate::hard::Hard;
use crate::keys::TESTBED;
use crate::mesh::{Cell, Death, NodeId};
use crate::world::{Checked, World, log};
use tallyguard_mesh::Start;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::Charter;
use tallyguard_protocol::founding::{Offer, draft_genesis};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::token::Quote;

impl World {
    pub fn found_cell(&mut self) -> Checked {
        let cell = self.cells.len();
        self.cells.push(Cell::new(cell, &self.plan));
        loop {
            let places = self.places(cell).take(self.plan.voters.into());
            let founders: Vec<NodeId> =
                places.map(|place| self.launch_node(place, Start::Found)).collect();
            let offers = self.collect_offers(&founders)?;
            let charter = draft_genesis(&self.cells[cell].rules, &offers)
                .map_err(|error| format!("genesis failed: {error}"))?;
            if !self.suffers(Mishap::Abandon, 0.2) {
                return self.install(cell, charter, offers);
            }
            self.reach(Hard::FoundingAbandoned);
            self.abandon(cell, charter, offers)?;
        }
    }

    pub(super) fn collect_offers(&mut self, nodes: &[NodeId]) -> Checked<Vec<Quote<Offer>>> {
        let offer =
            |reply| if let Some(AdminReply::Offer(offer)) = reply { Some(*offer) } else { None };
        let request = AdminRequest::Offer { nonce: Hash([0; 32]) };
        Ok(self.ask(nodes, &request)?.into_iter().filter_map(offer).collect())
    }

    /// The charter reaches some nodes or all, the owner hears nothing back, and the nodes die.
    pub(super) fn abandon(
        &mut self,
        cell: usize,
        mut charter: Charter,
        offers: Vec<Quote<Offer>>,
    ) -> Checked {
        TESTBED.sign_as_roots(&mut charter.card);
        self.cells[cell].abandoned.push(charter.clone());
        let share = self.dice.one_of(&[0.0, 0.6, 1.0, 1.0, 1.0]);
        let mut nodes = self.live_ids(cell);
        nodes.retain(|_| self.dice.chance(share));
        self.ask(&nodes, &AdminRequest::Install { charter: Box::new(charter), offers })?;
        let longest = self.dice.one_of(&[10, 150, 600]);
        let time = self.dice.up_to(ms(longest));
        self.run_for(time)?;
        self.reached.extend(self.leader(cell).map(|_| Hard::AbandonedAfterOpening));
        log!(self, "the owner abandons that identity of cell {cell}");
        self.blackout(cell);
        Ok(())
    }

    pub(super) fn install(
        &mut self,
        cell: usize,
        mut charter: Charter,
        offers: Vec<Quote<Offer>>,
    ) -> Checked {
        TESTBED.sign_as_roots(&mut charter.card);
        let machines = 0..self.cells[cell].machines.len();
        let new = &mut self.cells[cell];
        new.charters.push(charter.clone());
        new.current_since = self.now;
        (new.doomed, new.has_served, new.wounded) = (false, false, machines.collect());
        let nodes = self.live_ids(cell);
        self.ambush(cell);
        let replies =
            self.ask(&nodes, &AdminRequest::Install { charter: Box::new(charter), offers })?;
        for (id, reply) in nodes.into_iter().zip(replies) {
            if reply != Some(AdminReply::Done) {
                log!(self, "node {id} did not take the charter: {reply:?}");
                self.end_node(id, Death::Kill);
            }
        }
        self.cells[cell].in_owners_hands = false;
        self.places(cell).for_each(|place| self.supervise(place));
        self.activate_when_open(cell, Activation::of(self.cells[cell].charter()));
        self.run_for(ms(1))
    }
}
