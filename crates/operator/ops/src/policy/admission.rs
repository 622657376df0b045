//! Which cells may get volumes.
//!
//! Until every other cell has a new one on record, a revocation "in every cell" can succeed without
//! it. A cell is tagged only after that, so its tag answers the question with no third cell.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::records::mesh_dir::has_throwaway_keys;
use crate::records::names::Names;
use crate::records::{floor_advice, floor_records};
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::time::Duration;
use tallyguard_protocol::newcomers::is_a_newcomer;
use tallyguard_protocol::order::{Action, OrderRefused};
use tallyguard_protocol::status::CellView;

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
    if there.volumes == 0 && !was_tagged(to, timeout)? {
        check_others_know(mesh, from, to, timeout)?;
    }
    // A cell below level 6 would not refuse it.
    if is_a_newcomer(to.rules()?.lineage(), |name| here.has_entry(name)) {
        return Err(anyhow::Error::from(OrderRefused::CellIsNew).context("nothing was moved"));
    }
    Ok(())
}

/// A mesh that is being upgraded has no tags, so this asks what a tag would have shown.
fn check_others_know(mesh: &MeshDir, from: &Cell, to: &Cell, timeout: Duration) -> Result<()> {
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

pub(crate) fn was_tagged(cell: &Cell, timeout: Duration) -> Result<bool> {
    let mut leader = Leader::of(cell.clone(), timeout)?;
    let review = leader.review()?;
    Ok(leader.naming(&review)?.was_tagged(&cell.authority))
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

/// Fails if a `cell` that is to get volumes lacks a revocation that was meant for every cell.
pub(crate) fn check_has_common_revocations(
    mesh: &MeshDir,
    cell: &Cell,
    view: &CellView,
) -> Result<()> {
    let lacking = &floor_records::for_every_cell(&mesh.path)?.revoked - &view.revoked_machines;
    if lacking.is_empty() {
        return Ok(());
    }
    let names = Names::read(mesh)?;
    let command = |machine| floor_advice::command(&Action::RevokeMachine(machine), cell, &names);
    Err(invalid!(
        "cell {} LACKS revocations that were meant for every cell, so it gets no volume. If one \
         was a mistake, `tallyguard status` says what to delete. Otherwise first run:\n  {}",
        cell.name,
        Vec::from_iter(lacking.into_iter().map(command)).join("\n  ")
    ))
}
