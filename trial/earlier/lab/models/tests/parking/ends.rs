//! End files, keepers and a recovery together.
//!
//! One log holds a write, a change of voters that gives seat 0 a new member, and another write.
//! Members store it at their own pace, and stop in any way at any step. Hosts keep every end file
//! and baton, clone keepers, and show any earlier copy of a log. The old cell is never told of the
//! recovery, so it goes on if it can.

use crate::{Bug, is};
use tallyguard_models::{Model, NOBODY, Step, step};

pub const LOST_ACK: &str = "the old cell acks an entry that its successor lacks";
const MEMBERS: usize = 4;
const SEATS: [u8; MEMBERS] = [0, 1, 2, 0];
/// The sets of voters in force once a log has this many entries.
const VOTERS: [[u8; 2]; 5] =
    [[0b0111, 0b0111], [0b0111, 0b0111], [0b0111, 0b1110], [0b1110, 0b1110], [0b1110, 0b1110]];
const ENTRIES: u8 = VOTERS.len() as u8 - 1;

/// A baton, with the end file that travels beside it.
#[derive(Clone, Copy, Hash)]
struct Parcel {
    hop: u8,
    stored: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct Member {
    is_running: bool,
    hop: u8,
    /// What its running launch has stored, and the most that any launch of it has.
    stored: u8,
    most_stored: u8,
    /// The host can deliver it again and again.
    sent: Option<Parcel>,
    keeper_is_dead: bool,
    highest_hop: u8,
    baton: Option<Parcel>,
    kept_end: Option<u8>,
    /// On its way to a launch.
    granted: Option<Parcel>,
    /// The shortest log for which the host has an end file or a halted checkpoint.
    end: Option<u8>,
}

#[derive(Clone, Hash)]
pub struct Ends {
    members: [Member; MEMBERS],
    acked: u8,
    parks_left: u8,
    /// How many entries the successor began with.
    successor: Option<u8>,
}

fn is_majority(members: u8, entries: u8) -> bool {
    let count = |voters: u8| {
        let is_counted = |&voter: &usize| match is(Bug::PlanCountsSeats) {
            true => (0..MEMBERS).any(|m| members >> m & 1 == 1 && SEATS[m] == SEATS[voter]),
            false => members >> voter & 1 == 1,
        };
        (0..MEMBERS).filter(|voter| voters >> voter & 1 == 1).filter(is_counted).count()
    };
    VOTERS[entries as usize].iter().all(|&voters| count(voters) >= 2)
}

impl Member {
    fn give_end(&mut self, stored: u8) {
        self.end = Some(self.end.map_or(stored, |earlier| earlier.min(stored)));
    }

    /// The shortest log of this member's that a plan would count, if any.
    fn offer(&self) -> Option<u8> {
        let proven = self.end.map(|stored| if is(Bug::EndNamesNoLog) { 0 } else { stored });
        // Signers vouch for a power cycle, which ends the keeper and any launch that waits.
        let has_no_heir = self.granted.is_none() || is(Bug::NodeIsKilledBeforeItsKeeper);
        let is_gone = self.keeper_is_dead && has_no_heir;
        let passes_for_gone = is(Bug::SignersVouchForTheNodeAlone)
            || (is(Bug::EmptyKeeperIsProof) && self.baton.is_none());
        let vouched = !self.is_running && (is_gone || passes_for_gone);
        proven.into_iter().chain(vouched.then_some(self.most_stored)).min()
    }
}

impl Ends {
    pub fn new(parks: u8) -> Self {
        let members = [Member { is_running: true, ..Member::default() }; MEMBERS];
        Self { members, acked: 0, parks_left: parks, successor: None }
    }

    fn node(&self, m: usize, out: &mut Vec<(Step, Self)>) {
        let (me, stored) = (m as u8, self.members[m].stored);
        // Each entry is proposed once the last is committed.
        if stored <= self.acked && stored < ENTRIES {
            step(out, self, (me, "stores entry", stored + 1), |w| {
                let it = &mut w.members[m];
                (it.stored, it.most_stored) = (stored + 1, it.most_stored.max(stored + 1));
            });
        }
        step(out, self, (me, "is killed", NOBODY), |w| w.members[m].is_running = false);
        step(out, self, (me, "ends or halts", NOBODY), |w| {
            w.members[m].is_running = is(Bug::EndedNodeGoesOn);
            w.members[m].give_end(stored);
        });
        if self.parks_left > 0 {
            step(out, self, (me, "parks", NOBODY), |w| {
                let it = &mut w.members[m];
                (it.is_running, it.sent) = (false, Some(Parcel { hop: it.hop + 1, stored }));
                if is(Bug::FallsBackOnItsEnd) {
                    it.give_end(stored);
                }
                w.parks_left -= 1;
            });
        }
    }

    fn keeper(&self, m: usize, out: &mut Vec<(Step, Self)>) {
        let (me, now) = (m as u8, self.members[m]);
        step(out, self, (me, "loses its keeper", NOBODY), |w| {
            let it = &mut w.members[m];
            (it.keeper_is_dead, it.highest_hop) = (true, 0);
            (it.sent, it.baton, it.kept_end) = (None, None, None);
        });
        if let Some(parcel) = now.sent.filter(|it| it.hop > now.highest_hop) {
            step(out, self, (me, "has its baton taken", NOBODY), |w| {
                let it = &mut w.members[m];
                (it.highest_hop, it.baton) = (parcel.hop, Some(parcel));
                it.kept_end = Some(parcel.stored);
            });
        }
        if let Some(stored) = now.kept_end {
            step(out, self, (me, "has its end file given out", NOBODY), |w| {
                let it = &mut w.members[m];
                it.baton.take_if(|_| !is(Bug::KeeperKeepsTheBaton));
                it.highest_hop *= u8::from(!is(Bug::KeeperForgetsTheHop));
                it.kept_end = None;
                it.give_end(stored);
            });
        }
        // A roll call's answers may be from long before, so it is taken to succeed.
        if let Some(parcel) = now.baton {
            step(out, self, (me, "has its baton given out", NOBODY), |w| {
                let it = &mut w.members[m];
                it.kept_end.take_if(|_| !is(Bug::KeeperKeepsTheEnd));
                (it.baton, it.granted) = (None, Some(parcel));
            });
        }
    }

    fn recover(&self, out: &mut Vec<(Step, Self)>) {
        for shown in 1u8..1 << MEMBERS {
            let offers = (0..MEMBERS).filter(|m| shown >> m & 1 == 1);
            let logs: Option<Vec<u8>> = offers.map(|m| self.members[m].offer()).collect();
            let best = logs.and_then(|logs| logs.into_iter().max());
            if best.is_some_and(|best| is_majority(shown, best)) {
                let name = (NOBODY, "a plan takes the logs of the set", shown);
                step(out, self, name, |w| w.successor = best);
            }
        }
    }
}

impl Model for Ends {
    fn steps(&self, out: &mut Vec<(Step, Self)>) {
        for (m, member) in self.members.iter().enumerate() {
            if member.is_running {
                self.node(m, out);
            }
            // A keeper holds nothing while its member runs, so it may as well die afterwards.
            if !member.keeper_is_dead && !member.is_running {
                self.keeper(m, out);
            }
            if let Some(Parcel { hop, stored }) = member.granted {
                step(out, self, (m as u8, "resumes", NOBODY), |w| {
                    let it = &mut w.members[m];
                    (it.is_running, it.hop, it.stored, it.granted) = (true, hop, stored, None);
                });
            }
        }
        // Votes outlive their voters, so an entry can be acked after they have all stopped.
        let (next, voted) = (self.acked + 1, |m: usize| self.members[m].most_stored > self.acked);
        let count = |voters: u8| (0..MEMBERS).filter(|&m| voters >> m & 1 == 1 && voted(m)).count();
        if next <= ENTRIES && VOTERS[next as usize].iter().all(|&voters| count(voters) >= 2) {
            step(out, self, (NOBODY, "the old cell acks entry", next), |w| w.acked = next);
        }
        if self.successor.is_none() {
            self.recover(out);
        }
    }

    fn violation(&self) -> Option<&'static str> {
        self.successor.is_some_and(|entries| entries < self.acked).then_some(LOST_ACK)
    }

    fn is_goal(&self) -> bool {
        self.successor == Some(ENTRIES) && self.parks_left == 0
    }
}
