//! The holders of the root keys, who know the truth and sign whenever what they are told is true.
//!
//! So no loss is ever excused. A plan that loses a write rests on more than it says.

use super::attempt::Attempt;
use crate::mesh::Process;
use crate::world::World;
use tallyguard_mesh::ReplayedLog;
use tallyguard_protocol::founding::Recovery;

impl World {
    /// `all_offered` is false if a node that was started made no offer.
    pub(super) fn would_sign(
        &self,
        cell: usize,
        plan: &Recovery,
        attempt: &Attempt,
        all_offered: bool,
    ) -> bool {
        let is_true = match plan.is_complete() {
            true if attempt.lies.is_empty() => true,
            true => self.has_honest_holders(cell, plan, attempt),
            false => plan.found.iter().all(|(_, log)| !attempt.shortened.contains(&log.member)),
        };
        // One liar is never a majority, so reading all the others is enough, whatever is said.
        let lacks_only_the_liar = self.plan.liar.is_some_and(|liar| {
            all_offered && plan.missing.iter().all(|voter| usize::from(voter.seat) == liar)
        });
        is_true || lacks_only_the_liar
    }

    /// Whether each write has a voter whose host kept it, whether or not the recovery reached that.
    fn has_honest_holders(&self, cell: usize, plan: &Recovery, attempt: &Attempt) -> bool {
        let is_kept = |node: &&Process| {
            node.identity == Some(plan.from)
                && !node.log.is_deleted()
                && !attempt.lies.contains_key(&node.place.machine)
        };
        let votes = |log: &ReplayedLog| {
            let summary = log.summary();
            summary.voter_sets[0].iter().any(|voter| voter.member == summary.position.member)
        };
        let kept = self.nodes.iter().filter(is_kept).filter_map(|node| node.log.on_disk());
        self.hold_every_promise(cell, plan.from, &kept.filter(votes).collect::<Vec<_>>())
    }
}
