//! Putting a signed proposal into effect. It can be cut off at any step, then repeated or abandoned.
//!
//! 1. The charter is saved under its generation, so that no later plan uses that generation again.
//! 2. The nodes get it, and commit an entry. The identity is inactive, and can still be abandoned.
//! 3. It becomes `charter.json`. From here on, any further recovery starts from its logs.
//! 4. It is recorded as its predecessor's one successor.
//! 5. The signing key gives it any floor that it lacks and activates it, and the cell's receipt is kept.

use crate::cell::{ANSWER_TIMEOUT, Cell, complaint};
use crate::document::{Document, exists};
use crate::founding::Proposal;
use crate::leader::Leader;
use crate::receipts::Receipts;
use crate::succession::Succession;
use crate::waiting::retry;
use crate::{MeshDir, floor_records, floors, invalid, keys, unavailable};
use anyhow::{Context, Result, bail};
use std::fs::{File, TryLockError};
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::founding::Charter;

/// How long the cell is given to open before the charter is sent round again.
const OPENING_PAUSE: Duration = Duration::from_secs(1);

/// Starts the identity of the cell's signed proposal, makes it current and activates it.
/// With no proposal left, it activates the current identity, which may have been done already.
pub fn install(
    mesh: &MeshDir,
    cell: &Cell,
    signing_key: &Path,
    timeout: Duration,
) -> Result<Charter> {
    cell.rules()?;
    let _lock = lock(cell)?;
    let proposal = load_proposal(cell)?;
    let charter = match &proposal {
        Some(proposal) => proposal.charter.clone(),
        None => cell.charter()?,
    };
    let signer = keys::load_signer(&cell.authority, signing_key)?;
    keys::check_may_sign(&signer, "a cell's activation", |_| false)?;
    let predecessor = proposal.as_ref().and_then(|proposal| proposal.succeeds.as_ref());
    let records = [Succession::of_cell(cell), Succession::beside_key(signing_key, &charter)];
    Receipts::of(cell).prepare()?;
    for record in &records {
        record.prepare()?;
        // It may have been made current and never recorded, if that command was cut off.
        if let (Some(predecessor), false) = (predecessor, record.has(&charter)?) {
            record.record(predecessor)?;
        }
        record.check(&charter)?;
    }

    if let Some(founding) = proposal.as_ref().filter(|proposal| proposal.succeeds.is_none()) {
        floor_records::record(cell, &floors::for_new_cell(mesh, cell, founding, timeout)?)?;
    }
    match &proposal {
        Some(proposal) => open(cell, proposal, timeout)?,
        None => drop(Leader::of(cell.clone(), timeout)?.review()?),
    }
    // The wait may have been long, and another command may have gone ahead meanwhile.
    records.iter().try_for_each(|record| record.check(&charter))?;
    charter.replace(&cell.charter_path())?;
    // The key's record is the one that copies of the directory share, so it decides a race.
    records.iter().rev().try_for_each(|record| record.record(&charter))?;
    activate(cell, &charter, &signer, timeout).context(
        "the new charter is current, but the cell has not confirmed its activation. Run this \
         again; if the nodes have died since, publish the charter and recover the cell",
    )?;
    if proposal.is_some() {
        std::fs::remove_file(cell.proposal_path())?;
    }
    Ok(charter)
}

/// Hands the proposal to the nodes that offered, and waits until they have committed an entry.
pub fn open(cell: &Cell, proposal: &Proposal, timeout: Duration) -> Result<()> {
    let Proposal { charter, offers, .. } = proposal;
    charter.replace(&cell.generation_path(charter.certificate.unverified().generation))?;
    let request =
        AdminRequest::Install { charter: Box::new(charter.clone()), offers: offers.clone() };
    let bootstrap_node =
        charter.body.founders.iter().find(|it| it.member == charter.body.bootstrap_node);
    retry(timeout, || {
        let (mut answers, mut bootstrap_node_refusal) = (Vec::new(), None);
        for (seat, reply) in cell.ask_all(&request, ANSWER_TIMEOUT) {
            let answer = format!("seat {}: {}", seat.id, complaint(&reply));
            match reply {
                Ok(AdminReply::Done) => {}
                Ok(AdminReply::Refused(_))
                    if bootstrap_node.is_some_and(|it| it.seat == seat.id) =>
                {
                    bootstrap_node_refusal = Some(answer);
                }
                _ => answers.push(answer),
            }
        }
        // A signed answer shows a commit, and so a log of this identity on a majority's disks.
        match (
            Leader::of_identity(cell.clone(), charter.id(), OPENING_PAUSE).review(),
            bootstrap_node_refusal,
        ) {
            (Ok(_), _) => Ok(()),
            (Err(_), Some(answer)) => bail!(
                "the node that would start the cell refused the proposal. It works once, and only \
                 on the launches that offered; start them again and draft anew ({answer})"
            ),
            (Err(error), None) => {
                answers.push(error.to_string());
                Err(unavailable!("the cell has not opened; {}", answers.join("; ")))
            }
        }
    })
}

/// Two at once could leave the loser's charter as the current one.
fn lock(cell: &Cell) -> Result<File> {
    let dir = File::open(&cell.dir).with_context(|| format!("cannot open {:?}", cell.dir))?;
    match dir.try_lock() {
        Err(TryLockError::WouldBlock) => {
            Err(unavailable!("another command is installing a charter for cell {}", cell.name))
        }
        locked => locked.map(|()| dir).with_context(|| format!("cannot lock {:?}", cell.dir)),
    }
}

fn activate(cell: &Cell, charter: &Charter, signer: &Signer, timeout: Duration) -> Result<()> {
    floors::bring_up_to_record(cell, signer, timeout)?;
    let mut leader = Leader::of_identity(cell.clone(), charter.id(), timeout);
    let receipt = leader.activate(signer.sign(Activation::of(charter)))?;
    receipt.statement.unverified().outcome.clone()?;
    Receipts::of(cell).keep_activation(charter, &receipt)
}

/// The cell's proposal, if enough roots have signed it and it follows from the current charter.
fn load_proposal(cell: &Cell) -> Result<Option<Proposal>> {
    let path = cell.proposal_path();
    if cell.is_founded() && !exists(&path)? {
        return Ok(None);
    }
    let proposal = Proposal::load(&path)?;
    proposal.check()?;
    let verified = proposal.charter.verify(&cell.rules()?.origin());
    verified.map_err(|error| invalid!("{error}; run `tallyguard root sign` on {path:?}"))?;

    let current = if cell.is_founded() { Some(cell.charter()?.id()) } else { None };
    if current == Some(proposal.charter.id()) {
        return Ok(Some(proposal));
    }
    if current != proposal.succeeds.as_ref().map(Charter::id) {
        return Err(invalid!("{path:?} does not follow from the cell's charter; draft a new one"));
    }
    proposal.check_is_current(cell)?;
    Ok(Some(proposal))
}
