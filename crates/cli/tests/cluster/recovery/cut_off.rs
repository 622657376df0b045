//! `recover apply` and `cell install` are cut off after each step, then repeated or abandoned.

use super::{assert_kept, load, three_nodes};
use crate::support::{BINARY, Local, Program, run};
use anyhow::{Result, bail};
use std::fs;
use std::time::Duration;
use tallyguard_control::admin_client::ask;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::succession::install::CellWorkstation;
use tallyguard_protocol::activation::RootConfirmation;
use tallyguard_protocol::admin::{AdminRequest, Review};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::transfer::FromCell;
use tallyguard_recovery_rules::{
    CellDirectory, DirectoryChange, Installed, Proposal, Workstation, install,
};
use tallyguard_supervisor::supervisor::FirstLaunch;

const LONG: Duration = Duration::from_secs(60);

/// The last thing that was done.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Step {
    SavedGeneration,
    ToldOneNode,
    Opened,
    AskedForConfirmation,
    ConfirmedByOne,
    MadeCurrent,
    NotedAsChosen,
    Activated,
    KeptReceipt,
    Finished,
}

use Step::*;
pub(super) const STEPS: [Step; 10] = [
    SavedGeneration,
    ToldOneNode,
    Opened,
    AskedForConfirmation,
    ConfirmedByOne,
    MadeCurrent,
    NotedAsChosen,
    Activated,
    KeptReceipt,
    Finished,
];

fn steps_of_a_founding() -> impl Iterator<Item = Step> {
    STEPS.into_iter().filter(|step| !matches!(step, AskedForConfirmation | ConfirmedByOne))
}

/// The command's own workstation, which calls `after` at each step, and stops if that fails.
pub(super) struct Watched<'a, F> {
    pub real: CellWorkstation<'a>,
    pub after: F,
}

impl<F: FnMut(Step) -> Result<()>> Workstation for Watched<'_, F> {
    type Error = anyhow::Error;

    fn read(&mut self) -> Result<CellDirectory> {
        self.real.read()
    }

    fn write(&mut self, change: DirectoryChange) -> Result<()> {
        self.real.write(change)?;
        (self.after)(match change {
            DirectoryChange::Sent(_) => SavedGeneration,
            DirectoryChange::Confirmation(_) => AskedForConfirmation,
            DirectoryChange::Current(_) => MadeCurrent,
            DirectoryChange::Chosen(_) => NotedAsChosen,
            DirectoryChange::Floors(_) => return Ok(()),
            DirectoryChange::Activated(..) => KeptReceipt,
            DirectoryChange::Finished => Finished,
        })
    }

    fn open(&mut self, proposal: &Proposal) -> Result<FromCell<Review>> {
        let Proposal { charter, offers, .. } = proposal.clone();
        let request = AdminRequest::Install { charter: Box::new(charter), offers };
        // This seat has no recovery node in some tests.
        ask(&self.real.cell.client_addresses()[2], &request, LONG).ok();
        (self.after)(ToldOneNode)?;
        let proof = self.real.open(proposal)?;
        (self.after)(Opened).map(|()| proof)
    }

    fn raise_floors(&mut self, charter: &Charter, floors: &FloorLevels) -> Result<FloorLevels> {
        self.real.raise_floors(charter, floors)
    }

    fn activate(
        &mut self,
        charter: &Charter,
        confirmation: Option<&Signed<RootConfirmation>>,
    ) -> Result<FromCell<Receipt>> {
        let receipt = self.real.activate(charter, confirmation)?;
        (self.after)(Activated).map(|()| receipt)
    }
}

impl Local {
    pub(super) fn install_watched(
        &self,
        after: impl FnMut(Step) -> Result<()>,
    ) -> Result<Installed> {
        let (cell, signer) = (&self.cell(), self.local.signer().clone());
        let signing_key = &self.dir.join("throwaway/signing.key");
        let real = CellWorkstation { cell, signer, signing_key, timeout: LONG };
        install(&mut Watched { real, after })
    }

    /// Has holders 1 and 2 sign the proposal, and installs it as far as `last`.
    pub(super) fn install_until(&self, last: Step) -> Charter {
        self.sign_plan(1).ok();
        self.sign_plan(2).ok();
        let charter = Proposal::load(&self.cell().proposal_path()).unwrap().charter;
        let cut = |step| if step == last { bail!("cut off") } else { Ok(()) };
        let mut outcome = self.install_watched(cut);
        if outcome.is_ok() {
            self.confirm(1).ok();
            if last == ConfirmedByOne {
                return charter;
            }
            self.confirm(2).ok();
            outcome = self.install_watched(cut);
        }
        assert_eq!(format!("{:#}", outcome.unwrap_err()), "cut off");
        charter
    }

    /// Throws the cell away, defines another on its seats, and proposes a charter for it.
    pub(super) fn define_anew(&self) {
        self.cut_power();
        let lineage = self.cell().rules().unwrap().lineage();
        fs::write(self.cell().dir.join(format!("../../gone-{lineage:.16}")), "").unwrap();
        fs::remove_dir_all(self.cell().dir).unwrap();
        self.operator("cell define --cell main --voters 3").ok();
        let sign = ["manifest", "node", "--cell=main", "--security-version=1", "--image", BINARY];
        run(&mut self.command(&sign)).ok();
        self.propose();
    }

    pub(super) fn propose(&self) {
        self.nodes()[..3].iter().for_each(|node| node.start_to(FirstLaunch::Found).unwrap());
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
        mesh.finish([1, 2]);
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
        if step == ConfirmedByOne {
            mesh.plan_without(&[]).fails(1, "that is the identity to recover");
        }

        let plan = mesh.plan().ok().json();
        let recovered = if step >= ConfirmedByOne { &abandoned } else { &parent };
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
    mesh.install_until(NotedAsChosen);

    let status = mesh.status_when("it says why", |status| {
        status["cells"][0]["condition"] == "awaiting_activation"
    });
    assert_eq!([&status["healthy"], &status["cells"][0]["open"]], [false, false]);
    let mut kv = mesh.run_command("kv", "a", &mesh.scratch("a"));
    Program::start(kv.arg("--timeout=1")).refused("unavailable", 3);
    mesh.operator("order cancel-permit").fails(3, "until it is activated");
    mesh.apply().ok();
    assert_kept(&mesh, &written);
}

#[test]
fn install_can_be_repeated_after_any_step() {
    let mesh = three_nodes();
    for step in steps_of_a_founding() {
        mesh.define_anew();
        let charter = mesh.install_until(step);
        mesh.operator("cell install").ok();
        assert_eq!(mesh.healthy()["mesh_id"], charter.id().to_string(), "{step:?}");
    }
}

#[test]
fn a_founding_is_begun_again_until_it_is_current_and_recovered_after_that() {
    let mesh = three_nodes();
    for step in steps_of_a_founding() {
        mesh.define_anew();
        let abandoned = mesh.install_until(step);
        mesh.cut_power();
        if step >= MadeCurrent {
            mesh.operator("cell propose").fails(2, "already founded");
            mesh.plan().ok();
        } else {
            mesh.propose();
        }
        mesh.sign_plan(1).ok();
        mesh.sign_plan(2).ok();
        mesh.finish([1, 2]);
        assert_ne!(mesh.healthy()["mesh_id"], abandoned.id().to_string(), "{step:?}");
    }
    mesh.assert_serves("new");
}
