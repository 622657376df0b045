//! What the harsh owner finds in a mesh that has no activation, and whose plans trust the logs.

use crate::{Hard, Run, run_harsh};
use std::collections::BTreeMap;

fn cause(run: &Run) -> Option<&'static str> {
    let violation = run.violation.as_ref()?;
    let abandoned = run.reached.contains(&Hard::RecoveryAbandoned);
    let is_rollback = violation.contains("stale answer");
    Some(if abandoned && violation.contains("live in two cells") {
        "an abandoned recovery exported a volume"
    } else if abandoned && violation.contains("is in no cell") {
        "an abandoned recovery signed for an import"
    } else if is_rollback && run.reached.contains(&Hard::RecoveredOnRetired) {
        "retired machines answered a recovery"
    } else if is_rollback && run.reached.contains(&Hard::RecoveredWithoutSeat) {
        "a plan did not name a voter that was left out"
    } else {
        "something else"
    })
}

#[test]
#[ignore = "a measurement of known faults, which takes minutes"]
fn the_harsh_owner_finds_four_ways_to_lose_a_volume() {
    let runs = |first: u64| {
        let seeds = (first..10_000).step_by(8).map(|seed| (seed, run_harsh(seed)));
        seeds.filter_map(|(seed, run)| Some((seed, cause(&run)?, run.violation?))).collect()
    };
    let threads: Vec<_> = (0..8).map(|first| std::thread::spawn(move || runs(first))).collect();
    let mut failures: Vec<_> =
        threads.into_iter().flat_map(|thread| -> Vec<_> { thread.join().unwrap() }).collect();
    failures.sort();
    let mut seeds = BTreeMap::<_, Vec<u64>>::new();
    for (seed, cause, violation) in failures {
        println!("seed {seed}, {cause}: {violation}");
        seeds.entry(cause).or_default().push(seed);
    }
    for (cause, seeds) in &seeds {
        println!("{} seeds, from {:?}: {cause}", seeds.len(), &seeds[..seeds.len().min(5)]);
    }
    seeds.remove("something else");
    assert_eq!(seeds.len(), 4);
}
