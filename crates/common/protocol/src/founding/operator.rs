//! Checking a recovery against what the operator knows of the cell.
//!
//! Old logs agree with each other, and name the voters of their own day. So they cannot vouch for
//! which machines should have been asked, or for how far the cell had come.

use super::{DraftError, LastOrder, LaterIdentity, LogDetail, LogSummary, Offer, VerifiedOffer};
use crate::cell::Seat;
use crate::ids::{CellId, PublicKey, SeatId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

impl LastOrder {
    /// Checks that a log whose last order is `last` has come as far as this one.
    pub fn check_reached_by(self, last: Option<Self>) -> Result<(), DraftError> {
        match last {
            Some(last) if last == self || last.sequence > self.sequence => Ok(()),
            _ => Err(DraftError::LacksOrder(self.sequence)),
        }
    }
}

/// What the operator knows without asking any host. It is part of the plan that the roots sign.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorRecords {
    /// Every seat of the cell, spares too.
    pub seats: Vec<Seat>,
    /// The seats that the operator agrees to do without. A plan keeps those that it did do without.
    pub without: BTreeSet<SeatId>,
    /// The last accepted order that the operator has a receipt for.
    pub last_order: Option<LastOrder>,
    /// The operator has a receipt for the activation of the identity being recovered.
    pub activated: bool,
    /// Later identities that nodes were sent, and that cannot have served.
    pub abandoned: Vec<CellId>,
}

impl OperatorRecords {
    /// A later identity that `offer` tells of, and that may have been activated.
    pub fn unknown_successor(&self, offer: &Offer) -> Option<LaterIdentity> {
        let is_abandoned = |later: &LaterIdentity| self.abandoned.iter().any(|&id| later.is(id));
        offer.later.iter().copied().filter(|later| !is_abandoned(later)).max()
    }

    /// The successor has each of these seats, whether or not the chosen log does.
    pub fn seats_not_left_out(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(|seat| !self.without.contains(&seat.id))
    }

    pub(super) fn leaves_out(&self, machine: PublicKey) -> bool {
        self.seat_on(machine).is_some_and(|seat| self.without.contains(&seat))
    }

    /// Checks that the offer from `machine` tells of no such identity.
    pub(super) fn check_no_successor(
        &self,
        machine: PublicKey,
        offer: &Offer,
    ) -> Result<(), DraftError> {
        match self.seat_on(machine).zip(self.unknown_successor(offer)) {
            Some((seat, later)) => Err(DraftError::Superseded { seat, later }),
            None => Ok(()),
        }
    }

    pub(super) fn seat_on(&self, machine: PublicKey) -> Option<SeatId> {
        self.seats.iter().find(|seat| seat.machine == machine).map(|seat| seat.id)
    }

    /// Checks that each offer is from a listed machine, and that each listed seat has made one or
    /// is named. Returns the seats that have no node to take part.
    pub(super) fn check_offers(&self, nodes: &[VerifiedOffer]) -> Result<Vec<SeatId>, DraftError> {
        if let Some(stranger) = nodes.iter().find(|node| self.seat_on(node.machine).is_none()) {
            return Err(DraftError::WrongMachine(stranger.member));
        }
        let is_silent = |seat: &&Seat| {
            self.without.contains(&seat.id) || nodes.iter().all(|node| node.machine != seat.machine)
        };
        self.require_named(self.seats.iter().filter(is_silent), DraftError::NoOffer)
    }

    /// Checks that `log` holds everything that the operator has a receipt for.
    pub(super) fn check_receipts(&self, log: &LogDetail) -> Result<(), DraftError> {
        if self.activated && !log.activated {
            return Err(DraftError::LacksActivation);
        }
        self.last_order.map_or(Ok(()), |known| known.check_reached_by(log.last_order))
    }

    /// Checks that each seat on which `log` and the operator disagree is named, and returns those.
    /// That leaves out the seats that the plan has `added`.
    pub(super) fn check_seats(
        &self,
        log: &LogSummary,
        detail: &LogDetail,
        added: &[&Seat],
    ) -> Result<Vec<SeatId>, DraftError> {
        let is_among = |seat: &Seat, seats: &[Seat]| {
            seats.iter().any(|other| (other.id, other.machine) == (seat.id, seat.machine))
                || added.iter().any(|added| added.id == seat.id)
        };
        let may_vote =
            |seat: &Seat| !detail.retired.contains(&seat.id) || log.has_voter_on(seat.id);
        let unknown = self.seats.iter().filter(|seat| !is_among(seat, &log.seats));
        let unlisted = log.seats.iter().filter(|it| may_vote(it) && !is_among(it, &self.seats));
        let mut disputed = self.require_named(unknown, DraftError::UnknownSeats)?;
        disputed.extend(self.require_named(unlisted, DraftError::UnlistedSeats)?);

        let exists = |id: SeatId| self.seats.iter().chain(&log.seats).any(|seat| seat.id == id);
        match self.without.iter().find(|&&id| !exists(id)) {
            Some(&mistyped) => Err(DraftError::NoSuchSeat(mistyped)),
            None => Ok(disputed),
        }
    }

    fn require_named<'a>(
        &self,
        seats: impl Iterator<Item = &'a Seat>,
        refusal: fn(Vec<SeatId>) -> DraftError,
    ) -> Result<Vec<SeatId>, DraftError> {
        let (named, unnamed): (Vec<_>, Vec<_>) =
            seats.map(|seat| seat.id).partition(|id| self.without.contains(id));
        if unnamed.is_empty() { Ok(named) } else { Err(refusal(unnamed)) }
    }
}
