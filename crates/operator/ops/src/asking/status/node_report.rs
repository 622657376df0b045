//! One seat's line in a status.

use super::node_views::NodeViews;
use super::unproved::{Probe, SeatReport};
use crate::cell::Cell;
use crate::files::config::{Address, Name, SeatConfig};
use crate::files::document::Document;
use crate::records::mesh_dir::MACHINES;
use serde::Serialize;
use std::net::SocketAddr;
use std::path::PathBuf;
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::ids::{CellId, MachineTag, MemberId, PublicKey, SeatId};
use tallyguard_protocol::status::{
    Condition, NodeStatus, ParkingStatus, RestartObstacle, SeatState, SeatView,
};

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
    /// Whether it would park if it stopped. None unless it has the state, and says.
    pub has_keeper: Option<bool>,
    /// How often its member has parked and resumed.
    pub resumes: u32,
    pub pid: Option<u32>,
    pub keeper_pid: Option<u32>,
    pub data_dir: Option<PathBuf>,
    pub metrics_url: Option<String>,
}

pub(super) fn report(
    cell: &Cell,
    seat: &SeatConfig,
    id: Option<CellId>,
    probe: &Probe,
    views: &NodeViews,
) -> NodeReport {
    let answer = probe.as_ref().ok();
    let (witness, seen) = (views.witness(), views.seen(seat.id));
    let view = witness.map(|(_, view)| view);
    let cut_off = witness.is_some() && views.faults.cut_off.contains(&seat.id);
    let is_below_floor = |seen: &SeatView| seen.security_version < view.map(|view| view.node_floor);
    let is_revoked = |seen: &SeatView| {
        view.is_some_and(|view| view.revoked_machines.contains(&MachineTag::new(seen.seat.machine)))
    };
    let has_another_machine = |seen: &SeatView| {
        let path = cell.mesh_path().join(MACHINES).join(format!("{}.pub", seat.machine));
        PublicKey::load(&path).is_ok_and(|key| key != seen.seat.machine)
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
        (Some(node), None) if view.is_none() && node.parked().is_some() => {
            (SeatState::Parked, None)
        }
        (Some(node), _) if node.view.is_none() && node.disk.is_some() => (SeatState::Down, None),
        (Some(_), None) if view.is_some() => (SeatState::Down, Some("is not a seat of the cell")),
        (Some(node), None) => (node.state, Some(SeatReport::of(probe).words())),
        (Some(node), Some(seen)) if seen.member != Some(node.member) => {
            let why = "cannot join, since the cell has another machine in this seat; give the new \
                       machine a new seat, and remove this one";
            (SeatState::Joining, has_another_machine(seen).then_some(why))
        }
        (Some(_), Some(seen)) if seen.state == SeatState::Joining && is_below_floor(seen) => {
            (SeatState::Joining, Some("is below the node floor"))
        }
        (Some(_), Some(seen)) if seen.state == SeatState::Down => {
            (SeatState::Down, Some("is not keeping up with the leader"))
        }
        (Some(_), Some(seen)) => (seen.state, seen.retired.then_some("is being removed")),
    };
    let parking = answer.and_then(|node| node.parking);
    let parked = parking.filter(|_| state == SeatState::Parked);
    let member = parked
        .map_or(answer.map(|node| node.member), |it| it.parked)
        .or(seen.and_then(|seen| seen.member));
    let lost = views.faults.lost_by(seat.id);
    let disk = answer.and_then(|node| node.disk);
    let restart_obstacle = answer.and_then(|node| node.restart_obstacle);
    let notes = [
        note.map(String::from),
        parked.zip(answer).map(|(parking, node)| why_still_parked(parking, node)),
        (!lost.is_empty()).then(|| format!("has cut or slow links to seats {lost:?}")),
        answer.and_then(|it| it.disk).map(|fault| fault.to_string()),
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
        has_keeper: answer.filter(|it| it.view.is_some()).and(parking).map(|it| it.has_keeper),
        resumes: parking.map_or(0, |it| it.hop),
        pid: None,
        keeper_pid: None,
        data_dir: None,
        metrics_url: seat.metrics.map(|address| metrics_url(address, &seat.client)),
    }
}

fn why_still_parked(parking: ParkingStatus, node: &NodeStatus) -> String {
    match parking.refusal {
        Some(refusal) => format!("cannot resume yet: {refusal}"),
        None if node.disk.is_some() => "cannot resume yet".into(),
        None if parking.lacks_log => {
            "cannot resume: its disk lacks the log that it parked with, or has only a copy; put \
             that disk back, or once it is emptied or gone for good, run `tallyguard node --adopt-copy` \
             beside the copy. A log of release 0.6 needs that even if it was never copied".into()
        }
        // Only the second launch knows more, and no tool can reach that.
        None if node.view.is_some() => {
            "runs one member, and needs a second launch for the other. If this lasts, see the node's \
             log: either its disk lacks the log of that member (copy the old files in, empty \
             the old directory and run `tallyguard node --adopt-copy`), or \
             `tallyguard node` cannot start that launch"
                .into()
        }
        None => "is resuming".into(),
    }
}

/// A node that listens on every address is reached where its clients reach it.
fn metrics_url(metrics: SocketAddr, client: &Address) -> String {
    match metrics.ip().is_unspecified() {
        true => format!("http://{}:{}/metrics", client.host(), metrics.port()),
        false => format!("http://{metrics}/metrics"),
    }
}
