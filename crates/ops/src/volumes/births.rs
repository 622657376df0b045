//! Entering new names, each in the one cell whose tag it bears. No other cell is asked.

use crate::asking::leader::Leader;
use crate::asking::listing::VolumePages;
use crate::cell::Cell;
use crate::files::keys;
use crate::policy::admission::check_has_common_revocations;
use crate::records::floor_records;
use crate::records::register::REGISTER;
use crate::volumes::inspect_each;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminRequest, PAGE_ITEMS};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::naming::VolumeEntry;
use tallyguard_protocol::order::{MovingVolume, OrderRefused, PER_ORDER};
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::signed::Statement;

pub(crate) const RUN_AGAIN: &str =
    "the volumes may not exist yet; run this again, with the same names";

/// A name that was said to be new has been used, or belongs to another program.
#[derive(Debug, thiserror::Error)]
#[error("the volume {name:?} is not new: it was created in cell {cell}")]
pub struct NotNew {
    pub name: String,
    pub cell: String,
}

impl NotNew {
    pub(crate) fn with_advice(self) -> anyhow::Error {
        invalid!(
            "{REGISTER} does not say so, so this mesh directory is out of date. Merge in the one that \
             created it, with `tallyguard config merge --trust`, or sign the name with `--cell {}` \
             and without --new",
            self.cell
        )
        .context(self)
    }
}

/// Has `cell` give each of `names` an empty record, which belongs to `program`. It can be repeated.
pub fn enter(
    mesh: &MeshDir,
    signer: &Signer,
    cell: &Cell,
    (names, program): (&[String], Option<&str>),
    nonce: impl Fn() -> Hash,
    timeout: Duration,
) -> Result<()> {
    let (mut leader, lineage) = (Leader::of(cell.clone(), timeout)?, cell.rules()?.lineage());
    if !floor_records::for_every_cell(&mesh.path)?.revoked.is_empty() {
        // A member may lag, but a review costs a commit.
        check_has_common_revocations(mesh, cell, &leader.naming_report(0)?.view)
            .or_else(|_| check_has_common_revocations(mesh, cell, &leader.review()?.view))?;
    }
    for names in names.chunks(PER_ORDER) {
        let (program, nonce) = (program.map(String::from), nonce());
        let entry = VolumeEntry { cell: leader.id(), names: names.to_vec(), program, nonce };
        let what = "an entry of new volumes, which counts as a set-program order";
        keys::check_may_sign(signer, what, |limits| entry.is_within(limits))?;
        let (subject, request) = (entry.hash(), AdminRequest::Enter(Box::new(signer.sign(entry))));
        let receipt = leader.receipt(&request, subject, |_| true, timeout);
        let receipt = receipt.context(RUN_AGAIN)?;
        let Err(refusal) = &receipt.statement.unverified().outcome else { continue };
        let is_used =
            |name: &&String| *refusal == OrderRefused::NotNew(VolumeId::new(lineage, name));
        return Err(match names.iter().find(is_used) {
            Some(name) => NotNew { name: name.clone(), cell: cell.name.to_string() }.with_advice(),
            None => anyhow::Error::from(refusal.clone())
                .context(format!("cannot enter volumes in cell {}", cell.name)),
        });
    }
    Ok(())
}

/// Those of `volumes` that were born in `cell`, and have no record there.
pub(crate) fn without_record(
    cell: &Cell,
    volumes: &[MovingVolume],
    timeout: Duration,
) -> Result<Vec<MovingVolume>> {
    let lineage = cell.rules()?.lineage();
    let mut native = Vec::from_iter(volumes.iter().filter(|it| it.born_in == lineage).cloned());
    let recorded = records(cell, &native, timeout)?;
    native.retain(|volume| !recorded.contains(&volume.id()));
    Ok(native)
}

/// Those of `volumes` that `cell` has a record of.
pub(crate) fn records(
    cell: &Cell,
    volumes: &[MovingVolume],
    timeout: Duration,
) -> Result<HashSet<VolumeId>> {
    if volumes.is_empty() {
        return Ok(HashSet::new());
    }
    let held = || anyhow::Ok(Leader::of(cell.clone(), timeout)?.review()?.view.volumes);
    if volumes.len() == 1 || held()? / PAGE_ITEMS as u64 > volumes.len() as u64 {
        let found = Mutex::new(HashSet::new());
        inspect_each(cell, volumes, timeout, |volume, seen| {
            if seen.volume_state != VolumeState::Unknown {
                found.lock().expect("no check panics").insert(volume.id());
            }
            Ok(())
        })?;
        return Ok(found.into_inner().expect("no check panics"));
    }
    let wanted = HashSet::<_>::from_iter(volumes.iter().map(MovingVolume::id));
    let (mut pages, mut found) = (VolumePages::open(cell, None, timeout)?, HashSet::new());
    while let Some(page) = pages.next_page()? {
        found.extend(page.iter().map(|listed| listed.volume).filter(|id| wanted.contains(id)));
    }
    Ok(found)
}
