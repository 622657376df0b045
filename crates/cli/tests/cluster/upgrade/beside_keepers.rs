//! The upgrade of a cell of release 0.6's real binaries, whose keepers run on meanwhile.

use super::running::{
    PAGE, assert_old_programs_kept, await_level, binary_of, keep_both_releases, level, old_load,
    rehearse, replace_node,
};
use crate::runbooks::RUNBOOKS;
use crate::support::eventually;
use crate::support::rehearsal::Rehearsal;
use tallyguard_node_core::LEVEL;

/// Release 0.6 has the same commands.
const SET_UP: &str = include_str!("release-0.5/set-up.sh");

fn park_and_resume(operator: &mut Rehearsal) {
    eventually("every node can park", || {
        let status = operator.status();
        let all_can = status["nodes"].as_array()?.iter().all(|node| node["has_keeper"] == true);
        (all_can && status["healthy"] == true).then_some(())
    });
    operator.shell(
        "for n in 1 2 3; do stop node-$n node; done
        for n in 1 2 3; do start node-$n node; done
        tallyguard status --wait",
    );
}

#[test]
fn a_loaded_cell_of_0_6_is_upgraded_one_node_at_a_time_with_no_failed_call() {
    let Some(release) = binary_of("0.6") else { return };
    let mut operator = rehearse(&release, SET_UP);
    let load = old_load(&operator, &release);
    await_level(&mut operator, 0, 6);
    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    for heading in ["Upgrade the nodes", "Upgrade the platforms", "Upgrade the relays"] {
        operator.turn_to(RUNBOOKS, heading).rest();
    }
    await_level(&mut operator, 0, LEVEL);
    assert_old_programs_kept(&operator, &release, &load.stop_unharmed());
}

#[test]
fn a_rebuilt_program_takes_over_its_volumes_in_a_cell_of_0_6() {
    let Some(release) = binary_of("0.6") else { return };
    let mut operator = rehearse(&release, SET_UP);
    let load = old_load(&operator, &release);
    load.progress(20);
    let written = load.stop_unharmed();
    operator.shell(
        "new/tallyguard manifest program --name kv --image new/tallyguard --security-version 2 \
           --volumes volumes.txt --out manifests -- enclave kv",
    );
    operator.assert_kept(&written);
    let load = operator.load();
    load.progress(20);
    operator.assert_kept(&load.stop_unharmed());
}

#[test]
fn a_cell_resumes_from_keepers_of_0_6_at_each_stage_of_its_upgrade() {
    let Some(release) = binary_of("0.6") else { return };
    let mut operator = rehearse(&release, SET_UP);
    await_level(&mut operator, 0, 6);
    keep_both_releases(&mut operator);
    for (seat, its_level) in [(1, 6), (2, 6), (3, LEVEL)] {
        let load = old_load(&operator, &release);
        replace_node(&mut operator, seat, "today");
        await_level(&mut operator, 0, its_level);
        load.progress(50);
        let written = load.stop_unharmed();
        park_and_resume(&mut operator);
        assert_eq!(level(&mut operator, 0), Some(its_level));
        assert_old_programs_kept(&operator, &release, &written);
    }
}
