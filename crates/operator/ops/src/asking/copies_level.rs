//! Whether a cell can serve volumes with copies.

use crate::cell::Cell;
use crate::invalid;
use anyhow::Result;
use tallyguard_protocol::group::COPIES_FROM_LEVEL;
use tallyguard_protocol::status::CellView;

/// A node of release 0.6 can read neither a program's manifest with copies nor a store's.
pub(crate) fn check_serves_copies(cell: &Cell, view: &CellView) -> Result<()> {
    match view.level {
        COPIES_FROM_LEVEL.. => Ok(()),
        level => Err(invalid!(
            "cell {} is at level {level}, so it may have nodes of release 0.6, which cannot serve \
             a volume with copies; finish its upgrade first",
            cell.name
        )),
    }
}
