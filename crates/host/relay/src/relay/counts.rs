//! What a relay counts.

use super::Relay;
use tallyguard_protocol::ids::Route;

/// Totals since the relay started.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counts {
    pub answered: u64,
    /// Envelopes answered with "busy", by this relay or from further up.
    pub shed: u64,
    /// Envelopes sent again because their link had failed, refused them or lost them.
    pub resent: u64,
    /// Copies of requests sent while another link still had them.
    pub hedged: u64,
    /// How often a link was taken out of use for answering later than others.
    pub ejections: u64,
    /// Answers that clients have called no good.
    pub complaints: u64,
    /// What programs say that they have waited for stalled disks.
    pub disk_stall_seconds: u64,
    /// Links that had been working, and closed.
    pub links_lost: u64,
}

/// One cell's part of them.
#[derive(Debug, Clone, Copy)]
pub(crate) struct CellReport {
    pub route: Route,
    pub serves: bool,
    pub answered: u64,
    pub shed: u64,
    /// A handshake counts as several requests.
    pub unanswered: u64,
}

impl Relay {
    /// Each cell that the relay has heard of.
    pub(crate) fn cells(&self) -> impl Iterator<Item = CellReport> {
        self.routes.cells.iter().map(|cell| CellReport {
            route: cell.route,
            serves: cell.hint.serves,
            answered: cell.answered,
            shed: cell.shed,
            unanswered: self.table.room_taken_by(cell.route) as u64,
        })
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub(super) fn count_answer(&mut self, route: Route) {
        self.counts.answered += 1;
        self.routes.cell_mut(route).into_iter().for_each(|cell| cell.answered += 1);
    }

    pub(super) fn count_shed(&mut self, route: Route) {
        self.counts.shed += 1;
        self.routes.cell_mut(route).into_iter().for_each(|cell| cell.shed += 1);
    }
}
