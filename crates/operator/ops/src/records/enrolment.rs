//! The root holders' word that a founding is the one in use, as a mesh directory keeps it.
//!
//! A signed founding can be installed at any later time, by a workstation that knows of no other. So
//! it gets no volume until a quorum has enrolled with it, and each holder enrols with only one. That
//! is a recovery's confirmation over again, except that the tools enforce it, and not the nodes.

use crate::cell::Cell;
use crate::files::document::Document;
use crate::records::receipts::Receipts;
use crate::records::register::Register;
use crate::{MeshDir, invalid};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use tallyguard_protocol::ids::{CellId, PublicKey};

const ENROLLED: &str = "enrolled-";

/// Releases up to 0.3 wrote none, and what they founded needs no word.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum HoldersWord {
    Needed,
    /// A trusted copy of the directory has this founding in use.
    Done(CellId),
}

impl Document for HoldersWord {
    const FORMAT: &'static str = "enrolment";
}

impl HoldersWord {
    pub fn keep(&self, cell: &Cell) -> Result<()> {
        self.replace(&Self::path(cell))
    }

    /// If so, release 0.4 or a later one founded the cell.
    pub fn was_needed(cell: &Cell) -> Result<bool> {
        Ok(matches!(Self::load_if_there(&Self::path(cell))?, Some(Self::Needed)))
    }

    fn path(cell: &Cell) -> PathBuf {
        cell.dir.join("enrolment.json")
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EnrolledHolder {
    pub holder: PublicKey,
    pub cell: CellId,
}

impl Document for EnrolledHolder {
    const FORMAT: &'static str = "enrolled holder";
}

impl EnrolledHolder {
    pub fn keep(&self, cell: &Cell) -> Result<()> {
        self.replace(&cell.dir.join(format!("{ENROLLED}{:.16}.json", self.holder)))
    }
}

/// The holders that are known here to have enrolled with the founding `id`.
pub(crate) fn holders(cell: &Cell, id: CellId) -> Result<BTreeSet<PublicKey>> {
    let mut holders = BTreeSet::new();
    for path in cell.documents(ENROLLED)? {
        let word = EnrolledHolder::load(&path)?;
        let counts = word.cell == id && cell.authority.roots.contains(&word.holder);
        holders.extend(counts.then_some(word.holder));
    }
    Ok(holders)
}

/// How many more holders must enrol before this founded cell, of the directory `mesh`, gets volumes.
pub fn lacking(mesh: &Path, cell: &Cell) -> Result<usize> {
    let charter = cell.verified_charter()?;
    let needs_none = charter.body.recovery.is_some()
        || match HoldersWord::load_if_there(&HoldersWord::path(cell))? {
            Some(HoldersWord::Needed) => false,
            Some(HoldersWord::Done(id)) => id == charter.id(),
            // A charter alone may have been copied from a directory that still waits.
            None => {
                let lineage = charter.certificate().lineage;
                Receipts::of(cell).has_activation(&charter)?
                    || cell.is_of_release_0_1()?
                    || Register::read(mesh)?.count(|it| it.home.kept_by == lineage)? > 0
            }
        };
    match needs_none {
        true => Ok(0),
        false => Ok(cell.authority.quorum().saturating_sub(holders(cell, charter.id())?.len())),
    }
}

/// Refuses a cell that may be a second founding of one in use.
pub(crate) fn check(mesh: &Path, cell: &Cell) -> Result<()> {
    match lacking(mesh, cell)? {
        0 => Ok(()),
        count => Err(invalid!("{}", describe_wait(cell, count))),
    }
}

/// The cell of that name, or else each that may get new volumes. It refuses if there is none.
pub(crate) fn cells_in_use(mesh: &MeshDir, name: Option<&str>) -> Result<Vec<Cell>> {
    let (founded, mut in_use) = (mesh.founded_cells(name)?, Vec::new());
    for cell in &founded {
        in_use.extend((lacking(&mesh.path, cell)? == 0).then(|| cell.clone()));
    }
    if in_use.is_empty() {
        founded.iter().try_for_each(|cell| check(&mesh.path, cell))?;
        return Ok(founded);
    }
    Ok(in_use)
}

pub fn describe_wait(cell: &Cell, lacking: usize) -> String {
    format!(
        "cell {0} gets no volume until {lacking} more of the root holders have run `tallyguard root \
         enrol --cell {0}`, which shows that they know of no other founding. If they did so in \
         another copy of the mesh directory, merge that in with `tallyguard config merge --trust`. \
         In a mesh of several cells, then run `tallyguard cell install --cell {0}` again",
        cell.name
    )
}
