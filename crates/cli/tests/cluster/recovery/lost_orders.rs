//! A receipt stops every successor that lacks its order, unless that is known to have served.

use super::cut_off::Step;
use super::late_logs::copy_all_disks;
use super::marks::exchange;
use super::three_nodes;
use super::unconfirmed::forget_the_plan;
use crate::support::Local;
use std::fs;
use tallyguard_protocol::ids::CellId;

const RECEIPT: &str = "receipts/order-2.json";
const REFUSAL: &str = "lack order 2";

impl Local {
    fn take_the_receipt_out(&self) {
        fs::rename(self.cell().dir.join(RECEIPT), self.scratch("aside")).unwrap();
    }

    fn bring_the_receipt_in(&self) {
        fs::rename(self.scratch("aside"), self.cell().dir.join(RECEIPT)).unwrap();
    }

    #[track_caller]
    fn assert_no_flag_helps(&self, id: CellId) {
        for flags in ["plan", "--accept-damage", "--waiver", &format!("--go-on-from {id}")] {
            self.operator(&format!("recover {flags}")).fails(1, REFUSAL);
        }
    }
}

/// A successor from old disks has got so far, in a directory that lacks the last receipt.
fn without_two_orders(last: Step) -> (Local, CellId) {
    let mesh = three_nodes();
    let old = copy_all_disks(&mesh);
    (0..2).for_each(|_| drop(mesh.operator("order cancel-permit").ok()));
    mesh.take_the_receipt_out();
    mesh.cut_power();
    (0..3).for_each(|seat| exchange(&mesh.disk(seat), &old[seat]));
    mesh.plan().ok();
    let id = mesh.install_until(last).id();
    (mesh, id)
}

fn gone_on_before_the_receipt() -> (Local, CellId) {
    let (mesh, id) = without_two_orders(Step::ConfirmedByOne);
    mesh.cut_power();
    mesh.operator("recover plan --timeout 1").fails(1, "has gone on to");
    mesh.read_logs_on(0..3);
    (mesh, id)
}

/// This directory has gone on to the successor, and the copy has activated it.
fn activated_elsewhere() -> (Local, CellId) {
    let (mesh, id) = without_two_orders(Step::ConfirmedByOne);
    mesh.copy_directory();
    mesh.operator("recover plan --timeout 1").fails(1, "has gone on to");
    mesh.sign(2, &mesh.scratch("copy/cells/main/confirmation.json")).ok();
    mesh.in_copy("recover apply").ok();
    mesh.bring_the_receipt_in();
    (mesh, id)
}

#[test]
fn no_flag_takes_the_cell_on_to_one_that_lacks_an_order_with_a_receipt() {
    let (mesh, id) = without_two_orders(Step::ConfirmedByOne);
    mesh.bring_the_receipt_in();
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    mesh.assert_no_flag_helps(id);
}

#[test]
fn no_flag_activates_or_recovers_such_a_one_though_a_quorum_has_confirmed_it() {
    for last in [Step::ConfirmedByOne, Step::MadeCurrent, Step::NotedAsChosen] {
        let (mesh, id) = without_two_orders(last);
        mesh.confirm(2).ok();
        mesh.bring_the_receipt_in();
        mesh.operator("recover apply").fails(1, RECEIPT);
        mesh.assert_no_flag_helps(id);
        mesh.cut_power();
        mesh.read_logs_on(0..3);
        mesh.assert_no_flag_helps(id);
    }
}

#[test]
fn a_receipt_that_comes_after_the_cell_has_gone_on_still_stops_the_plan() {
    let (mesh, id) = gone_on_before_the_receipt();
    mesh.bring_the_receipt_in();
    mesh.operator("recover").fails(1, &format!("--abandon {id}"));
    fs::remove_file(mesh.cell().confirmation_path()).unwrap();
    mesh.operator(&format!("recover --abandon {id} --timeout 1")).fails(3, "has gone back to");
}

#[test]
fn a_late_receipt_stops_the_plan_in_a_directory_that_lacks_the_sent_one() {
    let (mesh, id) = gone_on_before_the_receipt();
    mesh.bring_the_receipt_in();
    forget_the_plan(&mesh);
    mesh.assert_no_flag_helps(id);
}

#[test]
fn a_late_receipt_stops_the_successors_successor_until_it_is_taken_out() {
    let (mesh, id) = gone_on_before_the_receipt();
    mesh.operator("recover plan").ok();
    mesh.open_inactive();
    mesh.bring_the_receipt_in();
    mesh.assert_no_flag_helps(id);
    assert!(mesh.apply().stderr.contains(REFUSAL));
    mesh.take_the_receipt_out();
    mesh.finish([1, 2]);
}

#[test]
fn a_directory_that_lacks_the_plan_heeds_its_receipt_too() {
    let (mesh, id) = without_two_orders(Step::ConfirmedByOne);
    mesh.bring_the_receipt_in();
    mesh.cut_power();
    mesh.report_record(1);
    forget_the_plan(&mesh);
    mesh.read_logs_on(0..3);
    mesh.assert_no_flag_helps(id);
}

#[test]
fn the_reports_of_most_holders_count_as_their_confirmation() {
    let (mesh, id) = without_two_orders(Step::ConfirmedByOne);
    mesh.bring_the_receipt_in();
    mesh.confirm(2).ok();
    fs::remove_file(mesh.cell().confirmation_path()).unwrap();
    mesh.cut_power();
    [1, 2].into_iter().for_each(|root| mesh.report_record(root));
    mesh.read_logs_on(0..3);
    mesh.operator("recover --accept-damage").fails(1, "The holders have confirmed it");
    mesh.take_the_receipt_out();
    mesh.operator("recover --timeout 1").fails(3, "has gone on to");
    mesh.operator(&format!("recover --abandon {id}")).fails(1, "for good");
}

#[test]
fn a_successor_that_is_known_to_have_served_is_recovered_without_the_order() {
    for sign in ["order cancel-permit", "recover", "config merge copy"] {
        let (mesh, id) = activated_elsewhere();
        if sign == "recover" {
            fs::remove_file(mesh.cell().proposal_path()).unwrap();
        }
        let shown = mesh.operator(sign).ok();
        assert!(sign.starts_with("order") || (shown.stdout + &shown.stderr).contains("has LOST"));
        mesh.cut_power();
        mesh.operator(&format!("recover --abandon {id}")).fails(1, "for good");
        mesh.plan().ok();
        mesh.sign_and_apply();
    }
}

#[test]
fn a_merge_shows_that_it_had_served_once_its_nodes_are_gone() {
    let (mesh, _) = activated_elsewhere();
    mesh.cut_power();
    mesh.operator("recover").fails(1, "config merge");
    mesh.in_copy("config export published").ok();
    mesh.operator("config merge published").ok();
    mesh.plan().ok();
}

#[test]
fn an_order_that_was_lost_for_good_does_not_stop_a_later_unconfirmed_successor() {
    let (mesh, _) = without_two_orders(Step::Finished);
    mesh.bring_the_receipt_in();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.install_until(Step::ConfirmedByOne);
    mesh.cut_power();
    mesh.operator("recover plan --timeout 1").fails(1, "has gone on to");
    mesh.plan().ok();
}
