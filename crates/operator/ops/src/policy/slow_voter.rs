//! An unhealthy cell still permits the stop of a voter whose slow disk is its only fault.

use crate::asking::latest::ANSWER_TIMEOUT;
use crate::asking::seat_line::SeatLine;
use crate::cell::Cell;
use std::time::{Duration, Instant};
use tallyguard_protocol::admin::{AdminReply, AdminRequest};
use tallyguard_protocol::disk::DiskFault;
use tallyguard_protocol::order::Action;
use tallyguard_protocol::status::{CellView, SeatState};

/// A view does not say whose disk is slow, so only an order finds out. Each uses up a number.
const BETWEEN_TRIES: Duration = Duration::from_secs(1);

pub(super) struct SlowVoter {
    /// To the seat that is to get a permit.
    line: Option<SeatLine>,
    next_try: std::cell::Cell<Instant>,
}

impl SlowVoter {
    pub fn named_by(action: &Action, cell: &Cell) -> Self {
        let line = match *action {
            Action::Permit(seat) => cell.seat(seat).ok().map(SeatLine::open),
            _ => None,
        };
        Self { line, next_try: Instant::now().into() }
    }

    /// Whether to ask for the permit now, though the cell is not healthy.
    pub fn is_worth_a_try(&self, view: &CellView) -> bool {
        let voting = view.seats.iter().filter(|it| it.state == SeatState::Voter).count();
        let is_whole = voting == usize::from(view.voters) && !view.swap_is_open;
        let is_due = is_whole && Instant::now() >= self.next_try.get();
        let Some(line) = self.line.as_ref().filter(|_| is_due) else { return false };
        let reply = line.ask(&AdminRequest::Status, ANSWER_TIMEOUT);
        self.next_try.set(Instant::now() + BETWEEN_TRIES);
        let status = reply.believe_because("the cell decides the order, whatever the node says");
        matches!(status, Ok(AdminReply::Status(it)) if it.disk == Some(DiskFault::Slow))
    }
}
