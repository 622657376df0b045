//! Whether the cell goes on from a successor that is not known to have been activated. Only
//! `--abandon` leads back from that.

use super::lost_orders;
use super::offers::present_offers;
use super::saved_plan::{check_pending_floors, has_only_owed_floors};
use crate::cell::{ANSWER_TIMEOUT, Cell};
use crate::records::directory;
use crate::records::receipts::Receipts;
use crate::unavailable;
use crate::waiting::{in_parallel, retry};
use anyhow::{Result, anyhow, bail};
use std::collections::BTreeSet;
use std::time::Duration;
use tallyguard_control::admin_client::ask_for_activation;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::activation::verify_answer;
use tallyguard_protocol::founding::{Charter, VerifiedCharter};
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_recovery_rules::{
    CellDirectory, DirectoryChange, PlanOptions, SuccessorVerdict, lack_of_logs,
};

/// Fails unless the cell may go on from `successor`. It waits up to `timeout` for the seats.
pub(super) fn check_successor(
    cell: &Cell,
    directory: &CellDirectory,
    successor: &Charter,
    options: &PlanOptions,
    dry_run: bool,
    timeout: Duration,
) -> Result<()> {
    let (id, old) = (successor.id(), cell.verified_charter()?);
    if options.abandon.contains(&id) {
        bail!("this directory would go on from {id:.16}. {}", choices(directory, id, options));
    }
    if let Some(order) = lost_orders::lacked_by(cell, directory, successor)?
        && !is_shown_activated(cell, id)
    {
        return Err(lost_orders::refusal(cell, directory, id, order, &way_back(id, options)));
    }
    let is_unasked = !directory.is_settled(id) && options.go_on_from != Some(id);
    if let Some(plan) = directory.sent_plan(id).filter(|_| is_unasked) {
        check_pending_floors(cell, plan)?;
        if !has_only_owed_floors(directory, plan)? {
            bail!(
                "the successor {id:.16} has a floor or a revocation that this directory does not ask for. {}",
                choices(directory, id, options)
            );
        }
    }
    let objectors = retry(timeout, || {
        let offers = present_offers(cell, &old, &options.seats, &BTreeSet::new());
        let (verdict, raised) = directory.weigh_successor(successor, options, &offers);
        if !dry_run {
            directory::keep_objections(cell, &raised)?;
        }
        match verdict {
            SuccessorVerdict::Objected(seats) => Ok(seats),
            SuccessorVerdict::Unheard(seats) if !is_shown_activated(cell, id) => {
                Err(ask_for_old_logs(cell, id, &seats))
            }
            _ => match lack_of_logs(successor, options, &offers).filter(|_| is_unasked) {
                Some(silent) if !offers.is_empty() && !is_shown_activated(cell, id) => {
                    Err(match silent.is_empty() {
                        true => anyhow!(
                            "too few seats have logs of the successor {id:.16} to recover it. {}",
                            choices(directory, id, options)
                        ),
                        false => ask_for_old_logs(cell, id, &silent),
                    })
                }
                _ => Ok(Vec::new()),
            },
        }
    })?;
    if objectors.is_empty() {
        return Ok(());
    }
    let finding = format!(
        "the successor {id:.16} has not read the old logs that seats {objectors:?} have offered, and \
         they may hold more acked writes than it began with"
    );
    // A plan from the old logs may need --accept-damage too, so that flag makes no choice.
    let has_no_choice = directory.is_confirmed(id) && options.accept_damage;
    if options.go_on_from != Some(id) && !has_no_choice && !is_shown_activated(cell, id) {
        bail!("{finding}. {}", choices(directory, id, options));
    }
    say(format_args!("WARNING: {finding}. Verify every volume of cell {}", cell.name));
    Ok(())
}

/// Whether the cell had better stay with the old logs. With no waiver, the holders' records refuse a
/// plan from those if a quorum did confirm `successor`.
pub(super) fn is_dead_end(
    cell: &Cell,
    directory: &CellDirectory,
    successor: &Charter,
    options: &PlanOptions,
) -> Result<bool> {
    let is_forced =
        options.waiver || options.go_on_from.is_some() || !directory.refusals.is_empty();
    if is_forced || directory.unconfirmed_plan(successor.id()).is_none() {
        return Ok(false);
    }
    let offers = present_offers(cell, &cell.verified_charter()?, &options.seats, &BTreeSet::new());
    Ok(lack_of_logs(successor, options, &offers).is_some_and(|silent| silent.is_empty()))
}

/// Goes back from the current identity, if it is to be abandoned. Only a node that was started with
/// its charter could tell that its logs are of no use.
pub(super) fn go_back(cell: &Cell, options: &PlanOptions, dry_run: bool) -> Result<()> {
    let id = cell.charter()?.id();
    if !options.abandon.contains(&id) {
        return Ok(());
    }
    let directory = directory::read_for_drafting(cell)?;
    let has_served = Receipts::of(cell).any_has_served(&[id])?;
    let Some(source) =
        directory.source_before(id).filter(|_| !has_served && !is_shown_activated(cell, id))
    else {
        bail!("{id:.16} cannot be abandoned, since the cell has gone on to it for good");
    };
    let source = source.clone().into_verified(&directory.rules.origin())?;
    if dry_run {
        bail!("without --dry-run, the cell would go back to {:.16}", source.id());
    }
    directory::write(cell, DirectoryChange::Current(&source))?;
    say(format_args!(
        "The cell has gone back to {:.16}. Copy {:?} to each node's machine, and start the recovery \
         nodes again.",
        source.id(),
        cell.charter_path()
    ));
    Ok(())
}

/// The one that the operator has named. One that never started could not be recovered.
pub(super) fn started_successor(
    cell: &Cell,
    directory: &CellDirectory,
    id: CellId,
    options: &PlanOptions,
) -> Result<VerifiedCharter> {
    let old = cell.verified_charter()?;
    let offers = present_offers(cell, &old, &options.seats, &BTreeSet::new());
    let found = directory.started(&old, &Vec::from_iter(&offers)).find(|it| it.id() == id).cloned();
    found.ok_or_else(|| {
        unavailable!(
            "the recovery nodes that run show too few logs of a successor {id:.16} from this directory. \
             Check that identity, and start the others with {:?}",
            cell.charter_path()
        )
    })
}

fn is_shown_activated(cell: &Cell, id: CellId) -> bool {
    let answers = in_parallel(&cell.seats, |seat| ask_for_activation(&seat.client, ANSWER_TIMEOUT));
    let mut shown = answers.iter().flatten().filter_map(|it| verify_answer(it, &cell.authority));
    shown.any(|it| it.unverified().cell == id)
}

fn choices(directory: &CellDirectory, id: CellId, options: &PlanOptions) -> String {
    if directory.is_confirmed(id) {
        return "The holders have confirmed it, so the cell cannot go back. Go on from it with \
                --accept-damage, and verify every volume"
            .into();
    }
    format!(
        "Ask the holders, and merge any other directory that was used for it. If no quorum has \
         confirmed it, it never served: {}. Otherwise add `--go-on-from {id}`, and verify every volume",
        way_back(id, options)
    )
}

fn way_back(id: CellId, options: &PlanOptions) -> String {
    let last = match options.waiver {
        true => format!("plan with `--abandon {id}`"),
        false => {
            "have the next plan signed by a quorum of holders who have not confirmed it".into()
        }
    };
    format!("delete the cell's confirmation.json and any refusal files, and {last}")
}

fn ask_for_old_logs(cell: &Cell, id: CellId, seats: &[SeatId]) -> anyhow::Error {
    unavailable!(
        "the recovery waits for nodes. Before the cell goes on from its successor {id:.16}, seats \
         {seats:?} must offer their old logs. Copy {:?} to their machines, make sure that the old node \
         is dead there, and start `tallyguard node --start recover`. Then run this command again, with \
         --without for each seat whose machine is gone. If a machine has a later charter, give its copy \
         of the mesh directory to `tallyguard config merge` instead",
        cell.charter_path()
    )
}
