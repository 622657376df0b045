//! Drafting and checking the orders that move volumes to another cell.

use crate::cell::Cell;
use crate::leader::Leader;
use crate::volumes::{PER_ORDER, in_batches, registered};
use crate::waiting::in_parallel;
use crate::{MeshDir, floors};
use anyhow::{Result, bail};
use std::time::Duration;
use tallyguard_protocol::order::{Action, Destination, MovingVolume};
use tallyguard_protocol::record::VolumeState;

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

pub(crate) fn resends_of(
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
    Ok(Box::new(Destination {
        certificate: to.charter()?.certificate,
        addresses: to.client_addresses(),
    }))
}

/// If `action` sends volumes away from `from`, checks that their new cell would take them.
pub(crate) fn check(mesh: &MeshDir, from: &mut Leader, action: &Action) -> Result<()> {
    let Some((_, to)) = action.as_move() else { return Ok(()) };
    let to = mesh.cell_on(to.certificate.unverified().lineage.route())?;
    floors::check_move(mesh, &from.review()?.view, &to, from.timeout())
}

/// Checks that `cell` holds these volumes, as the register says. The register misses a move whose
/// command was cut off.
pub(crate) fn check_all_held(
    mesh: &MeshDir,
    volumes: &[MovingVolume],
    cell: &Cell,
    timeout: Duration,
) -> Result<()> {
    const INSPECTIONS_AT_ONCE: usize = 16;
    let check_share = |share: &[MovingVolume]| {
        let mut leader = Leader::of(cell.clone(), timeout)?;
        share.iter().try_for_each(|volume| check_held(mesh, volume, cell, &mut leader))
    };
    let shares = volumes.chunks(volumes.len().div_ceil(INSPECTIONS_AT_ONCE).max(1));
    in_parallel(shares, check_share).into_iter().collect()
}

fn check_held(
    mesh: &MeshDir,
    volume: &MovingVolume,
    cell: &Cell,
    leader: &mut Leader,
) -> Result<()> {
    let missing = format!(
        "the register has volume {:?} in cell {}, which does not hold it",
        volume.name, cell.name
    );
    match leader.inspect(volume.id())?.statement.unverified().volume_state {
        VolumeState::Live(_) | VolumeState::Destroyed => Ok(()),
        VolumeState::Unknown if volume.born_in == cell.rules()?.lineage() => Ok(()),
        VolumeState::Unknown => bail!(
            "{missing}. Either this copy of the mesh directory is out of date, or the cell has \
             lost the volume; then see `tallyguard order resend --help`"
        ),
        VolumeState::Moved { to, .. } => bail!(
            "{missing}, and has sent it to cell {}. If that `order move` was cut off, run it \
             again first. If the volume has moved back since, see `tallyguard order resend --help`",
            mesh.cell_on(to.route)?.name
        ),
    }
}
