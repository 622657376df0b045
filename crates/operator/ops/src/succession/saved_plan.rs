//! Before each step, a saved plan is weighed against the logs that are on offer now.

use super::founding::enrolled_seat;
use super::offers::present_offers;
use crate::asking::gaps;
use crate::asking::recovery::Statuses;
use crate::cell::Cell;
use crate::records::{directory, exported, silences, withdrawals};
use crate::waiting::retry;
use crate::{MeshDir, Unavailable, unavailable};
use anyhow::{Result, bail};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::founding::{OperatorRecords, VerifiedCharter};
use tallyguard_protocol::ids::SeatId;
use tallyguard_recovery_rules::{CellDirectory, LateLog, Proposal};

/// A node learns within this time that its data path leads elsewhere, or that a log was copied in.
const NOTICE: Duration = Duration::from_secs(1);

pub(super) struct SavedPlan<'a> {
    pub proposal: &'a Proposal,
    pub records: &'a OperatorRecords,
    pub old: &'a VerifiedCharter,
}

impl<'a> SavedPlan<'a> {
    pub fn of(directory: &'a CellDirectory) -> Option<Self> {
        let proposal = directory.saved_plan().filter(|it| !it.is_plan_of_earlier_release())?;
        let (records, old) = (proposal.charter.operator_records()?, directory.current.as_ref()?);
        Some(Self { proposal, records, old })
    }
}

/// Every seat that has ever offered a log which may keep more than `plan`, now that these are `late`.
pub(super) fn objectors(
    cell: &Cell,
    directory: &CellDirectory,
    plan: &Proposal,
    late: &BTreeMap<SeatId, LateLog>,
) -> Result<Vec<SeatId>> {
    let (raised, mut seats) = (plan.objections(late), directory.objectors(plan.charter.id()));
    directory::keep_objections(cell, &raised)?;
    seats.extend(raised.iter().map(|it| it.seat));
    Ok(Vec::from_iter(seats))
}

/// Whether the logs or the directory still ask for all that `plan` shuts out.
pub(super) fn has_only_owed_floors(directory: &CellDirectory, plan: &Proposal) -> Result<bool> {
    let mut owed = plan.floors_in_logs()?;
    owed.raise_to(&directory.floors);
    Ok(owed.cover(&plan.charter.floors()))
}

pub(super) fn check_pending_floors(cell: &Cell, plan: &Proposal) -> Result<()> {
    let pending = plan.floors_in_logs()?.orders_to_reach(&plan.charter.floors());
    withdrawals::check_plan(cell, &plan.charter, &pending)
}

/// Fails unless the saved plan stands. Once the holders have confirmed its successor there is no way
/// back, so only then does it matter whether the operator `accepts_loss`.
pub(super) fn check(
    mesh: &MeshDir,
    cell: &Cell,
    accepts_loss: bool,
    timeout: Duration,
) -> Result<()> {
    let directory = directory::read(cell)?;
    // The installation refuses any other, and says why.
    let signed =
        SavedPlan::of(&directory).filter(|it| directory.check_proposal(it.proposal).is_ok());
    let Some(saved) = signed else { return Ok(()) };
    let is_confirmed = directory.is_confirmed(saved.proposal.charter.id());
    let remedy = if is_confirmed {
        "The holders have confirmed its successor, so the cell cannot go back. Keep those seats' files \
         as evidence, activate it with `tallyguard recover --accept-damage`, and verify every volume"
    } else if directory.has_sent(saved.proposal) {
        "Let no holder confirm it. Start every recovery node again, and plan again"
    } else {
        "Plan again"
    };
    if !is_confirmed {
        check_pending_floors(cell, saved.proposal)?;
        if !has_only_owed_floors(&with_restriction(cell, directory.clone())?, saved.proposal)? {
            bail!(
                "the plan has a floor or a revocation that this directory does not ask for. {remedy}"
            );
        }
    }
    let seats = Vec::from_iter(cell.seats.iter().flat_map(|seat| enrolled_seat(mesh, seat)));
    // Or a disk that was mounted just before this command would not count.
    if !saved.proposal.unheard_seats(&[], |_| false).is_empty() {
        std::thread::sleep(NOTICE);
    }
    let mut silent = Vec::new();
    let weighed = retry(timeout, || {
        let late;
        (late, silent) = late_and_silent_seats(cell, &directory, &saved, &seats)?;
        if late.is_empty() && !silent.is_empty() {
            return Err(unavailable!("{}", describe_silence(&silent)));
        }
        Ok(late)
    });
    // The flag may have been given for the plan's own damage, so it passes nothing that is news.
    let overrides =
        is_confirmed && silences::show(cell, saved.proposal.charter.id(), &silent)? && accepts_loss;
    let finding = match weighed {
        Ok(late) if late.is_empty() => return Ok(()),
        Ok(late) => {
            let mut finding = format!(
                "seats {late:?} offer logs that the plan lacks, so it may lose acked writes"
            );
            if is_confirmed && !silent.is_empty() {
                finding += &format!(". Also, {}", describe_silence(&silent));
            }
            let known = directory.objectors(saved.proposal.charter.id());
            if !overrides || late.iter().any(|seat| !known.contains(seat)) {
                bail!("{finding}. {remedy}");
            }
            finding
        }
        Err(unheard) if !unheard.is::<Unavailable>() => return Err(unheard),
        Err(unheard) if overrides => unheard.to_string(),
        Err(unheard) => {
            let way_on = match is_confirmed {
                true => "activate the successor with `tallyguard recover --accept-damage`",
                false => "run `tallyguard recover` with --without for that seat",
            };
            return Err(unavailable!(
                "{unheard}. Mend what each node logs, or start `tallyguard node --start recover` there \
                 unless it is reading its disk, and run this again. Only if a seat's disk is gone, {way_on}"
            ));
        }
    };
    say(format_args!("WARNING: {finding}. Verify every volume of cell {}", cell.name));
    Ok(())
}

/// The plan's [`objectors`], and the silent seats that could be.
fn late_and_silent_seats(
    cell: &Cell,
    directory: &CellDirectory,
    saved: &SavedPlan,
    seats: &[Seat],
) -> Result<(Vec<SeatId>, Vec<SeatId>)> {
    let (plan, without) = (saved.proposal, &saved.records.without);
    let offers = present_offers(cell, saved.old, seats, without);
    let mut on_offer = directory.late_logs(plan, &offers, without);
    let successors = directory.late_successors(plan, &offers, without);
    let successors = successors.iter().map(|&(seat, _)| seat);
    // Until then a new plan weighs those files, and an objection would have it wait for an old log.
    if directory.is_confirmed(plan.charter.id()) {
        on_offer.extend(successors.clone().map(|seat| (seat, LateLog::MayKeepMore)));
    }
    let late = objectors(cell, directory, plan, &on_offer)?.into_iter().chain(successors);
    let late = Vec::from_iter(BTreeSet::from_iter(late));
    let statuses = LazyCell::new(|| Statuses::ask_even_if_slow(cell));
    Ok((late, plan.unheard_seats(&offers, |launch| statuses.runs_on_its_disk(launch))))
}

fn describe_silence(seats: &[SeatId]) -> String {
    format!(
        "seats {seats:?} may hold logs that the plan has not read, since their recovery nodes have \
         stopped, as they do when a log turns up, or cannot follow their data paths"
    )
}

/// The logs may have lost any order, such as the one that restricted the cell.
pub(super) fn with_restriction(cell: &Cell, mut directory: CellDirectory) -> Result<CellDirectory> {
    exported::check_is_whole(cell.mesh_path())?;
    if gaps::is_one_of_several(&MeshDir::open(cell.mesh_path())?, cell)? {
        directory.floors.await_entries();
    }
    Ok(directory)
}
