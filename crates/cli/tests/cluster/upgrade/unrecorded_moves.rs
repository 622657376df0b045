//! A node of 0.3 cannot delete its old log, so only the record can keep that out of a recovery.

use super::rolling::SET_UP_0_3;
use super::running::{binary_of, rehearse};
use crate::support::eventually;
use crate::support::rehearsal::Rehearsal;
use std::fs;
use std::path::Path;

/// Seat 1 has today's supervisor, which can keep no record.
fn set_up(release: &Path) -> Rehearsal {
    let mut operator = rehearse(release, SET_UP_0_3);
    operator.shell(
        "stop node-1 node; install new/tallyguard node-1; mkdir node-1/.data.disks.json
        start node-1 node",
    );
    eventually("it has its vote again", || {
        (operator.status()["nodes"][0]["state"] == "voter").then_some(())
    });
    operator
}

fn has(operator: &Rehearsal, dir: &str, kind: &str) -> bool {
    let files = fs::read_dir(operator.path("node-1").join(dir)).unwrap();
    files.map(|file| file.unwrap().path()).any(|file| file.extension().is_some_and(|it| it == kind))
}

/// Puts the directory `new` in place of `old`, and returns whether the node logs writes there.
fn is_moved(operator: &mut Rehearsal) -> bool {
    operator.shell("mv node-1/{data,old}; mkdir -p node-1/new; ln -s new node-1/data");
    eventually("it is moved, or held back again and again", || {
        let said = fs::read_to_string(operator.path("node-1/node.log")).unwrap();
        let is_held = said.matches("is not given its new data directory").count() > 1;
        let is_moved = has(operator, "new", "log");
        (is_held || is_moved).then_some(is_moved)
    })
}

/// Holds a move back, runs `remedy`, and waits for a file of that `kind` in the new directory.
fn assert_moves_only_after(remedy: &str, kind: &str) {
    let Some(release) = binary_of("0.3") else { return };
    let mut operator = set_up(&release);
    assert!(!is_moved(&mut operator), "if the link goes back, its old log passes for its last");
    assert!(!has(&operator, "new", "checkpoint"));
    operator.shell(remedy);
    eventually("it writes there", || has(&operator, "new", kind).then_some(()));
}

#[test]
fn a_node_of_0_3_takes_no_write_beside_its_old_log_until_its_move_is_recorded() {
    assert_moves_only_after("rmdir node-1/.data.disks.json", "log");
}

#[test]
fn a_node_of_0_3_moves_with_no_record_once_its_old_directory_is_deleted() {
    assert_moves_only_after("rm -r node-1/old", "log");
}

#[test]
fn a_node_of_0_3_that_is_held_back_saves_its_memory_in_a_halt() {
    let halt = "tallyguard recover draft-halt halt.json; roots_sign halt.json
        tallyguard recover halt halt.json --timeout 60 || true";
    assert_moves_only_after(halt, "checkpoint");
}

/// Each disk has a record of its own, and only the old one's can be written.
#[test]
fn a_move_that_was_held_back_leaves_no_record_against_the_nodes_only_log() {
    let Some(release) = binary_of("0.3") else { return };
    let mut operator = rehearse(&release, SET_UP_0_3);
    operator.shell(
        "stop node-1 node; install new/tallyguard node-1
        mkdir -p node-1/{old,new/data,new/.data.disks.json}; mv node-1/data node-1/old
        ln -s old node-1/disk; start node-1 node --data-dir node-1/disk/data",
    );
    eventually("its use of the old disk is on record", || {
        operator.path("node-1/old/.data.disks.json").exists().then_some(())
    });
    operator.shell("ln -sfn new node-1/disk");
    eventually("it is held back", || {
        let said = fs::read_to_string(operator.path("node-1/node.log")).unwrap();
        said.contains("is not given its new data directory").then_some(())
    });
    operator.shell(
        "stop node-1 node; ln -sfn old node-1/disk
        start node-1 node --data-dir node-1/disk/data --start recover",
    );
}

/// Expected to fail, but `should_panic` could not be skipped. To hold the node back would leave
/// the stale copy at the path.
#[test]
fn known_issue_a_node_of_0_3_that_moves_to_a_copy_takes_no_write_beside_its_old_log() {
    let Some(release) = binary_of("0.3") else { return };
    let mut operator = set_up(&release);
    operator.shell(
        "mkdir node-1/new; until cp node-1/data/*.checkpoint node-1/new; do sleep 0.1; done",
    );
    let is_left = is_moved(&mut operator) && has(&operator, "old", "checkpoint");
    assert!(is_left, "the issue is fixed, so invert this and make it a plain test");
}
