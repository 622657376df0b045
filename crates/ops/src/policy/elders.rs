//! The cells that were there before a new one, whose floors and revocations it owes.
//!
//! Until an elder has the new cell on record, a revocation "in every cell" can succeed without it. So
//! an elder gets that record only once the new cell enforces all that the elder does.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::document::Document;
use crate::policy::{deciding, floors};
use crate::records::floor_advice;
use crate::records::floor_records;
use crate::records::mesh_dir::has_throwaway_keys;
use crate::records::names::Names;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::order::Action;
use tallyguard_protocol::status::CellView;

#[derive(Serialize, Deserialize)]
struct Elders(BTreeSet<Lineage>);

impl Document for Elders {
    const FORMAT: &'static str = "elder cells";
}

pub(crate) fn path(cell: &Cell) -> PathBuf {
    cell.dir.join("elders.json")
}

/// For a cell that has no charter yet: notes the other cells, and their floors.
pub(crate) fn note(mesh: &MeshDir, new: &Cell, timeout: Duration) -> Result<()> {
    floor_records::record(new, &floors::of_other_cells(mesh, new, timeout)?)?;
    let elders = gaps::founded_lineages(mesh)?;
    if elders.is_empty() { Ok(()) } else { Elders(elders).replace(&path(new)) }
}

/// How another cell stands to one that has no record of it yet.
pub(crate) enum Seniority {
    Younger(Cell),
    /// An earlier release founded them, or a merge has left the file out.
    Unknown(Cell),
    /// It came first, or has been given up.
    OwesNothing,
}

pub(crate) fn seniority(mesh: &MeshDir, to: &Cell, lineage: Lineage) -> Result<Seniority> {
    let lists = |cell: &Cell, elder| {
        anyhow::Ok(Elders::load_if_there(&path(cell))?.map(|it| it.0.contains(&elder)))
    };
    for cell in mesh.cells().into_iter().filter(Cell::is_founded) {
        if cell.rules()?.lineage() == lineage {
            return Ok(match (lists(&cell, to.rules()?.lineage())?, lists(to, lineage)?) {
                (Some(true), _) => Seniority::Younger(cell),
                (Some(false), _) | (None, Some(true)) => Seniority::OwesNothing,
                (None, _) => Seniority::Unknown(cell),
            });
        }
    }
    Ok(Seniority::OwesNothing)
}

/// Refuses a move from a cell whose signed view, `here`, shows that it has yet to be told of `to`.
pub(crate) fn check_move(mesh: &MeshDir, from: &Cell, here: &CellView, to: &Cell) -> Result<()> {
    let new = to.rules()?.lineage();
    // Cells of `dev` keep no such records.
    if !gaps::siblings_in(here).any(|it| it == new) && !has_throwaway_keys(&mesh.path) {
        return Err(invalid!(
            "cell {} has no record of cell {1}, so a revocation could miss that, and nothing was \
             moved; run `tallyguard cell install --cell {1}` with the main signing key",
            from.name,
            to.name
        ));
    }
    Ok(())
}

/// For an `other` cell that may be new: fails if it is empty, and lacks a revocation in `view`. That
/// is not passed on unasked, since it may have been meant for one cell.
pub(crate) fn check_has_revocations(
    mesh: &MeshDir,
    view: &CellView,
    other: &Cell,
    timeout: Duration,
) -> Result<()> {
    if view.revoked_machines.is_empty() {
        return Ok(());
    }
    let there = Leader::of(other.clone(), timeout)?.review()?.view;
    let lacking = view.revoked_machines.difference(&there.revoked_machines);
    let (names, lacking) = (Names::read(mesh)?, lacking.copied().map(Action::RevokeMachine));
    let commands = Vec::from_iter(lacking.map(|it| floor_advice::command(&it, other, &names)));
    if there.volumes > 0 || commands.is_empty() {
        return Ok(());
    }
    Err(invalid!(
        "cell {} may be new, and LACKS revocations that another cell has; first run:\n  {}",
        other.name,
        commands.join("\n  ")
    ))
}

/// Has `new` enforce what an elder's `view` shows.
pub(crate) fn pass_on_floors(
    view: &CellView,
    new: &Cell,
    signer: &Signer,
    timeout: Duration,
) -> Result<()> {
    let mut wanted = FloorLevels::from(view);
    if wanted == FloorLevels::default() {
        return Ok(());
    }
    let mut leader = Leader::of(new.clone(), timeout)?;
    let there = leader.review()?.view;
    // Volumes may have moved in from a third cell, and a floor would stop their programs unasked.
    if there.volumes > 0 {
        wanted = FloorLevels { revoked: wanted.revoked, ..FloorLevels::default() };
    }
    // Revocations come first, since a floor may have to wait for the cell's nodes.
    for floor in FloorLevels::from(&there).orders_to_reach(&wanted).iter().rev() {
        deciding::order(&mut leader, signer, floor).with_context(|| {
            format!("cell {} LACKS a floor or a revocation that it was to start with", new.name)
        })?;
    }
    Ok(())
}
