//! Asking a cell's leader. Only what the cell has signed is believed.

use crate::cell::Cell;
use crate::receipts::Receipts;
use crate::seat_line::SeatLine;
use crate::status;
use crate::unanswered::{self, Fate, OrderHistory};
use crate::waiting::retry;
use crate::{floor_records, invalid, unavailable};
use anyhow::{Context, Result, anyhow};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tallyguard_protocol::activation::{RootConfirmation, SignedActivation};
use tallyguard_protocol::admin::{AdminReply, AdminRequest, Inspection, Page, Review};
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::ids::{CellId, Hash, SeatId, VolumeId};
use tallyguard_protocol::order::{Action, Order, OrderRefused, Receipt, SignedOrder};
use tallyguard_protocol::signed::{Signed, Statement};
use tallyguard_protocol::status::{CellView, SeatState, SeatView};
use tallyguard_protocol::transfer::FromCell;
use tallyguard_succession::{Challenge, Serving};

/// How long one node is given at first, before the next is asked.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const STILL_WORKING: &str = "the cell accepted the order, and is still working on it";

/// A line to whichever node leads a cell.
pub struct Leader {
    cell: Cell,
    id: CellId,
    timeout: Duration,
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
        Self { cell, id, timeout, lines, likely: 0, silent: BTreeSet::new() }
    }

    pub(crate) fn timeout(&self) -> Duration {
        self.timeout
    }

    /// Signs and submits the next order. A refusal is an [`OrderRefused`].
    ///
    /// Refusals that pass by themselves, such as a permit during a change of voters, are waited out.
    pub(crate) fn order(&mut self, signer: &Signer, action: &Action) -> Result<SignedOrder> {
        retry(self.timeout, || {
            let view = self.view_when(|review| certain_refusal(action, &review.view))?;
            check_running_nodes(action, &view)?;
            let sequence = view.next_order;
            let order = signer.sign(Order { cell: self.id, sequence, action: action.clone() });
            match self.decide(&order)? {
                Ok(()) => Ok(order),
                // Its receipt was lost. A floor is given again, which gets one and does no harm.
                Err(OrderRefused::Sequence { .. })
                    if !action.raises_a_floor()
                        && self.order_history()?.fate_of(order.unverified())
                            == Fate::CarriedOut =>
                {
                    Ok(order)
                }
                Err(refusal) if passes(&refusal) => Err(unavailable!("{refusal}")),
                Err(refusal) => Err(refusal.into()),
            }
        })
    }

    /// Waits until an accepted order has had its effect on the seats.
    pub(crate) fn await_effect(&mut self, action: &Action) -> Result<()> {
        let view =
            self.view_when(|review| pending_effect(action, review)).context(STILL_WORKING)?;
        match *action {
            // A receipt stays true for ever, but a permit does not.
            Action::Permit(seat) if view.permit != Some(seat) => Err(anyhow!(
                "that permit has already ended, so seat {seat} must not stop; get another"
            )),
            _ => Ok(()),
        }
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
                .map(|_| (**signed).clone()),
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
                .map(|_| (**signed).clone()),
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
        if view.level < 3 {
            return Ok(OrderHistory { cell: self.id, next: view.next_order, latest: Vec::new() });
        }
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

    pub(crate) fn decide(&mut self, order: &SignedOrder) -> Result<Result<(), OrderRefused>> {
        Receipts::of(&self.cell).prepare()?;
        let request = AdminRequest::Order(Box::new(order.clone()));
        unanswered::note(&self.cell, order.unverified())?;
        let sequence = order.unverified().sequence;
        // A node of release 0.2 also signs refusals that leave the order's number free.
        let is_final = |refusal: &OrderRefused| refusal.is_final_for(sequence);
        let receipt = self.receipt(&request, order.unverified().hash(), is_final);
        let receipt = receipt.with_context(|| Fate::Open.describe(order.unverified()))?;
        unanswered::forget(&self.cell, order.unverified())?;
        let kept = Receipts::of(&self.cell).keep_order(order.unverified(), &receipt);
        kept.context("the cell has decided the order, but its receipt could not be kept")?;
        let outcome = receipt.statement.unverified().outcome.clone();
        if let (Ok(()), Some(raised)) = (&outcome, FloorLevels::of(&order.unverified().action)) {
            floor_records::record(&self.cell, &raised)?;
        }
        Ok(outcome)
    }

    pub(crate) fn activate(
        &mut self,
        order: SignedActivation,
        confirmation: Option<&Signed<RootConfirmation>>,
    ) -> Result<FromCell<Receipt>> {
        let (subject, order) = (order.unverified().hash(), Box::new(order));
        let request = match confirmation {
            Some(confirmation) => AdminRequest::ActivateSuccessor(order, confirmation.clone()),
            None => AdminRequest::Activate(order),
        };
        let receipt = self.receipt(&request, subject, |_| true);
        receipt.context("no receipt came, so the order may yet take effect")
    }

    /// The cell's verified receipt for `subject`.
    fn receipt(
        &mut self,
        request: &AdminRequest,
        subject: Hash,
        is_final: impl Fn(&OrderRefused) -> bool,
    ) -> Result<FromCell<Receipt>> {
        self.ask(request, |this, reply| match reply {
            AdminReply::Receipt(signed) => this
                .believe(signed)
                .filter(|receipt| receipt.subject == subject)
                .filter(|receipt| receipt.outcome.as_ref().err().is_none_or(&is_final))
                .map(|_| (**signed).clone()),
            _ => None,
        })
    }

    fn believe<'a, T: Statement>(&self, signed: &'a FromCell<T>) -> Option<&'a T> {
        let (certificate, statement) = signed.verify(&self.cell.authority).ok()?;
        (certificate.id() == self.id).then_some(statement)
    }

    /// Tries each seat in turn until `accept` believes a reply.
    fn ask<T>(
        &mut self,
        request: &AdminRequest,
        accept: impl Fn(&Self, &AdminReply) -> Option<T>,
    ) -> Result<T> {
        let (started, mut answer_timeout) = (Instant::now(), ANSWER_TIMEOUT.min(self.timeout));
        retry(self.timeout, || {
            let mut was_slow = false;
            let (mut complaints, mut refused) = (Vec::new(), false);
            for _ in 0..self.cell.seats.len() {
                let seat = &self.cell.seats[self.likely];
                let reply = self.lines[self.likely].ask(request, answer_timeout);
                if let Some(believed) = reply.signed().and_then(|reply| accept(self, reply)) {
                    return Ok(believed);
                }
                self.silent.extend(reply.is_missing().then_some(self.likely));
                was_slow |= reply.timed_out();
                complaints.push(format!("seat {}: {}", seat.id, reply.note()));
                let word = reply.believe_because("it only chooses the exit code");
                refused |= matches!(word, Ok(AdminReply::Refused(_)));
                self.likely = (self.likely + 1) % self.cell.seats.len();
            }
            // Each attempt starts afresh, so a leader that is always slower would never be heard.
            if was_slow {
                let left = self.timeout.saturating_sub(started.elapsed());
                answer_timeout =
                    (2 * answer_timeout).min(left).max(ANSWER_TIMEOUT.min(self.timeout));
            }
            let why = format!("cell {} gave no answer ({})", self.cell.name, complaints.join("; "));
            Err(if refused { anyhow!(why) } else { unavailable!("{why}") })
        })
    }

    /// The leader's view, once there is no `objection` to it.
    fn view_when(&mut self, objection: impl Fn(&Review) -> Option<String>) -> Result<CellView> {
        retry(self.timeout, || {
            let review = self.review()?;
            objection(&review).map_or(Ok(review.view), |why| Err(unavailable!("{why}")))
        })
    }
}

fn seats_that(view: &CellView, wanted: impl Fn(&SeatView) -> bool) -> Vec<SeatId> {
    view.seats.iter().filter(|seen| wanted(seen)).map(|seen| seen.seat.id).collect()
}

/// Saves a sequence number where the cell would refuse.
fn certain_refusal(action: &Action, view: &CellView) -> Option<String> {
    (matches!(action, Action::Permit(_)) && !view.healthy).then(|| {
        let trouble = match seats_that(view, |seen| seen.state == SeatState::Down) {
            down if down.is_empty() => "one is joining or falling behind".into(),
            down => format!("seats {down:?} are down"),
        };
        format!("a permit needs every voter healthy, and {trouble}")
    })
}

fn passes(refusal: &OrderRefused) -> bool {
    use OrderRefused::{Sequence, TooManyMoves, Unhealthy};
    matches!(refusal, Sequence { .. } | Unhealthy | TooManyMoves)
}

/// What an accepted order has yet to bring about.
fn pending_effect(action: &Action, Review { leader, view, .. }: &Review) -> Option<String> {
    let leads = |seat| seats_that(view, |seen| seen.member == Some(*leader)) == [seat];
    let votes = |id| {
        let seen = view.seats.iter().find(|seen| seen.seat.id == id);
        seen.is_some_and(|seen| seen.member.is_some() && seen.state != SeatState::Spare)
    };
    match *action {
        Action::Permit(seat) if leads(seat) => Some(format!("seat {seat} still leads")),
        Action::RemoveSeat(seat) if votes(seat) => {
            Some(format!("seat {seat} keeps its vote until a spare's node is running"))
        }
        Action::SetVoters(wanted) if view.voters != wanted => {
            Some(format!("{} seats vote; more can once their nodes are running", view.voters))
        }
        _ => None,
    }
}

/// The cell would accept such a floor, and then turn these seats away at their next restart.
pub fn check_running_nodes(action: &Action, view: &CellView) -> Result<()> {
    let (level, floor, fault): (fn(&SeatView) -> Option<u32>, _, _) = match *action {
        Action::NodeFloor(floor) => (|seat| seat.security_version, floor, "a version"),
        Action::SignerFloor(floor) => {
            (|seat| seat.signer_serial, floor, "a manifest from a key with a serial")
        }
        _ => return Ok(()),
    };
    let runs_below = |seen: &&SeatView| {
        let runs = seen.state != SeatState::Down && !seen.retired;
        runs && level(seen).is_some_and(|level| level < floor)
    };
    match view.seats.iter().filter(runs_below).map(|seen| seen.seat.id).collect::<Vec<_>>() {
        seats if seats.is_empty() => Ok(()),
        seats => Err(invalid!(
            "seats {seats:?} run {fault} below {floor}, and could never rejoin; upgrade or stop \
             them first"
        )),
    }
}
