//! Giving a cell orders, and waiting for their effects.

use crate::asking::leader::Leader;
use crate::asking::{gaps, latest};
use crate::cell::Cell;
use crate::files::document::Document;
use crate::files::keys;
use crate::policy::order_checks::{pending_effect, stranded_by};
use crate::policy::{deciding, pending};
use crate::records::floor_notes::FloorEvent;
use crate::records::floor_records::{self, Scope};
use crate::records::unanswered::{self, Fate};
use crate::records::{exported, withdrawals};
use crate::volumes::{move_harm, moves};
use crate::{MeshDir, invalid, unavailable, volumes};
use anyhow::{Context, Result, anyhow};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::limits::OrderKind;
use tallyguard_protocol::order::{Action, MovingVolume, Order, OrderRefused, SignedOrder};

const STILL_WORKING: &str = "the cell accepted the order, and is still working on it";

impl Document for SignedOrder {
    const FORMAT: &'static str = "order";
}

/// Gives each cell its orders, in turn, and waits for their effects.
pub fn give(
    mesh: &MeshDir,
    signer: &Signer,
    drafts: Vec<(Cell, Action)>,
    timeout: Duration,
) -> Result<Vec<Order>> {
    give_while(mesh, signer, drafts, |_| Ok(()), timeout)
}

/// The same, for as long as `check` passes before each order.
fn give_while(
    mesh: &MeshDir,
    signer: &Signer,
    drafts: Vec<(Cell, Action)>,
    check: impl Fn(&mut Leader) -> Result<()>,
    timeout: Duration,
) -> Result<Vec<Order>> {
    drafts.iter().try_for_each(|(_, action)| keys::check_may_order(signer, action))?;
    drafts.iter().try_for_each(|(_, action)| exported::check_can_note(&mesh.path, action))?;
    let (mut accepted, count) = (Vec::new(), drafts.len());
    let give_all = |to_note: mpsc::Sender<Action>| {
        let mut resends = Vec::new();
        for (cell, action) in drafts {
            let mut leader = Leader::of(cell.clone(), timeout)?;
            moves::check(mesh, &mut leader, signer.delegation.unverified(), &action)?;
            check(&mut leader)?;
            if action == Action::Skip {
                let view = leader.review()?.view;
                let next =
                    Order { cell: leader.id(), sequence: view.next_order, action: Action::Skip };
                withdrawals::put_in_question(&cell, &next, &FloorLevels::from(&view))?;
            }
            let outcome =
                pending::around(&cell, (&action, Scope::OneCell), FloorEvent::Given, || {
                    deciding::order(&mut leader, signer, &action)
                });
            accepted.extend(outcome.as_ref().ok().cloned());
            let order = settle_after(mesh, &cell, &mut leader, outcome)
                .map_err(|error| volumes::after_refusal(mesh, (&cell, &action), error, timeout))?;
            to_note.send(order.action.clone()).ok();
            keep_behind_unsettled(&cell, &order)?;
            // One resend that is stuck must not keep the others from correcting their addresses.
            match action {
                Action::Resend { .. } | Action::MoveById { .. } => resends.push((leader, action)),
                _ => await_effect(&mut leader, &action)?,
            }
        }
        resends.into_iter().try_for_each(|(mut leader, action)| await_effect(&mut leader, &action))
    };
    let (to_note, unnoted) = mpsc::channel();
    let outcome = thread::scope(|scope| {
        let noting = scope.spawn(|| note_as_they_come(mesh, unnoted));
        let outcome = give_all(to_note);
        noting.join().expect("noting does not panic").and(outcome)
    });
    // After the register has been written, since this may correct it.
    let check = |order: &Order| moves::check_arrived(mesh, &order.action, timeout);
    match outcome.and_then(|()| accepted.iter().try_for_each(check)) {
        Ok(()) => Ok(accepted),
        Err(error) if accepted.is_empty() => Err(error),
        Err(error) => Err(error.context(describe_accepted(&accepted, count))),
    }
}

/// A command that waits for a move is often killed. Each write of the register takes all the orders
/// that have been accepted meanwhile, so no order waits for one.
fn note_as_they_come(mesh: &MeshDir, accepted: mpsc::Receiver<Action>) -> Result<()> {
    accepted.iter().try_for_each(|first| {
        let batch = Vec::from_iter(std::iter::once(first).chain(accepted.try_iter()));
        volumes::record(mesh, batch.iter())
    })
}

/// The error of a later step speaks only of that step, and may say that nothing was done.
fn describe_accepted(accepted: &[Order], count: usize) -> String {
    let line = |Order { cell, sequence, action }: &Order| {
        let kind = OrderKind::name(OrderKind::of(action));
        let names = Vec::from_iter(action.named_volumes().iter().map(|volume| &volume.name));
        let names = if names.is_empty() { String::new() } else { format!(", for {names:?}") };
        // Seats and moves take their time.
        let is_whole = matches!(action, Action::DestroyNamed(_) | Action::SetProgram { .. });
        let verb = if is_whole { "carried out" } else { "accepted" };
        format!("\n  cell {cell:.16} has {verb} order {sequence} ({kind}){names}")
    };
    let lines = String::from_iter(accepted.iter().map(line));
    format!(
        "{} of this command's {count} orders WERE ACCEPTED, and stand:{lines}\nafter that",
        accepted.len()
    )
}

/// Gives a cell an order that was signed elsewhere, and waits for its effect. Returns it, unless
/// the effect came about in another way.
pub fn submit(
    mesh: &MeshDir,
    signed: &SignedOrder,
    scope: Scope,
    timeout: Duration,
) -> Result<Option<Order>> {
    let order = signed.verify(&mesh.authority).map_err(|error| invalid!("{error}"))?;
    exported::check_can_note(&mesh.path, &order.action)?;
    let cell = addressee(mesh, order)?;
    let mut leader = Leader::of(cell.clone(), timeout)?;
    let stands = || describe_accepted(std::slice::from_ref(order), 1);
    if order.cell != leader.id() {
        let (history, floors) =
            (leader.order_history()?, FloorLevels::from(&leader.review()?.view));
        let is_in_force = FloorLevels::of(&order.action).is_some_and(|floor| floors.cover(&floor));
        let withdrawal = Order { action: Action::Skip, ..*order };
        return match history.fate_of(order) {
            Fate::CarriedOut => await_effect(&mut leader, &order.action)
                .and_then(|()| moves::check_arrived(mesh, &order.action, timeout))
                .map(|()| Some(order.clone()))
                .with_context(stands),
            Fate::Refused(refusal) => Err(refusal.into()),
            _ if is_in_force && history.fate_of(&withdrawal) == Fate::CarriedOut => Err(invalid!(
                "order {} was withdrawn, though cell {} now enforces at least as much",
                order.sequence,
                cell.name
            )),
            // A recovery raises the floors that were pending, and lists no order for them.
            _ if is_in_force => {
                say(format_args!("cell {} already enforces what the order asks for", cell.name));
                Ok(None)
            }
            fate @ Fate::Void => Err(invalid!(
                "the order is for {:.16}, which is no cell's current identity: {}",
                order.cell,
                fate.describe(order)
            )),
            fate => Err(unavailable!("{}", fate.describe(order))),
        };
    }
    let mut is_news = unanswered::of_cell(&cell)?.contains(order);
    let outcome = pending::around_signed(&cell, (order, scope), || {
        let view = leader.review()?.view;
        // Later orders may have gone unanswered too, and the register must get them all in order.
        if is_news && order.sequence < view.next_order {
            try_to_settle(mesh, &cell, &mut leader)?;
            is_news = unanswered::of_cell(&cell)?.contains(order);
        }
        is_news |= order.sequence.saturating_add(1) >= view.next_order;
        // An order whose number is used may have moved the volumes already.
        if order.sequence >= view.next_order {
            moves::check(mesh, &mut leader, signed.delegation(), &order.action)?;
        }
        if order.action == Action::Skip && is_news && order.sequence <= view.next_order {
            withdrawals::put_in_question(&cell, order, &FloorLevels::from(&view))?;
        }
        deciding::submit(&mut leader, signed, &view)
    });
    settle_after(mesh, &cell, &mut leader, outcome)?;
    let mut finish = || {
        // A repeat of an old order must not undo what later ones have put in the register.
        if is_news {
            keep_behind_unsettled(&cell, order)?;
            volumes::record(mesh, [&order.action].into_iter())?;
        }
        await_effect(&mut leader, &order.action)?;
        moves::check_arrived(mesh, &order.action, timeout)
    };
    finish().map(|()| Some(order.clone())).with_context(stands)
}

pub fn addressee(mesh: &MeshDir, order: &Order) -> Result<Cell> {
    let is_or_was = |it: Charter| it.id() == order.cell || it.predecessors().contains(&order.cell);
    let is_addressed = |cell: &Cell| cell.charter().is_ok_and(is_or_was);
    mesh.cells().into_iter().find(is_addressed).ok_or_else(|| {
        invalid!("the order is for {:.16}, which is no cell's current identity", order.cell)
    })
}

/// Waits until an accepted order has had its effect on the seats, or its volumes have arrived.
fn await_effect(leader: &mut Leader, action: &Action) -> Result<()> {
    if let Some((volumes, _)) = action.as_move() {
        return moves::await_arrival(leader, volumes).context(STILL_WORKING);
    }
    let view = leader.view_when(|review| pending_effect(action, review)).context(STILL_WORKING)?;
    if let Some((_, words)) = stranded_by(action, &view) {
        say(format_args!("warning: {words}; upgrade them, or remove their seats"));
    }
    match *action {
        // A receipt stays true for ever, but a permit does not.
        Action::Permit(seat) if view.permit != Some(seat) => {
            Err(anyhow!("that permit has already ended, so seat {seat} must not stop; get another"))
        }
        _ => Ok(()),
    }
}

/// Says what became of the cell's unanswered orders, and notes in the register what they did. A
/// failure is only reported, since the notes stay for the next command.
pub fn settle(mesh: &MeshDir, cell: &Cell, leader: &mut Leader) {
    if let Err(error) = try_to_settle(mesh, cell, leader) {
        say(format_args!("cell {} still has unanswered orders: {error:#}", cell.name));
    }
}

fn try_to_settle(mesh: &MeshDir, cell: &Cell, leader: &mut Leader) -> Result<()> {
    let orders = unanswered::of_cell(cell)?;
    if orders.is_empty() {
        return Ok(());
    }
    let history = leader.order_history()?;
    for order in orders {
        let fate = history.fate_of(&order);
        say(format_args!("cell {}: {}", cell.name, fate.describe(&order)));
        if fate == Fate::CarriedOut {
            volumes::record(mesh, [&order.action].into_iter())?;
        }
        let withdrawal = Order { action: Action::Skip, ..order };
        if history.fate_of(&withdrawal) == Fate::CarriedOut {
            withdrawals::note_if_last_request(cell, &order, withdrawal)?;
        }
        if fate != Fate::Open {
            floor_records::warn_if_still_pending(cell, &order.action, || leader.review())?;
            unanswered::forget(cell, &order)?;
        }
    }
    Ok(())
}

/// Settling a note writes to the register. So while an earlier one is left, this order needs a note
/// too, to be written after it again.
fn keep_behind_unsettled(cell: &Cell, order: &Order) -> Result<()> {
    // Notes are in order only within one cell, so one is kept only where another would do harm.
    let would_undo_it = |earlier: &Order| {
        let (theirs, ours) = match (&earlier.action, &order.action) {
            (Action::SetProgram { volumes: theirs, .. }, Action::SetProgram { volumes, .. }) => {
                (&theirs[..], &volumes[..])
            }
            (theirs, ours) if theirs.as_move().and(ours.as_move()).is_some() => {
                (theirs.named_volumes(), ours.named_volumes())
            }
            _ => return false,
        };
        earlier.sequence < order.sequence
            && theirs.iter().any(|it| ours.iter().any(|our| our.name == it.name))
    };
    if unanswered::of_cell(cell)?.iter().any(would_undo_it) {
        unanswered::note(cell, order)?;
    }
    Ok(())
}

/// Settles once the cell has decided a later order, and passes on that order's `outcome`.
fn settle_after<T>(
    mesh: &MeshDir,
    cell: &Cell,
    leader: &mut Leader,
    outcome: Result<T>,
) -> Result<T> {
    if outcome.as_ref().err().is_none_or(|error| error.is::<OrderRefused>()) {
        settle(mesh, cell, leader);
    }
    outcome
}

/// Gives the `drafts` that bring the volumes to `to`, and returns once they have all arrived. The operator
/// knows what these `floors` of that cell would stop.
pub fn move_volumes(
    mesh: &MeshDir,
    signer: &Signer,
    drafts: Vec<(Cell, Action)>,
    names: &[String],
    (to, floors): (&Cell, &FloorLevels),
    timeout: Duration,
) -> Result<Vec<Order>> {
    // The old cell would have the volumes' programs pin this identity.
    latest::check(to)?;
    let lineage = to.rules()?.lineage();
    // The register notes a move once it is accepted, so these may still be on their way.
    let mut noted = volumes::registered(mesh, names)?;
    noted.retain(|(_, entry)| entry.home.kept_by == lineage);
    let awaited = Vec::from_iter(noted.iter().map(|(volume, _)| volume.clone()));
    let (mut done, mut have_arrived) = (Vec::new(), moves::have_arrived(&awaited, to, timeout));
    let mut sources = Vec::new();
    for from in mesh.cells().into_iter().filter(|cell| cell.name != to.name && cell.is_founded()) {
        sources.push((Some(from.rules()?.lineage()), from));
    }
    // Those that the register names come first, so that no other is needed if it is right.
    sources.sort_by_key(|(source, _)| noted.iter().all(|(_, entry)| entry.came_from != *source));
    for (source, from) in sources {
        // Release 0.1 did not note where a volume came from, so any cell may hold one up.
        let may_be_anywhere = drafts.is_empty() && !have_arrived;
        let sent = noted.iter().filter(|(_, entry)| entry.came_from == source || may_be_anywhere);
        let sent: Vec<MovingVolume> = sent.map(|(volume, _)| volume.clone()).collect();
        let review = match have_arrived {
            _ if sent.is_empty() => continue,
            // Only its receipt can be missing.
            true => gaps::review_unless_down(&from, timeout)?,
            false => Some(Leader::of(from.clone(), timeout)?.review()?),
        };
        if review.is_some_and(|review| review.view.moving > 0) {
            done.extend(give(mesh, signer, moves::resends_of(&from, &sent, to, false)?, timeout)?);
            have_arrived = moves::have_arrived(&awaited, to, timeout);
        }
    }
    moves::check_all_held(mesh, &awaited, to, timeout)?;
    let check = |from: &mut Leader| move_harm::check_has_not_grown(from, to, floors);
    done.extend(give_while(mesh, signer, drafts, check, timeout)?);
    Ok(done)
}
