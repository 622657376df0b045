//! A recovery of a hostile mesh's first cell: the hosts' moves, and the operator's steps by the
//! manual.

use crate::disk::Snapshot;
use crate::guest::LONG_WAIT;
use crate::mesh::HostileMesh;
use anyhow::{Result, bail, ensure};
use std::os::unix::fs::symlink;
use std::time::Duration;
use tallyguard_control::settings::StartMode;
use tallyguard_dev::LocalNode;
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::document::Document;
use tallyguard_ops::records::directory;
use tallyguard_ops::succession::{install, planning};
use tallyguard_ops::{in_parallel, orders};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::SeatId;
use tallyguard_protocol::order::Action;
use tallyguard_recovery_rules::{CellDirectory, Installed, PlanOptions, Proposal};
use tallyguard_supervisor::adoption::CopiedLogs;
use tallyguard_supervisor::node::{NodeJob, NodeProcess};
use tallyguard_supervisor::supervisor::FirstLaunch;
use tempfile::TempDir;

/// Every recovery node is listening before the operator plans, so a silent seat stays silent.
const PLAN_TIMEOUT: Duration = Duration::from_millis(200);

/// A recovery node that listens at another seat's addresses. It dies when dropped.
pub struct Impostor {
    _process: NodeProcess,
    _dir: TempDir,
}

/// What the hosts can do.
impl HostileMesh {
    /// Kills every node, after freezing them all so that none reacts to another's death.
    pub fn cut_power(&self) -> Result<()> {
        cut_power(self.nodes().iter())
    }

    pub fn cut_power_of(&self, cell: usize) -> Result<()> {
        cut_power(self.nodes_of(cell))
    }

    fn nodes_of(&self, cell: usize) -> impl Iterator<Item = &LocalNode> + Clone {
        self.nodes().iter().filter(move |node| node.cell == cell)
    }

    pub fn copy_disks(&self) -> Result<Vec<Snapshot>> {
        Ok(self
            .nodes()
            .iter()
            .map(|node| Snapshot::of_dir(&node.data_dir))
            .collect::<Result<_, _>>()?)
    }

    /// Starts each of `nodes` to recover the identity that the mesh directory holds as current, on
    /// its own disk from `disks`.
    pub fn start_recovery(&self, nodes: &[usize], disks: &[Snapshot]) -> Result<()> {
        let purpose = FirstLaunch::Recover(Box::new(self.cell().charter()?));
        let start = |&number: &usize| {
            let node = &self.nodes()[number];
            node.kill();
            disks[number].restore(&node.data_dir)?;
            node.start_to(purpose.clone())
        };
        in_parallel(nodes, start).into_iter().collect()
    }

    /// Has the machine of node `machine` answer a recovery at the addresses of node `seat`.
    pub fn impersonate(&self, seat: usize, machine: usize, disk: &Snapshot) -> Result<Impostor> {
        let mesh = &self.dir().path;
        let dir = tempfile::Builder::new().prefix("impostor-").tempdir_in(mesh)?;
        for name in ["authority.json", "cells", "machines"] {
            symlink(mesh.join(name), dir.path().join(name))?;
        }
        let mut config = self.dir().config.clone();
        let [taken, own] = config.cells[0].seats.get_disjoint_mut([seat, machine])?;
        std::mem::swap(&mut taken.client, &mut own.client);
        std::mem::swap(&mut taken.peer, &mut own.peer);
        std::mem::swap(&mut taken.metrics, &mut own.metrics);
        std::fs::write(dir.path().join("tallyguard.toml"), toml::to_string(&config)?)?;

        let data_dir = dir.path().join("data");
        disk.restore(&data_dir)?;
        // A host can pass any copy off as the original.
        CopiedLogs::find(&data_dir).map_or(Ok(()), CopiedLogs::adopt)?;
        let job = NodeJob { mesh: dir.path().into(), data_dir, ..self.nodes()[machine].job() };
        let process = job.launch(|cell| Ok(StartMode::Recover(Box::new(cell.charter()?))))?;
        Ok(Impostor { _process: process, _dir: dir })
    }
}

/// What the operator does, with the mesh's throwaway keys.
impl HostileMesh {
    pub fn cell(&self) -> Cell {
        self.dir().cells().remove(0)
    }

    /// Gives an order that changes nothing, for its receipt.
    pub fn take_receipt(&self) -> Result<()> {
        let order = vec![(self.cell(), Action::CancelPermit)];
        orders::give(self.dir(), self.signer(), order, LONG_WAIT).map(drop)
    }

    /// Like `recover plan --accept-damage`, which gives the hosts their best chance. An error says why there is no plan.
    pub fn plan(&self, without: &[SeatId]) -> Result<Proposal> {
        self.plan_in(&directory::read(&self.cell())?, without)
    }

    /// The same, from a copy of the mesh directory.
    pub fn plan_in(&self, files: &CellDirectory, without: &[SeatId]) -> Result<Proposal> {
        self.plan_for(&self.cell(), files, without, true)
    }

    fn plan_for(
        &self,
        cell: &Cell,
        files: &CellDirectory,
        without: &[SeatId],
        accept_damage: bool,
    ) -> Result<Proposal> {
        let options =
            PlanOptions { accept_damage, ..planning::options(self.dir(), cell, without, false)? };
        Ok(planning::survey(cell, files, &files.source()?, &options, PLAN_TIMEOUT).plan?)
    }

    /// Like a first `apply`, whose successor opens and is never confirmed.
    pub fn open_and_abandon(&self, plan: Proposal) -> Result<Charter> {
        self.sign_plan(&plan)?;
        match install::install(self.dir(), &self.cell(), &self.keys().signer_file(), LONG_WAIT)? {
            Installed::AwaitsConfirmation(request) => Ok(request.charter),
            Installed::Active(_) => bail!("the successor was activated with no confirmation"),
        }
    }

    pub fn sign_plan(&self, plan: &Proposal) -> Result<()> {
        self.sign_plan_for(&self.cell(), plan)
    }

    fn sign_plan_for(&self, cell: &Cell, plan: &Proposal) -> Result<()> {
        let path = cell.proposal_path();
        plan.replace(&path)?;
        self.keys().sign_file(&path)
    }

    /// Starts every node on its disk from `disks`, and plans, signs and applies a recovery.
    pub fn recover_from(&self, disks: &[Snapshot]) -> Result<Charter> {
        self.start_recovery(&Vec::from_iter(0..self.nodes().len()), disks)?;
        self.plan_and_sign()?;
        self.apply()
    }

    /// Plans with every seat's recovery node, and has the roots sign.
    pub fn plan_and_sign(&self) -> Result<()> {
        self.plan_and_sign_for(&self.cell())
    }

    fn plan_and_sign_for(&self, cell: &Cell) -> Result<()> {
        let plan = self.plan_for(cell, &directory::read(cell)?, &[], false)?;
        ensure!(is_complete(&plan), "the plan says that some disk was not read");
        self.sign_plan_for(cell, &plan)
    }

    /// Recovers any one cell from the disks as they are.
    pub fn recover_in_place(&self, number: usize, before_apply: impl Fn()) -> Result<()> {
        let cell = self.dir().cells().remove(number);
        let purpose = FirstLaunch::Recover(Box::new(cell.charter()?));
        let started = in_parallel(self.nodes_of(number), |node| node.start_to(purpose.clone()));
        started.into_iter().collect::<Result<()>>()?;
        self.plan_and_sign_for(&cell)?;
        before_apply();
        self.keys().install(self.dir(), &cell, LONG_WAIT).map(drop)
    }

    /// Like `recover apply`, the confirmation, and `recover apply` again. It returns once the cell is healthy.
    pub fn apply(&self) -> Result<Charter> {
        let charter = self.keys().install(self.dir(), &self.cell(), LONG_WAIT)?;
        self.wait_healthy(LONG_WAIT)?;
        Ok(charter)
    }
}

fn cut_power<'a>(nodes: impl Iterator<Item = &'a LocalNode> + Clone) -> Result<()> {
    let mut running = nodes.clone().filter_map(LocalNode::process);
    running.try_for_each(|process| process.enclave.pause())?;
    nodes.for_each(LocalNode::kill);
    Ok(())
}

/// Whether the plan tells its signers that one honest host for each write is enough.
pub fn is_complete(plan: &Proposal) -> bool {
    plan.charter.body.recovery.as_ref().is_some_and(|recovery| recovery.is_complete())
}
