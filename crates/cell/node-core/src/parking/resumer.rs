//! A launch's choice between joining anew and resuming a parked member. Only progress depends on it.
//!
//! A launch with no vote asks to be admitted, and meanwhile has its keeper call the roll, again and
//! again. It resumes only if the members that work are no majority.
//!
//! The keeper counts an answer for good, since it asks only whether it has the newest rules. The
//! launch must know who is there now, so it counts an answer only while that keeps coming.
//!
//! In a change of voters a seat may have two, and the cell may need both. A launch is never two
//! members, so the one that runs has its host start a *second launch*, which resumes the other.

use crate::log::ResumableLog;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::ids::{Hash, MemberId};
use tallyguard_protocol::parking::{Baton, Parked, Presence, RollTally};

/// How often the keeper and the peers are asked again.
const ASK_PERIOD: Duration = Duration::from_millis(50);
/// The same for a member whose keeper holds nothing.
const IDLE_PERIOD: Duration = Duration::from_secs(1);
/// How long silent voters get to show that a majority runs.
const TIME_TO_ANSWER: Duration = Duration::from_secs(1);
/// A member that has not answered again for this long is gone.
const ANSWER_LASTS: Duration = Duration::from_secs(1);
/// How long a majority that runs gets to elect a leader, and its disks to catch up.
const TIME_TO_WORK: Duration = Duration::from_secs(3);
/// After this, a log that was not the baton's is read again, a baton that is refused is given up, and
/// the host is asked again for a second launch.
const RETRY: Duration = Duration::from_secs(1);

/// What a launch that calls the roll is so far.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Stranger,
    /// A second launch that has yet to resume. It never joins.
    Second,
    /// It can begin no log, so it only finds out whether the cell could resume.
    LacksRoom,
    /// A learner, or a voter during a change of voters.
    Member(MemberId),
}

pub(crate) enum ResumerStep {
    CallRoll(u64),
    AskPeers(Hash),
    ReadLog(Parked),
    Take(Parked),
    /// The cell has no use for this launch as it is.
    MakeWay,
    LaunchSecond,
}

#[derive(Default)]
pub(crate) struct Resumer {
    roll_number: u64,
    /// Without the answers that have lapsed.
    tally: Option<Box<RollTally>>,
    /// When each member that the keeper counts in this roll call last answered.
    answered_at: BTreeMap<MemberId, Duration>,
    has_no_baton: bool,
    ask_at: Duration,
    /// Since when a majority has answered, but none that works.
    idle_since: Option<Duration>,
    /// Since when a majority has answered this roll call, but none that runs.
    short_since: Option<Duration>,
    phase: ResumerPhase,
    /// Each log that was not its baton's, and when to read it again.
    unreadable: Vec<(Parked, Duration)>,
    ask_host_at: Duration,
}

#[derive(Default)]
enum ResumerPhase {
    #[default]
    Calling,
    Reading(Parked),
    /// The log comes first, so that a bad disk cannot waste the baton.
    Taking {
        parked: Parked,
        log: Box<ResumableLog>,
        until: Duration,
    },
}

impl Resumer {
    pub fn tally(&self) -> Option<&RollTally> {
        self.tally.as_deref()
    }

    pub fn has_heard_keeper(&self) -> bool {
        self.tally.is_some() || self.has_no_baton
    }

    pub fn awaits_baton(&self) -> bool {
        matches!(self.phase, ResumerPhase::Taking { .. })
    }

    /// A keeper that has gone silent must not keep the launch from joining.
    pub fn expects_baton(&self, now: Duration) -> bool {
        matches!(self.phase, ResumerPhase::Taking { until, .. } if now < until)
    }

    pub fn start_afresh(&mut self) {
        *self = Self { roll_number: self.roll_number + 1, ..Self::default() };
    }

    fn ask_now(&mut self) {
        self.ask_at = Duration::ZERO;
    }

    pub fn hear_tally(&mut self, mut tally: Option<Box<RollTally>>, now: Duration) {
        if tally.as_ref().is_some_and(|it| it.number != self.roll_number) {
            return;
        }
        if tally.as_ref().is_some_and(|new| self.tally().is_none_or(|it| it.nonce != new.nonce)) {
            self.answered_at.clear();
            self.ask_now();
        }
        if let Some(RollTally { answers, batons, .. }) = tally.as_deref_mut() {
            answers.retain(|&member, _| {
                batons.iter().any(|(it, _)| it.member == member)
                    || now < *self.answered_at.entry(member).or_insert(now) + ANSWER_LASTS
            });
        }
        (self.has_no_baton, self.tally) = (tally.is_none(), tally);
    }

    /// Call for each answer that goes to the keeper.
    pub fn hear_again(&mut self, member: MemberId, now: Duration) {
        self.answered_at.entry(member).and_modify(|at| *at = now);
    }

    pub fn take_log(&mut self, parked: Parked, log: Option<ResumableLog>, now: Duration) {
        if !matches!(self.phase, ResumerPhase::Reading(it) if it == parked) {
            return;
        }
        self.ask_now();
        self.phase = match log {
            Some(log) => ResumerPhase::Taking { parked, log: Box::new(log), until: now + RETRY },
            None => {
                self.unreadable.push((parked, now + RETRY));
                ResumerPhase::Calling
            }
        };
    }

    /// The log that `baton` names, if this launch has asked for that baton.
    pub fn log_for(&mut self, baton: &Baton) -> Option<(Parked, Box<ResumableLog>)> {
        let ResumerPhase::Taking { parked, log, .. } = std::mem::take(&mut self.phase) else {
            return None;
        };
        let is_asked_for =
            (parked.cell, parked.member, parked.hop) == (baton.cell, baton.member, baton.hop);
        is_asked_for.then_some((parked, log))
    }

    /// It asks nothing until all that it has asked `is_answered`.
    pub fn poll(
        &mut self,
        standing: Standing,
        is_answered: bool,
        now: Duration,
    ) -> Vec<ResumerStep> {
        self.unreadable.retain(|&(_, until)| now < until);
        let has_refused = |parked| {
            is_answered && self.tally().is_none_or(|it| !it.batons.contains(&(parked, Ok(()))))
        };
        if matches!(self.phase, ResumerPhase::Taking { parked, until, .. } if now >= until && has_refused(parked))
        {
            self.phase = ResumerPhase::Calling;
        }
        let mut steps = Vec::from_iter(self.choose(standing, now));
        if now < self.ask_at || !is_answered {
            return steps;
        }
        let is_idle = self.has_no_baton && standing != Standing::Stranger;
        self.ask_at = now + if is_idle { IDLE_PERIOD } else { ASK_PERIOD };
        if let ResumerPhase::Taking { parked, .. } = self.phase {
            steps.push(ResumerStep::Take(parked));
        }
        match self.tally().filter(|it| it.number == self.roll_number) {
            // Those members may yet stop before this launch has their vote.
            Some(tally) if majority_runs(tally) && !self.awaits_baton() => self.roll_number += 1,
            Some(tally) => steps.push(ResumerStep::AskPeers(tally.nonce)),
            None => {}
        }
        steps.push(ResumerStep::CallRoll(self.roll_number));
        steps
    }

    fn choose(&mut self, standing: Standing, now: Duration) -> Option<ResumerStep> {
        if standing == Standing::Second && !self.may_need_a_voter() {
            return Some(ResumerStep::MakeWay);
        }
        let may_resume = |tally: &&RollTally| {
            !majority_works(tally) && tally.batons.iter().any(|(_, verdict)| verdict.is_ok())
        };
        let tally = self.tally.as_deref().filter(may_resume);
        let is_well = self.tally().is_none_or(majority_works);
        self.idle_since = self.idle_since.or(tally.map(|_| now)).filter(|_| !is_well);
        self.short_since =
            tally.filter(|it| !majority_runs(it)).map(|_| self.short_since.unwrap_or(now));
        let tally = tally.filter(|_| matches!(self.phase, ResumerPhase::Calling))?;
        let is_readable = |parked: &Parked| self.unreadable.iter().all(|(it, _)| it != parked);
        let parked = best_batons(tally).into_iter().rfind(is_readable)?;
        let RollTally { rules, answers, .. } = tally;
        let is_needed = rules.votes(parked.member)
            && !rules.has_majority(|voter| answers.get(&voter) != Some(&Presence::Parked));
        let has_waited = now >= self.idle_since? + TIME_TO_WORK && majority_runs(tally)
            || self.short_since.is_some_and(|since| now >= since + TIME_TO_ANSWER);
        match standing {
            _ if !is_needed && !has_waited => None,
            Standing::LacksRoom => None,
            Standing::Stranger | Standing::Second => {
                self.phase = ResumerPhase::Reading(parked);
                Some(ResumerStep::ReadLog(parked))
            }
            Standing::Member(_) if !rules.votes(parked.member) => None,
            Standing::Member(me) if rules.votes(me) => (now >= self.ask_host_at).then(|| {
                self.ask_host_at = now + RETRY;
                ResumerStep::LaunchSecond
            }),
            Standing::Member(_) => (!majority_runs(tally)).then_some(ResumerStep::MakeWay),
        }
    }

    /// Whether the keeper may hold a voter that the cell cannot do without.
    fn may_need_a_voter(&self) -> bool {
        let holds_one =
            |tally: &RollTally| tally.batons.iter().any(|(it, _)| tally.rules.votes(it.member));
        !self.has_no_baton && self.tally().is_none_or(|it| holds_one(it) && !majority_works(it))
    }
}

fn majority_runs(RollTally { rules, answers, .. }: &RollTally) -> bool {
    rules.has_majority(|voter| answers.get(&voter).is_some_and(|&it| it != Presence::Parked))
}

fn majority_works(RollTally { rules, answers, .. }: &RollTally) -> bool {
    rules.has_majority(|voter| answers.get(&voter) == Some(&Presence::Working))
}

/// The batons worth taking, the best last. One with no vote in the newest rules is a last resort:
/// the members that resume may have logs that still need it.
fn best_batons(RollTally { rules, batons, .. }: &RollTally) -> Vec<Parked> {
    let has_a_voter = batons.iter().any(|(it, _)| rules.votes(it.member));
    let allowed = batons.iter().filter(|(_, verdict)| verdict.is_ok()).map(|&(parked, _)| parked);
    let mut best = Vec::from_iter(allowed.filter(|it| rules.votes(it.member) || !has_a_voter));
    // The voter that stays gets the seat's ports.
    let staying = || rules.voter_sets.first().into_iter().flatten();
    best.sort_by_key(|it| staying().any(|voter| voter.member == it.member));
    best
}
