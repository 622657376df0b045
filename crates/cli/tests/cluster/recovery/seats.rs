//! Old logs name the voters of their own day, so a plan is checked against the operator's seats.

use super::{assert_kept, load};
use crate::support::rehearsal::Rehearsal;
use crate::support::{Local, Signal, signal};
use tallyguard_dev::CellPlan;

#[test]
fn a_spare_that_took_a_vote_cannot_be_left_out_unnoticed() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 1)]);
    let load = load(&mesh);
    let before_the_swap = mesh.copy_disks();
    mesh.nodes()[0].kill();
    mesh.status_when("the spare votes", |status| {
        status["nodes"][3]["state"] == "voter" && status["cells"][0]["view"]["healthy"] == true
    });
    load.progress(50);
    let written = mesh.cut_power_under(load);
    let latest = mesh.copy_disks();

    // Two hosts show the logs of a day when the spare had no vote, and the spare is out of reach.
    mesh.restore_disks(&before_the_swap, 1..3);
    mesh.read_logs_on(0..3);
    mesh.plan_without(&[]).fails(1, "seats [3] made no offer");
    assert!(!mesh.cell().proposal_path().exists());
    mesh.plan_despite_damage(&[3]).ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("Seats [3] were left out, so one such copy can lose acked"), "{shown}");
    assert!(!shown.contains("kept its log intact"), "{shown}");

    // With the spare's own log, no plan starts from the old ones.
    mesh.plan().fails(1, "old copies");
    let plan = mesh.plan_despite_damage(&[]).ok().json();
    let logs = plan["logs"].as_array().unwrap().iter();
    let mut chosen = logs.filter(|log| log["member"] == plan["plan"]["chosen"]["member"]);
    assert_eq!(chosen.next().unwrap()["on_seat"], 3, "{plan:#}");
    mesh.cut_power();
    mesh.restore_disks(&latest, 1..3);
    mesh.plan().ok();
    assert!(mesh.sign_plan(1).ok().stderr.contains("kept its log intact"));
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_follower_that_was_paused_halts_with_an_old_state_and_is_outreached() {
    let mesh = super::three_nodes();
    let load = load(&mesh);
    let follower = (mesh.leader() + 1) % 3;
    let paused = mesh.nodes()[follower].pid().unwrap();
    signal(paused, Signal::STOP);
    load.progress(2000);
    let others = mesh.nodes().iter().filter(|node| node.pid() != Some(paused));
    others.for_each(|node| node.kill());
    let written = load.kill();
    signal(paused, Signal::CONT);

    mesh.operator("recover draft-halt halt.json").ok();
    for root in 1..=2 {
        let sign = format!("root sign halt.json --yes --key mesh/throwaway/root-{root}.key");
        let mut command = crate::support::tallyguard();
        crate::support::run(command.args(sign.split(' ')).current_dir(mesh.scratch(""))).ok();
    }
    mesh.operator("recover halt halt.json").fails(3, "may be parked");
    let plan = mesh.plan().ok().json();
    let logs = plan["logs"].as_array().unwrap();
    assert!(logs.iter().any(|log| log["on_seat"] == follower && log["halted"] == true), "{plan:#}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

/// Replaces the set-up's three machines by three others, and keeps copies of the old ones' files.
const REPLACE_EVERY_MACHINE: &str = r#"
    mkdir old; for n in 1 2 3; do mkdir old/$n; cp -r node-$n/mesh node-$n/data old/$n; done
    zones=(- east west north)
    for n in 1 2 3; do
      new=$((n + 3))
      enrol node-$new; list_seat $new ${zones[n]}; publish; cp node.manifest node-$new
      tallyguard order add-seat $new
      start node-$new platform; start node-$new node
      tallyguard status --wait
      tallyguard order remove-seat $n
      stop node-$n node
      awk -v RS= -v ORS='\n\n' "!/\nid = $n\n/" mesh/tallyguard.toml > shorter.toml
      mv shorter.toml mesh/tallyguard.toml
      tallyguard status --wait
    done
    publish
"#;

/// The old machines start to recover on their old disks, at the new seats' addresses.
const ANSWER_FROM_OLD_MACHINES: &str = r#"
    for n in 1 2 3; do
      stop node-$((n + 3)) node
      rm -r node-$n/mesh node-$n/data; cp -r old/$n/mesh old/$n/data node-$n
    done
    for n in 1 2 3; do
      sed -i -E 's/\.1:(740[129])/.4:\1/; s/\.2:(740[129])/.5:\1/; s/\.3:(740[129])/.6:\1/' \
        node-$n/mesh/tallyguard.toml
      start node-$n node --start recover
    done
"#;

#[test]
fn machines_that_were_replaced_cannot_answer_for_the_seats() {
    let (mut operator, _) = Rehearsal::set_up();
    operator.shell(REPLACE_EVERY_MACHINE);
    operator.shell(ANSWER_FROM_OLD_MACHINES);
    for flags in ["", "--without 4 --without 5 --without 6"] {
        let plan = format!("tallyguard recover plan --timeout 1 {flags} 2>&1 || echo \"exit $?\"");
        let printed = operator.shell(&plan);
        assert_eq!(printed.matches("is not on the machine").count(), 3, "{printed}");
        assert!(printed.ends_with("exit 1\n"), "{printed}");
    }
    assert!(!operator.path("mesh/cells/main/proposal.json").exists());

    operator.shell(
        "for n in 1 2 3; do stop node-$n node; start node-$((n + 3)) node --start recover; done
        tallyguard recover plan",
    );
    operator.sign_and_apply("mesh");
    assert_eq!(operator.status()["cells"][0]["view"]["volumes"], 1);
}

#[test]
fn a_machine_that_was_absent_from_a_recovery_rejoins_once_it_has_the_new_charter() {
    let mesh = super::three_nodes();
    for is_recovery_node in [false, true] {
        mesh.cut_power();
        mesh.read_logs_on(0..2);
        mesh.plan_without(&[2]).ok();
        mesh.open_inactive();
        match is_recovery_node {
            true => mesh.read_logs_on([2]),
            false => mesh.nodes()[2].start().unwrap(),
        }
        mesh.sign_and_apply();
        mesh.healthy();
    }
}

#[test]
fn a_charter_from_before_a_recovery_is_an_obstacle_to_a_restart() {
    let mesh = super::three_nodes();
    let (path, old) = (mesh.cell().charter_path(), mesh.cell().charter().unwrap());
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.healthy();
    let node = &mesh.nodes()[0];
    node.start().unwrap();
    mesh.healthy();

    tallyguard_ops::files::document::Document::replace(&old, &path).unwrap();
    let obstacle = crate::support::eventually("the node warns", || {
        node.status(std::time::Duration::from_secs(5)).ok()?.restart_obstacle
    });
    assert_eq!(obstacle, tallyguard_protocol::status::RestartObstacle::MeshDirectory);
}

/// Such a warning would outlast the founding for a moment, and show beside a healthy cell.
#[test]
fn a_founder_does_not_miss_the_charter_that_is_yet_to_be_made() {
    let mesh = super::three_nodes();
    mesh.cut_power();
    mesh.read_logs_on([0]);

    // The manifest is checked after the charter, so this shows that the charter passed.
    std::fs::remove_file(mesh.cell().node_manifest_path()).unwrap();
    let obstacle = crate::support::eventually("the node warns", || {
        mesh.nodes()[0].status(std::time::Duration::from_secs(5)).ok()?.restart_obstacle
    });
    assert_eq!(obstacle, tallyguard_protocol::status::RestartObstacle::Manifest);
}
