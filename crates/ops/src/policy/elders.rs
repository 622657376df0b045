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
use crate::waiting::in_parallel;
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
    /// They were founded at once or by an earlier release, or a merge has left the file out.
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
                (_, Some(true)) => Seniority::OwesNothing,
                _ => Seniority::Unknown(cell),
            });
        }
    }
    Ok(Seniority::OwesNothing)
}

/// Refuses a move to a cell that a revocation has missed, or could miss. Each comes with its signed view.
pub(crate) fn check_move(
    mesh: &MeshDir,
    (from, here): (&Cell, &CellView),
    (to, there): (&Cell, &CellView),
    timeout: Duration,
) -> Result<()> {
    check_has_common_revocations(mesh, to, there)?;
    // Cells of `dev` keep no records of each other.
    if has_throwaway_keys(&mesh.path) {
        return Ok(());
    }
    check_knows(from, here, to)?;
    // Any cell may be the last one left. Later moves do not ask, so that none waits for a third cell.
    if there.volumes > 0 {
        return Ok(());
    }
    let mut others = mesh.founded_cells(None)?;
    others.retain(|it| it.name != from.name && it.name != to.name);
    let check = |other: &Cell| {
        let review = Leader::of(other.clone(), timeout)?.review().with_context(|| {
            format!(
                "cell {} must show that it knows of cell {}, before that gets its first volume",
                other.name, to.name
            )
        })?;
        check_knows(other, &review.view, to)
    };
    in_parallel(&others, check).into_iter().collect()
}

fn check_knows(cell: &Cell, view: &CellView, to: &Cell) -> Result<()> {
    let new = to.rules()?.lineage();
    if !gaps::siblings_in(view).any(|it| it == new) {
        return Err(invalid!(
            "cell {} has no record of cell {1}, so a revocation could miss that, and nothing was \
             moved; run `tallyguard cell install --cell {1}` with the main signing key",
            cell.name,
            to.name
        ));
    }
    Ok(())
}

/// Fails if a `cell` that is to get volumes lacks a revocation that was meant for every cell. The
/// elder that would have passed it on may be lost.
pub(crate) fn check_has_common_revocations(
    mesh: &MeshDir,
    cell: &Cell,
    view: &CellView,
) -> Result<()> {
    let common = floor_records::for_every_cell(&mesh.path)?;
    let lacking = FloorLevels::from(view).orders_to_reach(&common);
    if lacking.is_empty() {
        return Ok(());
    }
    let names = Names::read(mesh)?;
    let commands = Vec::from_iter(lacking.iter().map(|it| floor_advice::command(it, cell, &names)));
    Err(invalid!(
        "cell {} LACKS revocations that were meant for every cell, so it gets no volume. If one \
         was a mistake, `tallyguard status` says what to delete. Otherwise first run:\n  {}",
        cell.name,
        commands.join("\n  ")
    ))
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
