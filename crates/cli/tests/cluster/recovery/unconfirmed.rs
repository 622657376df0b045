//! A successor that no quorum has confirmed takes the cell to no dead end, and past no receipt.

use super::cut_off::Step;
use super::late_logs::copy_all_disks;
use super::marks::exchange;
use super::{assert_kept, load, three_nodes};
use crate::support::{Local, TIMEOUT, Written, eventually};
use std::fs;
use std::path::PathBuf;
use tallyguard_protocol::ids::CellId;

/// The power fails, and again once a recovery with these `flags` has got so far.
fn cut_off_twice(flags: &str, last: Step) -> (Local, Vec<Written>, CellId) {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    mesh.read_logs_on(0..3);
    mesh.operator(format!("recover plan {flags}").trim()).ok();
    let successor = mesh.install_until(last);
    if successor.vacant_members().is_empty() {
        let has_all = || {
            let view = mesh.nodes()[0].status(TIMEOUT).ok()?.view?;
            (view.failures_tolerated > 0).then_some(())
        };
        eventually("each seat has the successor's log", has_all);
    }
    mesh.cut_power();
    (mesh, written, successor.id())
}

/// All but the empty markers.
fn files_of(mesh: &Local, seat: usize, identity: CellId) -> Vec<PathBuf> {
    let paths = fs::read_dir(mesh.disk(seat)).unwrap().map(|entry| entry.unwrap().path());
    let is_its = |path: &PathBuf| path.to_str().unwrap().contains(&format!("{identity:.16}"));
    paths.filter(|path| is_its(path) && path.metadata().unwrap().len() > 0).collect()
}

fn remove_logs(mesh: &Local, seat: usize, identity: CellId) {
    files_of(mesh, seat, identity).iter().try_for_each(fs::remove_file).unwrap();
}

#[test]
fn a_waiver_does_not_go_on_to_one_that_has_made_only_its_markers() {
    let (mesh, written, id) = cut_off_twice("--waiver", Step::Opened);
    (0..3).for_each(|seat| remove_logs(&mesh, seat, id));
    mesh.read_logs_on(0..3);
    mesh.operator("recover plan --waiver").ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn the_cell_can_go_back_from_one_whose_files_hold_no_log() {
    let (mesh, written, id) = cut_off_twice("--waiver", Step::Opened);
    for file in (0..3).flat_map(|seat| files_of(&mesh, seat, id)) {
        fs::write(file, "torn").unwrap();
    }
    let round = |flags: &str| {
        mesh.read_logs_on(0..3);
        mesh.operator(format!("recover --waiver {flags}").trim())
    };
    let abandon = format!("--abandon {id}");
    round("").fails(3, "has gone on to");
    round("").fails(1, &abandon);
    round(&format!("{abandon} --timeout 1")).fails(3, "has gone back to");
    round(&abandon).fails(6, "");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
    mesh.cut_power();
    round(&format!("--abandon {}", mesh.cell().charter().unwrap().id())).fails(1, "for good");
}

#[test]
fn one_confirmation_does_not_take_the_cell_on_to_too_few_logs() {
    let (mesh, written, id) = cut_off_twice("", Step::ConfirmedByOne);
    remove_logs(&mesh, 2, id);
    mesh.read_logs_on(1..3);
    mesh.operator("recover --timeout 1").fails(3, "must offer their old logs");
    mesh.operator("recover --without 0").fails(6, "");
    [2, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.finish([2, 3]);
    assert_kept(&mesh, &written);
}

#[test]
fn one_log_is_enough_to_go_on_from_one_with_a_vacant_seat() {
    let (mesh, written, id) = cut_off_twice("--without 1", Step::Opened);
    let go_on = format!("recover --without 2 --go-on-from {id}");
    mesh.read_logs_on(0..2);
    mesh.operator(&format!("{go_on} --timeout 1")).fails(3, "has gone on to");
    mesh.read_logs_on(0..2);
    mesh.operator(&go_on).fails(6, "");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn the_holders_are_not_asked_to_confirm_one_that_is_to_be_abandoned() {
    let mesh = three_nodes();
    mesh.cut_power_under(load(&mesh));
    mesh.read_logs_on(0..2);
    mesh.operator("recover plan --waiver --without 2").ok();
    let id = mesh.open_inactive().id();
    mesh.operator(&format!("recover --waiver --abandon {id} --timeout 1")).fails(3, "");
}

/// The order's receipt comes only then.
fn half_confirmed_without_an_order() -> (Local, CellId) {
    let mesh = three_nodes();
    let old = copy_all_disks(&mesh);
    mesh.operator("order cancel-permit").ok();
    let (receipt, aside) = (mesh.cell().dir.join("receipts/order-1.json"), mesh.scratch("aside"));
    fs::rename(&receipt, &aside).unwrap();
    mesh.cut_power();
    (0..3).for_each(|seat| exchange(&mesh.disk(seat), &old[seat]));
    mesh.plan().ok();
    let id = mesh.install_until(Step::ConfirmedByOne).id();
    fs::rename(aside, receipt).unwrap();
    (mesh, id)
}

#[test]
fn no_flag_takes_the_cell_on_to_one_that_lacks_an_order_with_a_receipt() {
    let (mesh, id) = half_confirmed_without_an_order();
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    for flags in ["--accept-damage", "--waiver", &format!("--go-on-from {id}")] {
        mesh.operator(&format!("recover {flags}")).fails(1, "lack order 1");
    }
}

#[test]
fn once_a_quorum_has_confirmed_such_a_one_the_operator_must_accept_the_loss() {
    let (mesh, _) = half_confirmed_without_an_order();
    mesh.confirm(2).ok();
    mesh.operator("recover").fails(1, "lack order 1");
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    mesh.operator("recover").fails(1, "lack order 1");
    mesh.operator("recover --accept-damage --timeout 1").fails(3, "has gone on to");
}
