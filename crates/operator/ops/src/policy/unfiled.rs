//! Floors and revocations that cells enforce, and that the folder `floors` for clients lacks.
//!
//! Another mesh directory gave them, or this one has lost them. A compromised cell could invent one,
//! so clients get it only once every cell has signed for it.

use crate::asking::latest::SLOW_LINK;
use crate::asking::leader::Leader;
use crate::asking::status::CellStatus;
use crate::cell::Cell;
use crate::records::names::Names;
use crate::records::{exported, floor_advice, floor_records};
use crate::{MeshDir, in_parallel};
use anyhow::Result;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::Action;
use tallyguard_protocol::status::CellView;

/// Adds those that every cell has, and warns of the rest.
pub fn catch_up(mesh: &MeshDir, statuses: &[CellStatus]) {
    let cells = Vec::from_iter(mesh.cells().into_iter().filter(Cell::is_founded));
    let view_of =
        |cell: &Cell| statuses.iter().find(|it| it.name == cell.name && it.open)?.view.as_ref();
    let shows_more =
        |cell| view_of(cell).is_some_and(|view| unfiled(cell, view).is_ok_and(|it| !it.is_empty()));
    if cells.iter().all(shows_more)
        && floor_records::is_owner_of(&mesh.path)
        && let Err(why) = add_common(mesh, &cells)
    {
        say(format_args!("warning: the floors for clients cannot be brought up to date: {why:#}"));
    }
    for cell in &cells {
        view_of(cell).inspect(|view| warn(cell, view));
    }
}

fn add_common(mesh: &MeshDir, cells: &[Cell]) -> Result<()> {
    let signed = |cell: &Cell| unfiled(cell, &Leader::of(cell.clone(), SLOW_LINK)?.review()?.view);
    let lists = in_parallel(cells, signed).into_iter().collect::<Result<Vec<_>>>()?;
    let each =
        Vec::from_iter(lists.iter().map(|orders| sum(orders.iter().filter_map(FloorLevels::of))));
    let floors = lists.iter().flatten().filter_map(FloorLevels::of);
    match sum(floors.filter(|floor| each.iter().all(|it| it.cover(floor)))) {
        common if common == FloorLevels::default() => Ok(()),
        common => floor_records::record_for_later_cells(&mesh.path, &common),
    }
}

fn sum(floors: impl Iterator<Item = FloorLevels>) -> FloorLevels {
    let mut sum = FloorLevels::default();
    floors.for_each(|floor| sum.raise_to(&floor));
    sum
}

/// Other checks report a directory that cannot be read.
pub(crate) fn warn(cell: &Cell, view: &CellView) {
    if let orders @ [first, ..] = &unfiled(cell, view).unwrap_or_default()[..]
        && let Ok(names) = MeshDir::open(cell.mesh_path()).and_then(|mesh| Names::read(&mesh))
    {
        say(format_args!(
            "warning: the folder `floors` for clients lacks {} of cell {}'s floors and revocations, \
             such as `{}`. `tallyguard status` adds those that every cell has. For any other, merge \
             in the directory that gave it, or give it again",
            orders.len(),
            cell.name,
            floor_advice::command(first, cell, &names)
        ));
    }
}

/// None for a machine's copy, from which clients get no floors.
fn unfiled(cell: &Cell, view: &CellView) -> Result<Vec<Action>> {
    if exported::check_is_whole(cell.mesh_path()).is_err() {
        return Ok(Vec::new());
    }
    let filed = floor_records::all_on_file(cell.mesh_path())?;
    Ok(filed.orders_to_reach(&FloorLevels::from(view).for_a_move()))
}
