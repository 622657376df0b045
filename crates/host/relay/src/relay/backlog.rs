//! Requests that wait for room in a link's [window](super::window).
//!
//! Clients with few requests go first, so that a flood starves nobody. Then the newest do: their
//! callers still wait, and they cover their programs' older writes.

use super::pass::PassKind;
use super::table::PendingRequest;
use super::{LinkId, Relay, RelayKind, RelayLinks};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Instant;
use tallyguard_protocol::envelope::Kind;
use tallyguard_protocol::ids::Route;

/// One cell's. Each sweep makes it anew, so a request that has gone meanwhile is just passed over.
#[derive(Debug, Default)]
pub(super) struct HeldRequests {
    /// Some request has waited long for a link.
    pub is_behind: bool,
    /// The room that each request's client had taken, when it arrived, and its tag.
    waiting: BinaryHeap<(Reverse<usize>, Instant, u64)>,
}

impl Relay {
    /// The link `chosen` for a request if that has room, or else the next best that has.
    pub(super) fn find_room(
        &mut self,
        slot: usize,
        chosen: LinkId,
        now: Instant,
    ) -> Option<LinkId> {
        if self.pass_of(slot, chosen, now).is_some() {
            return Some(chosen);
        }
        let PendingRequest { route, client, was_sent, .. } = *self.table.get(slot);
        let (links, distrust) = (&self.routes.links, self.distrust.of(client));
        let cell = self.routes.cells.iter_mut().find(|cell| cell.route == route)?;
        let has_room = |link| cell.paths.iter().any(|it| it.link == link && cell.has_room(it, now));
        // Nodes of earlier releases ignore junk, so other hosts can keep a window full of it.
        let is_alone = || {
            self.kind == RelayKind::Gateway && !was_sent && self.table.room_taken_beside(slot) == 0
        };
        if has_room(chosen) || is_alone() {
            return Some(chosen);
        }
        let entry = self.table.get(slot);
        let is_unfit = |&link: &LinkId| {
            !has_room(link) || distrust.is_forger(link, now) || entry.has_tried(link)
        };
        let unfit = Vec::from_iter(cell.paths.iter().map(|path| path.link).filter(is_unfit));
        cell.take_turn(links, &unfit, distrust, now)
    }

    /// What lets a program's request take `link` outside its window.
    pub(super) fn pass_of(&self, slot: usize, link: LinkId, now: Instant) -> Option<PassKind> {
        let PendingRequest { kind, route, client, .. } = *self.table.get(slot);
        if (self.kind, kind) != (RelayKind::Agent, Kind::Request) {
            return None;
        }
        let path = self.routes.cell(route)?.paths.iter().find(|it| it.link == link)?;
        path.window.honours(self.table.pass(client), now)
    }

    pub(super) fn hold_back(&mut self, slot: usize) {
        let (entry, taken) = (self.table.get(slot), self.table.room_taken_beside(slot));
        if let Some(cell) = self.routes.cell_mut(entry.route) {
            cell.backlog.waiting.push((Reverse(taken), entry.arrived, self.table.tag(slot)));
        }
    }

    /// Sends as many as there is room for.
    pub(super) fn release_backlog(
        &mut self,
        route: Route,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        while let Some((.., tag)) =
            self.routes.cell_mut(route).and_then(|it| it.backlog.waiting.pop())
        {
            if let Some(slot) = self.table.find(tag)
                && self.is_stranded(self.table.get(slot), now)
                && !self.dispatch(slot, &[], now, out)
            {
                return;
            }
        }
    }
}
