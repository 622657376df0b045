//! Seeds with keepers, stops at every step, and the planted bugs of parking.

mod hand_overs;
mod planted;
mod roll_calls;
mod scenarios;
mod struck_swaps;

use super::NEED_KEEPERS;
use crate::sweep::sweep_as;
use crate::{Hard, Limits};

const SEEDS: std::ops::Range<u64> = 0..800;

#[test]
fn hundreds_of_seeds_with_keepers_keep_every_promise_and_reach_their_hard_states() {
    let summary = sweep_as(SEEDS, Limits::Usual, |_| true, |_| {});
    assert!(summary.failures.is_empty(), "{summary}");
    let states = Hard::ALL.iter().filter(|&state| NEED_KEEPERS.contains(state));
    assert!(states.chain([&Hard::LevelRose]).all(|it| summary.hard_states[it] > 0), "{summary}");
}

#[test]
fn seeds_with_keepers_and_shrunk_limits_keep_every_promise() {
    let summary = sweep_as(0..100, Limits::Shrunk, |_| true, |_| {});
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(summary.hard_states[&Hard::ResumedAgain] > 0, "{summary}");
}
