//! One host lies to the operator's tools in a recovery.

use super::{assert_kept, load, starting_seat, three_nodes};
use crate::middleman::Middleman;
use crate::support::{Local, TIMEOUT, eventually, run};
use std::sync::{Arc, Mutex};
use tallyguard_control::admin_client::{ask, ask_for_activation};
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::activation::verify_answer;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::ids::Hash;
use tallyguard_recovery_rules::{ConfirmationRequest, Proposal};

impl Local {
    fn signed_plan(&self) -> Proposal {
        self.plan_without(&[]).ok();
        [1, 2].into_iter().for_each(|root| drop(self.sign_plan(root).ok()));
        Proposal::load(&self.cell().proposal_path()).unwrap()
    }
}

#[test]
fn the_review_of_one_plan_does_not_pass_for_another_from_the_same_launches() {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    mesh.read_logs_on(0..3);
    let (first, second) = (mesh.signed_plan(), mesh.signed_plan());
    let (nodes, charter) = (mesh.cell().client_addresses(), Box::new(first.charter));
    let install = AdminRequest::Install { charter, offers: first.offers };
    for node in &nodes {
        assert_eq!(ask(node, &install, TIMEOUT).unwrap(), AdminReply::Done);
    }
    let request = AdminRequest::Review { nonce: Hash::random() };
    let mut proof = eventually("the first plan opens", || {
        nodes.iter().find_map(|node| match ask(node, &request, TIMEOUT).ok()? {
            AdminReply::Review(review) => Some(*review),
            _ => None,
        })
    });
    proof.certificate = second.charter.certificate.clone();
    assert!(ConfirmationRequest::new(second.charter.clone(), proof).check().is_err());

    let middleman = Middleman::new(&mesh, move |seat, _, reply| match reply {
        AdminReply::Review(mut review) if seat == 2 => {
            review.certificate = second.charter.certificate.clone();
            AdminReply::Review(review)
        }
        reply => reply,
    });
    mesh.apply().fails(1, "It works once");
    assert!(!mesh.cell().confirmation_path().exists());
    drop(middleman);

    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_refusal_by_the_starting_seat_alone_is_not_final() {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    let first = starting_seat(&mesh.signed_plan().charter);
    let middleman = Middleman::intercepting(&mesh, move |seat, node, request| match request {
        AdminRequest::Install { .. } if seat == first => Some(AdminReply::Refused("no".into())),
        _ => ask(node, request, TIMEOUT).ok(),
    });
    mesh.operator("recover apply --timeout 1").fails(3, "plan with --without");
    drop(middleman);
    mesh.finish([1, 2]);
}

#[test]
fn a_named_seat_that_withholds_its_log_is_shown_and_still_proves_the_others_old() {
    let mesh = three_nodes();
    let old = mesh.copy_disks();
    let load = load(&mesh);
    mesh.healthy();
    let written = mesh.cut_power_under(load);
    let latest = mesh.copy_disks();
    let plan = || {
        mesh.read_logs_on(0..3);
        let _middleman = Middleman::intercepting(&mesh, |_, node, request| match request {
            AdminRequest::LogPart { .. } => None,
            _ => ask(node, request, TIMEOUT).ok(),
        });
        mesh.plan_without(&[2])
    };
    mesh.restore_disks(&old, 0..2);
    plan().fails(1, "old or cut copies");

    mesh.cut_power();
    mesh.restore_disks(&latest, 0..2);
    plan().ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("WARNING: seat 2 offered a log that this plan does not"), "{shown}");
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_replayed_status_does_not_stall_a_recovery_without_that_seat() {
    let mesh = three_nodes();
    mesh.healthy();
    let last = ask(&mesh.cell().client_addresses()[2], &AdminRequest::Status, TIMEOUT).unwrap();
    mesh.cut_power();
    mesh.read_logs_on(0..3);
    let _middleman = Middleman::new(&mesh, move |seat, request, reply| match request {
        AdminRequest::Status if seat == 2 => last.clone(),
        _ => reply,
    });
    mesh.operator("recover --yes").fails(3, "name it with --without");
    assert_eq!(mesh.operator("recover --yes --without 2").code, Some(6));
}

#[test]
fn an_old_receipt_does_not_pass_for_the_activation_by_a_newer_key() {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.plan().ok();
    let seen = Arc::<Mutex<Option<AdminReply>>>::default();
    let keeper = seen.clone();
    let middleman = Middleman::new(&mesh, move |_, _, reply| {
        if matches!(reply, AdminReply::Receipt(_)) {
            *keeper.lock().unwrap() = Some(reply.clone());
        }
        reply
    });
    mesh.sign_and_apply();
    drop(middleman);

    mesh.operator("signer new newer.key --serial 2").ok();
    mesh.local.keys().sign_file(&mesh.scratch("newer.key.delegation")).unwrap();
    let (receipt, cell) = (seen.lock().unwrap().take().unwrap(), mesh.cell());
    let _middleman = Middleman::intercepting(&mesh, move |seat, node, request| match request {
        AdminRequest::Activate(_) if seat == 0 => Some(receipt.clone()),
        _ => ask(node, request, TIMEOUT).ok(),
    });
    run(mesh.command(&["recover", "apply"]).env("TALLYGUARD_SIGNING_KEY", "newer.key")).ok();
    let shows_the_newer = |node: &&String| {
        let answer = ask_for_activation(node, TIMEOUT).unwrap();
        verify_answer(&answer, &cell.authority).is_some_and(|it| it.signer_serial() == 2)
    };
    assert!(cell.client_addresses().iter().filter(shows_the_newer).count() >= 2);
}

#[test]
fn seats_that_claim_a_majority_and_give_no_proof_get_only_the_timeout() {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.plan().ok();
    // While all the launches that a plan needs answer, `recover` asks for no proof.
    let silent = starting_seat(&mesh.open_inactive());
    let _middleman = Middleman::intercepting(&mesh, move |seat, node, request| match request {
        AdminRequest::Review { .. } => None,
        _ if seat == silent => None,
        _ => ask(node, request, TIMEOUT).ok(),
    });
    eventually("the nodes claim a majority", || {
        let said = mesh.operator("recover --timeout 3").fails(3, "").stderr;
        said.contains("have not proved that in 3 s").then_some(())
    });
}
