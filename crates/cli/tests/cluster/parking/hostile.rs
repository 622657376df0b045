//! Parked members beside bad disks, cloned keepers and recoveries.

use super::{all_can_park, assert_kept, column, load, pids, signal_together};
use crate::support::{Local, Program, Signal, copy_files, eventually, freeze, run, signal};
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::test_node;
use tallyguard_dev::LocalNode;
use tallyguard_supervisor::keeper::{KeeperSupervisor, store_end_file};
use tallyguard_supervisor::node::NodeJob;
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

fn five_that_stay_down() -> Local {
    Local::start(|options| options.restart = false)
}

fn park_all(mesh: &Local) {
    signal_together(&pids(&all_can_park(mesh), "pid"), Signal::TERM);
    mesh.status_when("all have parked", |it| column(it, "state") == ["parked"; 5]);
}

fn start_all(mesh: &Local) {
    mesh.local.nodes().iter().for_each(|node| node.start().unwrap());
}

fn copy_disk(node: &LocalNode) -> Snapshot {
    node.pid().into_iter().for_each(freeze);
    let copy = Snapshot::of_dir(&node.data_dir).unwrap();
    node.pid().into_iter().for_each(|pid| signal(pid, Signal::CONT));
    copy
}

fn damage(node: &LocalNode) {
    for path in fs::read_dir(&node.data_dir).unwrap().map(|file| file.unwrap().path()) {
        if path.extension().unwrap() == "checkpoint" {
            fs::File::options().write(true).open(path).unwrap().write_all_at(&[0; 8], 40).unwrap();
        }
    }
}

#[track_caller]
fn assert_serves_nobody(mesh: &Local) {
    let mut kv = mesh.run_command("kv", "new", &mesh.scratch("new"));
    Program::start(kv.arg("--timeout=2")).refused("unavailable", 3);
}

#[test]
fn only_sound_disks_resume_and_the_cell_serves_once_they_are_a_majority() {
    let mesh = five_that_stay_down();
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    let old = copy_disk(&nodes[0]);
    // With two others frozen, every ack is on seat 0's disk.
    let others = [1, 2].map(|seat| nodes[seat].pid().unwrap());
    others.into_iter().for_each(freeze);
    load.progress(20);
    others.into_iter().for_each(|pid| signal(pid, Signal::CONT));
    park_all(&mesh);
    let (latest, members) = (copy_disk(&nodes[0]), column(&mesh.status(), "member"));
    old.restore(&nodes[0].data_dir).unwrap();
    copy_disk(&nodes[3]).restore(&nodes[1].data_dir).unwrap();
    damage(&nodes[2]);

    start_all(&mesh);
    mesh.status_when("three cannot resume", |it| {
        let lacks_log = |note: &serde_json::Value| note.to_string().contains("disk lacks the log");
        column(it, "state") == ["parked", "parked", "parked", "voter", "voter"]
            && column(it, "note")[..3].iter().all(lacks_log)
            && it["cells"][0]["verdict"] == "out_of_reach"
    });
    assert_serves_nobody(&mesh);
    for command in [&["recover", "--yes"], &["recover", "halt"]] {
        run(&mut mesh.command(command)).fails(1, "can resume with no recovery");
    }

    nodes[0].kill();
    latest.restore(&nodes[0].data_dir).unwrap();
    nodes[0].start().unwrap();
    let now = column(&all_can_park(&mesh), "member");
    let kept = Vec::from_iter(members.iter().zip(&now).map(|(old, new)| old == new));
    assert_eq!(kept, [true, false, false, true, true]);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn clones_of_every_keeper_and_disk_resume_nothing() {
    let mesh = five_that_stay_down();
    let load = load(&mesh);
    park_all(&mesh);
    let clones = Vec::from_iter(mesh.local.nodes().iter().map(|node| {
        let data_dir = copy_files(&node.data_dir, &mesh.scratch(&format!("clone-{}", node.seat)));
        let job = NodeJob { data_dir, ..node.job() };
        let keeper = KeeperSupervisor::start(job.clone(), store_end_file, |_| {}).unwrap();
        (Supervisor::start(job, FirstLaunch::Join, Policy::default()).unwrap(), keeper)
    }));
    mesh.status_when("it seems closed", |it| it["cells"][0]["verdict"] == "closed");
    assert_serves_nobody(&mesh);

    drop(clones);
    start_all(&mesh);
    assert_kept(&mesh, &load.stop_unharmed());
}

/// A host can keep the process from exiting, and its core would then speak for a member that has moved on.
#[test]
fn a_node_that_has_parked_or_ended_confirms_no_read_and_acks_no_write() {
    for (how, last_act) in [(Signal::TERM, "has parked"), (Signal::INT, "has sealed the end")] {
        let mesh = Local::with_slowable_disks(3);
        all_can_park(&mesh);
        mesh.kv("a", &mesh.scratch("a")).booted().put("key", "value");
        let read = |timeout| run(&mut mesh.command(&["volume", "inspect", "a", timeout]));
        read("--timeout=300").ok();
        let (node, other) = (&mesh.local.nodes()[0], &mesh.local.nodes()[1]);
        let await_line = |words: &str| {
            eventually(words, || {
                fs::read_to_string(&node.log).unwrap().contains(words).then_some(())
            })
        };
        other.kill();
        test_node::hold_exit(&node.process().unwrap()).unwrap();
        await_line("will hold up the exit");
        signal(node.pid().unwrap(), how);
        await_line(last_act);

        assert_eq!(read("--timeout=2").code, Some(3), "it {last_act}");
        assert_serves_nobody(&mesh);
        assert!(node.status(Duration::from_secs(1)).is_err(), "it {last_act}, and still answers");
        assert!(node.pid().is_some());
    }
}

/// One member ends as its keeper stops, and two for their recovery nodes.
#[test]
fn once_a_majority_has_ended_the_rest_cannot_resume() {
    let mesh = five_that_stay_down();
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    park_all(&mesh);
    load.kill();
    nodes[0].take_keeper().unwrap().stop().unwrap();
    let old = FirstLaunch::Recover(Box::new(mesh.local.charters()[0].clone()));
    nodes[..3].iter().for_each(|node| node.start_to(old.clone()).unwrap());
    let plan = ["recover", "plan", "--without=3", "--without=4", "--dry-run"];
    let shown = run(&mut mesh.command(&plan)).ok().stdout;
    assert!(shown.contains("the old cell cannot serve again"), "{shown}");

    start_all(&mesh);
    mesh.status_when("two wait in vain", |it| {
        it["cells"][0]["verdict"] == "closed" && column(it, "state")[3..] == ["parked"; 2]
    });
    assert_serves_nobody(&mesh);
}

#[test]
fn a_halt_takes_neither_a_parked_seat_nor_an_empty_one_for_stopped() {
    let mesh = five_that_stay_down();
    let nodes = mesh.local.nodes();
    nodes[..3].iter().for_each(|node| node.stop().unwrap());
    damage(&nodes[0]);
    nodes[0].start().unwrap();
    mesh.status_when("it cannot resume", |it| {
        it["nodes"][0]["note"].to_string().contains("disk lacks the log")
    });
    eventually("the survivors have no leader", || {
        let is_led =
            |node: &LocalNode| node.status(crate::support::TIMEOUT).unwrap().leader.is_some();
        (!nodes[3..].iter().any(is_led)).then_some(())
    });
    run(&mut mesh.command(&["recover", "halt", "--cannot-resume"]))
        .fails(3, "seats [0, 1, 2] may be parked");
}
