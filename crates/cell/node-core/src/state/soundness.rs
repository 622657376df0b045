//! Checks of a state and of entries that come from a disk.
//!
//! Whoever has a machine's secrets can seal any log, and a recovery must answer it with an error.
//! A state that passes here, and each entry that does, can be applied with no assertion failing.

use super::invariants::{self, Checked, ensure};
use super::{Body, Entry, Membership, State, StateMachine};
use tallyguard_protocol::wire::Malformed;

/// No count in a cell's life comes near this, and none below it can overflow.
const MAX_COUNT: u64 = 1 << 62;

impl StateMachine {
    pub fn from_stored(state: State) -> Result<Self, Malformed> {
        state.check().map_err(Malformed::Unsound)?;
        Ok(Self::new(state))
    }

    pub fn apply_stored(&mut self, entry: &Entry) -> Result<(), Malformed> {
        let body = entry.body()?;
        self.state.check_next(entry, &body).map_err(Malformed::Unsound)?;
        let _refused = self.apply(entry, &body);
        Ok(())
    }
}

pub(super) fn check_counts(counts: &[u64]) -> Checked {
    ensure(counts.iter().all(|&count| count < MAX_COUNT), "counts start low")
}

pub(super) fn check_membership(membership: &Membership) -> Checked {
    let is_member = |member| membership.members.contains_key(&member);
    ensure(membership.all_voters().all(is_member), "every voter is a member")?;
    ensure(membership.permit.is_none_or(|it| membership.votes(it)), "a permit is a voter's")
}

impl State {
    fn check(&self) -> Checked {
        let last_order = self.last_order.as_ref().map_or(0, |last| last.sequence);
        check_counts(&[self.index, self.term, last_order, self.events.last_number()])?;
        check_membership(&self.membership)?;
        self.events.check()?;
        let last_event = self.events.last_number();
        self.level_3.as_ref().map_or(Ok(()), |added| added.event_details.check(last_event))
    }

    fn check_next(&self, entry: &Entry, body: &Body) -> Checked {
        ensure(entry.index == self.index + 1, "entries follow each other")?;
        match body {
            Body::Change(change) => invariants::check_members_may_change(&self.membership, change),
            _ => Ok(()),
        }
    }
}
