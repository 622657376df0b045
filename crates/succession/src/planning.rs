//! Drafting a proposal from a directory and the nodes' offers.

use crate::directory::CellDirectory;
use crate::proposal::Proposal;
use std::collections::BTreeSet;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{
    Charter, DraftError, LaterIdentity, LogPosition, LoggedFloors, Offer, OperatorRecords,
    VerifiedCharter, check_offer, draft_genesis, draft_recovery,
};
use tallyguard_protocol::ids::{Hash, MachineTag, SeatId};
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::token::EnclaveSigned;

/// A fresh offer to recover an identity, made on a seat's own machine.
#[derive(Debug, Clone)]
pub struct SeatOffer {
    seat: SeatId,
    quote: EnclaveSigned<Offer>,
    floors: Signed<LoggedFloors>,
}

/// Why an answer at a seat's address is not that seat's offer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadOffer {
    #[error("an old offer was replayed")]
    Replayed,
    #[error(transparent)]
    Draft(#[from] DraftError),
}

impl SeatOffer {
    pub fn verify(
        old: &VerifiedCharter,
        seat: &Seat,
        nonce: Hash,
        quote: EnclaveSigned<Offer>,
        floors: Signed<LoggedFloors>,
    ) -> Result<Self, BadOffer> {
        if quote.statement.unverified().nonce != nonce {
            return Err(BadOffer::Replayed);
        }
        check_offer(&old.body.rules, Some(old.id()), seat, &quote)?;
        floors.verify(quote.token.unverified().key.signing).map_err(DraftError::from)?;
        Ok(Self { seat: seat.id, quote, floors })
    }

    pub fn seat(&self) -> SeatId {
        self.seat
    }

    pub fn offer(&self) -> &Offer {
        self.quote.statement.unverified()
    }

    fn machine(&self) -> MachineTag {
        MachineTag::new(self.quote.token.unverified().machine)
    }
}

/// What the operator says, beside what the directory holds.
#[derive(Debug, Clone, Default)]
pub struct PlanOptions {
    /// Every seat of the cell, spares too.
    pub seats: Vec<Seat>,
    /// The seats to leave out, whether or not they make an offer.
    pub without: BTreeSet<SeatId>,
    pub waiver: bool,
}

/// Why an offer is no part of the plan.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SetAside {
    /// Whoever has its secrets can forge both its offer and its logs.
    #[error("its machine is revoked")]
    Revoked,
    #[error("it was named with --without")]
    Named,
}

#[derive(Debug)]
pub struct Drafted {
    pub set_aside: Vec<(SeatId, SetAside)>,
    /// Later identities that have files on a seat's disk, and that may have served.
    pub later: Vec<(SeatId, LaterIdentity)>,
    pub plan: Result<Proposal, DraftError>,
    /// A successor from this directory that a majority of its founders have logs of. It stops a
    /// plan with a waiver, so it is the identity to recover, though no file shows that it opened.
    pub opened: Option<VerifiedCharter>,
}

impl CellDirectory {
    /// Drafts a new cell's charter. Its floors must hold those of the mesh's other cells.
    pub fn found(&self, offers: Vec<EnclaveSigned<Offer>>) -> Result<Proposal, DraftError> {
        let mut charter = draft_genesis(&self.rules, &offers)?;
        if self.floors != FloorLevels::default() {
            charter = charter.with_safeguards(self.floors.clone(), false, None, &offers)?;
        }
        Ok(Proposal { charter, offers, succeeds: None, logged_floors: Vec::new() })
    }

    /// Drafts the successor of `old`, which is [`Self::source`].
    pub fn plan(
        &self,
        old: &VerifiedCharter,
        options: &PlanOptions,
        offers: &[SeatOffer],
    ) -> Drafted {
        let (mut used, mut named, mut set_aside) = (Vec::new(), Vec::new(), Vec::new());
        for offer in offers {
            if self.floors.revoked.contains(&offer.machine()) {
                set_aside.push((offer.seat, SetAside::Revoked));
            } else if options.without.contains(&offer.seat) {
                set_aside.push((offer.seat, SetAside::Named));
                named.push(offer);
            } else {
                used.push(offer);
            }
        }
        // One whose logs most of its founders lack never committed.
        let is_abandoned = |sent: &&VerifiedCharter| {
            sent.generation() > old.generation()
                && (self.check_is_latest(sent).is_err() || most_founders(sent, &used, false))
        };
        let operator = OperatorRecords {
            seats: options.seats.clone(),
            without: options.without.clone(),
            last_order: self.last_order,
            activated: self.activated.contains(&old.id()),
            abandoned: self.sent.iter().filter(is_abandoned).map(|sent| sent.id()).collect(),
        };
        let later = |it: &&SeatOffer| Some((it.seat, operator.unknown_successor(it.offer())?));
        let plan = self.draft(old, &operator, options.waiver, &used);
        let has_opened = |sent: &&VerifiedCharter| {
            matches!(plan, Err(DraftError::Superseded { .. }))
                && sent.predecessors().contains(&old.id())
                && self.check_is_latest(sent).is_ok()
                && most_founders(sent, &used, true)
        };
        Drafted {
            opened: self.sent.iter().filter(has_opened).max_by_key(|it| it.generation()).cloned(),
            set_aside,
            later: used.iter().chain(&named).filter_map(later).collect(),
            plan: plan.and_then(|plan| check_nothing_is_left_out(&plan, &named).map(|()| plan)),
        }
    }

    fn draft(
        &self,
        old: &Charter,
        operator: &OperatorRecords,
        waiver: bool,
        used: &[&SeatOffer],
    ) -> Result<Proposal, DraftError> {
        let (offers, logged_floors): (Vec<_>, Vec<_>) =
            used.iter().map(|it| (it.quote.clone(), it.floors.clone())).unzip();
        let mut floors = self.floors.clone();
        logged_floors.iter().for_each(|logged| floors.raise_to(&logged.unverified().0));
        let generation = self.generation_used().saturating_add(1);
        let charter = draft_recovery(old, operator, &offers, generation)?.with_safeguards(
            floors,
            waiver,
            Some(old),
            &offers,
        )?;
        Ok(Proposal { charter, offers, succeeds: Some(old.clone()), logged_floors })
    }
}

/// Whether a majority of `successor`'s founders have made offers that do, or do not, `show_its_logs`.
fn most_founders(successor: &Charter, offers: &[&SeatOffer], show_its_logs: bool) -> bool {
    let founders = &successor.body.founders;
    let counts = |it: &&&SeatOffer| {
        founders.iter().any(|founder| founder.seat == it.seat)
            && it.offer().later.iter().any(|later| later.is(successor.id())) == show_its_logs
    };
    2 * offers.iter().filter(counts).count() > founders.len()
}

/// Refuses a plan if a log that was left out shows that the chosen one may be an old copy.
///
/// More entries of the same term do not show that: a leader's log often ends in uncommitted ones.
fn check_nothing_is_left_out(plan: &Proposal, named: &[&SeatOffer]) -> Result<(), DraftError> {
    let Some(recovery) = &plan.charter.body.recovery else { return Ok(()) };
    let revoked = plan.charter.floors().revoked;
    let is_later = |log: &LogPosition| {
        log.last_term > recovery.chosen.last_term || log.committed > recovery.chosen.last_index
    };
    let mut believed = named.iter().filter(|offer| !revoked.contains(&offer.machine()));
    match believed.find(|it| it.offer().logs.iter().any(|log| is_later(&log.position))) {
        Some(offer) => Err(DraftError::LaterLogLeftOut(offer.seat)),
        None => Ok(()),
    }
}
