//! What a root holder reads before signing a charter, or the confirmation of one.

use super::RootDocument;
use crate::records::floor_advice::shut_out_by;
use tallyguard_protocol::authority::Authority;
use tallyguard_protocol::cell::RecoveryRule;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::{
    Charter, LastOrder, LogDamage, LogPosition, PlanDetail, Recovery,
};
use tallyguard_protocol::ids::MachineTag;
use tallyguard_protocol::order::Action;
use tallyguard_recovery_rules::{ConfirmationRequest, Proposal, assumptions};

/// A lost cell cannot say what it enforced, so no tool can check this.
const NO_FLOOR_IS_MISSING: &str = "If another cell of this mesh is down or lost, every workstation's \
    mesh directory was merged in before this was drafted. The new cell SERVES whatever was revoked or \
    shut out only from a copy that was not.";

/// Holders with no record see the same whether or not there is one, so no tool can check this either.
pub const NO_OTHER_FOUNDING: &str = "No other founding of this cell is in use, or no holder has lost \
    or restored its record. If a quorum of the holders has, an abandoned founding can SERVE BESIDE the \
    true cell, where a used volume boots empty. After losing a record, sign and enrol only from the \
    newest mesh directory.";

pub fn describe_proposal(proposal: &Proposal) -> String {
    let (certificate, body) = (proposal.charter.certificate.unverified(), &proposal.charter.body);
    let Authority { roots, platform_root, .. } = &body.rules.authority;
    let needed = proposal.charter.signatures_needed();
    let occasion = if body.recovery.is_some() { "The recovery of a cell" } else { "A new cell" };
    let mut lines = vec![
        format!("{occasion}."),
        format!("  mesh           {}", body.rules.authority.fingerprint()),
        format!("  identity       {}", certificate.id()),
        format!("  lineage        {}", certificate.lineage),
        format!("  generation     {}", certificate.generation),
        format!("  platform root  {platform_root}"),
        format!("  roots          {needed} of these must sign"),
    ];
    lines.extend(roots.iter().map(|root| format!("                 {root}")));
    lines.push(format!("  recovery       {}", describe_rule(body.rules.recovery)));
    if body.recovery.is_none() {
        lines.push(format!("Its seats, of which the first {} vote:", body.rules.voters));
        lines.extend(body.rules.seats.iter().map(|seat| {
            format!("  seat {} in zone {:?}, on machine {}", seat.id, seat.zone, seat.machine)
        }));
    }
    lines.push("The attested nodes that will start it:".into());
    lines.extend(proposal.offers.iter().map(|offer| {
        let node = offer.token.unverified();
        format!(
            "  member {} on machine {:.16}: image {}, security version {}, signer serial {}{}",
            node.key.member_id(),
            node.machine,
            node.manifest.image,
            node.manifest.security_version,
            node.signer_serial,
            if proposal.charter.leaves_out(offer) { " (only its logs are used)" } else { "" },
        )
    }));
    if let Some(plan) = &body.recovery {
        lines.extend(describe_recovery(plan, proposal));
        let voters: Vec<_> = body.founders.iter().map(|founder| founder.seat).collect();
        lines.push(format!("Its first voters are seats {voters:?}."));
    }
    lines.extend(describe_floors(&proposal.charter.floors(), &pending_floors(proposal)));
    lines.extend(warnings(proposal));
    lines.extend(describe_assumptions(&proposal.charter, Some(proposal)));
    lines.join("\n")
}

fn describe_recovery(plan: &Recovery, proposal: &Proposal) -> Vec<String> {
    let mut lines = vec![format!("It succeeds {}, whose voters' logs are:", plan.from)];
    let stopped = proposal.final_members();
    lines.extend(plan.found.iter().map(|(seat, log)| {
        let ended = if stopped.contains(&log.member) { ", ended" } else { "" };
        format!(
            "  seat {seat}, member {}: to entry {} of term {}{}{}{}",
            log.member,
            log.last_index,
            log.last_term,
            if log.halted { ", from memory on a halt" } else { ended },
            if plan.copied.contains(seat) { ", a COPY from another machine" } else { "" },
            if *log == plan.chosen { " (chosen)" } else { "" },
        )
    }));
    let vacant = Vec::from_iter(proposal.succeeds.iter().flat_map(Charter::vacant_members));
    lines.extend(plan.missing.iter().map(|voter| {
        let fate =
            if vacant.contains(&voter.member) { "vacant, so it has no log" } else { "MISSING" };
        format!("  seat {}, member {}: {fate}", voter.seat, voter.member)
    }));
    if plan.found.iter().all(|(_, log)| *log != plan.chosen) {
        let LogPosition { member, last_index, last_term, .. } = plan.chosen;
        lines.push(format!(
            "  member {member}, which is no voter: to entry {last_index} of term {last_term} (chosen)"
        ));
    }
    lines.extend(plan.detail.iter().flat_map(|detail| describe_records(detail, proposal)));
    lines.push(format!("The new cell starts with {} volumes.", plan.volumes));
    lines
}

fn describe_records(
    PlanDetail { operator, last_order, .. }: &PlanDetail,
    proposal: &Proposal,
) -> Vec<String> {
    let mut lines =
        vec!["It was checked against the operator's list of seats, spares too:".to_owned()];
    lines.extend(operator.seats.iter().map(|seat| {
        let has_offered =
            proposal.offers.iter().any(|it| it.token.unverified().machine == seat.machine);
        let part = match operator.without.contains(&seat.id) {
            true if has_offered => "LEFT OUT of the successor, but its logs are used",
            true => "LEFT OUT; it may have voted, and may hold later writes",
            false => "made an offer",
        };
        format!("  seat {}, on machine {:.16}: {part}", seat.id, seat.machine)
    }));
    let unlisted =
        operator.without.iter().filter(|&&id| operator.seats.iter().all(|it| it.id != id));
    lines.extend(unlisted.map(|id| {
        format!("  seat {id}, which only the logs list: LEFT OUT; it may hold later writes")
    }));
    let number = |order: &Option<LastOrder>| {
        order.map_or("none".to_owned(), |order| match order.is_carried_out {
            true => format!("number {}", order.sequence),
            false => format!("number {}, which was refused or not finished", order.sequence),
        })
    };
    lines.push(format!(
        "The last order in the chosen log is {}. The last that the operator has a receipt for is {}.",
        number(last_order),
        number(&operator.last_order),
    ));
    lines
}

fn describe_floors(floors: &FloorLevels, pending: &[Action]) -> Vec<String> {
    let line = |order: &Action| {
        let mark = if pending.contains(order) { " (NO LOG has this order)" } else { "" };
        format!("  {}{mark}", shut_out_by(order))
    };
    let mut lines = Vec::from_iter(FloorLevels::default().orders_to_reach(floors).iter().map(line));
    lines.extend((!pending.is_empty()).then(|| {
        "An order that no log has is pending in the mesh directory, even if it was withdrawn. If it is \
         a mistake, have its file in cells/CELL/floors deleted, and the plan made again."
            .into()
    }));
    let heading = match lines.is_empty() {
        true => "It starts with no floor and no revoked machine.",
        false => "From its first moment it shuts out:",
    };
    lines.insert(0, heading.into());
    lines.extend(
        floors
            .awaits_entries()
            .then(|| "It is one of several cells, so no first boot creates a volume.".into()),
    );
    lines
}

/// What a plan has from the mesh directory alone.
pub(super) fn pending_floors(plan: &Proposal) -> Vec<Action> {
    let (Some(earlier), Ok(mut known)) = (&plan.succeeds, plan.floors_in_logs()) else {
        return Vec::new();
    };
    known.raise_to(&earlier.floors());
    known.orders_to_reach(&plan.charter.floors())
}

pub(super) fn warnings(proposal: &Proposal) -> Vec<String> {
    let dropped = proposal.cleared.iter().map(warn_of_a_dropped_revocation).collect();
    let inherited = warn_of_an_unused_source(proposal)
        .into_iter()
        .chain(warn_of_the_abandoned(proposal))
        .collect();
    [warn_of_later_identities(proposal), warn_of_unread_writes(proposal), dropped, inherited]
        .concat()
}

/// Without a waiver, the holders' records show whether such a one was confirmed.
fn warn_of_the_abandoned(proposal: &Proposal) -> impl Iterator<Item = String> {
    let records = proposal.charter.operator_records().filter(|_| proposal.charter.has_waiver());
    let later = || proposal.offers.iter().flat_map(|offer| &offer.statement.unverified().later);
    let abandoned = records.into_iter().flat_map(|it| &it.abandoned);
    abandoned.filter(move |&&id| later().any(|it| it.is(id))).map(|id| {
        format!(
            "WARNING: this plan abandons {id:.16}, which has logs on some seats. If a quorum has \
             confirmed that one, all that it has acked is lost."
        )
    })
}

fn warn_of_an_unused_source(proposal: &Proposal) -> Option<String> {
    let earlier = proposal.succeeds.as_ref()?.body.recovery.as_ref()?;
    (!proposal.reads_an_activation()).then(|| {
        format!(
            "WARNING: the identity being recovered never served. Its logs hold only what its own \
             plan took from {:.16}, so any acked write that plan lacked is lost here too.",
            earlier.from
        )
    })
}

/// What a recovery's document says that other cells' may say too.
pub(super) fn notes(document: &RootDocument) -> Vec<String> {
    let Some(charter) = document.charter() else { return Vec::new() };
    let rules = &charter.body.rules;
    let mut notes = vec![format!("It is in the mesh {}.", rules.authority.fingerprint())];
    if let RootDocument::Proposal(proposal) = document {
        notes.push(format!("Recovery is {}.", describe_rule(rules.recovery)));
        notes.push(
            "Every seat made an offer from the machine that the chosen log names, and that log ends \
             its orders where the operator's receipts do."
                .into(),
        );
        notes.extend(proposal.offers.iter().map(|offer| {
            let node = offer.token.unverified();
            format!(
                "Nodes start it with image {}, security version {}, signer serial {}.",
                node.manifest.image, node.manifest.security_version, node.signer_serial
            )
        }));
    } else {
        notes.push(
            "The successor has opened. Once enough roots have signed, it can serve, and the cell can \
             never go back to an earlier identity."
                .into(),
        );
    }
    notes.push(describe_floors(&charter.floors(), &[]).join("\n"));
    let evidence = match document {
        RootDocument::Proposal(proposal) => Some(&**proposal),
        RootDocument::Confirmation(request) => request.plan.as_deref(),
        RootDocument::Delegation(_) | RootDocument::Halt(_) => None,
    };
    notes.extend(assumptions(charter, evidence).iter().map(|it| format!("A signer vouches: {it}")));
    notes
}

fn describe_rule(rule: RecoveryRule) -> &'static str {
    match rule {
        RecoveryRule::Forbidden => "forbidden for ever",
        RecoveryRule::Allowed => "allowed; programs follow a successor once it is activated",
        RecoveryRule::WithNewManifests => "allowed; programs need new manifests for a successor",
    }
}

/// A host can make up such a file, so only a plan with a waiver is refused for one.
fn warn_of_later_identities(proposal: &Proposal) -> Vec<String> {
    let plan = proposal.charter.body.recovery.iter().flat_map(|plan| &plan.detail);
    let warnings = plan.flat_map(|plan| {
        proposal.offers.iter().filter_map(|offer| {
            let later = plan.operator.unknown_successor(offer.statement.unverified())?;
            Some(format!(
                "WARNING: machine {:.16} holds logs of a later identity, {later}. That is harmless \
                 if it was never confirmed, and a true record refuses this plan if it was.",
                offer.token.unverified().machine
            ))
        })
    });
    warnings.collect()
}

fn warn_of_a_dropped_revocation(machine: &MachineTag) -> String {
    format!(
        "WARNING: a log REVOKES machine {machine}, and only that machine's own log says that the \
         order never took effect. The plan believes it, and drops the revocation. Sign only if you \
         know for yourself that the order was withdrawn, and that the machine's secrets are safe. \
         A thief of them could forge this, undo acked writes, and get the new cell's secret."
    )
}

fn warn_of_unread_writes(proposal: &Proposal) -> Vec<String> {
    let mut lines = Vec::from_iter(proposal.withheld.iter().map(|seat| {
        format!(
            "WARNING: seat {seat} offered a log that this plan does not use, and did not hand it \
             over. If that seat is honest and another is not, it may be the only log of acked \
             writes. Plan again, or copy its files to another seat's machine."
        )
    }));
    lines.extend(proposal.damaged_logs().into_iter().map(|(member, machine, damage)| {
        let proof = match damage {
            LogDamage::InItsFiles => String::new(),
            LogDamage::Unchecked => {
                " No damage was found, but its release left no way to tell.".into()
            }
            LogDamage::Witnessed { by } => {
                format!(" It is an old copy or has lost its end, as the log of member {by} shows.")
            }
        };
        format!(
            "WARNING: the log of member {member} on machine {machine:.16} is DAMAGED, and only its \
             first part is used.{proof} An acked write is lost if no other log has it."
        )
    }));
    lines
}

fn describe_assumptions(charter: &Charter, plan: Option<&Proposal>) -> Vec<String> {
    let mut lines: Vec<_> =
        assumptions(charter, plan).iter().map(|it| format!("  - {it}")).collect();
    if charter.body.recovery.is_none() {
        lines.extend([NO_FLOOR_IS_MISSING, NO_OTHER_FOUNDING].map(|it| format!("  - {it}")));
    }
    if !lines.is_empty() {
        lines.insert(0, "A signer vouches for each of these:".into());
    }
    lines
}

pub(super) fn describe_confirmation(request: &ConfirmationRequest) -> String {
    let (charter, review) = (&request.charter, request.proof.statement.unverified());
    let mut lines = vec![
        "The confirmation of a recovery.".to_owned(),
        format!("  identity       {}", charter.id()),
        format!("  lineage        {}", charter.body.rules.lineage()),
        format!("  generation     {}", charter.generation()),
        format!(
            "It has opened with {} volumes, and committed entry {}. Once {} roots have signed, it \
             can serve, and the cell can never go back to an earlier identity.",
            review.view.volumes,
            review.index,
            charter.signatures_needed(),
        ),
    ];
    lines.extend(describe_floors(&charter.floors(), &[]));
    lines.extend(describe_assumptions(charter, request.plan.as_deref()));
    lines.join("\n")
}
