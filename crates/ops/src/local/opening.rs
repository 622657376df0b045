//! Opening each cell of a local mesh, with the throwaway roots signing on the spot.
//!
//! A cell with no charter is founded, since nothing can have pinned it. A cell with one is
//! recovered. Either can be interrupted at any point and run again.

use super::{LocalNode, LocalOptions, STARTUP_TIMEOUT, Throwaway};
use crate::cell::Cell;
use crate::document::{Document, exists};
use crate::supervisor::FirstLaunch;
use crate::waiting::in_parallel;
use crate::{MeshDir, directory, founding, manifests, planning};
use anyhow::{Context, Result};
use tallyguard_protocol::founding::{Charter, DraftError, VerifiedCharter};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_succession::{DirectoryChange, Proposal};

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
        let proposal = if cell.is_founded() {
            plan_recovery(dir, &cell, keys, &nodes)?
        } else {
            start_all(&nodes, FirstLaunch::Found)?;
            founding::propose(dir, &cell, STARTUP_TIMEOUT)?
        };
        proposal.replace(&cell.proposal_path())?;
        keys.sign_file(&cell.proposal_path())?;
        keys.install(dir, &cell, STARTUP_TIMEOUT)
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

/// A mesh of an earlier release has no holders' records, so its plan has a waiver. That must start
/// from the latest identity that opened, even if the recovery which made it was interrupted.
fn plan_recovery(
    mesh: &MeshDir,
    cell: &Cell,
    keys: &Throwaway,
    nodes: &[&LocalNode],
) -> Result<Proposal> {
    // A recovery may have been cut off between a holder's record and its saved signature.
    keys.report_records(cell)?;
    let directory = directory::read_for_drafting(cell)?;
    let source = directory.source()?;
    let waiver = !keys.records_cover(&source)?;
    let options = planning::options(mesh, cell, &[], waiver)?;
    let plan = |old: &VerifiedCharter| {
        start_all(nodes, FirstLaunch::Recover(Box::new(Charter::clone(old))))?;
        let plan = planning::survey(cell, &directory, old, &options, STARTUP_TIMEOUT).plan;
        if plan.is_ok() {
            directory::write(cell, DirectoryChange::Current(old))?;
        }
        anyhow::Ok(plan)
    };
    let is_later = |sent: &&VerifiedCharter| waiver && sent.predecessors().contains(&source.id());
    for interrupted in directory.sent.iter().filter(is_later) {
        match plan(interrupted)? {
            Err(DraftError::NoLogs | DraftError::TooFewLogs(_)) => {}
            found => return Ok(found?),
        }
    }
    plan(&source)?.with_context(|| format!("cell {} cannot be recovered", cell.name))
}
