//! Plans that are aimed at the hard states which a free draw reaches about once in a thousand seeds.

use crate::Hard;
use crate::faults::{Fault, NodeFault};
use crate::operator::Mishap::*;
use crate::plan::Plan;
use crate::rng::{SeededRng, ms};
use crate::story::run_with;

pub(super) const RARE: [Hard; 4] = [
    Hard::BeyondRecovery,
    Hard::RevokedNodeAsked,
    Hard::RevokedOfferRefused,
    Hard::NewMachineFounded,
];

fn assert_reached(states: &[Hard], draw: fn(&mut SeededRng) -> Plan) {
    let runs = Vec::from_iter((0..200).map(|seed| {
        let run = run_with(seed, draw);
        assert_eq!(run.violation, None, "seed {seed}");
        run.reached
    }));
    let count = |state| runs.iter().filter(|reached| reached.contains(state)).count();
    let counts = Vec::from_iter(states.iter().map(|state| (state, count(state))));
    println!("{counts:?}");
    assert!(counts.iter().all(|&(_, seeds)| seeds > 0));
}

#[test]
fn a_lying_disk_among_deaths_and_power_cuts_breaks_no_promise() {
    assert_reached(&RARE[..1], |rng| Plan {
        cells: 1,
        voters: 3,
        spares: 0,
        careful: false,
        liar: Some(rng.within(0..3)),
        faults: [NodeFault::Kill, NodeFault::Blackout, NodeFault::StallDisk]
            .map(Fault::Node)
            .into(),
        ..Plan::draw(rng)
    });
}

#[test]
fn recoveries_beside_revoked_and_replaced_machines_break_no_promise() {
    assert_reached(&RARE[1..], |rng| Plan {
        cells: 1,
        voters: 3,
        // Only a directory that has missed a revocation lets that machine's offer through.
        mishaps: match rng.chance(0.3) {
            true => vec![ReplaceMachines, LeakSecrets, RestoreDirectory, SwitchLaptops],
            false => vec![ReplaceMachines, LeakSecrets, ShowOldDisks, ShutOutWhileClosed],
        },
        faults: vec![Fault::Node(NodeFault::Blackout)],
        between_faults: ms(500),
        chaos: ms(1500),
        ..Plan::draw_harsh(rng)
    });
}
