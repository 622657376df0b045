//! The root holders' records: how they start, and what happens without them.

use super::cut_off::{STEPS, Step};
use super::{assert_kept, load, three_nodes};
use crate::support::rehearsal::{Rehearsal, set_up_sections};
use crate::support::{BINARY, Local, Outcome, run, tallyguard};
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use tallyguard_dev::{LocalMesh, LocalOptions};
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::floor_records::highest_in_any_cell;
use tallyguard_protocol::founding::Charter;
use tallyguard_recovery_rules::Proposal;

const NO_RECORD: &str = "has no record of the cell";

impl Local {
    pub(super) fn root_file(&self, name: &str) -> PathBuf {
        self.local.keys().dir.join(name)
    }

    fn lose_record(&self, root: u8) {
        fs::remove_file(self.root_file(&format!("root-{root}.key.record"))).unwrap();
    }

    fn install_with_a_waiver_until(&self, step: Step) -> Charter {
        (1..=3).for_each(|root| self.lose_record(root));
        self.read_logs_on(0..3);
        self.operator("recover plan --waiver").ok();
        self.install_until(step)
    }

    fn start_record(&self, key: &str) -> Outcome {
        run(self.command(&["root", "enrol", "--timeout=1"]).arg("--key").arg(self.root_file(key)))
    }
}

#[test]
fn a_lost_record_is_started_again_only_by_a_cell_that_serves() {
    let mesh = three_nodes();
    mesh.define_anew();
    let founding = Proposal::load(&mesh.cell().proposal_path()).unwrap();
    mesh.sign_and_apply();
    mesh.lose_record(1);

    // Signing the founding again must not pass for a record that is empty.
    founding.create(&mesh.scratch("founding.json")).unwrap();
    assert!(mesh.sign(1, &mesh.scratch("founding.json")).ok().stdout.contains("root enrol"));
    mesh.cut_power();
    mesh.plan().ok();
    mesh.sign_plan(1).fails(2, NO_RECORD);
    mesh.sign_plan(2).fails(2, NO_RECORD);
    mesh.start_record("root-1.key").fails(3, "only from a cell that serves");

    mesh.operator("recover plan --waiver").ok();
    let successor = mesh.install_until(super::cut_off::Step::NotedAsChosen);
    mesh.start_record("root-1.key").fails(3, "until it is activated");
    mesh.apply().ok();
    assert_eq!(mesh.healthy()["mesh_id"], successor.id().to_string());
    mesh.start_record("root-1.key").ok();
    mesh.start_record("root-2.key.pub").ok();
    mesh.sign(1, &mesh.scratch("founding.json")).fails(2, "has been founded");

    // Holder 3 kept its record throughout, but that knows nothing of what the waiver chose.
    let written = mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.sign_plan(3).fails(2, "none since its last waiver");
    mesh.sign_plan(1).ok();
    mesh.sign_plan(2).ok();
    mesh.finish([1, 2]);
    assert_kept(&mesh, &written);
}

#[test]
fn no_signature_leaves_before_the_record_is_written() {
    let mesh = three_nodes();
    mesh.cut_power();
    mesh.operator("recover plan --timeout 0.1").fails(1, "no safe plan");
    mesh.read_logs_on(0..3);
    mesh.operator("recover plan --waiver").ok();
    let (plan, message) = (mesh.cell().proposal_path(), mesh.scratch("message"));
    let unsigned = fs::read(&plan).unwrap();
    let root = |verb: &str, key: &str, record: &str| {
        let mut command = tallyguard();
        command.args(["root", verb, "--yes", "--key"]).arg(mesh.root_file(key)).arg(&plan);
        command.arg("--record").arg(mesh.root_file(record));
        run(command.args((verb == "request").then(|| format!("--out={}", message.display()))))
    };
    for (verb, key) in [("sign", "root-1.key"), ("request", "root-1.key.pub")] {
        root(verb, key, "nowhere/record").fails(1, "nowhere");
        root(verb, key, "root-2.key.record").fails(2, "the records of another key");
    }
    run(tallyguard().args(["root", "request", "--yes", "--out"]).args([&message, &plan]))
        .fails(2, "only with the holder's record");
    assert!(fs::read(&plan).unwrap() == unsigned && !message.exists());

    // A request is as good as a signature, so its generation is used.
    root("request", "root-1.key.pub", "root-1.key.record").ok();
    assert_eq!(mesh.plan().ok().json()["generation"], 1);
    mesh.sign_plan(1).fails(2, "has reached generation 1");
    assert_eq!(mesh.plan_without(&[]).ok().json()["generation"], 2);
    mesh.sign_and_apply();
}

#[test]
fn a_threshold_below_a_majority_is_enough_only_with_a_waiver() {
    let mut operator = Rehearsal::with_binary(crate::support::BINARY.as_ref());
    for block in set_up_sections().into_iter().flat_map(|(_, blocks)| blocks) {
        operator.shell(&block.replace("--threshold 2", "--threshold 1"));
    }
    operator.shell("roots_sign() { tallyguard root sign $1 --key offline/root-1.key --yes; }");
    operator.turn_to("recovery.md", "Read the logs").rest();
    let printed = operator.shell(
        "tallyguard recover plan; roots_sign mesh/cells/main/proposal.json
        tallyguard recover apply 2>&1 || true",
    );
    assert!(printed.contains("the charter has 1 of the 2 root signatures"), "{printed}");
    assert!(operator.shell("tallyguard recover plan --waiver").contains("WAIVER"));
    operator.sign_and_apply("mesh");
    assert_eq!(operator.status()["cells"][0]["open"], true);
}

#[test]
fn a_waiver_goes_on_from_a_successor_that_opened_and_died() {
    // The first leaves no file that says so, and only the nodes' disks show it.
    for step in [Step::Opened, Step::AskedForConfirmation] {
        let mesh = three_nodes();
        let written = mesh.cut_power_under(load(&mesh));
        let opened = mesh.install_with_a_waiver_until(step);
        mesh.cut_power();
        if step == Step::Opened {
            mesh.read_logs_on(0..3);
            mesh.operator("recover plan --waiver").fails(1, "the identity to recover");
        } else {
            mesh.operator("recover plan --waiver --timeout 0.1")
                .fails(1, "the identity to recover");
        }
        mesh.read_logs_on(0..3);
        let plan = mesh.operator("recover plan --waiver --json").ok().json();
        assert_eq!(plan["plan"]["from"], opened.id().to_string());
        mesh.sign_and_apply();
        assert_kept(&mesh, &written);
    }
}

#[test]
fn dev_recovers_with_a_waiver_whichever_step_the_last_recovery_was_cut_at() {
    for step in STEPS {
        let mesh = three_nodes();
        let written = mesh.cut_power_under(load(&mesh));
        mesh.install_with_a_waiver_until(step);
        let mesh = mesh.stop();
        let _recovered = LocalMesh::recover(LocalOptions::new(&mesh.dir, BINARY)).unwrap();
        assert_kept(&mesh, &written);
    }
}

#[test]
fn an_old_directory_stops_no_serving_node_and_is_mended_by_the_holders_alone() {
    let mesh = three_nodes();
    let parent = mesh.cell().charter().unwrap();
    mesh.copy_directory();
    mesh.operator("order node-floor 1 --yes").ok();
    for _ in 0..2 {
        mesh.cut_power();
        mesh.plan().ok();
        mesh.sign_and_apply();
    }
    let (load, latest) = (load(&mesh), mesh.cell().charter().unwrap());
    let restore = || {
        fs::remove_dir_all(mesh.cell().dir).unwrap();
        let mut copy = Command::new("cp");
        run(copy.arg("-r").arg(mesh.scratch("copy/cells")).arg(&mesh.dir)).ok();
    };
    let report = || {
        let key = mesh.root_file("root-1.key.pub");
        let reported = run(mesh.command(&["root", "report", "--json"]).arg("--key").arg(key));
        assert_eq!(reported.ok().json()["confirmed"], latest.id().to_string());
    };

    restore();
    for verb in ["--yes", "halt", "draft-halt halt.json", "plan"] {
        mesh.operator(&format!("recover {verb} --timeout 1")).fails(2, "so stop no node");
    }
    assert!(mesh.operator("status").stdout.contains("this mesh directory is out of date"));
    report();
    assert!(mesh.operator("recover").ok().stdout.contains("needs no recovery"));
    assert_eq!(highest_in_any_cell(&mesh.dir).unwrap().node, 1);

    // The hosts have deleted the parent's logs, so there is no plan for a holder to refuse.
    let written = mesh.cut_power_under(load);
    restore();
    mesh.read_logs_of(&parent);
    mesh.plan_without(&[]).fails(1, "root report");
    report();
    mesh.plan_without(&[]).fails(1, "that is the identity to recover");
    mesh.plan().ok();
    mesh.sign_and_apply();
    assert_kept(&mesh, &written);
}
