//! The upgrade page, run command for command on meshes of the real binaries of 0.2 and 0.3.

use super::running::{assert_says, binary_of, old_kv, rehearse};
use crate::runbooks::{BALANCE, RUNBOOKS};
use crate::support::rehearsal::{LOADED, Rehearsal, assert_rehearsed, blocks};
use crate::support::{Load, Program, eventually};
use std::path::Path;
use tallyguard_mesh::LEVEL;

const PAGE: &str = "upgrading.md";

const SET_UP_0_2: &str = include_str!("release-0.2/set-up.sh");
pub(super) const SET_UP_0_3: &str = include_str!("release-0.3/set-up.sh");

fn set_up(release: &Path, commands: &str) -> (Rehearsal, Load) {
    let operator = rehearse(release, commands);
    let load = Load::start(LOADED.map(|volume| old_kv(&operator, release, volume)));
    (operator, load)
}

fn level(operator: &mut Rehearsal) -> Option<u64> {
    operator.status()["cells"][0]["view"]["level"].as_u64()
}

/// Replaces a seat's node with the one in the directory `release`, which has its manifest too.
fn replace_node(operator: &mut Rehearsal, seat: u8, release: &str) {
    operator.shell(&format!(
        "tallyguard order permit {seat}; stop node-{seat} node
        install {release}/{{tallyguard,tallyguard-node,node.manifest}} node-{seat}
        start node-{seat} node; tallyguard status --wait"
    ));
}

#[test]
fn every_heading_with_commands_is_rehearsed_here() {
    assert_rehearsed(PAGE, include_str!("rolling.rs"));
}

#[test]
fn a_loaded_mesh_of_release_0_2_is_upgraded_one_node_at_a_time_and_no_call_fails() {
    let Some(release) = binary_of("0.2") else { return };
    upgrade_under_load(&release, SET_UP_0_2, assert_a_staging_key_of_0_2_is_shut_out);
}

#[test]
fn a_loaded_mesh_of_release_0_3_is_upgraded_one_node_at_a_time_and_no_call_fails() {
    let Some(release) = binary_of("0.3") else { return };
    upgrade_under_load(&release, SET_UP_0_3, |_, _| ());
}

fn upgrade_under_load(release: &Path, commands: &str, afterwards: fn(&mut Rehearsal, &Path)) {
    let (mut operator, load) = set_up(release, commands);
    operator.shell(
        r#"cp -r host-1/account-1 snapshot
        echo '{"op": "put", "key": "later", "value": "1"}' | kv host-1 account-1"#,
    );

    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    eventually("the cell raises its level", || {
        (level(&mut operator) == Some(LEVEL.into())).then_some(())
    });
    let assert_old_programs_boot = |operator: &Rehearsal| {
        let mut old = Program::start(&mut old_kv(operator, release, "account-1")).booted();
        assert_eq!(old.get("later").unwrap(), "1");
    };
    assert_old_programs_boot(&operator);
    operator.turn_to(RUNBOOKS, "Upgrade the platforms").rest();
    operator.turn_to(RUNBOOKS, "Upgrade the relays").rest();
    assert_old_programs_boot(&operator);
    let written = load.stop_unharmed();

    assert_says(&operator.shell(&format!("sign_kv 2; {BALANCE}")), r#""value":"100""#, 1);
    afterwards(&mut operator, release);
    operator.assert_kept(&written);
    let on_snapshot = "rm -r host-1/account-1; mv snapshot host-1/account-1
        kv host-1 account-1 || echo \"exit $?\"";
    let refusal = operator.shell(on_snapshot);
    assert!(refusal.contains(r#""error":"stale""#) && refusal.ends_with("exit 5\n"), "{refusal}");
}

/// The release's own tools ask nothing about a key's mesh, so they stand for a thief's.
fn assert_a_staging_key_of_0_2_is_shut_out(operator: &mut Rehearsal, release: &Path) {
    let attack =
        |words: &str| format!("{words} --signing-key staging.key 2>&1 || echo \"exit $?\"");
    operator.shell(&format!(
        "old() {{ {release:?} \"$@\"; }}
        old machine new-root staging-root.key
        old init --mesh staging --threshold 2 --platform-root staging-root.key.pub \
          --root offline/root-1.key.pub --root offline/root-2.key.pub --root offline/root-3.key.pub
        old signer new staging.key --serial 7 --mesh staging
        for n in 1 2; do old root sign staging.key.delegation --key offline/root-$n.key --yes; done"
    ));
    let by_todays_tools = operator.shell(&attack("tallyguard order cancel-permit"));
    assert_says(&by_todays_tools, "is a key of the mesh with the fingerprint", 1);
    assert_says(&operator.shell(&attack("old order cancel-permit")), "has carried out", 1);

    let replacement = Vec::from(blocks(RUNBOOKS, "Replace the signing key")).join("\n");
    let above_every_serial = [
        ("serial 2", "serial 1000"),
        ("floor 2", "floor 1000"),
        ("FLOOR=2", "FLOOR=1000"),
        ("version 1", "version 2"),
    ];
    operator
        .shell(&above_every_serial.iter().fold(replacement, |it, (old, new)| it.replace(old, new)));
    let retire = attack("old order retire --volume account-2 --yes");
    // The old tool repeats the words of each seat that refuses.
    let refusal = operator.shell(&retire);
    assert!(
        refusal.contains("order has been retired") && refusal.ends_with("exit 1\n"),
        "{refusal}"
    );
    let launch = operator.shell(
        "old manifest program --name kv --image new/tallyguard --security-version 2 \
          --volume account-2 --out stolen --signing-key staging.key -- enclave kv
        tallyguard run kv --machine host-1 --manifest stolen/account-2.manifest \
          --disk host-1/account-2 2> /dev/null || true",
    );
    assert_says(&launch, "this platform's floor is 1000", 1);

    let outdated = operator.shell(&format!(
        "tallyguard manifest program --name kv --image {release:?} --security-version 2 \
          --volume account-2 --out outdated -- enclave kv
        tallyguard run {release:?} --machine host-1 --manifest outdated/account-2.manifest \
          --disk host-1/account-2 < /dev/null 2>&1 || true"
    ));
    assert_says(&outdated, "was built with release 0.1 or 0.2", 1);
}

#[test]
fn a_new_mesh_signs_no_program_that_could_not_check_its_nodes() {
    let Some(release) = binary_of("0.2") else { return };
    let refusal = Rehearsal::set_up().0.shell(&format!(
        "tallyguard manifest program --name kv --image {release:?} --security-version 1 \
          --volume account-1 --out manifests -- enclave kv 2>&1 || true"
    ));
    assert_says(&refusal, "was built with release 0.1 or 0.2", 1);
}

#[test]
fn a_cell_that_is_partly_upgraded_serves_boots_and_can_go_back() {
    let Some(release) = binary_of("0.2") else { return };
    upgrade_partly_and_go_back(&release, SET_UP_0_2, 2);
}

#[test]
fn a_cell_that_is_partly_upgraded_from_0_3_serves_boots_and_can_go_back() {
    let Some(release) = binary_of("0.3") else { return };
    upgrade_partly_and_go_back(&release, SET_UP_0_3, 3);
}

/// Each release must lead the other's nodes, and give its state to the other's joiners.
fn upgrade_partly_and_go_back(release: &Path, commands: &str, its_level: u64) {
    let (mut operator, load) = set_up(release, commands);
    operator.shell("mkdir earlier; cp node-1/{tallyguard,tallyguard-node,node.manifest} earlier");
    operator.turn_to(PAGE, "Upgrade the nodes").next_block();
    operator.skip_rest();
    operator.shell("mkdir today; cp new/{tallyguard,tallyguard-node} node.manifest today");

    let steps = [(1, "today"), (2, "today"), (3, "earlier"), (1, "earlier"), (2, "earlier")];
    for (step, (seat, binaries)) in steps.into_iter().enumerate() {
        replace_node(&mut operator, seat, binaries);
        let mut kv = Program::start(&mut old_kv(&operator, release, "account-1")).booted();
        assert_eq!(kv.get("step"), step.checked_sub(1).map(|last| last.to_string()));
        kv.put("step", &step.to_string());
        assert_eq!(level(&mut operator), Some(its_level));
    }
    for (volume, written) in LOADED.iter().zip(load.stop_unharmed()) {
        written.survives_in(Program::start(&mut old_kv(&operator, release, volume)));
    }
}

#[test]
fn a_node_image_that_cannot_read_the_cells_level_is_an_obstacle_to_a_restart() {
    let Some(old) = binary_of("0.3") else { return };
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
    await_with(&old.with_file_name("tallyguard-node"), "manifest".into());
    await_with(crate::support::NODE_IMAGE.as_ref(), serde_json::Value::Null);
}

#[test]
fn status_names_an_empty_seat_that_holds_the_level_back() {
    let Some(release) = binary_of("0.3") else { return };
    let mut operator = rehearse(&release, SET_UP_0_3);
    assert_says(&operator.shell("new/tallyguard status"), "hold it at level", 0);
    let said = operator.shell(
        "enrol node-9; list_seat 9 south; tallyguard order add-seat 9; new/tallyguard status",
    );
    assert_says(&said, "seats [9] have no node, and hold it at level 3", 1);
}
