//! The upgrade page, run command for command on a mesh of release 0.2's real binaries.

use super::running::{assert_says, binary_of, old_kv, rehearse};
use crate::support::rehearsal::{LOADED, Rehearsal, sections};
use crate::support::{Load, Program, eventually};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

const PAGE: &str = "upgrading.md";

static RELEASE: LazyLock<Option<PathBuf>> = LazyLock::new(|| binary_of("0.2"));

fn set_up(release: &Path) -> (Rehearsal, Load) {
    let operator = rehearse(release, include_str!("release-0.2/set-up.sh"));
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
    for (heading, _) in sections(PAGE) {
        assert!(include_str!("from_0_2.rs").contains(&format!("{heading:?}")), "{heading}");
    }
}

#[test]
fn a_loaded_mesh_of_release_0_2_is_upgraded_one_node_at_a_time_and_no_call_fails() {
    let Some(release) = RELEASE.as_deref() else { return };
    let (mut operator, load) = set_up(release);
    operator.shell(
        r#"cp -r host-1/account-1 snapshot
        echo '{"op": "put", "key": "later", "value": "1"}' | kv host-1 account-1"#,
    );

    operator.turn_to(PAGE, "Upgrade the nodes").rest();
    eventually("the cell raises its level", || (level(&mut operator) == Some(3)).then_some(()));
    let assert_old_programs_boot = |operator: &Rehearsal| {
        let mut old = Program::start(&mut old_kv(operator, release, "account-1")).booted();
        assert_eq!(old.get("later").unwrap(), "1");
    };
    assert_old_programs_boot(&operator);
    operator.turn_to(PAGE, "Upgrade the relays and platforms").rest();
    assert_old_programs_boot(&operator);
    let written = load.stop_unharmed();

    assert_says(&operator.turn_to(PAGE, "Rebuild the programs").rest(), r#""value":"100""#, 1);
    operator.assert_kept(&written);
    let on_snapshot = "rm -r host-1/account-1; mv snapshot host-1/account-1
        kv host-1 account-1 || echo \"exit $?\"";
    let refusal = operator.shell(on_snapshot);
    assert!(refusal.contains(r#""error":"stale""#) && refusal.ends_with("exit 5\n"), "{refusal}");
}

/// Each release must lead the other's nodes, and give its state to the other's joiners.
#[test]
fn a_cell_that_is_partly_upgraded_serves_boots_and_can_go_back() {
    let Some(release) = RELEASE.as_deref() else { return };
    let (mut operator, load) = set_up(release);
    operator.shell("mkdir 0.2; cp node-1/{tallyguard,tallyguard-node,node.manifest} 0.2");
    operator.turn_to(PAGE, "Upgrade the nodes").next_block();
    operator.skip_rest();
    operator.shell("mkdir today; cp new/{tallyguard,tallyguard-node} node.manifest today");

    let steps = [(1, "today"), (2, "today"), (3, "0.2"), (1, "0.2"), (2, "0.2")];
    for (step, (seat, binaries)) in steps.into_iter().enumerate() {
        replace_node(&mut operator, seat, binaries);
        let mut kv = Program::start(&mut old_kv(&operator, release, "account-1")).booted();
        assert_eq!(kv.get("step"), step.checked_sub(1).map(|last| last.to_string()));
        kv.put("step", &step.to_string());
        assert_eq!(level(&mut operator), Some(2));
    }
    for (volume, written) in LOADED.iter().zip(load.stop_unharmed()) {
        written.survives_in(Program::start(&mut old_kv(&operator, release, volume)));
    }
}
