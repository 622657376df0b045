//! Seeds in which every size limit of rounds, drains, shards and snapshots is one or two, so that a
//! handful of volumes takes each of them through several steps.

use crate::faults::{Fault, NodeFault};
use crate::operator::Chore;
use crate::plan::{FaultRates, Plan};
use crate::rng::{SeededRng, ms};
use crate::story::{Run, run_with};
use crate::sweep::sweep_with;
use std::ops::Range;
use tallyguard_protocol::planted::{Bug, Size};

const SEEDS: Range<u64> = 0..300;

fn draw(rng: &mut SeededRng) -> Plan {
    let plan = Plan::draw(rng);
    Plan { volumes: plan.volumes + 4, ..plan }
}

/// Each change of voters and each revocation begins a drain, which slow links draw out.
fn draw_overlapping_drains(rng: &mut SeededRng) -> Plan {
    Plan {
        cells: 1,
        voters: 3,
        volumes: 16,
        hop: ms(10),
        chaos: ms(3000),
        between_calls: ms(100),
        between_reads: None,
        between_faults: ms(200),
        peer_fault_rates: FaultRates::default(),
        host_fault_rates: FaultRates::default(),
        faults: vec![Fault::Node(NodeFault::Kill)],
        chores: vec![Chore::RevokeHost],
        careful: true,
        ..draw(rng)
    }
}

fn run(seed: u64) -> Run {
    Size::shrink_all(|| run_with(seed, if seed % 4 == 3 { draw_overlapping_drains } else { draw }))
}

fn keep_every_promise(seeds: Range<u64>) {
    let summary = sweep_with(seeds, run, |_| {});
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

#[test]
fn hundreds_of_seeds_keep_every_promise() {
    keep_every_promise(SEEDS);
}

#[test]
#[ignore = "takes an hour of processor time"]
fn many_more_seeds_keep_every_promise() {
    keep_every_promise(SEEDS.end..40_000);
}

/// Searches the seeds that the test of the real code runs.
fn is_caught(bug: Bug, symptom: &str) {
    let catches = |&seed: &u64| {
        bug.plant(|| run(seed)).violation.is_some_and(|violation| violation.contains(symptom))
    };
    let seed = SEEDS.into_iter().find(catches).unwrap_or_else(|| panic!("no seed caught {bug:?}"));
    assert_eq!(run(seed).violation, None, "seed {seed} fails without the bug too");
    println!("seed {seed} catches {bug:?}");
}

#[test]
fn a_drain_that_skips_some_tips_is_caught() {
    is_caught(Bug::DrainSkipsAPart, "a stale answer");
}

#[test]
fn a_drain_that_is_taken_for_a_later_ones_is_caught() {
    is_caught(Bug::DrainOutlivesItsRules, "a stale answer");
}

#[test]
fn a_report_that_ends_within_an_entry_is_caught() {
    is_caught(Bug::ReportEndsWithinAnEntry, "is lost");
}

#[test]
fn a_joiner_that_trusts_its_old_records_is_caught() {
    is_caught(Bug::CacheIsTrusted, "a stale answer");
}

#[test]
fn checkpoints_that_leave_out_changed_records_are_caught() {
    is_caught(Bug::ChangedRecordsForgotten, "had synced it");
}
