//! The manual's pages on copies, as a reader would paste them.

use super::{holds, store_in};
use crate::runbooks::assert_says;
use crate::support::rehearsal::{Rehearsal, assert_rehearsed, blocks, sections, set_up_sections};
use crate::support::{Load, Program, eventually, tallyguard};
use serde_json::Value;
use std::process::Command;

const PAGE: &str = "copies.md";

#[test]
fn every_heading_with_commands_is_rehearsed_here() {
    assert_rehearsed(PAGE, include_str!("manual.rs"));
    assert_eq!(sections("operations.md").len(), set_up_sections().len() + 2);
}

#[test]
fn the_trial_reads_on_one_host_what_another_wrote() {
    let page = include_str!("../../../../../docs/operate/copies.md");
    let mut commands = page.lines().filter_map(|line| line.strip_prefix("$ "));
    let mut reader = Rehearsal::with_binary(crate::support::BINARY.as_ref());
    // A store that lags may still be making files, which a reader's fingers are too slow to meet.
    let outlast_the_store = |line: &str| match line.starts_with("rm ") {
        true => format!("until {line}; do :; done"),
        false => line.into(),
    };
    let dev = commands.next().unwrap().replace(" &", " > dev.log &");
    reader.shell(&format!("{dev}\nuntil grep -qs ^ready dev.log; do kill -0 $!; sleep 0.1; done"));
    let printed = reader.shell(&format!(
        "export TALLYGUARD_TIMEOUT=60\n{}",
        Vec::from_iter(commands.map(outlast_the_store)).join("\n")
    ));
    assert_says(&printed, &[r#""value":"1""#, "copies in"]);
}

/// For volumes of `kv`, which has no unit. A launch by hand takes the place of `deploy` for them.
const BY_HAND: &str = r#"
    sign_copied() {
      tallyguard manifest program --name kv --image "$(command -v tallyguard)" --security-version 1 \
        --out manifests "$@" -- enclave kv
    }
    on() { tallyguard run kv --machine "$1" --mesh "$1/mesh" --manifest "manifests/$2.manifest"; }
    eval "guides_$(declare -f deploy)"
    deploy() { if [ $1 = pins ]; then guides_deploy "$@"; else on host-23 $1; fi; }"#;

/// Six hosts, with the limiter's standbys on its homes. The volume `busy` is left for a load.
fn set_up_with_stores() -> Rehearsal {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell("export TALLYGUARD_TIMEOUT=60");
    let printed = operator.turn_to("operations.md", "Set up the stores").rest();
    assert_says(&printed, &["host-23 host-26", "6 of 6 stores are up"]);
    let printed = operator.turn_to("operations.md", "Give a volume three copies").rest();
    assert_says(&printed, &["its program runs here"]);
    operator.shell(BY_HAND);
    operator.shell("sign_copied --volume busy --copies 3 --space 1GiB");
    operator
}

fn busy_on(operator: &Rehearsal, host: &str) -> Command {
    let mut kv = tallyguard();
    kv.current_dir(operator.path("")).args(["run", "kv", "--timeout=60", "--machine", host]);
    kv.args([&format!("--mesh={host}/mesh"), "--manifest=manifests/busy.manifest"]);
    kv
}

/// Asks whichever of the limiter's units serves.
fn assert_a_unit_serves_the_pins(operator: &mut Rehearsal) {
    eventually("a unit has answered", || {
        let answer =
            operator.shell(r#"call '{"op": "guess", "account": "ann", "pin": "1234"}' || echo"#);
        answer.contains(r#""secret":"s3cret""#).then_some(())
    });
}

fn json_from(operator: &mut Rehearsal, words: &str) -> Value {
    operator.shell(&format!("tallyguard {words} --json")).parse().unwrap()
}

/// Leaves host-22's zone down.
fn assert_an_empty_spare_makes_no_stop_safe(operator: &mut Rehearsal) {
    // The verdict names only the first volume at risk, so each new name sorts before all others.
    let mut names = (100..1000).rev().map(|it| format!("asleep-{it}"));
    // On a crowded machine a spare may get its copy first, and a new volume is then needed.
    let (volume, verdict) = eventually("a spare has stayed empty", || {
        let volume = names.next().unwrap();
        operator.shell(&format!(
            r#"for host in host-2{{2,5}}; do ssh $host systemctl restart tallyguard-store; done
            sign_copied --volume {volume} --copies 3 --space 100MiB
            echo '{{"op": "put", "key": "a", "value": "1"}}' | on host-23 {volume}
            until tallyguard volume copies --fewer-than 3 | grep '^0 of'; do sleep 0.1; done
            for host in host-2{{2,5}}; do ssh $host systemctl stop tallyguard-store; done"#
        ));
        let homes = json_from(operator, &format!("volume homes {volume}"))["homes"].take();
        let (home, spare) = match homes.as_array().unwrap().contains(&"host-21".into()) {
            true => ("host-21", "host-24"),
            false => ("host-24", "host-21"),
        };
        let verdict =
            operator.shell(&format!("tallyguard stores safe-to-stop {home} 2>&1 || true"));
        let report = json_from(operator, &format!("volume copies {volume}"));
        // A spare that is down, or has a copy on a late disk, gives another reason.
        (store_in(&report, spare)["why"] == "it is a spare").then_some((volume, verdict))
    });
    assert_says(&verdict, &["it is not safe", &format!("{volume:?}: fewer than two other zones")]);
}

fn assert_a_failed_copy_leaves_the_store_stopped(operator: &mut Rehearsal) {
    let copy = blocks(PAGE, "Replace a disk").remove(0).unwrap();
    operator.shell(&format!("{} || true", copy.trim_end().replace(" cp ", " false ")));
    assert!(operator.path("host-21/store.old").exists(), "the old disk is gone");
    assert!(!operator.path("host-21/store").exists(), "the store has started on an empty one");
    operator.shell(&copy[copy.find("ssh host-21 cp").unwrap()..]);
}

#[test]
fn no_write_fails_while_every_host_is_rebooted_and_a_disk_is_replaced() {
    let mut operator = set_up_with_stores();
    let printed = operator.shell(
        "check() { $1 config check --mesh host-21/mesh --machine host-21 2>&1; }
        check tallyguard; { cat host-21/tallyguard; echo 2; } > other; chmod +x other; check ./other || true",
    );
    assert_says(&printed, &["6 hosts have stores", "run as a store"]);
    let printed = operator.turn_to(PAGE, "Count the copies").rest();
    assert_says(&printed, &["its program runs here", "of 1 volumes have fewer than 3"]);

    // The load has no standby, so it runs on a host whose turn it is not.
    let reboot = blocks(PAGE, "Restart a host").remove(0).unwrap();
    for (rebooted, spared, count) in [("{21..25}", "host-26", 5), ("26", "host-22", 1)] {
        let load = Load::start([busy_on(&operator, spared)]);
        load.progress(10);
        let printed = operator.shell(&reboot.replace("{21..26}", rebooted));
        assert_eq!(printed.matches("it is safe").count(), count, "{printed}");
        if count == 1 {
            assert_a_failed_copy_leaves_the_store_stopped(&mut operator);
            operator.turn_to(PAGE, "Replace a disk").next_block();
            // The rest of that section needs a new launch, so an empty disk first mends under the load.
            let lose = blocks(PAGE, "Replace a disk").remove(1).unwrap();
            operator.shell(&lose[..lose.find("for volume").unwrap()]);
            operator.shell(
                "for volume in pins busy; do
                  until tallyguard volume copies $volume --json | grep -q '\"zones\": *3'; do sleep 0.1; done
                done",
            );
        }
        load.progress(10);
        load.stop_unharmed()[0].survives_in(Program::start(&mut busy_on(&operator, "host-23")));
    }
    assert_says(&operator.rest(), &["0 of 2 volumes"]);
    assert_a_unit_serves_the_pins(&mut operator);

    assert_an_empty_spare_makes_no_stop_safe(&mut operator);
    // A zone is down, and host-21 has no spare that could have stood in for it meanwhile.
    let printed = operator.shell(&format!(
        "ssh host-24 systemctl stop tallyguard-store
        TALLYGUARD_TIMEOUT=1; {} 2>&1
        ssh host-21 systemctl is-active tallyguard-store",
        reboot.trim_end()
    ));
    assert_eq!(printed.matches("it is not safe").count(), 1, "{printed}");
}

#[test]
fn the_units_serve_again_after_a_recovery_while_one_zone_is_down() {
    let mut operator = set_up_with_stores();
    // After a recovery, a standby leaves the volume to its last owner for one timeout.
    operator.shell("TALLYGUARD_TIMEOUT=3 deploy pins");
    operator.shell("for host in host-2{1,4}; do ssh $host systemctl stop tallyguard-standby@pins tallyguard-store; done");
    for heading in ["Halt a cell that still serves", "Read the logs", "Sign and apply the plan"] {
        operator.turn_to("recovery.md", heading).rest();
    }
    assert_a_unit_serves_the_pins(&mut operator);
}

#[test]
fn a_spare_stands_in_for_a_busy_volume_and_carries_its_writes() {
    let mut operator = set_up_with_stores();
    let load = Load::start([busy_on(&operator, "host-23")]);
    load.progress(10);
    let outage = blocks(PAGE, "If a host stays down");
    let printed = operator.shell(&outage[0].replace("pins", "busy"));
    // On a crowded machine the other spares may stand in too.
    assert_says(&printed, &["copies in 3 zones", "it is down"]);
    let places = json_from(&mut operator, "volume homes busy");
    let host = |role: &str, zone: usize| places[role][zone].as_str().unwrap();
    // With a second zone down, only the first spare's receipts make two zones.
    for host in [host("homes", 1), host("spares", 1)] {
        operator.shell(&format!("ssh {host} systemctl stop tallyguard-store"));
    }
    load.progress(50);
    eventually("the first home's spare holds", || {
        holds(&json_from(&mut operator, "volume copies busy"), host("spares", 0)).then_some(())
    });
    operator.shell(&outage[1]);
    load.stop_unharmed()[0].survives_in(Program::start(&mut busy_on(&operator, "host-22")));
}

#[test]
fn a_host_is_drained_and_a_volume_is_given_copies() {
    let mut operator = set_up_with_stores();
    let load = Load::start([busy_on(&operator, "host-22")]);
    load.progress(10);
    operator.shell("cp manifests/busy.manifest manifests/old.manifest");
    let printed = operator.turn_to(PAGE, "Replace or drain a host").next_block();
    assert_says(&printed, &["group 2 replaces group 1"]);
    load.progress(10);
    let acked = load.stop_unharmed()[0].acked;
    operator.shell("sign_copied --volume busy; deploy busy");
    assert_says(&operator.rest(), &["pins", "signed 1 manifest"]);
    assert_a_unit_serves_the_pins(&mut operator);
    assert_says(&operator.shell("on host-22 old || true"), &["version_too_low"]);
    // One of the two zones that are left is that of the new host.
    let printed = operator.shell(
        r#"for host in host-2{2,5}; do ssh $host systemctl stop tallyguard-store; done
        echo '{"op": "get", "key": "writes"}' | on host-27 busy
        for host in host-2{2,5}; do ssh $host systemctl start tallyguard-store; done"#,
    );
    assert_says(&printed, &[&format!(r#""value":"{acked}""#)]);

    operator.shell("cp manifests/account-1.manifest manifests/old.manifest");
    operator.shell("cp -r host-1/{account-1,old}");
    operator.turn_to(PAGE, "Give an existing volume copies").rest();
    let printed = operator.shell(
        r#"ssh $home systemctl stop tallyguard-store
        echo '{"op": "get", "key": "balance"}' | on host-23 account-1
        test -e host-1/account-1 || kv host-1 old || true"#,
    );
    assert_says(&printed, &[r#""value":"100""#, r#""error":"stale""#]);
}

#[test]
fn the_stores_are_upgraded_under_load_and_a_backup_outlasts_all_of_them() {
    let mut operator = set_up_with_stores();
    let load = Load::start([busy_on(&operator, "host-22")]);
    load.progress(10);
    let printed = operator.fetch_new_release().turn_to(PAGE, "Upgrade the stores").rest();
    assert_eq!(printed.matches("it is safe").count(), 6, "{printed}");
    operator.shell("cmp new/tallyguard host-26/tallyguard");
    load.progress(10);
    load.stop_unharmed()[0].survives_in(Program::start(&mut busy_on(&operator, "host-23")));
    assert_a_unit_serves_the_pins(&mut operator);

    operator.turn_to(PAGE, "Back up and restore").next_block();
    operator.shell(
        "for host in host-{21..26}; do ssh $host systemctl stop tallyguard-store; rm -r $host/store; done
        for host in host-{21..26}; do ssh $host systemctl start tallyguard-store; done",
    );
    operator.rest();
    assert_a_unit_serves_the_pins(&mut operator);
}
