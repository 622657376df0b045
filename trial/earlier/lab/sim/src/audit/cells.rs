//! Checks on whole cells: recovery plans, dismissals, and where volumes end up.

use super::records::{Rank, Shown};
use crate::hard::Hard;
use crate::mesh::NodeId;
use crate::world::{Checked, World};
use tallyguard_mesh::ReplayedLog;
use tallyguard_protocol::founding::Recovery;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::record::VolumeState;

impl World {
    /// The node has given an answer, a receipt or an export, which rests on all that it applied.
    pub fn note_promise(&mut self, id: NodeId, deed: &str) {
        self.audit_activated(id, deed);
        if let Some(identity) = self.nodes[id].identity {
            let promised = self.audit.promised.entry(identity).or_default();
            *promised = self.nodes[id].running().last_applied().max(*promised);
        }
    }

    /// The roots have signed `plan` on a true assumption, so it must lose nothing, used or not.
    pub fn audit_plan(&mut self, plan: &Recovery) {
        let (_, promised) = self.audit.promised.get(&plan.from).copied().unwrap_or_default();
        if plan.chosen.last_index < promised {
            self.violate_later(format!(
                "a plan's assumption was true, and yet its log ends at entry {} of {promised}",
                plan.chosen.last_index
            ));
        }
    }

    /// Whether each thing that `identity`, of `cell`, has told anyone is in one of `logs`.
    pub fn hold_every_promise(&self, cell: usize, identity: CellId, logs: &[ReplayedLog]) -> bool {
        let is_held = |(&volume, shown): (&usize, &Shown)| {
            let known = shown.known.rank;
            let holds =
                |log: &ReplayedLog| Rank::of(log.volume_state(self.volumes[volume].id)) >= known;
            shown.homes.get(&known.0) != Some(&cell) || logs.iter().any(holds)
        };
        let promised = self.audit.promised.get(&identity).copied().unwrap_or_default();
        logs.iter().any(|log| log.summary().position.rank() >= promised)
            && self.audit.volumes.iter().all(is_held)
    }

    /// Once every move has ended, exactly one cell must be ready to serve each volume.
    pub fn audit_homes(&self) -> Checked {
        let logs: Vec<_> = (0..self.cells.len()).map(|cell| self.furthest_log(cell)).collect();
        for (number, volume) in self.volumes.iter().enumerate() {
            let serves =
                |&cell: &usize| match logs[cell].as_ref().map(|it| it.volume_state(volume.id)) {
                    Some(VolumeState::Live(_)) => true,
                    Some(VolumeState::Unknown) => volume.born_in == cell,
                    _ => false,
                };
            match (0..logs.len()).filter(serves).count() {
                0 if !volume.is_condemned => return Err(format!("volume {number} is in no cell")),
                0 | 1 => {}
                _ => return Err(format!("volume {number} is live in two cells")),
            }
        }
        Ok(())
    }

    fn furthest_log(&self, cell: usize) -> Option<ReplayedLog> {
        let logs = self.live(cell).filter_map(|(_, node)| node.log.in_memory());
        logs.max_by_key(|log| log.summary().position.rank())
    }

    /// A voter that left of its own accord would count against the majority like a dead one.
    pub fn audit_dismissal(&mut self, id: NodeId) {
        self.reach(Hard::Dismissed);
        let leaver = &self.nodes[id];
        let peers = self.nodes.iter().filter(|node| node.identity == leaver.identity);
        let furthest = peers
            .filter_map(|node| node.log.in_memory())
            .max_by_key(|log| log.summary().position.rank());
        if furthest.is_some_and(|log| {
            log.summary().voter_sets[0].iter().any(|voter| voter.member == leaver.member())
        }) {
            self.violate(format!("node {id} was dismissed, though it is a voter"));
        }
    }
}
