//! Disks and files that turn up under a recovery node which nobody starts again.

use super::late_logs::with_two_old_disks;
use super::{assert_kept, load, three_nodes};
use crate::support::{Local, Signal, TIMEOUT, Written, copy_files, eventually, freeze, signal};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use std::fs;
use std::path::{Path, PathBuf};
use tallyguard_protocol::ids::MemberId;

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
        copy_files(&aside, &mesh.disk(2));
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
    let waits = "seats [2] gave the plan no intact log";
    mesh.operator("recover --accept-damage --timeout 0.1").fails(3, waits);
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.operator("recover apply --timeout 0.1").fails(3, waits);
    let said = mesh.operator("recover --accept-damage").ok().stderr;
    assert!(said.contains(waits), "{said}");
}

#[test]
fn limit_accepted_damage_loses_the_writes_on_a_disk_that_stays_away() {
    let (mesh, ..) = with_a_disk_aside();
    open_without_the_writes(&mesh);
    mesh.finish([1, 3]);
    mesh.kv("a", &mesh.scratch("a")).refused("mesh_behind", 5);
}
