//! Whether a cell serves, which only its signed answer shows, and what its nodes say besides.

mod closing;
mod link_faults;
mod node_report;
mod node_views;
mod survey;
#[cfg(test)]
mod tests;
mod unproved;

pub use node_report::NodeReport;
pub use survey::DEFAULT_TIMEOUT;
pub(crate) use survey::{latest_review, why_silent};
pub(crate) use unproved::IF_A_FOUNDER_IS_UNHEARD;

use crate::asking::gateway_word;
use crate::cell::Cell;
use crate::files::config::Name;
use crate::records::floor_advice;
use crate::records::known_cells;
use crate::records::unanswered;
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, unavailable};
use anyhow::Result;
use serde::Serialize;
use std::time::{Duration, Instant};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::{CellId, Lineage, SeatId};
use tallyguard_protocol::status::{CellView, Condition, SeatState};

#[derive(Debug, Clone, Serialize)]
pub struct MeshStatus {
    /// The first cell's identity.
    pub mesh_id: Option<CellId>,
    pub healthy: bool,
    /// The least of any cell.
    pub failures_tolerated: u8,
    pub failures_tolerated_after_zone: u8,
    pub nodes: Vec<NodeReport>,
    pub cells: Vec<CellStatus>,
    /// Why `cells` are not the whole mesh, though that was asked for.
    pub incomplete: Option<String>,
}

#[derive(Debug, Clone, Serialize)]
pub struct CellStatus {
    pub name: Name,
    pub id: Option<CellId>,
    /// It has signed a fresh answer, which took a round of a majority of its voters.
    pub open: bool,
    /// Every voter is alive and in touch with the others, and no change of voters is open.
    pub healthy: bool,
    pub failures_tolerated: u8,
    /// How many more voters may fail after the worst zone's loss, once spares have come in.
    pub failures_tolerated_after_zone: u8,
    /// The same in words, with advice. Empty unless it is healthy, since a repair comes first.
    #[serde(skip)]
    pub zone_advice: Vec<String>,
    pub condition: Condition,
    pub verdict: CellVerdict,
    /// The condition, in words.
    pub reason: String,
    /// The seats that were asked, which are those in the config.
    pub covers: Vec<SeatId>,
    /// Pairs of seats whose nodes run, but cannot reach each other in good time.
    pub faulty_links: Vec<[SeatId; 2]>,
    /// The leader's, or another voter's if no leader answers.
    pub view: Option<CellView>,
    /// Its records, less the redirects and tombstones. None below level 5, or if it is not open.
    pub live_volumes: Option<u64>,
    pub placement: Option<Placement>,
    /// The numbers of the orders from this mesh directory whose outcome it has not learnt.
    pub unanswered_orders: Vec<u64>,
    /// A warning for each floor or revocation that this mesh directory has for it, and `view` lacks.
    pub lacks: Vec<String>,
    #[serde(skip)]
    pub nodes: Vec<NodeReport>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CellVerdict {
    Healthy,
    Degraded,
    /// Its nodes are copying its first state, or it awaits its activation.
    Opening,
    /// Another identity of the cell has signed a fresh answer.
    Superseded,
    /// There is no proof that it serves, and it may.
    OutOfReach,
    /// Too few of the listed seats still run a member.
    Closed,
}

/// Whether a cell gets further volumes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    Open,
    Cordoned,
    Leaving,
}

impl Placement {
    pub fn of(cell: Lineage, view: &CellView) -> Self {
        match view.takes_volumes() {
            _ if FloorLevels::from(view).is_leaving(cell) => Self::Leaving,
            true => Self::Open,
            false => Self::Cordoned,
        }
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Cordoned => "cordoned",
            Self::Leaving => "leaving",
        }
    }
}

/// Of the cell of that name, or else of all. Each has until `timeout` to sign an answer.
pub fn of_mesh(
    mesh: &MeshDir,
    only: Option<&str>,
    timeout: Option<Duration>,
) -> Result<MeshStatus> {
    let cells = if only.is_some() { vec![mesh.cell(only)?] } else { mesh.cells() };
    let cells = in_parallel(&cells, |cell| of_cell(cell, timeout));
    let cells = cells.into_iter().collect::<Result<Vec<_>>>()?;
    let incomplete = only.map_or_else(|| check_are_all(mesh, &cells).err(), |_| None);
    let of_unseen_cell = incomplete.is_some().then_some(0);
    let least = |margin: fn(&CellStatus) -> u8| {
        cells.iter().map(margin).chain(of_unseen_cell).min().unwrap_or(0)
    };
    Ok(MeshStatus {
        mesh_id: cells.first().and_then(|cell| cell.id),
        healthy: incomplete.is_none() && !cells.is_empty() && cells.iter().all(|cell| cell.healthy),
        failures_tolerated: least(|cell| cell.failures_tolerated),
        failures_tolerated_after_zone: least(|cell| cell.failures_tolerated_after_zone),
        nodes: cells.iter().flat_map(|cell| cell.nodes.clone()).collect(),
        cells,
        incomplete: incomplete.map(|why| format!("{why:#}")),
    })
}

/// A config may leave cells out on purpose, so this fails only for one that the directory does not
/// know. A host can fake its node's view, which therefore only prompts the question to the cell.
fn check_are_all(mesh: &MeshDir, cells: &[CellStatus]) -> Result<()> {
    let known = known_cells::chartered_lineages(mesh)?;
    for (cell, status) in mesh.cells().into_iter().zip(cells).filter(|(_, it)| it.open) {
        if let Some((id, view)) = status.id.zip(status.view.as_ref())
            && let Err(why) = known_cells::check_siblings(mesh, &cell, view, &known)
        {
            let review = survey::signed_review(&cell, id).ok_or(why)?;
            known_cells::check_siblings(mesh, &cell, &review.view, &known)?;
        }
    }
    Ok(())
}

/// Waits until every cell is healthy, and every node that runs has its place.
pub fn when_healthy(mesh: &MeshDir, only: Option<&str>, timeout: Duration) -> Result<MeshStatus> {
    let started = Instant::now();
    let status = retry(timeout, || {
        let status = of_mesh(mesh, only, Some(timeout.saturating_sub(started.elapsed())))?;
        let unsettled = |cell: &&CellStatus| {
            !cell.healthy
                || cell
                    .nodes
                    .iter()
                    .any(|node| matches!(node.state, SeatState::Joining | SeatState::Parked))
        };
        match status.cells.iter().find(unsettled) {
            None => Ok(status),
            Some(cell) => {
                Err(unavailable!("cell {} is not healthy: {}", cell.name, cell.trouble()))
            }
        }
    })?;
    match &status.incomplete {
        Some(why) => Err(unavailable!("not every cell was asked: {why}")),
        None => Ok(status),
    }
}

fn of_cell(cell: &Cell, timeout: Option<Duration>) -> Result<CellStatus> {
    let charter = cell.is_founded().then(|| cell.charter()).transpose()?;
    let unanswered_orders = unanswered::of_cell(cell)?.iter().map(|it| it.sequence).collect();
    let mut status = survey::survey(cell, charter.as_ref(), timeout);
    if charter.is_some()
        && (status.verdict == CellVerdict::Closed
            || status.condition == Condition::MajorityRestarted)
        && let Err(why) = gateway_word::check_none_reaches(cell)
    {
        (status.verdict, status.condition) = (CellVerdict::OutOfReach, Condition::NoMajority);
        status.reason = format!("{why:#}");
    }
    let mut lacks = status.view.as_ref().map_or(Vec::new(), |it| floor_advice::lacking(cell, it));
    let mut shown = status.view.clone().filter(|_| status.open);
    let mut is_signed = false;
    // A node may have yet to apply an order that the cell has signed for.
    if status.open
        && (!lacks.is_empty() || shown.as_ref().is_some_and(closing::needs_a_review))
        && let Some(review) = charter.as_ref().and_then(|it| survey::signed_review(cell, it.id()))
    {
        lacks = floor_advice::lacking(cell, &review.view);
        (shown, is_signed) = (Some(review.view), true);
    }
    if let Some((charter, view)) = charter.as_ref().zip(shown)
        && !(is_signed && closing::needs_a_review(&view))
    {
        lacks.extend(closing::unproved_floors(cell, charter.id(), &view));
    }
    let seen = charter.as_ref().zip(status.view.as_ref());
    let placement = seen.map(|(charter, view)| Placement::of(charter.body.rules.lineage(), view));
    let counts = seen.filter(|(_, view)| status.open && view.level >= 5);
    let live_volumes = counts.and_then(|(charter, _)| survey::live_volumes(cell, charter.id()));
    Ok(CellStatus { unanswered_orders, lacks, live_volumes, placement, ..status })
}

impl CellStatus {
    /// The verdict, as it follows the cell's name in a sentence.
    pub fn headline(&self) -> &'static str {
        match self.verdict {
            CellVerdict::Healthy => "is healthy",
            CellVerdict::Degraded => "is DEGRADED",
            CellVerdict::Opening => "is OPENING",
            CellVerdict::Superseded => "is SUPERSEDED",
            CellVerdict::OutOfReach => "gave NO PROOF that it serves",
            CellVerdict::Closed => "is CLOSED",
        }
    }

    /// Why the cell is not healthy.
    pub fn trouble(&self) -> String {
        if !self.open {
            return self.reason.clone();
        }
        if !self.has_leader() {
            return "it has signed an answer, but no node that answers here shows a leader".into();
        }
        if let Some([from, to]) = self.faulty_links.first() {
            let more = match self.faulty_links.len() - 1 {
                0 => String::new(),
                more => format!(", and {more} more"),
            };
            return format!(
                "the link between seats {from} and {to} is cut or slow{more}; mend the network, \
                 and restart no node"
            );
        }
        let troubles = [
            (self.seats(|node| node.cut_off), "run, but are cut off or slow"),
            (self.seats(|node| node.state == SeatState::Down), "are down"),
            (self.seats(|node| node.disk.is_some()), "have a faulty disk"),
            (self.seats(|node| node.state == SeatState::Joining), "are joining"),
        ];
        match troubles.into_iter().find(|(seats, _)| !seats.is_empty()) {
            Some((seats, trouble)) => format!("seats {seats:?} {trouble}"),
            None => "a voter is behind, has a slow disk or does not answer here, the voters are \
                 changing, or the config lacks a voter's seat"
                .into(),
        }
    }

    fn has_leader(&self) -> bool {
        self.nodes.iter().any(|node| node.leader)
    }

    pub fn seats(&self, whose: impl Fn(&NodeReport) -> bool) -> Vec<SeatId> {
        self.nodes.iter().filter(|node| whose(node)).map(|node| node.seat).collect()
    }
}
