//! Which pending floors a withdrawal has put in question.
//!
//! A withdrawal names no order, so it does not show whether a floor was a mistake. It removes none.
//! A recovery or a founding stops at such a floor, until the operator gives it again or deletes it.

use crate::MeshDir;
use crate::cell::Cell;
use crate::files::config::{CellConfig, Name};
use crate::records::floor_notes::{self, FloorEvent, FloorHistory};
use crate::records::mesh_dir::cells_on_file;
use crate::records::{floor_advice, floor_records};
use anyhow::{Result, bail};
use std::collections::BTreeSet;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::order::{Action, Order};
use tallyguard_protocol::signed::Statement;

/// Before a `withdrawal` is sent, puts in question each floor that `cell` owes and has not `enforced`.
pub(crate) fn put_in_question(
    cell: &Cell,
    withdrawal: &Order,
    enforced: &FloorLevels,
) -> Result<()> {
    for action in floor_records::each_owed_by(cell)? {
        if FloorLevels::of(&action).is_some_and(|floor| !enforced.cover(&floor)) {
            floor_notes::add(cell, &action, FloorEvent::Withdrawn(withdrawal.clone()), true)?;
            say(format_args!(
                "cell {} does not shut out {}. That is still pending in this directory, and `order \
                 reconcile` would give it again. No recovery goes ahead until you choose. {}",
                cell.name,
                floor_advice::shut_out_by(&action),
                choice([cell], &action)?
            ));
        }
    }
    Ok(())
}

/// For a `withdrawal` from another directory, which has used the number of an order that was `sent` here.
pub(crate) fn note_if_last_request(cell: &Cell, sent: &Order, withdrawal: Order) -> Result<()> {
    if FloorLevels::of(&sent.action).is_some()
        && let history = FloorHistory::read(&[cell.mesh_path()], &sent.action)?
        && history.requests(&cell.name).iter().all(|(_, it)| **it == FloorEvent::Sent(sent.clone()))
    {
        floor_notes::add(cell, &sent.action, FloorEvent::Withdrawn(withdrawal), true)?;
    }
    Ok(())
}

/// Fails if one of `floors`, which `plan` would raise with no log's word for them, is in question.
pub(crate) fn check_plan(cell: &Cell, plan: &Charter, floors: &[Action]) -> Result<()> {
    let cells = cells_on_file(cell.mesh_path(), &cell.authority)?;
    for floor in floors {
        let history = FloorHistory::read(&[cell.mesh_path()], floor)?;
        check_history(&history, &cells, Some(cell), floor)?;
        let requests = history.requests(&cell.name);
        if !requests.is_empty()
            && requests.iter().all(|(_, it)| is_void_in_logs(plan, it))
            && !files_of([cell], floor)?.is_empty()
        {
            return refuse([cell], &cell.name, floor);
        }
    }
    Ok(())
}

/// Fails if `floor` is in question for the cell that it is `wanted_by`, or else for a new one.
pub(crate) fn check(mesh: &MeshDir, wanted_by: Option<&Cell>, floor: &Action) -> Result<()> {
    let cells = cells_on_file(&mesh.path, &mesh.authority)?;
    check_history(&FloorHistory::read(&[&mesh.path], floor)?, &cells, wanted_by, floor)
}

/// The same, among all the `cells` of some directory, given-up ones too.
pub(crate) fn check_history(
    history: &FloorHistory,
    cells: &[Cell],
    wanted_by: Option<&Cell>,
    floor: &Action,
) -> Result<()> {
    let sources = wanted_by.map_or(cells, std::slice::from_ref);
    let Some(any) = sources.first() else { return Ok(()) };
    for name in history.withdrawn_in(wanted_by.map(|it| &it.name)) {
        // Its folder may be gone.
        let config = CellConfig { name: name.clone(), seats: Vec::new() };
        let cell = &Cell::new(any.mesh_path(), &any.authority, &config);
        let files = files_of(sources, floor)?;
        // A floor may be each cell's own matter, but a machine is stolen for all or for none.
        let is_same_matter = match floor {
            Action::RevokeMachine(_) => !files.is_empty(),
            _ => !files.is_disjoint(&files_of([cell], floor)?),
        };
        if is_same_matter {
            return refuse(sources, &cell.name, floor);
        }
    }
    Ok(())
}

/// For a withdrawal from another directory. An order that another has merely overtaken is still wanted.
fn is_void_in_logs(plan: &Charter, request: &FloorEvent) -> bool {
    let (Some(recovery), FloorEvent::Sent(order) | FloorEvent::Submitted(order, _)) =
        (&plan.body.recovery, request)
    else {
        return false;
    };
    recovery.detail.as_ref().and_then(|it| it.last_order).is_some_and(|last| {
        order.cell == recovery.from
            && order.sequence <= last.sequence
            && order.hash() != last.hash
            && (Order { action: Action::Skip, ..*order }.hash() == last.hash
                || matches!(request, FloorEvent::Submitted(..)))
    })
}

fn refuse<'a>(
    cells: impl IntoIterator<Item = &'a Cell>,
    withdrawn_in: &Name,
    floor: &Action,
) -> Result<()> {
    bail!(
        "this would shut out {} for ever, though that order to cell {withdrawn_in} is withdrawn or \
         void. {}. Then run this again",
        floor_advice::shut_out_by(floor),
        choice(cells, floor)?
    )
}

fn choice<'a>(cells: impl IntoIterator<Item = &'a Cell>, floor: &Action) -> Result<String> {
    let files = Vec::from_iter(files_of(cells, floor)?);
    Ok(format!(
        "If you still want it, give a new order to each cell that is to have it, even while that is down. If not, delete {files:?}, \
         and run `tallyguard status`, which updates the floors for clients"
    ))
}

fn files_of<'a>(
    cells: impl IntoIterator<Item = &'a Cell>,
    floor: &Action,
) -> Result<BTreeSet<std::path::PathBuf>> {
    let files = cells.into_iter().map(|cell| floor_records::files_that_ask_for(cell, floor));
    Ok(files.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}
