//! Drafting the plan of a recovery from the nodes' offers.

use super::seating::Seating;
use super::{
    Charter, DraftError, LogSummary, MAX_PREDECESSORS, Offer, OfferedLog, OperatorRecords,
    PlanDetail, Recovery, VerifiedOffer, charter, choose_log, verify_offers,
};
use crate::cell::{RecoveryRule, Seat};
use crate::ids::{CellId, Hash, MemberId, SeatId};
use crate::planted::Bug;
use crate::token::EnclaveSigned;
use std::collections::BTreeSet;

/// Drafts the charter that succeeds `old`.
///
/// Its generation is the lowest that is safe and is at least `min_generation`, which should be above
/// that of every charter that nodes were ever sent.
pub fn draft_recovery(
    old: &Charter,
    operator: &OperatorRecords,
    offers: &[EnclaveSigned<Offer>],
    min_generation: u16,
) -> Result<Charter, DraftError> {
    draft(old, Some(operator), offers, min_generation)
}

/// With no `operator`, this gives the plan that release 0.1 drafted, which no founder accepts now.
pub(super) fn draft(
    old: &Charter,
    operator: Option<&OperatorRecords>,
    offers: &[EnclaveSigned<Offer>],
    min_generation: u16,
) -> Result<Charter, DraftError> {
    let rules = &old.body.rules;
    let certificate = old.verify(&rules.origin())?;
    if rules.recovery == RecoveryRule::Forbidden {
        return Err(DraftError::RecoveryForbidden);
    }
    let nodes = verify_offers(rules, Some(certificate.id()), offers)?;
    let silent = match operator {
        Some(_) if Bug::PlanTrustsAnyMachine.is_planted() => Some(Vec::new()),
        Some(_) if Bug::PlanHidesSilentSeat.is_planted() => Some(Vec::new()),
        _ => operator.map(|operator| operator.check_offers(&nodes)).transpose()?,
    };
    let logs =
        || nodes.iter().flat_map(|holder| holder.offer.logs.iter().map(move |log| (holder, log)));
    // A retired release could misreport its logs, or hand out the new cell's secret. An uncommitted
    // floor of an earlier term may be void, which only the reports show: the safeguards have the rest.
    let last_term = logs().map(|(_, log)| log.position.last_term).max();
    let binding = || {
        logs().map(|(_, log)| log).filter(|LogSummary { position, .. }| {
            Some(position.last_term) == last_term || position.committed == position.last_index
        })
    };
    let is_retired = |node: &&VerifiedOffer| binding().any(|log| is_below_floors(node, log));
    if let Some(retired) = nodes.iter().find(is_retired) {
        return Err(DraftError::BelowFloor(retired.member));
    }
    let revoked =
        |node: &VerifiedOffer| binding().find_map(|log| log.revoked_seat_on(node.machine));
    if let Some(seat) = nodes.iter().find_map(revoked) {
        return Err(DraftError::Revoked(seat));
    }
    let takes_part = |machine| operator.is_none_or(|operator| !operator.leaves_out(machine));
    let running = Vec::from_iter(nodes.iter().copied().filter(|node| takes_part(node.machine)));
    let offered = Vec::from_iter(logs().map(|(node, log)| OfferedLog {
        machine: node.machine,
        log,
        is_left_out: !takes_part(node.machine),
    }));
    let chosen = offered[choose_log(&offered, &old.vacant_members())?];
    let bootstrap_node = choose_bootstrap_node(chosen, &running).ok_or_else(|| {
        DraftError::TooFewNodes(chosen.log.seats.iter().map(|it| it.id).collect())
    })?;
    let chosen = chosen.log;
    let listed = operator.iter().flat_map(|operator| operator.seats_not_left_out());
    let seating = Seating::new(chosen, bootstrap_node, &running, listed)?;
    let mut recovery = list_logs(certificate.id(), chosen, &offered);
    if let Some((operator, silent)) = operator.zip(silent) {
        let tips = logs().filter_map(|(node, log)| Some((node.member, log.detail.as_ref()?.tips?)));
        let detail = check_against(old, operator, chosen, &seating.added, silent, tips.collect())?;
        recovery.detail = Some(detail);
    }

    let used = logs().map(|(_, log)| log.generation).fold(certificate.generation, u16::max);
    let generation = used.checked_add(1).ok_or(DraftError::NoGenerationLeft)?.max(min_generation);
    let founders = seating.founders(bootstrap_node)?;
    Ok(charter(rules, bootstrap_node, founders, generation, Some(recovery)))
}

/// The node that read the chosen log. If that one is left out, the log is carried to another.
fn choose_bootstrap_node<'a>(
    chosen: OfferedLog,
    running: &'a [VerifiedOffer<'a>],
) -> Option<&'a VerifiedOffer<'a>> {
    let has_read = |node: &VerifiedOffer| node.offer.logs.iter().any(|log| log == chosen.log);
    let fitness = |node: &&VerifiedOffer| {
        let votes = chosen.log.voter_set_seating(node.machine).is_some();
        let is_reader = node.machine == chosen.machine && has_read(node);
        (is_reader, votes, chosen.log.is_open_to(node.machine))
    };
    running.iter().max_by_key(fitness)
}

fn is_below_floors(node: &VerifiedOffer, log: &LogSummary) -> bool {
    node.security_version < log.node_floor || node.signer_serial < log.signer_floor
}

/// Checks `chosen` against the operator's records. The `silent` seats made no offer.
fn check_against(
    old: &Charter,
    operator: &OperatorRecords,
    chosen: &LogSummary,
    added: &[&Seat],
    silent: Vec<SeatId>,
    tips: BTreeSet<(MemberId, Hash)>,
) -> Result<PlanDetail, DraftError> {
    let detail = chosen.detail.as_ref().ok_or(DraftError::OldRelease)?;
    let mut without = BTreeSet::from_iter(silent);
    if !Bug::PlanTrustsAnyMachine.is_planted() {
        operator.check_receipts(detail)?;
        without.extend(operator.check_seats(chosen, detail, added)?);
    }
    Ok(PlanDetail {
        operator: OperatorRecords { without, ..operator.clone() },
        last_order: detail.last_order,
        tips,
        earlier: old.predecessors().into_iter().take(MAX_PREDECESSORS - 1).collect(),
    })
}

/// Lists, for the signers, whose logs were read of those who vote in `chosen`.
fn list_logs(from: CellId, chosen: &LogSummary, offered: &[OfferedLog]) -> Recovery {
    let (mut found, mut missing, mut copied) = (Vec::new(), Vec::new(), Vec::new());
    for &voter in BTreeSet::from_iter(chosen.voters()) {
        let copies = || offered.iter().filter(|it| it.log.position.member == voter.member);
        let positions = copies().map(|it| it.log.position);
        let Some(best) = positions.max_by_key(|log| (log.rank(), log.halted)) else {
            missing.push(voter);
            continue;
        };
        found.push((voter.seat, best));
        let home = chosen.machine_of(voter.seat);
        if !best.halted && copies().all(|it| Some(it.machine) != home) {
            copied.push(voter.seat);
        }
    }
    let (chosen, volumes) = (chosen.position, chosen.volumes);
    Recovery { from, chosen, volumes, found, missing, copied, detail: None }
}
