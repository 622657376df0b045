//! The mark of a machine's copy of the mesh directory.

use crate::files::document::exists;
use crate::invalid;
use anyhow::Result;
use std::path::Path;

pub(crate) const EXPORTED: &str = "exported";

/// For a command that would take the copy's lack of volumes and floors for the mesh's.
pub(crate) fn check_is_whole(mesh: &Path) -> Result<()> {
    let mark = mesh.join(EXPORTED);
    match exists(&mark)? {
        true => Err(invalid!(
            "{mesh:?} is a machine's copy, which has no register and no floors; use the workstation's \
             mesh directory. If that is lost, with every backup, delete {mark:?}"
        )),
        false => Ok(()),
    }
}
