//! Having a cell decide one order.
//!
//! Once an order has been sent, only the cell's signature shows that it was refused. Any other
//! failure is `Unavailable`, and leaves the order's note in the mesh directory.

use crate::asking::leader::Leader;
use crate::files::document::replace_file;
use crate::policy::order_checks::{self, NotSent, reason_to_wait};
use crate::policy::slow_voter::SlowVoter;
use crate::policy::unfiled;
use crate::records::floor_notes::{self, FloorEvent};
use crate::records::floor_records;
use crate::records::receipts::Receipts;
use crate::records::unanswered::{self, Fate, OrderHistory};
use crate::waiting::retry;
use crate::{Unavailable, unavailable};
use anyhow::{Context, Result};
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::{Action, Order, OrderRefused, SignedOrder};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::status::CellView;

/// How long a receipt is waited for where none may come.
const NO_RECEIPT: Duration = Duration::from_secs(2);

/// Signs and submits the next order. A refusal is an [`OrderRefused`].
///
/// Refusals that pass by themselves, such as a permit during a change of voters, are waited out.
pub(crate) fn order(leader: &mut Leader, signer: &Signer, action: &Action) -> Result<Order> {
    let (mut forgotten, slow_voter) = (None, SlowVoter::named_by(action, leader.cell()));
    // The inner error ends the attempts, whatever its kind.
    let outcome = retry(leader.timeout(), || {
        let view = leader.view_when(|review| {
            reason_to_wait(action, &review.view)
                .filter(|_| !slow_voter.is_worth_a_try(&review.view))
        })?;
        let signed = sign_next(leader, signer, action, &view)?;
        let order = signed.unverified().clone();
        match decide(leader, &signed, &view, leader.timeout()) {
            Ok(Fate::CarriedOut) => Ok(Ok(order)),
            Ok(Fate::Refused(passing @ (OrderRefused::Unhealthy | OrderRefused::TooManyMoves))) => {
                Err(unavailable!("{passing}"))
            }
            Ok(Fate::Refused(refusal)) => Err(refusal.into()),
            Ok(fate) => {
                // This seat's host may have held the order back until its number was gone.
                leader.turn_to_next_seat();
                let why = fate.describe(&order);
                forgotten = forgotten.take().or((fate == Fate::Forgotten).then(|| why.clone()));
                Err(unavailable!("other orders keep taking the next number; {why}"))
            }
            Err(error) => Ok(Err(error)),
        }
    });
    match (outcome.flatten(), forgotten) {
        // The cell may refuse the repeat just because it has carried out the first.
        (Err(error), Some(first)) => Err(unavailable!("{first}; and then {error:#}")),
        (outcome, _) => outcome,
    }
}

/// Gives the order with this number and no other. Returns false if another order may have taken it.
/// `view` is from before that number was used.
pub(crate) fn order_numbered(
    leader: &mut Leader,
    signer: &Signer,
    (sequence, action): (u64, Action),
    view: &CellView,
) -> Result<bool> {
    order_checks::check(&action, signer.delegation.unverified(), view)?;
    let signed = signer.sign(Order { cell: leader.id(), sequence, action });
    match decide(leader, &signed, view, leader.timeout())? {
        Fate::Refused(refusal) => Err(refusal.into()),
        fate => Ok(fate == Fate::CarriedOut),
    }
}

/// Like [`order`], for a floor that an identity must take before its activation. Until then it signs
/// no receipt, but its signed view shows the floor.
pub(crate) fn raise_floor(leader: &mut Leader, signer: &Signer, floor: &Action) -> Result<()> {
    let wanted = FloorLevels::of(floor).expect("the caller passes a floor");
    let is_raised = |view: &CellView| FloorLevels::from(view).cover(&wanted);
    retry(leader.timeout(), || {
        let view = leader.review()?.view;
        if is_raised(&view) {
            return Ok(());
        }
        let signed = sign_next(leader, signer, floor, &view)?;
        let fate = match decide(leader, &signed, &view, leader.timeout().min(NO_RECEIPT)) {
            Err(error) if error.is::<Unavailable>() => fate_in_history(leader, &signed)?,
            fate => fate?,
        };
        match fate {
            Fate::Refused(refusal) => Err(refusal.into()),
            _ if is_raised(&leader.review()?.view) => Ok(()),
            _ => Err(unavailable!("{}", fate.describe(signed.unverified()))),
        }
    })
}

/// Returns once no voter can ack a request that the floors in `view` shut out.
///
/// A view shows a floor before that, and a cell signs no receipt until then. So this gets a receipt that
/// is no older than the view, for an order whose number none can have.
pub(crate) fn await_closed_floors(
    leader: &mut Leader,
    signer: &Signer,
    view: &CellView,
) -> Result<()> {
    let order = Order { cell: leader.id(), sequence: 0, action: Action::Skip };
    let (subject, request) = (order.hash(), AdminRequest::Order(Box::new(signer.sign(order))));
    let is_recent = |refusal: &OrderRefused| matches!(*refusal, OrderRefused::Sequence { next } if next >= view.next_order);
    leader.receipt(&request, subject, is_recent, leader.timeout()).map(drop)
}

/// Submits an order that was signed elsewhere, perhaps not for the first time.
pub(crate) fn submit(leader: &mut Leader, signed: &SignedOrder, view: &CellView) -> Result<()> {
    let order = signed.unverified();
    // Once it is sent, a host could keep it until its number came up.
    if order.sequence > view.next_order {
        let early = Err(OrderRefused::Sequence { next: view.next_order });
        return early.context("delete it, for it holds once its number comes").context(NotSent);
    }
    // With its number used it can change nothing, and only its fate is asked for.
    if order.sequence == view.next_order {
        order_checks::check(&order.action, signed.delegation(), view)?;
    }
    let mut fate = decide(leader, signed, view, leader.timeout())?;
    // A floor never falls, so one that the cell lacks was not raised by this order.
    if let (Fate::Forgotten, Some(floor)) = (&fate, FloorLevels::of(&order.action))
        && !FloorLevels::from(&leader.review()?.view).cover(&floor)
    {
        fate = Fate::Void;
    }
    match fate {
        Fate::CarriedOut => Ok(()),
        Fate::Refused(refusal) => Err(refusal.into()),
        Fate::Void => {
            Err(OrderRefused::Sequence { next: view.next_order.max(order.sequence + 1) }.into())
        }
        unknown @ (Fate::Open | Fate::Forgotten) => {
            Err(unavailable!("{}", unknown.describe(order)))
        }
    }
}

fn sign_next(
    leader: &Leader,
    signer: &Signer,
    action: &Action,
    view: &CellView,
) -> Result<SignedOrder> {
    order_checks::check(action, signer.delegation.unverified(), view)?;
    Ok(signer.sign(Order { cell: leader.id(), sequence: view.next_order, action: action.clone() }))
}

/// Sends the order until a receipt comes, and notes in the mesh directory what became of it.
fn decide(
    leader: &mut Leader,
    signed: &SignedOrder,
    view: &CellView,
    patience: Duration,
) -> Result<Fate> {
    let (cell, order) = (leader.cell().clone(), signed.unverified());
    Receipts::of(&cell).prepare()?;
    // The note of an old order would have its effect put in the register, over those of later ones.
    let unanswered = if order.sequence < view.next_order { Fate::Forgotten } else { Fate::Open };
    if unanswered == Fate::Open {
        unanswered::note(&cell, order)?;
        if matches!(order.action, Action::SetVoters(count) if count < cell.rules()?.voters) {
            replace_file(&cell.shrunk_path(), &[], false)?;
        }
        if FloorLevels::of(&order.action).is_some() {
            floor_notes::add(&cell, &order.action, FloorEvent::Sent(order.clone()), true)?;
        }
    }
    let request = AdminRequest::Order(Box::new(signed.clone()));
    // Nodes of earlier releases also sign refusals that leave the order's number free.
    let is_final = |refusal: &OrderRefused| refusal.is_final_for(order.sequence);
    let receipt = leader.receipt(&request, order.hash(), is_final, patience);
    let receipt = receipt.with_context(|| unanswered.describe(order))?;
    let fate = match receipt.statement.unverified().outcome.clone() {
        Ok(()) => Fate::CarriedOut,
        // Its own receipt may have been lost. The cell signs this one only once no floor is closing.
        Err(OrderRefused::Sequence { .. }) => {
            fate_in_history(leader, signed).with_context(|| Fate::Forgotten.describe(order))?
        }
        Err(refusal) if refusal.depends_on_the_key() => {
            fate_by_key(&history(leader)?, signed, Some(refusal))
        }
        Err(refusal) => Fate::Refused(refusal),
    };
    if let (Fate::CarriedOut, Some(raised)) = (&fate, FloorLevels::of(&order.action)) {
        floor_records::record_enforced(&cell, &raised)
            .context("the cell has carried out the order, but that could not be noted")?;
        unfiled::warn(&cell, view);
    }
    let kept = Receipts::of(&cell).keep_order(order, &receipt);
    kept.context("the cell has decided the order, but its receipt could not be kept")?;
    if !matches!(fate, Fate::Open | Fate::Forgotten) {
        unanswered::forget(&cell, order)?;
    }
    Ok(fate)
}

fn fate_in_history(leader: &mut Leader, signed: &SignedOrder) -> Result<Fate> {
    Ok(fate_by_key(&history(leader)?, signed, None))
}

fn history(leader: &mut Leader) -> Result<OrderHistory> {
    leader.order_history().map_err(|error| unavailable!("{error:#}"))
}

/// A receipt does not name the key, so a weaker one may have used the number with the same order,
/// and have had the `refusal`.
fn fate_by_key(
    history: &OrderHistory,
    signed: &SignedOrder,
    refusal: Option<OrderRefused>,
) -> Fate {
    let order = signed.unverified();
    let listed = history.latest.iter().find(|listed| listed.sequence == order.sequence);
    let is_ours = listed.is_some_and(|it| it.signer == signed.delegation().key);
    match refusal.map_or_else(|| history.fate_of(order), Fate::Refused) {
        Fate::Refused(why) if why.depends_on_the_key() && !is_ours => Fate::Void,
        Fate::Refused(OrderRefused::RetiresItself) if !signed.retires_itself() => Fate::Void,
        fate => fate,
    }
}
