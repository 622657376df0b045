//! Hosts keep every old log, and an operator has an old copy of the mesh directory.

use super::{assert_kept, load, three_nodes};
use crate::support::{Local, Outcome, run, tallyguard};
use std::fs;
use std::process::Command;
use tallyguard_ops::document::Document;
use tallyguard_ops::supervisor::FirstLaunch;
use tallyguard_protocol::founding::Charter;

impl Local {
    /// Copies the mesh directory as it is now, with a signing key of its own.
    fn copy_directory(&self) {
        run(Command::new("cp").arg("-r").arg(&self.dir).arg(self.scratch("copy"))).ok();
    }

    fn in_copy(&self, words: &str) -> Outcome {
        let mut command = tallyguard();
        run(command.args(words.split(' ')).arg("--mesh=copy").current_dir(self.scratch("")))
    }

    fn read_logs_of(&self, charter: &Charter) {
        let purpose = FirstLaunch::Recover(Box::new(charter.clone()));
        self.nodes().iter().for_each(|node| node.start_to(purpose.clone()).unwrap());
    }
}

#[test]
fn an_old_copy_of_the_directory_cannot_activate_a_second_successor() {
    let mesh = three_nodes();
    mesh.cut_power_under(load(&mesh));
    let (parent, disks) = (mesh.cell().charter().unwrap(), mesh.copy_disks());
    mesh.copy_directory();
    mesh.plan().ok();
    mesh.sign_and_apply();
    let written = mesh.cut_power_under(load(&mesh));
    let latest = mesh.copy_disks();

    // One honest host is enough, even if the copy has its own signing key.
    mesh.restore_disks(&disks, 0..2);
    mesh.read_logs_of(&parent);
    mesh.in_copy("recover plan").fails(1, "seat 2 holds logs of a later identity");

    // If every host lies, the key that activated the first successor still knows.
    mesh.restore_disks(&disks, 0..3);
    mesh.read_logs_of(&parent);
    let same_key = "--signing-key mesh/throwaway/signing.key";
    mesh.in_copy(&format!("recover plan {same_key}")).fails(2, "not the cell's latest");
    mesh.in_copy("recover plan").ok();
    for root in 1..=2 {
        let sign = format!(
            "root sign copy/cells/main/proposal.json --yes --key copy/throwaway/root-{root}.key"
        );
        run(tallyguard().args(sign.split(' ')).current_dir(mesh.scratch(""))).ok();
    }
    mesh.in_copy(&format!("recover apply {same_key}")).fails(2, "not the cell's latest");

    mesh.cut_power();
    mesh.restore_disks(&latest, 0..3);
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn neither_a_replaced_identity_nor_an_abandoned_one_can_be_made_current_again() {
    let mesh = three_nodes();
    mesh.cut_power_under(load(&mesh));
    let (cell, parent) = (mesh.cell(), mesh.cell().charter().unwrap());
    mesh.plan().ok();
    let abandoned = mesh.open_inactive();
    mesh.cut_power();
    let every_old_log = mesh.copy_disks();
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.cut_power_under(load(&mesh));

    mesh.restore_disks(&every_old_log, 0..3);
    for old in [parent, abandoned] {
        old.replace(&cell.charter_path()).unwrap();
        mesh.plan().fails(2, "not the cell's latest");
        mesh.apply().fails(2, "not the cell's latest");
    }
    fs::remove_file(cell.charter_path()).unwrap();
    mesh.operator("cell propose").fails(2, "already founded");
}

#[test]
fn a_host_that_makes_up_a_successor_can_be_left_out() {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    let route = mesh.cell().rules().unwrap().lineage().route();
    let name = format!("{route}-9-{0}-{0}-00000001.log", "ab".repeat(8));
    fs::write(mesh.disk(1).join(name), "").unwrap();

    mesh.plan().fails(1, "seat 1 holds logs of a later identity");
    assert_eq!(mesh.plan_without(&[1]).ok().json()["plan"]["detail"]["owner"]["without"][0], 1);
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn logs_from_before_the_owners_last_receipt_are_refused_even_if_every_host_agrees() {
    let mesh = three_nodes();
    mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.open_inactive();
    let before_activation = mesh.copy_disks();
    mesh.apply().ok();
    let load = load(&mesh);
    let before_order = mesh.copy_disks();
    mesh.operator("order cancel-permit").ok();
    let written = mesh.cut_power_under(load);
    let latest = mesh.copy_disks();

    for (disks, lack) in [(before_activation, "lack the activation"), (before_order, "lack order")]
    {
        mesh.restore_disks(&disks, 0..3);
        mesh.plan().fails(1, lack);
        mesh.plan_without(&[0, 1, 2]).fails(1, lack);
        mesh.cut_power();
    }
    mesh.restore_disks(&latest, 1..3);
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}
