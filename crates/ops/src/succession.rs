//! The record of which identity succeeded which, so that no two successors of one are activated.
//!
//! It is kept in the mesh directory, and again beside the signing key, because two copies of the
//! directory know nothing of each other. Each entry is a file named after the predecessor, and a
//! file is never replaced, so of two commands that race only one gets the entry.

use crate::cell::Cell;
use crate::document::{Document, create_dir, list_documents};
use crate::invalid;
use anyhow::Result;
use std::path::{Path, PathBuf};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::founding::Charter;

impl Document for Activation {
    const FORMAT: &'static str = "succession";
}

/// One copy of the record, for one lineage.
pub(crate) struct Succession {
    dir: PathBuf,
}

impl Succession {
    pub fn of_cell(cell: &Cell) -> Self {
        Self { dir: cell.dir.join("succession") }
    }

    pub fn beside_key(signing_key: &Path, charter: &Charter) -> Self {
        let lineage = charter.certificate.unverified().lineage;
        Self { dir: signing_key.with_added_extension("succession").join(lineage.to_string()) }
    }

    /// Finds out early if the record cannot be written.
    pub fn prepare(&self) -> Result<()> {
        create_dir(&self.dir)
    }

    pub fn entries(&self) -> Result<Vec<Activation>> {
        list_documents(&self.dir)?.iter().map(|path| Activation::load(path)).collect()
    }

    /// Refuses an identity that the operator has replaced, or has passed over for another.
    pub fn check(&self, charter: &Charter) -> Result<()> {
        let identity = Activation::of(charter);
        let rivals = self.entries()?.into_iter().filter(|chosen| chosen.rules_out(&identity));
        let Some(latest) = rivals.max_by_key(|chosen| chosen.generation) else { return Ok(()) };
        Err(invalid!(
            "identity {:.16} is not the cell's latest: {:?} shows that {:.16}, of generation {}, was \
             activated, and going back on that would lose what it acked. Use the mesh directory \
             whose charter.json is that identity",
            identity.cell,
            self.dir,
            latest.cell,
            latest.generation,
        ))
    }

    pub fn has(&self, charter: &Charter) -> Result<bool> {
        Ok(self.entries()?.contains(&Activation::of(charter)))
    }

    /// Records `charter` as the one successor of its predecessor, for good.
    pub fn record(&self, charter: &Charter) -> Result<()> {
        let identity = Activation::of(charter);
        let name = identity.succeeds().map_or("genesis".into(), |old| format!("after-{old}"));
        self.check(charter)?;
        self.prepare()?;
        match identity.create(&self.dir.join(format!("{name}.json"))) {
            Err(error) if !self.has(charter)? => self.check(charter).and(Err(error)),
            _ => Ok(()),
        }
    }
}
