//! A seat that answers the operator, and has no link to its peers.

use super::{assert_kept, load, three_nodes};
use crate::support::rehearsal::Rehearsal;
use crate::support::{Signal, freeze, signal};
use tallyguard_adversary::disk::Snapshot;

#[test]
fn a_seat_with_no_peer_link_is_named_and_can_be_left_out() {
    let (mut operator, _) = Rehearsal::set_up();
    let load = operator.load();
    load.progress(50);
    operator.turn_to("recovery.md", "Rehearse the loss").rest();
    let written = load.kill();
    let restart = "for n in 1 2 3; do stop node-$n node; start node-$n node --start recover; done";
    let logs = operator.shell(&format!("{restart}; tallyguard recover plan --dry-run --json"));
    let logs: serde_json::Value = serde_json::from_str(&logs).unwrap();
    let is_chosen = |log: &&serde_json::Value| log["member"] == logs["plan"]["chosen"]["member"];
    let mut logs = logs["logs"].as_array().unwrap().iter();
    let chosen = logs.find(is_chosen).unwrap()["on_seat"].as_u64().unwrap();
    let bad = chosen % 3 + 1;

    let printed = operator.shell(&format!(
        "sed -i s/:7402/:7412/ node-{bad}/mesh/tallyguard.toml; {restart}
        tallyguard recover plan; roots_sign mesh/cells/main/proposal.json
        tallyguard recover apply --timeout 2 2>&1 || echo \"exit $?\""
    ));
    let (_, silent) = printed.split_once("has not heard over the peer links from").unwrap();
    let (silent, _) = silent.split_once(';').unwrap();
    assert!(silent.contains(&bad.to_string()) && printed.ends_with("exit 3\n"), "{printed}");

    let plan = operator.shell(&format!("{restart}; tallyguard recover plan --without {bad}"));
    assert!(plan.contains("LEFT OUT of the successor, but its logs are used"), "{plan}");
    operator.sign_and_apply("mesh");
    operator.assert_kept(&written);
}

#[test]
fn the_log_of_a_seat_that_is_left_out_is_chosen_if_the_others_are_old() {
    let mesh = three_nodes();
    let old = mesh.copy_disks();
    let load = load(&mesh);
    mesh.healthy();
    // Only seats 1 and 2 ack from here on.
    freeze(mesh.node_pid(0));
    load.progress(50);
    let written = mesh.cut_power_under(load);
    mesh.restore_disks(&old, 0..2);
    mesh.read_logs_on(0..3);
    mesh.plan_despite_damage(&[2]).ok();
    // The proposal has all that is needed of it.
    mesh.nodes()[2].kill();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

/// Writes add no entry, so the old copy reaches as far as the one log that has them.
#[test]
fn leaving_out_an_honest_seat_loses_no_write_that_it_shares_with_a_liar() {
    let mesh = three_nodes();
    let load = load(&mesh);
    let leader = mesh.leader();
    let (lagging, liar) = ((leader + 1) % 3, (leader + 2) % 3);
    freeze(mesh.node_pid(lagging));
    load.progress(50);
    let pid = mesh.nodes()[liar].pid().unwrap();
    freeze(pid);
    let old = Snapshot::of_dir(&mesh.disk(liar)).unwrap();
    signal(pid, Signal::CONT);
    load.progress(200);
    let written = mesh.cut_power_under(load);
    old.restore(&mesh.disk(liar)).unwrap();

    mesh.read_logs_on(0..3);
    mesh.plan_without(&[leader as u16]).ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn the_guide_plans_again_once_a_seat_that_was_left_out_offers_its_logs() {
    let mesh = three_nodes();
    let load = load(&mesh);
    let written = mesh.cut_power_under(load);
    mesh.read_logs_on(0..2);
    mesh.plan_without(&[2]).ok();
    mesh.sign_plan(1).ok();
    let guide = || {
        let step = mesh.operator("recover --without 2 --json");
        assert_eq!(step.code, Some(6), "{}", step.stderr);
        (step.json()["signatures"].as_u64().unwrap(), step.stderr.contains("its logs are used"))
    };
    assert_eq!(guide(), (1, false));
    mesh.read_logs_on([2]);
    assert_eq!(guide(), (0, true));
    mesh.sign_plan(1).ok();
    assert_eq!(guide(), (1, false));
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}
