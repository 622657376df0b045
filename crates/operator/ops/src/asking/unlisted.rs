//! What the nodes' answers show of seats that the config lacks. Those may serve on their own.
//!
//! One host can make such seats up. That only keeps a cell from being called stopped.

use crate::cell::Cell;
use std::collections::BTreeSet;
use tallyguard_protocol::ids::{CellId, SeatId};
use tallyguard_protocol::status::{Condition, NodeStatus, SeatState};

pub(crate) struct UnlistedSeats {
    /// Those in any node's view that vote, or could come to.
    pub seats: BTreeSet<SeatId>,
    /// No node that answered has the state, and yet one hears of a leader.
    pub is_led_elsewhere: bool,
}

impl UnlistedSeats {
    pub fn shown_by<'a>(
        cell: &Cell,
        id: Option<CellId>,
        nodes: impl Iterator<Item = &'a NodeStatus>,
    ) -> Self {
        let nodes = Vec::from_iter(nodes.filter(|node| id.is_some() && node.cell == id));
        let seen = nodes.iter().flat_map(|node| &node.view).flat_map(|view| &view.seats);
        let may_vote = seen.filter(|seen| !(seen.retired && seen.state == SeatState::Spare));
        Self {
            seats: may_vote.map(|seen| seen.seat.id).filter(|&id| cell.seat(id).is_err()).collect(),
            is_led_elsewhere: nodes.iter().all(|node| node.view.is_none())
                && nodes.iter().any(|node| node.condition == Condition::Open),
        }
    }

    /// A sentence for the operator, if there is any sign of such seats.
    pub fn describe(&self) -> Option<String> {
        let sign = match Vec::from_iter(&self.seats) {
            _ if self.is_led_elsewhere => {
                "the nodes that answer have no state, but hear of a leader".into()
            }
            seats if seats.is_empty() => return None,
            seats => format!("the config lacks the seats {seats:?}"),
        };
        Some(format!("{sign}, so the config may be out of date, and the cell may serve"))
    }
}
