//! The seeds with shrunk limits, and the planted bugs that only they can reach.

use super::planted::is_caught_when_run;
use crate::Limits;
use crate::shrunk::run_as;
use crate::sweep::sweep_as;
use std::ops::Range;
use tallyguard_protocol::planted::Bug;

const SEEDS: Range<u64> = 0..300;

#[test]
fn hundreds_of_seeds_keep_every_promise() {
    let summary = sweep_as(SEEDS, Limits::Shrunk, |_| false, |_| {});
    assert!(summary.failures.is_empty(), "{:#?}", summary.failures);
}

/// Searches the seeds that the test of the real code runs.
fn is_caught(bug: Bug, symptom: &str) {
    is_caught_when_run(|seed| run_as(seed, false), SEEDS, bug, symptom);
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
