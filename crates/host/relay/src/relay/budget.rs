//! How many copies a cell may be sent in the long run.
//!
//! Only answers earn them, so a cell that falls behind gets little extra to do. Savings fade, so
//! they stay in proportion to the relay's load.

use std::time::{Duration, Instant};

const EARNED_BY_AN_ANSWER: f64 = 1.0 / 20.0;
/// So a relay has saved about a fifth of a second of its traffic.
const FADES_OVER: Duration = Duration::from_secs(4);
/// What an idle relay's savings settle at.
const IDLE_SAVINGS: f64 = 8.0;
const KEPT_FOR_THE_URGENT: f64 = 0.3;
const KEPT_FROM_TRIALS: f64 = 0.5;
const KEPT_FROM_THE_OVERTAKEN: f64 = 0.8;
/// A quiet relay has too little to keep that much from the overtaken.
const NEVER_KEPT: f64 = 40.0;

/// Why a request is copied.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum CopyReason {
    /// It is very late, or its link has been ejected.
    Urgent,
    /// It may only be a boot, so it leaves some savings for the urgent.
    Late,
    /// To compare two links. That can wait, so it leaves savings for requests that cannot.
    Trial,
    /// Its link has answered later ones. Most such are boots or junk, so they come last.
    Overtaken,
}

#[derive(Debug)]
pub(super) struct HedgeBudget {
    savings: f64,
    /// What the savings would be, had none been spent.
    earnings: f64,
    updated: Instant,
}

impl HedgeBudget {
    pub fn new(now: Instant) -> Self {
        Self { savings: IDLE_SAVINGS, earnings: IDLE_SAVINGS, updated: now }
    }

    pub fn earn(&mut self) {
        self.savings += EARNED_BY_AN_ANSWER;
        self.earnings += EARNED_BY_AN_ANSWER;
    }

    /// Call this now and then.
    pub fn fade(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        // Unlike an exponential, this gives the same bits on every machine.
        let kept = FADES_OVER.div_duration_f64(FADES_OVER + elapsed);
        for amount in [&mut self.savings, &mut self.earnings] {
            *amount = IDLE_SAVINGS + (*amount - IDLE_SAVINGS) * kept;
        }
    }

    /// Returns whether there was enough for one copy.
    pub fn spend(&mut self, reason: CopyReason) -> bool {
        let for_the_urgent = KEPT_FOR_THE_URGENT * self.earnings;
        let kept = match reason {
            CopyReason::Urgent => 0.0,
            CopyReason::Late => for_the_urgent,
            CopyReason::Trial => KEPT_FROM_TRIALS * self.earnings,
            CopyReason::Overtaken => {
                for_the_urgent.max(KEPT_FROM_THE_OVERTAKEN * (self.earnings - NEVER_KEPT))
            }
        };
        let enough = self.savings >= kept.max(1.0);
        self.savings -= f64::from(u8::from(enough));
        enough
    }
}
