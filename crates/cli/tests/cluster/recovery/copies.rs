//! Hosts keep every old log, and an operator has an old copy of the mesh directory.

mod births;
mod drift;
mod late_revocations;
mod lost_elders;
mod merges;
mod second_cell;
mod second_founding;

use super::abandoned::{OTHER, two_cells};
use super::cut_off::Step;
use super::{assert_kept, load, three_nodes};
use crate::middleman::Middleman;
use crate::support::{BINARY, Local, Outcome, run, tallyguard};
use std::fs;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tallyguard_ops::files::document::Document;
use tallyguard_protocol::admin::AdminReply;
use tallyguard_protocol::founding::Charter;
use tallyguard_supervisor::supervisor::FirstLaunch;

impl Local {
    /// Copies the mesh directory as it is now, with a signing key of its own.
    pub(super) fn copy_directory(&self) {
        self.copy_to("copy");
    }

    pub(super) fn in_copy(&self, words: &str) -> Outcome {
        let mut command = tallyguard();
        run(command.args(words.split(' ')).arg("--mesh=copy").current_dir(self.scratch("")))
    }

    pub(super) fn read_logs_of(&self, charter: &Charter) {
        let purpose = FirstLaunch::Recover(Box::new(charter.clone()));
        self.nodes().iter().for_each(|node| node.start_to(purpose.clone()).unwrap());
    }
}

#[test]
fn a_plan_that_a_merge_has_overtaken_is_named_for_deletion() {
    let mesh = three_nodes();
    mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.copy_directory();
    mesh.operator("recover plan").ok();
    mesh.sign_and_apply();
    mesh.in_copy("config merge mesh --trust --yes").ok();
    for command in ["recover apply", "cell install"] {
        mesh.in_copy(command).fails(2, "proposal.json\" has been overtaken");
    }
    fs::remove_file(mesh.scratch("copy/cells/main/proposal.json")).unwrap();
    mesh.in_copy("recover apply").ok();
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

    // One honest host is a warning, and with a waiver, a refusal.
    mesh.restore_disks(&disks, 0..2);
    mesh.read_logs_of(&parent);
    let warned = mesh.in_copy("recover plan").ok().stdout;
    assert!(warned.contains("seat 2 holds logs of a later identity"), "{warned}");
    mesh.in_copy("recover plan --waiver").fails(1, "seat 2 holds logs of a later identity");

    // If every host lies, any two holders include one that confirmed the first successor.
    mesh.restore_disks(&disks, 0..3);
    mesh.read_logs_of(&parent);
    let plan = mesh.scratch("copy/cells/main/proposal.json");
    for flags in ["", " --waiver"] {
        mesh.in_copy(&format!("recover plan{flags}")).ok();
        mesh.sign(2, &plan).ok();
        for root in [1, 3] {
            mesh.sign(root, &plan).fails(2, "does not start from the cell's latest identity");
            fs::read_dir(plan.parent().unwrap()).unwrap().flatten().for_each(|file| {
                if file.file_name().to_string_lossy().starts_with("refusal-") {
                    fs::remove_file(file.path()).unwrap();
                }
            });
        }
        mesh.in_copy("recover apply").fails(2, "1 of the 2 root signatures");
    }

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

    let latest = cell.charter().unwrap();
    mesh.restore_disks(&every_old_log, 0..3);
    for old in [parent, abandoned] {
        old.replace(&cell.charter_path()).unwrap();
        mesh.apply().fails(2, "not the cell's latest");
        mesh.plan().fails(1, "that is the identity to recover");
        assert_eq!(cell.charter().unwrap().id(), latest.id());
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

    let warning = mesh.plan().ok().json()["warnings"][0].to_string();
    assert!(warning.contains("seat 1 holds logs of a later identity"), "{warning}");
    mesh.operator("recover plan --waiver").fails(1, "seat 1 holds logs of a later identity");
    let plan = mesh.operator("recover plan --waiver --without 1 --json").ok().json();
    assert_eq!(plan["plan"]["detail"]["owner"]["without"][0], 1);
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
    mesh.finish([1, 2]);
    let load = load(&mesh);
    let before_order = mesh.copy_disks();
    mesh.operator("order cancel-permit").ok();
    let written = mesh.cut_power_under(load);
    let latest = mesh.copy_disks();

    for (disks, lack) in [(before_activation, "lack the activation"), (before_order, "lack order")]
    {
        mesh.restore_disks(&disks, 0..3);
        mesh.plan().fails(1, lack);
        mesh.plan_without(&[0]).fails(1, lack);
        mesh.cut_power();
    }
    mesh.restore_disks(&latest, 1..3);
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_plan_that_was_given_up_is_not_confirmed_from_a_copy_with_another_signing_key() {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    let (parent, disks) = (mesh.cell().charter().unwrap(), mesh.copy_disks());
    mesh.plan().ok();
    mesh.install_until(Step::AskedForConfirmation);
    mesh.copy_directory();

    // Holders 1 and 3 go on to a second plan. Holder 2 has heard only of the first.
    mesh.cut_power();
    mesh.restore_disks(&disks, 0..3);
    mesh.read_logs_of(&parent);
    mesh.plan_without(&[]).ok();
    mesh.sign_and_apply();
    let first = mesh.scratch("copy/cells/main/confirmation.json");
    mesh.sign(2, &first).ok();
    mesh.sign(1, &first).fails(2, "confirms only the last plan that it signed");
    mesh.sign(3, &first).fails(2, "confirms only the last plan that it signed");
    mesh.sign(3, &first.with_file_name("proposal.json")).fails(2, "cell's latest identity");
    assert_kept(&mesh, &written);
}

#[test]
fn only_one_command_installs_in_a_directory_at_a_time() {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    let other = fs::File::open(mesh.cell().dir).unwrap();
    other.lock().unwrap();
    mesh.apply().fails(3, "another command is installing");
    assert_eq!(mesh.cell().generations().unwrap(), [0]);
    other.unlock().unwrap();
    mesh.finish([1, 2]);
}

#[test]
fn a_founding_that_is_overtaken_while_it_opens_does_not_become_current() {
    let mesh = three_nodes();
    mesh.define_anew();
    mesh.copy_directory();
    let rival = mesh.install_until(Step::Finished);
    let (cell, kept) = (mesh.cell(), mesh.scratch("kept"));
    fs::rename(&cell.dir, &kept).unwrap();
    fs::rename(mesh.scratch("copy/cells/main"), &cell.dir).unwrap();

    mesh.cut_power();
    mesh.propose();
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    let outcome = mesh.install_watched(|step| {
        if step == Step::Opened {
            run(Command::new("cp").arg("-r").arg(kept.join(".")).arg(&cell.dir)).ok();
        }
        Ok(())
    });
    assert!(outcome.unwrap_err().to_string().contains("not the cell's latest"));
    assert_eq!(cell.charter().unwrap().id(), rival.id());
}

#[test]
fn an_identity_that_was_made_current_and_never_noted_is_not_gone_back_on() {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    let (cell, parent) = (mesh.cell(), mesh.cell().charter().unwrap());
    mesh.plan().ok();
    let unnoted = mesh.install_until(Step::MadeCurrent);
    mesh.cut_power();
    mesh.plan().ok();
    mesh.open_inactive();
    mesh.cut_power();

    fs::remove_file(cell.confirmation_path()).unwrap();
    parent.replace(&cell.charter_path()).unwrap();
    mesh.plan().ok();
    mesh.sign_plan(1).fails(2, "does not start from the cell's latest identity");

    // The refusal has left the holder's record, from which the directory mends itself.
    mesh.plan_without(&[]).fails(1, "that is the identity to recover");
    assert_eq!(mesh.plan().ok().json()["plan"]["from"], unnoted.id().to_string());
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

fn create_w_in_main(mesh: &Local) {
    let what =
        format!("--name kv --security-version 1 --volume w --out manifests --image {BINARY}");
    mesh.operator(&format!("manifest program --new --cell main {what}")).ok();
}

#[test]
fn an_old_copy_of_the_directory_pins_nothing_to_the_replaced_identity() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell", OTHER]);
    create_w_in_main(&mesh);
    mesh.copy_directory();
    mesh.cut_power();
    let sign = format!(
        "manifest program --name kv --security-version 1 --volume w --out m --image {BINARY}"
    );
    assert!(mesh.in_copy(&sign).ok().stderr.contains("cell main did not answer as"));
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.healthy();
    for command in [&sign, "order move --volume v --to main"] {
        mesh.in_copy(command).fails(2, "this mesh directory is out of date");
    }
    let status = mesh.in_copy("status --json").json();
    assert!(status["cells"][0]["id"].is_null(), "it would be given to --identity: {status}");
    assert_eq!(mesh.operator(&sign).ok().stderr, "");
}

#[test]
fn nor_does_it_when_the_cell_cannot_be_asked() {
    let mesh = three_nodes();
    mesh.sign_volume(&[]);
    mesh.copy_directory();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_and_apply();
    mesh.cut_power();
    let latest = mesh.cell().charter().unwrap().id();
    let sign = |version: u32, flags: &str| {
        let what = format!("--name kv --volume v --out m --image {BINARY}");
        format!("manifest program --security-version {version} {what}{flags}")
    };
    let recovering_key = format!(" --signing-key {}/throwaway/signing.key", mesh.dir.display());
    let vouched = format!(" --identity {latest}");

    mesh.in_copy(&sign(1, &recovering_key)).fails(2, "this signing key knows that");
    mesh.in_copy(&sign(2, "")).fails(3, "a higher security version must not be pinned");
    mesh.in_copy(&sign(2, &vouched)).fails(2, "this mesh directory is out of date");
    fs::remove_dir_all(mesh.scratch("copy/throwaway/signing.key.identities")).unwrap();
    mesh.in_copy(&sign(1, "")).fails(3, "this signing key has not seen that identity serve");
    assert!(!mesh.scratch("m").exists());

    // The directory that is up to date still signs with no network.
    mesh.operator(&sign(1, "")).ok();
    assert_eq!(mesh.operator(&sign(2, &vouched)).ok().stderr, "");
}

#[test]
fn nor_does_the_directory_of_a_founding_that_was_begun_again_elsewhere() {
    let mesh = three_nodes();
    mesh.define_anew();
    let (dir, unfounded) = (mesh.cell().dir, mesh.scratch("unfounded"));
    run(Command::new("cp").arg("-r").arg(&dir).arg(&unfounded)).ok();
    mesh.install_until(Step::NotedAsChosen);
    mesh.copy_directory();

    fs::remove_dir_all(&dir).unwrap();
    fs::rename(unfounded, &dir).unwrap();
    mesh.cut_power();
    mesh.propose();
    mesh.install_until(Step::Finished);
    mesh.healthy();
    let sign = format!(
        "manifest program --name kv --security-version 1 --volume v --out m --image {BINARY}"
    );
    mesh.in_copy(&sign).fails(2, "this mesh directory is out of date");
}

#[test]
fn a_fix_that_was_signed_for_one_cell_is_still_not_pinned_to_another_that_is_silent() {
    let mesh = two_cells();
    mesh.sign_volume(&["--new", "--cell", OTHER]);
    create_w_in_main(&mesh);
    mesh.cut_power();
    let fix = |volume| {
        let what = format!("--name kv --volume {volume} --out m --image {BINARY}");
        mesh.operator(&format!("manifest program --security-version 2 {what}"))
    };
    fix("v").ok();
    fix("w").fails(3, "a higher security version must not be pinned");
}

#[test]
fn a_fix_is_signed_though_each_seat_first_says_that_it_has_no_leader() {
    let mesh = three_nodes();
    mesh.sign_volume(&[]);
    let has_refused = [const { AtomicBool::new(false) }; 3];
    let _middleman = Middleman::new(&mesh, move |seat, _, reply| match reply {
        AdminReply::Inspection(_) if !has_refused[seat].swap(true, Relaxed) => {
            AdminReply::NotLeader
        }
        reply => reply,
    });
    let what = format!("--name kv --volume v --out m --image {BINARY}");
    mesh.operator(&format!("manifest program --security-version 2 {what}")).ok();
}
