//! Power cuts during a change of disks, before the node has written to the new one.

use super::await_logged;
use super::copies::{adopt_copy, home_in, sign_and_apply};
use super::data_paths::{point_at, with_a_linked_path};
use super::disks::has_fault;
use crate::support::{
    Local, Outcome, Signal, SmallDisk, copy_files, eventually, freeze, run, signal,
};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tallyguard_control::home::{self, HomeFile};
use tallyguard_enclave::Dir;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_supervisor::supervisor::FirstLaunch;

/// `make` prepares seat 0's new directory from its old one, which is returned. The volume's key is
/// "old" before that, and "new" after it.
fn prepare_a_change(make: impl FnOnce(&Path)) -> (Local, PathBuf) {
    let (mesh, old) = with_a_linked_path();
    let (pid, disk) = (mesh.local.nodes()[0].pid().unwrap(), mesh.scratch("a"));
    mesh.kv("a", &disk).booted().put("key", "old");
    freeze(pid);
    make(&old);
    signal(pid, Signal::CONT);
    mesh.kv("a", &disk).booted().put("key", "new");
    (mesh, old)
}

fn cut_the_power(mesh: &Local) {
    mesh.local.nodes().iter().for_each(|node| drop(node.take_keeper()));
    mesh.local.nodes().iter().for_each(|node| node.kill());
}

fn cut_the_power_once_it_fails_in(new: &Path, mesh: &Local, fault: DiskFault) {
    let node = &mesh.local.nodes()[0];
    point_at(new, node);
    eventually("it reports a fault", || has_fault(node, fault).then_some(()));
    cut_the_power(mesh);
}

/// The change cannot finish while the directory takes no new file.
fn cut_the_power_in_a_change(new: &Path, mesh: &Local) {
    fs::set_permissions(new, Permissions::from_mode(0o555)).unwrap();
    cut_the_power_once_it_fails_in(new, mesh, DiskFault::Failing);
    fs::set_permissions(new, Permissions::from_mode(0o755)).unwrap();
}

/// Seat 1 stays away, and seat 2 was lost before both writes.
fn plan(mesh: &Local) -> Outcome {
    for node in [0, 2].map(|seat| &mesh.local.nodes()[seat]) {
        node.start_to(FirstLaunch::Recover(Box::new(mesh.local.charters()[0].clone()))).unwrap();
    }
    run(&mut mesh.command(&["recover", "plan", "--without=1", "--timeout=10"]))
}

const DOUBTED: &str = "the logs on seats [0] are damaged or old copies";

fn assert_recovers_all_from(old: &Path, mesh: &Local) {
    point_at(old, &mesh.local.nodes()[0]);
    plan(mesh).ok();
    sign_and_apply(mesh);
    assert_eq!(mesh.kv("a", &mesh.scratch("a")).booted().get("key").unwrap(), "new");
}

#[test]
fn a_recovery_does_not_take_the_copy_that_a_running_node_was_given_for_its_log() {
    let new = tempfile::tempdir().unwrap();
    let (mesh, old) = prepare_a_change(|old| _ = copy_files(old, new.path()));
    cut_the_power_in_a_change(new.path(), &mesh);
    plan(&mesh).fails(1, DOUBTED);
    assert_recovers_all_from(&old, &mesh);
}

/// There is room for a `.home` file in place of the copied one, and none for a checkpoint.
#[test]
fn nor_does_it_if_the_node_has_tried_to_write_on_that_disk() {
    let scratch = tempfile::tempdir().unwrap();
    let Some(new) = SmallDisk::mount(&scratch.path().join("small"), 256) else { return };
    let (mesh, old) = prepare_a_change(|old| _ = copy_files(old, &new.path));
    new.fill();
    cut_the_power_once_it_fails_in(&new.path, &mesh, DiskFault::Full);
    plan(&mesh).fails(1, DOUBTED);
    assert_recovers_all_from(&old, &mesh);
}

/// The node never hears of this change, as under a paused supervisor.
#[test]
fn nor_does_it_if_the_copy_lacks_its_home_file() {
    let new = tempfile::tempdir().unwrap();
    let (mesh, old) = prepare_a_change(|old| _ = copy_files(old, new.path()));
    fs::remove_file(home_in(new.path())).unwrap();
    cut_the_power(&mesh);
    point_at(new.path(), &mesh.local.nodes()[0]);
    plan(&mesh).fails(1, DOUBTED);
    assert_recovers_all_from(&old, &mesh);
}

#[test]
fn a_copy_that_was_made_after_the_power_cut_counts_once_it_is_adopted() {
    let (mesh, old) = prepare_a_change(|_| {});
    cut_the_power(&mesh);
    let node = &mesh.local.nodes()[0];
    point_at(&copy_files(&old, &mesh.scratch("new")), node);
    plan(&mesh).fails(1, DOUBTED);
    run(adopt_copy(&mesh, 0).arg("--yes")).ok();
    await_logged(node, "the offer is void");
    plan(&mesh).ok();
    sign_and_apply(&mesh);
    assert_eq!(mesh.kv("a", &mesh.scratch("a")).booted().get("key").unwrap(), "new");
}

#[test]
fn a_home_outlasts_a_power_cut_and_a_new_number_for_its_device() {
    let scratch = tempfile::tempdir().unwrap();
    let [before, after] = ["before", "after"].map(|name| scratch.path().join(name));
    let Some(disk) = SmallDisk::with_a_cache(&before) else { return };
    home::claim(&Dir::at(&disk.path).unwrap(), "member.home").unwrap();
    let rebooted = SmallDisk::after_a_power_cut(&before, &after);
    let found = home::find(&Dir::at(&rebooted.path).unwrap(), "member.home").unwrap();
    assert_eq!(found, HomeFile::Renumbered);
}

#[test]
fn an_empty_directory_makes_no_plan_and_the_disk_before_it_loses_nothing() {
    let ((mesh, old), new) = (prepare_a_change(|_| {}), tempfile::tempdir().unwrap());
    cut_the_power_in_a_change(new.path(), &mesh);
    plan(&mesh).fails(1, "seats [0, 1] are missing or unreadable");
    assert_recovers_all_from(&old, &mesh);
}
