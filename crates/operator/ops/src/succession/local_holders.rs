//! The holders who signed a founding on this workstation, whom `cell install` enrols.
//!
//! Enrolling takes a holder's records and no secret, so one whose records are here has no step to take.

use crate::MeshDir;
use crate::cell::{Cell, RULES};
use crate::files::document::{Document, exists};
use crate::records::enrolment;
use crate::succession::holder::RootHolder;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::PublicKey;

const SIGNED_BY: &str = "signed-by-";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RecordsPlace {
    holder: PublicKey,
    records: String,
}

impl Document for RecordsPlace {
    const FORMAT: &'static str = "place of a holder's records";
}

/// Notes where `holder` keeps its records, if it has signed a founding in the cell's own directory.
pub(crate) fn note(holder: &RootHolder, charter: &Charter, proposal: &Path) -> Result<()> {
    let records = std::path::absolute(holder.path())?;
    match records.to_str() {
        Some(records)
            if charter.body.recovery.is_none() && exists(&proposal.with_file_name(RULES))? =>
        {
            let path = proposal.with_file_name(format!("{SIGNED_BY}{:.16}.json", holder.key()));
            RecordsPlace { holder: holder.key(), records: records.into() }.replace(&path)
        }
        _ => Ok(()),
    }
}

/// Records that cannot be read, or that do not know the cell, are not taken for the holder's own.
fn find(cell: &Cell) -> Result<Vec<RootHolder>> {
    let (lineage, mut found) = (cell.rules()?.lineage(), Vec::new());
    for path in cell.documents(SIGNED_BY)? {
        let RecordsPlace { holder, records } = RecordsPlace::load(&path)?;
        let holder = RootHolder::at(holder, records.into());
        found.extend(holder.records().is_ok_and(|it| it.get(lineage).is_some()).then_some(holder));
    }
    Ok(found)
}

/// Refuses a `founding` with which too few holders could enrol.
pub(crate) fn check(mesh: &MeshDir, cell: &Cell, founding: &Charter) -> Result<()> {
    let spare = cell.authority.roots.len() - cell.authority.quorum();
    let answers =
        find(cell)?.into_iter().map(|it| it.check_founding(mesh, cell, &it.records()?, founding));
    answers.filter(Result::is_err).nth(spare).unwrap_or(Ok(()))
}

/// Enrols them with the cell, which serves. One that fails can still enrol by itself.
pub(crate) fn enrol(mesh: &MeshDir, cell: &Cell, timeout: Duration) -> Result<()> {
    for holder in find(cell)? {
        if let Err(why) = holder.start_record(mesh, cell, timeout) {
            say(format_args!("warning: holder {:.16} was not enrolled: {why:#}", holder.key()));
        }
    }
    if enrolment::lacking(&mesh.path, cell)? == 0 {
        for path in cell.documents(SIGNED_BY)? {
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
        }
    }
    Ok(())
}
