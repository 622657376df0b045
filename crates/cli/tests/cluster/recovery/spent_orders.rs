//! An order that was signed offline becomes pending only while it could still take effect.

use super::three_nodes;
use crate::middleman::Middleman;
use crate::support::{Local, TIMEOUT, eventually};
use tallyguard_control::admin_client::ask;
use tallyguard_ops::records::floor_records::highest_in_any_cell;
use tallyguard_ops::records::unanswered;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::order::{Action, LISTED_ORDERS, Order};

impl Local {
    fn sign_a_revocation(&self, sequence: u64) {
        let order = "order revoke-machine host --yes";
        self.operator(&format!("{order} --sequence {sequence} --out {sequence}.order")).ok();
    }

    /// As another workstation would, so this directory gets no receipt.
    fn use_numbers_elsewhere(&self, last: u64) {
        let (cell, addresses) =
            (self.cell().charter().unwrap().id(), self.cell().client_addresses());
        for sequence in 1..=last {
            let skip = self.local.signer().sign(Order { cell, sequence, action: Action::Skip });
            let request = AdminRequest::Order(Box::new(skip));
            eventually("the cell takes the order", || {
                let replies = addresses.iter().map(|it| ask(it, &request, TIMEOUT));
                replies.flatten().find(|reply| matches!(reply, AdminReply::Receipt(_)))
            });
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
fn nor_is_one_that_the_cell_has_refused_unless_it_was_only_early() {
    let mesh = three_nodes();
    [1, 3].into_iter().for_each(|sequence| mesh.sign_a_revocation(sequence));
    mesh.use_numbers_elsewhere(1);
    mesh.operator("order submit 1.order").fails(1, "out of sequence");
    mesh.operator("order submit 3.order").fails(1, "out of sequence");
    mesh.cut_power();
    let submitted = mesh.operator("order submit 1.order --timeout 0.1");
    assert_eq!(mesh.revocations_on_file(), 0);
    submitted.fails(3, "NOT pending");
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
    (1..=2).for_each(|sequence| mesh.sign_a_revocation(sequence));
    mesh.use_numbers_elsewhere(1);
    mesh.cut_power();
    mesh
}

impl Local {
    fn submit_in_an_outage(&self, sequence: u64) {
        let submit = format!("order submit {sequence}.order --timeout 0.1");
        self.operator(&submit).fails(3, "only pending");
    }

    /// Deletes the file that `refusal` names after the words `choice`.
    fn choose(&self, refusal: &str, choice: &str) {
        let (_, rest) = refusal.split_once(&format!("{choice}, delete \"")).unwrap();
        std::fs::remove_file(rest.split_once('"').unwrap().0).unwrap();
    }

    fn revocations_in_force(&self) -> usize {
        self.status()["cells"][0]["view"]["revoked_machines"].as_array().unwrap().len()
    }
}

#[test]
fn a_recovery_carries_out_an_order_that_was_withdrawn_elsewhere_only_if_told_to() {
    for (choice, revoked) in [("leave it out", 0), ("all the same", 1)] {
        let mesh = withdrawn_unseen();
        mesh.submit_in_an_outage(1);
        let refusal = mesh.plan().fails(2, "has used its number").stderr;
        assert_eq!(mesh.revocations_on_file(), 1);
        mesh.choose(&refusal, choice);
        mesh.operator("recover plan").ok();
        mesh.sign_and_apply();
        assert_eq!(mesh.revocations_in_force(), revoked);
    }
}

/// The revocation gets no receipt, another directory uses its number, and the power fails.
fn overtaken_unseen() -> Local {
    let mesh = three_nodes();
    let hosts = Middleman::intercepting(&mesh, |_, node, request| match request {
        AdminRequest::Order(_) => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    eventually("the order is sent", || {
        assert_ne!(mesh.operator("order revoke-machine host --yes --timeout 2").code, Some(0));
        (!unanswered::of_cell(&mesh.cell()).unwrap().is_empty()).then_some(())
    });
    drop(hosts);
    mesh.use_numbers_elsewhere(1);
    mesh.cut_power();
    mesh
}

#[test]
fn so_it_is_with_one_that_was_given_here_and_got_no_receipt() {
    for (choice, revoked) in [("leave it out", 0), ("all the same", 1)] {
        let mesh = overtaken_unseen();
        let refusal = mesh.plan().fails(2, "has used its number").stderr;
        mesh.choose(&refusal, choice);
        mesh.operator("recover plan").ok();
        mesh.sign_and_apply();
        assert_eq!(mesh.revocations_in_force(), revoked);
    }
}

#[test]
fn giving_the_revocation_again_in_the_outage_tells_it_to() {
    let mesh = withdrawn_unseen();
    mesh.submit_in_an_outage(1);
    mesh.operator("order revoke-machine host --yes --timeout 0.1").fails(3, "only pending");
    mesh.submit_in_an_outage(1);
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_eq!(mesh.revocations_in_force(), 1);
}

#[test]
#[should_panic(expected = "it asks all the same")]
fn known_issue_giving_it_again_tells_it_to_after_an_order_with_no_receipt_too() {
    let mesh = overtaken_unseen();
    mesh.operator("order revoke-machine host --yes --timeout 0.1").fails(3, "only pending");
    let plan = mesh.plan();
    assert!(!plan.stderr.contains("has used its number"), "it asks all the same");
    plan.ok();
}

#[test]
fn nor_does_it_carry_out_one_that_is_submitted_after_the_confirmation() {
    let mesh = withdrawn_unseen();
    mesh.plan().ok();
    [1, 3].into_iter().for_each(|root| drop(mesh.sign_plan(root).ok()));
    assert_eq!(mesh.apply().code, Some(6));
    [1, 3].into_iter().for_each(|root| drop(mesh.confirm(root).ok()));
    mesh.submit_in_an_outage(1);
    let refusal = mesh.apply().fails(2, "has used its number").stderr;
    mesh.choose(&refusal, "leave it out");
    mesh.apply().ok();
    assert_eq!(mesh.revocations_in_force(), 0);
}

#[test]
fn a_valid_order_for_the_same_revocation_is_carried_out_with_no_question() {
    for sequences in [[1, 2], [2, 1]] {
        let mesh = withdrawn_unseen();
        sequences.into_iter().for_each(|sequence| mesh.submit_in_an_outage(sequence));
        mesh.plan().ok();
        mesh.sign_and_apply();
        assert_eq!(mesh.revocations_in_force(), 1);
    }
}
