//! Keeps a manifest with one copy from a volume that has had three, even if a recovery has lost that fact.
//!
//! Only the head says that a volume has a group, and a program with one copy asks no store. So its host does.

use super::hosts::StoreHosts;
use super::plan::{STORES, StorePlan};
use super::visit::StoreVisit;
use crate::cell::Cell;
use crate::files::document::Document;
use crate::records::register::Register;
use crate::{MeshDir, in_parallel, unavailable};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tallyguard_copies::{CopyStatus, Shortfall};
use tallyguard_protocol::group::{RecoveredHeadWord, vouching_pairs};
use tallyguard_protocol::ids::{Digest, VolumeId};

/// The first group that each volume with copies was signed for. An export has this in place of the register.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct FirstGroups(BTreeMap<VolumeId, u32>);

impl Document for FirstGroups {
    const FORMAT: &'static str = "list of volumes with copies";
}

impl FirstGroups {
    pub fn path(mesh: &Path) -> PathBuf {
        mesh.join(STORES).join("volumes.json")
    }

    pub fn read(mesh: &Path) -> Result<Self> {
        let mut groups = Self::load_if_there(&Self::path(mesh))?.unwrap_or_default();
        let registered = Register::read(mesh)?.with_copies()?;
        groups.0.extend(registered.iter().map(|it| (it.id(), it.copies.first_group)));
        Ok(groups)
    }
}

/// Whether a store's files show that the volume has been launched with copies.
pub(crate) fn shows_copies(status: &CopyStatus) -> bool {
    status.group.is_some() || status.lacks == Some(Shortfall::Frozen)
}

/// Whether the stores say that the volume has gone on without its one copy. They are asked only if it has been
/// signed with copies, and some cell has been recovered. It then fails unless every store of two zones answers.
pub fn has_been_left(mesh: &MeshDir, volume: VolumeId, timeout: Duration) -> Result<bool> {
    let is_recovered = |cell: &Cell| cell.charter().is_ok_and(|it| it.generation() > 0);
    if !mesh.cells().iter().any(is_recovered) {
        return Ok(false);
    }
    let Some(&first) = FirstGroups::read(&mesh.path)?.0.get(&volume) else { return Ok(false) };
    let (plan, hosts) = (StorePlan::read(&mesh.path)?, StoreHosts::with_keys_in(mesh));
    let group = plan.group(first)?;
    let answers = in_parallel(group.machines(), |(_, machine)| {
        let mut visit =
            StoreVisit::open(&mesh.authority, hosts.with_key(machine)?, timeout).ok()?;
        visit.count(&[(volume, Digest::EMPTY)]).ok()?.pop()
    });
    if answers.iter().flatten().flat_map(|(_, status)| status).any(shows_copies) {
        return Ok(true);
    }
    // A status is of the store's own head, and not of the one that it was asked about.
    let has_looked = |(lacks, status): &(_, Option<CopyStatus>)| {
        let lacks = status.as_ref().map_or(*lacks, |it| it.lacks);
        !matches!(lacks, Some(Shortfall::Mending | Shortfall::Unusable))
    };
    let words = group.machines().zip(&answers).map(|((zone, _), answer)| RecoveredHeadWord {
        zone,
        is_content: answer.as_ref().is_some_and(has_looked),
        changed_zones: plan.zones_changed_since(group),
        is_export_old: false,
    });
    match vouching_pairs(&Vec::from_iter(words)).next() {
        Some(_) => Ok(false),
        None => Err(unavailable!(
            "the volume has been signed with copies, and too few stores say that it has none yet, which a \
             recovery could hide; launch it with its new manifest, or bring every store of two zones back"
        )),
    }
}
