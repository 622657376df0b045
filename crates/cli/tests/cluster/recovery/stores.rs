//! A recovery in which every host gave an old log, as the stores see it.

use crate::copies::mending::{await_equal_copies, await_metric, contents, shelf, write};
use crate::copies::{on_host, with_hosts};
use crate::support::{Load, Program, Signal, freeze, signal};

#[test]
fn stores_keep_every_file_after_a_recovery_that_has_lost_writes() {
    let mesh = with_hosts(3);
    write(&mesh, 0);
    let pids = Vec::from_iter((0..3).map(|seat| mesh.node_pid(seat)));
    pids.iter().for_each(|&pid| freeze(pid));
    let old_logs = mesh.copy_disks();
    pids.iter().for_each(|&pid| signal(pid, Signal::CONT));
    write(&mesh, 1);
    let (files, shelves) = (await_equal_copies(&mesh), [0, 1, 2].map(|host| shelf(&mesh, host)));
    mesh.cut_power_under(Load::start([]));
    mesh.restore_disks(&old_logs, 0..3);
    mesh.plan().ok();
    mesh.sign_and_apply();

    // One store has only its disk to go by.
    mesh.local.hosts()[0].start().unwrap();
    Program::start(&mut on_host(&mesh, "kv", "ledger", 0)).refused("mesh_behind", 5);
    for (host, shelf) in shelves.iter().enumerate() {
        await_metric(&mesh, host, r#"volumes{state="frozen"}"#, |count| count == 1);
        let kept = contents(shelf).unwrap();
        assert!(files.iter().all(|(name, bytes)| name == "manifests" || kept[name] == *bytes));
    }
}
