//! The identity of each cell that a signing key last activated or saw serving, kept beside the key.
//!
//! It stands in for a cell that cannot be asked, and shows that a mesh directory lacks a cell or has
//! the wrong founding of one. No recovery rests on it.

use crate::files::document::{Document, create_dir, exists, list, list_documents, parent};
use crate::invalid;
use anyhow::Result;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::founding::{Charter, MAX_PREDECESSORS};
use tallyguard_protocol::ids::Lineage;

const DIR: &str = "identities";
const RELEASED_DIR: &str = "succession";

/// Every lineage that the key remembers.
pub(crate) fn lineages(signing_key: &Path) -> Result<BTreeSet<Lineage>> {
    let mut paths = list(&signing_key.with_added_extension(DIR))?;
    paths.extend(list(&signing_key.with_added_extension(RELEASED_DIR))?);
    Ok(paths.iter().filter_map(|path| path.file_stem()?.to_str()?.parse().ok()).collect())
}

/// What one signing key remembers of one lineage.
pub(crate) struct KeyMemory {
    file: PathBuf,
    /// Release 0.2 kept every identity that the key activated.
    released_dir: PathBuf,
}

impl KeyMemory {
    pub fn of(signing_key: &Path, charter: &Charter) -> Self {
        let lineage = charter.body.rules.lineage();
        Self {
            file: signing_key.with_added_extension(DIR).join(format!("{lineage}.json")),
            released_dir: signing_key.with_added_extension(RELEASED_DIR).join(lineage.to_string()),
        }
    }

    pub fn latest(&self) -> Result<Option<Activation>> {
        if exists(&self.file)? {
            return Activation::load(&self.file).map(Some);
        }
        let released = list_documents(&self.released_dir)?;
        let released: Result<Vec<_>> = released.iter().map(|it| Activation::load(it)).collect();
        Ok(released?.into_iter().max_by_key(|identity| identity.generation))
    }

    /// Refuses a charter that is not in one line with the identity that the key remembers.
    pub fn check_is_related(&self, charter: &Charter) -> Result<()> {
        let Some(known) = self.latest()? else { return Ok(()) };
        let (id, earlier) = (charter.id(), charter.predecessors());
        let is_too_old_to_list =
            earlier.len() == MAX_PREDECESSORS && known.generation < charter.generation();
        if known.cell == id
            || known.predecessors.contains(&id)
            || earlier.contains(&known.cell)
            || is_too_old_to_list
        {
            return Ok(());
        }
        Err(invalid!(
            "this signing key knows the cell as {:.16}, and {id:.16} was neither recovered from that \
             nor replaced by it, so each volume could have a second, empty life. Use the mesh \
             directory of the first. Only if no manifest was ever signed for that, delete {:?}",
            known.cell,
            if exists(&self.file)? { &self.file } else { &self.released_dir }
        ))
    }

    /// It never goes back to a predecessor, or on to another founding.
    pub fn remember(&self, charter: &Charter) -> Result<()> {
        if charter.body.recovery.is_none() {
            self.check_is_related(charter)?;
        }
        let is_known =
            |it: Activation| it.cell == charter.id() || it.predecessors.contains(&charter.id());
        if self.latest()?.is_some_and(is_known) {
            return Ok(());
        }
        create_dir(parent(&self.file))?;
        Activation::of(charter).replace(&self.file)
    }
}
