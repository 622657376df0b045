//! Machines that had no vote take part in a recovery: with their logs, and as its first voters.

use super::{assert_kept, load};
use crate::support::rehearsal::Rehearsal;
use crate::support::{Local, Signal, TIMEOUT, copy_files, eventually, freeze, signal};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::net::{LinkFault, Switchboard};
use tallyguard_control::admin_client::ask;
use tallyguard_dev::CellPlan;
use tallyguard_enclave::Dir;
use tallyguard_node::log::{self, LogKeys};
use tallyguard_node_core::{LogRecord, ReplayedLog};
use tallyguard_ops::files::document::Document;
use tallyguard_ops::in_parallel;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::wire;

fn applied(mesh: &Local, seat: usize) -> Option<u64> {
    let address = mesh.nodes()[seat].addresses.client.to_string();
    match ask(&address, &AdminRequest::Status, TIMEOUT) {
        Ok(AdminReply::Status(status)) => Some(status.applied),
        _ => None,
    }
}

/// The last entry in the seat's log, and how many of its records take at least `size` bytes.
fn logged(mesh: &Local, seat: usize, size: usize) -> (u64, usize) {
    let ((secrets, cell), dir) = (mesh.first_nodes_secrets(), Dir::at(mesh.disk(seat)).unwrap());
    let (member, checkpoints) = log::members(&dir, cell).unwrap().pop_first().unwrap();
    let keys = LogKeys::new(&secrets.sealing_key, cell, member);
    let read = log::read::<LogRecord>(&dir, &keys, &checkpoints, wire::NODE_LOG);
    // Its node may still be writing.
    let records = Vec::from_iter(read.map_while(Result::ok));
    let large = records.iter().filter(|it| wire::canonical(it).len() >= size).count();
    let replayed = ReplayedLog::replay(member, records).unwrap();
    (replayed.map_or(0, |log| log.summary().position.last_index), large)
}

/// Returns copies of the disks, in which a cut-off leader has entries for `requests` that will never commit.
/// The cut must last until another leads, since its links deliver those entries when they heal.
/// None if its log did not grow by an entry that could hold one: on a busy machine it may lose the lead first.
fn depose_leader(
    mesh: &Local,
    links: &Switchboard,
    requests: &[AdminRequest],
) -> Option<(Vec<Snapshot>, LinkFault)> {
    let (leader, mut disks) = (mesh.leader(), mesh.copy_disks());
    let size = wire::canonical(&requests[0]).len();
    let before = logged(mesh, leader, size);
    let others = (0..4).filter(|&other| other != leader);
    let cut = links.cut(others.flat_map(|other| [(leader, other), (other, leader)]));
    let address = mesh.nodes()[leader].addresses.client.to_string();
    in_parallel(requests, |request| ask(&address, request, Duration::from_millis(100)).is_ok());
    let has_logged = || {
        let (last_entry, large) = logged(mesh, leader, size);
        last_entry > before.0 && large > before.1
    };
    let asked = Instant::now();
    while !has_logged() && asked.elapsed() < Duration::from_secs(10) {
        std::thread::sleep(Duration::from_millis(20));
    }
    mesh.nodes()[leader].kill();
    disks[leader] = Snapshot::of_dir(&mesh.disk(leader)).unwrap();
    has_logged().then_some((disks, cut))
}

/// A closed cell in which only the spare's log went on after the leader was deposed.
fn with_a_later_spare(requests: impl Fn(&Local) -> Vec<AdminRequest>) -> Local {
    let mesh = (0..10).find_map(|_| try_with_a_later_spare(&requests));
    mesh.expect("a leader that is cut off logs what it is asked")
}

fn try_with_a_later_spare(requests: impl Fn(&Local) -> Vec<AdminRequest>) -> Option<Local> {
    let links = Arc::new(Switchboard::new(|_, _| Duration::ZERO));
    let mesh = Local::start(|options| {
        let links = links.clone();
        options.cells = vec![CellPlan::new(3, 1)];
        options.detour =
            Some(Arc::new(move |from, to, real| links.reroute(from, to, real).unwrap()));
    });
    mesh.status_when("the spare has joined", |status| status["nodes"][3]["state"] == "spare");
    let boot = || mesh.kv("a", &mesh.scratch("a")).booted();
    let mut owner = boot();
    let (old, cut) = depose_leader(&mesh, &links, &requests(&mesh))?;
    owner.put("key", "acked");
    drop(owner);
    // A boot puts its volume's writes in the log, which is all that a spare is sent.
    drop(boot());
    let applied = |seat| applied(&mesh, seat);
    let booted = (0..3).filter_map(applied).max().unwrap();
    eventually("the spare has the boot", || applied(3).filter(|&index| index >= booted));
    mesh.cut_power();
    drop(cut);
    mesh.restore_disks(&old, 0..3);
    Some(mesh)
}

#[track_caller]
fn assert_has_the_write(mesh: &Local) {
    assert_eq!(mesh.kv("a", &mesh.scratch("a")).booted().get("key").as_deref(), Some("acked"));
}

#[test]
fn a_spares_log_of_a_later_term_is_chosen_over_the_long_tail_of_a_deposed_leader() {
    let mesh = with_a_later_spare(|_| vec![AdminRequest::Review { nonce: Hash::random() }; 60]);
    mesh.read_logs_on(0..4);
    let plan = mesh.plan_despite_damage(&[]).ok().json();
    let logs = plan["logs"].as_array().unwrap().iter();
    let mut chosen = logs.filter(|log| log["member"] == plan["plan"]["chosen"]["member"]);
    assert_eq!(chosen.next().unwrap()["on_seat"], 3, "{plan:#}");
    mesh.sign_and_apply();
    assert_has_the_write(&mesh);
}

#[test]
fn the_signers_may_drop_a_revocation_that_only_its_own_machine_shows_to_be_void() {
    let revocation = |mesh: &Local| {
        let sequence = mesh.status()["cells"][0]["view"]["next_order"].clone();
        let sign = "order revoke-machine main-3 --cell main --yes --out order.json --sequence";
        mesh.operator(&format!("{sign} {sequence}")).ok();
        vec![AdminRequest::Order(Box::new(Document::load(&mesh.scratch("order.json")).unwrap()))]
    };
    let mesh = with_a_later_spare(revocation);
    mesh.plan().fails(1, "--revocation-withdrawn 3");
    mesh.operator("recover plan --revocation-withdrawn 3 --accept-damage").ok();
    assert!(mesh.sign_plan(1).ok().stderr.contains("WARNING: a log REVOKES"));
    mesh.sign_and_apply();
    assert_has_the_write(&mesh);
    assert_eq!(mesh.status()["cells"][0]["view"]["revoked_machines"], serde_json::json!([]));
}

#[test]
fn spares_take_the_votes_when_most_voters_machines_are_gone() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 2)]);
    let written = mesh.cut_power_under(load(&mesh));
    for gone in 0..2 {
        copy_files(&mesh.disk(gone), &mesh.disk(2));
    }
    mesh.read_logs_on([2]);
    mesh.plan_without(&[0, 1, 3, 4]).fails(1, "too few machines run a recovery node");
    mesh.read_logs_on(3..5);
    mesh.plan_without(&[0, 1]).ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
    let votes = |status: &serde_json::Value, seat: usize| status["nodes"][seat]["state"] == "voter";
    mesh.status_when("the three that are left vote", |it| (2..5).all(|seat| votes(it, seat)));
}

#[test]
fn new_machines_take_the_votes_when_there_are_no_spares() {
    let (mut operator, _) = Rehearsal::set_up();
    let load = operator.load();
    load.progress(20);
    let written = load.kill();
    operator.shell(
        "for n in 1 2 3; do stop node-$n node; done
        enrol node-4; list_seat 4 east; enrol node-5; list_seat 5 west; publish
        for n in 4 5; do
          cp node.manifest node-$n; cp -r node-$((n - 3))/data node-$n; start node-$n platform
        done
        for n in 3 4 5; do start node-$n node --start recover; done
        tallyguard recover plan --without 1 --without 2",
    );
    operator.sign_and_apply("mesh");
    operator.shell("publish");
    operator.assert_kept(&written);
    eventually("the three that run vote", || {
        let status = operator.status();
        (2..5).all(|at| status["nodes"][at]["state"] == "voter").then_some(())
    });
    operator.shell("tallyguard order remove-seat 1; tallyguard order remove-seat 2");
}

/// The voters were only frozen. A thief of the old identity's secret could answer in the same way.
#[test]
fn the_answer_of_a_replaced_identity_does_not_make_its_successor_look_superseded() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 3)]);
    mesh.healthy();
    let old_voters = [0, 1, 2].map(|seat| mesh.node_pid(seat));
    old_voters.iter().for_each(|&pid| freeze(pid));
    for seat in 0..3 {
        mesh.nodes()[seat + 3].kill();
        copy_files(&mesh.disk(seat), &mesh.disk(seat + 3));
    }
    mesh.read_logs_on(3..6);
    mesh.plan_despite_damage(&[0, 1, 2]).ok();
    mesh.sign_and_apply();
    old_voters.iter().for_each(|&pid| signal(pid, Signal::CONT));
    let challenge = tallyguard_recovery_rules::Challenge::new(Hash::random()).request();
    let first_seat = mesh.nodes()[0].addresses.client.to_string();
    eventually("the old identity answers again", || {
        matches!(ask(&first_seat, &challenge, TIMEOUT), Ok(AdminReply::Inspection(_))).then_some(())
    });

    let status = mesh.operator("status --json --timeout 120").ok().json();
    let (cell, note) = (&status["cells"][0], &status["nodes"][0]["note"]);
    assert_eq!(cell["open"], true, "{cell:#}");
    assert_eq!(cell["id"], mesh.cell().charter().unwrap().id().to_string());
    assert!(note.as_str().unwrap().contains("runs under another charter"), "{status:#}");
}
