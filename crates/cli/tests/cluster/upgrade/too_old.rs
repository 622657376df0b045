//! A cell of release 0.4's real binaries that is still at level 3.

use super::running::{
    SET_UP, assert_says, await_level, binary_of, install, keep_both_releases, level, old_load,
    recover_with, rehearse, replace_node, upgrade_the_hosts_platform,
};
use crate::support::eventually;
use crate::support::rehearsal::Rehearsal;
use std::path::Path;
use tallyguard_node_core::LEVEL;

const WHY: &str = "the cell is below level 4, so this release stays out of it; run release 0.4";

/// Release 0.4 founds a cell at level 3. One of these founders stops before it can say that it reads
/// more, so the spare takes its vote, and its empty seat holds the level.
fn set_up(release: &Path) -> Rehearsal {
    let commands = SET_UP
        .replace("node-1 node-2 node-3", "node-1 node-2 node-3 node-4")
        .replace("list_seat 3 north", "list_seat 3 north; list_seat 4 north")
        .replace("tallyguard cell install", "stop node-3 node; tallyguard cell install");
    let mut operator = rehearse(release, &commands);
    eventually("the spare votes", || {
        (operator.status()["nodes"][3]["state"] == "voter").then_some(())
    });
    assert_eq!(level(&mut operator, 0), Some(3));
    keep_both_releases(&mut operator);
    operator
}

#[test]
fn the_tools_and_a_new_node_refuse_it_and_it_serves_on_until_it_can_be_upgraded() {
    let Some(release) = binary_of("0.4") else { return };
    let mut operator = set_up(&release);
    let load = old_load(&operator, &release);
    for words in ["order permit 1", "order withdraw", "order list", "events"] {
        let said = operator.shell(&format!("tallyguard {words} 2>&1 || echo exit $?"));
        assert!(said.contains(WHY) && said.ends_with("exit 2\n"), "{words}: {said}");
    }
    assert_eq!(operator.status()["cells"][0]["view"]["next_order"], 1);
    assert_says(&operator.shell("tallyguard status"), WHY, 1);

    // On a voter's seat, and on the one that holds the level back.
    for seat in [1, 3] {
        operator.shell(&format!("stop node-{seat} node"));
        install(&mut operator, seat, "today");
        operator.shell(&format!("start node-{seat} node"));
        let says_why = |operator: &mut Rehearsal| {
            let log = std::fs::read_to_string(operator.path(&format!("node-{seat}/node.log")));
            let note = operator.status()["nodes"][usize::from(seat) - 1]["note"].to_string();
            note.contains("too new for the cell") && log.unwrap().contains(WHY)
        };
        eventually("the node says why", || says_why(&mut operator).then_some(()));
        load.progress(200);
        assert!(says_why(&mut operator));
        assert_eq!(level(&mut operator, 0), Some(3));

        operator.shell(&format!("stop node-{seat} node"));
        install(&mut operator, seat, "earlier");
        operator.shell(&format!("start node-{seat} node; tallyguard status --wait"));
    }

    await_level(&mut operator, 0, 4);
    (1..=4).for_each(|seat| replace_node(&mut operator, seat, "today"));
    await_level(&mut operator, 0, LEVEL);
    let written = load.stop_unharmed();
    upgrade_the_hosts_platform(&mut operator);
    operator.shell("sign_kv 1");
    operator.assert_kept(&written);
}

#[test]
fn a_recovery_takes_its_logs_and_raises_its_level() {
    let Some(release) = binary_of("0.4") else { return };
    let mut operator = set_up(&release);
    let load = old_load(&operator, &release);
    load.progress(50);
    operator.shell("for n in 1 2 4; do stop node-$n node; done");
    let written = load.kill();

    (1..=4).for_each(|seat| install(&mut operator, seat, "today"));
    // Below level 4, a log that was stopped before its last trailer may be one of 0.3.
    let plan = r#"if ! said=$(tallyguard recover plan 2>&1); then
          [[ $said == *"though no damage was found"* ]] || { echo "$said" >&2; false; }
          tallyguard recover plan --accept-damage
        fi"#;
    recover_with(&mut operator, "main", &[1, 2, 3, 4], plan);
    await_level(&mut operator, 0, LEVEL);
    upgrade_the_hosts_platform(&mut operator);
    operator.shell("sign_kv 1");
    operator.assert_kept(&written);
}
