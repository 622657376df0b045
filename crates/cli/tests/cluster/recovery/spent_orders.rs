//! What is pending after an order that never took effect, and what a recovery makes of that.

use super::three_nodes;
use crate::middleman::Middleman;
use crate::support::{Local, TIMEOUT, eventually};
use tallyguard_control::admin_client::ask;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::floor_records::highest_in_any_cell;
use tallyguard_ops::records::unanswered;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::{Action, LISTED_ORDERS, Order};

impl Local {
    fn sign_a_revocation(&self, sequence: u64) {
        let order = "order revoke-machine host --yes";
        self.operator(&format!("{order} --sequence {sequence} --out {sequence}.order")).ok();
    }

    /// As another workstation would, so this directory gets no receipt.
    fn order_elsewhere(&self, sequence: u64, action: Action) {
        let (cell, addresses) =
            (self.cell().charter().unwrap().id(), self.cell().client_addresses());
        let order = self.local.signer().sign(Order { cell, sequence, action });
        let request = AdminRequest::Order(Box::new(order));
        eventually("the cell takes the order", || {
            let replies = addresses.iter().map(|it| ask(it, &request, TIMEOUT));
            replies.flatten().find(|reply| matches!(reply, AdminReply::Receipt(_)))
        });
    }

    fn use_numbers_elsewhere(&self, last: u64) {
        (1..=last).for_each(|sequence| self.order_elsewhere(sequence, Action::Skip));
    }

    fn delete_pending_floors(&self) {
        for dir in [self.cell().dir, self.dir.join("every-cell")] {
            let files = std::fs::read_dir(dir.join("floors")).into_iter().flatten();
            files.for_each(|file| std::fs::remove_file(file.unwrap().path()).unwrap());
        }
    }

    fn revocations_on_file(&self) -> usize {
        highest_in_any_cell(&self.dir).unwrap().revoked.len()
    }
}

#[test]
fn a_withdrawn_revocation_is_not_made_pending_in_an_outage_but_the_next_one_is() {
    let mesh = three_nodes();
    (1..=3).for_each(|sequence| mesh.sign_a_revocation(sequence));
    (1..=2).for_each(|_| drop(mesh.operator("order withdraw").ok()));
    mesh.cut_power();
    for withdrawn in 1..=2 {
        let submitted = mesh.operator(&format!("order submit {withdrawn}.order --timeout 0.1"));
        assert_eq!(mesh.revocations_on_file(), 0);
        submitted.fails(3, "NOT pending");
    }
    mesh.operator("order submit 3.order --timeout 0.1").fails(3, "only pending");
    mesh.operator("order submit 1.order --timeout 0.1").fails(3, "only pending");
    assert_eq!(mesh.revocations_on_file(), 1);
}

#[test]
fn nor_is_one_that_the_cell_refuses() {
    let mesh = three_nodes();
    [1, 3].into_iter().for_each(|sequence| mesh.sign_a_revocation(sequence));
    mesh.use_numbers_elsewhere(1);
    mesh.operator("order submit 1.order").fails(1, "out of sequence");
    mesh.operator("order submit 3.order").fails(1, "out of sequence");
    assert_eq!(mesh.revocations_on_file(), 0);
    mesh.cut_power();
    mesh.operator("order submit 3.order --timeout 0.1").fails(3, "only pending");
    assert_eq!(mesh.revocations_on_file(), 1);
}

#[test]
fn nor_one_whose_number_a_serving_cell_has_forgotten() {
    let mesh = three_nodes();
    mesh.sign_a_revocation(1);
    mesh.use_numbers_elsewhere(LISTED_ORDERS as u64 + 1);
    let submitted = mesh.operator("order submit 1.order");
    assert_eq!(mesh.revocations_on_file(), 0);
    submitted.fails(1, "out of sequence");
}

/// Order 1 is withdrawn from elsewhere, and the cell loses its power.
fn withdrawn_unseen() -> Local {
    let mesh = three_nodes();
    mesh.sign_a_revocation(1);
    mesh.use_numbers_elsewhere(1);
    mesh.cut_power();
    mesh
}

impl Local {
    fn submit_in_an_outage(&self, sequence: u64) {
        let submit = format!("order submit {sequence}.order --timeout 0.1");
        self.operator(&submit).fails(3, "only pending");
    }

    fn revocations_in_force(&self) -> usize {
        self.status()["cells"][0]["view"]["revoked_machines"].as_array().unwrap().len()
    }
}

/// The holders are warned of the pending revocation, which is carried out unless its file is deleted.
fn assert_is_marked(closed: impl Fn() -> Local) {
    const MARK: &str = "(NO LOG has this order)";
    for is_kept in [false, true] {
        let mesh = closed();
        mesh.plan().ok();
        assert!(mesh.sign_plan(1).ok().stderr.contains(MARK));
        if !is_kept {
            mesh.delete_pending_floors();
            assert!(!mesh.operator("recover plan").ok().stdout.contains(MARK));
        }
        mesh.sign_and_apply();
        assert_eq!(mesh.revocations_in_force(), usize::from(is_kept));
    }
}

#[test]
fn a_plan_marks_an_order_that_was_submitted_in_the_outage() {
    assert_is_marked(|| {
        let mesh = withdrawn_unseen();
        mesh.sign_a_revocation(2);
        [1, 2].into_iter().for_each(|sequence| mesh.submit_in_an_outage(sequence));
        mesh
    });
}

fn with_an_unanswered_revocation() -> Local {
    let mesh = three_nodes();
    let hosts = Middleman::intercepting(&mesh, |_, node, request| match request {
        AdminRequest::Order(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    eventually("the order is sent", || {
        mesh.delete_pending_floors();
        assert_ne!(mesh.operator("order revoke-machine host --yes --timeout 2").code, Some(0));
        (!unanswered::of_cell(&mesh.cell()).unwrap().is_empty()).then_some(())
    });
    drop(hosts);
    mesh
}

/// The revocation gets no receipt, another directory uses its number, and the power fails.
fn overtaken_unseen() -> Local {
    let mesh = with_an_unanswered_revocation();
    mesh.order_elsewhere(1, Action::CancelPermit);
    mesh.cut_power();
    mesh
}

#[test]
fn so_it_does_one_that_was_given_here_and_got_no_receipt() {
    assert_is_marked(overtaken_unseen);
}

#[test]
fn a_withdrawal_drops_no_revocation() {
    let mesh = with_an_unanswered_revocation();
    assert!(mesh.operator("order withdraw").ok().stderr.contains("still pending"));
    mesh.operator("order reconcile --yes").ok();
    assert_eq!(mesh.revocations_in_force(), 1);
}

#[test]
fn after_any_withdrawal_a_recovery_waits_for_the_operators_choice() {
    for (withdrawal, is_wanted) in [("order withdraw", true), ("order submit skip", false)] {
        let mesh = with_an_unanswered_revocation();
        let revoke = "order revoke-machine host --yes --timeout 0.1";
        let outage = Middleman::intercepting(&mesh, |_, _, _| None);
        mesh.operator(revoke).fails(3, "only pending");
        drop(outage);
        mesh.sign_a_revocation(1);
        mesh.operator("order withdraw --sequence 1 --out skip").ok();
        assert!(mesh.operator(withdrawal).ok().stderr.contains("still pending"));
        mesh.cut_power();
        mesh.submit_in_an_outage(1);
        mesh.plan().fails(1, "withdrawn or void");
        match is_wanted {
            true => _ = mesh.operator(revoke).fails(3, "only pending"),
            false => mesh.delete_pending_floors(),
        }
        mesh.plan().ok();
        mesh.sign_and_apply();
        assert_eq!(mesh.revocations_in_force(), usize::from(is_wanted));
    }
}

#[test]
fn so_it_does_in_a_directory_that_has_merged_the_revocation() {
    let mesh = with_an_unanswered_revocation();
    mesh.operator("order withdraw").ok();
    mesh.copy_directory();
    mesh.delete_pending_floors();
    std::fs::remove_dir_all(mesh.dir.join("floor-notes")).unwrap();
    mesh.operator("config merge copy --trust --yes").ok();
    mesh.cut_power();
    mesh.plan().fails(1, "withdrawn or void");
}

#[test]
fn and_in_one_that_merges_the_withdrawal_after_its_draft() {
    let mesh = with_an_unanswered_revocation();
    mesh.operator("order withdraw").ok();
    mesh.copy_directory();
    std::fs::remove_dir_all(mesh.dir.join("floor-notes")).unwrap();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.operator("config merge copy --trust --yes").ok();
    mesh.operator("recover").fails(1, "withdrawn or void");
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    mesh.apply().fails(1, "withdrawn or void");
    mesh.delete_pending_floors();
    mesh.apply().fails(1, "does not ask for. Plan again");
}

#[test]
fn and_in_one_that_merges_it_before_the_confirmation() {
    let mesh = with_an_unanswered_revocation();
    mesh.operator("order withdraw").ok();
    mesh.copy_directory();
    std::fs::remove_dir_all(mesh.dir.join("floor-notes")).unwrap();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.open_inactive();
    mesh.operator("config merge copy --trust --yes").ok();
    mesh.operator("recover").fails(1, "withdrawn or void");
    mesh.delete_pending_floors();
    mesh.operator("recover").fails(1, "does not ask for. Let no holder confirm it");
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    mesh.operator("recover --waiver").fails(1, "does not ask for. Ask the holders");
}

#[test]
fn the_clients_floors_lose_a_revocation_once_its_file_is_deleted() {
    let mesh = with_an_unanswered_revocation();
    let revoked = || FloorLevels::load(&mesh.dir.join("floors/cells/main.json")).unwrap().revoked;
    assert_eq!(revoked().len(), 1);
    mesh.delete_pending_floors();
    mesh.status();
    assert_eq!(revoked().len(), 0);
}

#[test]
fn no_plan_takes_a_revocation_that_was_withdrawn_elsewhere_until_it_is_given_anew() {
    for was_sent_from_here in [false, true] {
        let mesh = if was_sent_from_here {
            let mesh = with_an_unanswered_revocation();
            mesh.use_numbers_elsewhere(1);
            mesh.cut_power();
            mesh
        } else {
            let mesh = withdrawn_unseen();
            (0..2).for_each(|_| mesh.submit_in_an_outage(1));
            mesh
        };
        mesh.plan().fails(1, "withdrawn or void");
        mesh.operator("order revoke-machine host --yes --timeout 0.1").fails(3, "only pending");
        mesh.plan().ok();
        mesh.sign_and_apply();
        assert_eq!(mesh.revocations_in_force(), 1);
    }
}

#[test]
fn a_revocation_that_is_given_again_in_the_outage_is_carried_out() {
    for closed in [withdrawn_unseen, overtaken_unseen] {
        let mesh = closed();
        mesh.operator("order revoke-machine host --yes --timeout 0.1").fails(3, "only pending");
        mesh.plan().ok();
        mesh.sign_and_apply();
        assert_eq!(mesh.revocations_in_force(), 1);
    }
}

#[test]
fn a_plan_marks_no_revocation_that_a_log_has() {
    let mesh = three_nodes();
    mesh.operator("order revoke-machine host --yes").ok();
    mesh.cut_power();
    mesh.plan().ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("  the revoked machine") && !shown.contains("NO LOG"), "{shown}");
}

/// The holders have signed and confirmed a plan that does not have the revocation.
fn submitted_after_the_confirmation(sequence: u64) -> Local {
    let mesh = withdrawn_unseen();
    mesh.sign_a_revocation(2);
    mesh.plan().ok();
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    assert_eq!(mesh.apply().code, Some(6));
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.submit_in_an_outage(sequence);
    mesh
}

#[test]
fn one_that_is_submitted_after_the_confirmation_is_named_as_it_is_carried_out() {
    let mesh = submitted_after_the_confirmation(2);
    let said = mesh.apply().ok();
    assert_eq!(mesh.revocations_in_force(), 1);
    assert!(said.stderr.contains("now also shuts out the revoked machine"), "{}", said.stderr);
}

#[test]
fn but_it_is_not_carried_out_if_it_had_been_withdrawn() {
    let mesh = submitted_after_the_confirmation(1);
    mesh.apply().fails(1, "withdrawn or void");
    mesh.delete_pending_floors();
    mesh.operator("recover").ok();
    assert_eq!(mesh.revocations_in_force(), 0);
}

#[test]
fn the_guide_drops_a_draft_once_its_pending_revocation_has_been_deleted() {
    let mesh = overtaken_unseen();
    mesh.plan().ok();
    mesh.delete_pending_floors();
    mesh.operator("recover").fails(6, "floors have changed");
    mesh.sign_and_apply();
    assert_eq!(mesh.revocations_in_force(), 0);
}
