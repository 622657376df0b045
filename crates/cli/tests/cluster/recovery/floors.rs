//! Whoever has been shut out stays out of a new identity from its first moment.

use super::abandoned::OTHER;
use super::cut_off::Step;
use super::three_nodes;
use crate::support::{Local, Program, run};
use serde_json::json;
use std::fs;
use std::process::Command;
use tallyguard_dev::CellPlan;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::in_parallel;
use tallyguard_ops::records::floor_records::highest_in_any_cell;
use tallyguard_ops::records::{directory, machines};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::MachineTag;
use tallyguard_recovery_rules::Proposal;
use tallyguard_supervisor::supervisor::FirstLaunch;

impl Local {
    fn revoke_while_closed(&self, machine: &str) {
        let order = format!("order revoke-machine {machine} --yes --timeout 0.1");
        self.operator(&order).fails(3, "only pending in this directory");
    }

    /// Starts both seats on an identity that has had no order, and waits until the second is in.
    #[track_caller]
    fn assert_admits_only_the_second(&self, charter: &Charter, [shut_out, welcome]: [usize; 2]) {
        let has_log = |seat| {
            let name = |file: fs::DirEntry| file.file_name().into_string().unwrap();
            let mut names = fs::read_dir(self.disk(seat)).unwrap().flatten().map(name);
            names.any(|name| name.contains(&format!("{:.16}", charter.id())))
        };
        for seat in [shut_out, welcome] {
            self.nodes()[seat].start_to(FirstLaunch::Join).unwrap();
        }
        self.status_when("the other seat is admitted", |status| {
            ["voter", "spare"].iter().any(|state| status["nodes"][welcome]["state"] == *state)
                && has_log(welcome)
        });
        assert!(!has_log(shut_out), "a node writes a log once it has the secret");
    }
}

#[test]
fn a_revoked_seat_is_not_admitted_to_a_successor_that_has_had_no_order() {
    let mesh = Local::start(|_| {});
    mesh.cut_power();
    mesh.revoke_while_closed("main-3");
    mesh.read_logs_on(0..3);
    mesh.plan_without(&[3, 4]).ok();
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("the revoked machine") && shown.contains("can forge a log"), "{shown}");
    mesh.assert_admits_only_the_second(&mesh.install_until(Step::NotedAsChosen), [3, 4]);
}

#[test]
fn nor_to_a_new_cell() {
    let mesh = Local::start(|it| it.cells = vec![CellPlan::new(3, 2), CellPlan::new(3, 0)]);
    mesh.operator(&format!("order revoke-machine main-3 --yes --cell {OTHER}")).ok();
    mesh.define_anew();
    mesh.assert_admits_only_the_second(&mesh.install_until(Step::NotedAsChosen), [3, 4]);
}

#[test]
fn a_plan_has_the_floors_of_the_logs_though_its_directory_has_lost_them() {
    let mesh = three_nodes();
    mesh.kv("v", &mesh.scratch("v")).booted().put("key", "value");
    mesh.operator("order program-floor kv 1 --yes").ok();
    mesh.operator("order revoke-machine host --yes").ok();
    mesh.cut_power();
    fs::remove_dir_all(mesh.cell().dir.join("floors")).unwrap();

    let floors = &mesh.plan().ok().json()["safeguards"]["floors"];
    assert_eq!(floors["programs"], json!({"kv": 1}));
    assert_eq!(floors["revoked"].as_array().unwrap().len(), 1);
    let shown = mesh.sign_plan(1).ok().stderr;
    assert!(shown.contains("can forge a log") && !shown.contains("kept its log intact"), "{shown}");

    // A workstation that drops them gets no signature, and a node would refuse one.
    let honest = Proposal::load(&mesh.cell().proposal_path()).unwrap();
    let (mut plan, none) = (honest.clone(), FloorLevels::default());
    let source = plan.succeeds.as_ref();
    plan.charter = plan.charter.with_safeguards(none, false, source, &plan.offers).unwrap();
    plan.replace(&mesh.cell().proposal_path()).unwrap();
    mesh.sign_plan(2).fails(2, "lacks a floor or a revocation that an offered log has");
    mesh.local.keys().sign_as_roots(&mut plan.charter.certificate);
    super::signatures::assert_nodes_refuse(&mesh, &plan);

    honest.replace(&mesh.cell().proposal_path()).unwrap();
    mesh.sign_and_apply();
    assert_eq!(highest_in_any_cell(&mesh.dir).unwrap().revoked.len(), 1);
}

#[test]
fn pending_revocations_survive_commands_that_run_at_once_and_a_merge_of_directories() {
    let mesh = three_nodes();
    mesh.kv("v", &mesh.scratch("v")).booted().put("key", "value");
    let (dir, root) = (mesh.local.dir(), &mesh.local.keys().platform_root);
    let mut names: Vec<_> = (0..8).map(|number| format!("spare-{number}")).collect();
    for name in &names {
        machines::enrol(dir, root, name, &mesh.scratch(name)).unwrap();
    }
    // Release 0.2 left this file, and a copy of its directory has an emptier one.
    let single_file = mesh.cell().dir.join("floors.json");
    FloorLevels::default().replace(&single_file).unwrap();
    mesh.copy_directory();
    let revoked = [MachineTag::new(dir.machine(&names.remove(0)).unwrap())].into();
    FloorLevels { revoked, ..<_>::default() }.replace(&single_file).unwrap();

    mesh.cut_power();
    names.push("host".into());
    in_parallel(&names, |name| mesh.revoke_while_closed(name));
    run(Command::new("cp").arg("-r").arg(mesh.scratch("copy/cells")).arg(&mesh.dir)).ok();
    assert_eq!(directory::read(&mesh.cell()).unwrap().floors.revoked.len(), 9);

    mesh.plan().ok();
    mesh.sign_and_apply();
    Program::start(&mut mesh.run_command("kv", "v", &mesh.scratch("v"))).refused("revoked", 5);
}

#[test]
fn a_revocation_that_release_0_2_left_survives_the_merge_that_a_refused_plan_leads_to() {
    let mesh = three_nodes();
    let single_file = mesh.cell().dir.join("floors.json");
    let revoked = [MachineTag::new(mesh.local.dir().machine("host").unwrap())].into();
    FloorLevels { revoked, ..<_>::default() }.replace(&single_file).unwrap();
    mesh.cut_power();
    mesh.plan_without(&[]).fails(1, "no safe plan");
    FloorLevels::default().replace(&single_file).unwrap();
    assert_eq!(directory::read(&mesh.cell()).unwrap().floors.revoked.len(), 1);
}

#[test]
fn a_revocation_that_comes_between_the_two_signatures_is_not_passed_over() {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.plan().ok();
    mesh.install_until(Step::AskedForConfirmation);
    mesh.revoke_while_closed("host");
    mesh.apply().fails(2, "lacks a floor or a revocation");
    mesh.confirm(1).ok();
    mesh.confirm(2).ok();
    mesh.apply().ok();
    Program::start(&mut mesh.run_command("kv", "v", &mesh.scratch("v"))).refused("revoked", 5);

    // A seat's machine may have the successor's secret by now.
    mesh.cut_power();
    mesh.plan().ok();
    mesh.install_until(Step::ConfirmedByOne);
    mesh.confirm(2).ok();
    mesh.revoke_while_closed("main-1");
    mesh.apply().fails(2, "may have the successor's secret");
    assert_eq!(mesh.status()["cells"][0]["open"], false);
}

#[test]
fn a_key_that_was_retired_while_the_cell_was_closed_starts_no_successor() {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.operator("signer new new.key --serial 2").ok();
    (1..=2).for_each(|root| drop(mesh.sign(root, &mesh.scratch("new.key.delegation")).ok()));
    mesh.operator("order signer-floor 2 --yes --timeout 0.1 --signing-key new.key")
        .fails(3, "only pending in this directory");
    mesh.plan().fails(1, "is below the cell's floors");
}

#[test]
fn a_revocation_that_a_recovery_carried_out_outlives_the_cells_directory() {
    let mesh = three_nodes();
    mesh.kv("v", &mesh.scratch("v")).booted().put("key", "value");
    mesh.cut_power();
    mesh.revoke_while_closed("host");
    mesh.plan().ok();
    mesh.sign_and_apply();
    fs::remove_dir_all(mesh.cell().dir.join("floors")).unwrap();
    assert_eq!(highest_in_any_cell(&mesh.dir).unwrap().revoked.len(), 1);
}
