//! Sending a request on a second link while the first still has it. Duplicates do no harm.
//!
//! [`super::path`] says when to. Every copy that is sent here is paid for from the cell's budget.

use super::path::SentRequest;
use super::table::{Attempt, RequestTable};
use super::{LinkId, Relay, RelayLinks};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind};

/// A tick that comes later than this shows that the relay itself was held up.
const PAUSE: Duration = Duration::from_millis(5);
/// A hedge can make its new link's older requests late at once. They wait this long for their turn.
const SOON: Duration = Duration::from_micros(100);

impl Relay {
    /// What held up the relay may have kept its requests from leaving, or held up the far ends too.
    /// A relay that is always late gets no such excuse, or it would never hedge.
    pub(super) fn allow_for_pause(&mut self, now: Instant) {
        let pause = now - self.wake_at();
        if !std::mem::replace(&mut self.was_paused, pause > PAUSE) && pause > PAUSE {
            let paths = self.routes.cells.iter_mut().flat_map(|cell| &mut cell.paths);
            paths.for_each(|path| path.postpone_races(pause, now));
        }
    }

    /// Hedges a few of each link's late requests, and returns when more will be late.
    pub(super) fn hedge_late(
        &mut self,
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> Option<Instant> {
        let waits_on = |link, table: &RequestTable, sent: SentRequest| {
            let attempt = table.find(sent.tag).and_then(|slot| table.get(slot).latest);
            attempt == Some(Attempt { link, sent: sent.at })
        };
        let mut late = Vec::new();
        for cell in &mut self.routes.cells {
            cell.budget.fade(now);
            cell.compare_paths(&self.routes.links, now);
            for path in &mut cell.paths {
                let (link, table) = (path.link, &self.table);
                path.reluctance = cell.budget.reluctance();
                path.prune(|sent| waits_on(link, table, sent));
                if path.deadline(now).is_some_and(|deadline| deadline <= now) {
                    late.extend(path.start_races(now, |sent| waits_on(link, table, sent)));
                }
            }
        }
        for sent in late {
            self.hedge(self.table.find(sent.tag).expect("it is waiting"), now, out);
        }
        let paths = self.routes.cells.iter().flat_map(|cell| &cell.paths);
        paths.filter_map(|path| path.deadline(now)).min().map(|at| at.max(now + SOON))
    }

    /// Sends a request to one more link, if the budget allows and some link is not late itself.
    fn hedge(&mut self, slot: usize, now: Instant, out: &mut impl RelayLinks) {
        let entry = self.table.get(slot);
        let (route, links) = (entry.route, &self.routes.links);
        let Some(cell) = self.routes.cells.iter_mut().find(|cell| cell.route == route) else {
            return;
        };
        let link = cell.challenger(links, now, |path| {
            entry.attempts().all(|attempt| attempt.link != path.link)
        });
        let Some(link) = link.filter(|_| entry.may_be_hedged() && cell.budget.spend()) else {
            return;
        };
        cell.path(link).into_iter().for_each(|path| _ = path.hedged_at.get_or_insert(now));
        self.counts.hedged += 1;
        self.routes.links[link].pace.hurry();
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
                && cell.is_served_by(&links[path.link])
                && entry.attempts().all(|attempt| attempt.link != path.link)
        });
        let Some(at) = due.filter(|_| cell.budget.spend()) else { return };
        let path = &mut cell.paths[at];
        path.start_trial(SentRequest { tag, at: now });
        self.counts.hedged += 1;
        links[path.link].pace.hurry();
        out.send_up(path.link, Envelope { kind: Kind::Request, route, tag, body: &entry.body });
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
            let path = self.routes.path(route, link);
            if path.is_some_and(|path| path.lost(sent, now - winner.sent, now)) {
                self.counts.ejections += 1;
                self.ejected.push((route, link));
                self.wake_at = now;
            }
        }
    }

    /// Hedges all that newly ejected links hold. The newest go first, in case the budget runs out:
    /// they cover their programs' older writes, and the oldest may be forgeries that nobody answers.
    pub(super) fn relieve_ejected(&mut self, now: Instant, out: &mut impl RelayLinks) {
        while let Some((route, link)) = self.ejected.pop() {
            let held = self.table.select(|entry| {
                (entry.kind, entry.route, entry.link()) == (Kind::Request, route, Some(link))
            });
            held.into_iter().rev().for_each(|slot| self.hedge(slot, now, out));
        }
    }
}
