//! Logs that look whole, and that only the other logs show to be old.

use super::{assert_kept, load, three_nodes};
use crate::support::{Load, Local, Signal, clone_node_disk, eventually, freeze, signal};
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_dev::CellPlan;

/// Returns a copy of the disk of a node that goes on running.
fn clone_disk(mesh: &Local, seat: usize) -> PathBuf {
    let clone = mesh.scratch(&format!("clone-{seat}"));
    freeze(mesh.node_pid(seat));
    clone_node_disk(&mesh.disk(seat), &clone);
    signal(mesh.node_pid(seat), Signal::CONT);
    clone
}

pub(super) fn exchange(one: &Path, other: &Path) {
    let aside = one.with_extension("aside");
    for (from, to) in [(one, &*aside), (other, one), (&aside, other)] {
        fs::rename(from, to).unwrap();
    }
}

/// Returns once the `witness` has written to its log three times, each after more acks and a heartbeat.
pub(super) fn await_marks(mesh: &Local, load: &Load, witness: usize) {
    let last_write = || {
        let files = fs::read_dir(mesh.disk(witness)).unwrap().flatten();
        files.filter_map(|file| file.metadata().ok()?.modified().ok()).max()
    };
    for _ in 0..3 {
        load.progress(20);
        mesh.healthy();
        let before = last_write();
        eventually("it writes its log", || (last_write() > before).then_some(()));
    }
}

/// The clones agree with each other, and a spare's log holds no write.
#[test]
fn old_clones_of_every_voters_disk_are_shown_up_by_the_spare() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 1)]);
    let load = load(&mesh);
    mesh.status_when("it has marks", |it| {
        it["cells"][0]["view"]["level"] == tallyguard_node_core::LEVEL
    });
    // Or it could take the vote of a node that is frozen, or between disks.
    mesh.nodes()[3].kill();
    let clones = [0, 1, 2].map(|seat| clone_disk(&mesh, seat));
    // One node is given another disk, and then its own again.
    let other = mesh.scratch("other");
    fs::create_dir(&other).unwrap();
    for _ in 0..2 {
        exchange(&mesh.disk(0), &other);
        let is_checkpoint = |file: fs::DirEntry| file.path().extension().unwrap() == "checkpoint";
        eventually("it has left its old disk", || {
            (!fs::read_dir(&other).unwrap().flatten().any(is_checkpoint)).then_some(())
        });
    }
    mesh.nodes()[3].start().unwrap();
    mesh.healthy();
    await_marks(&mesh, &load, 3);
    let written = mesh.cut_power_under(load);

    (0..3).for_each(|seat| exchange(&mesh.disk(seat), &clones[seat]));
    mesh.plan().fails(1, "the logs on seats [0, 1, 2] are damaged or old copies");
    mesh.cut_power();
    (0..2).for_each(|seat| exchange(&mesh.disk(seat), &clones[seat]));
    mesh.plan().ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert_eq!(shown.matches("is an old copy or has lost its end").count(), 1, "{shown}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

/// As if the disk had dropped every write since a moment, and had said that they were synced.
#[test]
fn a_log_that_lost_its_end_counts_only_on_the_signers_word() {
    let mesh = three_nodes();
    let load = load(&mesh);
    mesh.status_when("it has marks", |it| {
        it["cells"][0]["view"]["level"] == tallyguard_node_core::LEVEL
    });
    let earlier = clone_disk(&mesh, 0);
    await_marks(&mesh, &load, 1);
    let written = mesh.cut_power_under(load);
    clone_node_disk(&earlier, &mesh.disk(0));

    mesh.read_logs_on(0..2);
    mesh.plan_without(&[2]).fails(1, "the logs on seats [0] are damaged");
    mesh.plan_despite_damage(&[2]).ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("is an old copy or has lost its end"), "{shown}");
    let plan = mesh.plan().ok().json();
    assert_eq!(plan["logs"].as_array().unwrap().len(), 3, "its first part is still used");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

/// Nothing tells these disks from a power cut at that earlier moment.
#[test]
fn the_signers_are_told_that_an_end_may_be_lost_with_no_witness() {
    let mesh = three_nodes();
    let load = load(&mesh);
    (0..3).for_each(|seat| freeze(mesh.node_pid(seat)));
    let copies = mesh.copy_disks();
    (0..3).for_each(|seat| signal(mesh.node_pid(seat), Signal::CONT));
    load.progress(20);
    mesh.cut_power_under(load);
    mesh.restore_disks(&copies, 0..3);
    mesh.plan().ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("a lost end of a log that no peer witnessed"), "{shown}");
    assert!(!shown.contains("DAMAGED"), "{shown}");
}

#[test]
fn limit_a_recovery_from_equally_old_disks_loses_acked_writes() {
    let mesh = three_nodes();
    (0..3).for_each(|seat| freeze(mesh.node_pid(seat)));
    let copies = mesh.copy_disks();
    (0..3).for_each(|seat| signal(mesh.node_pid(seat), Signal::CONT));
    mesh.kv("a", &mesh.scratch("a")).booted().put("key", "value");
    mesh.cut_power();
    mesh.restore_disks(&copies, 0..3);
    assert_eq!(mesh.plan().ok().json()["plan"]["volumes"], 0);
    mesh.sign_and_apply();
    mesh.kv("a", &mesh.scratch("a")).refused("mesh_behind", 5);
    assert_eq!(mesh.kv("a", &mesh.scratch("empty")).booted().get("key"), None);
}
