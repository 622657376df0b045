//! The relay as a state machine: envelopes and the time come in, and [`RelayLinks`] carries
//! envelopes out.
//!
//! A request stays in a bounded table until it is answered. It is sent again at once when its
//! link fails or stops serving its cell, and on a slow timer in case it was simply lost. When its
//! link is late it is hedged: sent on another link as well.

mod budget;
mod cell;
mod distance;
mod hedging;
mod holding;
mod latency;
mod pace;
mod path;
mod routes;
mod table;
mod timings;
mod upstream;

pub(crate) use table::weight;
pub use table::{CELL_ROOM, CLIENT_ROOM};
pub use upstream::UpstreamRole;

use foldhash::HashSet;
use path::SentRequest;
use routes::{NO_CELL, Routes};
use std::time::{Duration, Instant};
use table::{Attempt, InsertError, PendingRequest, RequestTable};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::timing::TIMINGS_WANTED;
use tallyguard_protocol::wire::{self, Malformed};
use upstream::QUIET_WHILE_OWING;

/// A downstream link: a program's to its agent, or an agent's to a gateway. Keep the numbers small.
pub type ClientId = usize;
/// An upstream link: its place in the list that the relay was made with.
pub type LinkId = usize;

/// The wait before an envelope on a sound link is sent again. It doubles each time.
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
/// A sweep sends one overdue envelope again, and one more for this many answers since the last
/// sweep. In an overload everything is overdue, at thousands of agents, so any fixed number would
/// feed it.
const ANSWERS_PER_TIMEOUT: u64 = 100;
const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// How long a hint that is about to change, or that others will soon confirm, is given.
const GRACE: Duration = Duration::from_millis(10);
/// An envelope that is redirected more often than this waits between tries, so that it cannot spin.
const PROMPT_REDIRECTS: u8 = 2;
/// An older envelope is answered with "busy". Its sender may have stopped waiting long ago.
pub const LIFETIME: Duration = Duration::from_secs(5);

/// The relay's outputs. No call may block, and a link's failure is reported later.
pub trait RelayLinks {
    /// Opens the link. Envelopes sent meanwhile wait for it.
    fn dial(&mut self, link: LinkId);
    fn hang_up(&mut self, link: LinkId);
    fn send_up(&mut self, link: LinkId, envelope: Envelope);
    fn send_down(&mut self, client: ClientId, envelope: Envelope);
    /// Sends a hint to every client.
    fn announce(&mut self, route: Route, hint: RoutingHint);
}

/// Why a link must be closed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("a relay does not take a parcel of kind {0:?} from that side")]
    Unexpected(Kind),
}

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
    /// Links that had been working, and closed.
    pub links_lost: u64,
}

#[derive(Debug)]
pub struct Relay {
    routes: Routes,
    table: RequestTable,
    counts: Counts,
    wake_at: Instant,
    /// When a request may be late. It is apart from `wake_at`, since most are answered in time.
    hedge_at: Option<Instant>,
    sweep_at: Option<Instant>,
    answered_at_last_sweep: u64,
    /// Until then, envelopes stay with a gateway that is alive, since it resends them itself.
    patient_until: Instant,
    /// Links that have just been ejected from a cell, and still hold its requests.
    ejected: Vec<(Route, LinkId)>,
    /// The last tick came late.
    was_paused: bool,
    timed_clients: HashSet<ClientId>,
}

impl Relay {
    /// `upstreams` lists nodes, then gateways in order of preference.
    pub fn new(upstreams: &[UpstreamRole], seed: u64, now: Instant) -> Self {
        Self {
            routes: Routes::new(upstreams, seed, now),
            table: RequestTable::new(seed),
            counts: Counts::default(),
            wake_at: now,
            hedge_at: None,
            sweep_at: None,
            answered_at_last_sweep: 0,
            patient_until: now,
            ejected: Vec::new(),
            was_paused: false,
            timed_clients: HashSet::default(),
        }
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// Whether the envelopes sent on `link` should leave now, as one packet. If not, ask again
    /// after more have been sent, or at [`Self::held_until`]. Nodes take turns by the packet.
    pub fn release(&mut self, link: LinkId, now: Instant) -> bool {
        self.routes.release(link, now)
    }

    pub fn held_until(&self, link: LinkId) -> Option<Instant> {
        self.routes.links[link].pace.held_until()
    }

    pub fn unanswered(&self) -> usize {
        self.table.len()
    }

    /// What the relay can do for each cell that it has heard of.
    pub fn hints(&self) -> impl Iterator<Item = (Route, RoutingHint)> {
        self.routes.hints()
    }

    /// When to call [`Self::tick`]. Any other call may bring it forward.
    pub fn wake_at(&self) -> Instant {
        self.hedge_at.map_or(self.wake_at, |at| at.min(self.wake_at))
    }

    /// Sends a new client the hints, or at least a sign of life.
    pub fn client_joined(&self, client: ClientId, out: &mut impl RelayLinks) {
        self.notify(client, 0, out);
    }

    fn notify(&self, client: ClientId, tag: u64, out: &mut impl RelayLinks) {
        let nothing = self.hints().next().is_none().then_some((NO_CELL, RoutingHint::default()));
        for (route, hint) in self.hints().chain(nothing) {
            let body = &wire::ENVELOPE.encode(&hint);
            out.send_down(client, Envelope { kind: Kind::RoutingHint, route, tag, body });
        }
    }

    pub fn client_sent(
        &mut self,
        client: ClientId,
        envelope: Envelope,
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> Result<(), Violation> {
        match envelope.kind {
            Kind::Request | Kind::Hello => self.admit(client, envelope, now, out),
            Kind::Probe => {
                self.notify(client, envelope.tag, out);
                if self.set_timed(client, envelope.route == TIMINGS_WANTED) {
                    self.routes.probe_all(|_| true, now, out);
                }
            }
            kind => return Err(Violation::Unexpected(kind)),
        }
        Ok(())
    }

    /// Forgets the client's envelopes. Its number may then be used again.
    pub fn client_left(&mut self, client: ClientId) {
        self.set_timed(client, false);
        for slot in self.table.slots_of(client) {
            self.remove(slot);
        }
    }

    pub fn upstream_sent(
        &mut self,
        link: LinkId,
        envelope: Envelope,
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> Result<(), Violation> {
        self.routes.heard(link, now);
        let slot = self.table.find(envelope.tag);
        match envelope.kind {
            Kind::RoutingHint => {
                if self.routes.links[link].distance.echoed(envelope.tag, now) {
                    self.wake_at = now;
                }
                self.note(link, envelope.route, wire::ENVELOPE.decode(envelope.body)?, now);
            }
            Kind::Timing => {
                self.routes.links[link].timing =
                    Some((envelope.tag, wire::ENVELOPE.decode(envelope.body)?));
            }
            Kind::Reply | Kind::Welcome => self.take_answer(slot, link, envelope, now, out),
            Kind::Busy | Kind::Redirect => {
                // Without a slot, the envelope has been answered meanwhile.
                if let Some(slot) = slot {
                    self.take_refusal(slot, link, envelope.kind, now, out);
                }
            }
            kind => return Err(Violation::Unexpected(kind)),
        }
        let deadline = self.routes.links[link].deadline().filter(|_| !self.routes.has_changed());
        self.wake_at = self.wake_at.min(deadline.unwrap_or(now));
        Ok(())
    }

    /// The link closed, or could not be opened.
    pub fn upstream_lost(&mut self, link: LinkId, now: Instant) {
        for slot in self.table.select(|entry| entry.attempts().any(|it| it.link == link)) {
            self.withdraw(slot, link);
            self.sweep_by(now);
        }
        self.counts.links_lost += u64::from(self.routes.links[link].is_responsive());
        self.routes.lost(link, now);
        self.wake_at = now;
    }

    /// Does what is due. Read the links first, or a pause of this process looks like their silence.
    pub fn tick(&mut self, now: Instant, out: &mut impl RelayLinks) {
        if now < self.wake_at() {
            return;
        }
        self.allow_for_pause(now);
        for link in self.routes.watch(now, out) {
            out.hang_up(link);
            self.upstream_lost(link, now);
        }
        self.routes.hold_links(now, out);
        if self.routes.settle(now, out) || self.sweep_at.is_some_and(|at| at <= now) {
            self.sweep(now, out);
        }
        self.relieve_ejected(now, out);
        self.hedge_at = self.hedge_late(now, out);
        self.wake_at = self.sweep_at.into_iter().fold(self.routes.deadline(now), Instant::min);
    }

    fn note(&mut self, link: LinkId, route: Route, hint: RoutingHint, now: Instant) {
        let upstream = &self.routes.links[link];
        if upstream.role == UpstreamRole::Gateway && hint.serves && !upstream.offer(route).serves {
            self.patient_until = now + GRACE;
        }
        self.routes.note(link, route, hint, now);
    }

    fn admit(
        &mut self,
        client: ClientId,
        envelope: Envelope,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let account = if self.routes.knows(envelope.route) { envelope.route } else { NO_CELL };
        match self.table.insert(client, envelope, account, now) {
            Ok(slot) => {
                self.dispatch(slot, None, now, out);
                if envelope.kind == Kind::Request {
                    self.try_ejected(slot, now, out);
                }
                self.sweep_by(now + SWEEP_EVERY);
            }
            Err(InsertError::Duplicate) => {}
            Err(InsertError::NoRoom) => {
                self.counts.shed += 1;
                out.send_down(client, Envelope { kind: Kind::Busy, body: &[], ..envelope });
            }
        }
    }

    /// Sends an envelope on its way, if there is one. Otherwise it stays where it is.
    fn dispatch(
        &mut self,
        slot: usize,
        failed: Option<LinkId>,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        let PendingRequest { kind, route, .. } = *self.table.get(slot);
        let Some((link, route)) = self.routes.choose(kind, route, failed, now) else { return };
        self.recall(slot);
        let entry = self.table.entry(slot);
        entry.earlier.clear();
        self.counts.resent += u64::from(std::mem::replace(&mut entry.was_sent, true));
        self.send(slot, link, route, now, out);
    }

    /// Makes `link` the one that owes the answer to an envelope that none owes.
    fn send(
        &mut self,
        slot: usize,
        link: LinkId,
        route: Route,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        self.routes.links[link].sent(now);
        let tag = self.table.tag(slot);
        let entry = self.table.entry(slot);
        entry.latest = Some(Attempt { link, sent: now });
        self.wake_at = self.wake_at.min(now + QUIET_WHILE_OWING);
        if let (Kind::Request, Some(path)) = (entry.kind, self.routes.path(route, link)) {
            path.sent(SentRequest { tag, at: now });
            let late = now + path.timeout(now);
            self.hedge_at = Some(self.hedge_at.map_or(late, |at| at.min(late)));
        }
        out.send_up(link, Envelope { kind: entry.kind, route, tag, body: &entry.body });
    }

    /// Without a `slot`, another link has answered first.
    fn take_answer(
        &mut self,
        slot: Option<usize>,
        from: LinkId,
        envelope: Envelope,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        self.routes.links[from].served();
        if let Some(path) = self.routes.path(envelope.route, from) {
            path.hedged_at = None;
            path.end_trial(envelope.tag, now);
        }
        let Some(slot) = slot else { return };
        if envelope.kind == Kind::Reply {
            self.judge(slot, from, now, out);
            self.send_timing(slot, from, now, out);
        }
        self.counts.answered += 1;
        self.answer(slot, envelope.kind, envelope.body, out);
    }

    /// Takes a "busy" or a redirect.
    fn take_refusal(
        &mut self,
        slot: usize,
        from: LinkId,
        refusal: Kind,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        if !self.withdraw(slot, from) {
            return;
        }
        let entry = self.table.entry(slot);
        let PendingRequest { kind, route, .. } = *entry;
        if refusal == Kind::Busy {
            // A hedge that is shed must not fail a request that its first link may yet answer.
            entry.latest = entry.earlier.pop();
            return match entry.latest {
                Some(attempt) => self.routes.links[attempt.link].owed += 1,
                None => self.shed(slot, out),
            };
        }
        entry.redirects = entry.redirects.saturating_add(1);
        let is_prompt = entry.redirects <= PROMPT_REDIRECTS;
        if is_prompt && self.routes.has_other_than(from, kind, route) {
            self.dispatch(slot, Some(from), now, out);
        } else {
            // Some hint is out of date, and an echo would only spin.
            self.sweep_by(now + GRACE);
        }
        if let Some(path) = self.routes.path(route, from) {
            path.suspect(now);
        }
    }

    /// `link` will not answer the envelope. Returns whether it was the one that owed the answer.
    fn withdraw(&mut self, slot: usize, link: LinkId) -> bool {
        let entry = self.table.entry(slot);
        entry.earlier.retain(|attempt| attempt.link != link);
        entry.link() == Some(link) && self.recall(slot).is_some()
    }

    fn recall(&mut self, slot: usize) -> Option<Attempt> {
        let attempt = self.table.entry(slot).latest.take()?;
        self.routes.links[attempt.link].owed -= 1;
        Some(attempt)
    }

    fn remove(&mut self, slot: usize) -> PendingRequest {
        self.recall(slot);
        self.hedge_at.take_if(|_| self.table.len() == 1);
        self.table.remove(slot)
    }

    fn answer(&mut self, slot: usize, kind: Kind, body: &[u8], out: &mut impl RelayLinks) {
        let PendingRequest { client, route, client_tag: tag, .. } = self.remove(slot);
        out.send_down(client, Envelope { kind, route, tag, body });
    }

    /// The program backs off, not the relay: only it can merge its next writes into one advance.
    fn shed(&mut self, slot: usize, out: &mut impl RelayLinks) {
        self.counts.shed += 1;
        self.answer(slot, Kind::Busy, &[], out);
    }

    fn sweep_by(&mut self, at: Instant) {
        self.sweep_at = Some(self.sweep_at.map_or(at, |planned| planned.min(at)));
        self.wake_at = self.wake_at.min(at);
    }

    /// Moves on every envelope that is too old, on no link, on the wrong link, or overdue.
    fn sweep(&mut self, now: Instant, out: &mut impl RelayLinks) {
        for slot in self.table.select(|entry| entry.arrived + LIFETIME <= now) {
            self.shed(slot, out);
        }
        let patient = now < self.patient_until;
        for slot in self.table.select(|entry| self.is_stranded(entry, patient)) {
            self.dispatch(slot, None, now, out);
        }
        let overdue = self.table.select(|entry| {
            let timeout = FIRST_TIMEOUT * (1 << entry.timeouts);
            entry.latest.is_some_and(|attempt| attempt.sent + timeout <= now)
        });
        let answers = self.counts.answered - self.answered_at_last_sweep;
        self.answered_at_last_sweep = self.counts.answered;
        for slot in overdue.into_iter().take(1 + (answers / ANSWERS_PER_TIMEOUT) as usize) {
            let entry = self.table.entry(slot);
            entry.timeouts += 1;
            let failed = entry.link();
            self.dispatch(slot, failed, now, out);
        }
        self.table.shrink();
        let next = if patient { self.patient_until } else { now + SWEEP_EVERY };
        self.sweep_at = (self.table.len() > 0).then_some(next);
    }

    fn is_stranded(&self, entry: &PendingRequest, patient: bool) -> bool {
        let Some(link) = entry.link() else { return true };
        let upstream = &self.routes.links[link];
        let excused = patient && upstream.role == UpstreamRole::Gateway && upstream.is_responsive();
        !excused && !self.routes.suits(link, entry.kind, entry.route)
    }
}
