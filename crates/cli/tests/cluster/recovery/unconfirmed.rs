//! A successor that no quorum has confirmed takes the cell to no dead end, and past no receipt.

use super::cut_off::Step;
use super::late_logs::{copy_all_disks, with_two_old_disks};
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

/// All but the marker of their owner.
fn files_of(mesh: &Local, seat: usize, identity: CellId) -> Vec<PathBuf> {
    let paths = fs::read_dir(mesh.disk(seat)).unwrap().map(|entry| entry.unwrap().path());
    let is_its = |path: &PathBuf| path.to_str().unwrap().contains(&format!("{identity:.16}"));
    paths.filter(|path| is_its(path) && path.extension().unwrap() != "owner").collect()
}

fn remove_logs(mesh: &Local, seat: usize, identity: CellId) {
    files_of(mesh, seat, identity).iter().try_for_each(fs::remove_file).unwrap();
}

#[test]
fn a_waiver_does_not_go_on_to_one_that_has_made_only_its_markers() {
    let (mesh, written, id) = cut_off_twice("--waiver", Step::Opened);
    for file in (0..3).flat_map(|seat| files_of(&mesh, seat, id)) {
        let is_checkpoint = file.extension().unwrap() == "checkpoint";
        if is_checkpoint { fs::write(file, "") } else { fs::remove_file(file) }.unwrap();
    }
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

fn gone_on_before_the_receipt() -> (Local, CellId) {
    let (mesh, id) = half_confirmed_without_an_order();
    let (receipt, aside) = (mesh.cell().dir.join("receipts/order-1.json"), mesh.scratch("aside"));
    fs::rename(&receipt, &aside).unwrap();
    mesh.cut_power();
    mesh.operator("recover plan --timeout 1").fails(1, "has gone on to");
    fs::rename(aside, receipt).unwrap();
    mesh.read_logs_on(0..3);
    (mesh, id)
}

#[test]
fn a_receipt_that_comes_after_the_cell_has_gone_on_still_stops_the_plan() {
    let (mesh, id) = gone_on_before_the_receipt();
    mesh.operator("recover").fails(1, &format!("--abandon {id}"));
}

impl Local {
    fn report_record(&self, root: u8) {
        let key = self.root_file(&format!("root-{root}.key.pub"));
        crate::support::run(self.command(&["root", "report"]).arg("--key").arg(key)).ok();
    }
}

/// As if the plan had been sent from another directory.
fn forget_the_plan(mesh: &Local) {
    for entry in fs::read_dir(&mesh.cell().dir).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("sent-plan") || name == "proposal.json" {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

#[test]
fn a_directory_that_lacks_the_plan_heeds_its_receipt_too() {
    let (mesh, _) = half_confirmed_without_an_order();
    mesh.cut_power();
    mesh.report_record(1);
    forget_the_plan(&mesh);
    mesh.read_logs_on(0..3);
    mesh.operator("recover --accept-damage").fails(1, "lack order 1");
}

#[test]
fn and_does_not_go_on_to_too_few_logs() {
    let (mesh, _, id) = cut_off_twice("", Step::ConfirmedByOne);
    mesh.report_record(1);
    forget_the_plan(&mesh);
    remove_logs(&mesh, 2, id);
    mesh.read_logs_on(1..3);
    mesh.operator("recover --without 0").fails(1, "too few seats have logs");
}

#[test]
fn the_reports_of_most_holders_count_as_their_confirmation() {
    let (mesh, id) = half_confirmed_without_an_order();
    mesh.confirm(2).ok();
    fs::remove_file(mesh.cell().confirmation_path()).unwrap();
    mesh.cut_power();
    [1, 2].into_iter().for_each(|root| mesh.report_record(root));
    mesh.read_logs_on(0..3);
    mesh.operator("recover --accept-damage --timeout 1").fails(3, "has gone on to");
    mesh.operator(&format!("recover --abandon {id}")).fails(1, "for good");
}

/// Only a node that has the successor's charter can tell that a file which is not empty holds no log.
#[test]
#[should_panic = "each flag advises the other"]
fn known_issue_damage_can_be_accepted_in_place_of_a_successor_whose_files_are_torn() {
    let (mesh, ..) = with_two_old_disks();
    mesh.read_logs_on(0..3);
    mesh.operator("recover plan --accept-damage --without 1").ok();
    let id = mesh.open_inactive().id();
    mesh.cut_power();
    files_of(&mesh, 0, id).iter().for_each(|file| fs::write(file, "torn").unwrap());
    mesh.read_logs_on(0..2);
    let plan = mesh.operator(&format!("recover plan --without 2 --accept-damage --abandon {id}"));
    assert!(!plan.stderr.contains("--go-on-from"), "each flag advises the other");
}

/// A directory that did not send the successor cannot tell it from one that has served.
#[test]
#[should_panic = "the receipt is passed over"]
fn known_issue_a_late_receipt_stops_the_plan_in_a_directory_that_lacks_the_sent_one() {
    let (mesh, _) = gone_on_before_the_receipt();
    forget_the_plan(&mesh);
    assert_ne!(mesh.operator("recover plan").code, Some(0), "the receipt is passed over");
}
