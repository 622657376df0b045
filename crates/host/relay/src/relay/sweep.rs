//! The slow timer, for envelopes that nothing quicker has moved on.

use super::backlog::HeldRequests;
use super::table::{Attempt, PendingRequest};
use super::window::BEHIND_AFTER;
use super::{LinkId, Relay, RelayKind, RelayLinks, UpstreamRole};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::Kind;

pub(super) const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// An envelope that its client has not sent again for this long is answered with "busy". Its sender
/// may have stopped waiting long ago.
pub const LIFETIME: Duration = Duration::from_secs(5);
/// A request that a slow link is working towards is kept longer, so that its reply is not wasted.
const LONGEST_LIFETIME: Duration = Duration::from_secs(30);
/// The wait before an envelope on a sound link is sent again. It doubles each time.
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
/// Likewise, if a node has it and another could take it. A node that acks writes may yet be unable
/// to finish a boot, and a boot has three steps.
const NODES_TIMEOUT: Duration = Duration::from_millis(150);
/// No hello waits this long at a node, so a storm alone never has one sent twice to a gateway.
const HELLOS_TIMEOUT: Duration = Duration::from_millis(1500);
/// A sweep sends one overdue envelope again, and one more for this many answers since the last
/// sweep. In an overload everything is overdue, at thousands of agents, so any fixed number would
/// feed it.
const ANSWERS_PER_TIMEOUT: u64 = 100;

impl Relay {
    pub(super) fn sweep_by(&mut self, at: Instant) {
        self.sweep_at = Some(self.sweep_at.map_or(at, |planned| planned.min(at)));
        self.wake_at = self.wake_at.min(at);
    }

    /// Moves on every envelope that is too old, on no link, on the wrong link, or overdue.
    pub(super) fn sweep(&mut self, now: Instant, out: &mut impl RelayLinks) {
        for slot in self.table.select(|entry| entry.repeated + LIFETIME <= now) {
            if !self.is_about_to_be_answered(slot, now) {
                self.shed(slot, out);
            }
        }
        self.move_stranded(now, out);
        self.look_for_ways(now);
        self.resend_overdue(now, out);
        if self.kind == RelayKind::Agent {
            for cell in 0..self.routes.cells.len() {
                self.release_hellos(self.routes.cells[cell].route, now, out);
            }
        }
        self.table.shrink();
        let next = if now < self.patient_until { self.patient_until } else { now + SWEEP_EVERY };
        self.sweep_at = (self.table.len() > 0).then_some(next);
    }

    /// Has other gateways tried for each cell that envelopes wait for in vain.
    fn look_for_ways(&mut self, now: Instant) {
        if !self.routes.has_gateways() {
            return;
        }
        for &PendingRequest { kind, route, .. } in self.table.entries() {
            if !self.routes.has_a_sure_way(kind, route, self.distrust.of_own_host(), now) {
                self.routes.holding.look_further(self.routes.account_of(route), now);
            }
        }
    }

    fn is_about_to_be_answered(&self, slot: usize, now: Instant) -> bool {
        let (entry, tag) = (self.table.get(slot), self.table.tag(slot));
        let is_near = |Attempt { link, sent }| {
            let mut paths = self.routes.cell(entry.route).into_iter().flat_map(|cell| &cell.paths);
            paths.any(|it| it.link == link && it.window.is_nearing(tag, sent))
        };
        now < entry.repeated + LONGEST_LIFETIME && entry.attempts().any(is_near)
    }

    fn move_stranded(&mut self, now: Instant, out: &mut impl RelayLinks) {
        self.routes.cells.iter_mut().for_each(|cell| cell.backlog = HeldRequests::default());
        // The oldest come first, and so decide whether their cell is behind.
        for slot in self.table.select(|entry| self.is_stranded(entry, now)) {
            let PendingRequest { kind, route, arrived, .. } = *self.table.get(slot);
            match self.routes.cell_mut(route).filter(|_| kind == Kind::Request) {
                Some(cell) if cell.backlog.is_behind || arrived + BEHIND_AFTER <= now => {
                    cell.backlog.is_behind = true;
                    self.hold_back(slot);
                }
                _ => _ = self.dispatch(slot, &[], now, out),
            }
        }
        for cell in 0..self.routes.cells.len() {
            self.release_backlog(self.routes.cells[cell].route, now, out);
        }
    }

    pub(super) fn is_stranded(&self, entry: &PendingRequest, now: Instant) -> bool {
        let patient = now < self.patient_until;
        let Some(link) = entry.link() else { return !self.is_paced(entry) };
        let upstream = &self.routes.links[link];
        let excused = patient && upstream.role == UpstreamRole::Gateway && upstream.is_responsive();
        !excused && !self.routes.suits(link, entry.kind, entry.route)
            || self.has_a_newer_leader(entry, link, now)
    }

    fn has_a_newer_leader(&self, entry: &PendingRequest, link: LinkId, now: Instant) -> bool {
        let (links, distrust) = (&self.routes.links, self.distrust.of(entry.client));
        self.routes.cell(entry.route).is_some_and(|cell| {
            let is_outdated = |link: LinkId| cell.is_outdated(&links[link]);
            entry.kind == Kind::Request
                && is_outdated(link)
                && cell.server(links, &[], distrust, now).is_some_and(|best| !is_outdated(best))
        })
    }

    fn resend_overdue(&mut self, now: Instant, out: &mut impl RelayLinks) {
        let answers = self.counts.answered - self.answered_at_last_sweep;
        self.answered_at_last_sweep = self.counts.answered;
        let mut allowed = 1 + answers / ANSWERS_PER_TIMEOUT;
        for slot in self.table.select(|entry| self.is_overdue(entry, now)) {
            if allowed > 0 && self.table.may_copy(slot) {
                allowed -= 1;
                self.table.note_copy(slot);
                let entry = self.table.entry(slot);
                entry.timeouts = entry.timeouts.saturating_add(1);
                let failed = Vec::from_iter(entry.attempts().map(|attempt| attempt.link));
                self.dispatch(slot, &failed, now, out);
            }
        }
    }

    fn is_overdue(&self, entry: &PendingRequest, now: Instant) -> bool {
        let Some(attempt) = entry.latest.filter(|it| it.sent + NODES_TIMEOUT <= now) else {
            return false;
        };
        let has_a_rival_node = self.routes.links[attempt.link].role != UpstreamRole::Gateway
            && self.routes.has_other_than(&[attempt.link], entry.kind, entry.route);
        let timeout = match (entry.is_handshake(), has_a_rival_node) {
            (false, false) => FIRST_TIMEOUT,
            (false, true) => NODES_TIMEOUT,
            (true, false) => HELLOS_TIMEOUT,
            // While the other nodes are slow too, it is only waiting for its turn.
            (true, true) => {
                let took = self.routes.cell(entry.route).map(|cell| cell.hellos.took());
                HELLOS_TIMEOUT.min(NODES_TIMEOUT + 4 * took.unwrap_or_default())
            }
        };
        attempt.sent + LIFETIME.min(timeout * 2u32.saturating_pow(entry.timeouts.into())) <= now
    }
}
