//! Giving a cell an identity, at genesis or in a recovery.
//!
//! Fresh nodes make offers, a [`Proposal`] is drafted from them, the roots sign it, and it is
//! installed on those same nodes. It becomes the cell's charter only once the cell has opened.

use crate::cell::{Cell, complaint};
use crate::config::SeatConfig;
use crate::document::{Document, create_dir};
use crate::orders::Leader;
use crate::waiting::retry;
use crate::{MeshDir, invalid, unavailable};
use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::cell::{Charter, GenesisRules, Seat};
use tallyguard_protocol::founding::{DraftError, Offer, draft_genesis, redraft};
use tallyguard_protocol::ids::{Hash, SeatId, VolumeId};
use tallyguard_protocol::token::Quote;

/// How long one node may take over an offer or a charter.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the cell is given to open before the charter is sent round again.
const OPENING_PAUSE: Duration = Duration::from_secs(1);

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
        let redrafted = redraft(&self.charter, self.succeeds.as_ref(), &self.offers);
        if redrafted.map_err(|error| invalid!("{error}"))?.id() != card.id() {
            return Err(invalid!("the proposed charter is not the one that the nodes offered"));
        }
        Ok(())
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
    pub quotes: Vec<Quote<Offer>>,
    /// The seat that each came from.
    pub seats: Vec<SeatId>,
    /// One line for each seat that made none.
    pub absent: Vec<String>,
}

impl Offers {
    pub fn collect(cell: &Cell) -> Self {
        let mut offers = Self::default();
        let nonce = Hash::random();
        for (seat, reply) in cell.ask_all(&AdminRequest::Offer { nonce }, ANSWER_TIMEOUT) {
            match reply {
                // Drafting checks the signature over it.
                Ok(AdminReply::Offer(quote)) if quote.statement.unverified().nonce != nonce => {
                    offers.absent.push(format!("seat {}: an old offer was replayed", seat.id));
                }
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

/// Hands the signed proposal to the nodes that offered, and makes it the cell's charter once the
/// cell has opened. If it is cut off while those nodes stay up, it can be run again.
pub fn install(cell: &Cell, timeout: Duration) -> Result<Charter> {
    let Proposal { charter, offers, .. } = load_next(cell)?;
    // From here on this identity may replace its predecessor's logs, so it must not be forgotten.
    charter.replace(&cell.generation_path(charter.card.unverified().generation))?;
    let request = AdminRequest::Install { charter: Box::new(charter.clone()), offers };
    let keeper = charter.terms.founders.iter().find(|it| it.member == charter.terms.keeper);
    retry(timeout, || {
        let mut answers = Vec::new();
        for (seat, reply) in cell.ask_all(&request, ANSWER_TIMEOUT) {
            let answer = format!("seat {}: {}", seat.id, complaint(&reply));
            match reply {
                Ok(AdminReply::Done) => {}
                Ok(AdminReply::Refused(_)) if keeper.is_some_and(|it| it.seat == seat.id) => bail!(
                    "the node that would start the cell refused the proposal. It works once, and \
                     only on the launches that offered; start them again and draft anew ({answer})"
                ),
                _ => answers.push(answer),
            }
        }
        // A signed answer shows a commit, and so a log of this identity on a majority's disks.
        let mut leader = Leader::of_identity(cell.clone(), charter.id(), OPENING_PAUSE);
        leader.inspect(VolumeId([0; 16])).map_err(|error| {
            unavailable!(
                "the cell has not opened; {}",
                answers.into_iter().chain([error.to_string()]).collect::<Vec<_>>().join("; ")
            )
        })
    })?;
    charter.replace(&cell.charter_path())?;
    std::fs::remove_file(cell.proposal_path())?;
    Ok(charter)
}

/// The cell's proposal, if enough roots have signed it and it follows from the current charter.
fn load_next(cell: &Cell) -> Result<Proposal> {
    let path = cell.proposal_path();
    let proposal = Proposal::load(&path)?;
    proposal.check()?;
    let verified = proposal.charter.verify(&cell.rules()?.origin());
    verified.map_err(|error| invalid!("{error}; run `tallyguard root sign` on {path:?}"))?;

    let current = if cell.is_founded() { Some(cell.charter()?.id()) } else { None };
    let follows = current == proposal.succeeds.as_ref().map(Charter::id);
    if !follows && current != Some(proposal.charter.id()) {
        return Err(invalid!("{path:?} does not follow from the cell's charter; draft a new one"));
    }
    Ok(proposal)
}
