//! A zone that is new to the mesh is ASCII. One that an earlier release took can get more seats.

use crate::MeshDir;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::spelling;
use anyhow::Result;
use std::time::Duration;

/// For the `zone` of a seat that `cell` is about to be given.
pub fn check(mesh: &MeshDir, cell: &Cell, zone: &str, timeout: Duration) -> Result<()> {
    match spelling::check_is_ascii("zone", zone, "spell it as the cell has it") {
        Err(why) if !is_in_use(mesh, cell, zone, timeout)? => Err(why),
        _ => Ok(()),
    }
}

/// The config has the new seat already, so it does not speak for `cell`.
fn is_in_use(mesh: &MeshDir, cell: &Cell, zone: &str, timeout: Duration) -> Result<bool> {
    let has_it = |it: &Cell| it.is_founded() && it.seats.iter().any(|seat| seat.zone == zone);
    if mesh.cells().iter().any(|other| other.name != cell.name && has_it(other)) {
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
