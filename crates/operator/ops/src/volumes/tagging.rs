//! Restricting every cell of several, and then giving each its tag.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::policy::deciding;
use crate::records::mesh_dir::CELLS;
use crate::records::register::Register;
use crate::records::{enrolment, tags};
use crate::volumes::{births, old_cells};
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, invalid, unavailable};
use anyhow::{Context, Result};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::{Hash, Lineage};
use tallyguard_protocol::naming::{Naming, TAGS_FROM_LEVEL, Tag};
use tallyguard_protocol::order::{Action, OrderRefused, in_orders};
use tallyguard_protocol::status::CellView;

/// A new identity raises its level at once. One that takes longer has nodes of an older release.
const LEVEL_WAIT: Duration = Duration::from_secs(5);

/// What a cell has just signed of itself.
pub(crate) struct SeenCell {
    pub cell: Cell,
    pub lineage: Lineage,
    pub view: CellView,
    pub naming: Naming,
}

impl SeenCell {
    /// A cell that is down must not hold up the founding of another for long.
    pub fn ask(cell: &Cell, timeout: Duration) -> Result<Self> {
        let review = gaps::review_unless_down(cell, timeout)?;
        let review = review.ok_or_else(|| unavailable!("cell {} does not answer", cell.name))?;
        let naming = Leader::of(cell.clone(), timeout)?.naming(&review)?;
        Ok(Self { cell: cell.clone(), lineage: cell.rules()?.lineage(), view: review.view, naming })
    }
}

/// `seen` is every founded cell, and each has all the others on record by now.
pub(crate) fn tag_if_due(
    mesh: &MeshDir,
    seen: &[SeenCell],
    signer: &Signer,
    timeout: Duration,
) -> Result<()> {
    // Release 0.4 left a lone cell so if a second was defined, and then scrapped.
    let is_shut = matches!(seen, [only] if only.view.awaits_entries());
    if !is_shut && !gaps::needs_tags(mesh)? {
        return Ok(());
    }
    let founded = gaps::founded_lineages(mesh)?;
    seen.iter().try_for_each(|it| gaps::check_siblings(mesh, &it.cell, &it.view, &founded))?;
    for lineage in gaps::former_birthplaces(mesh)? {
        gaps::check_is_gone(mesh, &format!("its {CELLS} folder"), lineage)?;
    }
    old_cells::check_take_entered_only(mesh, timeout)?;
    restrict_and_tag(mesh, seen, signer, timeout)
}

/// Has a local mesh create volumes as any other of several cells does. It has one directory, so its
/// cells need no records of each other.
pub fn tag_local_mesh(mesh: &MeshDir, signer: &Signer, timeout: Duration) -> Result<()> {
    let seen = in_parallel(mesh.cells(), |cell| retry(timeout, || SeenCell::ask(&cell, timeout)));
    restrict_and_tag(mesh, &seen.into_iter().collect::<Result<Vec<_>>>()?, signer, timeout)
}

fn restrict_and_tag(
    mesh: &MeshDir,
    seen: &[SeenCell],
    signer: &Signer,
    timeout: Duration,
) -> Result<()> {
    let in_each = |step: &(dyn Fn(&SeenCell, &mut Leader) -> Result<()> + Sync)| {
        let run = |it: &SeenCell| step(it, &mut Leader::of(it.cell.clone(), timeout)?);
        in_parallel(seen, run).into_iter().collect::<Result<()>>()
    };
    // Until one is restricted, release 0.4's tools can go on creating volumes.
    in_each(&|_, leader| await_level(leader))?;
    in_each(&|it, leader| {
        if it.naming.is_restricted {
            return Ok(());
        }
        enter_registered(mesh, it, seen, leader, signer)?;
        let restricted = deciding::order(leader, signer, &Action::Restrict).map(drop);
        restricted.with_context(|| format!("cannot restrict cell {}", it.cell.name))
    })?;
    in_each(&|it, leader| match enrolment::lacking(&mesh.path, &it.cell)? {
        0 => tag(leader, signer),
        _ => Ok(()),
    })
}

/// Tags a recovered cell that had a tag before. The others knew of it then, so none is asked.
pub(crate) fn tag_successor(cell: &Cell, signer: &Signer, timeout: Duration) -> Result<()> {
    let mut leader = Leader::of(cell.clone(), timeout)?;
    match naming(&mut leader)?.was_tagged(&cell.authority) {
        true => tag(&mut leader, signer),
        false => Err(invalid!("its logs show no earlier tag")),
    }
}

fn naming(leader: &mut Leader) -> Result<Naming> {
    let review = leader.review()?;
    leader.naming(&review)
}

fn await_level(leader: &mut Leader) -> Result<()> {
    retry(LEVEL_WAIT, || match leader.review()?.view.level {
        TAGS_FROM_LEVEL.. => Ok(()),
        _ => Err(unavailable!("cell {} has nodes of an older release", leader.cell().name)),
    })
}

fn tag(leader: &mut Leader, signer: &Signer) -> Result<()> {
    let (cell, mut shown) = (leader.cell().clone(), naming(leader)?);
    if shown.tag(leader.id(), &cell.authority).is_none() {
        match deciding::order(leader, signer, &Action::Tag { salt: Hash::random() }) {
            // An order that a host held back, or a colleague's, may have come first.
            Err(error) if error.downcast_ref() != Some(&OrderRefused::NoTagIsDue) => {
                return Err(error.context(format!("cannot tag cell {}", cell.name)));
            }
            _ => shown = naming(leader)?,
        }
    }
    let order = shown.tag(leader.id(), &cell.authority).and(shown.tag_order);
    tags::keep(&cell, &order.with_context(|| format!("cell {} shows no tag", cell.name))?)
}

/// Keeps good the manifests of the volumes that were signed for a lone cell, and have yet to boot.
fn enter_registered(
    mesh: &MeshDir,
    it: &SeenCell,
    seen: &[SeenCell],
    leader: &mut Leader,
    signer: &Signer,
) -> Result<()> {
    let mut registered = Register::read(&mesh.path)?.born_in(it.lineage)?;
    if !tags::has_had_one(&it.cell)? {
        // Release 0.4 signed such names, and no order creates one.
        registered.retain(|volume| Tag::ending(&volume.name).is_none());
    }
    let unborn = births::without_record(&it.cell, &registered, leader.timeout())?;
    let (Some(first), count, name) = (unborn.first(), unborn.len(), &it.cell.name) else {
        return Ok(());
    };
    let may_be_used =
        seen.iter().any(|other| other.lineage != it.lineage && other.view.volumes > 0)
            || tags::has_had_one(&it.cell)?
            || (it.view.awaits_entries() && gaps::has_lost_a_cell(mesh)?);
    if may_be_used {
        say(format_args!(
            "warning: cell {name} has no record of {count} registered volumes, such as {:?}. Their \
             names may have been used, so they will never boot",
            first.name
        ));
        return Ok(());
    }
    for volumes in in_orders(&unborn) {
        // This is their last chance, so they pass the limit, as volumes that are about to move do.
        let entry =
            Action::Enter { volumes: volumes.to_vec(), to_leave: true, nonce: Hash::random() };
        deciding::order(leader, signer, &entry)
            .with_context(|| format!("cannot enter the registered volumes of cell {name}"))?;
    }
    if it.view.volumes + count as u64 > it.view.volume_limit {
        say(format_args!(
            "warning: with the {count} volumes that have yet to boot, cell {name} is over its limit \
             on records"
        ));
    }
    Ok(())
}
