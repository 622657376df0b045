//! Opening each cell of a local mesh, with the throwaway roots signing on the spot.
//!
//! A cell with no charter is founded, since nothing can have pinned it. A cell with one is
//! recovered. Either can be interrupted at any point and run again.

use super::{LocalNode, LocalOptions, STARTUP_TIMEOUT, Throwaway};
use crate::cell::Cell;
use crate::document::{Document, exists};
use crate::founding::{self, Proposal};
use crate::supervisor::FirstLaunch;
use crate::waiting::in_parallel;
use crate::{MeshDir, install, manifests, recovery};
use anyhow::{Context, Result};
use tallyguard_protocol::founding::{Charter, DraftError};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::manifest::SignedManifest;

pub fn open_cells(
    options: &LocalOptions,
    dir: &MeshDir,
    keys: &Throwaway,
    nodes: &[LocalNode],
) -> Result<Vec<Charter>> {
    let image = (manifests::measure(&options.node.path)?, options.node.args);
    let open = |(number, cell): (usize, Cell)| {
        if !exists(&cell.rules_path())? {
            let plan = options.cells.get(number).context("the config has a cell with no rules")?;
            founding::define(dir, &cell, plan.voters, options.recovery)?;
        }
        sign_nodes(&cell, keys, image)?;
        let nodes: Vec<&LocalNode> = nodes.iter().filter(|node| node.cell == number).collect();
        let mut proposal = if cell.is_founded() {
            plan_recovery(dir, &cell, &nodes)?
        } else {
            start_all(&nodes, FirstLaunch::Found)?;
            founding::propose(&cell, STARTUP_TIMEOUT)?
        };
        keys.sign_as_roots(&mut proposal.charter.certificate);
        proposal.replace(&cell.proposal_path())?;
        install::install(dir, &cell, &keys.signer_file(), STARTUP_TIMEOUT)
    };
    in_parallel(dir.cells().into_iter().enumerate(), open).into_iter().collect()
}

/// The binary may have been rebuilt since the last start. The security version must not fall.
fn sign_nodes(cell: &Cell, keys: &Throwaway, image: (Hash, [&str; 2])) -> Result<()> {
    let path = cell.node_manifest_path();
    let earlier = SignedManifest::load(&path);
    let version = earlier.map_or(1, |manifest| manifest.unverified().security_version);
    manifests::sign_node(cell, &keys.signer, image, version)?.replace(&path)
}

fn start_all(nodes: &[&LocalNode], purpose: FirstLaunch) -> Result<()> {
    in_parallel(nodes, |node| node.start_to(purpose.clone())).into_iter().collect()
}

/// Recovers the current charter, unless release 0.1 was interrupted in a recovery whose logs are on
/// a majority. That successor needed no activation, so it may have acted, and we go on from it.
fn plan_recovery(mesh: &MeshDir, cell: &Cell, nodes: &[&LocalNode]) -> Result<Proposal> {
    let plan = |charter: &Charter| {
        start_all(nodes, FirstLaunch::Recover(Box::new(charter.clone())))?;
        recovery::survey(mesh, cell, charter.clone(), &[], STARTUP_TIMEOUT).map(|it| it.plan)
    };
    let current = recovery::recoverable(cell)?;
    let later = cell.charters_after(&current)?;
    for interrupted in later.iter().filter(|charter| charter.is_recovery_by_release_0_1()) {
        match plan(interrupted)? {
            Err(DraftError::NoLogs | DraftError::TooFewLogs(_)) => {}
            found => return interrupted.replace(&cell.charter_path()).and(Ok(found?)),
        }
    }
    plan(&current)?.with_context(|| format!("cell {} cannot be recovered", cell.name))
}
