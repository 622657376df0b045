//! Halts and recoveries beside keepers that are slow, or that go by another path.

use super::{all_can_park, assert_kept, await_logged, column, load, pids, signal_together};
use crate::middleman::Middleman;
use crate::support::{
    Local, Signal, TIMEOUT, Written, copy_files, eventually, freeze, run, signal,
};
use std::path::PathBuf;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::{CellPlan, LocalNode};
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_supervisor::node::NodeJob;
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

/// Also returns the pids of their keepers.
fn two_of_three_parked() -> (Local, Vec<Written>, Vec<u32>) {
    let mesh = Local::start(|it| (it.cells, it.restart) = (vec![CellPlan::new(3, 0)], false));
    let (written, before) = (load(&mesh).stop_unharmed(), all_can_park(&mesh));
    signal_together(&pids(&before, "pid")[..2], Signal::TERM);
    mesh.status_when("two have parked", |it| column(it, "state")[..2] == ["parked"; 2]);
    (mesh, written, pids(&before, "keeper_pid")[..2].to_vec())
}

fn start_in(node: &LocalNode, data_dir: PathBuf, purpose: FirstLaunch) -> Supervisor {
    node.kill();
    Supervisor::start(NodeJob { data_dir, ..node.job() }, purpose, Policy::default()).unwrap()
}

fn to_recover(mesh: &Local) -> FirstLaunch {
    FirstLaunch::Recover(Box::new(mesh.local.charters()[0].clone()))
}

#[test]
fn a_cell_whose_keepers_are_slow_is_neither_closed_nor_halted() {
    let (mesh, written, keepers) = two_of_three_parked();
    keepers.iter().copied().for_each(freeze);
    mesh.local.nodes()[..2].iter().for_each(|node| node.start().unwrap());
    let status = mesh.status_when("it names the keepers", |it| {
        it["cells"][0]["reason"].to_string().contains("[0, 1] started anew, beside a keeper")
    });
    assert_ne!(status["cells"][0]["verdict"], "closed");
    for command in [["recover", "--yes", "--timeout=2"], ["recover", "halt", "--timeout=10"]] {
        run(&mut mesh.command(&command)).fails(3, "keepers of seats [0, 1] have not answered");
    }

    keepers.iter().for_each(|&pid| signal(pid, Signal::CONT));
    assert_kept(&mesh, &written);
}

#[test]
fn a_halt_that_is_forced_on_it_is_not_called_done() {
    let (mesh, _, keepers) = two_of_three_parked();
    keepers.iter().copied().for_each(freeze);
    mesh.local.nodes()[..2].iter().for_each(|node| node.start().unwrap());
    eventually("the survivor has no leader", || {
        mesh.local.nodes()[2].status(TIMEOUT).unwrap().leader.is_none().then_some(())
    });
    run(&mut mesh.command(&["recover", "halt", "--cannot-resume"]))
        .fails(3, "seats [0, 1] may be parked");
}

/// Of two parked voters, seat 0's has a node that waits for its disk. Also returns that keeper's pid.
fn one_parked_voter_waits() -> (Local, u32) {
    let (mesh, _, keepers) = two_of_three_parked();
    let node = &mesh.local.nodes()[0];
    std::fs::rename(&node.data_dir, mesh.scratch("away")).unwrap();
    node.start().unwrap();
    await_logged(node, "this disk lacks its log");
    (mesh, keepers[0])
}

#[test]
fn a_waiting_node_that_halts_does_not_show_that_its_parked_voter_has_ended() {
    let (mesh, keeper) = one_parked_voter_waits();
    run(&mut mesh.command(&["recover", "draft-halt", "halt.json"])).ok();
    mesh.local.keys().sign_file(&mesh.scratch("halt.json")).unwrap();
    let _middleman = Middleman::intercepting(&mesh, move |seat, node, request| {
        if seat == 0 && matches!(request, AdminRequest::RootHalt(_)) {
            freeze(keeper);
        }
        ask(node, request, TIMEOUT).ok()
    });
    let halt = run(&mut mesh.command(&["recover", "halt", "halt.json"]));
    signal(keeper, Signal::CONT);
    halt.fails(3, "seats [0, 1] may be parked");
}

#[test]
fn a_node_that_hangs_up_before_it_says_what_is_parked_is_not_called_empty() {
    let (mesh, _) = one_parked_voter_waits();
    let node = &mesh.local.nodes()[1];
    std::fs::rename(&node.data_dir, mesh.scratch("also-away")).unwrap();
    node.start().unwrap();
    await_logged(node, "this disk lacks its log");
    let _middleman = Middleman::intercepting(&mesh, |_, node, request| match request {
        AdminRequest::Keeper | AdminRequest::Parking => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    let status = mesh.status_when("it has heard of both nodes", |it| {
        it["cells"][0]["reason"].to_string().contains("[0, 1] started anew")
    });
    assert_ne!(status["cells"][0]["verdict"], "closed");
    run(&mut mesh.command(&["recover", "--yes", "--timeout=2"])).fails(3, "may yet resume");
}

#[test]
fn no_recovery_node_starts_beside_a_silent_keeper() {
    let (mesh, _, keepers) = two_of_three_parked();
    let node = &mesh.local.nodes()[0];
    freeze(keepers[0]);
    let refusal = node.start_to(to_recover(&mesh)).unwrap_err().to_string();
    assert!(refusal.contains("keeper does not answer"), "{refusal}");
    drop(node.take_keeper());
    node.start_to(to_recover(&mesh)).unwrap();
}

#[test]
fn a_recovery_node_in_another_directory_still_ends_its_seats_parked_member() {
    let (mesh, ..) = two_of_three_parked();
    for node in &mesh.local.nodes()[..2] {
        let copy = copy_files(&node.data_dir, &mesh.scratch(&format!("copy-{}", node.seat)));
        drop(start_in(node, copy, to_recover(&mesh)));
    }
    mesh.local.nodes()[..2].iter().for_each(|node| node.start().unwrap());
    mesh.status_when("it is closed", |it| it["cells"][0]["verdict"] == "closed");
}

#[test]
fn nodes_that_are_started_in_other_directories_than_their_keepers_are_not_called_empty() {
    let (mesh, ..) = two_of_three_parked();
    let _nodes = Vec::from_iter(mesh.local.nodes()[..2].iter().map(|node| {
        start_in(node, mesh.scratch(&format!("other-{}", node.seat)), FirstLaunch::Join)
    }));
    run(&mut mesh.command(&["recover", "halt"])).fails(3, "keepers of seats [0, 1]");
}

#[test]
fn a_node_that_spells_its_directory_otherwise_still_resumes() {
    let (mesh, written, _) = two_of_three_parked();
    let _nodes = Vec::from_iter(mesh.local.nodes()[..2].iter().map(|node| {
        let link = mesh.scratch(&format!("link-{}", node.seat));
        std::os::unix::fs::symlink(&node.data_dir, &link).unwrap();
        start_in(node, link, FirstLaunch::Join)
    }));
    assert_kept(&mesh, &written);
}

/// An order has changed the number of voters. Two are parked, and the other nodes are dead. Also
/// returns the seats of those two, with their keepers' pids.
fn two_parked_after_an_order(voters: u8) -> (Local, Vec<(usize, u32)>) {
    let cells = vec![CellPlan::new(8 - voters, voters - 3)];
    let mesh = Local::start(|it| (it.cells, it.restart) = (cells, false));
    let keepers = pids(&all_can_park(&mesh), "keeper_pid");
    run(&mut mesh.command(&["order", "voters", &voters.to_string()])).ok();
    let before = mesh.status_when("that many voters can park", |it| {
        let seats = column(it, "state").into_iter().zip(column(it, "has_keeper"));
        let voting = Vec::from_iter(seats.filter(|it| it.0 == "voter"));
        it["healthy"] == true
            && voting.len() == usize::from(voters)
            && voting.iter().all(|it| it.1 == true)
    });
    let voting = (0..5).filter(|&seat| column(&before, "state")[seat] == "voter");
    let parked = Vec::from_iter(voting.take(2));
    let others = || (0..5).filter(|seat| !parked.contains(seat));
    others()
        .filter(|&seat| column(&before, "state")[seat] == "voter")
        .filter_map(|seat| mesh.local.nodes()[seat].pid())
        .for_each(freeze);
    others().for_each(|seat| mesh.local.nodes()[seat].kill());
    parked.iter().for_each(|&seat| mesh.local.nodes()[seat].stop().unwrap());
    (mesh, parked.iter().map(|&seat| (seat, keepers[seat])).collect())
}

#[test]
fn two_parked_voters_are_no_majority_of_a_cell_that_has_grown() {
    let (mesh, _) = two_parked_after_an_order(5);
    mesh.local.nodes().iter().for_each(|node| node.start().unwrap());
    mesh.status_when("it is closed", |it| it["cells"][0]["verdict"] == "closed");
    run(&mut mesh.command(&["recover", "--yes", "--timeout=0.1"])).fails(3, "waits for nodes");
}

#[test]
fn two_silent_keepers_may_hold_a_majority_of_one_that_has_shrunk() {
    let (mesh, parked) = two_parked_after_an_order(3);
    parked.iter().for_each(|it| freeze(it.1));
    mesh.local.nodes().iter().for_each(|node| node.start().unwrap());
    let seats = format!("{:?}", [parked[0].0, parked[1].0]);
    let status = mesh.status_when("it names the keepers", |it| {
        it["cells"][0]["reason"].to_string().contains(&format!("{seats} started anew, beside a"))
    });
    assert_ne!(status["cells"][0]["verdict"], "closed");
    run(&mut mesh.command(&["recover", "--yes", "--timeout=0.1"])).fails(3, "may yet resume");
    parked.iter().for_each(|it| signal(it.1, Signal::CONT));
}

#[test]
fn a_voter_that_was_replaced_unawares_makes_no_majority_with_a_parked_one() {
    let mesh = Local::start(|it| (it.cells, it.restart) = (vec![CellPlan::new(3, 1)], false));
    mesh.status_when("the spare has joined", |it| column(it, "state")[3] == "spare");
    let (nodes, pids) = (mesh.local.nodes(), pids(&mesh.healthy(), "pid"));
    freeze(pids[0]);
    mesh.status_when("the spare votes", |it| {
        it["healthy"] == true
            && column(it, "state")[3] == "voter"
            && column(it, "has_keeper")[2] == true
    });
    [1, 3].into_iter().for_each(|seat| freeze(pids[seat]));
    [1, 3].into_iter().for_each(|seat| nodes[seat].kill());
    nodes[2].stop().unwrap();
    [1, 2, 3].into_iter().for_each(|seat| nodes[seat].start().unwrap());
    signal(pids[0], Signal::CONT);
    mesh.status_when("it is closed", |it| it["cells"][0]["verdict"] == "closed");
    run(&mut mesh.command(&["recover", "--yes"])).fails(3, "");
}

#[test]
fn nor_does_one_that_has_missed_the_growth_of_its_cell() {
    let mesh = Local::start(|it| (it.cells, it.restart) = (vec![CellPlan::new(3, 2)], false));
    let (nodes, pids) = (mesh.local.nodes(), pids(&all_can_park(&mesh), "pid"));
    freeze(pids[2]);
    run(&mut mesh.command(&["order", "voters", "5"]));
    mesh.status_when("five vote", |it| {
        let view = &it["cells"][0]["view"];
        view["voters"] == 5 && view["swap_is_open"] == false
    });
    eventually("seat 0 knows", || {
        nodes[0].status(TIMEOUT).ok()?.view.filter(|it| it.voters == 5 && !it.swap_is_open)
    });
    [1, 3, 4].into_iter().for_each(|seat| freeze(pids[seat]));
    [1, 3, 4].into_iter().for_each(|seat| nodes[seat].kill());
    nodes[0].stop().unwrap();
    [0, 1, 3, 4].into_iter().for_each(|seat| nodes[seat].start().unwrap());
    signal(pids[2], Signal::CONT);
    mesh.status_when("it is closed", |it| it["cells"][0]["verdict"] == "closed");
}
