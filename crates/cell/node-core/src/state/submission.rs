//! What one voter has put in the log: its tips, and the commands that need an order.

use super::{Operation, State, StateMachine, Tip};
use serde::{Deserialize, Serialize};
use tallyguard_protocol::event::Event;
use tallyguard_protocol::ids::{MemberId, VolumeId};
use tallyguard_protocol::record::Command;

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Submission {
    pub member: MemberId,
    /// What the member has done, this submission included.
    pub progress: SubmissionProgress,
    pub tips: Vec<(VolumeId, Tip)>,
    /// Claims and destroys.
    pub operations: Vec<Operation>,
    /// The refusals and fencings that the member has answered or been told of.
    pub events: Vec<Event>,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SubmissionProgress {
    /// The number of the member's last submission.
    pub submitted: u64,
    /// For each volume frozen up to this index, it has submitted the tip that it held afterwards.
    pub reported: u64,
    /// It has submitted every tip that it held after it had applied this rules index.
    pub drained: u64,
}

impl Submission {
    /// The level that a node must read to decode it.
    pub fn level(&self) -> u8 {
        let creates = |it: &Operation| matches!(it.command, Command::Create { .. });
        if self.operations.iter().any(creates) { 4 } else { 1 }
    }
}

impl State {
    pub fn progress_of(&self, member: MemberId) -> SubmissionProgress {
        self.progress.get(&member).copied().unwrap_or_default()
    }

    /// The highest index that a majority of each set of voters has reached.
    pub(super) fn majority_index(&self, index_in: impl Fn(SubmissionProgress) -> u64) -> u64 {
        self.membership.reached_by_majority(|voter| index_in(self.progress_of(voter)))
    }

    /// Whether `submission` has yet to be applied, and its member may still put it in the log.
    pub fn awaits(&self, Submission { member, progress, .. }: &Submission) -> bool {
        let holder = self.membership.members.get(member);
        holder.is_some_and(|holder| !self.floors.has_revoked(holder.peer.machine))
            && progress.submitted > self.progress_of(*member).submitted
    }
}

impl StateMachine {
    pub(super) fn take_submission(&mut self, submission: &Submission) {
        let Submission { member, progress, tips, operations, events } = submission;
        let is_repeat = progress.submitted <= self.state.progress_of(*member).submitted;
        if is_repeat || !self.state.membership.members.contains_key(member) {
            return;
        }
        self.state.progress.insert(*member, *progress);
        self.state.rows.prefetch(tips.iter().map(|&(volume, _)| volume));
        tips.iter().for_each(|&(volume, tip)| self.fold(volume, tip));
        self.new_events.extend(events.iter().filter_map(|&it| self.state.record_event(it, None)));
        operations.iter().for_each(|operation| self.begin(operation));
    }
}
