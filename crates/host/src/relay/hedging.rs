//! Sending a request on a second link while the first still has it. Duplicates do no harm.
//!
//! [`super::path`] says when to. Copies are paid for from the cell's budget, unless their link has
//! stalled. A real failure then costs little time, whatever jitter has done to the budget.

use super::cell::CellRoute;
use super::distrust::Offence;
use super::path::SentRequest;
use super::table::{Attempt, PendingRequest, RequestTable};
use super::{LinkId, Relay, RelayLinks, UpstreamRole};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::Route;

/// A tick that comes later than this shows that the relay itself was held up.
const PAUSE: Duration = Duration::from_millis(5);
/// A hedge can make its new link's older requests late at once. They wait this long for their turn.
const SOON: Duration = Duration::from_micros(100);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cost {
    Budgeted,
    /// From the upper part of the budget alone.
    Spare,
    Free,
}

impl Relay {
    /// What held up the relay may have kept its requests from leaving, or held up the far ends too.
    /// A relay that is always late gets no such excuse, or it would never hedge.
    pub(super) fn allow_for_pause(&mut self, now: Instant) {
        let pause = now - self.wake_at();
        if !std::mem::replace(&mut self.was_paused, pause > PAUSE) && pause > PAUSE {
            let paths = self.routes.cells.iter_mut().flat_map(|cell| &mut cell.paths);
            paths.for_each(|path| path.postpone_races(pause, now));
            self.routes.links.iter_mut().for_each(|link| link.excuse(now));
        }
    }

    /// Sends the copies that are due, and returns when more may be.
    pub(super) fn hedge(&mut self, now: Instant, out: &mut impl RelayLinks) -> Option<Instant> {
        while let Some((route, link)) = self.ejected.pop() {
            self.relieve(route, link, Cost::Budgeted, now, out);
        }
        self.race_late(now, out);
        self.eject_stalled(now, out);
        let paths = self.routes.cells.iter().flat_map(|cell| &cell.paths);
        let races = paths
            .flat_map(|path| {
                [
                    path.deadline(now),
                    path.overtaken_deadline(),
                    CellRoute::doubts_at(path, &self.routes.links),
                ]
            })
            .flatten();
        let stalls = self.routes.stalls(now).map(|(at, _)| at);
        races.chain(stalls).min().map(|at| at.max(now + SOON))
    }

    /// Hedges a few of each link's late requests, and probes it if it is quiet too.
    fn race_late(&mut self, now: Instant, out: &mut impl RelayLinks) {
        let waits_on = |link, table: &RequestTable, sent: SentRequest| {
            let attempt = table.find(sent.tag).and_then(|slot| table.get(slot).latest);
            attempt == Some(Attempt { link, sent: sent.at })
        };
        let (mut late, mut overtaken, mut doubted) = (Vec::new(), Vec::new(), Vec::new());
        for cell in &mut self.routes.cells {
            cell.budget.fade(now);
            cell.compare_paths(&self.routes.links, now);
            for path in &mut cell.paths {
                let (link, table) = (path.link, &self.table);
                path.prune(|sent| waits_on(link, table, sent));
                if path.deadline(now).is_some_and(|deadline| deadline <= now) {
                    let reluctance = cell.budget.reluctance();
                    late.extend(
                        path.start_races(reluctance, now, |sent| waits_on(link, table, sent)),
                    );
                }
                let due = std::iter::from_fn(|| path.take_overtaken(now));
                overtaken.extend(due.filter(|&sent| waits_on(link, table, sent)));
                if CellRoute::doubts_at(path, &self.routes.links).is_some_and(|at| at <= now) {
                    path.probed(now);
                    doubted.push(link);
                }
            }
        }
        doubted.into_iter().for_each(|link| self.routes.doubt(link, now, out));
        for (requests, cost) in [(late, Cost::Budgeted), (overtaken, Cost::Spare)] {
            for sent in requests {
                self.copy(self.table.find(sent.tag).expect("it is waiting"), cost, now, out);
            }
        }
    }

    fn eject_stalled(&mut self, now: Instant, out: &mut impl RelayLinks) {
        let stalled = self.routes.stalls(now).filter(|&(at, _)| at <= now);
        for (_, link) in Vec::from_iter(stalled) {
            self.routes.links[link].has_stalled = true;
            for at in 0..self.routes.cells.len() {
                let cell = &mut self.routes.cells[at];
                let route = cell.route;
                let Some(path) = cell.path(link) else { continue };
                if !path.is_ejected() {
                    path.eject(now);
                    self.counts.ejections += 1;
                }
                self.relieve(route, link, Cost::Free, now, out);
            }
        }
    }

    /// Sends an envelope to one more link, if it can be paid for and some link is not late itself.
    pub(super) fn copy(
        &mut self,
        slot: usize,
        cost: Cost,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let links = &self.routes.links;
        let is_full = !self.table.get(slot).has_room_for_an_attempt();
        if is_full && cost == Cost::Free {
            self.table.entry(slot).earlier.remove(0);
        }
        let entry = self.table.get(slot);
        let route = entry.route;
        let Some(cell) = self.routes.cells.iter_mut().find(|cell| cell.route == route) else {
            return;
        };
        let link = cell.challenger(links, self.distrust.of(entry.client), now, |path| {
            let is_fit = match cost {
                Cost::Budgeted | Cost::Spare => !path.is_suspect(now),
                // A link that is late is still better than one that has stalled.
                Cost::Free => !links[path.link].is_overdue(now),
            };
            is_fit && !entry.has_tried(path.link) && cell.has_room(path, now)
        });
        let is_allowed = entry.has_room_for_an_attempt() && self.table.may_copy(slot);
        let mut pay = || match cost {
            Cost::Budgeted => cell.budget.spend(),
            Cost::Spare => cell.budget.spend_on_the_overtaken(),
            Cost::Free => cell.budget.spend_on_a_move(),
        };
        let Some(link) = link.filter(|_| is_allowed && pay()) else { return };
        cell.path(link).into_iter().for_each(|path| _ = path.hedged_at.get_or_insert(now));
        self.counts.hedged += 1;
        self.table.note_copy(slot);
        // What stalled one link may have stalled the next.
        self.routes.doubt(link, now, out);
        self.routes.links[link].is_hurried = true;
        let overtaken = self.recall(slot);
        self.table.entry(slot).earlier.extend(overtaken);
        self.send(slot, link, route, now, out);
    }

    /// Copies a new request to an ejected link that is due a trial. No answer waits on that link.
    pub(super) fn try_ejected(&mut self, slot: usize, now: Instant, out: &mut impl RelayLinks) {
        let (entry, tag) = (self.table.get(slot), self.table.tag(slot));
        let (route, links) = (entry.route, &mut self.routes.links);
        let Some(cell) = self.routes.cells.iter_mut().find(|cell| cell.route == route) else {
            return;
        };
        let due = cell.paths.iter().position(|path| {
            path.is_due_a_trial(now)
                && links[path.link].overdue_at().is_none()
                && cell.is_served_by(&links[path.link])
                && !entry.has_tried(path.link)
                && cell.has_room(path, now)
                && self.distrust.of(entry.client).of(path.link, now).is_none()
        });
        // Junk is never answered, so it would fail every trial.
        let is_likely_sound = !self.table.has_unanswered_copies(entry.client);
        let Some(at) = due.filter(|_| is_likely_sound && cell.budget.spend_on_a_trial()) else {
            return;
        };
        let path = &mut cell.paths[at];
        path.start_trial(SentRequest { tag, at: now });
        path.window.sent(tag, false, now);
        self.counts.hedged += 1;
        links[path.link].is_hurried = true;
        out.send_up(path.link, Envelope { kind: Kind::Request, route, tag, body: &entry.body });
        self.table.note_copy(slot);
    }

    /// Learns from the first reply to a request, and ejects the links that have now lost too often.
    pub(super) fn judge(
        &mut self,
        slot: usize,
        from: LinkId,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let entry = self.table.get(slot);
        let route = entry.route;
        let Some(cell) = self.routes.cell_mut(route) else { return };
        cell.budget.earn();
        // These say nothing of how long a write takes. A resent one's answer may be to either sending.
        if entry.timeouts > 0 || self.table.is_booting(entry.client) {
            return;
        }
        let Some(winner) = entry.attempts().find(|attempt| attempt.link == from) else { return };
        let Some(path) = cell.path(from) else { return };
        if path.recent_latency(now).is_none() {
            // Its other requests' deadlines rest on a guess, which this answer replaces.
            self.wake_at = now;
        }
        path.answered(winner.sent, now);
        if entry.earlier.is_empty() {
            return;
        }
        path.won(winner.sent, now);
        for later in entry.attempts().skip_while(|&it| it != winner).skip(1) {
            cell.path(later.link).into_iter().for_each(|path| path.outrun_at = Some(now));
        }
        let losers: Vec<Attempt> = entry.attempts().take_while(|&it| it != winner).collect();
        for Attempt { link, sent } in losers {
            // If it has gone silent, all that it holds can soon be moved at no cost to the budget.
            self.routes.probe(link, now, out);
            let is_node = self.routes.links[link].role != UpstreamRole::Gateway;
            let Some(path) = self.routes.path(route, link) else { continue };
            // A gateway is often held up by one of its nodes, and deals with that itself.
            if is_node && path.has_dropped(sent, now - winner.sent, now) {
                self.distrust.of_mut(entry.client).blame(link, Offence::Refusal, sent, now);
            }
            if path.lost(sent, now - winner.sent, now) {
                self.counts.ejections += 1;
                self.ejected.push((route, link));
                self.wake_at = now;
            }
        }
    }

    /// Hedges all that a newly ejected link holds. The newest go first, in case the budget runs out:
    /// they cover their programs' older writes.
    fn relieve(
        &mut self,
        route: Route,
        link: LinkId,
        cost: Cost,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        // A link that still speaks is left to finish its handshakes.
        let is_moved = |entry: &PendingRequest| cost == Cost::Free || !entry.is_handshake();
        let held = self
            .table
            .select(|entry| (entry.route, entry.link()) == (route, Some(link)) && is_moved(entry));
        for slot in held.into_iter().rev() {
            let sent = self.table.get(slot).latest.expect("the link holds it").sent;
            let is_likely_junk =
                self.routes.path(route, link).is_some_and(|path| path.has_long_passed_over(sent));
            self.copy(slot, if is_likely_junk { Cost::Spare } else { cost }, now, out);
        }
    }
}
