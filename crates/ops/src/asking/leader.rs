//! Asking a cell's leader. Only what the cell has signed is believed.

use crate::asking::seat_line::SeatLine;
use crate::asking::status;
use crate::cell::Cell;
use crate::hearsay::Hearsay;
use crate::records::unanswered::OrderHistory;
use crate::waiting::retry;
use crate::{invalid, unavailable};
use anyhow::{Context, Result};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tallyguard_protocol::activation::{RootConfirmation, SignedActivation};
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Inspection, Page, Review};
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::ids::{CellId, Hash, VolumeId};
use tallyguard_protocol::order::{OrderRefused, Receipt};
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::status::{CellView, Condition, OLDEST_LEVEL};
use tallyguard_protocol::transfer::FromCell;
use tallyguard_succession::{Challenge, Serving};

/// How long one node is given at first, before the next is asked.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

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
    /// How long one node is given at first.
    first_wait: Duration,
    lines: Vec<SeatLine>,
    /// The index of the seat to try first.
    likely: usize,
    /// The indexes of the seats that have failed to answer.
    silent: BTreeSet<usize>,
}

impl Leader {
    pub fn of(cell: Cell, timeout: Duration) -> Result<Self> {
        let id = cell.charter()?.id();
        Ok(Self::of_identity(cell, id, timeout))
    }

    pub(crate) fn of_identity(cell: Cell, id: CellId, timeout: Duration) -> Self {
        let lines = cell.seats.iter().map(SeatLine::open).collect();
        let first_wait = ANSWER_TIMEOUT.min(timeout);
        Self { cell, id, timeout, first_wait, lines, likely: 0, silent: BTreeSet::new() }
    }

    /// For a caller that asks again by itself, and so must let the wait grow by itself.
    pub(crate) fn giving_each_seat(self, first_wait: Duration) -> Self {
        Self { first_wait, ..self }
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

    pub(crate) fn signed_review(&mut self) -> Result<FromCell<Review>> {
        let nonce = Hash::random();
        let review = self.ask(&AdminRequest::Review { nonce }, |this, reply| match reply {
            AdminReply::Review(signed) => this
                .believe(signed)
                .filter(|review| review.nonce == nonce)
                .map(|_| this.trimmed(signed)),
            _ => None,
        });
        review.map_err(|error| match status::of_identity(&self.cell, self.id) {
            status if status.open => error,
            status::CellStatus { name, verdict, reason, .. } => {
                unavailable!("cell {name} is {verdict}: {reason}")
            }
        })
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
        self.ask(request, |this, reply| {
            let page = this.believe(page_in(reply)?)?;
            (page.request == request.hash() && page.index >= index).then(|| page.clone())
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

    /// Has the next request go first to another seat, but to none that has failed to answer.
    pub(crate) fn turn_to_next_seat(&mut self) {
        let seats = self.cell.seats.len();
        let mut others = (1..seats).map(|step| (self.likely + step) % seats);
        self.likely = others.find(|seat| !self.silent.contains(seat)).unwrap_or(self.likely);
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
        receipt.context("no receipt came, so the order may yet take effect")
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

    fn trimmed<T: Statement + Clone>(&self, signed: &FromCell<T>) -> FromCell<T> {
        let mut signed = signed.clone();
        signed.trim(&self.cell.authority);
        signed
    }

    fn believe<'a, T: Statement>(&self, signed: &'a FromCell<T>) -> Option<&'a T> {
        let (certificate, statement) = signed.verify(&self.cell.authority).ok()?;
        (certificate.id() == self.id).then_some(statement)
    }

    fn ask<T>(
        &mut self,
        request: &AdminRequest,
        accept: impl Fn(&Self, &AdminReply) -> Option<T>,
    ) -> Result<T> {
        self.ask_for(self.timeout, request, accept)
    }

    /// Tries each seat in turn until `accept` believes a reply, a majority refuses, or `patience`
    /// has run out.
    fn ask_for<T>(
        &mut self,
        patience: Duration,
        request: &AdminRequest,
        accept: impl Fn(&Self, &AdminReply) -> Option<T>,
    ) -> Result<T> {
        let (started, mut answer_timeout) = (Instant::now(), self.first_wait);
        let seats = self.cell.seats.len();
        // The inner error ends the attempts.
        let outcome = retry(patience, || {
            let (mut replies, mut complaints) = (Vec::new(), Vec::new());
            for _ in 0..seats {
                let reply = self.lines[self.likely].ask(request, answer_timeout);
                if let Some(believed) = reply.signed().and_then(|reply| accept(self, reply)) {
                    return Ok(Ok(believed));
                }
                self.silent.extend(reply.is_missing().then_some(self.likely));
                complaints.push(format!(
                    "seat {}: {}",
                    self.cell.seats[self.likely].id,
                    reply.note()
                ));
                replies.push(reply);
                self.likely = (self.likely + 1) % seats;
            }
            // Each attempt starts afresh, so a leader that is always slower would never be heard.
            if replies.iter().any(Hearsay::timed_out) {
                let left = patience.saturating_sub(started.elapsed());
                answer_timeout = (2 * answer_timeout).min(left).max(self.first_wait);
            }
            let why = format!("cell {} gave no answer ({})", self.cell.name, complaints.join("; "));
            let refused =
                Hearsay::majority(&replies, seats, |it| matches!(it, AdminReply::Refused(_)));
            // No refusal here is signed, so it says nothing of an order that was sent.
            let error = unavailable!("{why}");
            if refused { Ok(Err(error)) } else { Err(error) }
        });
        outcome.flatten()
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
