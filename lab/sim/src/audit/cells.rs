//! Checks on whole cells: recovery plans, dismissals, and where volumes end up.

use super::records::{Rank, Shown};
use crate::hard::Hard;
use crate::mesh::NodeId;
use crate::world::{Checked, World};
use std::time::Duration;
use tallyguard_node_core::ReplayedLog;
use tallyguard_protocol::founding::Recovery;
use tallyguard_protocol::ids::{CellId, MemberId};
use tallyguard_protocol::parking::Parked;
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

    /// The cells that a volume has been in, or has left for.
    pub fn homes_of(&self, volume: usize) -> impl Iterator<Item = usize> {
        let shown = self
            .audit
            .volumes
            .get(&volume)
            .into_iter()
            .flat_map(|it| it.homes.values().chain(&it.earlier_homes));
        shown.copied().chain([self.volumes[volume].born_in, self.volumes[volume].home])
    }

    /// Whether one of those was being recovered between these times, which leaves it with no owner.
    pub fn was_recovered(&self, volume: usize, from: Duration, until: Duration) -> bool {
        let mut spans = self.homes_of(volume).flat_map(|cell| &self.cells[cell].recoveries);
        spans.any(|span| span.start <= until && from <= span.end)
    }

    /// No two cells may be ready to serve a volume, and one must be unless some cell is `lost`.
    /// Returns the volumes that need none of those.
    pub fn audit_homes(&self, lost: &[usize]) -> Checked<Vec<usize>> {
        let logs: Vec<_> = (0..self.cells.len()).map(|cell| self.furthest_log(cell)).collect();
        let mut spared = Vec::new();
        for (number, volume) in self.volumes.iter().enumerate() {
            let serves =
                |&cell: &usize| match logs[cell].as_ref().map(|it| it.volume_state(volume.id)) {
                    Some(VolumeState::Live(_)) => true,
                    Some(VolumeState::Unknown) => volume.born_in == cell,
                    _ => false,
                };
            match (0..logs.len()).filter(serves).count() {
                0 if !lost.is_empty() => {}
                0 if !volume.is_condemned => return Err(format!("volume {number} is in no cell")),
                1 if self.homes_of(number).any(|cell| lost.contains(&cell)) => {}
                0 | 1 => spared.push(number),
                _ => return Err(format!("volume {number} is live in two cells")),
            }
        }
        Ok(spared)
    }

    fn furthest_log(&self, cell: usize) -> Option<ReplayedLog> {
        let logs = self.live(cell).filter_map(|(_, node)| node.log.in_memory());
        logs.max_by_key(|log| log.summary().position.rank())
    }

    /// A voter that left of its own accord would count against the majority like a dead one.
    pub fn audit_dismissal(&mut self, id: NodeId) {
        self.reach(Hard::Dismissed);
        let leaver = &self.nodes[id];
        if self.is_voter(leaver.identity, leaver.member()) {
            self.violate(format!("node {id} was dismissed, though it is a voter"));
        }
    }

    /// So would one whose baton is erased unasked. In most runs a recovery would then hide that.
    pub fn audit_baton_dropped(&mut self, keeper: usize, Parked { cell, member, .. }: Parked) {
        let its = &self.cells[self.keepers[keeper].place.cell];
        let is_current = !its.in_operators_hands && its.charter().id() == cell;
        if is_current && self.is_voter(Some(cell), member) {
            self.violate_later(format!("keeper {keeper} dropped the baton of the voter {member}"));
        }
    }

    fn is_voter(&self, identity: Option<CellId>, member: MemberId) -> bool {
        let peers = self.nodes.iter().filter(|node| node.identity == identity);
        let furthest = peers
            .filter_map(|node| node.log.in_memory())
            .max_by_key(|log| log.summary().position.rank());
        furthest.is_some_and(|log| log.summary().voter_sets[0].iter().any(|it| it.member == member))
    }
}
