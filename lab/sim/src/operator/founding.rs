//! Founding a cell, however many attempts that takes.

use super::Mishap;
use crate::hard::Hard;
use crate::mesh::Cell;
use crate::world::{Checked, World};
use tallyguard_node_core::Start;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::Hash;

impl World {
    pub fn found_cell(&mut self) -> Checked {
        let cell = self.cells.len();
        self.cells.push(Cell::new(cell, &self.plan));
        if self.suffers(Mishap::ShutOutWhileClosed, 0.2) {
            self.retire_old_nodes(cell);
        }
        while !self.attempt_founding(cell)? {
            self.reach(Hard::FoundingAbandoned);
        }
        self.cells[cell].office.update_other_laptop();
        Ok(())
    }

    fn attempt_founding(&mut self, cell: usize) -> Checked<bool> {
        let places = self.places(cell).take(self.plan.voters.into());
        let founders: Vec<_> = places.map(|place| self.launch_node(place, Start::Found)).collect();
        let replies = self.ask(&founders, &AdminRequest::Offer { nonce: Hash([0; 32]) })?;
        let offers = replies.into_iter().filter_map(|reply| match reply {
            Some(AdminReply::Offer(offer)) => Some(*offer),
            _ => None,
        });
        let drafted = self.directory(cell).found(offers.collect());
        let drafted = drafted.map_err(|error| format!("genesis failed: {error}"))?;
        let Some(proposal) = self.sign_proposal(cell, drafted) else {
            self.blackout(cell);
            return Ok(false);
        };
        if self.suffers(Mishap::Abandon, 0.2) {
            return self.abandon(cell, &proposal).map(|()| false);
        }
        match self.install(cell, &proposal.charter)? {
            false if !self.plan.mishaps.contains(&Mishap::Abandon) => {
                Err(format!("cell {cell} does not open at its founding"))
            }
            is_current => Ok(is_current),
        }
    }
}
