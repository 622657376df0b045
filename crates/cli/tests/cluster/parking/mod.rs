//! Cells whose nodes all stop, and resume with no key.

mod copies;
mod data_paths;
mod disks;
mod hostile;
mod new_mounts;
mod recoveries;
mod rollouts;
mod second_launches;
mod stalls;
mod strangers;
mod unfinished_changes;

use crate::support::{
    BINARY, Dev, Load, Local, Mesh, Signal, Written, eventually, freeze, run, signal,
};
use serde_json::Value;
use std::path::PathBuf;
use tallyguard_adversary::test_node::{self, Crash};
use tallyguard_dev::{CellPlan, LocalNode};

const VOLUMES: [&str; 4] = ["a", "b", "c", "d"];

fn load(mesh: &Mesh) -> Load {
    let load = Load::start(VOLUMES.map(|name| {
        let mut kv = mesh.run_command("kv", name, &mesh.scratch(name));
        kv.arg("--timeout=300");
        kv
    }));
    load.progress(20);
    load
}

#[track_caller]
fn assert_kept(mesh: &Mesh, written: &[Written]) {
    for (name, written) in VOLUMES.iter().zip(written) {
        written.survives_in(mesh.kv(name, &mesh.scratch(name)));
    }
}

fn column(status: &Value, name: &str) -> Vec<Value> {
    status["nodes"].as_array().unwrap().iter().map(|node| node[name].clone()).collect()
}

#[track_caller]
fn all_can_park(mesh: &Mesh) -> Value {
    mesh.status_when("every node can park", |it| {
        it["healthy"] == true && column(it, "has_keeper").iter().all(|has| has == true)
    })
}

/// A node that starts late may find a majority at work, and then joins it as a new member.
#[track_caller]
fn await_resumed_majority(mesh: &Mesh, before: &Value) {
    let pairs = |after: &Value, name| column(before, name).into_iter().zip(column(after, name));
    mesh.status_when("every node has restarted", |after| {
        pairs(after, "pid").all(|(old, new)| new.is_u64() && new != old)
    });
    let after = all_can_park(mesh);
    assert_eq!(after["mesh_id"], before["mesh_id"]);
    let kept = pairs(&after, "member").map(|(old, new)| old == new);
    let resumed = pairs(&after, "resumes").map(|(old, new)| new.as_u64() > old.as_u64());
    assert!(kept.clone().eq(resumed) && kept.filter(|&it| it).count() >= 3, "{after:#}");
}

fn three_that_stay_down() -> Local {
    let mesh = Local::start(|it| (it.cells, it.restart) = (vec![CellPlan::new(3, 0)], false));
    all_can_park(&mesh);
    mesh
}

#[track_caller]
fn await_logged(node: &LocalNode, words: &str) {
    eventually(words, || std::fs::read_to_string(&node.log).unwrap().contains(words).then_some(()))
}

/// Seat 2 is lost, seat 1 resumes, and seat 0 waits for its disk. Returns where that is.
fn wait_for_a_disk(mesh: &Local) -> PathBuf {
    let (nodes, away) = (mesh.local.nodes(), mesh.scratch("away"));
    nodes[2].kill();
    nodes[..2].iter().for_each(|node| node.stop().unwrap());
    std::fs::rename(&nodes[0].data_dir, &away).unwrap();
    nodes.iter().for_each(|node| node.start().unwrap());
    await_logged(&nodes[0], "this disk lacks its log");
    await_logged(&nodes[1], "resuming the parked member");
    away
}

fn signal_together(pids: &[u32], how: Signal) {
    pids.iter().copied().for_each(freeze);
    for how in [how, Signal::CONT] {
        pids.iter().for_each(|&pid| signal(pid, how));
    }
}

fn pids(status: &Value, name: &str) -> Vec<u32> {
    column(status, name).iter().map(|pid| pid.as_u64().unwrap() as u32).collect()
}

#[test]
fn a_cell_resumes_each_time_that_all_its_nodes_get_sigterm() {
    let dev = Dev::start(&[]);
    let load = load(&dev);
    for _ in 0..4 {
        let before = all_can_park(&dev);
        signal_together(&pids(&before, "pid"), Signal::TERM);
        await_resumed_majority(&dev, &before);
        load.progress(20);
    }
    assert_kept(&dev, &load.stop_unharmed());
}

#[test]
fn so_does_one_whose_nodes_all_panic_or_run_out_of_memory() {
    let mesh =
        Local::start(|options| (options.node, options.restart) = (test_node::image(BINARY), false));
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    for how in [Crash::Panic, Crash::FailedAllocation] {
        let before = all_can_park(&mesh);
        nodes.iter().for_each(|node| test_node::crash(&node.process().unwrap(), how).unwrap());
        eventually("all have crashed", || nodes.iter().all(|it| it.crashes() == 1).then_some(()));
        nodes.iter().for_each(|node| node.start().unwrap());
        await_resumed_majority(&mesh, &before);
        load.progress(20);
    }
    assert_kept(&mesh, &load.stop_unharmed());
}

/// Any thread may take a signal, and `kill` prefers the one whose id it is given.
fn thread_of(node: &LocalNode, name: &str) -> u32 {
    let threads = std::fs::read_dir(format!("/proc/{}/task", node.pid().unwrap())).unwrap();
    let is_it = |it: &std::fs::DirEntry| {
        std::fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it.trim_end() == name)
    };
    threads.flatten().find(is_it).unwrap().file_name().to_str().unwrap().parse().unwrap()
}

#[test]
fn so_does_one_whose_sigabrt_reaches_the_thread_that_parks() {
    let mesh = Local::start(|options| options.restart = false);
    let (before, load) = (all_can_park(&mesh), load(&mesh));
    let nodes = mesh.local.nodes();
    nodes.iter().for_each(|node| signal(thread_of(node, "stopping"), Signal::ABORT));
    eventually("all have crashed", || nodes.iter().all(|it| it.crashes() == 1).then_some(()));
    nodes.iter().for_each(|node| node.start().unwrap());
    await_resumed_majority(&mesh, &before);
    assert_kept(&mesh, &load.stop_unharmed());
}

/// It may hold a lock that the stop needs.
#[test]
fn a_thread_that_is_sent_sigabrt_goes_on() {
    let mesh = Local::with_slowable_disks(3);
    let node = &mesh.local.nodes()[0];
    all_can_park(&mesh);
    test_node::hold_exit(&node.process().unwrap()).unwrap();
    await_logged(node, "will hold up the exit");
    let thread = thread_of(node, "log writer");
    signal(thread, Signal::ABORT);
    // A signal is blocked for as long as its handler runs.
    for set in ["ShdPnd", "SigBlk"] {
        eventually("the handler returns", || {
            let status = std::fs::read_to_string(format!("/proc/{thread}/status"));
            status.expect("the handler ended the node").find(&format!("{set}:\t{:016x}", 0))
        });
    }
    eventually("it has parked", || {
        let state = std::fs::read_to_string(node.log.with_file_name("keeper.json")).unwrap();
        serde_json::from_str::<Value>(&state).ok()?["parked"].get(0).cloned()
    });
}

#[test]
fn a_cell_that_has_shrunk_is_not_said_to_have_restarted_beside_parked_voters() {
    shrink_and_park_most_voters(|_| {});
}

#[test]
fn nor_by_a_mesh_directory_that_missed_the_shrinking() {
    shrink_and_park_most_voters(|mesh| {
        std::fs::remove_file(mesh.local.dir().cells()[0].dir.join("shrunk")).unwrap()
    });
}

fn shrink_and_park_most_voters(after_the_order: fn(&Local)) {
    let mesh = Local::start(|_| {});
    all_can_park(&mesh);
    run(&mut mesh.command(&["order", "voters", "3", "--yes", "--timeout=120"])).ok();
    after_the_order(&mesh);
    let states = column(&all_can_park(&mesh), "state");
    let mut nodes = Vec::from_iter(mesh.local.nodes().iter().zip(states));
    nodes.sort_by_key(|(_, state)| state != "voter");
    nodes[..2].iter().for_each(|(node, _)| node.stop().unwrap());
    nodes[2..].iter().for_each(|(node, _)| node.kill());
    nodes[2..].iter().for_each(|(node, _)| node.start().unwrap());
    let status = mesh.status_when("those three have no state", |it| {
        column(it, "note").iter().filter(|it| it.to_string().contains("with no state")).count() == 3
    });
    assert_eq!(status["cells"][0]["condition"], "no_majority", "two voters of three are parked");
}

/// The stops catch nodes at every step of joining and of resuming.
#[test]
fn restarts_with_no_pacing_at_all_fail_no_call() {
    let mesh = Local::start(|_| {});
    let load = load(&mesh);
    for step in 0..60 {
        if let Some(node) = mesh.local.nodes()[step * 3 % 5].process() {
            node.enclave.terminate().unwrap();
        }
        std::thread::sleep(std::time::Duration::from_millis(step as u64 * 37 % 150));
    }
    let written = load.stop_unharmed();
    all_can_park(&mesh);
    assert_kept(&mesh, &written);
}

#[test]
fn one_parked_node_comes_back_as_a_new_member_and_its_keeper_drops_the_old() {
    let mesh = Local::start(|options| options.restart = false);
    let (node, member) = (&mesh.local.nodes()[1], mesh.status()["nodes"][1]["member"].clone());
    signal(node.pid().unwrap(), Signal::TERM);
    let parked = mesh.status_when("it has parked", |it| it["nodes"][1]["state"] == "parked");
    assert_eq!(parked["nodes"][1]["member"], member);

    node.start().unwrap();
    assert_ne!(all_can_park(&mesh)["nodes"][1]["member"], member);
    eventually("the keeper holds nothing", || {
        let state = std::fs::read_to_string(node.log.with_file_name("keeper.json")).unwrap();
        state.contains(r#""parked":[]"#).then_some(())
    });
}

#[test]
fn a_missing_keeper_is_shown_and_the_next_one_is_adopted() {
    let mesh = Local::start(|_| {});
    let (load, node) = (load(&mesh), &mesh.local.nodes()[2]);
    let can_park = || crate::node::metric(node.addresses.metrics, "can_park");
    eventually("the metric shows a keeper", || (can_park() == 1).then_some(()));
    drop(node.take_keeper());
    eventually("it is missed", || {
        let shown = run(&mut mesh.command(&["status"])).ok().stdout;
        (shown.contains("seats [2] have no keeper") && can_park() == 0).then_some(())
    });
    node.start_keeper().unwrap();

    let old = pids(&all_can_park(&mesh), "keeper_pid");
    old.iter().for_each(|&pid| signal(pid, Signal::KILL));
    mesh.status_when("every keeper has restarted", |it| {
        column(it, "keeper_pid").iter().zip(&old).all(|(new, old)| new.is_u64() && new != old)
    });
    let before = all_can_park(&mesh);
    signal_together(&pids(&before, "pid"), Signal::TERM);
    await_resumed_majority(&mesh, &before);
    assert_kept(&mesh, &load.stop_unharmed());
}
