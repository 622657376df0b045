//! What other cells enforce, and a plan lacks.
//!
//! Old logs and an old mesh directory can both have missed an order that every cell took. Only the
//! operator can tell that from an order for one cell, or from a compromised cell's invention.

use crate::asking::recovery::Statuses;
use crate::asking::status::signed_review;
use crate::cell::Cell;
use crate::records::names::Names;
use crate::records::{floor_advice, floor_records};
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid};
use anyhow::Result;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;

/// Fails for what neither `plan` nor the directory has heard of. It passes over cells that do not answer.
pub(super) fn check(cell: &Cell, plan: &Charter) -> Result<()> {
    let mesh = MeshDir::open(cell.mesh_path())?;
    let others = mesh.cells().into_iter().filter(|other| other.name != cell.name);
    let ask = |other: Cell| {
        let id = other.charter().ok()?.id();
        // A cell that has closed too must not hold this one up.
        Statuses::ask_even_if_slow(&other).linked_to_a_majority().first()?;
        let review = signed_review(&other, id)?;
        Some((FloorLevels::from(&review.view).for_a_move(), other))
    };
    let mut lacking = Vec::new();
    for (enforced, other) in in_parallel(others, ask).into_iter().flatten() {
        // What the directory gave only to that cell was meant for it alone.
        let mut known = floor_records::recorded(&other).ok().flatten().unwrap_or_default();
        known.raise_to(&plan.floors());
        lacking.extend(known.orders_to_reach(&enforced).into_iter().map(|it| (other.clone(), it)));
    }
    if lacking.is_empty() {
        return Ok(());
    }
    let names = Names::read(&mesh)?;
    let lines = String::from_iter(lacking.iter().map(|(other, order)| {
        format!("\n  cell {}: `{}`", other.name, floor_advice::command(order, cell, &names))
    }));
    Err(invalid!(
        "other cells enforce orders that this directory and the logs of cell {} lack, so its \
         successor could serve what they shut out. Merge in the directory that gave them, with \
         `tallyguard config merge --trust`. Or give them now, which leaves them pending for the \
         plan. If they were never meant for this cell, add --other-cells-differ:{lines}",
        cell.name
    ))
}
