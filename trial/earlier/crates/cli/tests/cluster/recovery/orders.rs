//! What the operator has ordered holds after a recovery, whichever old logs the hosts kept.

use super::abandoned::{OTHER, two_cells};
use super::three_nodes;
use crate::middleman::Middleman;
use crate::support::{
    BINARY, Local, Program, Signal, TIMEOUT, delay_syncs, run, signal, tallyguard,
};
use std::time::Duration;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::test_node;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::CellPlan;
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::order::{Action, Order, SignedOrder};
use tallyguard_protocol::status::{Condition, SeatState};

const SYNC_MS: u64 = 200;

impl Local {
    /// Gives an order, and returns copies of the first cell's disks from before it until its end.
    fn copy_disks_throughout(&self, order: &str) -> Vec<Vec<Snapshot>> {
        let copy_frozen = || {
            let pids = || self.nodes().iter().filter_map(|node| node.pid());
            pids().for_each(|pid| signal(pid, Signal::STOP));
            let copy = self.copy_disks();
            pids().for_each(|pid| signal(pid, Signal::CONT));
            copy
        };
        let mut copies = vec![copy_frozen()];
        self.nodes().iter().for_each(|node| delay_syncs(node, SYNC_MS));
        std::thread::scope(|scope| {
            let command = scope.spawn(|| self.operator(order).ok());
            while !command.is_finished() {
                std::thread::sleep(Duration::from_millis(SYNC_MS / 2));
                copies.push(copy_frozen());
            }
        });
        copies.push(copy_frozen());
        copies
    }
}

/// Gives an order for the volume `v`, and recovers from the oldest logs that any plan accepts.
fn after_the_earliest_recovery(order: &str) -> Local {
    let mesh = Local::start(|options| {
        options.cells = vec![CellPlan::new(3, 0); 2];
        options.node = test_node::image(BINARY);
    });
    mesh.sign_volume(&["--new", "--cell=main"]);
    mesh.volume().put("attempts left", "2");
    let copies = mesh.copy_disks_throughout(order);
    mesh.cut_power();
    let is_accepted = |copy: &Vec<Snapshot>| {
        mesh.cut_power();
        mesh.restore_disks(copy, 0..3);
        mesh.plan().code == Some(0)
    };
    assert!(copies.iter().position(is_accepted) > Some(0), "only the oldest logs are refused");
    mesh.sign_and_apply();
    mesh
}

fn launch(mesh: &Local) -> Program {
    let words = ["run", "kv", "--manifest=manifests/v.manifest", "--disk=v", "--timeout=60"];
    Program::start(&mut mesh.command(&words))
}

#[test]
fn a_retired_volume_stays_destroyed() {
    let mesh = after_the_earliest_recovery("order retire --volume v --yes");
    launch(&mesh).refused("destroyed", 5);
}

#[test]
fn a_volume_stays_with_the_program_that_it_was_given_to() {
    let mesh = after_the_earliest_recovery("order set-program other --volume v --yes");
    launch(&mesh).refused("wrong_program", 5);
}

#[test]
fn a_moved_volume_is_not_live_in_its_old_cell_too() {
    let mesh = after_the_earliest_recovery("order move --volume v --to cell1");
    let (old_manifest, old_disk) = (
        Snapshot::of_dir(&mesh.scratch("manifests")).unwrap(),
        Snapshot::of_dir(&mesh.scratch("v")).unwrap(),
    );
    mesh.sign_volume(&[]);
    mesh.volume().put("attempts left", "0");
    old_manifest.restore(&mesh.scratch("manifests")).unwrap();
    old_disk.restore(&mesh.scratch("v")).unwrap();
    launch(&mesh).refused("stale", 5);
}

#[test]
fn a_successor_sends_a_volume_that_its_log_has_given_up_only_once_it_is_activated() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell=main"]);
    mesh.volume().put("key", "value");
    // The other cell takes nothing while it lacks this floor. The tools would not send the order.
    mesh.operator("order program-floor kv 1 --yes --cell main").ok();
    mesh.operator(&format!("order move --volume v --to {OTHER} --out move.json --sequence 2")).ok();
    let order = Box::new(SignedOrder::load(&mesh.scratch("move.json")).unwrap());
    let leader = &mesh.cell().client_addresses()[mesh.leader()];
    ask(leader, &AdminRequest::Order(order), Duration::from_secs(60)).unwrap();
    mesh.cut_power();
    mesh.operator(&format!("order program-floor kv 1 --yes --cell {OTHER}")).ok();

    let planned = mesh.plan().ok().json();
    assert_eq!(planned["plan"]["detail"]["last_order"]["sequence"], 2);
    assert_eq!(planned["plan"]["detail"]["last_order"]["is_carried_out"], true);
    mesh.open_inactive();
    // Time in which a leader would send a shipment four times.
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(mesh.status()["cells"][1]["view"]["volumes"], 0);
    mesh.finish([1, 2]);
    assert_eq!(mesh.volume().get("key").as_deref(), Some("value"));
    assert_eq!(mesh.status()["cells"][1]["view"]["volumes"], 1);
}

#[test]
fn a_move_that_was_cut_off_is_not_reported_as_undone() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell=main"]);
    mesh.operator("order move --volume v --to main").ok();
    // The cell carries the order out, and the command dies before it can note that.
    mesh.operator(&format!("order move --volume v --to {OTHER} --out move.json --sequence 1")).ok();
    let order = Box::new(SignedOrder::load(&mesh.scratch("move.json")).unwrap());
    let leader = &mesh.cell().client_addresses()[mesh.leader()];
    ask(leader, &AdminRequest::Order(order), Duration::from_secs(60)).unwrap();
    mesh.volume().put("key", "value");
    mesh.operator("order move --volume v --to main").fails(1, "has sent it to cell cell1");

    mesh.operator(&format!("order move --volume v --to {OTHER}")).ok();
    mesh.operator("order move --volume v --to main").ok();
    mesh.local.nodes()[3..].iter().for_each(|node| node.kill());
    assert_eq!(mesh.volume().get("key").as_deref(), Some("value"));
}

#[test]
fn a_move_may_name_a_volume_that_was_retired_two_cells_further_on() {
    let mesh = crate::support::Local::start(|options| {
        options.cells = vec![tallyguard_dev::CellPlan::new(3, 0); 3];
    });
    mesh.sign_volume(&["--new", "--cell=main"]);
    for order in ["move --to cell1", "move --to cell2", "retire --yes"] {
        mesh.operator(&format!("order {order} --volume v")).ok();
    }
    for _first_and_repeated in 0..2 {
        mesh.operator("order move --to main --volume v").ok();
    }
}

#[test]
fn a_plan_is_void_once_a_machine_that_offered_has_been_revoked() {
    let mesh = three_nodes();
    mesh.kv("v", &mesh.scratch("v")).booted().put("key", "value");
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    mesh.operator("order revoke-machine main-2 --yes --timeout 0.2").fails(3, "MAY STILL SERVE");
    mesh.apply().fails(2, "has been revoked since");

    mesh.nodes()[2].kill();
    mesh.plan_without(&[2]).ok();
    mesh.sign_and_apply();
    assert_eq!(mesh.kv("v", &mesh.scratch("v")).booted().get("key").as_deref(), Some("value"));
}

#[test]
fn a_limited_key_signs_only_programs_that_will_follow_a_recovery() {
    let mesh = three_nodes();
    let sign_with_serial = |serial: u32| {
        mesh.operator(&format!("signer new {serial}.key --serial {serial} --volume-prefix v")).ok();
        for root in ["root-1.key", "root-2.key"] {
            let mut sign = tallyguard();
            sign.args(["root", "sign", "--yes", "--key"]).arg(mesh.local.keys().dir.join(root));
            run(sign.arg(mesh.scratch(&format!("{serial}.key.delegation")))).ok();
        }
        mesh.try_sign_volume(&["--signing-key", &format!("{serial}.key")])
    };
    sign_with_serial(2).fails(2, "would not boot after a recovery");
    sign_with_serial(1).ok();
    mesh.volume().put("key", "value");
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_eq!(mesh.volume().get("key").as_deref(), Some("value"));
}

#[test]
fn an_order_gets_its_receipt_though_the_whole_cell_is_paused_past_every_timeout() {
    let mesh = Local::start(|options| {
        options.cells = vec![CellPlan::new(3, 0)];
        options.node = test_node::image(BINARY);
    });
    mesh.kv("v", &mesh.scratch("v")).booted();
    mesh.nodes().iter().for_each(|node| delay_syncs(node, SYNC_MS));
    let pids = Vec::from_iter(mesh.nodes().iter().filter_map(|node| node.pid()));
    std::thread::scope(|scope| {
        let order = "order set-program other --volume v --yes --timeout 120";
        let command = scope.spawn(|| mesh.operator(order).ok());
        while !command.is_finished() {
            pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
            std::thread::sleep(Duration::from_millis(1300));
            pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
            std::thread::sleep(Duration::from_millis(SYNC_MS / 2));
        }
    });
}

#[test]
fn a_command_that_fails_halfway_says_which_volumes_it_has_destroyed() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell=main", "--volume=w"]);
    mesh.operator(&format!("order move --volume w --to {OTHER}")).ok();
    let mut said = String::new();
    // The cells are asked in the order of their lineages, so each in turn is out of reach.
    for (silent, destroyed) in [(0..3, "w"), (3..6, "v")] {
        let _middleman = Middleman::intercepting(&mesh, move |seat, node, request| {
            ask((!silent.contains(&seat)).then_some(node)?, request, TIMEOUT).ok()
        });
        let failed = mesh.operator("order retire --volume v --volume w --yes --timeout 3");
        let failed = failed.fails(3, "cell");
        if failed.stderr.contains(&format!("for [{destroyed:?}]")) {
            said += &failed.stderr;
        }
    }
    assert!(said.contains("1 of this command's 2 orders WERE ACCEPTED"), "{said}");
}

#[test]
fn an_install_on_a_serving_cell_carries_out_no_withdrawn_revocation() {
    let mesh = three_nodes();
    mesh.kv("v", &mesh.scratch("v")).booted().put("key", "value");
    let middleman = Middleman::intercepting(&mesh, |_, _, _| None);
    mesh.operator("order revoke-machine host --yes --timeout 0.1").fails(3, "only pending");
    drop(middleman);
    mesh.operator("order withdraw").ok();
    for _with_and_without_the_receipt in 0..2 {
        let said = mesh.operator("cell install").ok().stderr;
        assert_eq!(mesh.kv("v", &mesh.scratch("v")).booted().get("key").unwrap(), "value");
        assert!(said.contains("still pending"), "{said}");
        std::fs::remove_dir_all(mesh.cell().dir.join("receipts")).unwrap();
    }
}

#[test]
fn a_slow_cell_still_shows_that_the_directory_lacks_another() {
    let mesh = three_nodes();
    // A cell's record of another is a floor of 0 with this name.
    let cell = mesh.cell().charter().unwrap().id();
    let program = format!("tallyguard cell {}", "07".repeat(32));
    let order = Order { cell, sequence: 1, action: Action::ProgramFloor { program, version: 0 } };
    mesh.local.keys().signer.sign(order).create(&mesh.scratch("record")).unwrap();
    mesh.operator("order submit record").ok();
    let _middleman = Middleman::new(&mesh, |_, request, reply| {
        if matches!(request, AdminRequest::Review { .. }) {
            std::thread::sleep(Duration::from_millis(1200));
        }
        reply
    });
    mesh.try_sign_volume(&["--new"]).fails(2, "knows of a cell");
    for command in ["order revoke-machine host --yes", "volume list", "events"] {
        mesh.operator(command).fails(2, "knows of a cell");
    }
}

/// Every answer to a request that `is_slow` takes three seconds.
fn slow_link(mesh: &Local, is_slow: fn(&AdminRequest) -> bool) -> Middleman<'_> {
    Middleman::new(mesh, move |_, request, reply| {
        if is_slow(request) {
            std::thread::sleep(Duration::from_secs(3));
        }
        reply
    })
}

#[test]
fn a_cell_whose_every_answer_is_slow_is_not_taken_for_down() {
    let mesh = three_nodes();
    let program = format!("tallyguard cell {}", "07".repeat(32));
    let (cell, action) =
        (mesh.cell().charter().unwrap().id(), Action::ProgramFloor { program, version: 0 });
    let order = mesh.local.keys().signer.sign(Order { cell, sequence: 1, action });
    order.create(&mesh.scratch("record")).unwrap();
    mesh.operator("order submit record").ok();
    let _link = slow_link(&mesh, |request| !matches!(request, AdminRequest::Inspect { .. }));
    mesh.try_sign_volume(&[]).fails(2, "knows of a cell");
}

#[test]
fn a_slow_successor_still_shows_that_the_directory_is_out_of_date() {
    let mesh = three_nodes();
    mesh.copy_directory();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    let _link = slow_link(&mesh, |request| matches!(request, AdminRequest::Inspect { .. }));
    std::fs::copy(mesh.dir.join("tallyguard.toml"), mesh.scratch("copy/tallyguard.toml")).unwrap();
    let sign = format!(
        "manifest program --name kv --security-version 1 --volume v --out out --image {BINARY}"
    );
    mesh.in_copy(&sign).fails(2, "out of date");
}

fn withdraw_a_revocation_and_lose_the_receipts(mesh: &Local) {
    let middleman = Middleman::intercepting(mesh, |_, _, _| None);
    mesh.operator("order revoke-machine host --yes --timeout 0.1").fails(3, "only pending");
    drop(middleman);
    mesh.operator("order withdraw").ok();
    std::fs::remove_dir_all(mesh.cell().dir.join("receipts")).unwrap();
}

#[test]
fn an_install_with_no_receipt_takes_no_spares_word_that_the_cell_is_inactive() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 2)]);
    withdraw_a_revocation_and_lose_the_receipts(&mesh);
    // Whichever seats have the votes by now, only the others lie.
    let middleman = Middleman::new(&mesh, |seat, _, mut reply| {
        if let AdminReply::Status(status) = &mut reply
            && status.view.as_ref().is_some_and(|it| it.seats[seat].state == SeatState::Spare)
        {
            status.condition = Condition::AwaitingActivation;
        }
        reply
    });
    assert!(mesh.operator("cell install --timeout 120").ok().stderr.contains("still pending"));
    drop(middleman);
    mesh.kv("v", &mesh.scratch("v")).booted();
}

#[test]
fn an_install_with_no_receipt_takes_no_slow_or_silent_cell_for_an_inactive_one() {
    let mesh = three_nodes();
    withdraw_a_revocation_and_lose_the_receipts(&mesh);
    let is_challenge = |request: &AdminRequest| matches!(request, AdminRequest::Inspect { .. });

    let middleman = Middleman::intercepting(&mesh, move |_, node, request| {
        ask((!is_challenge(request)).then_some(node)?, request, TIMEOUT).ok()
    });
    mesh.operator("cell install --timeout 3").fails(3, "whether it has been activated");
    drop(middleman);
    let link = slow_link(&mesh, is_challenge);
    assert!(mesh.operator("cell install --timeout 120").ok().stderr.contains("still pending"));
    drop(link);
    mesh.kv("v", &mesh.scratch("v")).booted();
}

#[test]
fn status_does_not_say_that_a_cell_lacks_a_floor_on_the_word_of_nodes_that_lag() {
    let mesh = super::three_nodes();
    mesh.operator("order node-floor 1 --yes").ok();
    let _middleman = Middleman::new(&mesh, |_, _, mut reply| {
        if let AdminReply::Status(status) = &mut reply {
            status.view.iter_mut().for_each(|view| view.node_floor = 0);
        }
        reply
    });
    let cell = mesh.operator("status --wait --json").ok().json()["cells"][0].take();
    assert_eq!(cell["lacks"], serde_json::json!([]));
}
