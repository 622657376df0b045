//! Drafting the plan of a recovery: which log the successor starts from, and who its voters are.

use super::{
    Charter, DraftError, LogPosition, LogSummary, MAX_PREDECESSORS, Offer, OperatorRecords,
    PlanDetail, Recovery, VerifiedOffer, charter, verify_offers,
};
use crate::cell::{RecoveryRule, Seated};
use crate::ids::{CellId, Hash, MemberId, PublicKey, SeatId, prefix};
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
    // A retired release could misreport its logs, or hand out the new cell's secret.
    let is_retired = |node: &&VerifiedOffer| logs().any(|(_, log)| is_below_floors(node, log));
    if let Some(retired) = nodes.iter().find(is_retired) {
        return Err(DraftError::BelowFloor(retired.member));
    }
    let revoked =
        |node: &VerifiedOffer| logs().find_map(|(_, log)| log.revoked_seat_on(node.machine));
    if let Some(seat) = nodes.iter().find_map(revoked) {
        return Err(DraftError::Revoked(seat));
    }
    let (bootstrap_node, chosen, voters) = logs()
        .filter_map(|(holder, log)| Some((holder, log, log.voter_set_seating(holder.machine)?)))
        .max_by_key(|(_, log, _)| (log.position.rank(), log.position.committed))
        .ok_or(DraftError::NoLogs)?;
    let reaches: Vec<_> = logs().map(|(holder, log)| (holder.machine, log.position)).collect();
    let mut recovery = count_logs(certificate.id(), chosen, &reaches)?;
    if let Some((operator, silent)) = operator.zip(silent) {
        let tips = logs().filter_map(|(node, log)| Some((node.member, log.detail.as_ref()?.tips?)));
        recovery.detail = Some(check_against(old, operator, chosen, silent, tips.collect())?);
    }

    let used = logs().map(|(_, log)| log.generation).fold(certificate.generation, u16::max);
    let generation = used.checked_add(1).ok_or(DraftError::NoGenerationLeft)?.max(min_generation);
    let founders = seat_founders(chosen, voters, bootstrap_node, &nodes)?;
    Ok(charter(rules, bootstrap_node, founders, generation, Some(recovery)))
}

fn is_below_floors(node: &VerifiedOffer, log: &LogSummary) -> bool {
    node.security_version < log.node_floor || node.signer_serial < log.signer_floor
}

/// Checks `chosen` against the operator's records. The `silent` seats made no offer.
fn check_against(
    old: &Charter,
    operator: &OperatorRecords,
    chosen: &LogSummary,
    silent: Vec<SeatId>,
    tips: BTreeSet<(MemberId, Hash)>,
) -> Result<PlanDetail, DraftError> {
    let detail = chosen.detail.as_ref().ok_or(DraftError::OldRelease)?;
    let mut without = BTreeSet::from_iter(silent);
    if !Bug::PlanTrustsAnyMachine.is_planted() {
        operator.check_receipts(detail)?;
        without.extend(operator.check_seats(chosen, detail)?);
    }
    Ok(PlanDetail {
        operator: OperatorRecords { without, ..operator.clone() },
        last_order: detail.last_order,
        tips,
        earlier: old.predecessors().into_iter().take(MAX_PREDECESSORS - 1).collect(),
    })
}

/// Checks that `chosen` would win an election among the logs that were read, counted by member.
fn count_logs(
    from: CellId,
    chosen: &LogSummary,
    reaches: &[(PublicKey, LogPosition)],
) -> Result<Recovery, DraftError> {
    let voters: BTreeSet<Seated> = chosen.voter_sets.iter().flatten().copied().collect();
    let votes = |member| voters.iter().any(|voter| voter.member == member);
    let outreaches = |log: &&LogPosition| {
        log.committed > chosen.position.last_index
            || (votes(log.member) && log.rank() > chosen.position.rank())
    };
    if let Some(log) = reaches.iter().map(|(_, log)| log).find(outreaches) {
        return Err(DraftError::BetterLogElsewhere(log.member));
    }
    let (mut found, mut missing, mut copied) = (Vec::new(), Vec::new(), Vec::new());
    for &voter in &voters {
        let copies = || reaches.iter().filter(|(_, log)| log.member == voter.member);
        let Some(&(_, best)) = copies().max_by_key(|(_, log)| (log.rank(), log.halted)) else {
            missing.push(voter);
            continue;
        };
        found.push((voter.seat, best));
        let home = chosen.machine_of(voter.seat);
        if !best.halted && copies().all(|&(machine, _)| Some(machine) != home) {
            copied.push(voter.seat);
        }
    }
    let lacks_majority = |voter_set: &Vec<Seated>| {
        2 * voter_set.iter().filter(|voter| missing.contains(voter)).count() >= voter_set.len()
    };
    if chosen.voter_sets.iter().any(lacks_majority) {
        return Err(DraftError::TooFewLogs(missing.iter().map(|voter| voter.seat).collect()));
    }
    let (chosen, volumes) = (chosen.position, chosen.volumes);
    Ok(Recovery { from, chosen, volumes, found, missing, copied, detail: None })
}

/// Seats the new voters. An absent seat gets a member that never runs, for a joiner to replace.
fn seat_founders(
    log: &LogSummary,
    voters: &[Seated],
    bootstrap_node: &VerifiedOffer,
    nodes: &[VerifiedOffer],
) -> Result<Vec<Seated>, DraftError> {
    let (mut founders, mut absent) = (Vec::new(), Vec::new());
    for &Seated { seat, .. } in voters {
        let machine = log.machine_of(seat);
        let present =
            std::iter::once(bootstrap_node).chain(nodes).find(|node| Some(node.machine) == machine);
        let member = present.map(|node| node.member).unwrap_or_else(|| {
            absent.push(seat);
            MemberId(prefix(&Hash::of("tallyguard vacant seat", &(bootstrap_node.member, seat)).0))
        });
        founders.push(Seated { seat, member });
    }
    if 2 * absent.len() >= voters.len() { Err(DraftError::Absent(absent)) } else { Ok(founders) }
}
