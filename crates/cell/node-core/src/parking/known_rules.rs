//! The newest rules that a member knows. A resumed one's may be ahead of its state.

use super::check_launch;
use crate::state::{Peer, State};
use std::ops::Deref;
use tallyguard_protocol::ids::MachineTag;
use tallyguard_protocol::parking::CellRules;
use tallyguard_protocol::planted::Bug;

#[derive(Default)]
pub(crate) struct KnownRules {
    rules: CellRules,
    /// The rules change only with the members, the level or an order.
    followed: (u64, u8, u64),
}

impl KnownRules {
    pub fn new(rules: CellRules) -> Self {
        Self { rules, ..Self::default() }
    }

    /// Whether a member that is catching up may give `launch` the secret. Only a founder votes
    /// without it, and the member may need that vote to catch up. These rules have every floor that
    /// the member ever applied.
    pub fn await_founder(&self, launch: &Peer) -> bool {
        self.votes(launch.member) && check_launch(self, launch).is_ok()
    }

    /// Call after each poll.
    pub fn follow(&mut self, state: &State) {
        let followed = (state.membership.changed, state.level, state.next_order());
        if std::mem::replace(&mut self.followed, followed) != followed {
            if Bug::AnswersFromItsReplayedLog.is_planted() {
                self.rules.index = 0;
            }
            self.rules.adopt_if_newer(&rules_of(state));
        }
    }
}

impl Deref for KnownRules {
    type Target = CellRules;

    fn deref(&self) -> &CellRules {
        &self.rules
    }
}

fn rules_of(State { index, term, level, membership, floors, .. }: &State) -> CellRules {
    let seats = membership.seats.values().map(|seat| (seat.id, MachineTag::new(seat.machine)));
    let machines = seats.clone().map(|(_, machine)| machine);
    CellRules {
        index: *index,
        term: *term,
        level: *level,
        node_floor: floors.node,
        signer_floor: floors.signer,
        voter_sets: membership.seated_voter_sets().collect(),
        seats: seats.collect(),
        revoked: machines.filter(|machine| floors.revoked.contains(machine)).collect(),
    }
}
