//! What other cells enforce, and a plan lacks.
//!
//! Old logs and an old mesh directory can both have missed an order that every cell took. Only the
//! operator can tell that from an order for one cell, or from a compromised cell's invention.

use crate::asking::recovery::Statuses;
use crate::asking::status::latest_review;
use crate::cell::Cell;
use crate::records::floor_notes::FloorHistory;
use crate::records::names::Names;
use crate::records::{floor_advice, floor_records};
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid};
use anyhow::Result;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::order::Action;

/// Fails for what `plan` lacks and the directory did not give. It passes over cells that do not answer.
pub(super) fn check(cell: &Cell, plan: &Charter) -> Result<()> {
    let mesh = MeshDir::open(cell.mesh_path())?;
    let others = mesh.cells().into_iter().filter(|other| other.name != cell.name);
    let ask = |other: Cell| {
        let charter = other.charter().ok()?;
        // A cell that has closed too must not hold this one up.
        Statuses::ask_even_if_slow(&other).linked_to_a_majority().first()?;
        let review = latest_review(&other, &charter)?;
        Some((FloorLevels::from(&review.view).for_a_move(), other))
    };
    let mut lacking = Vec::new();
    for (enforced, other) in in_parallel(others, ask).into_iter().flatten() {
        let orders = plan.floors().orders_to_reach(&enforced).into_iter();
        let orders = orders.filter(|order| !was_meant_for(&other, cell, order));
        lacking.extend(orders.map(|order| (other.clone(), order)));
    }
    if lacking.is_empty() {
        return Ok(());
    }
    let names = Names::read(&mesh)?;
    let lines = String::from_iter(lacking.iter().map(|(other, order)| {
        format!("\n  cell {}: `{}`", other.name, floor_advice::command(order, cell, &names))
    }));
    Err(invalid!(
        "other cells enforce orders that the logs of cell {} lack, and that this directory has no \
         note of giving, so its successor could serve what they shut out. Merge in the directory \
         that gave them, with `tallyguard config merge --trust`. Or give them now, which leaves \
         them pending for the plan. If they were never meant for this cell, add \
         --other-cells-differ:{lines}",
        cell.name
    ))
}

/// Only a directory that gave an order knows whom it was for. A recovery or a founding also puts on
/// file what it has merely learned, so that alone shows nothing.
fn was_meant_for(other: &Cell, planned: &Cell, order: &Action) -> bool {
    let on_file = floor_records::recorded(other).ok().flatten().unwrap_or_default();
    FloorLevels::of(order).is_some_and(|floor| on_file.cover(&floor))
        && FloorHistory::read(&[other.mesh_path()], order)
            .is_ok_and(|history| history.was_given_to_any_but(&planned.name))
}
