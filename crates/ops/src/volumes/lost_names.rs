//! The names that may have been lost with a cell that was given up.
//!
//! Nothing shows which those are, since any register may be old. So every later name ends with a
//! mark of the cells that were gone when it was entered, and none of them can have had it.

use crate::invalid;
use anyhow::Result;
use std::collections::BTreeSet;
use tallyguard_protocol::ids::Hash;

const MARK: &str = ".after-loss-";

/// Fails unless `name` has the mark of the `gone` cells, or no mark if there are none.
pub(crate) fn check_was_not_lost(name: &str, gone: &BTreeSet<String>) -> Result<()> {
    let mark = format!("{MARK}{:.8}", Hash::of("tallyguard cells given up", gone));
    if gone.is_empty() && name.contains(MARK) {
        return Err(invalid!(
            "the volume {name:?} cannot be created: {MARK:?} is kept for the names that are \
             created once a cell has been given up"
        ));
    }
    if !gone.is_empty() && !name.ends_with(&mark) {
        return Err(invalid!(
            "the volume {name:?} has no record, but may have been lost with a cell that was given \
             up, so it cannot be created. A new volume's name must now end with {mark}"
        ));
    }
    Ok(())
}
