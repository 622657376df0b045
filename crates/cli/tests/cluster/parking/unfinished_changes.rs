//! Power cuts during a change of disks, before the node has written to the new one.

use super::copies::sign_and_apply;
use super::data_paths::{point_at, with_a_linked_path};
use crate::support::{
    Local, Outcome, Signal, TIMEOUT, copy_files, eventually, freeze, run, signal,
};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tallyguard_supervisor::supervisor::FirstLaunch;

/// `make` prepares seat 0's new directory from its old one, which is returned. The volume's key is
/// "old" before that, as in the directory `backup`, and "new" after it.
fn cut_the_power_in_a_change(make: impl Fn(&Path, &Path)) -> (Local, PathBuf) {
    let (mesh, old) = with_a_linked_path();
    let (nodes, disk, new) = (mesh.local.nodes(), mesh.scratch("a"), mesh.scratch("new"));
    mesh.kv("a", &disk).booted().put("key", "old");
    copy_files(&disk, &mesh.scratch("backup"));
    let pid = nodes[0].pid().unwrap();
    freeze(pid);
    make(&old, &new);
    signal(pid, Signal::CONT);
    mesh.kv("a", &disk).booted().put("key", "new");

    // The change cannot finish while the directory takes no new file.
    fs::set_permissions(&new, Permissions::from_mode(0o555)).unwrap();
    point_at(&new, &nodes[0]);
    eventually("it reports a fault", || nodes[0].status(TIMEOUT).unwrap().disk);
    nodes.iter().for_each(|node| drop(node.take_keeper()));
    nodes.iter().for_each(|node| node.kill());
    fs::set_permissions(&new, Permissions::from_mode(0o755)).unwrap();
    (mesh, old)
}

/// Seat 1 stays away, and seat 2 was lost before both writes.
fn plan(mesh: &Local) -> Outcome {
    for node in [0, 2].map(|seat| &mesh.local.nodes()[seat]) {
        node.start_to(FirstLaunch::Recover(Box::new(mesh.local.charters()[0].clone()))).unwrap();
    }
    run(&mut mesh.command(&["recover", "plan", "--without=1", "--timeout=10"]))
}

#[test]
fn limit_a_recovery_takes_the_copy_that_a_running_node_was_given_for_its_log() {
    let (mesh, _) = cut_the_power_in_a_change(|old, new| _ = copy_files(old, new));
    plan(&mesh).ok();
    sign_and_apply(&mesh);
    mesh.kv("a", &mesh.scratch("a")).refused("mesh_behind", 5);
    assert_eq!(mesh.kv("a", &mesh.scratch("backup")).booted().get("key").unwrap(), "old");
}

#[test]
fn an_empty_directory_makes_no_plan_and_the_disk_before_it_loses_nothing() {
    let (mesh, old) = cut_the_power_in_a_change(|_, new| fs::create_dir(new).unwrap());
    plan(&mesh).fails(1, "seats [0, 1] are missing or unreadable");
    point_at(&old, &mesh.local.nodes()[0]);
    plan(&mesh).ok();
    sign_and_apply(&mesh);
    assert_eq!(mesh.kv("a", &mesh.scratch("a")).booted().get("key").unwrap(), "new");
}
