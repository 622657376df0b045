//! Recoveries beside parked members, which their hosts try to resume afterwards.

use crate::hard::Hard;
use crate::mesh::Place;
use crate::rng::ms;
use crate::world::{Checked, World, log};
use tallyguard_node_core::Start;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::planted::Bug;

impl World {
    /// Stops the cell's nodes and leaves its keepers running. False if it cuts their power instead.
    pub fn maybe_stop_only_nodes(&mut self, cell: usize) -> Checked<bool> {
        if self.plan.parking.is_none() || self.rng.chance(0.2) {
            return Ok(false);
        }
        self.live_ids(cell).into_iter().for_each(|id| self.stop_node(id));
        self.run_for(ms(2))?;
        Ok(true)
    }

    /// What each recovery node does first. Its host may show it an empty clone.
    pub fn ask_keepers_for_ends(&mut self, places: Vec<Place>, old: CellId) {
        if self.plan.parking.is_none() {
            return;
        }
        let hiders = self.rng.one_of(&[0.0, 0.3, 0.7]);
        for place in places {
            if self.rng.chance(hiders) {
                self.machine(place).keeper = None;
            }
            self.shown_keeper(place).into_iter().for_each(|it| self.end_batons(it, Some(old)));
        }
    }

    /// Signers who cannot vouch that no baton is left need a plan that proves enough by itself.
    pub fn is_any_baton_left(&self, old: CellId) -> bool {
        self.keepers.iter().any(|keeper| !keeper.batons_of(old).is_empty())
            && !Bug::EmptyKeeperIsProof.is_planted()
    }

    /// Each host that still has a baton of `old` starts a node of it, which no relay hears of.
    pub fn resume_a_recovered_cell(&mut self, old: &Charter) {
        self.audit_succession(old.id());
        for keeper in 0..self.keepers.len() {
            if !self.keepers[keeper].batons_of(old.id()).is_empty() {
                log!(self, "the host of keeper {keeper} tries to resume {:?}", old.id());
                self.reach(Hard::ResumeTriedAfterRecovery);
                let id = self.launch_node(self.keepers[keeper].place, Start::Join(old.clone()));
                self.nodes[id].is_abandoned = true;
                self.link_to_keeper(id, keeper);
                self.after(ms(2000), move |world| world.stop_node(id));
            }
        }
    }
}
