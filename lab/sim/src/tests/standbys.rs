//! The usual chaos, with standbys that their hosts promote at any moment, on disks that they tamper with.

use super::planted::is_caught_when_run;
use crate::plan::Plan;
use crate::story::{Run, fails_syncs, run_with};
use crate::sweep::on_all_cores;
use std::sync::atomic::{AtomicUsize, Ordering};
use tallyguard_check::{Op, Outcome};
use tallyguard_protocol::planted::Bug;

const SEEDS: std::ops::Range<u64> = 0..2000;

fn run(seed: u64) -> Run {
    run_with(seed, |rng| {
        let plan =
            if fails_syncs(seed) { Plan::draw_with_failing_syncs(rng) } else { Plan::draw(rng) };
        plan.with_standbys()
    })
}

#[test]
fn standbys_keep_every_promise() {
    let takeovers = AtomicUsize::new(0);
    on_all_cores(0..100, |seed| {
        let Run { violation, history, .. } = run(seed);
        assert_eq!(violation, None, "seed {seed}");
        let boots = history.iter().filter(|it| matches!(it.op, Op::Boot { .. }));
        let count = boots
            .filter(|it| it.outcome == Outcome::Ok && it.instance.starts_with("standby"))
            .count();
        takeovers.fetch_add(count, Ordering::Relaxed);
    });
    let takeovers = takeovers.into_inner();
    assert!(takeovers > 50, "only {takeovers} standbys took over");
}

#[test]
fn a_standby_that_trusts_its_disk_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::StandbyTrustsItsDisk, "");
}

#[test]
fn a_standby_that_applies_unacked_records_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::StandbyAppliesUnackedRecords, "");
}

#[test]
fn a_promotion_that_holds_for_any_epoch_is_caught() {
    is_caught_when_run(run, SEEDS, Bug::PromotionHasNoEpoch, "was not promoted");
}
