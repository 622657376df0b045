//! How far a recovery has come. Hosts can lie about it, which only suggests a step that is refused.

use crate::cell::Cell;
use crate::config::SeatConfig;
use crate::directory;
use crate::hearsay::Hearsay;
use crate::leader::Leader;
use anyhow::Result;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_protocol::status::NodeStatus;
use tallyguard_succession::{CellDirectory, Proposal, SuccessionError};

/// How long a node is given to say what it is, and a cell to show that it serves.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

pub enum NextStep {
    /// This identity serves.
    Nothing(CellId),
    /// These seats still run the identity to be recovered.
    Halt(Vec<SeatId>),
    Plan,
    SignPlan(Box<Charter>),
    Apply,
}

/// A plan on file is kept only if it leaves out the seats in `without`, and has any `waiver` asked for.
pub fn next_step(cell: &Cell, without: &[SeatId], waiver: bool) -> Result<NextStep> {
    let (directory, current) = (directory::read(cell)?, cell.verified_charter()?);
    let status = |(seat, reply): (&SeatConfig, Hearsay)| match reply
        .believe_because("it only suggests a step")
    {
        Ok(AdminReply::Status(status)) => Some((seat.id, (**status).clone())),
        _ => None,
    };
    let nodes: Vec<_> = cell
        .ask_all(&AdminRequest::Status, ANSWER_TIMEOUT)
        .into_iter()
        .filter_map(status)
        .collect();
    let proposal = directory.proposal.as_ref();
    if let Some(proposal) = proposal.filter(|it| is_as_asked(&it.charter, without, waiver))
        && can_open(proposal, &nodes)
        && let Some(step) = step_for(&directory, proposal)
    {
        return Ok(step);
    }
    let is_member = |node: &NodeStatus| node.cell == Some(current.id()) && node.view.is_some();
    let members: Vec<_> = nodes.iter().filter(|(_, node)| is_member(node)).map(|it| it.0).collect();
    if members.is_empty() {
        return Ok(NextStep::Plan);
    }
    let mut leader = Leader::of(cell.clone(), ANSWER_TIMEOUT)?;
    Ok(match leader.challenge(&current) {
        Ok(_) => NextStep::Nothing(current.id()),
        Err(_) if leader.review().is_ok() => NextStep::Apply,
        Err(_) => NextStep::Halt(members),
    })
}

fn is_as_asked(charter: &Charter, without: &[SeatId], waiver: bool) -> bool {
    let Some(plan) = charter.body.recovery.as_ref().and_then(|plan| plan.detail.as_ref()) else {
        return false;
    };
    without.iter().all(|seat| plan.operator.without.contains(seat))
        && (charter.has_waiver() || !waiver)
}

/// Whether the launches that a plan needs still run: all that it reads tips from, and a majority.
fn can_open(proposal: &Proposal, nodes: &[(SeatId, NodeStatus)]) -> bool {
    let charter = &proposal.charter;
    let runs = |member| nodes.iter().any(|(_, node)| node.member == member);
    let (body, id) = (&charter.body, Some(charter.id()));
    let plan = body.recovery.iter().flat_map(|plan| &plan.detail);
    let readers = plan.flat_map(|plan| &plan.tips).map(|&(reader, _)| reader);
    let mut needed = readers.filter(|&it| !proposal.carries_logs_of(it));
    let founders = body.founders.iter().filter(|founder| runs(founder.member)).count();
    nodes.iter().any(|(_, node)| node.cell == id && node.leader == Some(node.member))
        || (2 * founders > body.founders.len() && runs(body.bootstrap_node) && needed.all(runs))
}

/// None if the proposal has been overtaken, so that a new one is needed.
fn step_for(directory: &CellDirectory, proposal: &Proposal) -> Option<NextStep> {
    let charter = &proposal.charter;
    let is_confirmed =
        |id| directory.confirmation.iter().any(|it| it.charter.id() == id && it.is_complete());
    let is_up_to_date = directory.check_is_up_to_date(charter).is_ok();
    match directory.check_proposal(proposal) {
        Ok(_) if is_up_to_date || is_confirmed(charter.id()) => Some(NextStep::Apply),
        Err(SuccessionError::NotSigned(_)) if is_up_to_date && !directory.is_refused(proposal) => {
            Some(NextStep::SignPlan(Box::new(charter.clone())))
        }
        _ => None,
    }
}
