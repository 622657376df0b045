use super::SEEDS;
use crate::{Hard, Limits, run, sweep};

#[test]
fn thousands_of_seeds_keep_every_promise_and_reach_every_hard_state() {
    let summary = sweep(SEEDS, Limits::Usual, |_| {});
    assert!(summary.failures.is_empty(), "{summary}");
    assert!(Hard::ALL.iter().all(|state| summary.hard_states[state] > 0), "{summary}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        // Another thread has other hash seeds.
        let again = std::thread::spawn(move || run(seed));
        assert!(run(seed) == again.join().unwrap(), "seed {seed} went another way");
    }
    assert!(run(0).history != run(1).history);
}
