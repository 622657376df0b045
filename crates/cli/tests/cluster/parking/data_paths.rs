//! Nodes whose data paths lead somewhere that they cannot follow, or to a new name.

use super::disks::{file_in, has_fault};
use super::{assert_kept, await_logged, load, pids, three_that_stay_down};
use crate::node::metric;
use crate::support::{Local, Program, SmallDisk, copy_files, eventually, freeze, run};
use rustix::fs::{CWD, Mode, mkfifoat};
use serde_json::json;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::{io, thread};
use tallyguard_control::settings::StartMode;
use tallyguard_dev::LocalNode;
use tallyguard_enclave::Dir;
use tallyguard_node::log::LogFileKind;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_supervisor::node::{NodeJob, Ports};
use tallyguard_supervisor::supervisor::{FirstLaunch, Policy, Supervisor};

/// Returns the directory's new name.
fn rename_behind_a_link(node: &LocalNode) -> PathBuf {
    let renamed = node.data_dir.with_extension("renamed");
    fs::rename(&node.data_dir, &renamed).and_then(|()| symlink(&renamed, &node.data_dir)).unwrap();
    renamed
}

pub fn point_at(target: &Path, node: &LocalNode) {
    let link = node.data_dir.with_extension("link");
    symlink(target, &link).and_then(|()| fs::rename(link, &node.data_dir)).unwrap();
}

/// Seat 2 is lost, so every ack needs seat 0, whose path is a link. Also returns its directory,
/// which a change of that link leaves in place.
pub fn with_a_linked_path() -> (Local, PathBuf) {
    let mesh = three_that_stay_down();
    let nodes = mesh.local.nodes();
    let dir = rename_behind_a_link(&nodes[0]);
    await_logged(&nodes[0], "may ack");
    nodes[2].kill();
    (mesh, dir)
}

/// `lead_astray` changes the path, and the write is acked once `mend` has been called.
fn assert_no_ack_between(mesh: &Local, lead_astray: impl FnOnce(), mend: impl FnOnce()) {
    let mut command = mesh.run_command("kv", "a", &mesh.scratch("a"));
    let mut kv = Program::start(command.arg("--timeout=3")).booted();
    lead_astray();
    eventually("it says so", || has_fault(&mesh.local.nodes()[0], DiskFault::Lost).then_some(()));
    let answer = kv.call(json!({"op": "put", "key": "key", "value": "astray"}));
    assert_eq!(answer["error"], "unavailable", "{answer}");
    drop(kv);
    mend();
    mesh.kv("a", &mesh.scratch("a")).booted().put("key", "value");
}

#[test]
fn a_node_acks_nothing_while_its_path_leads_nowhere() {
    let (mesh, dir) = with_a_linked_path();
    let (node, nowhere) = (&mesh.local.nodes()[0], mesh.scratch("nowhere"));
    assert_no_ack_between(&mesh, || point_at(&nowhere, node), || point_at(&dir, node));
}

#[test]
fn nor_while_it_leads_to_a_copy_that_another_process_has_locked() {
    let (mesh, dir) = with_a_linked_path();
    let (node, copy) = (&mesh.local.nodes()[0], copy_files(&dir, &mesh.scratch("copy")));
    let lock = Dir::at(&copy).unwrap().lock().unwrap();
    assert_no_ack_between(&mesh, || point_at(&copy, node), || drop(lock));
    assert_eq!(file_in(&dir, LogFileKind::Checkpoint), None);
}

#[test]
fn nor_while_it_leads_to_one_that_the_node_may_not_open() {
    let (mesh, dir) = with_a_linked_path();
    let (node, copy) = (&mesh.local.nodes()[0], copy_files(&dir, &mesh.scratch("copy")));
    let set_mode = |mode| fs::set_permissions(&copy, Permissions::from_mode(mode)).unwrap();
    set_mode(0);
    assert_no_ack_between(&mesh, || point_at(&copy, node), || set_mode(0o755));
    assert_eq!(file_in(&dir, LogFileKind::Checkpoint), None);
}

#[test]
fn nor_does_a_waiting_launch_that_cannot_follow_resume_and_ack_where_it_is() {
    let (mesh, dir) = with_a_linked_path();
    let (load, nodes) = (load(&mesh), &mesh.local.nodes()[..2]);
    nodes.iter().for_each(|node| node.stop().unwrap());
    nodes[0].start().unwrap();
    point_at(&mesh.scratch("nowhere"), &nodes[0]);
    eventually("it says so", || has_fault(&nodes[0], DiskFault::Lost).then_some(()));
    nodes[1].start().unwrap();
    await_logged(&nodes[1], "resuming the parked member");
    run(&mut mesh.command(&["volume", "inspect", "a", "--timeout=2"])).fails(3, "");
    point_at(&dir, &nodes[0]);
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_node_acks_again_once_its_path_has_come_back_from_a_read_only_disk() {
    let (mesh, dir) = with_a_linked_path();
    let Some(disk) = SmallDisk::read_only(&mesh.scratch("small")) else { return };
    let node = &mesh.local.nodes()[0];
    point_at(&disk.path, node);
    eventually("it cannot write there", || has_fault(node, DiskFault::Failing).then_some(()));
    point_at(&dir, node);
    mesh.kv("a", &mesh.scratch("a")).booted().put("key", "value");
}

#[test]
fn a_node_comes_back_to_a_directory_that_its_second_launch_never_left() {
    let mesh = three_that_stay_down();
    let (node, keeper) = (&mesh.local.nodes()[0], pids(&mesh.status(), "keeper_pid")[0]);
    let (first, other) = (rename_behind_a_link(node), mesh.scratch("other"));
    // Or the second launch would learn that it is not needed.
    freeze(keeper);
    let charter = Box::new(mesh.local.charters()[0].clone());
    let job = NodeJob { ports: Ports::Free, ..node.job() };
    let second = job.launch(|_| Ok(StartMode::Second(charter))).unwrap();
    freeze(second.enclave.pid());

    fs::create_dir(&other).unwrap();
    for (from, to) in [(&first, &other), (&other, &first), (&first, &other)] {
        point_at(to, node);
        eventually("the log has moved", || {
            let has_log = |dir| file_in(dir, LogFileKind::Checkpoint).is_some();
            (has_log(to) && !has_log(from)).then_some(())
        });
    }
    drop(second);
    eventually("the old directory is free", || Dir::at(&first).unwrap().lock().ok());
}

#[test]
fn a_node_logs_where_its_path_leads_though_that_led_elsewhere_during_its_launch() {
    let mesh = three_that_stay_down();
    let (node, other, pipe) = (&mesh.local.nodes()[0], mesh.scratch("other"), mesh.scratch("pipe"));
    let dir = mesh.scratch("dir");
    node.kill();
    fs::remove_dir_all(&node.data_dir).unwrap();
    [&dir, &other].into_iter().for_each(|it| fs::create_dir(it).unwrap());
    let dir = dir.canonicalize().unwrap();
    point_at(&dir, node);
    // A launch opens its data directory, and then waits until this pipe has a reader.
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let job = NodeJob { log: Some(pipe.clone()), ..node.job() };
    let charter = Box::new(mesh.local.charters()[0].clone());
    let launch = thread::spawn(move || job.launch(|_| Ok(StartMode::Join(charter))));
    eventually("the directory is open", || {
        let files = fs::read_dir("/proc/self/fd").unwrap().flatten();
        files.flat_map(|it| fs::read_link(it.path())).find(|it| *it == dir)
    });
    point_at(&other, node);
    thread::spawn(move || io::copy(&mut File::open(pipe)?, &mut io::sink()));
    let _process = launch.join().unwrap().unwrap();
    point_at(&dir, node);
    eventually("its log is there", || file_in(&dir, LogFileKind::Checkpoint));
}

/// The manual's config has `data_dir = "../data"`, which passes through the mesh directory.
#[test]
fn a_node_needs_no_directory_that_its_path_only_enters_and_leaves() {
    let mesh = three_that_stay_down();
    let (nodes, detour, dir) = (mesh.local.nodes(), mesh.scratch("detour"), mesh.scratch("data"));
    nodes[0].kill();
    fs::create_dir(&detour).unwrap();
    let job = NodeJob { data_dir: detour.join("../data"), ..nodes[0].job() };
    let _node = Supervisor::start(job, FirstLaunch::Join, Policy::default()).unwrap();
    mesh.healthy();
    nodes[2].kill();

    fs::remove_dir(detour).unwrap();
    fs::rename(&dir, mesh.scratch("old")).and_then(|()| fs::create_dir(&dir)).unwrap();
    eventually("it still follows the path", || file_in(&dir, LogFileKind::Checkpoint));
    mesh.kv("a", &mesh.scratch("a")).booted().put("key", "value");
}

#[test]
fn a_node_whose_path_leads_nowhere_still_parks() {
    let (mesh, dir) = with_a_linked_path();
    let (load, node) = (load(&mesh), &mesh.local.nodes()[0]);
    point_at(&mesh.scratch("nowhere"), node);
    eventually("it says so", || has_fault(node, DiskFault::Lost).then_some(()));
    node.stop().unwrap();
    point_at(&dir, node);
    node.start().unwrap();
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn nodes_go_on_in_their_directories_once_a_link_leads_to_the_new_names() {
    let mesh = three_that_stay_down();
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    nodes.iter().for_each(|node| _ = rename_behind_a_link(node));
    load.progress(20);
    for node in nodes {
        await_logged(node, "may ack");
        eventually("it can park", || {
            (metric(node.addresses.metrics, "can_park") == 1).then_some(())
        });
    }
    nodes.iter().for_each(|node| node.stop().unwrap());
    nodes.iter().for_each(|node| node.start().unwrap());
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn so_does_a_launch_that_waits_to_resume() {
    let mesh = three_that_stay_down();
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    nodes[2].kill();
    nodes[..2].iter().for_each(|node| node.stop().unwrap());
    nodes[0].start().unwrap();
    rename_behind_a_link(&nodes[0]);
    nodes[1].start().unwrap();
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_data_path_that_leads_nowhere_is_an_obstacle_to_a_restart() {
    let mesh = three_that_stay_down();
    let (node, new) = (&mesh.local.nodes()[0], mesh.scratch("new"));
    let can_restart = || metric(node.addresses.metrics, "can_restart") == 1;
    eventually("it can restart", || can_restart().then_some(()));
    fs::rename(&node.data_dir, mesh.scratch("old")).unwrap();
    symlink(&new, &node.data_dir).unwrap();
    eventually("it cannot", || (!can_restart()).then_some(()));
    fs::create_dir(new).unwrap();
    eventually("it can again", || can_restart().then_some(()));
}
