//! The cells that were there before a new one, whose floors and revocations it owes.
//!
//! Until an elder has the new cell on record, a revocation "in every cell" can succeed without it. So
//! an elder gets that record only once the new cell enforces all that the elder does.

use crate::cell::Cell;
use crate::document::Document;
use crate::leader::Leader;
use crate::{MeshDir, deciding, floor_records, floors, gaps};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::Lineage;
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

/// The founded cell of that `lineage`, if it came after `elder`.
pub(crate) fn younger(mesh: &MeshDir, elder: &Cell, lineage: Lineage) -> Result<Option<Cell>> {
    let elder = elder.rules()?.lineage();
    for cell in mesh.cells().into_iter().filter(Cell::is_founded) {
        if cell.rules()?.lineage() == lineage {
            let elders = Elders::load_if_there(&path(&cell))?;
            return Ok(elders.is_some_and(|it| it.0.contains(&elder)).then_some(cell));
        }
    }
    Ok(None)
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
