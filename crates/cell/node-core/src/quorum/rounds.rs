//! Gathering requests into rounds, and counting the votes on them.

use super::effect::Effect;
use super::flow::Flow;
use super::late_copies::LateCopies;
use super::messages::{Question, Round, Vote};
use super::near_majority::{HeldBack, NearMajority, SURVEY_PERIOD};
use crate::state::{State, Tip};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::{Bug, Size};
use tallyguard_protocol::timing::RoundTiming;

/// The most requests in one round.
const MAX_ITEMS: Size = Size { usual: 2048, shrunk: 2 };
/// A smaller round goes to every voter at once, unless the flow is heavy. The quickest voters then ack it.
pub const LARGE_ROUND: Size = Size { usual: 256, shrunk: 1 };
/// Requests a millisecond, from which one round follows another without a pause.
const HEAVY_FLOW: usize = 20;
/// The most open rounds of one kind. Further requests wait, and so make larger rounds.
const MAX_OPEN: Size = Size { usual: 256, shrunk: 3 };
/// A round starts when the last batch ends, which is the round before it or this voter's sync. But
/// it waits for no more than this fraction of the time that a round takes, so about this many are open.
const IN_FLIGHT: u32 = 16;
/// Or for this fraction of the network's part in that time, since packets crowd a slow network.
const ON_THE_NETWORK: u32 = 3;
/// Far voters and stalled disks are no reason for fuller rounds.
const LONGEST_GAP: Duration = Duration::from_millis(1);
/// A link loses a message only when it breaks, so a voter that is silent is seldom asked again.
const FIRST_RESEND: Duration = Duration::from_millis(100);
const LONGEST_RESEND: Duration = Duration::from_secs(1);

/// A round that a majority of each set of voters has answered. Only [`Rounds`] can make one.
pub(super) struct Decided<I, W>(Open<I, W>);

/// What the votes say of one item.
pub(super) struct Verdict<I> {
    pub item: I,
    pub refused: bool,
    pub highest_tip: Option<Tip>,
}

impl<I, W> Decided<I, W> {
    pub fn verdicts(self) -> impl Iterator<Item = (Verdict<I>, W)>
    where
        I: Copy,
    {
        let Open { items, waiters, votes, .. } = self.0;
        waiters.into_iter().zip(0..).map(move |(waiter, at)| {
            let votes = || votes.iter().map(|(_, vote)| vote);
            let verdict = Verdict {
                item: items[at as usize],
                refused: votes().any(|vote| vote.refuses(at)),
                highest_tip: votes().filter_map(|vote| vote.tip_at(at)).max(),
            };
            (verdict, waiter)
        })
    }

    pub fn waiters(&self) -> &[W] {
        &self.0.waiters
    }

    pub fn timing(&self, now: Duration) -> RoundTiming {
        let sync = self.0.votes.last().map(|(_, vote)| vote.sync).unwrap_or_default();
        RoundTiming { total: (now - self.0.began).into(), sync }
    }

    /// Counts again, for the assertion behind every ack.
    pub fn has_majority_in(&self, state: &State) -> bool {
        self.0.has_majority_in(state)
    }
}

#[derive(Debug, Clone)]
struct Open<I, W> {
    round: Round,
    items: Arc<Vec<I>>,
    waiters: Vec<W>,
    votes: Vec<(MemberId, Vote)>,
    began: Duration,
    sent: Duration,
    resend_after: Duration,
    held_back: Option<HeldBack>,
}

impl<I, W> Open<I, W> {
    fn has_majority_in(&self, state: &State) -> bool {
        let counts = |vote: &Vote| {
            vote.rules_index <= state.rules.index
                || (Bug::HeadIgnoresRulesIndex.is_planted()
                    && matches!(self.round.question, Question::Lookup(_)))
        };
        state.membership.has_majority(|voter| self.vote_of(voter).is_some_and(counts))
    }

    fn voters_to_ask(&mut self, state: &State, now: Duration) -> Vec<MemberId> {
        let released = self.held_back.take_if(|held| now >= held.until);
        if now - self.sent < self.resend_after {
            return released.map(|held| held.voters).unwrap_or_default();
        }
        self.sent = now;
        self.resend_after = (2 * self.resend_after).clamp(FIRST_RESEND, LONGEST_RESEND);
        let held_back = self.held_back.as_ref().map_or(&[][..], |held| &held.voters);
        let is_due = |voter: &_| self.vote_of(*voter).is_none() && !held_back.contains(voter);
        state.membership.all_voters().filter(is_due).collect()
    }

    fn vote_of(&self, voter: MemberId) -> Option<&Vote> {
        self.votes.iter().find(|(from, _)| *from == voter).map(|(_, vote)| vote)
    }
}

/// The rounds of one kind. Each request is an item `I` of the question, and a waiter `W`.
#[derive(Debug, Clone)]
pub(super) struct Rounds<I, W> {
    question: fn(Arc<Vec<I>>) -> Question,
    /// The rounds that have yet to start. Only the last has room for more.
    gathered: VecDeque<(Vec<I>, Vec<W>)>,
    /// How many requests the last round had.
    last_size: usize,
    open: Vec<Open<I, W>>,
    last_start: Duration,
    gap: Duration,
    /// A sync has ended since the last call of [`Self::send`].
    sync_has_ended: bool,
    flow: Flow,
    near_majority: NearMajority,
    pub late_copies: LateCopies,
}

impl<I, W> Rounds<I, W> {
    pub fn new(me: MemberId, question: fn(Arc<Vec<I>>) -> Question) -> Self {
        Self {
            question,
            gathered: VecDeque::new(),
            last_size: 1,
            open: Vec::new(),
            last_start: Duration::ZERO,
            gap: LONGEST_GAP,
            sync_has_ended: false,
            flow: Flow::default(),
            near_majority: NearMajority::new(me),
            late_copies: LateCopies::default(),
        }
    }

    pub fn push(&mut self, item: I, waiter: W) {
        if self.gathered.back().is_none_or(|(items, _)| items.len() >= MAX_ITEMS.get()) {
            let room = MAX_ITEMS.get().min(2 * self.last_size);
            self.gathered.push_back((Vec::with_capacity(room), Vec::with_capacity(room)));
        }
        let (items, waiters) = self.gathered.back_mut().expect("there is one with room");
        items.push(item);
        waiters.push(waiter);
    }

    /// Whether one round follows another, or the last was large.
    pub fn is_heavy(&self) -> bool {
        self.last_size >= LARGE_ROUND.get() || self.flow.per_milli() >= HEAVY_FLOW
    }

    pub fn prefer(&mut self, voters: &[MemberId]) {
        voters.clone_into(&mut self.near_majority.preferred);
    }

    pub fn is_idle(&self) -> bool {
        self.gathered.is_empty() && self.open.is_empty()
    }

    /// When what has gathered may become a round, if it may.
    pub fn due(&self) -> Option<Duration> {
        let (items, _) = self.gathered.front().filter(|_| self.open.len() < MAX_OPEN.get())?;
        let at_once = self.open.is_empty() || self.sync_has_ended || items.len() >= MAX_ITEMS.get();
        Some(if at_once { Duration::ZERO } else { self.last_start + self.gap })
    }

    /// What has gathered can go into the next sync, and into the packets of the last one's votes.
    pub fn note_sync_end(&mut self) {
        self.sync_has_ended = true;
    }

    /// Whether a round has begun to get its votes.
    pub fn is_being_decided(&self) -> bool {
        self.open.iter().any(|open| !open.votes.is_empty())
    }

    /// When a round is next late, and goes to the voters that it has not been sent to.
    pub fn next_widening(&self) -> Option<Duration> {
        self.open.iter().filter_map(|open| Some(open.held_back.as_ref()?.until)).min()
    }

    /// Starts the rounds that are due, and repeats old ones to the voters that have not answered.
    /// `round_for` gives a round in the form that one voter needs.
    pub fn send<T>(
        &mut self,
        last_number: &mut u64,
        state: &State,
        now: Duration,
        round_for: impl Fn(MemberId, &Round, &[W]) -> Round,
        effects: &mut Vec<Effect<T>>,
    ) {
        self.near_majority.take_samples(now);
        while self.due().is_some_and(|due| due <= now) {
            let (items, waiters) = self.gathered.pop_front().expect("one is due");
            self.last_size = items.len();
            self.flow.count(items.len(), now);
            *last_number += 1;
            self.last_start = now;
            let items = Arc::new(items);
            let question = (self.question)(items.clone());
            let affords_a_spare = self.is_heavy() && !self.late_copies.is_heavy();
            // A read leaves no copies, so further voters add nothing to it.
            let held_back =
                (self.is_heavy() || matches!(question, Question::Confirm(_))).then(|| {
                    self.near_majority.hold_back(
                        *last_number,
                        &state.membership,
                        affords_a_spare,
                        now,
                    )
                });
            let open = Open {
                round: Round { number: *last_number, settled: state.freezes.settled(), question },
                items,
                waiters,
                votes: Vec::new(),
                began: now,
                sent: now,
                resend_after: Duration::ZERO,
                held_back,
            };
            let left_out = open.held_back.iter().flat_map(|held| &held.voters);
            let copy_for = |&voter| (voter, round_for(voter, &open.round, &open.waiters));
            self.late_copies.keep(left_out.map(copy_for));
            self.open.push(open);
        }
        self.sync_has_ended = false;
        for open in &mut self.open {
            for voter in open.voters_to_ask(state, now) {
                self.late_copies.ask(voter, round_for(voter, &open.round, &open.waiters), effects);
            }
        }
        if now >= self.last_start + SURVEY_PERIOD {
            self.late_copies.send_all(effects);
        }
    }

    /// There is a new voter or a new link, so asking again is worth it at once.
    pub fn resend_now(&mut self) {
        for open in &mut self.open {
            open.resend_after = Duration::ZERO;
            open.held_back = None;
        }
    }

    /// Gives `vote` back if it is not for an open round of this kind.
    pub fn count(&mut self, from: MemberId, vote: Vote) -> Option<Vote> {
        self.near_majority.hear_vote(from, vote.round);
        let Some(open) = self.open.iter_mut().find(|open| open.round.number == vote.round) else {
            return Some(vote);
        };
        if open.vote_of(from).is_none() {
            open.votes.push((from, vote));
        }
        None
    }

    /// The oldest round that has its majorities, by the voters and rules that `state` has now.
    pub fn take_decided(&mut self, state: &State, now: Duration) -> Option<Decided<I, W>> {
        let at = self.open.iter().position(|open| open.has_majority_in(state))?;
        let decided = Decided(self.open.remove(at));
        let total = now - decided.0.began;
        let network = total.saturating_sub(decided.timing(now).sync.into());
        if let Some(&(last, _)) = decided.0.votes.last() {
            self.near_majority.note_trip(last, network);
        }
        self.gap = (total / IN_FLIGHT).max(network / ON_THE_NETWORK).min(LONGEST_GAP);
        Some(decided)
    }

    pub fn abandon(&mut self) -> impl Iterator<Item = W> {
        let in_rounds = self.open.drain(..).flat_map(|open| open.waiters);
        in_rounds.chain(self.gathered.drain(..).flat_map(|(_, waiters)| waiters))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn behind_an_open_round_the_next_waits_for_a_sync_to_end_but_not_for_long() {
        let (state, mut started) = (State::blank_at(3), 0);
        let mut rounds = Rounds::new(MemberId([1; 8]), |_| Question::Store(Arc::default()));
        let mut starts_at = |now, sync_ends| {
            rounds.push((), ());
            if sync_ends {
                rounds.note_sync_end();
            }
            let before = started;
            rounds.send::<()>(&mut started, &state, now, |_, it, _| it.clone(), &mut Vec::new());
            started > before
        };
        let soon = LONGEST_GAP / 2;
        assert!(starts_at(Duration::ZERO, false));
        assert!(!starts_at(soon, false));
        assert!(starts_at(soon, true));
        assert!(!starts_at(LONGEST_GAP, false));
        assert!(starts_at(soon + LONGEST_GAP, false));
    }

    /// A change of seven voters may need the votes of fourteen.
    #[test]
    fn any_one_vote_refuses_an_item() {
        for refuser in 0..14 {
            let vote = |voter| {
                let refused = if voter == refuser { vec![1] } else { Vec::new() };
                (MemberId([voter; 8]), Vote { refused, ..Vote::default() })
            };
            let decided = Decided(Open {
                round: Round { number: 1, settled: 0, question: Question::Store(Arc::default()) },
                items: Arc::new(vec![(); 2]),
                waiters: vec![(); 2],
                votes: (0..14).map(vote).collect(),
                began: Duration::ZERO,
                sent: Duration::ZERO,
                resend_after: Duration::ZERO,
                held_back: None,
            });
            let refused: Vec<bool> = decided.verdicts().map(|(it, ())| it.refused).collect();
            assert_eq!(refused, [false, true], "voter {refuser} refused the second");
        }
    }
}
