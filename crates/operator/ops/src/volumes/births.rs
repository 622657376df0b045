//! Creating new names, each in the one cell whose tag it bears, or in a mesh's only cell. No other cell is asked.

use crate::asking::leader::Leader;
use crate::asking::listing::VolumePages;
use crate::cell::Cell;
use crate::files::keys;
use crate::policy::admission::check_has_common_revocations;
use crate::policy::deciding;
use crate::records::floor_records;
use crate::volumes::inspect_each;
use crate::waiting::retry;
use crate::{MeshDir, invalid, unavailable};
use anyhow::{Context, Result};
use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminRequest, PAGE_ITEMS};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::naming::{
    CREATIONS_FROM_LEVEL, EntryStep, EntryTicket, PLAIN_CREATIONS_FROM_LEVEL, Tag, VolumeCreation,
    VolumeEntry,
};
use tallyguard_protocol::order::{Action, MovingVolume, OrderRefused, PER_ORDER};
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::status::CellView;

const RUN_AGAIN: &str =
    "the volumes may not exist yet; run this again, with the same names and the same --request";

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
    /// The register has it, and does not show it to be another request's.
    pub is_registered: bool,
}

/// Has `cell` give each of `names` an empty record, which belongs to `program`. It fails if one is in
/// use, or was created with another ticket. It can be repeated. The names are all tagged, or all plain.
pub fn create(
    mesh: &MeshDir,
    signer: &Signer,
    cell: &Cell,
    (names, program, ticket): (&[NewName], Option<&str>, EntryTicket),
    timeout: Duration,
) -> Result<()> {
    let what = "an entry of new volumes, which counts as a set-program order";
    let spelled = Vec::from_iter(names.iter().map(|it| it.name.clone()));
    keys::check_may_sign(signer, what, |limits| limits.allow_creation(&spelled, program))?;
    let (mut leader, lineage) = (Leader::of(cell.clone(), timeout)?, cell.rules()?.lineage());
    let is_plain = spelled.iter().all(|name| Tag::ending(name).is_none());
    let needed = if is_plain { PLAIN_CREATIONS_FROM_LEVEL } else { CREATIONS_FROM_LEVEL };
    match check_and_read_level(mesh, &mut leader, needed)? {
        level if level >= needed => {}
        _ if is_plain => return enter_by_order(&mut leader, signer, names),
        _ => {
            return Err(invalid!(
                "until every node of cell {} is upgraded, it cannot tell whether another mesh \
                 directory has created a name, so nothing was signed",
                cell.name
            ));
        }
    }
    let program = program.map(String::from);
    for names in names.chunks(PER_ORDER) {
        let creation = |leader: &mut Leader| {
            let names = names.iter().map(|it| it.name.clone()).collect();
            let (cell, program, nonce) = (leader.id(), program.clone(), Hash::random());
            let creation = VolumeCreation { cell, names, program, ticket, nonce };
            let subject = creation.hash();
            outcome(leader, subject, AdminRequest::Create(Box::new(signer.sign(creation))))
        };
        let mut created = creation(&mut leader)?;
        // Before the cell's upgrade, this request may have entered those by order, with no ticket.
        let own =
            Vec::from_iter(names.iter().filter(|it| it.is_registered).map(|it| it.name.clone()));
        let may_take =
            signer.delegation.unverified().limits.iter().all(|it| it.allow_entry(&own, None));
        if matches!(created, Err(OrderRefused::NotNew(_)))
            && is_plain
            && !own.is_empty()
            && may_take
        {
            let (program, nonce) = (program.clone(), ticket.nonce(EntryStep::Take));
            let entry = VolumeEntry { cell: leader.id(), names: own, program, nonce };
            let (subject, request) =
                (entry.hash(), AdminRequest::Enter(Box::new(signer.sign(entry))));
            let _the_creation_decides = outcome(&mut leader, subject, request)?;
            created = creation(&mut leader)?;
        }
        let Err(refusal) = created else { continue };
        let is_used =
            |it: &&NewName| refusal == OrderRefused::NotNew(VolumeId::new(lineage, it.name));
        return Err(match names.iter().find(is_used) {
            Some(used) => not_new(used.name, cell),
            None => anyhow::Error::from(refusal)
                .context(format!("cannot enter volumes in cell {}", cell.name)),
        });
    }
    Ok(())
}

fn outcome(
    leader: &mut Leader,
    subject: Hash,
    request: AdminRequest,
) -> Result<Result<(), OrderRefused>> {
    let receipt = leader.receipt(&request, subject, |_| true, leader.timeout());
    Ok(receipt.context(RUN_AGAIN)?.statement.unverified().outcome.clone())
}

fn not_new(name: &str, cell: &Cell) -> anyhow::Error {
    NotNew { name: name.into(), cell: cell.name.to_string() }.with_advice()
}

/// Checks that the cell has the mesh's revocations. A member may lag, but a review costs a commit.
fn check_and_read_level(mesh: &MeshDir, leader: &mut Leader, needed: u8) -> Result<u8> {
    let cell = leader.cell().clone();
    let has_revocations = !floor_records::for_every_cell(&mesh.path)?.revoked.is_empty();
    let check = |view: CellView| match has_revocations {
        true => check_has_common_revocations(mesh, &cell, &view).map(|()| view.level),
        false => Ok(view.level),
    };
    match check(leader.naming_report(0).context(RUN_AGAIN)?.view) {
        Ok(level) if level >= needed => Ok(level),
        _ => check(leader.review().context(RUN_AGAIN)?.view),
    }
}

/// For a lone cell that keeps no tickets yet. The order's number is read before the records are, so of
/// two commands that both find none, only one has its order carried out.
fn enter_by_order(leader: &mut Leader, signer: &Signer, names: &[NewName]) -> Result<()> {
    let (cell, timeout) = (leader.cell().clone(), leader.timeout());
    let born_in = cell.rules()?.lineage();
    let volume = |it: &NewName| MovingVolume { born_in, name: it.name.clone() };
    for names in names.chunks(PER_ORDER) {
        let part =
            |is| Vec::from_iter(names.iter().filter(|it| it.is_registered == is).map(volume));
        let (own, unproved) = (part(true), part(false));
        inspect_each(&cell, &own, timeout, |volume, seen| match seen.volume_state {
            VolumeState::Unknown | VolumeState::Live(Record { counter: 0, .. }) => Ok(()),
            _ => Err(not_new(&volume.name, &cell)),
        })?;
        let volumes = names.iter().map(volume).collect();
        let entry = Action::Enter { volumes, to_leave: false, nonce: Hash::random() };
        keys::check_may_order(signer, &entry).with_context(|| {
            format!("until every node of cell {} is upgraded, --new needs an order", cell.name)
        })?;
        retry(timeout, || {
            let view = leader.review()?.view;
            let recorded = records(&cell, &unproved, timeout)?;
            if let Some(used) = unproved.iter().find(|it| recorded.contains(&it.id())) {
                return Err(not_new(&used.name, &cell).context(
                    "until its cell is upgraded, a name is refused even to the retry of a command \
                     that was killed as it entered it",
                ));
            }
            deciding::order_numbered(leader, signer, (view.next_order, entry.clone()), &view)?
                .then_some(())
                .ok_or_else(|| unavailable!("other orders keep taking the next number"))
        })?;
    }
    // A creation uses no number, so one may have come between once the cell took those.
    if leader.review()?.view.level >= PLAIN_CREATIONS_FROM_LEVEL {
        return Err(invalid!(
            "cell {} was upgraded while this command ran, so another may have created the same \
             names, and nothing was signed; choose other names",
            cell.name
        ));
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
