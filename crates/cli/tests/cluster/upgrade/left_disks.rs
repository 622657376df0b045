//! Nodes of 0.4 that acked beside logs which they could not delete, with only a record to say so.

use super::running::{
    SET_UP, assert_old_programs_kept, assert_says, await_level, binary_of, install,
    keep_both_releases, old_load, recover, rehearse, replace_node,
};
use crate::support::Load;
use crate::support::rehearsal::Rehearsal;
use std::path::Path;
use tallyguard_node_core::LEVEL;

/// Each node's `data` is a new directory, and its `left` has a whole log that lacks acked writes.
fn with_left_disks(release: &Path) -> (Rehearsal, Load) {
    let mut operator = rehearse(release, SET_UP);
    let load = old_load(&operator, release);
    load.progress(20);
    operator.shell(
        r#"for n in 1 2 3; do
          mv node-$n/{data,left}; chmod 555 node-$n/left; mkdir node-$n/data
          until grep -q 'cannot delete the old log' node-$n/node.log; do sleep 0.1; done
          chmod 755 node-$n/left
        done
        tallyguard status --wait
        swap_disks() { for n in "$@"; do mv node-$n/{data,aside}; mv node-$n/{left,data}; mv node-$n/{aside,left}; done; }"#,
    );
    load.progress(20);
    keep_both_releases(&mut operator);
    (operator, load)
}

const STOP: &str = "for n in 1 2 3; do stop node-$n node; done";

#[test]
fn the_disks_that_release_0_4_recorded_as_left_make_no_plan() {
    let Some(release) = binary_of("0.4") else { return };
    let (mut operator, load) = with_left_disks(&release);
    let written = load.kill();
    operator.shell(STOP);
    (1..=3).for_each(|seat| install(&mut operator, seat, "today"));
    let refusal = operator.shell(
        "swap_disks 1 2 3; for n in 1 2 3; do start node-$n node --start recover; done
        ! tallyguard recover plan 2>&1",
    );
    assert_says(&refusal, "the logs on seats [1, 2, 3] are damaged or old copies", 1);

    // Only the records show it.
    operator.shell(&format!(
        "{STOP}; for n in 1 2 3; do mv node-$n/{{.data.disks.json,record}}; start node-$n node --start recover; done
        tallyguard recover plan --dry-run
        {STOP}; for n in 1 2 3; do mv node-$n/{{record,.data.disks.json}}; done; swap_disks 1 2 3"
    ));
    recover(&mut operator, "main", &[1, 2, 3]);
    assert_old_programs_kept(&operator, &release, &written);
}

#[test]
fn an_upgraded_cell_can_go_back_to_those_disks_and_be_recovered_from_them() {
    let Some(release) = binary_of("0.4") else { return };
    let (mut operator, load) = with_left_disks(&release);
    (1..=3).for_each(|seat| replace_node(&mut operator, seat, "today"));
    await_level(&mut operator, 0, LEVEL);
    operator.shell(
        "swap_disks 1 2 3
        while compgen -G 'node-?/left/*.checkpoint'; do sleep 0.1; done
        tallyguard status --wait",
    );
    load.progress(20);
    let written = load.kill();
    operator.shell(STOP);
    recover(&mut operator, "main", &[1, 2, 3]);
    assert_old_programs_kept(&operator, &release, &written);
}
