//! Giving a new cell its rules and its first identity.
//!
//! Fresh nodes make offers, a [`Proposal`] is drafted from them, and the roots sign it.
//! Then [`crate::succession::install`] starts it on those same nodes.

use crate::asking::gaps;
use crate::cell::{ANSWER_TIMEOUT, Cell};
use crate::files::config::SeatConfig;
use crate::files::document::{Document, create_dir, exists};
use crate::files::spelling;
use crate::policy::floors;
use crate::records::directory;
use crate::records::names::Names;
use crate::waiting::retry;
use crate::{MeshDir, invalid, unavailable};
use anyhow::Result;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::{GenesisRules, RecoveryRule, Seat};
use tallyguard_protocol::founding::{DraftError, Offer, check_offer};
use tallyguard_protocol::ids::{Hash, MachineTag};
use tallyguard_protocol::token::EnclaveSigned;
use tallyguard_recovery_rules::{BadOffer, Proposal};

/// Fixes a new cell's genesis rules, and so its lineage, from its seats in the config.
pub fn define(
    mesh: &MeshDir,
    cell: &Cell,
    voters: u8,
    recovery: RecoveryRule,
) -> Result<GenesisRules> {
    if exists(&cell.rules_path())? {
        return Err(invalid!(
            "cell {} is already defined, and its rules never change. If it was given up, the new \
             cell needs another name",
            cell.name
        ));
    }
    let rules = GenesisRules {
        authority: mesh.authority.clone(),
        seats: cell.seats.iter().map(|seat| enrolled_seat(mesh, seat)).collect::<Result<_>>()?,
        voters,
        recovery,
        nonce: Hash::random(),
    };
    rules.check().map_err(|error| invalid!("cell {}: {error}", cell.name))?;
    create_dir(&cell.dir)?;
    rules.create(&cell.rules_path())?;
    Ok(rules)
}

/// Every seat that a cell is given comes from here.
pub fn enrolled_seat(mesh: &MeshDir, seat: &SeatConfig) -> Result<Seat> {
    let its_cell = mesh.config.cells.iter().filter(|cell| cell.seats.contains(seat));
    spelling::check_zone(&seat.zone, its_cell.flat_map(|it| &it.seats).map(|it| it.zone.as_str()))?;
    Ok(Seat { id: seat.id, machine: mesh.machine(&seat.machine)?, zone: seat.zone.clone() })
}

/// Drafts a new cell's charter, once each voting seat runs a node that was started to found it.
pub fn propose(mesh: &MeshDir, cell: &Cell, timeout: Duration) -> Result<Proposal> {
    let mut directory = directory::read_for_drafting(cell)?;
    if directory.current.is_some() || !directory.chosen.is_empty() {
        return Err(invalid!(
            "cell {} is already founded, and a second founding would know none of its volumes; if \
             it has lost its majority, see `tallyguard recover --help`",
            cell.name
        ));
    }
    directory.floors.raise_to(&floors::of_other_cells(mesh, cell, timeout)?);
    if gaps::is_one_of_several(mesh, cell)? {
        directory.floors.await_entries();
    }
    retry(timeout, || {
        let (offers, absent) = collect_offers(cell, &directory.rules);
        match directory.found(offers) {
            Err(error @ DraftError::Absent(_)) => Err(unavailable!(
                "{error}; start each with `tallyguard node --start found` ({})",
                absent.join("; ")
            )),
            Err(DraftError::OnRevokedMachine(machine)) => {
                let name = Names::read(mesh)?.machine(MachineTag::new(machine));
                Err(invalid!("machine {name} has been revoked, so it can found no cell"))
            }
            Err(DraftError::BelowFloor(_)) => Err(invalid!(
                "the other cells' floors need nodes of security version {} or later, signed by a \
                 key with serial {} or later; sign the nodes' manifest again, and start them anew",
                directory.floors.node,
                directory.floors.signer
            )),
            drafted => Ok(drafted?),
        }
    })
}

/// Whether most of the cell's first voters attest, now, that they wait to found it.
pub(crate) fn is_awaited(cell: &Cell) -> bool {
    let Ok(rules) = cell.rules() else { return false };
    let voters = &rules.seats[..rules.seats.len().min(rules.voters.into())];
    let is_voters = |offer: &&EnclaveSigned<Offer>| {
        voters.iter().any(|seat| seat.machine == offer.token.unverified().machine)
    };
    2 * collect_offers(cell, &rules).0.iter().filter(is_voters).count() > voters.len()
}

/// The fresh offers that seats made on their own machines, and a line for each seat that made none.
fn collect_offers(cell: &Cell, rules: &GenesisRules) -> (Vec<EnclaveSigned<Offer>>, Vec<String>) {
    let (mut offers, mut absent, nonce) = (Vec::new(), Vec::new(), Hash::random());
    for (config, reply) in cell.ask_all(&AdminRequest::Offer { nonce }, ANSWER_TIMEOUT) {
        let Some(seat) = rules.seats.iter().find(|seat| seat.id == config.id) else { continue };
        let offer = match reply.signed() {
            Some(AdminReply::Offer(offer)) if offer.statement.unverified().nonce != nonce => {
                Err(BadOffer::Replayed.to_string())
            }
            Some(AdminReply::Offer(offer)) => {
                check_offer(rules, None, seat, (**offer).clone()).map_err(|why| why.to_string())
            }
            _ => Err(reply.note()),
        };
        match offer {
            Ok(offer) => offers.push(offer),
            Err(why) => absent.push(format!("seat {}: {why}", seat.id)),
        }
    }
    (offers, absent)
}
