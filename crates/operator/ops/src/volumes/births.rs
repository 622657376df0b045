//! Creating new names, each in the one cell whose tag it bears. No other cell is asked.

use crate::asking::leader::Leader;
use crate::asking::listing::VolumePages;
use crate::cell::Cell;
use crate::files::keys;
use crate::policy::admission::check_has_common_revocations;
use crate::records::floor_records;
use crate::volumes::inspect_each;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, HashSet};
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::admin::{AdminRequest, PAGE_ITEMS};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::{CellId, Hash, VolumeId};
use tallyguard_protocol::naming::{
    CREATIONS_FROM_LEVEL, EntryStep, EntryTicket, TICKETS_FROM_LEVEL, VolumeCreation, VolumeEntry,
};
use tallyguard_protocol::order::{MovingVolume, OrderRefused, PER_ORDER};
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::status::CellView;

const RUN_AGAIN: &str = "the volumes may not exist yet; run this again, with the same names, and in \
    this mesh directory or with the same --request";

/// A name that was said to be new has been used, or belongs to another command.
#[derive(Debug, thiserror::Error)]
#[error("the volume {name:?} is not new: it was created in cell {cell}")]
pub struct NotNew {
    pub name: String,
    pub cell: String,
}

impl NotNew {
    pub(crate) fn with_advice(self) -> anyhow::Error {
        invalid!(
            "another command created it, or it has booted since. If it is the volume that you mean, \
             sign it without --new, and with `--cell {}` if this mesh directory lacks it. If not, \
             choose another name",
            self.cell
        )
        .context(self)
    }
}

#[derive(Clone, Copy)]
pub struct NewName<'a> {
    pub name: &'a String,
    pub ticket: EntryTicket,
    /// It has a record already, so only a cell that refuses one with no ticket can show whose it is.
    pub needs_proof: bool,
}

/// Has `cell` give each of `names` an empty record, which belongs to `program`. It fails if one is in
/// use, or was created with another ticket. It can be repeated.
pub fn create(
    mesh: &MeshDir,
    signer: &Signer,
    cell: &Cell,
    (names, program): (&[NewName], Option<&str>),
    timeout: Duration,
) -> Result<()> {
    let what = "an entry of new volumes, which counts as a set-program order";
    let mut by_ticket = BTreeMap::<_, Vec<String>>::new();
    names.iter().for_each(|it| by_ticket.entry(it.ticket).or_default().push(it.name.clone()));
    for names in by_ticket.values() {
        keys::check_may_sign(signer, what, |limits| limits.allow_entry(names, program))?;
    }
    let (mut leader, lineage) = (Leader::of(cell.clone(), timeout)?, cell.rules()?.lineage());
    let level = check_and_read_level(mesh, &mut leader)?;
    let not_new =
        |name: &String| NotNew { name: name.clone(), cell: cell.name.to_string() }.with_advice();
    if let Some(unproved) = names.iter().find(|it| it.needs_proof && level < CREATIONS_FROM_LEVEL) {
        return Err(not_new(unproved.name));
    }
    if level < TICKETS_FROM_LEVEL {
        say(format_args!(
            "warning: until every node of cell {} is upgraded, it cannot tell whether another mesh \
             directory has created a name that has yet to boot",
            cell.name
        ));
    }
    for (&ticket, names) in &by_ticket {
        for names in names.chunks(PER_ORDER) {
            for (subject, request) in requests(signer, (leader.id(), level), names, program, ticket)
            {
                let receipt = leader.receipt(&request, subject, |_| true, timeout);
                let receipt = receipt.context(RUN_AGAIN)?;
                let Err(refusal) = &receipt.statement.unverified().outcome else { continue };
                let is_used =
                    |name: &&String| *refusal == OrderRefused::NotNew(VolumeId::new(lineage, name));
                return Err(names.iter().find(is_used).map(not_new).unwrap_or_else(|| {
                    anyhow::Error::from(refusal.clone())
                        .context(format!("cannot enter volumes in cell {}", cell.name))
                }));
            }
        }
    }
    Ok(())
}

/// Checks that the cell has the mesh's revocations. A member may lag, but a review costs a commit.
fn check_and_read_level(mesh: &MeshDir, leader: &mut Leader) -> Result<u8> {
    let cell = leader.cell().clone();
    let has_revocations = !floor_records::for_every_cell(&mesh.path)?.revoked.is_empty();
    let check = |view: CellView| match has_revocations {
        true => check_has_common_revocations(mesh, &cell, &view).map(|()| view.level),
        false => Ok(view.level),
    };
    match check(leader.naming_report(0).context(RUN_AGAIN)?.view) {
        Ok(level @ CREATIONS_FROM_LEVEL..) => Ok(level),
        _ => check(leader.review().context(RUN_AGAIN)?.view),
    }
}

/// What a cell of that level must accept, in this order. Each comes with the subject of its receipt.
fn requests(
    signer: &Signer,
    (cell, level): (CellId, u8),
    names: &[String],
    program: Option<&str>,
    ticket: EntryTicket,
) -> Vec<(Hash, AdminRequest)> {
    let (names, program) = (names.to_vec(), program.map(String::from));
    if level >= CREATIONS_FROM_LEVEL {
        let creation = VolumeCreation { cell, names, program, ticket, nonce: Hash::random() };
        return vec![(creation.hash(), AdminRequest::Create(Box::new(signer.sign(creation))))];
    }
    let enter = |step| {
        let (names, program) = (names.clone(), program.clone());
        let entry = VolumeEntry { cell, names, program, nonce: ticket.nonce(step) };
        (entry.hash(), AdminRequest::Enter(Box::new(signer.sign(entry))))
    };
    // The first picks one winner, and the second refuses a name that the first passed over.
    [EntryStep::Take, EntryStep::Begin].map(enter).into()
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
