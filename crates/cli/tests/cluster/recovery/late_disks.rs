//! Disks and files that turn up under a recovery node which nobody starts again.

use super::late_logs::with_two_old_disks;
use super::{assert_kept, load, three_nodes};
use crate::support::{
    Local, Signal, TIMEOUT, Written, clone_node_disk, eventually, freeze, signal,
};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::ids::{CellId, MemberId};

/// Every recovery node runs. Only seat 2 has all acked writes, and its disk is not mounted.
fn with_a_disk_aside() -> (Local, Vec<Written>, PathBuf) {
    let (mesh, written, _) = with_two_old_disks();
    let aside = mesh.scratch("not-mounted");
    fs::create_dir(&aside).unwrap();
    mount(&mesh, 2, &aside);
    mesh.read_logs_on(0..3);
    (mesh, written, aside)
}

/// Exchanges the two directories in one step.
fn mount(mesh: &Local, seat: usize, disk: &Path) {
    renameat_with(CWD, mesh.disk(seat), CWD, disk, RenameFlags::EXCHANGE).unwrap();
}

fn launch_on(mesh: &Local, seat: usize) -> Option<MemberId> {
    Some(mesh.nodes()[seat].status(TIMEOUT).ok()?.member)
}

/// Returns once another launch answers on the seat than before the `change`.
fn await_restart(mesh: &Local, seat: usize, change: impl FnOnce()) {
    let before = launch_on(mesh, seat).unwrap();
    change();
    eventually("it reads its disk again", || launch_on(mesh, seat).filter(|&it| it != before));
}

fn await_the_successors_logs(mesh: &Local) {
    eventually("each seat has the successor's log", || {
        let view = mesh.nodes()[0].status(TIMEOUT).ok()?.view?;
        (view.failures_tolerated > 0).then_some(())
    });
}

fn open_without_the_writes(mesh: &Local) {
    mesh.operator("recover --accept-damage").fails(6, "");
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.apply().fails(6, "");
}

#[test]
fn a_disk_that_is_mounted_after_the_plan_is_read_and_replaces_that_plan() {
    let (mesh, written, aside) = with_a_disk_aside();
    mesh.operator("recover --accept-damage").fails(6, "");
    await_restart(&mesh, 2, || mount(&mesh, 2, &aside));
    mesh.operator("recover --accept-damage").fails(6, "saved plan lacks");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn so_are_files_that_are_copied_into_the_data_directory() {
    let (mesh, written, aside) = with_a_disk_aside();
    mesh.operator("recover --accept-damage").fails(6, "");
    await_restart(&mesh, 2, || {
        // Or it could start again halfway through the copy, and once more under the next plan.
        freeze(mesh.node_pid(2));
        clone_node_disk(&aside, &mesh.disk(2));
        signal(mesh.node_pid(2), Signal::CONT);
    });
    mesh.operator("recover --accept-damage").fails(6, "saved plan lacks");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_node_whose_disk_is_taken_away_offers_its_logs_no_more() {
    let mesh = three_nodes();
    mesh.cut_power_under(load(&mesh));
    assert!(super::missing_seats(&mesh.plan()).is_empty());
    await_restart(&mesh, 2, || {
        fs::rename(mesh.disk(2), mesh.scratch("taken")).unwrap();
        let log = || fs::read_to_string(&mesh.nodes()[2].log).unwrap();
        eventually("it withdraws", || log().contains("the offer is void").then_some(()));
        mesh.operator("recover plan --timeout 1").fails(1, "made no offer");
        fs::create_dir(mesh.disk(2)).expect("no launch has made it");
    });
    assert_eq!(super::missing_seats(&mesh.plan_without(&[])), [2]);
}

#[test]
fn a_disk_that_is_mounted_under_an_open_successor_keeps_it_from_being_confirmed() {
    let (mesh, written, aside) = with_a_disk_aside();
    open_without_the_writes(&mesh);
    await_restart(&mesh, 2, || mount(&mesh, 2, &aside));
    mesh.operator("recover --accept-damage").fails(1, "Let no holder confirm it");

    mesh.cut_power();
    mesh.read_logs_on(0..3);
    mesh.operator("recover --accept-damage").fails(6, "");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn so_does_one_that_is_mounted_just_before_the_command() {
    let (mesh, _, aside) = with_a_disk_aside();
    open_without_the_writes(&mesh);
    mount(&mesh, 2, &aside);
    mesh.apply().fails(1, "Let no holder confirm it");
}

#[test]
fn after_the_confirmation_it_stops_the_activation_though_damage_was_accepted_all_along() {
    let (mesh, _, aside) = with_a_disk_aside();
    open_without_the_writes(&mesh);
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    await_restart(&mesh, 2, || mount(&mesh, 2, &aside));
    mesh.operator("recover --accept-damage").fails(1, "seats [2] offer logs that the plan lacks");
    mesh.apply().fails(1, "--accept-damage");
    let said = mesh.operator("recover --accept-damage").ok().stderr;
    assert!(said.contains("may lose acked writes"), "{said}");
}

/// For all that the tools can see, its node is reading a disk that has just been mounted.
#[test]
fn a_plan_waits_for_a_seat_that_gave_it_no_log_and_has_fallen_silent() {
    let (mesh, ..) = with_a_disk_aside();
    open_without_the_writes(&mesh);
    mesh.nodes()[2].kill();
    let waits = "seats [2] may hold logs that the plan has not read";
    mesh.operator("recover --accept-damage --timeout 0.1").fails(3, waits);
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.operator("recover apply --timeout 0.1").fails(3, waits);
    let said = mesh.operator("recover --accept-damage").ok().stderr;
    assert!(said.contains(waits), "{said}");
}

#[test]
fn after_the_confirmation_accepted_damage_passes_only_a_silence_that_has_been_shown() {
    let (mesh, ..) = with_a_disk_aside();
    open_without_the_writes(&mesh);
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.nodes()[2].kill();
    let waits = "seats [2] may hold logs that the plan has not read";
    mesh.operator("recover --accept-damage --timeout 1").fails(3, waits);
    let said = mesh.operator("recover --accept-damage").ok().stderr;
    assert!(said.contains(waits), "{said}");
}

#[test]
fn so_it_does_for_a_founder_that_cannot_follow_its_path_to_the_true_disk() {
    let (mesh, _, aside) = with_a_disk_aside();
    open_without_the_writes(&mesh);
    let in_use = fs::File::open(&aside).unwrap();
    in_use.lock().unwrap();
    mount(&mesh, 2, &aside);
    let fault = || mesh.nodes()[2].status(TIMEOUT).ok()?.disk;
    eventually("it is astray", || fault().filter(|&it| it == DiskFault::Lost));
    mesh.operator("recover --accept-damage --timeout 1").fails(3, "seats [2] may hold logs");

    await_restart(&mesh, 2, || drop(in_use));
    mesh.operator("recover --accept-damage").fails(1, "Let no holder confirm it");
}

/// Seat 2's old copy looks intact. Its node may be reading the true disk.
#[test]
fn a_plan_that_rests_on_damage_waits_for_a_silent_seat_though_that_gave_it_an_intact_log() {
    let (mesh, _, old_copy) = with_two_old_disks();
    mount(&mesh, 2, &old_copy);
    for seat in 0..2 {
        let files = fs::read_dir(mesh.disk(seat)).unwrap().map(|it| it.unwrap().path());
        let mut segments = files.filter(|it| it.extension().is_some_and(|it| it == "log"));
        segments.try_for_each(fs::remove_file).unwrap();
    }
    mesh.read_logs_on(0..3);
    mesh.operator("recover").fails(1, "the logs on seats [0, 1] are damaged");
    open_without_the_writes(&mesh);
    mesh.nodes()[2].kill();
    mesh.operator("recover --accept-damage --timeout 1").fails(3, "seats [2] may hold logs");

    mount(&mesh, 2, &old_copy);
    mesh.read_logs_on([2]);
    mesh.operator("recover --accept-damage").fails(1, "Let no holder confirm it");
}

/// The acked writes are only in an unconfirmed successor's logs, on seats 0 and 1. Seat 1 has no
/// other log, and its disk is not mounted. A plan from the old copies on seats 0 and 2 is on file.
fn with_a_successors_disk_aside() -> (Local, Vec<Written>, PathBuf, CellId) {
    let (mesh, written, old_copy) = with_two_old_disks();
    let [new_disk, aside] = ["new-disk", "not-mounted"].map(|name| mesh.scratch(name));
    [&new_disk, &aside].into_iter().try_for_each(fs::create_dir).unwrap();
    mount(&mesh, 1, &new_disk);
    mesh.read_logs_on(0..3);
    mesh.operator("recover plan --accept-damage").ok();
    let id = mesh.open_inactive().id();
    await_the_successors_logs(&mesh);
    mesh.cut_power();
    mount(&mesh, 1, &aside);
    mount(&mesh, 2, &old_copy);
    mesh.read_logs_on(0..3);
    mesh.operator("recover plan --accept-damage").ok();
    (mesh, written, aside, id)
}

#[test]
fn a_late_disk_with_only_a_better_successors_logs_stops_the_plan_that_would_drop_it() {
    let (mesh, written, aside, id) = with_a_successors_disk_aside();
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    await_restart(&mesh, 1, || mount(&mesh, 1, &aside));
    mesh.apply().fails(1, "seats [1] offer logs that the plan lacks");
    mesh.operator("recover --accept-damage").fails(1, "No flag drops those");

    mesh.operator(&format!("recover --go-on-from {id} --timeout 1")).fails(3, "has gone on to");
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn it_is_shown_before_the_activation_too_and_leaves_a_way_on() {
    let (mesh, _, aside, _) = with_a_successors_disk_aside();
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.apply().fails(6, "");
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    await_restart(&mesh, 1, || mount(&mesh, 1, &aside));
    mesh.operator("recover --accept-damage").fails(1, "seats [1] offer logs that the plan lacks");
    mesh.operator("recover --accept-damage").ok();
}

#[test]
fn a_waiver_does_not_go_back_on_a_successor_that_served_once_a_late_disk_shows_it() {
    let mesh = three_nodes();
    mesh.cut_power_under(load(&mesh));
    let (parent, old_disks) = (mesh.cell().charter().unwrap(), mesh.copy_disks());
    mesh.copy_directory();
    mesh.plan().ok();
    mesh.sign_and_apply();
    let (load, old_name) = (load(&mesh), format!("{:.16}", parent.id()));
    eventually("the activation has deleted seat 2's old log", || {
        let mut files = fs::read_dir(mesh.disk(2)).unwrap().flatten();
        files.all(|it| !it.file_name().to_string_lossy().contains(&old_name)).then_some(())
    });
    mesh.cut_power_under(load);
    mesh.restore_disks(&old_disks, 0..2);
    let aside = mesh.scratch("not-mounted");
    fs::create_dir(&aside).unwrap();
    mount(&mesh, 2, &aside);
    // The machines have the old charter too.
    fs::copy(mesh.scratch("copy/cells/main/charter.json"), mesh.cell().charter_path()).unwrap();
    mesh.read_logs_on(0..3);
    mesh.in_copy("recover --waiver").fails(6, "");

    await_restart(&mesh, 2, || mount(&mesh, 2, &aside));
    mesh.in_copy("recover --waiver").fails(1, "seat 2 holds logs of a later identity");
}

#[test]
fn a_confirmed_successor_whose_logs_late_disks_have_hidden_leaves_a_way_on() {
    let (mesh, _, true_disk) = with_a_disk_aside();
    let other_disk = clone_node_disk(&mesh.disk(1), &mesh.scratch("other"));
    open_without_the_writes(&mesh);
    await_the_successors_logs(&mesh);
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    let change_disks = || {
        mesh.cut_power();
        mount(&mesh, 1, &other_disk);
        mount(&mesh, 2, &true_disk);
        mesh.read_logs_on(0..3);
    };
    change_disks();
    mesh.operator("recover --accept-damage --timeout 1").fails(3, "has gone on to");
    mesh.read_logs_on(0..3);
    mesh.operator("recover").fails(1, "the disk that the seat had then");
    change_disks();
    mesh.operator("recover").fails(6, "");
    mesh.sign_and_apply();
}

#[test]
fn limit_accepted_damage_loses_the_writes_on_a_disk_that_stays_away() {
    let (mesh, ..) = with_a_disk_aside();
    open_without_the_writes(&mesh);
    mesh.finish([1, 3]);
    mesh.kv("a", &mesh.scratch("a")).refused("mesh_behind", 5);
}

fn checkpoints(dir: &Path) -> Vec<std::ffi::OsString> {
    let paths = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let paths = paths.filter(|it| it.extension().is_some_and(|it| it == "checkpoint"));
    Vec::from_iter(paths.map(|it| it.file_name().unwrap().to_owned()))
}

/// Gives seat 2 the logs in `aside`, and stops its node once that has deleted what it will.
fn bring_back(mesh: &Local, aside: &Path) {
    // The launch that this one replaces is deleted by the same chore, so that has then been done.
    mesh.healthy();
    mesh.nodes()[2].kill();
    let replaced = checkpoints(&mesh.disk(2));
    clone_node_disk(aside, &mesh.disk(2));
    mesh.nodes()[2].start().unwrap();
    mesh.healthy();
    eventually("the launch before is deleted", || {
        checkpoints(&mesh.disk(2)).iter().all(|it| !replaced.contains(it)).then_some(())
    });
    mesh.nodes()[2].kill();
}

#[test]
fn the_node_of_a_disk_that_stayed_away_keeps_its_log_as_evidence() {
    let (mesh, _, aside) = with_a_disk_aside();
    let (read, unread) = (checkpoints(&mesh.disk(0)), checkpoints(&aside));
    open_without_the_writes(&mesh);
    mesh.finish([1, 3]);
    eventually("a log that the plan read is deleted", || {
        checkpoints(&mesh.disk(0)).iter().all(|it| !read.contains(it)).then_some(())
    });

    bring_back(&mesh, &aside);
    assert!(unread.iter().all(|it| mesh.disk(2).join(it).exists()), "{unread:?}");
}

#[test]
fn a_log_that_no_plan_has_read_outlasts_the_next_recovery() {
    let (mesh, _, aside) = with_a_disk_aside();
    let unread = checkpoints(&aside);
    open_without_the_writes(&mesh);
    mesh.finish([1, 3]);
    mesh.healthy();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    bring_back(&mesh, &aside);
    assert!(unread.iter().all(|it| mesh.disk(2).join(it).exists()), "the evidence is gone");
}
