//! The usual chaos, on volumes that spill every few writes.

use super::NEED_SPILLS;
use super::planted::is_caught_when_run;
use crate::faults::{Fault, ProgramFault};
use crate::hard::Hard;
use crate::plan::Plan;
use crate::rng::ms;
use crate::story::{Run, run_with};
use std::collections::BTreeSet;
use std::ops::Range;
use tallyguard_protocol::planted::Bug;

const SEEDS: Range<u64> = 0..2000;
const MORE_SEEDS: u64 = 200;

fn run(seed: u64) -> Run {
    run_with(seed, |rng| {
        let plan = match seed % 4 {
            0 => Plan::draw(rng),
            1 => Plan::draw(rng).with_standbys(),
            2 => Plan::draw(rng).with_damage(),
            _ => Plan::draw_with_failing_syncs(rng),
        };
        plan.with_spills(rng)
    })
}

/// Some states come only once in dozens of seeds, so it goes on past `seeds` until it has reached them all.
fn play(seeds: Range<u64>) {
    let mut unreached = BTreeSet::from_iter(Hard::ALL.iter().filter(|it| NEED_SPILLS.contains(it)));
    for seed in seeds.start..seeds.end + MORE_SEEDS {
        let run = run(seed);
        assert_eq!(run.violation, None, "seed {seed}");
        unreached.retain(|state| !run.reached.contains(state));
        if unreached.is_empty() && seed + 1 >= seeds.end {
            return;
        }
    }
    panic!("no seed reached {unreached:?}");
}

#[test]
fn volumes_that_spill_and_merge_keep_every_promise() {
    play(0..48);
}

#[test]
#[ignore = "it takes minutes"]
fn volumes_that_spill_and_merge_keep_every_promise_at_length() {
    std::thread::scope(|scope| {
        (0..8).for_each(|part| _ = scope.spawn(move || play(part * 1000..(part + 1) * 1000)));
    });
}

#[test]
fn a_segment_that_is_removed_before_the_ack_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::RemovesSegmentsBeforeTheAck, "ended for no good reason");
}

#[test]
fn a_segment_that_is_removed_under_a_reader_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::UnlistsUnderAReader, "failed for no good reason");
}

#[test]
fn a_mark_that_passes_an_unfinished_segment_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::MarkIgnoresSegments, "which was dead");
}

#[test]
fn a_fenced_owner_that_reports_damage_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::ReportsDamageUnconfirmed, "which nobody damaged");
}

#[test]
fn a_boot_that_checks_no_segment_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::BootSkipsSegments, "booted on the damaged");
}

/// Boots race a busy owner, while segments are damaged.
fn run_races(seed: u64) -> Run {
    run_with(seed, |rng| {
        let faults = [ProgramFault::Clone, ProgramFault::DamageSegment].map(Fault::Program).into();
        Plan { faults, between_calls: ms(3), ..Plan::draw(rng).with_spills(rng) }
    })
}

#[test]
fn boots_that_race_an_owner_beside_damaged_segments_keep_every_promise() {
    (0..24).for_each(|seed| assert_eq!(run_races(seed).violation, None, "seed {seed}"));
}

#[test]
fn a_fence_beside_a_segment_that_has_vanished_is_caught() {
    is_caught_when_run(run_races, SEEDS, Bug::VanishedSegmentEarnsAFence, "damaged at its check");
}

#[test]
fn a_replay_that_forgets_deletions_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::ReplayDropsDeletions, "");
}
