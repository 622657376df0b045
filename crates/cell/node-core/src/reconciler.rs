//! The leader's next step towards a full set of healthy voters.
//!
//! Each step is derived from the applied membership alone, so a new leader carries on where the old
//! one stopped, wherever that was.

use crate::consensus::Consensus;
use crate::disk_trial::DiskTrial;
use crate::failing_voters::SPARE_AFTER;
use crate::failure_detector::{ClientTraffic, FailureDetector};
use crate::links::Links;
use crate::newcomers::Opinion;
use crate::slow_disks::{MUCH_LONGER, SlowDisks};
use crate::state::{Change, Holder, Peer, State};
use crate::sync_probe::{ProbeVerdict, SyncProbe};
use crate::unwritten_founders::UnwrittenFounders;
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_protocol::cell::{Seat, most_in_a_zone, survives_a_zone};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Bug;

/// A change of voters waits this long for other joiners, so that they go in together.
const GATHER: Duration = Duration::from_millis(250);

/// What a seat adds to a set of voters. Each outweighs a whole cell of the one before.
mod cost {
    pub const FOLLOWER: u32 = 1;
    pub const UNHEALTHY: u32 = 10;
    pub const SPARE: u32 = 100;
    /// A lost voter that still syncs, if slowly.
    pub const SLOW: u32 = 1_000;
    pub const SLOW_SPARE: u32 = 10_000;
    pub const LOST: u32 = 100_000;

    pub fn is_a_spares(cost: u32) -> bool {
        cost == SPARE || cost == SLOW_SPARE
    }
}

pub(crate) enum ReconcileStep {
    Change(Change),
    HandOver(MemberId),
    RaiseLevel(u8),
    /// See [`SyncProbe`].
    Probe,
    /// See [`DiskTrial`].
    TryDisks,
}

pub(crate) struct Reconciler<'a> {
    pub me: MemberId,
    pub charter: &'a Charter,
    pub state: &'a State,
    pub failure_detector: &'a FailureDetector,
    pub consensus: &'a Consensus,
    pub links: &'a Links,
    pub slow_disks: &'a SlowDisks,
    /// The leader's own.
    pub opinions: &'a [Opinion],
    pub now: Duration,
    /// Since when a change of voters has been possible. The leader keeps it from tick to tick.
    pub change_due_since: &'a mut Option<Duration>,
    pub sync_probe: &'a mut SyncProbe,
    pub disk_trial: &'a mut Option<DiskTrial>,
    pub unwritten_founders: &'a UnwrittenFounders,
}

/// Who would vote for a seat, and how little we want that.
#[derive(Clone, Copy)]
struct Choice<'a> {
    seat: &'a Seat,
    member: MemberId,
    cost: u32,
    /// A spare's admission. The oldest goes first, so one that has lost its vote waits for the rest.
    spare_since: u64,
    tenure: Tenure,
}

/// What a choice is to the present voters.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tenure {
    Sound,
    /// It is lost, but we hear it. Its disk may be only slow.
    Ailing,
    /// A newcomer, or a lost voter that is silent or may not stay.
    None,
}

impl<'a> Reconciler<'a> {
    pub fn next_step(&mut self) -> Option<ReconcileStep> {
        let membership = &self.state.membership;
        let must_leave =
            !membership.voters.contains(&self.me) || membership.permit == Some(self.me);
        let leaving = if must_leave {
            self.hand_over(&membership.voters)
        } else {
            self.leave_a_stalled_disk()
        };
        if leaving.is_some() {
            return leaving;
        }
        if !self.consensus.can_change_members() {
            return None;
        }
        if membership.is_swapping() {
            *self.change_due_since = None;
            return self
                .state
                .may_leave_joint()
                .then_some(ReconcileStep::Change(Change::LeaveJoint));
        }
        // One seat's host can supply nodes to admit and evict without end. Each seat has one
        // learner, so in this order that holds up no other seat.
        (self.vacancy().or_else(|| self.admission()).map(ReconcileStep::Change))
            .or_else(|| self.change_voters())
            .or_else(|| self.eviction().map(ReconcileStep::Change))
            .or_else(|| self.higher_level())
            .or_else(|| self.hand_over_if_unreached())
    }

    fn leave_a_stalled_disk(&mut self) -> Option<ReconcileStep> {
        let (consensus, syncs) = (self.consensus, self.failure_detector.own_heartbeat().syncing);
        self.disk_trial.take_if(|trial| syncs || trial.term != consensus.term());
        if syncs {
            return None;
        }
        // A voter whose disk is not much quicker than ours would soon hand the lead on again.
        let will_do = |&voter: &MemberId| {
            self.links.sync_time_of(voter) < consensus.longest_wait_for_disk(self.now) / MUCH_LONGER
                || self.links.sync_time_of(voter).is_zero()
                || Bug::HandoverIgnoresSlowSyncs.is_planted()
                || Bug::HandoverIgnoresDisks.is_planted()
        };
        let voters = self.state.membership.voters.iter().copied().filter(will_do);
        let tried = self.disk_trial.as_ref().map_or(0, |trial| trial.index);
        let handover =
            self.hand_over(&voters.filter(|&it| consensus.matched(it) >= tried).collect());
        match self.disk_trial {
            _ if !consensus.can_propose() || Bug::HandoverIgnoresDisks.is_planted() => handover,
            None => handover.map(|_| ReconcileStep::TryDisks),
            Some(trial) => {
                trial.blames_our_disk(handover.is_some(), self.now).then_some(handover)?
            }
        }
    }

    /// Any voter serves programs, but operators' orders must reach the leader.
    fn hand_over_if_unreached(&self) -> Option<ReconcileStep> {
        if self.failure_detector.clients != ClientTraffic::Absent {
            return None;
        }
        // A host can make its node look reached, to get back the lead that it has just lost.
        let reached = self.failure_detector.heard().filter(|(peer, it)| {
            it.clients == ClientTraffic::Steady && !self.consensus.distrusts(peer.member, self.now)
        });
        self.hand_over(&reached.map(|(peer, _)| peer.member).collect())
    }

    /// A seat with no member may come back on the old release, which a rise would shut out. A member
    /// that resumes on an older release than it had said takes no entry that it cannot read.
    fn higher_level(&self) -> Option<ReconcileStep> {
        let membership = &self.state.membership;
        let founders = || self.charter.real_founders();
        // A cell that this launch founded has had no older release, except among its founders.
        let is_new =
            self.charter.body.recovery.is_none() && founders().any(|it| it.member == self.me);
        let is_awaited = |seat: &Seat| {
            !membership.is_held(seat.id)
                && (!is_new || founders().any(|it| it.seat == seat.id))
                && !membership.retired.contains(&seat.id)
                && !self.state.floors.has_revoked(seat.machine)
        };
        if membership.seats.values().any(is_awaited) {
            return None;
        }
        let level_of = |&member| {
            self.failure_detector.heartbeat(member).map_or(0, |heartbeat| heartbeat.level)
        };
        let level = membership.members.keys().map(level_of).min()?;
        (level > self.state.level).then_some(ReconcileStep::RaiseLevel(level))
    }

    fn hand_over(&self, voters: &BTreeSet<MemberId>) -> Option<ReconcileStep> {
        let membership = &self.state.membership;
        let able = |&&voter: &&MemberId| {
            voter != self.me
                && membership.permit != Some(voter)
                && self.failure_detector.is_healthy(voter)
        };
        let transferees = voters.intersection(&membership.voters).filter(able);
        transferees
            .max_by_key(|&&voter| {
                (!self.consensus.distrusts(voter, self.now), self.consensus.matched(voter))
            })
            .map(|&transferee| ReconcileStep::HandOver(transferee))
    }

    /// What `voter` has lately said of newcomers.
    fn opinions_of(&self, voter: MemberId) -> &[Opinion] {
        if voter == self.me { self.opinions } else { self.links.opinions_of(voter) }
    }

    fn all_opinions(&self) -> impl Iterator<Item = Opinion> {
        self.state.membership.all_voters().flat_map(|voter| self.opinions_of(voter)).copied()
    }

    fn is_ready(&self, learner: &Holder) -> bool {
        self.state.is_admissible(learner)
            && self.all_opinions().any(|opinion| opinion == Opinion::IsReady(*learner))
    }

    fn eviction(&self) -> Option<Change> {
        let membership = &self.state.membership;
        let must_go = |learner: &&Holder| {
            let says_so = |voter| self.opinions_of(voter).contains(&Opinion::IsUseless(**learner));
            let has_a_rival = self.newcomers().any(|(_, seat)| seat == learner.seat);
            let is_useless = membership.has_majority(says_so) && (says_so(self.me) || has_a_rival);
            is_useless || !self.state.is_admissible(learner)
        };
        membership.learners().find(must_go).map(|learner| Change::Evict(learner.peer.member))
    }

    /// The nodes that ask to be admitted and could be, each with its seat.
    fn newcomers(&self) -> impl Iterator<Item = (Peer, u16)> {
        self.all_opinions().filter_map(|opinion| {
            let Opinion::Asks { peer, level, displaces } = opinion else { return None };
            let seat = self.state.seat_for_stranger(&peer, level)?;
            (displaces == self.state.voter_on(seat)).then_some((peer, seat))
        })
    }

    fn vacancy(&self) -> Option<Change> {
        let is_lost = |founder| self.is_lost(founder);
        self.unwritten_founders.next_change(
            self.charter,
            self.state,
            self.failure_detector,
            is_lost,
        )
    }

    fn admission(&self) -> Option<Change> {
        let is_free = |seat| self.state.membership.learner_of(seat).is_none();
        let (peer, seat) = self.newcomers().find(|&(_, seat)| is_free(seat))?;
        Some(Change::Admit { peer, seat })
    }

    /// Whether a joiner is about to be ready. A host can supply such joiners without end.
    fn expects_a_joiner(&self) -> bool {
        let membership = &self.state.membership;
        let mut joiners = membership.learners().filter(|it| membership.voter_of(it.seat).is_some());
        let age = |joiner: &Holder| self.failure_detector.member_for(joiner.peer.member);
        joiners.any(|joiner| !self.is_ready(joiner) && age(joiner) < GATHER)
    }

    fn change_voters(&mut self) -> Option<ReconcileStep> {
        let step = self.step_to_better_voters();
        *self.change_due_since = step.as_ref().map(|_| self.change_due_since.unwrap_or(self.now));
        let is_fresh = self.change_due_since.is_some_and(|since| self.now - since < GATHER);
        match step.filter(|_| !(is_fresh && self.expects_a_joiner())) {
            Some(ReconcileStep::Change(Change::EnterJoint(voters))) => self.once_probed(voters),
            other => {
                // Our host can make opinions lapse between heartbeats, but only as it silences voters.
                let is_heard = |voter| self.failure_detector.heartbeat(voter).is_some();
                if self.state.membership.has_majority(is_heard) {
                    self.sync_probe.forget();
                }
                other
            }
        }
    }

    fn once_probed(&mut self, voters: BTreeSet<MemberId>) -> Option<ReconcileStep> {
        let syncs = |voter| self.failure_detector.last_said_it_syncs(voter);
        let majority_syncs = self.state.membership.has_majority(syncs);
        let has_it = |&&voter: &&MemberId| self.sync_probe.is_within(self.consensus.matched(voter));
        let new_majority_has_it = 2 * voters.iter().filter(has_it).count() > voters.len();
        match self.sync_probe.verdict(self.consensus.term(), self.state.index, majority_syncs) {
            ProbeVerdict::Propose => Some(ReconcileStep::Probe),
            ProbeVerdict::Wait => None,
            ProbeVerdict::Passed if !new_majority_has_it => None,
            ProbeVerdict::Passed => {
                self.sync_probe.forget();
                Some(ReconcileStep::Change(Change::EnterJoint(voters)))
            }
        }
    }

    fn step_to_better_voters(&self) -> Option<ReconcileStep> {
        let membership = &self.state.membership;
        let seat_of = |voter| membership.seats.get(&membership.members[voter].seat);
        let present = Vec::from_iter(membership.voters.iter().filter_map(seat_of));
        let mut choices: Vec<Choice> =
            membership.seats.values().filter_map(|seat| self.choice(seat)).collect();
        let stays = |choice: &&Choice| {
            choice.cost < cost::SPARE && membership.voters.contains(&choice.member)
        };
        let is_whole = membership.voters.len() == usize::from(membership.wanted_voters)
            && membership.voters.len() == choices.iter().filter(stays).count();
        if is_whole && survives_a_zone(&present) {
            return None;
        }
        // Zones could force the dead into a smaller set, where they might be its majority.
        let shrinks = usize::from(membership.wanted_voters) < membership.voters.len();
        let is_healthy = |choice: &Choice| self.failure_detector.is_healthy(choice.member);
        // Nor may that give a spare the vote of one that only we find unhealthy.
        let takes_spares = choices.iter().all(|it| it.cost >= cost::SPARE || is_healthy(it));
        let fits = |choice: &Choice| {
            !shrinks || (is_healthy(choice) && (takes_spares || !cost::is_a_spares(choice.cost)))
        };
        let best = |choices: &[Choice], required| {
            let fitting: Vec<Choice> = choices.iter().copied().filter(fits).collect();
            // A recovery may have had too few zones. Its voters must still be replaced.
            let is_no_worse = |seats: &[&Seat]| most_in_a_zone(seats) <= most_in_a_zone(&present);
            cheapest(&fitting, membership.wanted_voters.into(), required, survives_a_zone)
                .or_else(|| cheapest(choices, membership.voters.len(), required, survives_a_zone))
                .or_else(|| cheapest(choices, membership.voters.len(), required, is_no_worse))
        };
        let mut voters = best(&choices, None)?;
        if !voters.contains(&self.me) {
            if let Some(handover) = self.hand_over(&voters) {
                return Some(handover);
            }
            // No voter that stays can lead. So the others go first, and one of them takes over.
            let seat = membership.members[&self.me].seat;
            choices.iter_mut().find(|choice| choice.seat.id == seat)?.member = self.me;
            voters = best(&choices, Some(self.me))?;
        }
        let seats: BTreeSet<_> =
            voters.iter().map(|voter| membership.members[voter].seat).collect();
        assert_eq!(seats.len(), voters.len(), "a seat has at most one vote");
        (voters != membership.voters).then_some(ReconcileStep::Change(Change::EnterJoint(voters)))
    }

    /// Our own links and clock are our host's to choose, so a majority must say the same.
    fn is_lost(&self, voter: MemberId) -> bool {
        let membership = &self.state.membership;
        let says_so = |other| self.opinions_of(other).contains(&Opinion::Fails(voter));
        if !Bug::LeaderAloneJudgesVoters.is_planted() {
            return membership.has_majority(says_so);
        }
        let agrees = |other| other == self.me || self.links.blames(other, voter);
        says_so(self.me) && (!self.links.is_poor(voter) || membership.has_majority(agrees))
    }

    fn cost_of_lost(&self, voter: MemberId) -> u32 {
        let still_votes = self.failure_detector.has_kept_up_within(voter, SPARE_AFTER);
        if still_votes { cost::SLOW } else { cost::LOST }
    }

    fn choice(&self, seat: &'a Seat) -> Option<Choice<'a>> {
        let membership = &self.state.membership;
        let joiner = membership.learner_of(seat.id).filter(|learner| self.is_ready(learner));
        let may_stay = |it| self.state.is_admissible(&self.failure_detector.as_it_runs(it));
        let (holder, cost) = match (membership.voter_of(seat.id), joiner) {
            (None, None) => return None,
            (None, Some(spare)) if self.slow_disks.may_be_slow(spare.peer.member) => {
                (spare, cost::SLOW_SPARE)
            }
            (None, Some(spare)) => (spare, cost::SPARE),
            (Some(_), Some(joiner)) => (joiner, cost::FOLLOWER),
            (Some(voter), None) => match self.failure_detector.unhealthy_for(voter.peer.member) {
                _ if !may_stay(voter) => (voter, cost::LOST),
                _ if self.is_lost(voter.peer.member) => {
                    (voter, self.cost_of_lost(voter.peer.member))
                }
                unhealthy if !unhealthy.is_zero() => (voter, cost::UNHEALTHY),
                _ if voter.peer.member == self.me => (voter, 0),
                _ => (voter, cost::FOLLOWER),
            },
        };
        let member = holder.peer.member;
        let tenure = match self.failure_detector.heartbeat(member) {
            _ if joiner.is_some() || !may_stay(holder) => Tenure::None,
            _ if cost < cost::SLOW => Tenure::Sound,
            Some(_) => Tenure::Ailing,
            None => Tenure::None,
        };
        let is_spare = cost::is_a_spares(cost) && !Bug::SparesGoBySeat.is_planted();
        let spare_since = if is_spare { holder.admitted } else { 0 };
        Some(Choice { seat, member, cost, spare_since, tenure })
    }
}

/// The best `size` voters whose zones will do. Cells are small enough to try every set.
fn cheapest(
    choices: &[Choice],
    size: usize,
    required: Option<MemberId>,
    zones_will_do: impl Fn(&[&Seat]) -> bool,
) -> Option<BTreeSet<MemberId>> {
    let chosen = |set: u32| {
        (0..).zip(choices).filter(move |(bit, _)| set >> bit & 1 == 1).map(|(_, choice)| choice)
    };
    let mut sets: Vec<u32> =
        (0..1u32 << choices.len()).filter(|set| set.count_ones() as usize == size).collect();
    sets.sort_by_cached_key(|&set| {
        chosen(set).fold((0, 0), |sum, it| (sum.0 + it.cost, sum.1 + it.spare_since))
    });
    // A change that needs an ailing voter's disk waits long in the log, and its newcomers may end
    // meanwhile. So such a voter goes only if the running voters that stay are a majority without them.
    let outlasts_newcomers = |set: u32| {
        chosen(!set).all(|choice| choice.tenure != Tenure::Ailing)
            || 2 * chosen(set).filter(|choice| choice.tenure != Tenure::None).count() > size
            || Bug::SlowVotersGoTogether.is_planted()
    };
    let is_allowed = |&set: &u32| {
        required.is_none_or(|member| chosen(set).any(|choice| choice.member == member))
            && outlasts_newcomers(set)
            && zones_will_do(&chosen(set).map(|choice| choice.seat).collect::<Vec<_>>())
    };
    Some(chosen(sets.into_iter().find(is_allowed)?).map(|choice| choice.member).collect())
}
