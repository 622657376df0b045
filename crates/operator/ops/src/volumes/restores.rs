//! Checking `order resend --delivered`, which would wind back a volume that has moved on since.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::records::exported;
use crate::records::register::Register;
use crate::volumes::{inspect_each, redirects, trails};
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::collections::HashMap;
use std::sync::Mutex;
use tallyguard_protocol::census::Whereabouts;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::order::{Action, MovingVolume};
use tallyguard_protocol::record::VolumeState;

/// Refuses a restore in a mesh that has lost a cell, since that cannot be asked.
pub fn check_no_cell_is_lost(mesh: &MeshDir, action: &Action) -> Result<()> {
    if matches!(action, Action::Resend { delivered_too: true, .. }) && !lost(mesh)?.is_empty() {
        return Err(invalid!(
            "a cell has been lost. If a volume went on to that, this would roll it back, or revive it \
             after it was destroyed. If you know that none did, add --never-in-lost-cells"
        ));
    }
    Ok(())
}

fn lost(mesh: &MeshDir) -> Result<Vec<Route>> {
    exported::check_is_whole(&mesh.path)?;
    let mut lost = Vec::new();
    for route in gaps::given_up(mesh)? {
        lost.extend(redirects::of_retired(mesh, route)?.is_none().then_some(route));
    }
    Ok(lost)
}

/// The cell would pass over in silence a volume that it did not send to `to`. And if `to` has lost a
/// later move too, it would take the old record for the latest.
pub(super) fn check_were_last_sent(
    mesh: &MeshDir,
    from: &Leader,
    volumes: &[MovingVolume],
    to: &Cell,
) -> Result<()> {
    let (route, sent) = (to.rules()?.lineage().route(), Mutex::new(HashMap::new()));
    inspect_each(from.cell(), volumes, from.timeout(), |volume, seen| match seen.volume_state {
        VolumeState::Moved { to: went, moves } if went.route == route => {
            sent.lock().expect("no holder panics").insert(volume.id(), moves);
            Ok(())
        }
        VolumeState::Destroyed => Ok(()),
        _ => Err(invalid!(
            "cell {} did not send volume {:?} to cell {}, or has had it back since, so it cannot \
             restore it there; name the two cells of its last move",
            from.cell().name,
            volume.name,
            to.name
        )),
    })?;
    let sent = sent.into_inner().expect("no holder panics");
    let (ids, mut others) = (Vec::from_iter(sent.keys().copied()), Vec::new());
    for other in mesh.founded_cells(None)? {
        if other.name != from.cell().name && other.name != to.name {
            others.push((trails::inspect(&other, &ids, from.timeout())?, other));
        }
    }
    for route in gaps::given_up(mesh)? {
        let retired = redirects::of_retired(mesh, route)?;
        others.extend(retired.map(|(cell, saved)| (saved.rows().collect(), cell)));
    }
    for (rows, other) in others {
        let is_later = |volume: &&MovingVolume| {
            let id = volume.id();
            match (sent.get(&id), rows.get(&id)) {
                (Some(number), Some(Whereabouts::Left { moves, .. })) => moves > number,
                (number, row) => number.and(row).is_some(),
            }
        };
        if let Some(volume) = volumes.iter().find(is_later) {
            return Err(invalid!(
                "volume {:?} has been in cell {} since that move, so restoring it could roll it \
                 back; name the two cells of its last move",
                volume.name,
                other.name
            ));
        }
    }
    check_none_was_lost(mesh, volumes)?;
    let view = Leader::of(from.cell().clone(), from.timeout())?.review()?.view;
    gaps::check_siblings(mesh, from.cell(), &view, &gaps::founded_lineages(mesh)?)
}

/// The register can only be a reason to refuse, since it may have missed a move.
fn check_none_was_lost(mesh: &MeshDir, volumes: &[MovingVolume]) -> Result<()> {
    let (lost, mut register) = (lost(mesh)?, Register::read(&mesh.path)?);
    for MovingVolume { name, .. } in volumes {
        if register.get(name)?.is_some_and(|it| lost.contains(&it.home.kept_by.route())) {
            return Err(invalid!(
                "the register has volume {name:?} in a cell that is lost, so restoring it could roll it back"
            ));
        }
    }
    Ok(())
}
