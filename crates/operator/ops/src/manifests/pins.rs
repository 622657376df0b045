//! The identities that a command's manifests pin. It asks only those cells whether they are the latest.

use super::new_names::Birthplaces;
use super::{Hints, Release};
use crate::MeshDir;
use crate::asking::latest;
use crate::records::register::{Home, Register};
use crate::records::{enrolment, main_key};
use crate::waiting::in_parallel;
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_daemon::logging::say;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::{CellRef, Origin};
use tallyguard_protocol::ids::Lineage;

pub(super) struct Pins<'a> {
    mesh: &'a MeshDir,
    signer: &'a Signer,
    release: &'a Release,
    hints: Hints<'a>,
    checked: BTreeMap<Lineage, CellRef>,
}

impl<'a> Pins<'a> {
    pub fn new(
        mesh: &'a MeshDir,
        signer: &'a Signer,
        release: &'a Release,
        hints: Hints<'a>,
    ) -> Result<Self> {
        latest::check_are_current(mesh, hints.vouched)?;
        Ok(Self { mesh, signer, release, hints, checked: BTreeMap::new() })
    }

    /// Checks the cells that keep `volumes`, or are to. Call it before anything is changed.
    pub fn check_are_latest(
        &mut self,
        register: &mut Register,
        volumes: &[String],
        birthplaces: &Birthplaces,
    ) -> Result<()> {
        let Release { program, security_version, .. } = self.release;
        let is_a_fix = register.releases().any(|it| it.0 == program && it.1 < *security_version);
        let mut cells = BTreeMap::from_iter(birthplaces.cells().map(|cell| (cell, is_a_fix)));
        for volume in volumes {
            let Some(entry) = register.get(volume)? else { continue };
            // The fix may have been signed so far only for other cells' volumes.
            let is_behind = self.mesh.config.cells.len() > 1
                && entry.program.as_ref() == Some(program)
                && entry.security_version < *security_version;
            *cells.entry(entry.home.kept_by).or_insert(is_a_fix) |= is_behind;
        }
        let check = |(cell, is_a_fix)| anyhow::Ok((cell, self.check(cell, is_a_fix)?));
        self.checked = in_parallel(cells, check).into_iter().collect::<Result<_>>()?;
        Ok(())
    }

    fn check(&self, lineage: Lineage, is_a_fix: bool) -> Result<CellRef> {
        let cell = self.mesh.cell_on(lineage.route())?;
        let reference = cell.charter()?.reference();
        if let Some(key) = self.hints.signing_key
            && let Some(doubt) =
                latest::check_before_pinning(&cell, key, is_a_fix, self.hints.vouched)?
        {
            say(format_args!("note: {doubt}"));
        }
        enrolment::check(&self.mesh.path, &cell)?;
        main_key::check_covers(&cell, self.signer).map(|()| reference)
    }

    /// The birthplace and the identity to name for each of `homes`.
    pub fn of(&self, homes: &[Home]) -> Result<BTreeMap<Home, (Origin, CellRef)>> {
        let pin = |&home: &Home| {
            // Another command may have moved a volume meanwhile.
            let checked = self.checked.get(&home.kept_by).copied();
            let cell = checked.map_or_else(|| self.check(home.kept_by, true), Ok)?;
            Ok((home, (self.mesh.birthplace(home.born_in)?, cell)))
        };
        BTreeSet::from_iter(homes).into_iter().map(pin).collect()
    }
}
