//! The usual chaos, with damage to the files of running programs.

use super::planted::is_caught_when_run;
use crate::hard::Hard;
use crate::plan::Plan;
use crate::story::{Run, fails_syncs, run_with};
use std::collections::BTreeSet;
use tallyguard_protocol::planted::Bug;

const SEEDS: std::ops::Range<u64> = 0..2000;

fn run(seed: u64) -> Run {
    run_with(seed, |rng| {
        let plan =
            if fails_syncs(seed) { Plan::draw_with_failing_syncs(rng) } else { Plan::draw(rng) };
        if seed % 2 == 1 { plan.with_standbys() } else { plan }.with_damage()
    })
}

#[test]
fn owners_that_heal_keep_every_promise_beside_standbys_and_failing_syncs() {
    let mut reached = BTreeSet::new();
    for seed in 0..100 {
        let run = run(seed);
        assert_eq!(run.violation, None, "seed {seed}");
        reached.extend(run.reached);
    }
    let wanted = [Hard::Healed, Hard::HealedAtClose, Hard::EndedWhileHealing];
    assert!(wanted.iter().all(|state| reached.contains(state)), "{reached:?}");
}

#[test]
fn a_fenced_instance_that_heals_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::HealsUnconfirmed, "though it had been fenced");
}

#[test]
fn a_healing_that_first_removes_the_old_files_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::HealingRemovesFirst, "ended for no good reason");
}

#[test]
fn an_ack_before_the_damaged_files_are_gone_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::HealingAcksEarly, "acked a write beside the damaged");
}

#[test]
fn a_close_that_reads_nothing_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::CloseRereadsNothing, "closed beside the damaged");
}
