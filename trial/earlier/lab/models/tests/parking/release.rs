//! Who may be given a baton, and so the cell's secret.
//!
//! Two voters are replaced in turn, and a signing key is retired at some point of that. After the
//! receipt, the key leaks. Its thief must not get the secret from any member or keeper, however stale.
//! A floor on nodes, or a revoked machine, is the same entry to this model.

use crate::{Bug, is};
use tallyguard_models::{Model, NOBODY, Step, step};

pub const LEAK: &str = "a retired key's enclave gets the cell's secret";
const MEMBERS: usize = 5;
/// Each has the old and the new set of voters, which differ in joint consensus.
const ROSTERS: [[u8; 2]; 5] = [
    [0b00111, 0b00111],
    [0b00111, 0b01110],
    [0b01110, 0b01110],
    [0b01110, 0b11100],
    [0b11100, 0b11100],
];

/// What a member has applied. Both parts only rise, so this order is that of the log.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Rules {
    roster: u8,
    has_floor: bool,
}

#[derive(Clone, Copy, Hash)]
struct RollCall {
    rules: Rules,
    answered: u8,
}

#[derive(Clone, Default, Hash)]
pub struct Release {
    log: Vec<Rules>,
    /// The latest rules under which each member has drained.
    drained: [Rules; MEMBERS],
    /// What each member, or the keeper of its baton, would answer.
    known: [Rules; MEMBERS],
    has_receipt: bool,
    /// The one that a keeper holds for the thief's launch.
    roll_call: Option<RollCall>,
    is_refused: bool,
    has_leaked: bool,
}

fn is_majority(members: u8, roster: u8) -> bool {
    ROSTERS[roster as usize].iter().all(|voters| (voters & members).count_ones() >= 2)
}

impl Release {
    fn cell(&self, out: &mut Vec<(Step, Self)>) {
        let last = self.log.last().copied().unwrap_or_default();
        let have_drained = |test: &dyn Fn(Rules) -> bool| {
            let members = (0..MEMBERS).filter(|&m| test(self.drained[m]));
            is_majority(members.fold(0, |set, m| set | 1 << m), last.roster)
        };
        let (roster, is_joint) = (last.roster + 1, last.roster % 2 == 1);
        if roster < 5 && (!is_joint || have_drained(&|it| it.roster >= last.roster)) {
            let name = (NOBODY, "the cell commits roster", roster);
            step(out, self, name, |w| w.log.push(Rules { roster, ..last }));
        }
        if !last.has_floor {
            let name = (NOBODY, "the cell commits the floor", NOBODY);
            step(out, self, name, |w| w.log.push(Rules { has_floor: true, ..last }));
        }
        if have_drained(&|it| it.has_floor) {
            let name = (NOBODY, "the floor gets its receipt", NOBODY);
            step(out, self, name, |w| w.has_receipt = true);
        }
    }

    /// A parked member is one that applies nothing, while its keeper answers for it.
    fn member(&self, m: usize, out: &mut Vec<(Step, Self)>) {
        let (me, known) = (m as u8, self.known[m]);
        for &rules in self.log.iter().filter(|&&it| it > known) {
            step(out, self, (me, "applies and drains, at roster", rules.roster), |w| {
                (w.known[m], w.drained[m]) = (rules, rules.max(w.drained[m]));
            });
        }
        if is(Bug::AnyAttestedKeeperWillDo) && self.has_receipt && !known.has_floor {
            step(out, self, (me, "parks with the thief", NOBODY), |w| w.has_leaked = true);
        }
        if is(Bug::AnswersFromItsReplayedLog) {
            step(out, self, (me, "parks and resumes", NOBODY), |w| {
                w.known[m] = self.log.iter().copied().rfind(|&it| it < known).unwrap_or_default();
            });
        }
        if self.has_receipt && self.roll_call.is_none() {
            step(out, self, (me, "parks, and the thief asks for its baton", NOBODY), |w| {
                w.roll_call = Some(RollCall { rules: known, answered: 1 << m });
            });
        }
    }

    fn keeper(&self, call: RollCall, out: &mut Vec<(Step, Self)>) {
        for m in (0..MEMBERS).filter(|m| call.answered >> m & 1 == 0) {
            let answer = if is(Bug::RollCallHasNoNonce) { Rules::default() } else { self.known[m] };
            let mut rules = call.rules.max(answer);
            if is(Bug::RollCallCountsOldVoters) {
                rules.roster = call.rules.roster;
            }
            step(out, self, (m as u8, "answers the roll call", NOBODY), |w| {
                w.roll_call = Some(RollCall { rules, answered: call.answered | 1 << m });
            });
        }
        if is_majority(call.answered, call.rules.roster) || is(Bug::NoRollCall) {
            step(out, self, (NOBODY, "the keeper judges the thief's launch", NOBODY), |w| {
                (w.is_refused, w.has_leaked) = (call.rules.has_floor, !call.rules.has_floor);
            });
        }
    }
}

impl Model for Release {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        if self.is_refused {
            return;
        }
        self.cell(out);
        (0..MEMBERS).for_each(|m| self.member(m, out));
        if let Some(call) = self.roll_call {
            self.keeper(call, out);
        }
    }

    fn violation(&self) -> Option<&'static str> {
        self.has_leaked.then_some(LEAK)
    }

    fn is_goal(&self) -> bool {
        self.is_refused
    }
}
