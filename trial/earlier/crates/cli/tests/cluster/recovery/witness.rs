//! A recovery in which every host gave an old log, as the programs' own disks see it.

use super::{VOLUMES, load, three_nodes};
use crate::support::{Signal, copy_files, run, signal};

#[test]
fn programs_on_honest_disks_refuse_a_cell_that_was_recovered_from_old_logs() {
    let mesh = three_nodes();
    let load = load(&mesh);
    for volume in ["idle", "restarted"] {
        mesh.kv(volume, &mesh.scratch(volume)).booted().put("key", "old");
    }
    let backup = copy_files(&mesh.scratch("restarted"), &mesh.scratch("backup"));
    let pids: Vec<_> = (0..3).map(|seat| mesh.node_pid(seat)).collect();
    pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let old_logs = mesh.copy_disks();
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    load.progress(50);
    for volume in ["restarted", "newborn"] {
        mesh.kv(volume, &mesh.scratch(volume)).booted().put("key", "new");
    }
    mesh.cut_power_under(load);
    mesh.restore_disks(&old_logs, 0..3);
    mesh.plan().ok();
    mesh.sign_and_apply();

    for volume in VOLUMES.into_iter().chain(["restarted", "newborn"]) {
        mesh.kv(volume, &mesh.scratch(volume)).refused("mesh_behind", 5);
    }
    let mut verify = mesh.command(&["volume", "verify", "restarted", "--disk", "restarted"]);
    run(&mut verify).fails(5, "the mesh has lost writes");
    assert_eq!(mesh.kv("idle", &mesh.scratch("idle")).booted().get("key").unwrap(), "old");

    // The operator may choose to go back to a backup that matches the head, or retire the volume.
    assert_eq!(mesh.kv("restarted", &backup).booted().get("key").unwrap(), "old");
    mesh.operator("order retire --volume a --yes").ok();
    mesh.kv("a", &mesh.scratch("a")).refused("destroyed", 5);
}
