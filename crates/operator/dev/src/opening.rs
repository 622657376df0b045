//! Opening each cell of a local mesh, with the throwaway roots signing on the spot.
//!
//! A cell with no charter is founded, since nothing can have pinned it. A cell with one is
//! recovered. Either can be interrupted at any point and run again.

use super::{LocalNode, LocalOptions, STARTUP_TIMEOUT, Throwaway};
use anyhow::{Context, Result, anyhow};
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_ops::asking::progress::{self, NextStep};
use tallyguard_ops::cell::Cell;
use tallyguard_ops::files::document::{Document, exists};
use tallyguard_ops::records::directory;
use tallyguard_ops::succession::{founding, planning};
use tallyguard_ops::waiting::in_parallel;
use tallyguard_ops::{MeshDir, manifests};
use tallyguard_protocol::founding::{Charter, DraftError};
use tallyguard_protocol::ids::{Hash, MachineTag, SeatId};
use tallyguard_protocol::manifest::SignedManifest;
use tallyguard_supervisor::supervisor::FirstLaunch;

/// A recovery takes three, and a few more for each one before it that was cut off.
const MAX_STEPS: usize = 16;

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
        if cell.is_founded() {
            return recover(dir, &cell, keys, &nodes);
        }
        start_all(&nodes, FirstLaunch::Found)?;
        founding::propose(dir, &cell, STARTUP_TIMEOUT)?.replace(&cell.proposal_path())?;
        keys.sign_file(&cell.proposal_path())?;
        keys.install(dir, &cell, STARTUP_TIMEOUT)
    };
    // A founding asks the other cells by their charters, which a recovery replaces.
    let (old, new): (Vec<_>, _) =
        dir.cells().into_iter().enumerate().partition(|(_, cell)| cell.is_founded());
    let mut charters = BTreeMap::new();
    for cells in [old, new] {
        let opened = in_parallel(cells, |cell| Ok((cell.0, open(cell)?)));
        charters.extend(opened.into_iter().collect::<Result<Vec<_>>>()?);
    }
    Ok(charters.into_values().collect())
}

/// The binary may have been rebuilt since the last start. The security version must not fall.
fn sign_nodes(cell: &Cell, keys: &Throwaway, image: (Hash, [&str; 2])) -> Result<()> {
    let path = cell.node_manifest_path();
    let earlier = SignedManifest::load_if_sound(&path)?;
    let version = earlier.map_or(1, |manifest| manifest.unverified().security_version);
    manifests::sign_node(cell, &keys.signer, image, version)?.replace(&path)
}

fn start_all(nodes: &[&LocalNode], purpose: FirstLaunch) -> Result<()> {
    in_parallel(nodes, |node| node.start_to(purpose.clone())).into_iter().collect()
}

fn revoked_seats(mesh: &MeshDir, cell: &Cell) -> Result<Vec<SeatId>> {
    let revoked = directory::read_for_drafting(cell)?.floors.revoked;
    let seats = planning::options(mesh, cell, &[], false)?.seats.into_iter();
    Ok(seats.filter(|it| revoked.contains(&MachineTag::new(it.machine))).map(|it| it.id).collect())
}

/// Takes the steps that `recover` asks of an operator, its hosts and its root holders. A mesh of an
/// earlier release has no holders' records, so its plan has a waiver. Nor can its logs be checked.
fn recover(mesh: &MeshDir, cell: &Cell, keys: &Throwaway, nodes: &[&LocalNode]) -> Result<Charter> {
    let (mut step, mut setback) = (NextStep::Plan, anyhow!("its nodes keep stopping"));
    let (mut without, mut accept_damage) = (revoked_seats(mesh, cell)?, false);
    for _ in 0..MAX_STEPS {
        let waiver = !keys.records_cover(&*directory::read_for_drafting(cell)?.source()?)?;
        match step {
            NextStep::Plan | NextStep::Halt(_) => {
                let (named, others): (Vec<&LocalNode>, Vec<_>) =
                    nodes.iter().partition(|node| without.contains(&node.seat));
                named.iter().for_each(|node| node.kill());
                let read_logs =
                    |of: Charter| start_all(&others, FirstLaunch::Recover(Box::new(of)));
                let mut options = planning::options(mesh, cell, &without, waiver)?;
                // All cells were down together, so which of them answers first must not decide anything.
                options.other_cells_differ = true;
                let take_up = |timeout| planning::take_up_source(cell, &options, false, timeout);
                // A successor may have to be weighed against the old logs first.
                let (_, source) = take_up(Duration::ZERO).or_else(|_| {
                    read_logs(cell.charter()?).and_then(|()| take_up(STARTUP_TIMEOUT))
                })?;
                read_logs(Charter::clone(&source))?;
                options.accept_damage = std::mem::take(&mut accept_damage);
                let survey = planning::draft(cell, &options, false, STARTUP_TIMEOUT)?;
                if survey.opened.is_some() {
                    continue;
                } else if let Err(DraftError::Revoked(seat)) = survey.plan {
                    without.push(seat);
                    continue;
                } else if let Err(DraftError::Unchecked(_)) = survey.plan {
                    tracing::warn!(
                        "the logs are of release 0.3 or earlier, so damage may go unseen"
                    );
                    accept_damage = true;
                    continue;
                }
                survey.plan.with_context(|| format!("cell {} cannot be recovered", cell.name))?;
            }
            // A holder that refuses leaves its record, from which the next plan starts.
            NextStep::SignPlan(_) => {
                setback = keys.sign_file(&cell.proposal_path()).err().unwrap_or(setback);
            }
            NextStep::Apply | NextStep::Nothing(_) => {
                return keys.install(mesh, cell, STARTUP_TIMEOUT);
            }
        }
        step = progress::next_step(cell, &without, waiver, STARTUP_TIMEOUT)?;
    }
    Err(setback.context(format!("cell {} cannot be recovered", cell.name)))
}
