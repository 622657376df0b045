//! What the nodes say of themselves and their cell, put together. Nothing here is authenticated.

use crate::cell::Cell;
use crate::config::{Address, Name, SeatConfig};
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, unanswered, unavailable};
use anyhow::Result;
use serde::Serialize;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::ids::{CellId, MachineTag, MemberId, SeatId};
use tallyguard_protocol::status::{
    CellView, Condition, NodeStatus, RestartObstacle, SeatState, SeatView,
};

/// A node that takes longer to answer counts as down.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Serialize)]
pub struct MeshStatus {
    /// The first cell's identity.
    pub mesh_id: Option<CellId>,
    pub healthy: bool,
    /// The least of any cell.
    pub failures_tolerated: u8,
    pub nodes: Vec<NodeReport>,
    pub cells: Vec<CellStatus>,
}

#[derive(Debug, Clone, Serialize)]
pub struct CellStatus {
    pub name: Name,
    pub id: Option<CellId>,
    /// It has a leader and a majority.
    pub open: bool,
    /// Every voter is alive and no swap is open.
    pub healthy: bool,
    pub failures_tolerated: u8,
    pub condition: Condition,
    /// The condition, in words.
    pub reason: String,
    /// The leader's.
    pub view: Option<CellView>,
    /// The numbers of the orders from this mesh directory whose outcome it has not learnt.
    pub unanswered_orders: Vec<u64>,
    #[serde(skip)]
    pub nodes: Vec<NodeReport>,
}

#[derive(Debug, Clone, Serialize)]
pub struct NodeReport {
    pub cell: Name,
    pub seat: SeatId,
    pub zone: String,
    pub address: String,
    pub member: Option<MemberId>,
    pub state: SeatState,
    pub leader: bool,
    pub security_version: Option<u32>,
    /// All that is amiss with a node that answers, in words.
    pub note: Option<String>,
    pub disk: Option<DiskFault>,
    pub restart_obstacle: Option<RestartObstacle>,
    pub pid: Option<u32>,
    pub data_dir: Option<PathBuf>,
    pub metrics_url: Option<String>,
}

pub fn of_mesh(mesh: &MeshDir) -> Result<MeshStatus> {
    let cells = in_parallel(&mesh.cells(), of_cell).into_iter().collect::<Result<Vec<_>>>()?;
    Ok(MeshStatus {
        mesh_id: cells.first().and_then(|cell| cell.id),
        healthy: !cells.is_empty() && cells.iter().all(|cell| cell.healthy),
        failures_tolerated: cells.iter().map(|cell| cell.failures_tolerated).min().unwrap_or(0),
        nodes: cells.iter().flat_map(|cell| cell.nodes.clone()).collect(),
        cells,
    })
}

/// Waits until every cell is healthy, and every node that runs has its place.
pub fn when_healthy(mesh: &MeshDir, timeout: Duration) -> Result<MeshStatus> {
    retry(timeout, || {
        let status = of_mesh(mesh)?;
        let unsettled = |cell: &&CellStatus| {
            !cell.healthy || cell.nodes.iter().any(|node| node.state == SeatState::Joining)
        };
        match status.cells.iter().find(unsettled) {
            None => Ok(status),
            Some(cell) => {
                Err(unavailable!("cell {} is not healthy: {}", cell.name, cell.trouble()))
            }
        }
    })
}

fn of_cell(cell: &Cell) -> Result<CellStatus> {
    let id = if cell.is_founded() { Some(cell.charter()?.id()) } else { None };
    let unanswered_orders = unanswered::of_cell(cell)?.iter().map(|it| it.sequence).collect();
    Ok(CellStatus { unanswered_orders, ..summarise(cell, id, &probe(cell)) })
}

pub(crate) fn of_identity(cell: &Cell, id: CellId) -> CellStatus {
    summarise(cell, Some(id), &probe(cell))
}

fn probe(cell: &Cell) -> Vec<Option<NodeStatus>> {
    let status = |(_, reply)| match reply {
        Ok(AdminReply::Status(status)) => Some(*status),
        _ => None,
    };
    cell.ask_all(&AdminRequest::Status, PROBE_TIMEOUT).into_iter().map(status).collect()
}

fn summarise(cell: &Cell, id: Option<CellId>, answers: &[Option<NodeStatus>]) -> CellStatus {
    let members = || answers.iter().flatten().filter(|node| id.is_some() && node.cell == id);
    let leads = |node: &&NodeStatus| node.leader == Some(node.member) && node.view.is_some();
    let leader = members().filter(leads).max_by_key(|node| node.term);
    let view = leader.and_then(|leader| leader.view.clone());
    let report = |(seat, answer): (_, &Option<_>)| report(cell, seat, id, answer.as_ref(), leader);
    let nodes: Vec<NodeReport> = cell.seats.iter().zip(answers).map(report).collect();

    // The leader takes a moment to notice a death, so count only the voters that answered too.
    let alive = nodes.iter().filter(|node| node.state == SeatState::Voter).count() as u8;
    let margin = view.as_ref().and_then(|view| {
        Some(alive.checked_sub(view.voters / 2 + 1)?.min(view.failures_tolerated))
    });
    let condition = match (margin, leader) {
        (Some(_), Some(leader)) => leader.condition,
        _ => why_closed(id, answers),
    };
    let margin = margin.filter(|_| condition == Condition::Open);
    let reason = if answers.iter().all(Option::is_none) {
        "no node answers".to_owned()
    } else {
        condition.to_string()
    };
    CellStatus {
        name: cell.name.clone(),
        id,
        open: margin.is_some(),
        healthy: margin.is_some()
            && view.as_ref().is_some_and(|view| view.healthy && alive >= view.voters),
        failures_tolerated: margin.unwrap_or(0),
        unanswered_orders: Vec::new(),
        condition,
        reason,
        view,
        nodes,
    }
}

fn why_closed(id: Option<CellId>, answers: &[Option<NodeStatus>]) -> Condition {
    let said = |condition: &Condition| {
        let ours = |node: &&NodeStatus| node.cell.is_none() || node.cell == id;
        answers.iter().flatten().filter(ours).any(|node| node.condition == *condition)
    };
    let gravest = [
        Condition::Halted,
        Condition::MajorityRestarted,
        Condition::DisksStalled,
        Condition::AwaitingCharter,
    ];
    gravest.into_iter().find(said).unwrap_or(Condition::NoMajority)
}

fn report(
    cell: &Cell,
    seat: &SeatConfig,
    id: Option<CellId>,
    answer: Option<&NodeStatus>,
    leader: Option<&NodeStatus>,
) -> NodeReport {
    let view = leader.and_then(|leader| leader.view.as_ref());
    let seen = view.and_then(|view| view.seats.iter().find(|seen| seen.seat.id == seat.id));
    let is_below_floor = |seen: &SeatView| seen.security_version < view.map(|view| view.node_floor);
    let is_revoked = |seen: &SeatView| {
        view.is_some_and(|view| view.revoked_machines.contains(&MachineTag::new(seen.seat.machine)))
    };
    let (state, note) = match (answer, seen) {
        (_, Some(seen)) if is_revoked(seen) => (SeatState::Down, Some("is on a revoked machine")),
        (None, _) => (SeatState::Down, None),
        (Some(node), _) if node.cell.is_none() => (SeatState::Joining, Some("awaits a charter")),
        (Some(node), _) if node.cell != id => (SeatState::Down, Some("runs under another charter")),
        (Some(node), _) if node.condition == Condition::ReleaseTooOld => {
            (SeatState::Joining, Some("runs a release that is too old for the cell"))
        }
        (Some(_), None) if view.is_some() => (SeatState::Down, Some("is not a seat of the cell")),
        (Some(node), None) => (node.state, None),
        (Some(node), Some(seen)) if seen.member != Some(node.member) => (SeatState::Joining, None),
        (Some(_), Some(seen)) if seen.state == SeatState::Joining && is_below_floor(seen) => {
            (SeatState::Joining, Some("is below the node floor"))
        }
        (Some(_), Some(seen)) if seen.state == SeatState::Down => {
            (SeatState::Down, Some("is not keeping up with the leader"))
        }
        (Some(_), Some(seen)) => (seen.state, seen.retired.then_some("is being removed")),
    };
    let member = answer.map(|node| node.member);
    let disk = answer.and_then(|node| node.disk);
    let restart_obstacle = answer.and_then(|node| node.restart_obstacle);
    let notes = [
        note.map(String::from),
        disk.map(|fault| fault.to_string()),
        restart_obstacle.map(|obstacle| obstacle.to_string()),
    ];
    NodeReport {
        cell: cell.name.clone(),
        seat: seat.id,
        zone: seat.zone.clone(),
        address: seat.client.to_string(),
        member: member.or(seen.and_then(|seen| seen.member)),
        state,
        leader: leader.is_some_and(|leader| Some(leader.member) == member),
        security_version: seen.and_then(|seen| seen.security_version),
        note: notes.into_iter().flatten().reduce(|first, next| format!("{first}; {next}")),
        disk,
        restart_obstacle,
        pid: None,
        data_dir: None,
        metrics_url: seat.metrics.map(|address| metrics_url(address, &seat.client)),
    }
}

/// A node that listens on every address is reached where its clients reach it.
fn metrics_url(metrics: SocketAddr, client: &Address) -> String {
    match metrics.ip().is_unspecified() {
        true => format!("http://{}:{}/metrics", client.host(), metrics.port()),
        false => format!("http://{metrics}/metrics"),
    }
}

impl CellStatus {
    /// Why the cell is not healthy.
    pub fn trouble(&self) -> String {
        if !self.open {
            return self.reason.clone();
        }
        let troubles = [
            (self.seats(|node| node.state == SeatState::Down), "are down"),
            (self.seats(|node| node.disk.is_some()), "have a faulty disk"),
            (self.seats(|node| node.state == SeatState::Joining), "are joining"),
        ];
        match troubles.into_iter().find(|(seats, _)| !seats.is_empty()) {
            Some((seats, trouble)) => format!("seats {seats:?} {trouble}"),
            None => "a voter is behind, a swap is open, or the config lacks a voter's seat".into(),
        }
    }

    pub fn seats(&self, whose: impl Fn(&NodeReport) -> bool) -> Vec<SeatId> {
        self.nodes.iter().filter(|node| whose(node)).map(|node| node.seat).collect()
    }
}
