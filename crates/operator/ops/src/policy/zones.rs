//! A zone that is new to the mesh is ASCII. One that an earlier release took can get more seats.

use crate::MeshDir;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::spelling;
use anyhow::Result;
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_protocol::cell::Seat;

/// For the `zone` of a seat that `cell` is about to be given.
pub fn check(mesh: &MeshDir, cell: &Cell, zone: &str, timeout: Duration) -> Result<()> {
    match check_spelling(zone) {
        Err(why) if !is_in_use(mesh, cell, zone, timeout)? => Err(why),
        _ => Ok(()),
    }
}

/// For the `seats` of a successor. A closed cell cannot be asked, so its charter and logs must show
/// which zones it `had`.
pub(crate) fn check_successor(cell: &Cell, seats: &[Seat], had: &BTreeSet<String>) -> Result<()> {
    for Seat { zone, .. } in seats.iter().filter(|seat| !had.contains(&seat.zone)) {
        if let Err(why) = check_spelling(zone)
            && !is_another_cells(&MeshDir::open(cell.mesh_path())?, cell, zone)
        {
            return Err(why);
        }
    }
    Ok(())
}

fn check_spelling(zone: &str) -> Result<()> {
    spelling::check_is_ascii("zone", zone, "spell it as the cell has it")
}

fn is_another_cells(mesh: &MeshDir, cell: &Cell, zone: &str) -> bool {
    let has_it = |it: &Cell| it.is_founded() && it.seats.iter().any(|seat| seat.zone == zone);
    mesh.cells().iter().any(|other| other.name != cell.name && has_it(other))
}

/// The config has the new seat already, so it does not speak for `cell`.
fn is_in_use(mesh: &MeshDir, cell: &Cell, zone: &str, timeout: Duration) -> Result<bool> {
    if is_another_cells(mesh, cell, zone) {
        return Ok(true);
    }
    if !cell.is_founded() {
        return Ok(false);
    }
    if cell.rules()?.seats.iter().any(|seat| seat.zone == zone) {
        return Ok(true);
    }
    let seats = Leader::of(cell.clone(), timeout)?.review()?.view.seats;
    Ok(seats.iter().any(|it| it.seat.zone == zone))
}
