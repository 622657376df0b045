//! Giving a cell an identity, at genesis or in a recovery.
//!
//! Fresh nodes make offers, a [`Proposal`] is drafted from them, the roots sign it, and it is
//! installed on those same nodes. It becomes the cell's charter only once the cell has opened.

use crate::cell::{Cell, complaint};
use crate::config::SeatConfig;
use crate::document::{Document, create_dir};
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, invalid, status, unavailable};
use anyhow::{Result, anyhow};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_node::admin_client::ask;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::{Charter, GenesisRules, Seat};
use tallyguard_protocol::founding::{DraftError, Offer, draft_genesis, draft_recovery};
use tallyguard_protocol::ids::{Hash, SeatId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::token::Quote;

/// How long one node may take over an offer or a charter.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// A charter for the roots to sign, with all that an offline signer needs to check it.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub charter: Charter,
    pub offers: Vec<Quote<Offer>>,
    /// In a recovery, the charter that this one succeeds.
    pub succeeds: Option<Charter>,
}

impl Document for Proposal {
    const FORMAT: &'static str = "proposal";
}

impl Proposal {
    /// Checks that the charter is the one that the attested offers lead to.
    pub fn check(&self) -> Result<()> {
        let card = self.charter.matching_card().map_err(|error| invalid!("{error}"))?;
        let redrafted = match &self.succeeds {
            None => draft_genesis(&self.charter.terms.rules, &self.offers),
            Some(old) => draft_recovery(old, &self.offers, Some(card.generation)),
        };
        if redrafted.map_err(|error| invalid!("{error}"))?.id() != card.id() {
            return Err(invalid!("the proposed charter is not the one that the nodes offered"));
        }
        Ok(())
    }

    /// The cell's proposal, if enough roots have signed it.
    pub fn load_signed(cell: &Cell) -> Result<Self> {
        let path = cell.proposal_path();
        let proposal = Self::load(&path)?;
        proposal.check()?;
        let verified = proposal.charter.verify(&cell.rules()?.origin());
        verified.map_err(|error| invalid!("{error}; run `tallyguard root sign` on {path:?}"))?;
        Ok(proposal)
    }
}

/// Fixes a new cell's genesis rules, and so its lineage, from its seats in the config.
pub fn define(
    mesh: &MeshDir,
    cell: &Cell,
    voters: u8,
    recovery_allowed: bool,
) -> Result<GenesisRules> {
    if cell.rules_path().exists() {
        return Err(invalid!("cell {} is already defined, and its rules never change", cell.name));
    }
    let rules = GenesisRules {
        authority: mesh.authority.clone(),
        seats: cell.seats.iter().map(|seat| enrolled_seat(mesh, seat)).collect::<Result<_>>()?,
        voters,
        recovery_allowed,
        nonce: Hash(*Secret::random().expose()),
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
    pub quotes: Vec<Quote<Offer>>,
    /// The seat that each came from.
    pub seats: Vec<SeatId>,
    /// One line for each seat that made none.
    pub absent: Vec<String>,
}

impl Offers {
    pub fn collect(cell: &Cell) -> Self {
        let mut offers = Self::default();
        for (seat, reply) in cell.ask_all(&AdminRequest::Offer, ANSWER_TIMEOUT) {
            match reply {
                Ok(AdminReply::Offer(quote)) => {
                    offers.quotes.push(*quote);
                    offers.seats.push(seat.id);
                }
                other => offers.absent.push(format!("seat {}: {}", seat.id, complaint(&other))),
            }
        }
        offers
    }
}

/// Drafts a new cell's charter, once each voting seat runs a node that was started to found it.
pub fn propose(cell: &Cell, timeout: Duration) -> Result<Proposal> {
    if cell.is_founded() {
        return Err(invalid!(
            "cell {} is already founded, and a second founding would know none of its volumes; if \
             it has lost its majority, see `tallyguard recover --help`",
            cell.name
        ));
    }
    let rules = cell.rules()?;
    retry(timeout, || {
        let Offers { quotes, absent, .. } = Offers::collect(cell);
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

/// Hands the signed proposal to the nodes that offered, and adopts it once the cell has opened.
/// Running it again does no harm.
pub fn install(cell: &Cell, timeout: Duration) -> Result<Charter> {
    let proposal = Proposal::load_signed(cell)?;
    ensure_next(cell, &proposal)?;
    let request = AdminRequest::Install {
        charter: Box::new(proposal.charter.clone()),
        offers: proposal.offers.clone(),
    };
    retry(timeout, || {
        let replies = in_parallel(&cell.seats, |seat| ask(&seat.client, &request, ANSWER_TIMEOUT));
        if status::of_identity(cell, proposal.charter.id()).open {
            return Ok(());
        }
        let refused = replies.iter().filter(|reply| matches!(reply, Ok(AdminReply::Refused(_))));
        let answers = cell.seats.iter().zip(&replies).map(|(seat, reply)| match reply {
            Ok(AdminReply::Done) => format!("seat {}: installed", seat.id),
            other => format!("seat {}: {}", seat.id, complaint(other)),
        });
        let answers = answers.collect::<Vec<_>>().join("; ");
        if refused.count() == replies.len() {
            return Err(anyhow!(
                "every node refused the proposal. It works once, and only on the launches that \
                 offered; draft a new one ({answers})"
            ));
        }
        Err(unavailable!("the cell has not opened; run this again ({answers})"))
    })?;
    adopt(cell, proposal)
}

/// Makes a signed proposal the cell's charter. The one it succeeds is kept beside it.
pub(crate) fn adopt(cell: &Cell, proposal: Proposal) -> Result<Charter> {
    if let Some(old) = &proposal.succeeds {
        old.replace(&cell.dir.join(format!("charter-{:.16}.json", old.id())))?;
    }
    proposal.charter.replace(&cell.charter_path())?;
    std::fs::remove_file(cell.proposal_path())?;
    Ok(proposal.charter)
}

/// Refuses a proposal that would take the directory back to an earlier identity, or sideways.
pub(crate) fn ensure_next(cell: &Cell, proposal: &Proposal) -> Result<()> {
    let current = if cell.is_founded() { Some(cell.charter()?.id()) } else { None };
    let follows = current == proposal.succeeds.as_ref().map(Charter::id);
    if follows || current == Some(proposal.charter.id()) {
        return Ok(());
    }
    Err(invalid!(
        "the proposal does not follow from the current charter of cell {}; draft a new one",
        cell.name
    ))
}
