//! Parked members whose nodes find copies of their logs.

use super::disks::{change_to_an_empty_disk, file_in};
use super::{all_can_park, assert_kept, await_logged, column, load, three_that_stay_down};
use crate::support::{Local, SmallDisk, copy_files, eventually, run};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use tallyguard_control::home::{self, HomeFile};
use tallyguard_dev::LocalNode;
use tallyguard_enclave::Dir;
use tallyguard_node::log::LogFileKind;
use tallyguard_supervisor::supervisor::FirstLaunch;

const REFUSAL: &str = "it has only a copy";

pub fn adopt_copy(mesh: &Local, seat: usize) -> Command {
    let machine = mesh.local.dir().cells()[0].seats[seat].machine.to_string();
    let mut command = mesh.command(&["node", "--adopt-copy", "--json", "--machine", &machine]);
    command.arg("--data-dir").arg(&mesh.local.nodes()[seat].data_dir);
    command
}

pub fn sign_and_apply(mesh: &Local) {
    let cell = mesh.local.dir().cells().remove(0);
    for (document, code) in [(cell.proposal_path(), 6), (cell.confirmation_path(), 0)] {
        mesh.local.keys().sign_file(&document).unwrap();
        assert_eq!(run(&mut mesh.command(&["recover", "apply"])).code, Some(code));
    }
}

/// Seat 2 is lost, and the others park.
fn park_two(mesh: &Local) -> &[LocalNode] {
    let nodes = mesh.local.nodes();
    nodes[2].kill();
    nodes[..2].iter().for_each(|node| node.stop().unwrap());
    &nodes[..2]
}

/// Returns the old directory.
fn replace_with_a_copy(node: &LocalNode) -> PathBuf {
    let old = node.data_dir.with_extension("old");
    fs::rename(&node.data_dir, &old).unwrap();
    copy_files(&old, &node.data_dir);
    old
}

fn put_back(old: &Path, node: &LocalNode) {
    fs::rename(&node.data_dir, node.data_dir.with_extension("copy")).unwrap();
    fs::rename(old, &node.data_dir).unwrap();
}

pub fn home_in(dir: &Path) -> PathBuf {
    dir.join(file_in(dir, LogFileKind::Home).unwrap().to_string())
}

#[track_caller]
fn assert_waits(mesh: &Local, seat: usize) {
    await_logged(&mesh.local.nodes()[seat], REFUSAL);
    mesh.status_when("it names the way out", |it| {
        let node = &it["nodes"][seat];
        node["state"] == "parked" && node["note"].to_string().contains("--adopt-copy")
    });
    run(&mut mesh.command(&["volume", "inspect", "a", "--timeout=2"])).fails(3, "");
}

#[test]
fn parked_members_resume_on_copies_only_once_those_are_adopted() {
    let mesh = three_that_stay_down();
    let (load, members) = (load(&mesh), column(&mesh.status(), "member"));
    let nodes = park_two(&mesh);
    let old = Vec::from_iter(nodes.iter().map(replace_with_a_copy));
    nodes.iter().for_each(|node| node.start().unwrap());
    run(&mut adopt_copy(&mesh, 0)).fails(2, "--yes");
    (0..2).for_each(|seat| assert_waits(&mesh, seat));

    for (seat, old) in old.iter().enumerate() {
        fs::remove_dir_all(old).unwrap();
        assert_eq!(run(adopt_copy(&mesh, seat).arg("--yes")).ok().json()["adopted"], 1);
        assert_eq!(run(&mut adopt_copy(&mesh, seat)).ok().json()["adopted"], 0);
    }
    load.progress(20);
    assert_eq!(column(&mesh.status(), "member")[..2], members[..2]);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_copy_that_a_waiting_launch_is_given_serves_neither_that_launch_nor_the_next() {
    let mesh = three_that_stay_down();
    let (load, nodes, old) = (load(&mesh), park_two(&mesh), mesh.scratch("old"));
    nodes[0].start().unwrap();
    change_to_an_empty_disk(&nodes[0], &old);
    run(adopt_copy(&mesh, 0).arg("--yes")).fails(1, "holds no log");
    copy_files(&old, &nodes[0].data_dir);
    nodes[1].start().unwrap();
    assert_waits(&mesh, 0);
    nodes[0].stop().unwrap();
    nodes[0].start().unwrap();
    assert_waits(&mesh, 0);

    put_back(&old, &nodes[0]);
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_copy_is_refused_before_its_home_file_has_arrived() {
    let mesh = three_that_stay_down();
    let (load, nodes) = (load(&mesh), park_two(&mesh));
    let old = replace_with_a_copy(&nodes[0]);
    fs::remove_file(home_in(&nodes[0].data_dir)).unwrap();
    nodes.iter().for_each(|node| node.start().unwrap());
    assert_waits(&mesh, 0);

    fs::remove_dir_all(old).unwrap();
    run(adopt_copy(&mesh, 0).arg("--yes")).ok();
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_member_that_has_changed_disks_resumes_only_on_the_new_one() {
    let mesh = three_that_stay_down();
    let (load, node) = (load(&mesh), &mesh.local.nodes()[0]);
    let (first, second) = (mesh.scratch("first"), mesh.scratch("second"));
    fs::rename(&node.data_dir, &first).unwrap();
    fs::create_dir(&node.data_dir).unwrap();
    await_logged(node, "may ack on its new directory");
    all_can_park(&mesh);
    let nodes = park_two(&mesh);

    // All but the home file is copied back.
    fs::rename(&node.data_dir, &second).unwrap();
    fs::rename(&first, &node.data_dir).unwrap();
    let files = fs::read_dir(&second).unwrap().map(Result::unwrap);
    for file in files.filter(|it| it.path() != home_in(&second)) {
        fs::copy(file.path(), node.data_dir.join(file.file_name())).unwrap();
    }
    nodes.iter().for_each(|node| node.start().unwrap());
    assert_waits(&mesh, 0);

    put_back(&second, node);
    load.progress(20);
    assert_kept(&mesh, &load.stop_unharmed());
}

#[test]
fn a_node_on_a_copy_joins_a_healthy_cell_as_a_new_member() {
    let mesh = three_that_stay_down();
    let (node, before) = (&mesh.local.nodes()[0], column(&mesh.status(), "member"));
    node.stop().unwrap();
    replace_with_a_copy(node);
    let copied = home_in(&node.data_dir);
    node.start().unwrap();
    assert_ne!(column(&all_can_park(&mesh), "member")[0], before[0]);
    eventually("the old member's files go", || (!copied.exists()).then_some(()));
}

#[test]
fn a_node_that_is_stopped_mends_its_home_file() {
    let mesh = three_that_stay_down();
    let (load, nodes) = (load(&mesh), mesh.local.nodes());
    fs::remove_file(home_in(&nodes[0].data_dir)).unwrap();
    fs::copy(home_in(&nodes[2].data_dir), home_in(&nodes[1].data_dir)).unwrap();
    let written = load.stop_unharmed();
    park_two(&mesh).iter().for_each(|node| node.start().unwrap());
    assert_kept(&mesh, &written);
}

/// A member that release 0.6 parked has no such file, and can park again before it has written one.
#[test]
fn a_home_file_that_found_no_room_does_not_make_the_directory_a_copy() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(disk) = SmallDisk::mount(&scratch.path().join("small"), 1) else { return };
    let dir = Dir::at(&disk.path).unwrap();
    disk.fill();
    home::claim(&dir, "member.home").unwrap_err();
    assert_eq!(home::find(&dir, "member.home").unwrap(), HomeFile::Missing);
}

/// A limit: only the operator knows whether the old disks can come back.
#[test]
fn after_a_wrong_adoption_a_recovery_from_the_old_disks_loses_writes_and_honest_volumes_refuse() {
    let mesh = three_that_stay_down();
    let disk = mesh.scratch("a");
    mesh.kv("a", &disk).booted().put("key", "old");
    let nodes = park_two(&mesh);
    let backup = copy_files(&disk, &mesh.scratch("backup"));
    let old = Vec::from_iter(nodes.iter().map(replace_with_a_copy));
    (0..2).for_each(|seat| _ = run(adopt_copy(&mesh, seat).arg("--yes")).ok());
    nodes.iter().for_each(|node| node.start().unwrap());
    mesh.kv("a", &disk).booted().put("key", "new");

    nodes.iter().for_each(|node| node.kill());
    let charter = Box::new(mesh.local.charters()[0].clone());
    for (node, old) in nodes.iter().zip(old) {
        drop(node.take_keeper());
        put_back(&old, node);
        node.start_to(FirstLaunch::Recover(charter.clone())).unwrap();
    }
    run(&mut mesh.command(&["recover", "plan", "--without=2", "--timeout=0.2"])).ok();
    sign_and_apply(&mesh);
    mesh.kv("a", &disk).refused("mesh_behind", 5);
    assert_eq!(mesh.kv("a", &backup).booted().get("key").unwrap(), "old");
}
