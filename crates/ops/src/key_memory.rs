//! The identity of each cell that a signing key last activated or saw serving, kept beside the key.
//!
//! It only stands in for a cell that cannot be asked when manifests are signed. No recovery rests on it.

use crate::document::{Document, create_dir, exists, list_documents, parent};
use anyhow::Result;
use std::path::{Path, PathBuf};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::founding::Charter;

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
            file: signing_key.with_added_extension("identities").join(format!("{lineage}.json")),
            released_dir: signing_key.with_added_extension("succession").join(lineage.to_string()),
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

    /// It never goes back to a predecessor.
    pub fn remember(&self, charter: &Charter) -> Result<()> {
        let is_known =
            |it: Activation| it.cell == charter.id() || it.predecessors.contains(&charter.id());
        if self.latest()?.is_some_and(is_known) {
            return Ok(());
        }
        create_dir(parent(&self.file))?;
        Activation::of(charter).replace(&self.file)
    }
}
