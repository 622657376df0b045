//! The upgrade page, run command for command on a cell of release 0.6's real binaries.

use super::running::{
    PAGE, SET_UP, assert_old_programs_kept, assert_says, await_level, binary_of, install,
    keep_both_releases, level, old_kv, old_load, recover, rehearse, replace_node,
};
use crate::runbooks::{BALANCE, RUNBOOKS};
use crate::support::rehearsal::{Rehearsal, assert_rehearsed};
use crate::support::{Program, eventually};
use std::path::Path;
use tallyguard_node_core::LEVEL;

#[test]
fn every_heading_with_commands_is_rehearsed_here() {
    assert_rehearsed(
        PAGE,
        concat!(include_str!("rolling.rs"), include_str!("two_cells.rs"), include_str!("hosts.rs")),
    );
}

#[test]
fn a_loaded_cell_of_0_6_is_upgraded_one_node_at_a_time_with_no_failed_call_and_then_recovered() {
    let Some(release) = binary_of("0.6") else { return };
    let mut operator = rehearse(&release, SET_UP);
    let load = old_load(&operator, &release);
    operator.shell(
        r#"cp -r host-1/account-1 snapshot
        echo '{"op": "put", "key": "later", "value": "1"}' | kv host-1 account-1"#,
    );
    assert_eq!(level(&mut operator, 0), Some(6));

    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    operator.turn_to(RUNBOOKS, "Upgrade the nodes").rest();
    await_level(&mut operator, 0, LEVEL);
    let assert_old_programs_boot = |operator: &Rehearsal| {
        let mut old = Program::start(&mut old_kv(operator, &release, "account-1")).booted();
        assert_eq!(old.get("later").unwrap(), "1");
    };
    assert_old_programs_boot(&operator);
    operator.turn_to(RUNBOOKS, "Upgrade the platforms").rest();
    operator.turn_to(RUNBOOKS, "Upgrade the relays").rest();
    assert_old_programs_boot(&operator);
    assert_old_programs_kept(&operator, &release, &load.stop_unharmed());

    let load = old_load(&operator, &release);
    load.progress(50);
    operator.shell("for n in 1 2 3; do stop node-$n node; done");
    let written = load.kill();
    recover(&mut operator, "main", &[1, 2, 3]);
    assert_eq!(level(&mut operator, 0), Some(LEVEL));
    assert_old_programs_boot(&operator);

    assert_says(&operator.shell(&format!("sign_kv 2; {BALANCE}")), r#""value":"100""#, 1);
    operator.assert_kept(&written);
    let on_snapshot = "rm -r host-1/account-1; mv snapshot host-1/account-1
        kv host-1 account-1 || echo \"exit $?\"";
    let refusal = operator.shell(on_snapshot);
    assert!(refusal.contains(r#""error":"stale""#) && refusal.ends_with("exit 5\n"), "{refusal}");
}

/// Each release must lead the other's nodes, and give its state to the other's joiners.
#[test]
fn a_cell_that_is_partly_upgraded_serves_boots_and_can_go_back() {
    let Some(release) = binary_of("0.6") else { return };
    let mut operator = rehearse(&release, SET_UP);
    let load = old_load(&operator, &release);
    keep_both_releases(&mut operator);

    let steps = [(1, "today"), (2, "today"), (3, "earlier"), (1, "earlier"), (2, "earlier")];
    for (step, (seat, binaries)) in steps.into_iter().enumerate() {
        replace_node(&mut operator, seat, binaries);
        let mut kv = Program::start(&mut old_kv(&operator, &release, "account-1")).booted();
        assert_eq!(kv.get("step"), step.checked_sub(1).map(|last| last.to_string()));
        kv.put("step", &step.to_string());
        assert_eq!(level(&mut operator, 0), Some(6));
    }
    assert_old_programs_kept(&operator, &release, &load.stop_unharmed());
}

/// Each release must read the logs that the other has written at level 6.
#[test]
fn a_cell_that_stops_halfway_through_its_upgrade_is_recovered_by_either_release() {
    let Some(release) = binary_of("0.6") else { return };
    for (binaries, its_level) in [("earlier", 6), ("today", LEVEL)] {
        let mut operator = rehearse(&release, SET_UP);
        let load = old_load(&operator, &release);
        keep_both_releases(&mut operator);
        [1, 2].into_iter().for_each(|seat| replace_node(&mut operator, seat, "today"));
        load.progress(50);
        operator.shell("for n in 1 2 3; do stop node-$n node; done");
        let written = load.kill();

        (1..=3).for_each(|seat| install(&mut operator, seat, binaries));
        operator.shell(&format!("PATH=$PWD/{binaries}:$PATH"));
        recover(&mut operator, "main", &[1, 2, 3]);
        await_level(&mut operator, 0, its_level);
        assert_old_programs_kept(&operator, &release, &written);
    }
}

#[test]
fn once_the_level_has_risen_a_node_of_0_6_is_an_obstacle_to_a_restart_and_is_not_admitted() {
    let Some(old) = binary_of("0.6") else { return };
    let (mut operator, _) = Rehearsal::set_up();
    let mut await_with = |image: &Path, obstacle: serde_json::Value| {
        operator.shell(&format!(
            "rm node-1/tallyguard-node; {{ cat {image:?}; echo 2; }} > node-1/tallyguard-node
            tallyguard manifest node --image node-1/tallyguard-node --security-version 1 --out node-1/node.manifest
            sleep 2"
        ));
        eventually("the node says", || {
            (operator.status()["nodes"][0]["restart_obstacle"] == obstacle).then_some(())
        });
    };
    let old = old.with_file_name("tallyguard-node");
    await_with(&old, "manifest".into());
    await_with(crate::support::NODE_IMAGE.as_ref(), serde_json::Value::Null);
    await_with(&old, "manifest".into());

    operator.shell("stop node-1 node; start node-1 node");
    eventually("it is turned away", || {
        operator.shell("tallyguard status").contains("too old for the cell").then_some(())
    });
    assert_says(&operator.shell(BALANCE), r#""value":"100""#, 1);
}

#[test]
fn status_names_an_empty_seat_that_holds_the_level_back() {
    let Some(release) = binary_of("0.6") else { return };
    let mut operator = rehearse(&release, SET_UP);
    assert_says(&operator.shell("new/tallyguard status"), "hold it at level", 0);
    let said = operator.shell(
        "enrol node-9; list_seat 9 south; tallyguard order add-seat 9; new/tallyguard status",
    );
    assert_says(&said, "seats [9] have no node, and hold it at level 6", 1);
}
