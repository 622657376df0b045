//! Moving volumes to another cell, and finishing moves that an earlier command left open.

use crate::cell::Cell;
use crate::orders::{self, Leader};
use crate::volumes::{PER_ORDER, in_batches, registered};
use crate::{MeshDir, floors};
use anyhow::{Result, bail};
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::order::{Action, Destination, MovingVolume, Order};
use tallyguard_protocol::record::Standing;

/// Brings the volumes to `to`, and returns once they have all arrived.
pub fn carry_out(
    mesh: &MeshDir,
    signer: &Signer,
    names: &[String],
    to: &Cell,
    timeout: Duration,
) -> Result<Vec<Order>> {
    let (lineage, drafts) = (to.rules()?.lineage(), drafts(mesh, names, to)?);
    // The register notes a move once it is accepted, so these may still be on their way.
    let mut noted = registered(mesh, names)?;
    noted.retain(|(_, entry)| entry.home.kept_by == lineage);
    let mut done = Vec::new();
    for from in mesh.cells().into_iter().filter(|cell| cell.name != to.name && cell.is_founded()) {
        let source = Some(from.rules()?.lineage());
        // Release 0.1 did not note where a volume came from, so a plain repeat asks every cell.
        let sent = noted.iter().filter(|(_, entry)| entry.came_from == source || drafts.is_empty());
        let sent: Vec<MovingVolume> = sent.map(|(volume, _)| volume.clone()).collect();
        if !sent.is_empty() && Leader::of(from.clone(), timeout)?.review()?.view.moving > 0 {
            done.extend(orders::give(mesh, signer, resends_of(&from, &sent, to, false)?, timeout)?);
        }
    }
    noted.retain(|(_, entry)| entry.came_from.is_some());
    // One order's volumes arrive together, so one of them stands for its neighbours.
    for (volume, _) in noted.iter().step_by(PER_ORDER) {
        check_arrived(volume, to, timeout)?;
    }
    done.extend(orders::give(mesh, signer, drafts, timeout)?);
    Ok(done)
}

/// The orders that bring these volumes to the cell `to`, each with the cell that it is for.
pub fn drafts(mesh: &MeshDir, names: &[String], to: &Cell) -> Result<Vec<(Cell, Action)>> {
    let (lineage, to) = (to.rules()?.lineage(), destination(to)?);
    in_batches(mesh, names, Some(lineage), |volumes| Action::Move {
        volumes: volumes.to_vec(),
        to: to.clone(),
    })
}

/// The orders that make `from` send these volumes to `to` again.
pub fn resends(
    mesh: &MeshDir,
    from: &Cell,
    names: &[String],
    to: &Cell,
    delivered_too: bool,
) -> Result<Vec<(Cell, Action)>> {
    let volumes: Vec<_> = registered(mesh, names)?.into_iter().map(|(volume, _)| volume).collect();
    resends_of(from, &volumes, to, delivered_too)
}

fn resends_of(
    from: &Cell,
    volumes: &[MovingVolume],
    to: &Cell,
    delivered_too: bool,
) -> Result<Vec<(Cell, Action)>> {
    let to = destination(to)?;
    let resend = |batch: &[MovingVolume]| {
        (from.clone(), Action::Resend { volumes: batch.to_vec(), to: to.clone(), delivered_too })
    };
    Ok(volumes.chunks(PER_ORDER).map(resend).collect())
}

fn destination(to: &Cell) -> Result<Box<Destination>> {
    Ok(Box::new(Destination { card: to.charter()?.card, addresses: to.client_addresses() }))
}

/// If `action` sends volumes away from `from`, checks that their new cell would take them.
pub(crate) fn check(mesh: &MeshDir, from: &mut Leader, action: &Action) -> Result<()> {
    let Some((_, to)) = action.as_move() else { return Ok(()) };
    let to = mesh.cell_on(to.card.unverified().lineage.route())?;
    floors::check_move(mesh, &from.review()?.view, &to, from.timeout())
}

fn check_arrived(volume: &MovingVolume, to: &Cell, timeout: Duration) -> Result<()> {
    match Leader::of(to.clone(), timeout)?.inspect(volume.id())?.statement.unverified().standing {
        Standing::Live(_) | Standing::Destroyed => Ok(()),
        Standing::Unknown | Standing::Moved { .. } => bail!(
            "the register has volume {:?} in cell {}, which does not hold it. Either this copy of \
             the mesh directory is out of date, or the cell has lost the volume; then see \
             `tallyguard order resend --help`",
            volume.name,
            to.name
        ),
    }
}
