//! A successor that no quorum has confirmed takes the cell to no dead end.

use super::cut_off::Step;
use super::late_logs::with_two_old_disks;
use super::marks::exchange;
use super::{assert_kept, load, three_nodes};
use crate::support::{Local, TIMEOUT, Written, eventually};
use std::fs;
use std::path::PathBuf;
use tallyguard_dev::CellPlan;
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::status::SeatState;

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

/// All but those that name their owner and their home.
fn files_of(mesh: &Local, seat: usize, identity: CellId) -> Vec<PathBuf> {
    let paths = fs::read_dir(mesh.disk(seat)).unwrap().map(|entry| entry.unwrap().path());
    let is_its = |path: &PathBuf| path.to_str().unwrap().contains(&format!("{identity:.16}"));
    let is_marker =
        |path: &PathBuf| path.extension().is_some_and(|it| it == "owner" || it == "home");
    paths.filter(|path| is_its(path) && !is_marker(path)).collect()
}

fn remove_logs(mesh: &Local, seat: usize, identity: CellId) {
    files_of(mesh, seat, identity).iter().try_for_each(fs::remove_file).unwrap();
}

/// Of the successor's files, only those with these extensions are left, and they are empty.
fn a_waiver_passes_over_empty(extensions: &[&str]) {
    let (mesh, written, id) = cut_off_twice("--waiver", Step::Opened);
    for file in (0..3).flat_map(|seat| files_of(&mesh, seat, id)) {
        fs::remove_file(&file).unwrap();
        extensions.iter().for_each(|it| fs::write(file.with_extension(it), "").unwrap());
    }
    mesh.read_logs_on(0..3);
    mesh.operator("recover plan --waiver").ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}

#[test]
fn a_waiver_does_not_go_on_to_one_that_has_made_only_its_markers() {
    a_waiver_passes_over_empty(&["starting"]);
    a_waiver_passes_over_empty(&["checkpoint"]);
}

#[test]
fn a_waiver_does_not_go_on_to_one_whose_files_are_all_empty() {
    a_waiver_passes_over_empty(&["starting", "checkpoint", "records", "log", "end"]);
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

impl Local {
    pub(super) fn report_record(&self, root: u8) {
        let key = self.root_file(&format!("root-{root}.key.pub"));
        crate::support::run(self.command(&["root", "report"]).arg("--key").arg(key)).ok();
    }
}

/// As if the plan had been sent from another directory.
pub(super) fn forget_the_plan(mesh: &Local) {
    for entry in fs::read_dir(&mesh.cell().dir).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if name.starts_with("sent-plan") || name == "proposal.json" {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

#[test]
fn a_directory_that_lacks_the_plan_does_not_go_on_to_too_few_logs() {
    let (mesh, _, id) = cut_off_twice("", Step::ConfirmedByOne);
    mesh.report_record(1);
    forget_the_plan(&mesh);
    remove_logs(&mesh, 2, id);
    mesh.read_logs_on(1..3);
    mesh.operator("recover --without 0").fails(1, "too few seats have logs");
}

#[test]
fn an_old_directory_goes_on_to_one_whose_founders_have_been_replaced() {
    let mesh = Local::start(|options| options.cells = vec![CellPlan::new(3, 2)]);
    mesh.copy_directory();
    let old = mesh.cell().charter().unwrap();
    mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.sign_and_apply();
    let has_old_logs = |seat| !files_of(&mesh, seat, old.id()).is_empty();
    eventually("the old logs are gone", || (!(0..5).any(has_old_logs)).then_some(()));
    // Seats 0 and 1 have spares in their zones. The second is lost with the power.
    mesh.nodes()[0].kill();
    eventually("a spare has its vote", || {
        let seats = mesh.nodes()[2].status(TIMEOUT).ok()?.view?.seats;
        seats.iter().any(|it| it.seat.id == 3 && it.state == SeatState::Voter).then_some(())
    });
    mesh.cut_power();
    mesh.read_logs_of(&old);
    mesh.nodes()[..2].iter().for_each(|node| node.kill());
    let key = mesh.root_file("root-1.key.pub");
    mesh.in_copy(&format!("root report --key {}", key.display())).ok();
    mesh.in_copy("recover --without 0 --without 1 --timeout 1").fails(3, "has gone on to");
}

/// Only a node that has the successor's charter can tell that a file which is not empty holds no log.
#[test]
fn damage_is_accepted_in_place_of_a_successor_only_once_its_files_are_removed() {
    for is_torn in [true, false] {
        let (mesh, ..) = with_two_old_disks();
        mesh.read_logs_on(0..3);
        mesh.operator("recover plan --accept-damage --without 1").ok();
        let id = mesh.open_inactive().id();
        mesh.cut_power();
        if is_torn {
            files_of(&mesh, 0, id).iter().for_each(|file| fs::write(file, "torn").unwrap());
        }
        let round = |flags: &str| {
            mesh.read_logs_on(0..2);
            mesh.operator(&format!("recover plan --without 2 {flags}"))
        };
        let abandon = format!("--accept-damage --abandon {id}");
        round(&abandon).fails(1, "--go-on-from");
        round(&format!("--go-on-from {id} --timeout 1")).fails(1, "has gone on to");
        assert_eq!(round("--accept-damage").stderr.contains("--abandon"), is_torn);
        let said = fs::read_to_string(&mesh.nodes()[0].log).unwrap();
        assert_eq!(said.contains("hold no readable log"), is_torn);

        // A run that finds the disk not mounted leaves no verdict on its files.
        let aside = mesh.scratch("aside");
        fs::create_dir(&aside).unwrap();
        mesh.cut_power();
        exchange(&mesh.disk(0), &aside);
        round("--accept-damage").fails(1, "--abandon");
        mesh.cut_power();
        exchange(&mesh.disk(0), &aside);

        round(&format!("{abandon} --timeout 1")).fails(1, "has gone back to");
        round(&abandon).fails(1, "No flag drops those while their files are there");
        if is_torn {
            remove_logs(&mesh, 0, id);
            round(&abandon).ok();
            mesh.sign_and_apply();
        }
    }
}
