//! Asking a cell's leader. Only what the cell has signed is believed.

use crate::asking::inquiry::AnySeat;
use crate::asking::seat_line::SeatLine;
use crate::asking::status;
use crate::asking::status::IF_A_FOUNDER_IS_UNHEARD;
use crate::cell::Cell;
use crate::records::unanswered::OrderHistory;
use crate::waiting::retry;
use crate::{invalid, unavailable};
use anyhow::{Context, Result};
use std::time::Duration;
use tallyguard_protocol::activation::{RootConfirmation, SignedActivation};
use tallyguard_protocol::admin::{
    AdminReply, AdminRequest, CLOSED_FLOORS_FROM_LEVEL, Inspection, Page, Review,
};
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::census::ReleaseCount;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::ids::{CellId, Hash, VolumeId};
use tallyguard_protocol::naming::{Naming, NamingReport, TAGS_FROM_LEVEL};
use tallyguard_protocol::order::{OrderRefused, Receipt};
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::status::{CellView, Condition, OLDEST_LEVEL};
use tallyguard_protocol::transfer::FromCell;
use tallyguard_recovery_rules::{Challenge, Serving};

/// Refuses a cell that keeps the rules of a release before 0.4. A review alone does not, or such a
/// cell would pass for one that is down.
pub(crate) fn check_level(view: &CellView) -> Result<()> {
    match view.level {
        OLDEST_LEVEL.. => Ok(()),
        _ => Err(invalid!("{}", Condition::CellTooOld)),
    }
}

/// A line to whichever node leads a cell.
pub struct Leader {
    cell: Cell,
    id: CellId,
    timeout: Duration,
    seats: AnySeat,
    /// The index of the seat that led at the last review.
    leading_seat: Option<usize>,
}

impl Leader {
    pub fn of(cell: Cell, timeout: Duration) -> Result<Self> {
        let id = cell.charter()?.id();
        Ok(Self::of_identity(cell, id, timeout))
    }

    pub(crate) fn of_identity(cell: Cell, id: CellId, timeout: Duration) -> Self {
        let seats = AnySeat::new(cell.seats.iter().map(SeatLine::open).collect());
        Self { cell, id, timeout, seats, leading_seat: None }
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    pub(crate) fn cell(&self) -> &Cell {
        &self.cell
    }

    pub(crate) fn id(&self) -> CellId {
        self.id
    }

    /// The cell as its leader saw it at some moment after this call began.
    pub fn review(&mut self) -> Result<Review> {
        Ok(self.signed_review()?.statement.unverified().clone())
    }

    /// Whether a majority commits a review in time.
    pub(crate) fn has_a_majority(&mut self) -> bool {
        self.ask_for_a_review().is_ok()
    }

    pub(crate) fn signed_review(&mut self) -> Result<FromCell<Review>> {
        self.ask_for_a_review().map_err(|error| match status::why_silent(&self.cell, self.id) {
            Some(why) => unavailable!("cell {} {why}", self.cell.name),
            None => error,
        })
    }

    fn ask_for_a_review(&mut self) -> Result<FromCell<Review>> {
        let nonce = Hash::random();
        let signed = self.ask(&AdminRequest::Review { nonce }, |this, reply| match reply {
            AdminReply::Review(signed) => this
                .believe(signed)
                .filter(|review| review.nonce == nonce)
                .map(|_| this.trimmed(signed)),
            _ => None,
        })?;
        let Review { view, leader, .. } = signed.statement.unverified();
        let seat = view.seats.iter().find(|it| it.member == Some(*leader)).map(|it| it.seat.id);
        self.leading_seat = self.cell.seats.iter().position(|it| Some(it.id) == seat);
        Ok(signed)
    }

    /// The volume's state at some moment after this call began.
    pub fn inspect(&mut self, volume: VolumeId) -> Result<FromCell<Inspection>> {
        let nonce = Hash::random();
        self.ask(&AdminRequest::Inspect { volume, nonce }, |this, reply| match reply {
            AdminReply::Inspection(signed) => this
                .believe(signed)
                .filter(|seen| (seen.volume, seen.nonce) == (volume, nonce))
                .map(|_| this.trimmed(signed)),
            _ => None,
        })
    }

    /// Has `charter`'s identity answer a fresh challenge, which shows that it serves.
    pub(crate) fn challenge(&mut self, charter: &VerifiedCharter) -> Result<Serving> {
        let challenge = Challenge::new(Hash::random());
        self.ask(&challenge.request(), |_, reply| match reply {
            AdminReply::Inspection(answer) => challenge.verify(charter, answer).ok(),
            _ => None,
        })
    }

    /// The page that `request` asks for, from a member that has applied the entry at `index`.
    pub(crate) fn page<T: Clone>(
        &mut self,
        request: &AdminRequest,
        index: u64,
        page_in: fn(&AdminReply) -> Option<&FromCell<Page<T>>>,
    ) -> Result<Page<T>>
    where
        Page<T>: Statement,
    {
        Ok(self.signed_page(request, index, page_in)?.statement.unverified().clone())
    }

    pub(crate) fn signed_page<T: Clone>(
        &mut self,
        request: &AdminRequest,
        index: u64,
        page_in: fn(&AdminReply) -> Option<&FromCell<Page<T>>>,
    ) -> Result<FromCell<Page<T>>>
    where
        Page<T>: Statement,
    {
        self.ask(request, |this, reply| {
            let signed = page_in(reply)?;
            let page = this.believe(signed)?;
            (page.request == request.hash() && page.index >= index).then(|| this.trimmed(signed))
        })
    }

    /// The live volumes, counted by a member that has applied the entry at `index`. From level 5.
    pub(crate) fn census(&mut self, index: u64) -> Result<Page<ReleaseCount>> {
        self.page(&AdminRequest::Census { nonce: Hash::random() }, index, |reply| match reply {
            AdminReply::Census(page) => Some(page),
            _ => None,
        })
    }

    /// The floors that hold for every write, at `review` or later. It fails below level 6.
    pub(crate) fn closed_floors(&mut self, review: &Review) -> Result<FloorLevels> {
        if review.view.level < CLOSED_FLOORS_FROM_LEVEL {
            return Err(unavailable!(
                "cell {} has nodes of an older release, so only `tallyguard order reconcile` can show that its floors hold",
                self.cell.name
            ));
        }
        let request = AdminRequest::ClosedFloors { nonce: Hash::random() };
        let mut page = self.page(&request, review.index, |reply| match reply {
            AdminReply::ClosedFloors(page) => Some(page),
            _ => None,
        })?;
        Ok(page.items.pop().unwrap_or_default())
    }

    /// Which names the cell creates, at `review` or later.
    pub fn naming(&mut self, review: &Review) -> Result<Naming> {
        // Its nodes may be of a release that does not know the request.
        if review.view.level < TAGS_FROM_LEVEL {
            return Ok(Naming::default());
        }
        Ok(self.naming_report(review.index)?.naming)
    }

    /// From any member that has applied the entry at `index`. It costs the cell no commit.
    pub(crate) fn naming_report(&mut self, index: u64) -> Result<NamingReport> {
        let nonce = Hash::random();
        self.ask(&AdminRequest::Naming { nonce }, |this, reply| match reply {
            AdminReply::Naming(signed) => {
                this.believe(signed).filter(|it| it.nonce == nonce && it.index >= index).cloned()
            }
            _ => None,
        })
    }

    /// The cell's orders, as of some moment after this call began.
    pub fn order_history(&mut self) -> Result<OrderHistory> {
        let Review { view, index, .. } = self.review()?;
        check_level(&view)?;
        let request = AdminRequest::Orders { nonce: Hash::random() };
        let page = self.page(&request, index, |reply| match reply {
            AdminReply::Orders(page) => Some(page),
            _ => None,
        })?;
        Ok(OrderHistory { cell: self.id, next: page.total + 1, latest: page.items })
    }

    /// Has the next request go first to another seat.
    pub(crate) fn turn_to_next_seat(&mut self) {
        self.seats.turn();
    }

    /// The same for the seat that led at the last review. A follower passes on only a few requests a second.
    pub(crate) fn turn_to_leading_seat(&mut self) {
        self.leading_seat.into_iter().for_each(|seat| self.seats.turn_to(seat));
    }

    pub(crate) fn activate(
        &mut self,
        order: SignedActivation,
        confirmation: Option<&Signed<RootConfirmation>>,
    ) -> Result<FromCell<Receipt>> {
        if order.signer_serial() < self.review()?.view.signer_floor {
            return Err(OrderRefused::SignerRetired.into());
        }
        let (subject, order) = (order.unverified().hash(), Box::new(order));
        let request = match confirmation {
            Some(confirmation) => AdminRequest::ActivateSuccessor(order, confirmation.clone()),
            None => AdminRequest::Activate(order),
        };
        // A receipt does not name the key, so any refusal may have been given to a retired one.
        let receipt = self.receipt(&request, subject, |_| false, self.timeout);
        receipt.with_context(|| {
            format!("no receipt came, so the order may yet take effect. {IF_A_FOUNDER_IS_UNHEARD}")
        })
    }

    /// The cell's verified receipt for `subject`. Without one, the error is always `Unavailable`,
    /// since a host may yet deliver the request.
    pub(crate) fn receipt(
        &mut self,
        request: &AdminRequest,
        subject: Hash,
        is_final: impl Fn(&OrderRefused) -> bool,
        patience: Duration,
    ) -> Result<FromCell<Receipt>> {
        self.ask_for(patience, request, |this, reply| match reply {
            AdminReply::Receipt(signed) => this
                .believe(signed)
                .filter(|receipt| receipt.subject == subject)
                .filter(|receipt| receipt.outcome.as_ref().err().is_none_or(&is_final))
                .map(|_| this.trimmed(signed)),
            _ => None,
        })
    }

    fn ask<T>(
        &mut self,
        request: &AdminRequest,
        accept: impl Fn(&TrustedSigner, &AdminReply) -> Option<T>,
    ) -> Result<T> {
        self.ask_for(self.timeout, request, accept)
    }

    fn ask_for<T>(
        &mut self,
        patience: Duration,
        request: &AdminRequest,
        accept: impl Fn(&TrustedSigner, &AdminReply) -> Option<T>,
    ) -> Result<T> {
        let identity = TrustedSigner { authority: &self.cell.authority, id: self.id };
        let answer = self.seats.ask(request, patience, || true, |reply| accept(&identity, reply));
        answer.map_err(|replies| {
            let seats = self.cell.seats.iter().zip(replies);
            let notes = seats.map(|(seat, reply)| format!("seat {}: {}", seat.id, reply.note()));
            // No refusal here is signed, so it says nothing of an order that was sent.
            let notes = Vec::from_iter(notes).join("; ");
            unavailable!("cell {} gave no answer ({notes})", self.cell.name)
        })
    }

    /// The leader's view, once there is no `objection` to it.
    pub(crate) fn view_when(
        &mut self,
        objection: impl Fn(&Review) -> Option<String>,
    ) -> Result<CellView> {
        retry(self.timeout, || {
            let review = self.review()?;
            objection(&review).map_or(Ok(review.view), |why| Err(unavailable!("{why}")))
        })
    }
}

/// Whose signature is believed.
struct TrustedSigner<'a> {
    authority: &'a Authority,
    id: CellId,
}

impl TrustedSigner<'_> {
    fn trimmed<T: Statement + Clone>(&self, signed: &FromCell<T>) -> FromCell<T> {
        let mut signed = signed.clone();
        signed.trim(self.authority);
        signed
    }

    fn believe<'a, T: Statement>(&self, signed: &'a FromCell<T>) -> Option<&'a T> {
        let (certificate, statement) = signed.verify(self.authority).ok()?;
        (certificate.id() == self.id).then_some(statement)
    }
}
