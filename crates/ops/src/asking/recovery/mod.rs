//! The start of a recovery: finding the identity to recover, and halting its nodes.

mod halted;
mod statuses;

pub use halted::{Halted, Halting};
pub(crate) use statuses::Statuses;

use crate::asking::latest;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::files::document::Document;
use crate::files::keys;
use crate::files::keys::ForRoots;
use crate::hearsay::Hearsay;
use crate::records::directory;
use crate::waiting::retry;
use crate::{invalid, unavailable};
use anyhow::Result;
use std::time::Duration;
use tallyguard_control::admin_client::AdminError;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::founding::{Charter, DraftError};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{Halt, RootHalt, SurvivorHalt};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::wire::Malformed;

/// How long a cell is given to show that it still has a majority. In that time its survivors also
/// give up their links to peers that are frozen or unplugged.
const SIGN_OF_LIFE: Duration = Duration::from_secs(1);
/// How long a halt by the signing key is given again to nodes that refuse it.
const DOUBTS_PASS: Duration = Duration::from_secs(5);

impl Document for ForRoots<RootHalt> {
    const FORMAT: &'static str = "halt order";
    const VERSION: u32 = 2;
}

/// The order for the roots to sign, which halts even a cell that still serves. Beside it are the
/// seats that it will not halt, with the reasons.
pub fn draft_halt(cell: &Cell, timeout: Duration) -> Result<(ForRoots<RootHalt>, Vec<String>)> {
    let id = recoverable(cell)?.id();
    latest::check(cell)?;
    let replies = cell.ask_all(&AdminRequest::RootHaltChallenge, timeout);
    let mut challenges =
        Vec::from_iter(replies.iter().filter_map(|(_, reply)| challenge_in(reply)));
    // The order is for the larger group, or one forged challenge would spoil it for a whole old cell.
    if replies.iter().filter(|(_, reply)| is_too_old_for_challenges(reply)).count()
        > challenges.len()
    {
        challenges.clear();
    }
    let will_obey = |reply: &Hearsay| match challenges.is_empty() {
        true => is_too_old_for_challenges(reply),
        false => challenge_in(reply).is_some(),
    };
    let left_out = replies.iter().filter(|(_, reply)| !will_obey(reply));
    let left_out = left_out.map(|(seat, reply)| format!("seat {}: {}", seat.id, reply.note()));
    let mut left_out = Vec::from_iter(left_out);
    if left_out.len() == replies.len() {
        let why = left_out.join("; ");
        return Err(unavailable!("a halt order names running nodes, and none answered ({why})"));
    }
    let unlisted = Statuses::ask_within(cell, timeout).unlisted(cell, id).seats;
    left_out.extend(unlisted.iter().map(|seat| format!("seat {seat}: {}", halted::UNLISTED)));
    let statement = Signed::draft(RootHalt { cell: id, challenges });
    Ok((ForRoots { authority: cell.authority.clone(), statement }, left_out))
}

/// A node of 0.1 or 0.2 cannot read the request, and obeys only an order without challenges.
fn is_too_old_for_challenges(reply: &Hearsay) -> bool {
    match reply.believe_because("later nodes refuse an order without challenges") {
        Ok(AdminReply::Refused(why)) => *why == Malformed::Encoding.to_string(),
        reply => matches!(reply, Err(AdminError::Malformed(_))),
    }
}

fn challenge_in(reply: &Hearsay) -> Option<Hash> {
    match reply.believe_because("a false challenge halts no node") {
        Ok(AdminReply::HaltChallenge(challenge)) => Some(*challenge),
        _ => None,
    }
}

/// Sends a signed halt order to every seat.
pub fn halt(cell: &Cell, order: Signed<RootHalt>, timeout: Duration) -> Result<Halted> {
    let verified = cell.authority.verify(&order);
    let halt = verified.map_err(|error| invalid!("{error}; run `tallyguard root sign` on it"))?;
    let charter = recoverable(cell)?;
    if halt.cell != charter.id() {
        return Err(invalid!("the halt order is for another identity than cell {}'s", cell.name));
    }
    let request = order.as_bare().map_or(AdminRequest::RootHalt(order), AdminRequest::Halt);
    let before = Statuses::ask_within(cell, timeout);
    Ok(Halted::new(cell, &charter, &before, cell.ask_all(&request, timeout)))
}

/// Halts the survivors of a cell that has lost its majority. This needs no root key.
pub fn halt_survivors(cell: &Cell, signer: &Signer, timeout: Duration) -> Result<Halted> {
    keys::check_may_sign(signer, "a halt order", |_| false)?;
    let charter = recoverable(cell)?;
    latest::check(cell)?;
    // A node that is merely cut off from a serving cell would obey.
    let serves =
        || Leader::of(cell.clone(), timeout.min(SIGN_OF_LIFE)).map(|mut it| it.review().is_ok());
    if serves()? {
        return Err(invalid!(
            "cell {} has its majority, so only the roots can halt it; see `recover draft-halt`",
            cell.name
        ));
    }
    let before = Statuses::ask_within(cell, timeout);
    before.check_majority_is_lost(cell)?;
    let give = || {
        let replies = cell.ask_all(&AdminRequest::HaltChallenge, timeout);
        let challenges = replies.iter().filter_map(|(_, reply)| challenge_in(reply)).collect();
        let order = signer.sign(SurvivorHalt { halt: Halt { cell: charter.id() }, challenges });
        let replies = cell.ask_all(&AdminRequest::HaltIfClosed(Box::new(order)), timeout);
        Halted::new(cell, &charter, &before, replies)
    };
    let mut halted = give();
    // A node drops its challenge whenever it doubts its outage, as when a restarted peer links to it.
    let _ = retry(timeout.min(DOUBTS_PASS), || {
        if halted.has_refusals() && !serves()? {
            halted.update(give());
        }
        match halted.has_refusals() {
            true => Err(unavailable!("some still run")),
            false => Ok(()),
        }
    });
    Ok(halted)
}

/// The cell's charter, unless its rules forbid recovery or another identity has replaced it.
pub fn recoverable(cell: &Cell) -> Result<Charter> {
    let charter = cell.charter()?;
    if charter.body.rules.recovery == RecoveryRule::Forbidden {
        return Err(DraftError::RecoveryForbidden.into());
    }
    directory::read_identities(cell)?.check_is_latest(&charter)?;
    Ok(charter)
}
