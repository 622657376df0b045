//! Putting all of a voter's tips into the log, at a pace that leaves the rounds their time.
//!
//! Every member folds what any voter submits. At full speed a million tips would take all of each
//! member's time for seconds.

use super::Tips;
use crate::state::{State, StateMachine, Submission};
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::{Bug, Size};

/// About how many tips one submission looks at.
const STEP: Size = Size { usual: 2048, shrunk: 1 };
/// With more tips than this, a drain pauses after every step.
const UNPACED_TIPS: Size = STEP;
/// A paced step ends at the part that brings it this many tips. All voters' steps may come in a row.
const PACED_FOLDS: Size = Size { usual: 384, shrunk: 1 };
/// The pause for each tip, at about four times what it costs a member.
const PAUSE_PER_SCAN: Duration = Duration::from_nanos(800);
const PAUSE_PER_FOLD: Duration = Duration::from_nanos(3200);
/// A busy member has less time to spare. Each time this many writes a second add the pause again.
const BUSY_RATE: f64 = 400_000.0;
/// So that a drain ends under any load.
const MOST_PAUSES: f64 = 5.0;

#[derive(Debug, Clone)]
pub(super) struct Drain {
    pub rules_index: u64,
    /// What this voter held once it had applied the entry at `rules_index`.
    tips: Tips,
    /// How many voters drain much the same tips. They start at evenly spaced parts, and so each
    /// finds most of its tips folded by the others.
    voters: usize,
    is_paced: bool,
    first_part: usize,
    parts_done: usize,
    next_step: Duration,
    /// When it first paused, and how many advances the voter had accepted by then.
    first_pause: Option<(Duration, usize)>,
}

impl Drain {
    pub fn new(me: MemberId, state: &State, tips: &Tips) -> Self {
        let membership = &state.membership;
        let stays =
            |voter: &&MemberId| !membership.is_swapping() || membership.outgoing.contains(voter);
        let voters = membership.voters.iter().filter(stays).count().max(1);
        let rank = membership.voters.range(..me).filter(stays).count();
        Self {
            rules_index: state.rules.index,
            tips: tips.clone(),
            voters,
            is_paced: tips.len() > UNPACED_TIPS.get(),
            first_part: tips.parts() * rank / voters,
            parts_done: 0,
            next_step: Duration::ZERO,
            first_pause: None,
        }
    }

    pub fn is_due(&self, now: Duration) -> bool {
        now >= self.next_step
    }

    /// Adds the next tips to `submission`. Returns what is left to do, if anything.
    pub fn step(
        mut self,
        submission: &mut Submission,
        state_machine: &StateMachine,
        live_tips: &Tips,
        now: Duration,
    ) -> Option<Self> {
        let (parts, before) = (self.tips.parts(), submission.tips.len());
        let (mut end, mut scanned) = (self.parts_done, 0);
        let most_folds = if self.is_paced { PACED_FOLDS.get() } else { usize::MAX };
        while end < parts && scanned < STEP.get() && submission.tips.len() - before < most_folds {
            submission
                .tips
                .extend(self.tips.unfolded((self.first_part + end) % parts, state_machine));
            scanned += (self.tips.len() / parts).max(1);
            end += 1;
        }
        if end >= parts {
            submission.progress.drained = self.rules_index;
            return None;
        }
        self.parts_done = end + usize::from(Bug::DrainSkipsAPart.is_planted());
        if self.is_paced {
            let folds = (submission.tips.len() - before) * self.voters;
            let pause = PAUSE_PER_SCAN * scanned as u32 + PAUSE_PER_FOLD * folds as u32;
            let (began, accepted) = *self.first_pause.get_or_insert((now, live_tips.accepted()));
            self.next_step = now
                + pause.mul_f64(pauses(live_tips.accepted().saturating_sub(accepted), now - began));
        }
        Some(self)
    }
}

fn pauses(writes: usize, within: Duration) -> f64 {
    let rate = writes as f64 / within.as_secs_f64().max(1e-3);
    (1.0 + rate / BUSY_RATE).min(MOST_PAUSES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busier_voter_pauses_for_longer_up_to_a_limit() {
        assert_eq!(pauses(0, Duration::ZERO), 1.0);
        let pauses = [0, 800_000, 1 << 40].map(|writes| pauses(writes, Duration::from_secs(1)));
        assert_eq!(pauses, [1.0, 3.0, MOST_PAUSES]);
    }
}
