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
use std::time::{Duration, Instant};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::founding::{Charter, DraftError};
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::ids::SeatId;
use tallyguard_protocol::order::{Halt, RootHalt, SurvivorHalt};
use tallyguard_protocol::signed::Signed;

/// How long a cell is given to show that it still has a majority. In that time its survivors also
/// give up their links to peers that are frozen or unplugged.
const SIGN_OF_LIFE: Duration = Duration::from_secs(1);
/// How long a halt by the signing key is given again to nodes that refuse it.
const DOUBTS_PASS: Duration = Duration::from_secs(5);
/// How long a keeper is given to answer a node that has just started.
const SLOW_KEEPER: Duration = Duration::from_secs(5);

impl Document for ForRoots<RootHalt> {
    const FORMAT: &'static str = "halt order";
    const VERSION: u32 = 2;
}

/// The order for the roots to sign, which halts even a cell that still serves. Beside it are the
/// seats that it will not halt, with the reasons.
pub fn draft_halt(cell: &Cell, timeout: Duration) -> Result<(ForRoots<RootHalt>, Vec<String>)> {
    let id = recoverable(cell)?.id();
    let time = HaltTime::from_now(timeout);
    let before = while_checking_latest(cell, &time, || Ok(time.ask_for_statuses(cell)))?;
    let replies = before.ask_next(cell, &AdminRequest::RootHaltChallenge, time.left());
    let challenges = Vec::from_iter(replies.iter().filter_map(|(_, reply)| challenge_in(reply)));
    let left_out = replies.iter().filter(|(_, reply)| challenge_in(reply).is_none());
    let left_out = left_out.map(|(seat, reply)| format!("seat {}: {}", seat.id, reply.note()));
    let mut left_out = Vec::from_iter(left_out);
    if challenges.is_empty() {
        let why = left_out.join("; ");
        return Err(unavailable!("a halt order names running nodes, and none answered ({why})"));
    }
    let unlisted = before.unlisted(cell, id).seats;
    left_out.extend(unlisted.iter().map(|seat| format!("seat {seat}: {}", halted::UNLISTED)));
    let statement = Signed::draft(RootHalt { cell: id, challenges });
    Ok((ForRoots { authority: cell.authority.clone(), statement }, left_out))
}

/// Shares one timeout among a halt's steps. Only the first waits for dark seats, and for half of it.
struct HaltTime {
    started: Instant,
    timeout: Duration,
}

impl HaltTime {
    fn from_now(timeout: Duration) -> Self {
        Self { started: Instant::now(), timeout }
    }

    fn for_dark_seats(&self) -> Duration {
        (self.timeout / 2).saturating_sub(self.started.elapsed()).max(statuses::STRAGGLERS)
    }

    fn ask_for_statuses(&self, cell: &Cell) -> Statuses {
        Statuses::ask_before_a_halt(cell, self.for_dark_seats())
            .with_parking(cell, self.for_dark_seats().min(SLOW_KEEPER))
    }

    fn left(&self) -> Duration {
        self.timeout.saturating_sub(self.started.elapsed()).max(statuses::STRAGGLERS)
    }
}

/// Both wait for the same dark seats. The news that the mesh directory is out of date comes first.
fn while_checking_latest<T>(
    cell: &Cell,
    time: &HaltTime,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    std::thread::scope(|scope| {
        let timeout = time.for_dark_seats().min(latest::SLOW_LINK);
        let check = scope.spawn(move || latest::check_within(cell, timeout));
        let outcome = work();
        check.join().expect("the check does not panic").and(outcome)
    })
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
    let time = HaltTime::from_now(timeout);
    let before = time.ask_for_statuses(cell);
    let replies = before.ask_next(cell, &AdminRequest::RootHalt(order), time.left());
    Ok(Halted::new(cell, &charter, &before, replies))
}

/// Fails while the running and parked voters may be a majority.
pub fn check_cannot_resume(cell: &Cell) -> Result<()> {
    Statuses::ask_before_a_halt(cell, statuses::STRAGGLERS)
        .with_parking(cell, SLOW_KEEPER)
        .check_cannot_resume(cell)
}

/// The seats whose keepers say that they hold a voter, or have not answered their nodes.
pub(crate) fn seats_that_may_be_parked(cell: &Cell) -> Vec<SeatId> {
    let nodes = Statuses::ask_even_if_slow(cell).with_parking(cell, SLOW_KEEPER);
    [nodes.parked(), nodes.awaiting_their_keepers(), nodes.parked_without_a_node(cell)].concat()
}

/// Halts the survivors of a cell that has lost its majority. This needs no root key.
pub fn halt_survivors(
    cell: &Cell,
    signer: &Signer,
    cannot_resume: bool,
    timeout: Duration,
) -> Result<Halted> {
    keys::check_may_sign(signer, "a halt order", |_| false)?;
    let charter = recoverable(cell)?;
    let time = HaltTime::from_now(timeout);
    // A node that is merely cut off from a serving cell would obey.
    let serves = || {
        Leader::of_identity(cell.clone(), charter.id(), timeout.min(SIGN_OF_LIFE)).has_a_majority()
    };
    let before = while_checking_latest(cell, &time, || match serves() {
        true => Err(invalid!(
            "cell {} has its majority, so only the roots can halt it; see `recover draft-halt`",
            cell.name
        )),
        false => Ok(time.ask_for_statuses(cell)),
    })?;
    before.check_majority_is_lost(cell)?;
    if !cannot_resume {
        before.check_cannot_resume(cell)?;
    }
    let give = || {
        let replies = before.ask_next(cell, &AdminRequest::HaltChallenge, time.left());
        let challenges = replies.iter().filter_map(|(_, reply)| challenge_in(reply)).collect();
        let order = signer.sign(SurvivorHalt { halt: Halt { cell: charter.id() }, challenges });
        let replies =
            before.ask_next(cell, &AdminRequest::HaltIfClosed(Box::new(order)), time.left());
        Halted::new(cell, &charter, &before, replies)
    };
    let mut halted = give();
    // A node drops its challenge whenever it doubts its outage, as when a restarted peer links to it.
    let _ = retry(time.left().saturating_sub(2 * SIGN_OF_LIFE).min(DOUBTS_PASS), || {
        if halted.has_refusals() && !serves() {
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
