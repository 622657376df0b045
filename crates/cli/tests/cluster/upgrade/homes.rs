//! Members that release 0.6 parked, whose logs do not name their directories.

use super::running::{
    assert_old_programs_kept, await_level, binary_of, install, keep_both_releases, old_load,
    recover_with, rehearse,
};
use crate::support::rehearsal::Rehearsal;
use crate::support::{Written, eventually};
use std::path::Path;
use tallyguard_node_core::LEVEL;

fn park_all(operator: &mut Rehearsal) {
    eventually("every node can park", || {
        let status = operator.status();
        status["nodes"].as_array()?.iter().all(|node| node["has_keeper"] == true).then_some(())
    });
    operator.shell("for n in 1 2 3; do stop node-$n node; done");
}

fn upgrade_all(operator: &mut Rehearsal) {
    (1..=3).for_each(|seat| install(operator, seat, "today"));
    operator.shell(
        "for n in 1 2 3; do
          tallyguard node --adopt-copy --yes --mesh node-$n/mesh --machine node-$n
          start node-$n node
        done
        tallyguard status --wait",
    );
    await_level(operator, 0, LEVEL);
}

fn parked_by(release: &Path) -> (Rehearsal, Vec<Written>) {
    let mut operator = rehearse(release, include_str!("release-0.5/set-up.sh"));
    await_level(&mut operator, 0, 6);
    keep_both_releases(&mut operator);
    let load = old_load(&operator, release);
    load.progress(20);
    let written = load.stop_unharmed();
    park_all(&mut operator);
    (operator, written)
}

#[test]
fn members_that_0_6_parked_resume_once_their_logs_are_adopted() {
    let Some(release) = binary_of("0.6") else { return };
    let (mut operator, written) = parked_by(&release);
    upgrade_all(&mut operator);
    assert_old_programs_kept(&operator, &release, &written);
}

/// Node 1 waits under a supervisor of 0.6, and is given a copy. Its old directory is `old`.
fn give_a_waiting_launch_a_copy(operator: &mut Rehearsal) {
    let list = operator.path("node-1/data/left-directories");
    operator.shell(
        "cp -a node-1/data copy
        start node-1 node
        mv node-1/data old && mv copy node-1/data",
    );
    eventually("the old disk is listed", || list.exists().then_some(()));
    operator.shell("stop node-1 node");
}

fn adopt_once_it_is_refused(operator: &mut Rehearsal) {
    operator.shell("start node-1 node; start node-2 node");
    await_refusal(operator);
    operator.shell(
        "rm -r old
        tallyguard node --adopt-copy --yes --mesh node-1/mesh --machine node-1",
    );
}

fn await_refusal(operator: &mut Rehearsal) {
    eventually("it refuses the copy", || {
        operator.status()["nodes"][0]["note"].to_string().contains("--adopt-copy").then_some(())
    });
}

#[test]
fn a_copy_that_0_6_knew_of_must_be_adopted_after_the_upgrade() {
    let Some(release) = binary_of("0.6") else { return };
    let (mut operator, written) = parked_by(&release);
    give_a_waiting_launch_a_copy(&mut operator);
    install(&mut operator, 1, "today");
    adopt_once_it_is_refused(&mut operator);
    assert_old_programs_kept(&operator, &release, &written);
}

#[test]
fn under_a_supervisor_of_0_6_a_node_waits_for_its_copy_to_be_adopted_and_can_change_disks() {
    let Some(release) = binary_of("0.6") else { return };
    let (mut operator, written) = parked_by(&release);
    operator.shell("install today/{tallyguard-node,node.manifest} node-1");
    give_a_waiting_launch_a_copy(&mut operator);
    adopt_once_it_is_refused(&mut operator);
    assert_old_programs_kept(&operator, &release, &written);

    let load = old_load(&operator, &release);
    operator.shell("mv node-1/data old && mkdir node-1/data");
    load.progress(50);
    assert_old_programs_kept(&operator, &release, &load.stop_unharmed());
}

const REPLACE_WITH_A_COPY: &str = "mv node-1/data old; cp -a old node-1/data";

#[test]
fn a_copy_of_a_log_of_0_6_acks_nothing_so_a_recovery_from_the_original_loses_nothing() {
    let Some(release) = binary_of("0.6") else { return };
    let (mut operator, written) = parked_by(&release);
    operator.shell(REPLACE_WITH_A_COPY);
    (1..=3).for_each(|seat| install(&mut operator, seat, "today"));
    operator.shell(
        "tallyguard node --adopt-copy --yes --mesh node-2/mesh --machine node-2
        start node-1 node; start node-2 node",
    );
    await_refusal(&mut operator);
    assert_eq!(operator.status()["cells"][0]["open"], false);

    operator.shell(
        "for n in 1 2 3; do stop node-$n node; stop node-$n keeper; done
        mv node-1/data copy; mv old node-1/data",
    );
    recover_with(&mut operator, "main", &[1, 3], "tallyguard recover plan --without 2");
    assert_old_programs_kept(&operator, &release, &written);
}

#[test]
fn a_copy_that_is_made_after_the_upgrade_must_be_adopted_and_loses_nothing() {
    let Some(release) = binary_of("0.6") else { return };
    let (mut operator, written) = parked_by(&release);
    upgrade_all(&mut operator);
    park_all(&mut operator);
    operator.shell(REPLACE_WITH_A_COPY);
    adopt_once_it_is_refused(&mut operator);
    assert_old_programs_kept(&operator, &release, &written);
}
