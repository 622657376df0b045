//! The files of one cell that the rules of succession read and write.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, list_documents};
use crate::records::floor_records;
use crate::records::receipts::Receipts;
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::ids::{CellId, PublicKey};
use tallyguard_recovery_rules::{
    CellDirectory, ConfirmationRequest, DirectoryChange, HolderRecord, Objection, Proposal,
};

const REFUSAL: &str = "refusal-";
const SENT_PLAN: &str = "sent-plan-";
const OBJECTION: &str = "objection-";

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

impl Document for Objection {
    const FORMAT: &'static str = "objection to a plan";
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
        sent_plans: load_all(cell.documents(SENT_PLAN)?)?,
        objections: objections(cell)?,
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
            keep_plan(cell, charter.id())?;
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
            let spent = [cell.proposal_path(), cell.confirmation_path()];
            for path in spent.into_iter().chain(cell.documents(REFUSAL)?).chain(evidence(cell)?) {
                if exists(&path)? {
                    std::fs::remove_file(&path)
                        .with_context(|| format!("cannot remove {path:?}"))?;
                }
            }
            Ok(())
        }
    }
}

/// The next draft replaces the proposal, and may have to be weighed against it.
fn keep_plan(cell: &Cell, id: CellId) -> Result<()> {
    let saved = Proposal::load_if_sound(&cell.proposal_path())?;
    let Some(mut plan) = saved.filter(|it| it.charter.id() == id && it.succeeds.is_some()) else {
        return Ok(());
    };
    plan.carried.clear();
    plan.replace(&cell.dir.join(format!("{SENT_PLAN}{id:.16}.json")))
}

pub(crate) fn objections(cell: &Cell) -> Result<Vec<Objection>> {
    load_all(cell.documents(OBJECTION)?)
}

pub(crate) fn keep_objections(cell: &Cell, objections: &[Objection]) -> Result<()> {
    let path =
        |it: &Objection| cell.dir.join(format!("{OBJECTION}{:.16}-{}.json", it.plan, it.seat));
    objections.iter().try_for_each(|it| it.replace(&path(it)))
}

/// The files of the sent plans and the objections. Each is one fact, so a merge takes their union.
pub(crate) fn evidence(cell: &Cell) -> Result<Vec<PathBuf>> {
    Ok([cell.documents(SENT_PLAN)?, cell.documents(OBJECTION)?].concat())
}

/// Fails if one of those is damaged.
pub(crate) fn check_evidence(cell: &Cell) -> Result<()> {
    load_all::<Proposal>(cell.documents(SENT_PLAN)?).and(objections(cell)).map(drop)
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
