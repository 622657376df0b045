//! Cells that a release before 0.4 founded beside others.
//!
//! Such a cell creates any name that is signed for it, even one that another cell has or had, until
//! 0.4's `cell install` has told it not to. That step trusts the register of the directory that it
//! runs in, so these tools never take it unasked, and sign nothing until it has been taken.

use crate::asking::gaps;
use crate::cell::Cell;
use crate::files::document::{exists, put_in_place};
use crate::records::enrolment::HoldersWord;
use crate::records::mesh_dir::has_throwaway_keys;
use crate::records::tags;
use crate::{MeshDir, invalid, unavailable};
use anyhow::Result;
use std::path::PathBuf;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Fails unless each such cell is known to create only the volumes that are entered in it.
pub(crate) fn check_take_entered_only(mesh: &MeshDir, timeout: Duration) -> Result<()> {
    for cell in in_doubt(mesh)? {
        match gaps::review_unless_down(&cell, timeout)? {
            Some(review) if review.view.awaits_entries() => {
                put_in_place(&seen_path(&cell), &[], false)?
            }
            Some(_) => {
                return Err(invalid!(
                    "cell {0} could create a name that another cell has; run release 0.4's \
                     `tallyguard cell install --cell {0}` first, in the newest mesh directory, \
                     while every cell serves",
                    cell.name
                ));
            }
            None => {
                return Err(unavailable!(
                    "cell {} does not answer, so nothing shows that release 0.4's `cell install` \
                     has run; try again once it serves, or copy {:?} from a directory that has it",
                    cell.name,
                    seen_path(&cell)
                ));
            }
        }
    }
    Ok(())
}

/// The same before an upgrade. It passes while any cell is down, since a recovery needs a node's
/// manifest, and `cell install` needs every cell.
pub fn check_before_upgrading(mesh: &MeshDir) -> Result<()> {
    if in_doubt(mesh)?.is_empty() {
        return Ok(());
    }
    for cell in mesh.founded_cells(None)? {
        if gaps::review_unless_down(&cell, TIMEOUT)?.is_none() {
            return Ok(());
        }
    }
    check_take_entered_only(mesh, TIMEOUT)
}

fn in_doubt(mesh: &MeshDir) -> Result<Vec<Cell>> {
    let founded = Vec::from_iter(mesh.cells().into_iter().filter(Cell::is_founded));
    let mut doubted = Vec::new();
    for cell in founded.iter().filter(|_| !has_throwaway_keys(&mesh.path)) {
        if tags::has_had_one(cell)? || HoldersWord::was_needed(cell)? || exists(&seen_path(cell))? {
            continue;
        }
        let mut has_had_a_peer = gaps::has_lost_a_cell(mesh)?;
        for other in founded.iter().filter(|other| other.name != cell.name) {
            has_had_a_peer |= !was_added_since_0_4(other)?;
        }
        doubted.extend((has_had_a_peer && !was_added_since_0_4(cell)?).then(|| cell.clone()));
    }
    Ok(doubted)
}

/// Release 0.4 left that file in the directory of each cell but the first.
fn was_added_since_0_4(cell: &Cell) -> Result<bool> {
    let charter = cell.charter()?;
    Ok((charter.body.recovery.is_none() && charter.floors().awaits_entries())
        || exists(&cell.dir.join("elders.json"))?)
}

/// An empty file, which lets the directory sign with no network from then on.
fn seen_path(cell: &Cell) -> PathBuf {
    cell.dir.join("entered-only")
}
