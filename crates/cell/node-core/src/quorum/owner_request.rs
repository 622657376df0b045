//! An owner's request while it is in a round, and the record that would ack it.

use crate::state::StateMachine;
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Record, VolumeState};

#[derive(Debug, Clone)]
pub(super) struct OwnerRequest<T> {
    pub request: Request,
    pub ticket: T,
    /// What [`record_to_ack`] gave, and the index of the state that it read. Only an entry changes
    /// the state, so this holds until the next, and saves a busy coordinator a read of cold memory.
    pub cached: Option<(u64, Record)>,
}

impl<T> OwnerRequest<T> {
    pub fn cached_record(&self, state_machine: &StateMachine) -> Option<Record> {
        let (index, record) = self.cached?;
        (index == state_machine.state().index || Bug::AckByAnOldState.is_planted())
            .then_some(record)
    }

    /// By what this voter has applied now.
    pub fn record_to_ack(&self, state_machine: &StateMachine) -> Option<Record> {
        self.cached_record(state_machine).or_else(|| record_to_ack(&self.request, state_machine))
    }
}

/// [`StateMachine::record_to_ack`], and the assertions behind every ack.
pub(super) fn record_to_ack(request: &Request, state_machine: &StateMachine) -> Option<Record> {
    let (record, caller) = (state_machine.record_to_ack(request)?, request.caller);
    let VolumeState::Live(applied) = state_machine.volume_state(caller.volume) else {
        panic!("only a live volume gets an ack")
    };
    if !Bug::NoFence.is_planted() {
        assert_eq!(applied.owner, Some(caller.sender.owner), "only the owner gets an ack");
        assert!(record.counter >= applied.counter, "an ack is never behind the log");
    }
    Some(record)
}
