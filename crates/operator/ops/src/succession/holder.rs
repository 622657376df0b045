//! The file in which the holder of a root key keeps its records.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::document::{Document, exists, format_of, parent};
use crate::files::keys::{HolderFile, RootKey, records_path};
use crate::records::directory;
use crate::records::enrolment::{self, EnrolledHolder};
use crate::records::mesh_dir::has_throwaway_keys;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_recovery_rules::{HolderRecords, Serving, SuccessionError};

pub struct RootHolder {
    key: PublicKey,
    path: PathBuf,
}

impl RootHolder {
    /// A write replaces the file, so it must go to where a link leads, or it would leave a copy.
    pub fn at(key: PublicKey, path: PathBuf) -> Self {
        Self { key, path: resolved(path) }
    }

    /// The holder of `key`, whose secret is in `file`. Its `records` are by default beside that.
    pub fn of_secret(key: PublicKey, file: &Path, records: Option<PathBuf>) -> Self {
        Self::at(key, records.unwrap_or_else(|| records_path(&resolved(file.into()))))
    }

    /// The holder of the root key in `file`, which may have only the public half.
    pub fn open(file: &Path, records: Option<PathBuf>) -> Result<Self> {
        if format_of(file)? != PublicKey::FORMAT {
            return Ok(Self::of_secret(RootKey::load(file)?.key().public(), file, records));
        }
        let mut secret = resolved(file.into());
        if secret.extension().is_some_and(|extension| extension == "pub") {
            secret.set_extension("");
        }
        Ok(Self::of_secret(PublicKey::load(file)?, &secret, records))
    }

    pub fn key(&self) -> PublicKey {
        self.key
    }

    pub(crate) fn path(&self) -> &Path {
        &self.path
    }

    pub fn records(&self) -> Result<HolderRecords> {
        if !exists(&self.path)? {
            return Ok(HolderRecords::default());
        }
        match HolderFile::load(&self.path)? {
            HolderFile { key, records } if key == self.key => Ok(records),
            _ => Err(invalid!(
                "{:?} holds the records of another key than {:.16}",
                self.path,
                self.key
            )),
        }
    }

    /// Runs `change` while no other command can, and returns once what it did is durable.
    pub(crate) fn change<T>(
        &self,
        change: impl FnOnce(&mut HolderRecords) -> Result<T>,
    ) -> Result<T> {
        let dir = parent(&self.path);
        let lock = File::open(dir).and_then(|dir| dir.lock().map(|()| dir));
        let _lock = lock.with_context(|| format!("cannot lock {dir:?}"))?;
        let mut records = self.records()?;
        let outcome = change(&mut records)?;
        // Even if nothing changed: an earlier command may have failed to sync what we have read.
        if records != HolderRecords::default() && records != HolderRecords::for_new_key() {
            HolderFile { key: self.key, records }.replace(&self.path)?;
        }
        Ok(outcome)
    }

    /// Starts or renews the record of `cell`, from its answer to a fresh challenge. If the cell
    /// waits for the holders' word, that is left in its directory.
    pub fn start_record(&self, mesh: &MeshDir, cell: &Cell, timeout: Duration) -> Result<Serving> {
        if !cell.authority.roots.contains(&self.key) {
            return Err(invalid!("key {:.16} is not one of this mesh's roots", self.key));
        }
        let charter = cell.verified_charter()?;
        let is_awaited = enrolment::lacking(&mesh.path, cell)? > 0;
        let serving = self.change(|records| {
            if is_awaited {
                self.check_founding(mesh, cell, records, &charter)?;
            }
            let answer = Leader::of(cell.clone(), timeout)?.challenge(&charter);
            let serving = answer.context("a record starts only from a cell that serves")?;
            records.start_record(&serving)?;
            Ok(serving)
        })?;
        // A machine's copy may be read-only, and only older than the quorum's word.
        if is_awaited
            && let Err(why) = (EnrolledHolder { holder: self.key, cell: charter.id() }).keep(cell)
        {
            say(format_args!("warning: this mesh directory cannot note the enrolment: {why:#}"));
        }
        Ok(serving)
    }

    /// Refuses a founding that may have a twin. If the cell was defined anew, the twin has another
    /// lineage, and only shows as a cell that the directory lacks.
    pub(crate) fn check_founding(
        &self,
        mesh: &MeshDir,
        cell: &Cell,
        records: &HolderRecords,
        founding: &Charter,
    ) -> Result<()> {
        let witness = format!("holder {:.16}", self.key);
        records.check_founding(founding).map_err(|why| {
            invalid!(
                "{witness} refuses: {why}. Its records are looked for in {:?}. Once installed, the \
                 founding can be signed in {:?}",
                self.path,
                cell.founding_path()
            )
        })?;
        let mut known = gaps::founded_lineages(mesh)?;
        known.insert(founding.body.rules.lineage());
        let cells = records.confirmed().map(|charter| &charter.body.rules);
        for other in cells.filter(|it| it.authority == mesh.authority).map(|it| it.lineage()) {
            if !known.contains(&other) && !exists(&gaps::gone_path(mesh, other))? {
                return Err(gaps::lacks_cell(mesh, &witness, other));
            }
        }
        Ok(())
    }

    /// Refuses a plan whose successor could create a name that another cell has.
    pub(crate) fn check_is_alone_or_restricted(
        &self,
        records: &HolderRecords,
        plan: &Charter,
    ) -> Result<()> {
        let is_of_dev = self.path.ancestors().nth(2).is_some_and(has_throwaway_keys);
        if plan.body.recovery.is_none() || plan.floors().awaits_entries() || is_of_dev {
            return Ok(());
        }
        let (own, mut cells) = (&plan.body.rules, records.confirmed().map(|it| &it.body.rules));
        match cells.find(|it| it.authority == own.authority && it.lineage() != own.lineage()) {
            Some(other) => Err(invalid!(
                "the plan takes its cell for the only one, and this holder knows of a cell with \
                 the lineage {0:.16}. Plan again with this release, after `tallyguard config merge` \
                 of any machine's copy that has that cell, or with its file gone-{0:.16}",
                other.lineage()
            )),
            None => Ok(()),
        }
    }

    /// Leaves the record of `cell` in its directory, as a refusal does. Returns what it confirmed.
    ///
    /// Honest hosts have deleted a replaced identity's logs, so there may be no plan to refuse.
    pub fn report(&self, cell: &Cell) -> Result<Option<Charter>> {
        let records = self.records()?;
        let record = records.get(cell.rules()?.lineage()).ok_or_else(|| {
            invalid!("{:?} has no record of cell {}; ask another holder", self.path, cell.name)
        })?;
        record.replace(&cell.dir.join(directory::refusal_name(self.key)))?;
        Ok(record.confirmed.clone())
    }

    /// Leaves the record that led to a refusal beside the `document`, for the next plan to use.
    pub(crate) fn report_refusal(
        &self,
        why: SuccessionError,
        charter: &Charter,
        document: &Path,
    ) -> anyhow::Error {
        let records = self.records().unwrap_or_default();
        let record = match (&why, records.get(charter.body.rules.lineage())) {
            (
                SuccessionError::GenerationUsed(_)
                | SuccessionError::SourceIsBehind { .. }
                | SuccessionError::NotLastPlan,
                Some(record),
            ) => record,
            _ => return invalid!("{why}. The holder's records are looked for in {:?}", self.path),
        };
        let name = directory::refusal_name(self.key);
        let path = document.with_file_name(&name);
        match record.replace(&path) {
            Ok(()) => invalid!(
                "{why}. The record is in {path:?}, which `tallyguard recover plan` reads if it is \
                 in the cell's directory"
            ),
            Err(error) => invalid!(
                "{why}. Save this record in the cell's directory as {name} ({error:#}):\n{}",
                *record.to_text()
            ),
        }
    }
}

fn resolved(path: PathBuf) -> PathBuf {
    path.canonicalize().unwrap_or(path)
}
