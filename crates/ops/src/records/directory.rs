//! The files of one cell that the rules of succession read and write.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, list_documents};
use crate::records::floor_records;
use crate::records::receipts::Receipts;
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_succession::{
    CellDirectory, ConfirmationRequest, DirectoryChange, HolderRecord, Proposal,
};

const REFUSAL: &str = "refusal-";

impl Document for Proposal {
    const FORMAT: &'static str = "proposal";
    const VERSION: u32 = 3;

    fn version(&self) -> u32 {
        match self.charter.body.safeguards {
            None => 1,
            Some(_) if self.reports.is_empty() => 2,
            Some(_) => 3,
        }
    }
}

impl Document for ConfirmationRequest {
    const FORMAT: &'static str = "confirmation";
}

impl Document for HolderRecord {
    const FORMAT: &'static str = "refusing holder's record";
}

impl Document for Activation {
    const FORMAT: &'static str = "succession";
}

/// Where a holder that refuses a document leaves its record, in that document's directory.
pub(crate) fn refusal_name(holder: PublicKey) -> String {
    format!("{REFUSAL}{holder:.16}.json")
}

pub(crate) fn is_refusal(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(REFUSAL))
}

pub fn read(cell: &Cell) -> Result<CellDirectory> {
    Ok(CellDirectory { proposal: load_if_there(&cell.proposal_path())?, ..read_records(cell)? })
}

/// Like [`read`], but a damaged proposal is passed over, since it is about to be replaced.
pub fn read_for_drafting(cell: &Cell) -> Result<CellDirectory> {
    Ok(CellDirectory {
        proposal: Proposal::load(&cell.proposal_path()).ok(),
        ..read_records(cell)?
    })
}

/// Only the current identity and the chosen ones.
pub(crate) fn read_identities(cell: &Cell) -> Result<CellDirectory> {
    let rules = cell.rules()?;
    Ok(CellDirectory {
        current: cell.is_founded().then(|| cell.verified_charter()).transpose()?,
        chosen: load_all(list_documents(&chosen_dir(cell))?)?,
        ..CellDirectory::new(rules)
    })
}

fn read_records(cell: &Cell) -> Result<CellDirectory> {
    let (identities, receipts) = (read_identities(cell)?, Receipts::of(cell));
    let since = identities.current.as_ref().map_or(0, |current| current.generation());
    let generations = cell.generations()?.into_iter().filter(|&generation| generation >= since);
    let sent = generations.map(|generation| cell.load_charter(&cell.generation_path(generation)));
    let (sent, mut activated) = (sent.collect::<Result<Vec<_>>>()?, Vec::new());
    for charter in identities.current.iter().chain(&sent) {
        activated.extend(receipts.has_activation(charter)?.then(|| charter.id()));
    }
    Ok(CellDirectory {
        sent,
        activated,
        last_order: receipts.last_order()?,
        floors: floor_records::owed_by(cell)?,
        refusals: load_all(cell.documents(REFUSAL)?)?,
        confirmation: load_if_there(&cell.confirmation_path())?,
        ..identities
    })
}

pub fn write(cell: &Cell, change: DirectoryChange) -> Result<()> {
    match change {
        DirectoryChange::Sent(charter) => {
            charter.replace(&cell.generation_path(charter.generation()))
        }
        DirectoryChange::Confirmation(request) => request.replace(&cell.confirmation_path()),
        DirectoryChange::Current(charter) => charter.replace(&cell.charter_path()),
        DirectoryChange::Chosen(charter) => {
            // No other identity has this name, so a merge of two directories keeps both entries.
            let path = chosen_dir(cell).join(format!("{}.json", charter.id()));
            create_dir(&chosen_dir(cell))?;
            Activation::of(charter).replace(&path)
        }
        DirectoryChange::Floors(floors) => floor_records::record_enforced(cell, floors),
        DirectoryChange::Activated(charter, receipt) => {
            Receipts::of(cell).keep_activation(charter, receipt)
        }
        DirectoryChange::Finished => {
            let spent = [cell.proposal_path(), cell.confirmation_path(), objection_path(cell)];
            for path in
                spent.into_iter().chain(cell.documents(REFUSAL)?).chain(cell.documents(OUTDONE)?)
            {
                if exists(&path)? {
                    std::fs::remove_file(&path)
                        .with_context(|| format!("cannot remove {path:?}"))?;
                }
            }
            Ok(())
        }
    }
}

pub(crate) const OUTDONE: &str = "outdone-";

pub(crate) fn objection_path(cell: &Cell) -> PathBuf {
    cell.dir.join("objection.json")
}

fn chosen_dir(cell: &Cell) -> PathBuf {
    cell.dir.join("succession")
}

fn load_all<T: Document>(paths: Vec<PathBuf>) -> Result<Vec<T>> {
    paths.iter().map(|path| T::load(path)).collect()
}

fn load_if_there<T: Document>(path: &Path) -> Result<Option<T>> {
    exists(path)?.then(|| T::load(path)).transpose()
}
