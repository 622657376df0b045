//! A voter's part in a round, whichever member coordinates it.

use super::messages::{Question, Round, Vote};
use super::{GuardsOf, Tips};
use crate::state::{Ballot, StateMachine, Tip};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::ids::VolumeId;

pub(crate) struct Accepted {
    pub vote: Vote,
    /// The vote must not leave until these are in the synced log.
    pub to_sync: Option<Arc<Vec<(VolumeId, Tip)>>>,
    /// These go into the log first.
    pub new_guards: Vec<GuardsOf>,
}

pub(crate) fn accept(
    round: &Round,
    state_machine: &StateMachine,
    tips: &mut Tips,
    now: Duration,
) -> Accepted {
    let rules_index = state_machine.state().rules.index;
    let mut vote = Vote { round: round.number, rules_index, ..Vote::default() };
    let mut to_sync = None;
    match &round.question {
        Question::Store(advances) | Question::StoreGuarded { advances, .. } => {
            let ballots = advances.iter().map(|(volume, tip)| (*volume, tip.ballot));
            vote.refused = refusals(round, state_machine, ballots);
            let accepted = without(advances, &vote.refused);
            tips.raise_all(accepted.clone(), now);
            to_sync = Some(accepted);
        }
        Question::Confirm(owners) => {
            vote.refused = refusals(round, state_machine, owners.iter().copied())
        }
        Question::Lookup(volumes) => {
            let held = |(position, &volume)| Some((position, tips.get(volume)?));
            vote.tips = (0..).zip(volumes.iter()).filter_map(held).collect();
        }
    }
    Accepted { vote, to_sync, new_guards: keep_guards(&round.question, state_machine, tips) }
}

/// Keeps the guards of the owners whose claims this voter has yet to apply. It refuses none of those.
fn keep_guards(
    question: &Question,
    state_machine: &StateMachine,
    tips: &mut Tips,
) -> Vec<GuardsOf> {
    match question {
        Question::StoreGuarded { advances, guards, claimed_by }
            if state_machine.state().index < *claimed_by =>
        {
            state_machine.state().rows.prefetch(advances.iter().map(|&(volume, _)| volume));
            let owners = advances.iter().zip(guards);
            owners
                .map(|(&(volume, Tip { ballot, .. }), &guards)| GuardsOf { volume, ballot, guards })
                .filter(|it| state_machine.is_future(it.volume, it.ballot) && tips.keep_guards(*it))
                .collect()
        }
        _ => Vec::new(),
    }
}

fn refusals(
    round: &Round,
    state_machine: &StateMachine,
    ballots: impl Iterator<Item = (VolumeId, Ballot)> + Clone,
) -> Vec<u32> {
    // Only a freeze shuts an owner out, and the coordinator allows for those that it has seen
    // settled. So most rounds need no look at the records, which would cost more than all the rest.
    if state_machine.state().freezes.newest() <= round.settled {
        return Vec::new();
    }
    state_machine.state().rows.prefetch(ballots.clone().map(|(volume, _)| volume));
    let refused = (0..)
        .zip(ballots)
        .filter(|&(_, (volume, ballot))| state_machine.shuts_out(volume, ballot, round.settled));
    refused.map(|(position, _)| position).collect()
}

/// `positions` is in ascending order, and nearly always empty.
fn without<T: Copy>(items: &Arc<Vec<T>>, positions: &[u32]) -> Arc<Vec<T>> {
    if positions.is_empty() {
        return items.clone();
    }
    let kept = (0..).zip(items.iter()).filter(|(at, _)| positions.binary_search(at).is_err());
    Arc::new(kept.map(|(_, item)| *item).collect())
}
