//! Stops and resumes beside disks that are full, or are being changed.

use super::{
    all_can_park, assert_kept, await_logged, load, pids, three_that_stay_down, wait_for_a_disk,
};
use crate::node::metric;
use crate::support::{
    Local, Signal, SmallDisk, TIMEOUT, comes_soon, eventually, freeze, run, signal,
};
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;
use tallyguard_adversary::test_node;
use tallyguard_dev::LocalNode;
use tallyguard_enclave::Dir;
use tallyguard_node::log::{LogFileKind, LogFileName};
use tallyguard_protocol::disk::DiskFault;
use tallyguard_supervisor::keeper::store_end_file;
use tallyguard_supervisor::node::NodeJob;
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

pub fn file_in(dir: &Path, kind: LogFileKind) -> Option<LogFileName> {
    LogFileName::list(&Dir::at(dir).unwrap()).unwrap().into_iter().find(|file| file.kind == kind)
}

pub fn has_fault(node: &LocalNode, fault: DiskFault) -> bool {
    node.status(TIMEOUT).unwrap().disk == Some(fault)
}

fn move_to(disk: &SmallDisk, node: &LocalNode) {
    let (old, new) = (node.data_dir.with_extension("old"), disk.path.join(node.seat.to_string()));
    fs::create_dir(&new).unwrap();
    fs::rename(&node.data_dir, &old).unwrap();
    symlink(&new, &node.data_dir).unwrap();
    eventually("the log has moved", || file_in(&new, LogFileKind::Segment));
}

pub fn change_to_an_empty_disk(node: &LocalNode, old: &Path) {
    let used = || metric(node.addresses.metrics, "disk_used_bytes");
    eventually("it has measured the old disk", || (used() > 0).then_some(()));
    fs::rename(&node.data_dir, old).unwrap();
    fs::create_dir(&node.data_dir).unwrap();
    eventually("it has the new disk", || (used() == 0).then_some(()));
}

/// Runs `check` while the first node has a new disk, and cannot delete its log from the old one.
fn beside_an_old_log(check: impl Fn(&Local, &LocalNode)) {
    let mesh = three_that_stay_down();
    let (node, old) = (&mesh.local.nodes()[0], mesh.scratch("old"));
    fs::rename(&node.data_dir, &old).unwrap();
    fs::set_permissions(&old, Permissions::from_mode(0o555)).unwrap();
    fs::create_dir(&node.data_dir).unwrap();
    eventually("its old log stays", || has_fault(node, DiskFault::OldLog).then_some(()));
    check(&mesh, node);
    fs::set_permissions(&old, Permissions::from_mode(0o755)).unwrap();
}

#[test]
fn a_node_that_crashes_beside_its_old_log_ends_its_member() {
    beside_an_old_log(|mesh, node| {
        signal(node.pid().unwrap(), Signal::ABORT);
        eventually("it has crashed", || (node.crashes() == 1).then_some(()));
        assert!(file_in(&node.data_dir, LogFileKind::End).is_some());
        mesh.local.nodes()[1].kill();
        mesh.local.nodes()[..2].iter().for_each(|node| node.start().unwrap());
        mesh.status_when("nothing resumes", |it| it["cells"][0]["verdict"] == "closed");
    });
}

#[test]
fn a_node_does_not_say_that_it_can_park_while_its_log_would_not_let_it() {
    beside_an_old_log(|_, node| {
        eventually("it says so", || (metric(node.addresses.metrics, "can_park") == 0).then_some(()))
    });
}

#[test]
fn a_launch_that_gets_a_new_disk_just_before_its_baton_deletes_the_log_on_the_old_one() {
    let mesh = three_that_stay_down();
    let (load, keeper) = (load(&mesh), pids(&mesh.status(), "keeper_pid")[0]);
    let (node, old) = (&mesh.local.nodes()[0], wait_for_a_disk(&mesh));
    freeze(keeper);
    fs::rename(&old, &node.data_dir).unwrap();
    await_logged(node, "holds just what the parked member left");
    change_to_an_empty_disk(node, &old);
    signal(keeper, Signal::CONT);
    load.progress(20);
    eventually("the old log is void", || {
        file_in(&old, LogFileKind::Checkpoint).is_none().then_some(())
    });
    assert_kept(&mesh, &load.stop_unharmed());
}

fn run_out_of_room(mesh: &Local, disk: &SmallDisk) {
    let nodes = mesh.local.nodes();
    nodes.iter().for_each(|node| move_to(disk, node));
    all_can_park(mesh);
    // A node makes room by summing up its own log, so the filler must take that too.
    eventually("most have no room", || {
        disk.fill();
        (nodes.iter().filter(|node| has_fault(node, DiskFault::Full)).count() >= 2).then_some(())
    });
}

#[test]
fn a_node_whose_log_has_just_been_deleted_leaves_its_memory_on_the_disk() {
    let mesh = three_that_stay_down();
    for node in mesh.local.nodes() {
        let checkpoint = file_in(&node.data_dir, LogFileKind::Checkpoint).unwrap();
        fs::remove_file(node.data_dir.join(checkpoint.to_string())).ok();
        node.stop().unwrap();
        assert!(file_in(&node.data_dir, LogFileKind::Checkpoint).is_some());
    }
}

#[test]
fn nodes_whose_disks_are_full_park_and_resume_once_there_is_room() {
    let mesh = three_that_stay_down();
    let Some(disk) = SmallDisk::mount(&mesh.scratch("small"), 160) else { return };
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    run_out_of_room(&mesh, &disk);
    nodes.iter().for_each(|node| node.stop().unwrap());
    nodes.iter().for_each(|node| await_logged(node, "has parked"));
    disk.make_room();
    nodes.iter().for_each(|node| node.start().unwrap());
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_member_resumes_on_a_disk_that_its_unfinished_resumes_have_filled() {
    let mesh = three_that_stay_down();
    let Some(disk) = SmallDisk::mount(&mesh.scratch("small"), 64) else { return };
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    move_to(&disk, &nodes[0]);
    all_can_park(&mesh);
    nodes[2].kill();
    nodes[..2].iter().for_each(|node| node.stop().unwrap());
    let checkpoint = file_in(&nodes[0].data_dir, LogFileKind::Checkpoint).unwrap();
    let path = |kind, hop: u64| {
        nodes[0].data_dir.join(LogFileName { kind, number: hop << 44, ..checkpoint }.to_string())
    };
    for hop in [7, 8] {
        fs::write(path(LogFileKind::Starting, hop), []).unwrap();
    }
    disk.fill();
    fs::rename(disk.path.join("filler"), path(LogFileKind::Records, 7)).unwrap();
    nodes[..2].iter().for_each(|node| node.start().unwrap());
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

/// Its log is only the checkpoint that the launch reads at its start.
#[test]
fn a_waiting_launch_does_not_take_a_new_and_empty_disk_for_the_parked_members() {
    let mesh = three_that_stay_down();
    let (nodes, old) = (mesh.local.nodes(), mesh.scratch("old"));
    let node = &nodes[0];
    nodes[2].kill();
    nodes[1].stop().unwrap();
    eventually("it has no leader", || node.status(TIMEOUT).unwrap().leader.is_none().then_some(()));
    fs::rename(&node.data_dir, mesh.scratch("first")).unwrap();
    fs::create_dir(&node.data_dir).unwrap();
    eventually("its log starts afresh", || file_in(&node.data_dir, LogFileKind::Segment));
    eventually("it has no fault", || node.status(TIMEOUT).unwrap().disk.is_none().then_some(()));
    node.stop().unwrap();
    node.start().unwrap();
    change_to_an_empty_disk(node, &old);
    nodes[1].start().unwrap();
    await_logged(node, "this disk lacks its log");
    fs::rename(&old, &node.data_dir).unwrap();
    mesh.kv("a", &mesh.scratch("a")).booted().put("key", "value");
}

/// A thread that waits for a hung disk holds a process in the same way.
#[test]
fn a_node_whose_process_cannot_end_leaves_its_ports_to_one_on_another_disk() {
    let mesh = Local::with_slowable_disks(3);
    let node = &mesh.local.nodes()[0];
    mesh.healthy();
    test_node::hold_exit(&node.process().unwrap()).unwrap();
    mesh.kv("a", &mesh.scratch("a")).booted().put("key", "value");
    await_logged(node, "will hold up the exit");
    signal(node.pid().unwrap(), Signal::TERM);
    let job = NodeJob { data_dir: mesh.scratch("sound"), ..node.job() };
    let start = || Supervisor::start(job.clone(), FirstLaunch::Join, Policy::default()).ok();
    let _successor = eventually("its successor starts", start);
    mesh.healthy();
    assert!(node.pid().is_some());
}

#[test]
fn members_that_wait_for_room_are_shown_as_parked_and_are_not_recovered() {
    let mesh = three_that_stay_down();
    let Some(disk) = SmallDisk::mount(&mesh.scratch("small"), 160) else { return };
    let nodes = &mesh.local.nodes()[..2];
    nodes.iter().for_each(|node| move_to(&disk, node));
    all_can_park(&mesh);
    nodes.iter().for_each(|node| node.stop().unwrap());
    disk.fill();
    nodes.iter().for_each(|node| node.start().unwrap());
    mesh.local.nodes()[2].kill();
    mesh.status_when("both say why they wait", |it| {
        (0..2).map(|seat| &it["nodes"][seat]).all(|node| {
            node["state"] == "parked" && node["note"] == "cannot resume yet; its disk is full"
        })
    });
    run(&mut mesh.command(&["recover", "--yes"])).fails(1, "--cannot-resume");
    disk.make_room();
    mesh.kv("a", &mesh.scratch("a")).booted().put("key", "value");
}

#[test]
fn a_log_is_sealed_on_a_full_disk_by_its_node_or_its_keeper() {
    let mesh = three_that_stay_down();
    let Some(disk) = SmallDisk::mount(&mesh.scratch("small"), 160) else { return };
    let nodes = &mesh.local.nodes()[..2];
    nodes.iter().for_each(|node| move_to(&disk, node));
    all_can_park(&mesh);
    disk.fill();
    signal(nodes[0].pid().unwrap(), Signal::INT);
    eventually("it exits", || nodes[0].pid().is_none().then_some(()));
    nodes[1].stop().unwrap();
    nodes[1].take_keeper().unwrap().stop().unwrap();
    for node in nodes {
        let end = file_in(&node.data_dir, LogFileKind::End).unwrap().to_string();
        assert!(fs::read(node.data_dir.join(end)).unwrap().iter().any(|&byte| byte != 0));
    }
}

#[test]
fn a_log_is_sealed_though_its_directory_cannot_grow() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::with_a_cache(&scratch.path().join("small")) else { return };
    let marker = disk.path.join("member-1.owner");
    fs::write(&marker, [0; 8]).unwrap();
    // These names are as long as the end file's. A sync may free blocks that were only reserved.
    let mut names = (10_000..).map(|it| disk.path.join(format!("filler-{it}")));
    eventually("the directory is full", || {
        disk.fill();
        rustix::fs::syncfs(fs::File::open(&marker).unwrap()).unwrap();
        let made = names.by_ref().take(1000).flat_map(|it| fs::hard_link(&marker, it)).count();
        (made == 0).then_some(())
    });
    store_end_file(&disk.path, "member-0.end", b"its end,").unwrap();
    assert!(!disk.path.join("member-0.end").exists());
    assert_eq!(fs::read(marker).unwrap(), b"its end,member-0.end");
}

#[test]
fn a_keeper_that_is_stopped_beside_a_hung_disk_makes_way_for_the_next() {
    let mesh = three_that_stay_down();
    let Some(disk) = SmallDisk::with_a_cache(&mesh.scratch("hung")) else { return };
    let node = &mesh.local.nodes()[0];
    node.stop().unwrap();
    fs::rename(&node.data_dir, mesh.scratch("sound")).unwrap();
    symlink(&disk.path, &node.data_dir).unwrap();
    let (hung, keeper) = (disk.hang(), node.take_keeper().unwrap());
    let stopping = std::thread::spawn(|| keeper.stop());
    eventually("the keeper stops", || stopping.is_finished().then_some(()));
    fs::remove_file(&node.data_dir).unwrap();
    node.start().unwrap();
    all_can_park(&mesh);
    drop(hung);
    eventually("the end file arrives", || file_in(&disk.path, LogFileKind::End));
}

#[test]
#[should_panic = "no successor was seen to start"]
fn known_issue_a_node_that_is_killed_on_a_hung_disk_leaves_its_ports_to_one_on_another() {
    let mesh = three_that_stay_down();
    let disk = SmallDisk::formatted(&mesh.scratch("hung"), "ext4", 160)
        .expect("no successor was seen to start, since the test was skipped");
    let node = &mesh.local.nodes()[0];
    move_to(&disk, node);
    mesh.healthy();
    let (pid, hung) = (node.pid().unwrap(), disk.hang());
    let waits_for_the_thaw = |thread: fs::DirEntry| {
        fs::read_to_string(thread.path().join("wchan")).is_ok_and(|it| it.contains("percpu_rwsem"))
    };
    let is_stuck = comes_soon(|| {
        run(&mut mesh.command(&["order", "cancel-permit"]));
        fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().any(waits_for_the_thaw)
    });
    assert!(is_stuck, "no successor was seen to start, since this kernel shows no waiting thread");
    signal(pid, Signal::KILL);
    let job = NodeJob { data_dir: mesh.scratch("sound"), ..node.job() };
    let has_started =
        comes_soon(|| Supervisor::start(job.clone(), FirstLaunch::Join, Policy::default()).is_ok());
    drop(hung);
    assert!(has_started, "no successor was seen to start");
}
