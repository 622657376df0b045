//! The mark of a machine's copy of the mesh directory.

use crate::files::document::exists;
use crate::invalid;
use anyhow::{Context, Result};
use std::path::Path;
use tallyguard_protocol::order::Action;

pub(crate) const EXPORTED: &str = "exported";

/// For a command that would take the copy's lack of volumes and floors for the mesh's.
pub fn check_is_whole(mesh: &Path) -> Result<()> {
    let mark = mesh.join(EXPORTED);
    match exists(&mark)? {
        true => Err(invalid!(
            "{mesh:?} is a machine's copy, which has no register and no floors; use the workstation's \
             mesh directory. If that is lost, with every backup, delete {mark:?}"
        )),
        false => Ok(()),
    }
}

/// A floor or revocation that was noted only in the copy would reach no recovery, new cell or verifier.
pub(crate) fn check_can_note(mesh: &Path, order: &Action) -> Result<()> {
    match order.raises_a_floor() {
        true => check_is_whole(mesh).context("the order was not sent"),
        false => Ok(()),
    }
}
