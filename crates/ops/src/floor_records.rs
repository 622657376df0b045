//! The highest floors that each cell is known to have, as the mesh directory records them.

use crate::cell::Cell;
use crate::document::{Document, exists};
use anyhow::{Context, Result};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::MachineTag;

const RECORD: &str = "floors.json";

impl Document for FloorLevels {
    const FORMAT: &'static str = "floors";
}

/// Raises the floors that the mesh directory has on record for `cell`, and returns them.
pub(crate) fn record(cell: &Cell, floors: &FloorLevels) -> Result<FloorLevels> {
    let mut highest = recorded(cell)?.unwrap_or_default();
    highest.raise_to(floors);
    highest.replace(&record_path(cell)).map(|()| highest)
}

pub(crate) fn recorded(cell: &Cell) -> Result<Option<FloorLevels>> {
    let path = record_path(cell);
    let exists = path.try_exists().with_context(|| format!("cannot read {path:?}"))?;
    exists.then(|| FloorLevels::load(&path)).transpose()
}

/// The machines that the mesh directory at `mesh` has on record as revoked, in any cell.
pub fn revoked_on_record(mesh: &Path) -> Result<BTreeSet<MachineTag>> {
    let (cells, mut revoked) = (mesh.join("cells"), BTreeSet::new());
    if exists(&cells)? {
        for cell in cells.read_dir().with_context(|| format!("cannot list {cells:?}"))? {
            let path = cell?.path().join(RECORD);
            if path.is_file() {
                revoked.extend(FloorLevels::load(&path)?.revoked);
            }
        }
    }
    Ok(revoked)
}

fn record_path(cell: &Cell) -> PathBuf {
    cell.dir.join(RECORD)
}
