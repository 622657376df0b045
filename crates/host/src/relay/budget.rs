//! How many hedges a cell may be sent.
//!
//! Only answers earn them, so a cell that falls behind gets little extra to do. Savings fade, so
//! they stay in proportion to the relay's load: a fleet of quiet agents cannot save up a storm.

use std::time::{Duration, Instant};

const EARNED_BY_AN_ANSWER: f64 = 1.0 / 20.0;
/// So a relay has saved about a fifth of a second of its traffic.
const FADES_OVER: Duration = Duration::from_secs(4);
/// So a relay can move 80 ms of its traffic, which is several failovers.
const MOVES_EARNED_BY_AN_ANSWER: f64 = 1.0 / 50.0;
/// What an idle relay's savings settle at.
const IDLE_SAVINGS: f64 = 8.0;
const KEPT_FROM_TRIALS: f64 = 0.75;
const KEPT_FROM_THE_OVERTAKEN: f64 = 0.8;
/// A quiet relay has too little to keep any of it back.
const NEVER_KEPT: f64 = 40.0;
/// How much longer a relay with no savings left waits before it hedges.
const MOST_RELUCTANCE: Duration = Duration::from_millis(25);

#[derive(Debug)]
pub(super) struct HedgeBudget {
    savings: f64,
    /// What the savings would be, had none been spent.
    earnings: f64,
    /// Like the savings, for the requests that leave a stalled link. Those go even if it is in debt.
    moves: f64,
    updated: Instant,
}

impl HedgeBudget {
    pub fn new(now: Instant) -> Self {
        Self { savings: IDLE_SAVINGS, earnings: IDLE_SAVINGS, moves: IDLE_SAVINGS, updated: now }
    }

    pub fn earn(&mut self) {
        self.savings += EARNED_BY_AN_ANSWER;
        self.earnings += EARNED_BY_AN_ANSWER;
        self.moves += MOVES_EARNED_BY_AN_ANSWER;
    }

    /// Call this at each tick.
    pub fn fade(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        // Unlike an exponential, this gives the same bits on every machine.
        let kept = FADES_OVER.div_duration_f64(FADES_OVER + elapsed);
        for amount in [&mut self.savings, &mut self.earnings, &mut self.moves] {
            *amount = IDLE_SAVINGS + (*amount - IDLE_SAVINGS) * kept;
        }
    }

    /// How much later than usual to hedge. On a jittery network this keeps some savings for the
    /// links that have really failed.
    pub fn reluctance(&self) -> Duration {
        let spent = (1.0 - self.savings / self.earnings).max(0.0);
        MOST_RELUCTANCE.mul_f64(spent * spent * spent)
    }

    /// Trials can wait, so they leave most of the savings for requests that cannot.
    pub fn spend_on_a_trial(&mut self) -> bool {
        self.savings > KEPT_FROM_TRIALS * self.earnings && self.spend()
    }

    /// Most overtaken requests are boots or junk, and those must not take what trials and failures need.
    pub fn spend_on_the_overtaken(&mut self) -> bool {
        self.savings > KEPT_FROM_THE_OVERTAKEN * (self.earnings - NEVER_KEPT) && self.spend()
    }

    pub fn spend_on_a_move(&mut self) -> bool {
        self.moves -= 1.0;
        true
    }

    pub fn has_moved_too_much(&self) -> bool {
        self.moves < 0.0
    }

    /// Returns whether there was enough for one hedge.
    pub fn spend(&mut self) -> bool {
        let enough = self.savings >= 1.0;
        self.savings -= f64::from(u8::from(enough));
        enough
    }
}
