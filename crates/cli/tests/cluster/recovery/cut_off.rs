//! `recover apply` and `cell install` are cut off after each step, then repeated or abandoned.

use super::{assert_kept, load, three_nodes};
use crate::support::{BINARY, Local, Program, run};
use std::fs;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_ops::document::Document;
use tallyguard_ops::founding::Proposal;
use tallyguard_ops::install;
use tallyguard_ops::supervisor::FirstLaunch;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::founding::Charter;

const LONG: Duration = Duration::from_secs(60);

/// The last thing that the command did.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum Step {
    SavedGeneration,
    ToldOneNode,
    Opened,
    MadeCurrent,
    RecordedBesideKey,
    RecordedInMesh,
    Activated,
    Finished,
}

use Step::*;
const STEPS: [Step; 8] = [
    SavedGeneration,
    ToldOneNode,
    Opened,
    MadeCurrent,
    RecordedBesideKey,
    RecordedInMesh,
    Activated,
    Finished,
];

impl Local {
    /// Signs the proposal, and leaves the files and nodes as a command cut off after `last` would.
    fn install_until(&self, last: Step) -> Charter {
        self.sign_plan(1).ok();
        self.sign_plan(2).ok();
        let cell = self.cell();
        let proposal = Proposal::load(&cell.proposal_path()).unwrap();
        let (charter, offers) = (proposal.charter.clone(), proposal.offers.clone());
        let (activation, addresses) = (Activation::of(&charter), cell.client_addresses());
        let record = |dir: std::path::PathBuf| {
            let name = activation.succeeds().map_or("genesis".into(), |old| format!("after-{old}"));
            fs::create_dir_all(&dir).unwrap();
            activation.create(&dir.join(format!("{name}.json"))).unwrap();
        };
        for step in STEPS.into_iter().take_while(|step| *step <= last) {
            match step {
                SavedGeneration => {
                    charter.replace(&cell.generation_path(activation.generation)).unwrap();
                }
                ToldOneNode => {
                    let (charter, offers) = (Box::new(charter.clone()), offers.clone());
                    let told = ask(&addresses[2], &AdminRequest::Install { charter, offers }, LONG);
                    assert_eq!(told.unwrap(), AdminReply::Done);
                }
                Opened => install::open(&cell, &proposal, LONG).unwrap(),
                MadeCurrent => charter.replace(&cell.charter_path()).unwrap(),
                RecordedBesideKey => {
                    let records = self.local.keys().dir.join("signing.key.succession");
                    record(records.join(charter.body.rules.lineage().to_string()));
                }
                RecordedInMesh => record(cell.dir.join("succession")),
                Activated => {
                    let order = Box::new(self.local.signer().sign(activation.clone()));
                    let reply =
                        ask(&addresses[self.leader()], &AdminRequest::Activate(order), LONG);
                    assert!(matches!(reply, Ok(AdminReply::Receipt(_))), "{reply:?}");
                }
                Finished => drop(self.apply().ok()),
            }
        }
        charter
    }

    /// Throws the cell away, defines another on its seats, and proposes a charter for it.
    pub(super) fn define_anew(&self) {
        self.cut_power();
        fs::remove_dir_all(self.cell().dir).unwrap();
        self.operator("cell define --cell main --voters 3").ok();
        let sign = ["manifest", "node", "--cell=main", "--security-version=1", "--image", BINARY];
        run(&mut self.command(&sign)).ok();
        self.propose();
    }

    fn propose(&self) {
        self.nodes().iter().for_each(|node| node.start_to(FirstLaunch::Found).unwrap());
        self.operator("cell propose --cell main").ok();
    }

    fn assert_serves(&self, volume: &str) {
        self.healthy();
        self.kv(volume, &self.scratch(volume)).booted().put("key", "value");
    }
}

#[test]
fn apply_can_be_repeated_after_any_step() {
    let mesh = three_nodes();
    for step in STEPS {
        let written = mesh.cut_power_under(load(&mesh));
        mesh.plan().ok();
        let charter = mesh.install_until(step);
        mesh.apply().ok();
        assert_eq!(mesh.cell().charter().unwrap().id(), charter.id(), "{step:?}");
        assert_kept(&mesh, &written);
    }
}

#[test]
fn apply_can_be_abandoned_after_any_step() {
    let mesh = three_nodes();
    for step in STEPS {
        let mut written = mesh.cut_power_under(load(&mesh));
        let parent = mesh.cell().charter().unwrap();
        mesh.plan().ok();
        let abandoned = mesh.install_until(step);
        if step >= Activated {
            written = mesh.cut_power_under(load(&mesh));
        }
        mesh.cut_power();

        let plan = mesh.plan().ok().json();
        let recovered = if step >= MadeCurrent { &abandoned } else { &parent };
        assert_eq!(plan["plan"]["from"], recovered.id().to_string(), "{step:?}");
        assert_eq!(
            plan["generation"],
            abandoned.certificate.unverified().generation + 1,
            "{step:?}"
        );
        mesh.sign_and_apply();
        assert_kept(&mesh, &written);
    }
}

#[test]
fn a_current_identity_serves_nobody_until_it_is_activated_and_says_so() {
    let mesh = three_nodes();
    let written = mesh.cut_power_under(load(&mesh));
    mesh.plan().ok();
    mesh.install_until(RecordedInMesh);

    let status = mesh.status_when("it says why", |status| {
        status["cells"][0]["condition"] == "awaiting_activation"
    });
    assert_eq!([&status["healthy"], &status["cells"][0]["open"]], [false, false]);
    let mut kv = mesh.run_command("kv", "a", &mesh.scratch("a"));
    Program::start(kv.arg("--timeout=1")).refused("unavailable", 3);
    mesh.operator("order cancel-permit").fails(1, "until it is activated");
    mesh.apply().ok();
    assert_kept(&mesh, &written);
}

#[test]
fn install_can_be_repeated_after_any_step() {
    let mesh = three_nodes();
    for step in STEPS {
        mesh.define_anew();
        let charter = mesh.install_until(step);
        mesh.operator("cell install").ok();
        assert_eq!(mesh.healthy()["mesh_id"], charter.id().to_string(), "{step:?}");
    }
}

#[test]
fn a_founding_is_begun_again_until_it_is_current_and_recovered_after_that() {
    let mesh = three_nodes();
    for step in STEPS {
        mesh.define_anew();
        let abandoned = mesh.install_until(step);
        mesh.cut_power();
        if step >= MadeCurrent {
            mesh.operator("cell propose").fails(2, "already founded");
            mesh.plan().ok();
        } else {
            mesh.propose();
        }
        mesh.sign_and_apply();
        assert_ne!(mesh.healthy()["mesh_id"], abandoned.id().to_string(), "{step:?}");
    }
    mesh.assert_serves("new");
}
