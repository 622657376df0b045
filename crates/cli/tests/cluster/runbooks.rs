//! The operator's pages, run command for command. Programs write throughout, and no write may fail.

use crate::support::rehearsal::{Rehearsal, assert_rehearsed, blocks};
use crate::support::{Signal, descendants, eventually, signal};
use serde_json::Value;

pub const RUNBOOKS: &str = "runbooks.md";
pub const VOLUMES: &str = "volumes.md";
pub const CELLS: &str = "cells.md";
const RECOVERY: &str = "recovery.md";
const CHECKLIST: &str = "recovery-checklist.md";
pub const BALANCE: &str = r#"echo '{"op": "get", "key": "balance"}' | kv host-1 account-1"#;
pub const BOOT: &str = r#"kv host-1 account-1 || echo "refused with exit code $?""#;

pub fn under_load(steps: impl FnOnce(&mut Rehearsal)) {
    with_load(Rehearsal::set_up().0, steps);
}

/// For the runbooks that depend on the manual's layout.
fn on_six_seats(steps: impl FnOnce(&mut Rehearsal)) {
    with_load(six_seats().0, steps);
}

/// The set-up page waits only for the voters.
fn six_seats() -> (Rehearsal, String) {
    let (mut operator, printed) = Rehearsal::set_up_six_seats();
    await_the_margin(&mut operator);
    (operator, printed)
}

fn await_the_margin(operator: &mut Rehearsal) -> Value {
    status_when(operator, "a voter could fail after a zone", |status| {
        status["healthy"] == true && status["cells"][0]["failures_tolerated_after_zone"] == 1
    })
}

#[track_caller]
fn status_when(operator: &mut Rehearsal, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
    eventually(what, || {
        let printed = operator.shell("tallyguard status --json || true");
        Some(serde_json::from_str(&printed).unwrap()).filter(&holds)
    })
}

fn with_load(mut operator: Rehearsal, steps: impl FnOnce(&mut Rehearsal)) {
    let load = operator.load();
    steps(&mut operator);
    operator.assert_kept(&load.stop_unharmed());
}

fn of_nodes(status: &Value, field: &str) -> Vec<Value> {
    status["nodes"].as_array().unwrap().iter().map(|node| node[field].clone()).collect()
}

#[track_caller]
pub fn assert_says(printed: &str, words: &[&str]) {
    assert!(words.iter().all(|words| printed.contains(words)), "{words:?} in:\n{printed}");
}

#[test]
fn every_heading_with_commands_is_rehearsed_here() {
    for page in [RUNBOOKS, VOLUMES, CELLS, RECOVERY, CHECKLIST] {
        assert_rehearsed(page, include_str!("runbooks.rs"));
    }
}

#[test]
fn set_up_ends_with_a_program_that_keeps_its_state() {
    let (mut operator, printed) = six_seats();
    assert_says(&printed, &["signed 1000 manifests", r#""value":"100""#, "is live in cell main"]);
    status_when(&mut operator, "one seat is a spare", |status| {
        let count = |state| of_nodes(status, "state").iter().filter(|&it| it == state).count();
        (count("voter"), count("spare")) == (5, 1)
    });
}

#[test]
fn the_manuals_cell_outlives_a_zone_and_a_later_loss() {
    on_six_seats(|operator| {
        operator.shell("lose() { stop node-$1 keeper; stop node-$1 node; }; lose 1; lose 4");
        status_when(operator, "the spare votes", |status| status["failures_tolerated"] == 1);
        operator.shell("lose 2");
        assert_says(&operator.shell(BALANCE), &[r#""value":"100""#]);
    });
}

#[test]
fn a_node_stops_with_a_permit() {
    under_load(|operator| {
        let before = of_nodes(&operator.status(), "member");
        operator.turn_to(RUNBOOKS, "Stop a node").rest();
        let status = operator.status();
        let after = of_nodes(&status, "member");
        assert!(before[0] != after[0] && before[1..] == after[1..]);
        assert_eq!(status["cells"][0]["view"]["permit"], Value::Null);
    });
}

#[test]
fn seats_are_added_taken_over_and_removed() {
    under_load(|operator| {
        operator.add_spare(4, "north");
        operator.shell("stop node-3 node; tallyguard status --wait; start node-3 node");
        assert_eq!(operator.status()["nodes"][3]["state"], "voter");

        operator.add_spare(5, "east");
        operator.turn_to(RUNBOOKS, "Replace a seat").rest();
        assert_eq!(
            of_nodes(&operator.status(), "state"),
            ["down", "voter", "spare", "voter", "voter"]
        );

        operator.add_spare(6, "west");
        operator.shell("tallyguard order voters 5; tallyguard status --wait");
        assert_eq!(operator.status()["failures_tolerated"], 2);
    });
}

#[test]
fn the_manuals_cell_grows_to_seven_voters() {
    on_six_seats(|operator| {
        operator.turn_to(RUNBOOKS, "Enrol a machine").rest();
        operator.turn_to(RUNBOOKS, "Add a spare").rest();
        operator.turn_to(RUNBOOKS, "Change the number of voters").rest();
        status_when(operator, "three voters may fail", |status| status["failures_tolerated"] == 3);
    });
}

#[test]
fn nodes_are_upgraded_and_the_old_release_is_shut_out() {
    under_load(|operator| {
        operator.shell("cp node.manifest old.manifest");
        operator.fetch_new_release().turn_to(RUNBOOKS, "Upgrade the nodes").rest();
        assert_eq!(of_nodes(&operator.status(), "security_version"), [2; 3]);

        let downgrade = "tallyguard order permit 3; stop node-3 node
            start node-3 node --manifest old.manifest --image host-1/tallyguard-node
            until tallyguard status | grep 'is below the node floor'; do sleep 0.1; done
            tallyguard status --wait --timeout 2 || echo \"exit $?\"";
        assert_says(&operator.shell(downgrade), &["exit 3"]);
    });
}

#[test]
fn the_manuals_cell_is_upgraded_with_its_spare_and_keepers() {
    on_six_seats(|operator| {
        operator.fetch_new_release().turn_to(RUNBOOKS, "Upgrade the nodes").rest();
        status_when(operator, "every node is new, and can park", |status| {
            of_nodes(status, "security_version") == [2; 6]
                && of_nodes(status, "has_keeper") == [true; 6]
        });
        operator.turn_to(RUNBOOKS, "Upgrade the platforms").rest();
        await_the_margin(operator);
    });
}

#[test]
fn platforms_and_relays_are_upgraded_and_no_node_or_program_restarts() {
    under_load(|operator| {
        let before = of_nodes(&operator.status(), "member");
        operator.fetch_new_release().turn_to(RUNBOOKS, "Upgrade the platforms").rest();
        operator.shell("cmp new/tallyguard-platform host-1/tallyguard-platform");
        operator.turn_to(RUNBOOKS, "Upgrade the relays").rest();
        assert_eq!(of_nodes(&operator.status(), "member"), before);
        operator.turn_to(RUNBOOKS, "Stop a node").rest();
    });
}

#[test]
fn a_program_is_upgraded_rolled_back_and_floored() {
    let (mut operator, _) = Rehearsal::set_up();
    let load = operator.load();
    operator.fetch_new_release().turn_to(RUNBOOKS, "Upgrade a program, and roll it back");
    assert_says(&operator.next_block(), &[r#""ok":true"#]);
    let printed = operator.shell(
        r#"echo '{"op": "put", "key": "release", "value": "2"}' | tallyguard run host-1/programs/account-1/image \
          --machine host-1 --mesh host-1/mesh --manifest manifests-2/account-1.manifest \
          --disk host-1/account-1
        echo '{"op": "get", "key": "release"}' | kv host-1 account-1
        cp -r manifests manifests-1"#,
    );
    assert_says(&printed, &[r#""value":"2""#]);
    operator.next_block();
    operator.shell("kv host-1 account-1");
    operator.assert_kept(&load.stop_unharmed());

    let upgraded = operator.load();
    operator.next_block();
    let printed = operator.shell(
        "tallyguard run kv --machine host-1 --mesh host-1/mesh --disk host-1/account-2 \
          --manifest manifests-1/account-2.manifest || echo \"exit $?\"",
    );
    assert_says(&printed, &["version_too_low", "exit 5"]);
    operator.assert_kept(&upgraded.stop_unharmed());
}

#[test]
fn the_signing_key_is_replaced() {
    let (mut operator, _) = Rehearsal::set_up();
    let load = operator.load();
    operator.shell("cp -r manifests old");
    operator.turn_to(RUNBOOKS, "Replace the signing key").next_block();
    operator.assert_kept(&load.stop_unharmed());

    let restarted = operator.load();
    operator.rest();
    let by_old_key =
        "tallyguard order cancel-permit --signing-key signing-1.key || echo \"exit $?\"";
    assert_says(&operator.shell(by_old_key), &["exit 1"]);
    operator.assert_kept(&restarted.stop_unharmed());
    let boot_old = "cp old/* manifests; kv host-1 account-1 || echo \"exit $?\"";
    assert_says(&operator.shell(boot_old), &["this platform's floor is 2", "exit 5"]);

    // The cell refuses it too, on a platform that has no floor.
    operator.shell("stop host-1 platform; start host-1 platform");
    let printed = operator.shell(boot_old);
    assert_says(&printed, &["not_attested", "exit 5"]);
    assert!(!printed.contains("this platform's floor"), "{printed}");
    operator.shell("sign_kv 1; kv host-1 account-1");
}

#[test]
fn a_withdrawal_voids_an_order_that_was_signed_for_its_number() {
    under_load(|operator| {
        operator.shell("tallyguard order retire --volume account-2 --yes --sequence 1 --out kept");
        assert_says(&operator.turn_to(RUNBOOKS, "Withdraw an order").rest(), &["withdraw", "done"]);
        assert_says(
            &operator.shell("tallyguard order submit kept 2>&1 || true"),
            &["out of sequence"],
        );
    });
}

#[test]
fn an_order_signed_offline_works_once() {
    under_load(|operator| {
        operator.turn_to(RUNBOOKS, "Sign an order offline").rest();
        assert_eq!(operator.status()["cells"][0]["view"]["permit"], 1);
        let replay =
            "tallyguard order cancel-permit; tallyguard order submit permit.order 2>&1 || true";
        assert_says(&operator.shell(replay), &["that permit has already ended"]);
        assert_eq!(operator.status()["cells"][0]["view"]["permit"], Value::Null);
    });
}

#[test]
fn a_program_changes_hosts() {
    under_load(|operator| {
        operator.enrol("host-2");
        let printed = operator.turn_to(VOLUMES, "Move a program to another host").rest();
        assert_says(&printed, &[r#""ok":true"#]);
        assert_says(&operator.shell(&BALANCE.replace("host-1", "host-2")), &[r#""value":"100""#]);
    });
}

#[test]
fn two_programs_change_hosts_from_one_shell() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.enrol("host-2");
    // Each launch names a log. One that both volumes had would only be overwritten.
    for volume in ["account-1", "account-2"] {
        let put = r#"echo '{"op": "put", "key": "a", "value": "1"}'"#;
        operator.shell(&format!("{put} | kv host-1 {volume}"));
    }
    let runbook = &blocks(VOLUMES, "Move a program to another host")[0];
    for volume in ["account-1", "account-2"] {
        assert_says(&operator.shell(&runbook.replace("account-1", volume)), &[r#""ok":true"#]);
    }
}

#[test]
fn with_no_gateways_a_program_follows_its_volume_to_a_new_cell() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell("sed -i /^gateways/d mesh/tallyguard.toml; publish");
    operator.shell("ssh host-1 systemctl restart tallyguard-agent");
    let mut running = crate::support::Program::start(&mut operator.kv("account-1")).booted();
    operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
    operator.turn_to(CELLS, "Create volumes in a mesh of several cells").rest();
    operator.shell(r#"kv host-1 "$(cat logins.name)"; kv host-1 "$(tail -1 tenants.txt)""#);
    operator.turn_to(CELLS, "Move volumes between cells").next_block();
    operator.skip_rest();
    running.put("after", "the move");
    assert_says(&operator.shell(BALANCE), &[r#""value":"100""#]);
}

#[test]
fn a_disk_is_verified_and_a_volume_retired() {
    under_load(|operator| {
        let mut printed = operator.shell(
            r#"cp -r host-1/account-1 backup
            verify() { tallyguard volume verify account-1 --machine host-1 --disk backup; }
            verify
            echo '{"op": "put", "key": "balance", "value": "90"}' | kv host-1 account-1
            verify || echo "refused with exit code $?""#,
        );
        printed += &operator.turn_to(VOLUMES, "Verify a disk").rest();
        assert_eq!(printed.matches("holds the latest acked state").count(), 2, "{printed}");
        assert_says(&printed, &["refused with exit code 5"]);

        // This volume's owner is writing, and would be fenced by a claim.
        let of_busy =
            "tallyguard volume verify account-2 --machine host-1 --disk backup --json || true";
        assert_says(&operator.shell(of_busy), &[r#""ok":false"#]);

        let mut printed = operator.shell(
            r#"tallyguard manifest program --name kv-next --image host-1/tallyguard --volume account-1 \
              --security-version 1 --out early || echo "refused with exit code $?""#,
        );
        printed += &operator.turn_to(VOLUMES, "Give a volume to another program").rest();
        assert_says(&printed, &["refused with exit code 5", r#""program":"kv-next""#]);
        operator.shell("tallyguard order set-program kv --volume account-1 --yes");

        let mut printed = operator.turn_to(VOLUMES, "Retire a volume whose disk is lost").rest();
        printed += &operator.shell(BOOT);
        assert_says(&printed, &["is destroyed", r#""error":"destroyed""#, "exit code 5"]);
    });
}

#[test]
fn a_backup_is_refused_and_a_synchronous_replica_is_not() {
    under_load(|operator| {
        operator.shell(
            r#"cp -r host-1/account-1 nightly
            echo '{"op": "put", "key": "balance", "value": "80"}' | kv host-1 account-1
            mv host-1/account-1 current; cp -r nightly host-1/account-1"#,
        );
        let printed = operator.shell(BOOT);
        assert_says(&printed, &[r#""error":"stale""#, "refused with exit code 5"]);
        operator.shell("until tallyguard events --kind refused | grep stale; do sleep 0.1; done");
        let events = operator.turn_to(VOLUMES, "Why a backup is refused").rest();
        assert_says(&events, &["account-1  kv       host-1"]);
        operator.shell(
            "rm -r host-1/account-1; mkdir replicated; mv current replicated/account-1
            ln -s ../replicated/account-1 host-1/account-1",
        );
        assert_says(&operator.shell(BALANCE), &[r#""value":"80""#]);

        // The host dies under a running program, and a copy that lags is one write short.
        let printed = operator.shell(
            r#"cp -r replicated/account-1 lagging; mkfifo requests answers
            tallyguard run kv --machine host-1 --mesh host-1/mesh --disk host-1/account-1 \
              --manifest manifests/account-1.manifest < requests > answers &
            exec 7> requests 8< answers
            echo '{"op": "put", "key": "balance", "value": "60"}' >&7
            head -n 2 <&8; kill -KILL $!; wait $! || true; exec 7>&- 8<&-
            tallyguard volume verify account-1 --machine host-1 --disk lagging --json || true"#,
        );
        assert_says(&printed, &[r#""error":"stale""#]);
        let words = ["holds the latest acked state", r#""value":"60""#, "machine           host-3"];
        operator.enrol("host-3");
        let mut printed = operator.shell(
            "rm host-1/account-1; ln -s ../replicated/account-1 host-3/account-1
            tallyguard volume verify account-1 --machine host-3 --disk host-3/account-1",
        );
        printed += &operator.turn_to(VOLUMES, "Survive a dead disk").rest();
        printed += &operator.shell(&BALANCE.replace("host-1", "host-3"));
        assert_says(&printed, &words);
    });
}

#[test]
fn a_cell_is_added_and_volumes_move_to_it() {
    under_load(|operator| {
        operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
        let mut printed = operator.turn_to(CELLS, "Move volumes between cells").rest();
        printed += &operator.shell(BALANCE);
        assert_says(&printed, &["is live in cell second", r#""value":"100""#]);
        let busy =
            operator.shell("for it in 300 999; do tallyguard volume inspect account-$it; done");
        assert_says(&busy, &["is live in cell second", "is live in cell main"]);
        assert_eq!(operator.status()["cells"][1]["view"]["volumes"], 600);
    });
}

/// Only the old cell can tell an instance of a move, and it does so only in answer to a call.
#[test]
fn cells_are_rebalanced_drained_and_retired_and_an_idle_program_is_not_stranded() {
    under_load(|operator| {
        operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
        assert_says(&operator.turn_to(CELLS, "Rebalance the cells").rest(), &["500 volumes have"]);
        assert_says(&operator.turn_to(CELLS, "Drain a cell").rest(), &["500 volumes have"]);
        operator.shell(
            r#"mkfifo requests answers; kv host-1 account-1 < requests > answers &
            idle=$!; exec 7> requests 8< answers; read -r <&8; grep -q '"ok":true' <<< "$REPLY"
            install -D "$(command -v tallyguard)" host-1/programs/account-1/image"#,
        );
        assert_says(&operator.turn_to(CELLS, "Retire a cell").next_block(), &["1000 volumes have"]);
        let named = |cell: &str| format!("tallyguard volume name late {cell}");
        assert_eq!(operator.shell(&named("")), operator.shell(&named("--cell second")));
        // The three busy programs write within moments.
        let left = operator.shell(
            r#"check() { tallyguard cell give-up --cell main --dry-run 2>&1 || echo "exit $?"; }
            while check > left; grep -q 'and [234] volumes' left; do sleep 0.1; done; cat left
            exec 7>&-; wait $idle"#,
        );
        assert_says(&left, &["restart  host-1   account-1", "exit 3"]);
        operator.rest();
        assert_says(&operator.shell(BALANCE), &[r#""value":"100""#]);
        assert_eq!(operator.status()["cells"][1], Value::Null);

        // A later cell knows of the retirement from its start.
        ["node-21", "node-22", "node-23"].into_iter().for_each(|it| operator.enrol(it));
        let founding = Vec::from(blocks(CELLS, "Add a cell")).concat().replace("second", "third");
        operator.shell(&format!(
            r#"printf '\n[[cell]]\nname = "third"\n' >> mesh/tallyguard.toml
            list_seat 21 east; list_seat 22 west; list_seat 23 north
            {}tallyguard cell rebalance"#,
            founding.replace("node-11 node-12 node-13", "node-21 node-22 node-23")
        ));
        assert_says(
            &operator.shell("tallyguard status --cell third --wait --json"),
            &["leaving cell"],
        );
    });
}

#[test]
fn a_release_is_rolled_over_two_cells() {
    under_load(|operator| {
        operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
        // The hook has a shell of its own, whose jobs the nodes are not.
        operator.fetch_new_release().shell(
            r#"stop() { local pid=$(cat "$1/$2.pid"); kill $pid; tail --pid=$pid -s 0.05 -f /dev/null; }
            export -f $(compgen -A function)"#,
        );
        operator.turn_to(CELLS, "Upgrade the nodes of many cells").rest();
        let has_rolled =
            || (of_nodes(&operator.status(), "security_version") == [2; 6]).then_some(());
        eventually("every node shows the new version", has_rolled);

        // No node may use a keeper that is below the floor.
        operator.shell("tallyguard order node-floor 2 --all-cells --yes");
        status_when(operator, "every node can park", |it| of_nodes(it, "has_keeper") == [true; 6]);
    });
}

#[test]
fn a_lost_cell_is_given_up() {
    under_load(|operator| {
        operator.list_second_cell().turn_to(CELLS, "Add a cell").rest();
        operator.shell("for n in 11 12 13; do stop node-$n node; done");
        operator.turn_to(CELLS, "Give a cell up").rest();
        operator.shell("tallyguard events; tallyguard order revoke-machine node-11 --yes");
    });
}

#[test]
fn a_lost_majority_is_recovered() {
    let (mut operator, _) = Rehearsal::set_up();
    let (load, before) = (operator.load(), operator.status());
    load.progress(50);
    operator.turn_to(RECOVERY, "Rehearse the loss").rest();
    assert_says(
        &operator.turn_to(RECOVERY, "Halt the survivors").rest(),
        &["seat 3 says that it has halted"],
    );

    let dry_run = operator.turn_to(RECOVERY, "Read the logs").rest();
    assert_says(&dry_run, &["LAST ENTRY", "from memory on a halt", "A signer vouches"]);
    assert!(!operator.path("mesh/cells/main/proposal.json").exists());

    operator.turn_to(RECOVERY, "Sign and apply the plan").rest();
    assert_ne!(operator.status()["mesh_id"], before["mesh_id"]);
    let printed = operator.shell(BALANCE);
    assert_says(&printed, &[r#""value":"100""#]);
    operator.assert_kept(&load.stop());

    // A supervisor that was started to recover now joins the successor.
    operator.turn_to(RUNBOOKS, "Stop a node").rest();
}

#[test]
fn the_checklist_brings_the_manuals_cell_back_with_its_margin() {
    let (mut operator, _) = six_seats();
    let load = operator.load();
    load.progress(50);
    operator.turn_to(RECOVERY, "Rehearse the loss").rest();
    operator.turn_to(CHECKLIST, "The steps").rest();
    assert_eq!(await_the_margin(&mut operator)["cells"][0]["view"]["generation"], 1);
    operator.assert_kept(&load.stop());
}

#[test]
fn the_checklist_recovers_a_cell_and_its_command_can_be_repeated_at_every_step() {
    let (mut operator, _) = Rehearsal::set_up();
    let again = |operator: &mut Rehearsal, said: &str, code: u8| {
        // Only a run that is to give up is hurried, since one that opens the cell waits for syncs.
        let timeout = if matches!(code, 2 | 3) { 1 } else { 30 };
        let command = format!("tallyguard recover --timeout {timeout} 2>&1");
        let output = operator.shell(&format!("{command} && echo 'exit 0' || echo \"exit $?\""));
        assert_says(&output, &[said, &format!("exit {code}")]);
        output
    };
    let load = operator.load();
    load.progress(50);
    again(&mut operator, "needs no recovery", 0);
    operator.turn_to(RECOVERY, "Rehearse the loss").rest();
    assert_says(&again(&mut operator, "nothing was done", 2), &["Seats [3]"]);

    let halted = operator.turn_to(CHECKLIST, "The steps").next_block();
    assert_says(&halted, &["seat 3 says that it has halted"]);
    for (said, code) in [
        ("waits for nodes", 3),
        ("proposal has 0 of the 2", 6),
        ("proposal has 0 of the 2", 6),
        ("confirmation has 0 of the 2", 6),
    ] {
        again(&mut operator, said, code);
        operator.next_block();
    }
    operator.next_block();
    again(&mut operator, "needs no recovery", 0);
    assert_eq!(operator.status()["cells"][0]["view"]["generation"], 1);
    operator.assert_kept(&load.stop());
}

#[test]
fn the_checklist_goes_on_after_the_nodes_die_between_the_two_signatures() {
    let (mut operator, _) = Rehearsal::set_up();
    let written = operator.load().stop_unharmed();
    let steps = blocks(CHECKLIST, "The steps");
    let printed = operator.shell(&format!(
        "{}{}{}tallyguard recover || test $? = 6
        tallyguard root sign mesh/cells/main/confirmation.json --key offline/root-1.key --yes
        for machine in node-1 node-2 node-3; do stop $machine node; done
        tallyguard recover --timeout 1 2>&1 || test $? = 3",
        steps[1], steps[2], steps[3]
    ));
    assert_says(&printed, &["that is the identity to recover"]);
    steps.iter().skip(1).for_each(|step| drop(operator.shell(step)));
    assert_eq!(operator.status()["cells"][0]["view"]["generation"], 2);
    operator.assert_kept(&written);
}

/// Recovers from whatever the disks hold, and returns what the last step printed.
fn recover(operator: &mut Rehearsal) -> String {
    operator.turn_to(RECOVERY, "Read the logs").rest();
    operator.turn_to(RECOVERY, "Sign and apply the plan").rest();
    operator.shell(BALANCE)
}

#[test]
fn a_cell_that_serves_is_halted_by_the_roots_and_recovered() {
    let (mut operator, _) = Rehearsal::set_up();
    let load = operator.load();
    load.progress(50);
    let halted = operator.turn_to(RECOVERY, "Halt a cell that still serves").rest();
    assert_eq!(halted.matches("says that it has halted").count(), 3, "{halted}");
    assert_says(&recover(&mut operator), &[r#""value":"100""#]);
    operator.assert_kept(&load.stop());
}

#[test]
fn a_deletion_is_proved_offline() {
    let (mut operator, _) = Rehearsal::set_up();
    let printed = operator.turn_to(VOLUMES, "Prove that a key was deleted").rest();
    assert_says(&printed, &[r#"attested that the key "customer-7" was deleted"#, "counter  "]);
}

#[test]
fn a_cell_is_recovered_without_a_machine() {
    let (mut operator, _) = Rehearsal::set_up();
    let written = operator.load().stop_unharmed();
    // As after a power cut, no log has a sealed end.
    operator.shell(
        "for n in 1 2 3; do stop node-$n node; stop node-$n keeper; done; rm -f node-?/data/*.end",
    );
    operator.turn_to(RECOVERY, "Read the logs").rest();
    operator.shell("stop node-3 node");
    let plan = operator.turn_to(RECOVERY, "If a machine is gone").rest();
    assert_says(&plan, &["LEFT OUT", "one such copy can lose acked writes"]);
    operator.sign_and_apply("mesh");
    operator.assert_kept(&written);
}

#[test]
fn programs_come_back_after_a_recovery_on_new_machines() {
    let (mut operator, _) = Rehearsal::set_up();
    ["node-4", "node-5", "node-6"].into_iter().for_each(|machine| operator.enrol(machine));
    operator.shell(
        "for n in 1 2 3; do stop node-$n node; done
        list_seat 4 east; list_seat 5 west; list_seat 6 north; publish
        for n in 4 5 6; do
          cp -r node-$((n - 3))/data node.manifest node-$n; start node-$n node --start recover
        done
        tallyguard recover plan --without 1 --without 2 --without 3",
    );
    operator.sign_and_apply("mesh");
    operator.shell("publish; tallyguard status --wait");
    assert_says(&operator.shell(BALANCE), &[r#""value":"100""#]);
}

#[test]
fn a_recovery_that_was_cut_off_is_recovered_in_turn() {
    let (mut operator, _) = Rehearsal::set_up();
    let written = operator.load().stop_unharmed();
    operator.turn_to(RECOVERY, "Read the logs").rest();
    // With no majority awake, the first `apply` gives up part of the way.
    operator.shell("tallyguard recover plan; roots_sign mesh/cells/main/proposal.json");
    let platforms = operator.shell("cat node-2/platform.pid node-3/platform.pid");
    let paused: Vec<_> =
        platforms.lines().flat_map(|pid| descendants(pid.parse().unwrap())).collect();
    paused.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let first = operator.shell("tallyguard recover apply --timeout 1 || echo \"exit $?\"");
    assert_says(&first, &["exit 3"]);
    paused.iter().for_each(|&pid| signal(pid, Signal::CONT));
    operator.shell("tallyguard recover apply || test $? = 6");
    recover(&mut operator);
    assert_eq!(operator.status()["cells"][0]["view"]["generation"], 2);
    operator.assert_kept(&written);
}

#[test]
fn a_recovery_from_another_copy_of_the_directory_is_recovered_in_turn() {
    let (mut operator, _) = Rehearsal::set_up();
    let written = operator.load().stop_unharmed();
    operator.turn_to(RECOVERY, "Read the logs").rest();
    operator.shell("tallyguard recover plan; cp -r mesh copy");
    operator.sign_and_apply("copy");
    operator.shell("tallyguard status --wait --mesh copy");
    let refusal = operator.shell("sign_kv 2 2>&1 || true");
    assert_says(&refusal, &["this mesh directory is out of date"]);
    let refusal = operator.shell("tallyguard recover plan --timeout 1 2>&1 || true");
    assert_says(&refusal, &["is not the cell's latest"]);
    operator.turn_to(RECOVERY, "If the mesh directory is out of date").rest();
    recover(&mut operator);
    assert_eq!(operator.status()["cells"][0]["view"]["generation"], 2);
    operator.assert_kept(&written);
}

#[test]
fn a_volume_whose_writes_a_recovery_lost_is_found_and_retired() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(
        r#"cp -r host-1/account-1 old-volume
        # The copies must be of one moment, or the later ones show that the others are old.
        copy() { rm -rf old-[123]; for n in 1 2 3; do cp -r node-$n/data old-$n || return; done; }
        same() { for n in 1 2 3; do diff -r node-$n/data old-$n > /dev/null || return; done; }
        for try in {1..100}; do if copy && same; then break; fi; done; ((try < 100))
        echo '{"op": "put", "key": "balance", "value": "0"}' | kv host-1 account-1
        for n in 1 2 3; do
          stop node-$n node; stop node-$n keeper; rm node-$n/data/*; mv old-$n/* node-$n/data
        done"#,
    );
    operator.turn_to(RECOVERY, "Read the logs").rest();
    operator.turn_to(RECOVERY, "Sign and apply the plan").rest();
    let boot = "kv host-1 account-1 || echo \"exit $?\"";
    assert_says(&operator.shell(boot), &["mesh_behind", "exit 5"]);

    let verify = "tallyguard volume verify account-1 --machine host-1 --disk host-1/account-1";
    assert_says(&operator.shell(&format!("{verify} || echo \"exit $?\"")), &["exit 5"]);
    operator.turn_to(RECOVERY, "If a program reports `mesh_behind`").rest();
    let old = format!("rm -r host-1/account-1; mv old-volume host-1/account-1; {boot}");
    assert_says(&operator.shell(&old), &["destroyed", "exit 5"]);
}

#[test]
fn the_loop_that_upgrades_nodes_goes_on_past_a_spare() {
    let cell = tallyguard_dev::CellPlan::new(3, 1);
    let mesh = crate::support::Local::start(|options| options.cells = vec![cell]);
    mesh.healthy();
    let text = Vec::from(blocks(RUNBOOKS, "Upgrade the nodes")).concat();
    let permit = text.lines().find(|line| line.contains("order permit")).unwrap();
    let tool = mesh.command(&[]);
    let mut bash = std::process::Command::new("bash");
    let script = format!(
        "tallyguard() {{ \"$0\" \"$@\"; }}\nfor seat in 3; do\n{permit}\nexit 0; done; exit 1"
    );
    bash.args(["-c", &script]).arg(tool.get_program()).current_dir(mesh.scratch("."));
    crate::support::run(
        bash.env("TALLYGUARD_MESH", &mesh.dir)
            .env("TALLYGUARD_SIGNING_KEY", mesh.dir.join("throwaway/signing.key")),
    )
    .ok();
}
