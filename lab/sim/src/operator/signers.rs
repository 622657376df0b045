//! What signers vouch for. They know the truth, and sign whenever what they are told is true.
//!
//! So no loss is ever excused. A plan that loses a write rests on more than it says.

use super::attempt::Attempt;
use crate::mesh::Process;
use crate::world::World;
use tallyguard_protocol::founding::{LogEnd, LogSummary, Recovery};
use tallyguard_recovery_rules::Proposal;

impl World {
    /// `all_offered` is false if a node that was started made no offer.
    pub(super) fn would_vouch(
        &self,
        cell: usize,
        proposal: &Proposal,
        attempt: &Attempt,
        all_offered: bool,
    ) -> bool {
        let charter = &proposal.charter;
        // Without a waiver it is for the holders' records, not their wits, to rule out a rival.
        if charter.has_waiver() && self.passed_over_by(cell, charter).is_some() {
            return false;
        }
        let plan = charter.body.recovery.as_ref().expect("it is a recovery");
        if self.plan.parking.is_some() && proposal.is_proven() {
            return true;
        }
        let is_true = match plan.is_complete() {
            true if attempt.lies.is_empty() => true,
            true => self.has_honest_holders(cell, plan, attempt),
            false => plan.found.iter().all(|(_, log)| !attempt.shortened.contains(&log.member)),
        };
        // One liar is never a majority, so reading all the others is enough, whatever is said.
        let lacks_only_the_liar = self.plan.liar.is_some_and(|liar| {
            // The signers cannot tell which end of a dead link lies.
            let is_blamed = |seat| usize::from(seat) == liar || attempt.named.contains(&seat);
            all_offered && plan.missing.iter().all(|voter| is_blamed(voter.seat))
        });
        is_true
            || lacks_only_the_liar
            || (!attempt.accepts_damage && is_all_witnessed(proposal, attempt))
    }

    /// Whether each thing that the cell promised is in a log that an honest host kept: on a seat that
    /// the operator lists, or on any voter's machine, whether or not the recovery reached that.
    fn has_honest_holders(&self, cell: usize, plan: &Recovery, attempt: &Attempt) -> bool {
        let is_kept = |node: &&Process| {
            node.identity == Some(plan.from)
                && !node.log.is_deleted()
                && !attempt.lies.contains_key(&node.place.machine)
        };
        let counted_log = |node: &Process| {
            // What reached the disk after a sealed end had no vote, and is not read.
            let log = node.log.cut_to(node.log.ends_after.unwrap_or(node.log.records()))?;
            let votes = log.summary().voter_sets[0].iter().any(|it| it.member == node.member());
            (votes || self.places(cell).any(|listed| listed == node.place)).then_some(log)
        };
        let kept: Vec<_> = self.nodes.iter().filter(is_kept).filter_map(counted_log).collect();
        self.hold_every_promise(cell, plan.from, &kept)
    }
}

/// Whether each log that was shown without its end falls short of a mark in one that the plan uses.
fn is_all_witnessed(Proposal { offers, reports, .. }: &Proposal, attempt: &Attempt) -> bool {
    let summaries = offers.iter().flat_map(|offer| &offer.statement.unverified().logs);
    let ends = || reports.iter().flat_map(|report| &report.unverified().logs);
    let is_witnessed = |(log, end): (&LogSummary, &LogEnd)| {
        let heard = ends().filter_map(|it| it.marks.as_ref()?.heard.get(&log.position.member));
        heard.max() > end.marks.as_ref().map(|marks| &marks.own)
    };
    let is_short = |(log, _): &(&LogSummary, _)| attempt.shortened.contains(&log.position.member);
    summaries.zip(ends()).filter(is_short).all(is_witnessed)
}
