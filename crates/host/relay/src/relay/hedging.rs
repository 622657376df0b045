//! Sending a request on a second link while the first still has it. Duplicates do no harm.
//!
//! There is one rule: **a late request is copied to a link with at most a third of its delay**. If
//! the copy is then answered first, and that much sooner, the late link is ejected. So a relay soon
//! leaves a link that has failed. But a stall that all links share draws only a copy or two on each,
//! and then no link qualifies. More would turn a hiccup into an overload.

use super::budget::CopyReason;
use super::distrust::Offence;
use super::latency::LEAST_MARGIN;
use super::path::is_much_slower;
use super::table::{Attempt, PendingRequest, SentRequest};
use super::{LinkId, Relay, RelayLinks, UpstreamRole};
use std::collections::VecDeque;
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::ids::Route;

const DECISIVE_RATIO: u32 = 3;
const URGENT_DELAY: Duration = Duration::from_millis(25);
/// A tick that comes later than this shows that the relay itself was held up.
const PAUSE: Duration = Duration::from_millis(5);
/// Late requests are looked at again this often until they are urgent, and then ever more seldom. So
/// a slow cell takes little time from the others.
const BETWEEN_REVIEWS: Duration = Duration::from_millis(2);
const MOST_REVIEWED: usize = 256;
/// A request whose delay is longer is left to the [sweep](super::sweep).
const LONGEST_DELAY: Duration = Duration::from_millis(150);

/// One cell's requests that are late, and its links that have just been ejected.
#[derive(Debug, Default)]
pub(super) struct Hedging {
    /// By their tags, whether they have been copied or not.
    late: VecDeque<u64>,
    review_at: Option<Instant>,
    /// When to copy all that each of these links holds, and the delay that it was ejected for.
    reliefs: Vec<(Instant, LinkId, Duration)>,
    excused_until: Option<Instant>,
}

/// How quick the first answer to a copied request was.
#[derive(Clone, Copy)]
struct Win {
    took: Duration,
    delay: Duration,
    /// It was much slower than the cell has been.
    is_slow: bool,
}

impl Hedging {
    pub fn is_calm(&self) -> bool {
        self.late.is_empty()
    }

    fn review_later(&mut self, tag: u64, delay: Duration, now: Instant) {
        let at = now + BETWEEN_REVIEWS.max(delay.saturating_sub(URGENT_DELAY) / 2);
        self.review_at = Some(self.review_at.map_or(at, |planned| planned.min(at)));
        self.late.push_back(tag);
    }
}

impl Relay {
    /// What held up the relay may have kept its requests from leaving, or held up the far ends too.
    /// A relay that is always late gets no such excuse, or it would never hedge.
    pub(super) fn allow_for_pause(&mut self, now: Instant) {
        let pause = now - self.wake_at();
        if !std::mem::replace(&mut self.was_paused, pause > PAUSE) && pause > PAUSE {
            for cell in &mut self.routes.cells {
                let timeouts = cell.paths.iter().map(|path| path.timeout);
                cell.hedging.excused_until = Some(now + timeouts.fold(pause, Duration::min));
            }
        }
    }

    /// Sends the copies that are due, and returns when more may be.
    pub(super) fn hedge(&mut self, now: Instant, out: &mut impl RelayLinks) -> Option<Instant> {
        (0..self.routes.cells.len()).filter_map(|cell| self.hedge_for(cell, now, out)).min()
    }

    fn hedge_for(&mut self, at: usize, now: Instant, out: &mut impl RelayLinks) -> Option<Instant> {
        let cell = &mut self.routes.cells[at];
        if Some(now) < cell.hedging.excused_until {
            return cell.hedging.excused_until;
        }
        if !cell.hedging.is_calm() {
            cell.set_expectations(&self.routes.links);
        }
        let route = cell.route;
        for (_, link, delay) in
            Vec::from_iter(cell.hedging.reliefs.extract_if(.., |it| it.0 <= now))
        {
            self.relieve(route, link, delay, now, out);
        }
        self.review_late(at, now, out);
        self.find_late(at, now, out);
        let cell = &self.routes.cells[at];
        let deadlines = cell.paths.iter().filter_map(|path| path.deadline());
        let reliefs = cell.hedging.reliefs.iter().map(|relief| relief.0);
        deadlines.chain(reliefs).chain(cell.hedging.review_at).min()
    }

    fn find_late(&mut self, cell: usize, now: Instant, out: &mut impl RelayLinks) {
        for at in 0..self.routes.cells[cell].paths.len() {
            let link = self.routes.cells[cell].paths[at].link;
            while let Some(tag) = self.routes.cells[cell].paths[at].take_late(now, |sent| {
                let entry = self.table.find(sent.tag).map(|slot| self.table.get(slot));
                entry.is_some_and(|it| {
                    it.was_copied || it.latest == Some(Attempt { link, sent: sent.at })
                })
            }) {
                let slot = self.table.find(tag).expect("it is waiting");
                self.copy_if_late(slot, now, out);
                self.routes.cells[cell].hedging.review_later(tag, Duration::ZERO, now);
                self.probe_if_quiet(cell, at, now, out);
            }
        }
    }

    /// Between far zones a node holds many requests, and no copy can win soon. So if it has gone
    /// quiet and misses a probe too, they need not each wait until they are late.
    fn probe_if_quiet(&mut self, cell: usize, at: usize, now: Instant, out: &mut impl RelayLinks) {
        let path = &self.routes.cells[cell].paths[at];
        let (link, upstream) = (path.link, &self.routes.links[path.link]);
        if upstream.role != UpstreamRole::Gateway
            && path.expected > LEAST_MARGIN
            && upstream.can_be_probed()
            && upstream.quiet_for(now) >= LEAST_MARGIN / 2
        {
            self.routes.probe(link, now, out);
            let relief = self.routes.links[link].overdue_at().map(|at| (at, link, LEAST_MARGIN));
            self.routes.cells[cell].hedging.reliefs.extend(relief);
        }
    }

    fn review_late(&mut self, cell: usize, now: Instant, out: &mut impl RelayLinks) {
        let Hedging { late, review_at, .. } = &mut self.routes.cells[cell].hedging;
        if review_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let unanswered =
            std::iter::from_fn(|| late.pop_front()).filter_map(|it| self.table.find(it));
        let slots = Vec::from_iter(unanswered.take(MOST_REVIEWED));
        *review_at = (!late.is_empty()).then_some(now + BETWEEN_REVIEWS);
        if slots.is_empty() {
            late.shrink_to_fit();
        }
        for slot in slots {
            if let Some(delay) = self.copy_if_late(slot, now, out).filter(|&it| it < LONGEST_DELAY)
            {
                self.routes.cells[cell].hedging.review_later(self.table.tag(slot), delay, now);
            }
        }
    }

    /// Returns the request's delay on the link that owed its answer, if any did.
    pub(super) fn copy_if_late(
        &mut self,
        slot: usize,
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> Option<Duration> {
        let entry = self.table.get(slot);
        let Attempt { link, sent } = entry.latest?;
        let path = self.routes.path(entry.route, link)?;
        let own = path.delay_of(sent, now);
        // A copy has waited once already, and its first link's trouble may be this one's too.
        let delay = if entry.earlier.is_empty() { own } else { own.max(path.delay(now)) };
        if delay >= LEAST_MARGIN / 2 {
            let reason = match path.delay_of(entry.arrived, now) {
                _ if path.has_overtaken(sent) => CopyReason::Overtaken,
                in_all if in_all < URGENT_DELAY => CopyReason::Late,
                _ => CopyReason::Urgent,
            };
            self.copy(slot, delay, reason, now, out);
        }
        Some(own)
    }

    /// Sends an envelope to one more link, if one has far less than its `delay`.
    fn copy(
        &mut self,
        slot: usize,
        delay: Duration,
        reason: CopyReason,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let (entry, links) = (self.table.get(slot), &self.routes.links);
        let (route, distrust) = (entry.route, self.distrust.of(entry.client));
        let cell = self.routes.cell(route).filter(|_| self.table.may_copy(slot));
        let challenger = cell.and_then(|cell| {
            cell.challenger(links, distrust, now, |path| {
                let will_refuse = path.is_refusing && distrust.of(path.link, now).is_some();
                !entry.has_tried(path.link)
                    && DECISIVE_RATIO * path.delay(now) <= delay
                    && !path.awaits_a_verdict(now)
                    && !will_refuse
                    && !links[path.link].is_overdue(now)
                    && cell.has_room(path, now)
            })
        });
        let Some(link) = challenger.filter(|_| self.pay_for_a_copy(slot, reason, now, out)) else {
            return;
        };
        self.routes.path(route, link).into_iter().for_each(|path| path.copied(now));
        self.counts.hedged += 1;
        self.table.note_copy(slot);
        self.routes.links[link].is_hurried = true;
        let overtaken = self.recall(slot);
        self.table.entry(slot).earlier.extend(overtaken);
        self.send(slot, link, route, now, out);
    }

    /// Jitter can use up the budget, which must not slow a failover. So a relay that has none left
    /// probes the late link, and leaves it for free if it does not even answer that.
    fn pay_for_a_copy(
        &mut self,
        slot: usize,
        reason: CopyReason,
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> bool {
        let entry = self.table.get(slot);
        let Attempt { link, sent } = entry.latest.expect("only what a link owes is copied");
        let blames_the_link = matches!(reason, CopyReason::Urgent | CopyReason::Late);
        let is_free = blames_the_link && self.routes.links[link].is_overdue(now);
        let cell = self.routes.cell_mut(entry.route).expect("it has a challenger");
        if is_free || entry.has_room_for_an_attempt() && cell.budget.spend(reason) {
            return true;
        }
        // So each probe for one request follows the last after twice as long.
        if blames_the_link && self.routes.links[link].quiet_for(now) >= (now - sent) / 2 {
            self.routes.probe(link, now, out);
        }
        false
    }

    /// Copies a new request to an ejected link that is due a trial. No answer waits on that link.
    pub(super) fn try_ejected(&mut self, slot: usize, now: Instant, out: &mut impl RelayLinks) {
        let (entry, tag) = (self.table.get(slot), self.table.tag(slot));
        let (route, links) = (entry.route, &mut self.routes.links);
        let Some(cell) = self.routes.cells.iter_mut().find(|cell| cell.route == route) else {
            return;
        };
        let due = cell.paths.iter().position(|path| {
            path.standing.is_due_a_trial(now)
                && !links[path.link].is_overdue(now)
                && cell.is_served_by(&links[path.link])
                && !entry.has_tried(path.link)
                && cell.has_room(path, now)
                && self.distrust.of(entry.client).of(path.link, now).is_none()
        });
        // Junk is never answered, so it would fail every trial.
        let is_likely_sound = !self.table.has_unanswered_copies(entry.client);
        let Some(at) = due.filter(|_| is_likely_sound && cell.budget.spend(CopyReason::Trial))
        else {
            return;
        };
        let path = &mut cell.paths[at];
        path.standing.start_trial(SentRequest { tag, at: now });
        path.window.sent(tag, None, now);
        self.counts.hedged += 1;
        links[path.link].is_hurried = true;
        out.send_up(path.link, Envelope { kind: Kind::Request, route, tag, body: &entry.body });
        self.table.note_copy(slot);
    }

    /// A link that has grown slow by degrees is never late, so now and then it races a new request.
    pub(super) fn race_if_slow(&mut self, slot: usize, now: Instant, out: &mut impl RelayLinks) {
        let (entry, links) = (self.table.get(slot), &self.routes.links);
        let cell = self.routes.cells.iter_mut().find(|cell| cell.route == entry.route);
        if !self.table.is_booting(entry.client)
            && cell.zip(entry.link()).is_some_and(|(it, link)| it.starts_a_race(link, links, now))
        {
            self.copy(slot, LEAST_MARGIN, CopyReason::Trial, now, out);
        }
    }

    /// Learns from the first reply to a request, and ejects the links that it has clearly beaten.
    pub(super) fn judge(
        &mut self,
        slot: usize,
        from: LinkId,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let entry = self.table.get(slot);
        let distance = self.routes.links[from].distance.get().unwrap_or_default();
        let Some(cell) = self.routes.cell_mut(entry.route) else { return };
        cell.budget.earn();
        // These say nothing of how long a write takes. A resent one's answer may be to either sending.
        if entry.timeouts > 0 || self.table.is_booting(entry.client) {
            return;
        }
        let Some(winner) = entry.attempts().find(|attempt| attempt.link == from) else { return };
        let Some(path) = cell.path(from) else { return };
        if !entry.earlier.is_empty() {
            path.outrun_at = None;
            path.standing.reinstate(now);
        }
        let expected = path.expected;
        if path.answered(winner.sent, now) && cell.time(now - winner.sent, distance, now) {
            // The other requests' deadlines rest on a guess, which this answer replaces.
            self.wake_at = now;
        }
        if entry.earlier.is_empty() {
            return;
        }
        for later in entry.attempts().skip_while(|&it| it != winner).skip(1) {
            cell.path(later.link).into_iter().for_each(|path| path.outrun_at = Some(now));
        }
        let took = now - winner.sent;
        let is_slow =
            cell.speed.as_ref().is_some_and(|it| it.is_slow(took.saturating_sub(distance)));
        let win = Win { took, delay: took.saturating_sub(expected), is_slow };
        for loser in Vec::from_iter(entry.attempts().take_while(|&it| it != winner)) {
            self.judge_loser(slot, loser, win, now, out);
        }
    }

    /// Another link got the request after `loser` did and answered first.
    fn judge_loser(
        &mut self,
        slot: usize,
        loser: Attempt,
        Win { took, delay: winners_delay, is_slow: is_slow_too }: Win,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let (PendingRequest { route, client, .. }, Attempt { link, sent }) =
            (self.table.get(slot), loser);
        let is_node = self.routes.links[link].role != UpstreamRole::Gateway;
        let Some(path) = self.routes.path(*route, link) else { return };
        let delay = path.delay_of(sent, now);
        // When a stall of the whole cell ends, whichever link is read first wins by a hair.
        if delay < DECISIVE_RATIO * winners_delay
            || !is_much_slower(path.mean().max(now - sent), took)
        {
            return;
        }
        let was_late = delay >= LEAST_MARGIN / 2;
        if path.has_answered_since(sent) {
            // A gateway is often held up by one of its nodes, and deals with that itself.
            if is_node {
                path.drops.note(*client, now);
                self.distrust.of_mut(*client).blame(link, Offence::Refusal, sent, now);
            }
        } else if !path.is_ejected() && (was_late || !is_slow_too) {
            path.standing.eject(was_late, now);
            self.counts.ejections += 1;
            if was_late {
                self.plan_relief(*route, link, delay, now, out);
            } else if let Some(speed) =
                self.routes.cell_mut(*route).and_then(|it| it.speed.as_mut())
            {
                speed.race_again_soon(now);
            }
        }
    }

    /// If the link turns out to be silent too, a second relief takes what the first had to leave.
    fn plan_relief(
        &mut self,
        route: Route,
        link: LinkId,
        delay: Duration,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        self.routes.probe(link, now, out);
        let times = [Some(now), self.routes.links[link].overdue_at()].into_iter().flatten();
        let hedging = &mut self.routes.cell_mut(route).expect("it has a path").hedging;
        hedging.reliefs.extend(times.map(|at| (at, link, delay)));
        self.wake_at = now;
    }

    /// Copies all that an ejected or silent link holds. The newest go first, in case the budget runs
    /// out: they cover their programs' older writes.
    fn relieve(
        &mut self,
        route: Route,
        link: LinkId,
        delay: Duration,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        // A link that still speaks is left to finish its handshakes.
        let is_silent = self.routes.links[link].is_overdue(now);
        let Some(path) = self.routes.path(route, link).filter(|it| it.is_ejected() || is_silent)
        else {
            return;
        };
        let held = self.table.select(|entry| {
            let is_its = |it: Attempt| {
                it.link == link
                    && match entry.is_handshake() {
                        true => is_silent,
                        false => !path.has_overtaken(it.sent) || now < it.sent + LONGEST_DELAY,
                    }
            };
            entry.route == route && entry.latest.is_some_and(is_its)
        });
        for slot in held.into_iter().rev() {
            self.copy(slot, delay, CopyReason::Urgent, now, out);
        }
    }
}
