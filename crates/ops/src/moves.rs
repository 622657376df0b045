//! Drafting and checking the orders that move volumes to another cell, and waiting for them.

use crate::cell::Cell;
use crate::leader::Leader;
use crate::volumes::{PER_ORDER, in_batches, inspect_each, registered};
use crate::waiting::retry;
use crate::{MeshDir, floors, invalid, unavailable};
use anyhow::{Result, bail};
use std::collections::{BTreeMap, HashSet};
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Inspection, OpenMove, Review};
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::limits::room_for_limited_keys;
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

/// The orders that make `from` send again all that it has in transit, whoever ordered it.
pub fn resends_of_all(
    mesh: &MeshDir,
    from: &Cell,
    timeout: Duration,
) -> Result<Vec<(Cell, Action)>> {
    let mut leader = Leader::of(from.clone(), timeout)?;
    let review = leader.review()?;
    let open = open_moves(&mut leader, &review)?.ok_or_else(|| {
        invalid!("cell {} still has nodes of release 0.2; use `order resend`", from.name)
    })?;
    let mut by_destination = BTreeMap::<_, Vec<MovingVolume>>::new();
    open.into_iter().for_each(|it| by_destination.entry(it.to).or_default().extend(it.volumes));
    let mut orders = Vec::new();
    for (to, volumes) in by_destination {
        orders.extend(resends_of(from, &volumes, &mesh.cell_on(to.route())?, false)?);
    }
    Ok(orders)
}

/// What the cell has in transit, at `review` or later. None if its nodes may be too old to say.
fn open_moves(leader: &mut Leader, review: &Review) -> Result<Option<Vec<OpenMove>>> {
    if review.view.moving == 0 {
        return Ok(Some(Vec::new()));
    } else if review.view.level < 3 {
        return Ok(None);
    }
    let mut open = Vec::<OpenMove>::new();
    loop {
        let after = open.last().map_or(0, |last| last.sequence);
        let request = AdminRequest::Moves { nonce: Hash::random(), after };
        let page = leader.page(&request, review.index, |reply| match reply {
            AdminReply::Moves(page) => Some(page),
            _ => None,
        })?;
        if page.items.is_empty() {
            return Ok(Some(open));
        }
        open.extend(page.items);
    }
}

/// Waits until the old cell has none of `volumes` in transit. Other volumes' moves may be stuck.
pub(crate) fn await_arrival(from: &mut Leader, volumes: &[MovingVolume]) -> Result<()> {
    let awaited: HashSet<_> = volumes.iter().map(MovingVolume::id).collect();
    retry(from.timeout(), || {
        let review = from.review()?;
        let in_transit = open_moves(from, &review)?.map_or(review.view.moving as usize, |open| {
            open.iter().flat_map(|it| &it.volumes).filter(|it| awaited.contains(&it.id())).count()
        });
        match in_transit {
            0 => Ok(()),
            _ => Err(unavailable!(
                "the new cell has not yet confirmed {in_transit} volumes, and the old leader's log \
                 says why. If the config's addresses were wrong, mend them and run this again"
            )),
        }
    })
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
pub(crate) fn check(
    mesh: &MeshDir,
    from: &mut Leader,
    signer: &Delegation,
    action: &Action,
) -> Result<()> {
    let Some((volumes, to)) = action.as_move() else { return Ok(()) };
    let to = mesh.cell_on(to.certificate.unverified().lineage.route())?;
    floors::check_move(mesh, &from.review()?.view, &to, from.timeout())?;
    // A cell that does not answer now makes the same check when the volumes arrive.
    if signer.limits.is_some()
        && let Ok(Review { view, .. }) = Leader::of(to.clone(), from.timeout())?.review()
        && room_for_limited_keys(view.volumes, view.volume_limit) < volumes.len() as u64
    {
        return Err(invalid!(
            "cell {} keeps its last records for signing keys with no limits, so nothing was moved; \
             use such a key, or see `order volume-limit`",
            to.name
        ));
    }
    Ok(())
}

/// Checks that `cell` holds these volumes, as the register says. The register misses a move whose
/// command was cut off.
pub(crate) fn check_all_held(
    mesh: &MeshDir,
    volumes: &[MovingVolume],
    cell: &Cell,
    timeout: Duration,
) -> Result<()> {
    inspect_each(cell, volumes, timeout, |volume, seen| check_held(mesh, volume, cell, seen))
}

fn check_held(mesh: &MeshDir, volume: &MovingVolume, cell: &Cell, seen: &Inspection) -> Result<()> {
    let missing = format!(
        "the register has volume {:?} in cell {}, which does not hold it",
        volume.name, cell.name
    );
    match seen.volume_state {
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
