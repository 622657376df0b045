//! A node's status as release 0.1 wrote it. The halt that begins an upgrade needs its seats.

use serde::Deserialize;
use tallyguard_protocol::cell::Seat;
use tallyguard_protocol::ids::{CellId, Lineage, MemberId, SeatId};
use tallyguard_protocol::status::{CellView, Condition, NodeStatus, SeatState, SeatView};

/// Only the first kind of reply.
#[derive(Deserialize)]
pub enum StatusReplyOf01 {
    Status(NodeStatusOf01),
}

#[derive(Deserialize)]
pub struct NodeStatusOf01 {
    lineage: Lineage,
    cell: Option<CellId>,
    member: MemberId,
    seat: Option<SeatId>,
    state: SeatState,
    condition: Condition,
    leader: Option<MemberId>,
    term: u64,
    elections: u64,
    applied: u64,
    view: Option<CellViewOf01>,
}

#[derive(Deserialize)]
struct CellViewOf01 {
    _healthy: bool,
    _failures_tolerated: u8,
    voters: u8,
    seats: Vec<SeatViewOf01>,
    _permit: Option<SeatId>,
    _generation: u16,
    _volumes: u64,
    _moving: u64,
    _next_order: u64,
    _node_floor: u32,
    _signer_floor: u32,
    _program_floors: Vec<(String, u32)>,
}

#[derive(Deserialize)]
struct SeatViewOf01 {
    seat: Seat,
    retired: bool,
    state: SeatState,
    member: Option<MemberId>,
    security_version: Option<u32>,
}

impl StatusReplyOf01 {
    /// Its view has only the seats and the number of voters.
    pub fn into_status(self) -> NodeStatus {
        let Self::Status(old) = self;
        let seat = |SeatViewOf01 { seat, retired, state, member, security_version }| SeatView {
            seat,
            retired,
            state,
            member,
            security_version,
            signer_serial: None,
        };
        NodeStatus {
            lineage: old.lineage,
            cell: old.cell,
            member: old.member,
            seat: old.seat,
            state: old.state,
            condition: old.condition,
            leader: old.leader,
            term: old.term,
            elections: old.elections,
            applied: old.applied,
            disk: None,
            restart_obstacle: None,
            view: old.view.map(|view| CellView {
                voters: view.voters,
                seats: view.seats.into_iter().map(seat).collect(),
                ..CellView::default()
            }),
        }
    }
}
