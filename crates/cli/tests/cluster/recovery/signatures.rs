//! Only the roots can open a closed cell, and each of their plans works once.

use super::{assert_kept, load, three_nodes};
use crate::support::{BINARY, Local, Mesh, TIMEOUT, copy_files, eventually, run, tallyguard};
use std::fs;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_dev::{LocalMesh, LocalOptions};
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_recovery_rules::{ConfirmationRequest, Proposal};

/// Goes round the command's own checks.
#[track_caller]
pub(super) fn assert_nodes_refuse(mesh: &Local, proposal: &Proposal) {
    let Proposal { charter, offers, .. } = proposal.clone();
    let request = AdminRequest::Install { charter: Box::new(charter), offers };
    for address in mesh.cell().client_addresses() {
        let reply = ask(&address, &request, Duration::from_secs(60)).unwrap();
        assert!(matches!(reply, AdminReply::Refused(_)), "{reply:?}");
    }
    assert_eq!(mesh.status()["cells"][0]["open"], false);
}

/// The signing key's order is refused alone, and with the confirmation on file.
#[track_caller]
fn assert_nodes_refuse_activation(mesh: &Local) {
    let request = ConfirmationRequest::load(&mesh.cell().confirmation_path()).unwrap();
    let order = Box::new(mesh.local.signer().sign(Activation::of(&request.charter)));
    let confirmed = AdminRequest::ActivateSuccessor(order.clone(), request.confirmation);
    for request in [AdminRequest::Activate(order), confirmed] {
        eventually("the leader refuses", || {
            let ask = |address: &String| ask(address, &request, Duration::from_secs(60)).unwrap();
            let replies: Vec<_> = mesh.cell().client_addresses().iter().map(ask).collect();
            assert!(!replies.iter().any(|it| matches!(it, AdminReply::Receipt(_))), "{replies:?}");
            replies.into_iter().find(|reply| matches!(reply, AdminReply::Refused(_)))
        });
    }
}

#[test]
fn one_root_is_too_few_however_often_it_signs() {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.apply().fails(2, "0 of the 2 root signatures");
    mesh.sign_plan(1).ok();
    mesh.sign_plan(1).ok();
    mesh.apply().fails(2, "1 of the 2 root signatures");
    assert_nodes_refuse(&mesh, &Proposal::load(&mesh.cell().proposal_path()).unwrap());

    mesh.sign_plan(2).ok();
    mesh.apply().fails(6, "");
    mesh.confirm(1).ok();
    mesh.confirm(1).ok();
    assert!(mesh.apply().fails(6, "").stdout.contains("1 of the 2 root signatures"));
    assert_nodes_refuse_activation(&mesh);

    mesh.confirm(2).ok();
    mesh.apply().ok();
    assert_kept(&mesh, &written);
}

#[test]
fn a_replayed_plan_cannot_wind_the_cell_back() {
    let mesh = three_nodes();
    mesh.cut_power_under(load(&mesh));
    let (cell, old_disks) = (mesh.cell(), mesh.scratch("old disks"));
    for seat in 0..3 {
        copy_files(&mesh.disk(seat), &old_disks);
    }
    let old_charter = cell.charter().unwrap();
    mesh.plan().ok();
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    let plan = Proposal::load(&cell.proposal_path()).unwrap();
    mesh.finish([1, 2]);
    let written = mesh.cut_power_under(load(&mesh));

    // The hosts put everything back as it was when the plan was signed.
    for seat in 0..3 {
        copy_files(&old_disks, &mesh.disk(seat));
    }
    old_charter.replace(&cell.charter_path()).unwrap();
    plan.replace(&cell.proposal_path()).unwrap();
    fs::rename(cell.dir.join("receipts"), mesh.scratch("receipts")).unwrap();
    mesh.read_logs_on(0..3);
    mesh.apply().fails(1, "It works once");
    assert_nodes_refuse(&mesh, &plan);

    plan.charter.replace(&cell.charter_path()).unwrap();
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_root_is_not_shown_a_plan_that_hides_a_missing_log() {
    let mesh = three_nodes();
    mesh.cut_power();
    fs::remove_dir_all(mesh.disk(0)).unwrap();
    mesh.plan().ok();
    let path = mesh.cell().proposal_path();
    let mut plan = Proposal::load(&path).unwrap();
    assert!(plan.charter.body.recovery.as_mut().unwrap().missing.pop().is_some());
    plan.replace(&path).unwrap();
    mesh.sign_plan(1).fails(2, "terms are not the ones");
}

#[test]
fn a_plan_that_release_0_1_signed_keeps_its_identity_but_is_signed_no_further() {
    let mesh = Mesh::empty();
    let (plan, key) = (mesh.scratch("proposal.json"), mesh.scratch("root.key"));
    fs::write(&plan, include_str!("plan-0.1.json")).unwrap();
    let proposal = Proposal::load(&plan).unwrap();
    for charter in [&proposal.charter, proposal.succeeds.as_ref().unwrap()] {
        charter.verify(&charter.body.rules.origin()).unwrap();
    }
    let shown = run(tallyguard().args(["root", "show"]).arg(&plan)).ok().stdout;
    assert!(
        shown.contains(
            "identity       c994b61bf6620caf21c7033298726b8e9f9304dd659770206e0737853cfbf256"
        ),
        "{shown}"
    );
    assert!(shown.contains("It has 2 of the 2 root signatures"), "{shown}");

    run(tallyguard().args(["root", "new"]).arg(&key)).ok();
    run(tallyguard().args(["root", "sign", "--yes", "--key"]).args([key, plan]))
        .fails(2, "drafted by an earlier release");
}

#[test]
fn a_halt_needs_the_threshold_too() {
    let mesh = three_nodes();
    let load = load(&mesh);
    run(&mut mesh.command(&["recover", "draft-halt", "halt.json"])).ok();
    run(&mut mesh.command(&["recover", "halt", "halt.json"])).fails(2, "0 of the 2 root");
    run(&mut mesh.command(&["recover", "plan", "--timeout=0.2"])).fails(1, "no safe plan");
    load.stop_unharmed();
}

#[test]
fn a_withdrawn_halt_order_stops_no_node() {
    let mesh = three_nodes();
    let load = load(&mesh);
    mesh.operator("recover draft-halt halt.json").ok();
    mesh.local.keys().sign_file(&mesh.scratch("halt.json")).unwrap();
    mesh.operator("order withdraw").ok();
    let has_applied = |address: &String| {
        let Ok(AdminReply::Status(status)) = ask(address, &AdminRequest::Status, TIMEOUT) else {
            return false;
        };
        status.view.is_some_and(|view| view.next_order == 2)
    };
    let nodes = mesh.cell().client_addresses();
    eventually("every node has the order", || nodes.iter().all(has_applied).then_some(()));
    mesh.operator("recover halt halt.json").fails(1, "has expired");
    load.progress(20);
    load.stop_unharmed();
}

#[test]
fn genesis_rules_can_forbid_recovery() {
    let mesh = Local::start(|options| options.recovery = RecoveryRule::Forbidden);
    mesh.cut_power();
    mesh.plan().fails(1, "forbid recovery");
    let mesh = mesh.stop();
    let refusal = LocalMesh::recover(LocalOptions::new(&mesh.dir, BINARY)).err().unwrap();
    assert!(refusal.to_string().contains("forbid recovery"), "{refusal}");
}
