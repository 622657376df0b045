//! Which voters a busy coordinator's round goes to first.
//!
//! A round needs only a majority, and each further voter costs the cell a message, a sync and a
//! tip for every write. The others are asked if that majority is late. To the rules this is a
//! message that is slow or lost, so only speed depends on it.

use crate::state::Membership;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// Voters within this fraction of a majority's delay count as equally near.
const TOLERANCE: u32 = 4;
/// A voter that is left out has an idle disk, and so seems this much nearer than it is.
const LEAST_TOLERANCE: Duration = Duration::from_micros(500);
/// The others are asked once the first are late by half of their usual time, within these limits.
const LEAST_SLACK: Duration = Duration::from_millis(1);
const MOST_SLACK: Duration = Duration::from_millis(4);
/// Every voter gets a round this often, with its late copies, and so its delay is known.
pub(super) const SURVEY_PERIOD: Duration = Duration::from_millis(10);
/// A vote that has not come by then counts as this slow.
const LONGEST_SAMPLE: Duration = Duration::from_millis(100);
/// Each sample moves an estimate by this fraction of its error.
const GAIN: u32 = 8;
/// A vote that was on its way for this long counts for a slow network, and a quicker one against.
const SLOW_TRIP: Duration = Duration::from_micros(500);
/// Between far zones a late vote is a small part of the wait.
const FAR_TRIP: Duration = Duration::from_millis(10);
/// So a busy machine, where some votes are still quick, is not taken for a slow network.
const QUICK_TRIPS_WEIGHT: u32 = 16;
const ENOUGH_SLOW_TRIPS: u32 = 256;

/// How long one voter takes to vote. One round is timed at once.
#[derive(Debug, Clone, Default)]
struct Delay {
    usual: Option<Duration>,
    timed: Option<TimedRound>,
    next_survey: Duration,
}

#[derive(Debug, Clone, Copy)]
struct TimedRound {
    number: u64,
    sent: Duration,
    is_answered: bool,
}

impl Delay {
    /// A vote that is overdue counts at once.
    fn at(&self, now: Duration) -> Duration {
        self.usual.max(self.timed.map(|round| now - round.sent)).unwrap_or_default()
    }
}

/// The voters that a round is not sent to at first, and until when.
#[derive(Debug, Clone)]
pub(super) struct HeldBack {
    pub voters: Vec<MemberId>,
    pub until: Duration,
}

#[derive(Debug, Clone)]
pub(super) struct NearMajority {
    me: MemberId,
    delays: BTreeMap<MemberId, Delay>,
    slow_trips: u32,
    /// All coordinators have the same order, so their rounds share syncs.
    pub preferred: Vec<MemberId>,
}

impl NearMajority {
    pub fn new(me: MemberId) -> Self {
        Self { me, delays: BTreeMap::new(), slow_trips: 0, preferred: Vec::new() }
    }

    pub fn hear_vote(&mut self, from: MemberId, round: u64) {
        if let Some(Delay { timed: Some(timed), .. }) = self.delays.get_mut(&from) {
            timed.is_answered |= timed.number == round;
        }
    }

    /// The vote that decided a round spent this long on the `network`.
    pub fn note_trip(&mut self, from: MemberId, network: Duration) {
        if from != self.me && network < FAR_TRIP {
            self.slow_trips = match network >= SLOW_TRIP {
                true => (self.slow_trips + 1).min(2 * ENOUGH_SLOW_TRIPS),
                false => self.slow_trips.saturating_sub(QUICK_TRIPS_WEIGHT),
            };
        }
    }

    /// Times the votes that have come since the last call.
    pub fn take_samples(&mut self, now: Duration) {
        let is_over =
            |round: &mut TimedRound| round.is_answered || now - round.sent > LONGEST_SAMPLE;
        for delay in self.delays.values_mut() {
            if let Some(round) = delay.timed.take_if(is_over) {
                let sample = LONGEST_SAMPLE.min(now - round.sent);
                let smoothed = |usual| (usual * (GAIN - 1) + sample) / GAIN;
                delay.usual = Some(delay.usual.map_or(sample, smoothed));
            }
        }
    }

    /// Chooses the voters that the round with this number, which starts now, can do without.
    pub fn hold_back(
        &mut self,
        number: u64,
        membership: &Membership,
        affords_a_spare: bool,
        now: Duration,
    ) -> HeldBack {
        self.delays.retain(|&voter, _| membership.votes(voter));
        let (mut first, timeout) = self.choose(membership, now);
        // On a slow network votes are often late, and it takes long to ask another voter only then.
        if affords_a_spare && self.slow_trips >= ENOUGH_SLOW_TRIPS {
            let others = self.delays.iter().filter(|it| *it.0 != self.me && !first.contains(it.0));
            first.extend(others.min_by_key(|(_, delay)| delay.at(now)).map(|(&voter, _)| voter));
        }
        let mut voters = Vec::new();
        for voter in membership.all_voters() {
            let delay = self.delays.entry(voter).or_default();
            if voter == self.me || first.contains(&voter) || now >= delay.next_survey {
                delay.next_survey = now + SURVEY_PERIOD;
                delay.timed.get_or_insert(TimedRound { number, sent: now, is_answered: false });
            } else {
                voters.push(voter);
            }
        }
        HeldBack { voters, until: now + timeout }
    }

    /// A quick majority, and how long to wait for it. With no preferred voters, it takes its neighbours
    /// in the circle of the ids. They take it too, so rounds and votes share packets.
    fn choose(&self, membership: &Membership, now: Duration) -> (Vec<MemberId>, Duration) {
        let delay = |voter| self.delays.get(&voter).map(|it| it.at(now)).unwrap_or_default();
        let Reverse(quickest) = membership.reached_by_majority(|voter| Reverse(delay(voter)));
        let mut near: Vec<_> = membership
            .all_voters()
            .filter(|&it| delay(it) <= quickest + LEAST_TOLERANCE.max(quickest / TOLERANCE))
            .collect();
        let place = |voter| self.preferred.iter().position(|&it| it == voter && it != self.me);
        near.sort_unstable_by_key(|&it| (place(it), steps_between(self.me, it, membership)));
        let is_enough = |&count: &usize| membership.has_majority(|it| near[..count].contains(&it));
        near.truncate((1..near.len()).find(is_enough).unwrap_or(near.len()));
        let slowest = near.iter().map(|&voter| delay(voter)).max().unwrap_or_default();
        (near, slowest + (slowest / 2).clamp(LEAST_SLACK, MOST_SLACK))
    }
}

/// How far apart two voters are in the circle of the ids: the short way round, and then going up.
fn steps_between(from: MemberId, to: MemberId, membership: &Membership) -> (usize, usize) {
    let place = |member| membership.all_voters().filter(|&voter| voter < member).count();
    let count = membership.all_voters().count();
    let up = (count + place(to) - place(from)) % count;
    (up.min(count - up), up)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn five_voters_that_are_equally_near_choose_each_other() {
        let voters = [0, 1, 2, 3, 4].map(|number| MemberId([number; 8]));
        let membership = Membership { voters: voters.into(), ..Membership::default() };
        let chosen_by = |me| NearMajority::new(me).choose(&membership, Duration::ZERO).0;
        for me in voters {
            assert_eq!(chosen_by(me).len(), 3);
            assert!(chosen_by(me).into_iter().all(|peer| chosen_by(peer).contains(&me)));
        }
    }

    #[test]
    fn only_on_a_slow_network_does_a_round_go_to_a_spare_voter() {
        let voters = [0, 1, 2, 3, 4].map(|number| MemberId([number; 8]));
        let membership = Membership { voters: voters.into(), ..Membership::default() };
        let mut near = NearMajority::new(voters[0]);
        let mut left_out = |from, quick_one_in, affords_a_spare| {
            for trip in 1..=1000 {
                near.note_trip(from, SLOW_TRIP * u32::from(trip % quick_one_in > 0));
                near.note_trip(voters[2], FAR_TRIP);
            }
            near.hold_back(1, &membership, affords_a_spare, Duration::ZERO).voters.len()
        };
        assert_eq!(left_out(voters[1], 1, true), 0, "the first round surveys them all");
        assert_eq!(left_out(voters[0], 100, true), 2, "its own votes and far ones do not count");
        assert_eq!(left_out(voters[1], 100, true), 1);
        assert_eq!(left_out(voters[1], 100, false), 2);
        assert_eq!(left_out(voters[1], 10, true), 2);
    }

    #[test]
    fn the_first_three_coordinators_choose_the_same_voters() {
        let voters = [3, 0, 2, 4, 1].map(|number| MemberId([number; 8]));
        let membership = Membership { voters: voters.into(), ..Membership::default() };
        for &me in &voters[..3] {
            let near = NearMajority { preferred: voters.into(), ..NearMajority::new(me) };
            let (chosen, _) = near.choose(&membership, Duration::ZERO);
            assert!(chosen.len() == 3 && voters[..3].iter().all(|it| chosen.contains(it)));
        }
    }
}
