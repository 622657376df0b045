//! What the nodes say of themselves and their cell, put together. Nothing here is authenticated.

mod link_faults;
mod node_views;
#[cfg(test)]
mod tests;

use crate::asking::seat_line::SeatLine;
use crate::asking::unlisted::UnlistedSeats;
use crate::cell::Cell;
use crate::files::config::{Address, Name, SeatConfig};
use crate::records::unanswered;
use crate::waiting::{in_parallel, retry};
use crate::{MeshDir, unavailable};
use anyhow::Result;
use node_views::{LEAST_MAJORITY, NodeViews};
use serde::Serialize;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tallyguard_control::admin_client::AdminError;
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::disk::DiskFault::{self, Hung};
use tallyguard_protocol::ids::{CellId, MachineTag, MemberId, SeatId};
use tallyguard_protocol::status::{
    CellView, Condition, NodeStatus, RestartObstacle, SeatState, SeatView,
};

/// A node that takes longer to answer counts as down.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// While a majority answers and none of it leads, the nodes are asked again for this long.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(3);
const ELECTION_PAUSE: Duration = Duration::from_millis(25);
/// One answer cannot tell a hung disk from a slow one, so they get this long to finish a write.
const HUNG_TIMEOUT: Duration = Duration::from_secs(5);
/// A node reports no fault for a second after each write.
const HUNG_PAUSE: Duration = Duration::from_millis(100);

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
    /// A majority of its voters is in touch, so it serves running programs.
    pub open: bool,
    /// Every voter is alive and in touch with the others, and no change of voters is open.
    pub healthy: bool,
    pub failures_tolerated: u8,
    pub condition: Condition,
    pub verdict: CellVerdict,
    /// The condition, in words.
    pub reason: String,
    /// Pairs of seats whose nodes run, but cannot reach each other in good time.
    pub faulty_links: Vec<[SeatId; 2]>,
    /// The leader's, or another voter's if no leader answers.
    pub view: Option<CellView>,
    /// The numbers of the orders from this mesh directory whose outcome it has not learnt.
    pub unanswered_orders: Vec<u64>,
    #[serde(skip)]
    pub nodes: Vec<NodeReport>,
}

/// People act on this word, so only a cell that is known to be stopped is called closed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CellVerdict {
    Healthy,
    Degraded,
    /// Its nodes are copying its first state, or it awaits its activation.
    Opening,
    /// Nodes of another identity serve.
    Superseded,
    /// The nodes that do not answer here may be serving.
    OutOfReach,
    Closed,
}

impl std::fmt::Display for CellVerdict {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(match self {
            Self::Healthy => "healthy",
            Self::Degraded => "degraded",
            Self::Opening => "opening",
            Self::Superseded => "superseded",
            Self::OutOfReach => "out of reach",
            Self::Closed => "closed",
        })
    }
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
    /// It answers, but most voters cannot reach it in good time. Its state is `down`.
    pub cut_off: bool,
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
    let status = survey(cell, id);
    // Operators copy it to `--identity`, as their word that it is the latest.
    let id = id.filter(|_| !matches!(status.verdict, CellVerdict::Superseded));
    Ok(CellStatus { id, unanswered_orders, ..status })
}

pub(crate) fn of_identity(cell: &Cell, id: CellId) -> CellStatus {
    survey(cell, Some(id))
}

fn survey(cell: &Cell, id: Option<CellId>) -> CellStatus {
    let mut lines: Vec<SeatLine> = cell.seats.iter().map(SeatLine::open).collect();
    survey_by(cell, id, || in_parallel(&mut lines, probe))
}

/// An election takes a moment and stops no running program, so it is waited out. So is a slow sync.
fn survey_by(
    cell: &Cell,
    id: Option<CellId>,
    mut probe_all: impl FnMut() -> Vec<Result<NodeStatus, NoAnswer>>,
) -> CellStatus {
    let (mut first_answered, mut has_doubted) = (None, false);
    let (mut first_hung, mut writers) = (None, BTreeSet::new());
    loop {
        let probes = probe_all();
        let silent = probes.iter().filter(|probe| matches!(probe, Err(NoAnswer::Silent))).count();
        let mut answers: Vec<_> = probes.into_iter().map(Result::ok).collect();
        for (seat, node) in answers.iter_mut().enumerate() {
            match node {
                Some(NodeStatus { disk: None, .. }) => _ = writers.insert(seat),
                Some(node) if writers.contains(&seat) => _ = node.disk.take_if(|it| *it == Hung),
                _ => {}
            }
        }
        let status = summarise(cell, id, &answers, silent);
        if status.condition == Condition::DisksStalled
            && answers.iter().flatten().any(|node| node.disk == Some(Hung))
            && first_hung.get_or_insert_with(Instant::now).elapsed() < HUNG_TIMEOUT
        {
            std::thread::sleep(HUNG_PAUSE);
            continue;
        }
        let voters = answers.iter().flatten().filter(|node| node.state == SeatState::Voter);
        let wanted = voters.clone().filter_map(|node| Some(node.view.as_ref()?.voters)).max();
        let is_majority = wanted.is_some_and(|wanted| 2 * voters.count() > wanted.into());
        // Over slow links, these few may have counted what the silent ones sent before they stopped.
        if status.open && !is_majority && silent > 0 && !has_doubted {
            has_doubted = true;
            continue;
        }
        let may_elect =
            matches!(status.condition, Condition::Open | Condition::NoMajority) && is_majority;
        if status.has_leader()
            || !may_elect
            || first_answered.get_or_insert_with(Instant::now).elapsed() >= ELECTION_TIMEOUT
        {
            return status;
        }
        std::thread::sleep(ELECTION_PAUSE);
    }
}

enum NoAnswer {
    /// Its machine says that nothing listens there.
    Stopped,
    Silent,
}

fn probe(line: &mut SeatLine) -> Result<NodeStatus, NoAnswer> {
    let reply = line.ask(&AdminRequest::Status, PROBE_TIMEOUT);
    match reply.believe_because("the summary weighs it against the others") {
        Ok(AdminReply::Status(status)) => Ok((**status).clone()),
        Err(AdminError::Unreachable(why)) if why.kind() == ErrorKind::ConnectionRefused => {
            Err(NoAnswer::Stopped)
        }
        _ => Err(NoAnswer::Silent),
    }
}

/// Of the seats with no answer, `silent` may have a node that runs.
fn summarise(
    cell: &Cell,
    id: Option<CellId>,
    answers: &[Option<NodeStatus>],
    silent: usize,
) -> CellStatus {
    let answers = &with_slow_disks_as_open(id, answers);
    let unlisted = UnlistedSeats::shown_by(cell, id, answers.iter().flatten());
    let unasked = if unlisted.is_led_elsewhere { LEAST_MAJORITY } else { unlisted.seats.len() };
    let (views, silent) = (NodeViews::new(cell, id, answers, unasked), silent + unasked);
    let report = |(seat, answer): (_, &Option<_>)| report(cell, seat, id, answer.as_ref(), &views);
    let nodes: Vec<NodeReport> = cell.seats.iter().zip(answers).map(report).collect();
    let witness = views.witness();
    let condition =
        witness.map_or_else(|| why_closed(id, answers, silent), |(node, _)| node.condition);
    let view = witness.map(|(_, view)| view.clone());

    // To be safe, count only the voters that answered here too.
    let is_alive = |(node, answer): &(&NodeReport, &Option<_>)| {
        node.state == SeatState::Voter && answer.is_some()
    };
    let alive = nodes.iter().zip(answers).filter(is_alive).count() as u8;
    let open_view = view.as_ref().filter(|_| condition == Condition::Open);
    let margin = open_view
        .map(|view| alive.saturating_sub(view.voters / 2 + 1).min(views.failures_tolerated()));
    let healthy = open_view.is_some_and(|view| view.healthy && alive >= view.voters)
        && views.granted(|view| view.healthy)
        && views.faults.links.is_empty();
    let others = || {
        let is_of_another =
            |node: &&NodeStatus| id.is_some() && node.cell.is_some() && node.cell != id;
        answers.iter().flatten().filter(is_of_another).filter(|_| witness.is_none())
    };
    let serves = |node: &NodeStatus| node.condition == Condition::Open && node.view.is_some();
    let is_live = |node: &NodeStatus| {
        matches!(node.condition, Condition::Open | Condition::AwaitingActivation)
    };
    let enough_others =
        |test: fn(&NodeStatus) -> bool| others().filter(|it| test(it)).count() >= LEAST_MAJORITY;
    let verdict = match condition {
        _ if healthy => CellVerdict::Healthy,
        _ if margin.is_some() => CellVerdict::Degraded,
        _ if enough_others(serves) => CellVerdict::Superseded,
        _ if enough_others(is_live) => CellVerdict::Opening,
        Condition::AwaitingActivation => CellVerdict::Opening,
        _ if silent + others().filter(|it| is_live(it)).count() >= LEAST_MAJORITY => {
            CellVerdict::OutOfReach
        }
        _ if answers.iter().all(Option::is_none) => CellVerdict::OutOfReach,
        _ => CellVerdict::Closed,
    };
    let reason = if answers.iter().all(Option::is_none) {
        "no node answers".to_owned()
    } else if enough_others(is_live) {
        "its nodes run another identity, so a recovery is under way, or this mesh directory is out \
         of date; restart no node, and see `tallyguard recover`"
            .to_owned()
    } else if others().any(|node| node.view.is_some()) {
        format!(
            "{condition}. Some nodes run another identity, so a recovery is under way, or this \
             mesh directory is out of date; see `tallyguard recover`"
        )
    } else if let Some(doubt) = unlisted.describe().filter(|_| verdict == CellVerdict::OutOfReach) {
        doubt
    } else {
        condition.to_string()
    };
    CellStatus {
        name: cell.name.clone(),
        id,
        open: margin.is_some(),
        healthy,
        failures_tolerated: margin.unwrap_or(0),
        unanswered_orders: Vec::new(),
        condition,
        verdict,
        reason,
        faulty_links: views.faults.links.into_iter().collect(),
        view,
        nodes,
    }
}

/// A node finds the disks stalled once writes wait a second, which a queue on a slow disk does too.
/// But while most voters report no fault, their disks keep finishing writes, and the cell serves.
fn with_slow_disks_as_open(
    id: Option<CellId>,
    answers: &[Option<NodeStatus>],
) -> Vec<Option<NodeStatus>> {
    let takes_writes = |node: &&NodeStatus| {
        (node.cell, node.state, node.disk) == (id, SeatState::Voter, None)
            && matches!(node.condition, Condition::Open | Condition::DisksStalled)
    };
    let writing = answers.iter().flatten().filter(takes_writes).count();
    let is_enough = |view: &CellView| !view.swap_is_open && 2 * writing > view.voters.into();
    let mut answers = answers.to_vec();
    for node in answers.iter_mut().flatten() {
        if node.condition == Condition::DisksStalled && node.view.as_ref().is_some_and(is_enough) {
            node.condition = Condition::Open;
        }
    }
    answers
}

fn why_closed(id: Option<CellId>, answers: &[Option<NodeStatus>], silent: usize) -> Condition {
    let saying = |condition| {
        let ours = |node: &&NodeStatus| node.cell.is_none() || node.cell == id;
        answers.iter().flatten().filter(ours).filter(|node| node.condition == condition).count()
    };
    // Founders say so until they have the state, even if the others are gone. A node with no state
    // says that the cell is open while it hears of a leader.
    let is_opening = saying(Condition::AwaitingActivation) > 0
        && 2 * (saying(Condition::AwaitingActivation) + saying(Condition::Open)) > answers.len();
    // People kill the nodes on these words, so the seats are counted here, whatever a node says.
    let may_resume = |node: &&NodeStatus| {
        node.cell == id
            && node.view.is_some()
            && !matches!(node.condition, Condition::MajorityRestarted | Condition::Halted)
    };
    let is_lost = silent + answers.iter().flatten().filter(may_resume).count() < LEAST_MAJORITY;
    // Such a node cannot tell a stopped seat from one that it does not reach, and the tool can.
    let has_restarted = |node: &&NodeStatus| {
        id.is_some()
            && node.cell == id
            && node.view.is_none()
            && node.condition == Condition::NoMajority
    };
    let restarted = answers.iter().flatten().filter(has_restarted).count();
    let holds = |&condition: &Condition| match condition {
        Condition::Halted | Condition::MajorityRestarted if !is_lost => false,
        Condition::MajorityRestarted if restarted >= LEAST_MAJORITY => true,
        Condition::AwaitingActivation => is_opening,
        _ => saying(condition) > 0,
    };
    let gravest = [
        Condition::Halted,
        Condition::AwaitingActivation,
        Condition::MajorityRestarted,
        Condition::DisksStalled,
        Condition::AwaitingCharter,
    ];
    gravest.into_iter().find(holds).unwrap_or(Condition::NoMajority)
}

fn report(
    cell: &Cell,
    seat: &SeatConfig,
    id: Option<CellId>,
    answer: Option<&NodeStatus>,
    views: &NodeViews,
) -> NodeReport {
    let (witness, seen) = (views.witness(), views.seen(seat.id));
    let view = witness.map(|(_, view)| view);
    let cut_off = witness.is_some() && views.faults.cut_off.contains(&seat.id);
    let is_below_floor = |seen: &SeatView| seen.security_version < view.map(|view| view.node_floor);
    let is_revoked = |seen: &SeatView| {
        view.is_some_and(|view| view.revoked_machines.contains(&MachineTag::new(seen.seat.machine)))
    };
    let (state, note) = match (answer, seen) {
        (_, Some(seen)) if is_revoked(seen) => (SeatState::Down, Some("is on a revoked machine")),
        (None, Some(seen)) if seen.state != SeatState::Down => {
            (seen.state, Some("does not answer here, but its peers reach it"))
        }
        (None, _) => (SeatState::Down, None),
        _ if cut_off => (SeatState::Down, Some("runs, but most voters cannot reach it in time")),
        (Some(node), _) if node.cell.is_none() => (SeatState::Joining, Some("awaits a charter")),
        (Some(node), _) if node.cell != id => (SeatState::Down, Some("runs under another charter")),
        (Some(node), _) if node.condition == Condition::ReleaseTooOld => {
            (SeatState::Joining, Some("runs a release that is too old for the cell"))
        }
        (Some(node), _) if node.condition == Condition::CellTooOld => {
            (SeatState::Down, Some("runs a release that is too new for the cell"))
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
    let member = answer.map(|node| node.member).or(seen.and_then(|seen| seen.member));
    let lost = views.faults.lost_by(seat.id);
    let disk = answer.and_then(|node| node.disk);
    let restart_obstacle = answer.and_then(|node| node.restart_obstacle);
    let notes = [
        note.map(String::from),
        (!lost.is_empty()).then(|| format!("has cut or slow links to seats {lost:?}")),
        disk.map(|fault| fault.to_string()),
        restart_obstacle.map(|obstacle| obstacle.to_string()),
    ];
    NodeReport {
        cell: cell.name.clone(),
        seat: seat.id,
        zone: seat.zone.clone(),
        address: seat.client.to_string(),
        member,
        state,
        leader: state != SeatState::Down
            && witness.is_some_and(|(node, _)| node.leader.is_some() && node.leader == member),
        cut_off,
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
        if !self.has_leader() {
            return "it has no leader, so boots and orders wait; running programs are served"
                .into();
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
