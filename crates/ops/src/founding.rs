//! Giving a cell an identity, at genesis or in a recovery.
//!
//! Fresh nodes make offers, a [`Proposal`] is drafted from them, and the roots sign it.
//! Then [`crate::install`] starts it on those same nodes.

use crate::cell::{ANSWER_TIMEOUT, Cell, complaint};
use crate::config::SeatConfig;
use crate::document::{Document, create_dir, exists};
use crate::floor_records;
use crate::receipts::Receipts;
use crate::succession::Succession;
use crate::waiting::retry;
use crate::{MeshDir, invalid, unavailable};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::{GenesisRules, RecoveryRule, Seat};
use tallyguard_protocol::founding::{
    Charter, DraftError, Offer, check_offer, draft_genesis, redraft,
};
use tallyguard_protocol::ids::{CellId, Hash, MachineTag, SeatId};
use tallyguard_protocol::token::EnclaveSigned;

/// A charter for the roots to sign, with all that an offline signer needs to check it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub charter: Charter,
    pub offers: Vec<EnclaveSigned<Offer>>,
    /// In a recovery, the charter that this one succeeds.
    pub succeeds: Option<Charter>,
}

impl Document for Proposal {
    const FORMAT: &'static str = "proposal";
}

impl Proposal {
    /// Checks that the charter is the one that the attested offers lead to.
    pub fn check(&self) -> Result<()> {
        let certificate =
            self.charter.matching_certificate().map_err(|error| invalid!("{error}"))?;
        let redrafted = redraft(&self.charter, self.succeeds.as_ref(), &self.offers);
        if redrafted.map_err(|error| invalid!("{error}"))?.id() != certificate.id() {
            return Err(invalid!("the proposed charter is not the one that the nodes offered"));
        }
        Ok(())
    }

    /// Refuses a recovery that release 0.1 drafted, which was checked against nothing but the logs.
    pub fn check_release(&self) -> Result<()> {
        if self.charter.is_recovery_by_release_0_1() {
            return Err(invalid!(
                "the plan was drafted by release 0.1, which could not tell if a seat or an order \
                 was left out; plan again with this release"
            ));
        }
        Ok(())
    }

    /// Refuses a plan that was drafted without a receipt or a revocation that this mesh directory
    /// holds.
    pub(crate) fn check_is_current(&self, cell: &Cell) -> Result<()> {
        self.check_release()?;
        let revoked = floor_records::recorded(cell)?.unwrap_or_default().revoked;
        let mut machines = self.offers.iter().map(|offer| offer.token.unverified().machine);
        if let Some(machine) = machines.find(|&it| revoked.contains(&MachineTag::new(it))) {
            return Err(invalid!(
                "the proposal rests on an offer from machine {machine:.16}, which has been revoked \
                 since; draft a new one without its seat"
            ));
        }
        let plan = self.charter.body.recovery.as_ref().and_then(|plan| plan.detail.as_ref());
        let (Some(plan), Some(known)) = (plan, Receipts::of(cell).last_order()?) else {
            return Ok(());
        };
        Ok(known.check_reached_by(plan.last_order)?)
    }
}

/// Fixes a new cell's genesis rules, and so its lineage, from its seats in the config.
pub fn define(
    mesh: &MeshDir,
    cell: &Cell,
    voters: u8,
    recovery: RecoveryRule,
) -> Result<GenesisRules> {
    if exists(&cell.rules_path())? {
        return Err(invalid!("cell {} is already defined, and its rules never change", cell.name));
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

pub fn enrolled_seat(mesh: &MeshDir, seat: &SeatConfig) -> Result<Seat> {
    Ok(Seat { id: seat.id, machine: mesh.machine(&seat.machine)?, zone: seat.zone.clone() })
}

/// What a cell's nodes said when asked for offers.
#[derive(Default)]
pub(crate) struct Offers {
    pub quotes: Vec<EnclaveSigned<Offer>>,
    /// The seat that each came from.
    pub seats: Vec<SeatId>,
    /// One line for each seat that made none.
    pub absent: Vec<String>,
}

impl Offers {
    /// Takes each seat's offer to recover `old`, or else to found the cell. An offer counts only if
    /// it is fresh and was made on the machine that `seats` names for that seat.
    pub fn collect(cell: &Cell, rules: &GenesisRules, seats: &[Seat], old: Option<CellId>) -> Self {
        let mut offers = Self::default();
        let nonce = Hash::random();
        for (config, reply) in cell.ask_all(&AdminRequest::Offer { nonce }, ANSWER_TIMEOUT) {
            let Some(seat) = seats.iter().find(|seat| seat.id == config.id) else { continue };
            let offer = match reply {
                Ok(AdminReply::Offer(quote)) if quote.statement.unverified().nonce != nonce => {
                    Err("an old offer was replayed".to_owned())
                }
                Ok(AdminReply::Offer(quote)) => check_offer(rules, old, seat, &quote)
                    .map(|()| *quote)
                    .map_err(|why| why.to_string()),
                other => Err(complaint(&other)),
            };
            match offer {
                Ok(quote) => {
                    offers.quotes.push(quote);
                    offers.seats.push(seat.id);
                }
                Err(why) => offers.absent.push(format!("seat {}: {why}", seat.id)),
            }
        }
        offers
    }

    /// Treats as absent each seat whose offer there is an `objection` to.
    pub fn set_aside(&mut self, objection: impl Fn(SeatId, &Offer) -> Option<String>) {
        for at in (0..self.seats.len()).rev() {
            if let Some(why) = objection(self.seats[at], self.quotes[at].statement.unverified()) {
                self.quotes.remove(at);
                self.absent.push(format!("seat {}: {why}", self.seats.remove(at)));
            }
        }
    }
}

/// Drafts a new cell's charter, once each voting seat runs a node that was started to found it.
pub fn propose(cell: &Cell, timeout: Duration) -> Result<Proposal> {
    if exists(&cell.charter_path())? || !Succession::of_cell(cell).entries()?.is_empty() {
        return Err(invalid!(
            "cell {} is already founded, and a second founding would know none of its volumes; if \
             it has lost its majority, see `tallyguard recover --help`",
            cell.name
        ));
    }
    let rules = cell.rules()?;
    retry(timeout, || {
        let Offers { quotes, absent, .. } = Offers::collect(cell, &rules, &rules.seats, None);
        match draft_genesis(&rules, &quotes) {
            Ok(charter) => Ok(Proposal { charter, offers: quotes, succeeds: None }),
            Err(error @ DraftError::Absent(_)) => Err(unavailable!(
                "{error}; start each with `tallyguard node --start found` ({})",
                absent.join("; ")
            )),
            Err(error) => Err(error.into()),
        }
    })
}
