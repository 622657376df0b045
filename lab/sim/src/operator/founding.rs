//! Founding a cell, and collecting the offers that a founding or a recovery begins with.

use super::Mishap;
use crate::hard::Hard;
use crate::keys::TESTBED;
use crate::mesh::{Cell, NodeId};
use crate::world::{Checked, World};
use tallyguard_mesh::Start;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::founding::{Offer, check_offer, draft_genesis};
use tallyguard_protocol::ids::{CellId, Hash, SeatId};
use tallyguard_protocol::token::EnclaveSigned;

impl World {
    pub fn found_cell(&mut self) -> Checked {
        let cell = self.cells.len();
        self.cells.push(Cell::new(cell, &self.plan));
        loop {
            let places = self.places(cell).take(self.plan.voters.into());
            let founders: Vec<_> = places
                .map(|place| (place.machine, self.launch_node(place, Start::Found)))
                .collect();
            let (_, offers) = self.collect_offers(cell, None, &founders)?;
            let charter = draft_genesis(&self.cells[cell].rules, &offers)
                .map_err(|error| format!("genesis failed: {error}"))?;
            if self.suffers(Mishap::Abandon, 0.2) {
                self.reach(Hard::FoundingAbandoned);
                self.abandon(cell, charter, offers)?;
            } else if self.install(cell, charter, offers)? {
                return Ok(());
            } else {
                return Err(format!("cell {cell} does not open at its founding"));
            }
        }
    }

    /// Asks the node at each seat's address. Returns the seats whose offers count, and those offers.
    pub(super) fn collect_offers(
        &mut self,
        cell: usize,
        old: Option<CellId>,
        answering: &[(usize, NodeId)],
    ) -> Checked<(Vec<SeatId>, Vec<EnclaveSigned<Offer>>)> {
        let nodes: Vec<NodeId> = answering.iter().map(|&(_, node)| node).collect();
        let replies = self.ask(&nodes, &AdminRequest::Offer { nonce: Hash([0; 32]) })?;
        let checked = answering.iter().zip(replies).filter_map(|(&(seat, node), reply)| {
            let Some(AdminReply::Offer(offer)) = reply else { return None };
            // Checking costs four signatures, and drafting checks an offer from the right machine.
            let counts = self.nodes[node].place.machine == seat || {
                let seat = TESTBED.seat(seat as SeatId);
                check_offer(&self.cells[cell].rules, old, &seat, &offer).is_ok()
            };
            counts.then_some((seat as SeatId, *offer))
        });
        Ok(checked.unzip())
    }
}
