//! Cells that a release before 0.4 founded beside others.
//!
//! Such a cell creates any name that is signed for it, even one that another cell has or had, until
//! 0.4's `cell install` has told it not to. That step trusts the register of the directory that it
//! runs in, so these tools never take it unasked, and sign nothing until it has been taken.

use crate::asking::gaps;
use crate::cell::Cell;
use crate::files::document::{exists, put_in_place};
use crate::policy::elders::{self, Seniority};
use crate::records::enrolment::HoldersWord;
use crate::volumes::births;
use crate::{MeshDir, invalid, unavailable};
use anyhow::Result;
use std::path::PathBuf;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Fails unless each such cell is known to create only the volumes that are entered in it.
pub(crate) fn check_take_entered_only(mesh: &MeshDir, timeout: Duration) -> Result<()> {
    for cell in in_doubt(mesh)? {
        match gaps::review_unless_down(&cell, timeout)? {
            Some(review) if births::takes_entered_only(&review.view) => {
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
    if !births::need_entries(mesh)? {
        return Ok(Vec::new());
    }
    let (founded, mut doubted) = (gaps::founded_lineages(mesh)?, Vec::new());
    let has_lost_one =
        !gaps::former_birthplaces(mesh)?.is_empty() || !gaps::in_gone_files(mesh)?.is_empty();
    for cell in mesh.cells().into_iter().filter(Cell::is_founded) {
        if HoldersWord::was_needed(&cell)? || exists(&seen_path(&cell))? {
            continue;
        }
        let (own, mut has_had_a_peer) = (cell.rules()?.lineage(), has_lost_one);
        for &other in founded.iter().filter(|&&other| other != own) {
            has_had_a_peer |=
                matches!(elders::seniority(mesh, &cell, other)?, Seniority::Unknown(_));
        }
        doubted.extend(has_had_a_peer.then_some(cell));
    }
    Ok(doubted)
}

/// An empty file, which lets the directory sign with no network from then on.
fn seen_path(cell: &Cell) -> PathBuf {
    cell.dir.join("entered-only")
}
