//! The relay as a state machine: envelopes and the time come in, and [`RelayLinks`] carries
//! envelopes out.
//!
//! A request stays in a bounded table until it is answered. It is sent again at once when its
//! link fails or stops serving its cell, and on a slow timer in case it was simply lost. When its
//! link is late it is hedged: sent on another link as well. Each link has a window, and a request
//! that finds no room waits in the table.

mod backlog;
mod budget;
mod busy;
mod cell;
mod complaints;
mod coordinators;
mod counts;
mod distance;
mod distrust;
mod drops;
mod ejection;
mod hedging;
mod hellos;
mod holding;
mod latency;
mod pace;
mod paces;
mod pass;
mod path;
mod recent_answers;
mod refusals;
mod routes;
mod speed;
mod sweep;
mod table;
mod timings;
mod upstream;
mod window;

pub(crate) use counts::CellReport;
pub use counts::Counts;
pub(crate) use latency::Latency;
pub(crate) use routes::MAX_CELLS;
pub use sweep::LIFETIME;
pub(crate) use table::weight;
pub use table::{CELL_ROOM, CLIENT_HELLOS, CLIENT_ROOM};
pub use upstream::UpstreamRole;

use distrust::DistrustByHost;
use foldhash::HashSet;
use recent_answers::GivenAnswer;
use routes::{NO_CELL, Routes};
use std::time::{Duration, Instant};
use sweep::SWEEP_EVERY;
use table::{Attempt, InsertError, PendingRequest, RequestTable, SentRequest};
use tallyguard_protocol::activation;
use tallyguard_protocol::envelope::{COMPLAINT, DISK_STALLS, Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::timing::TIMINGS_WANTED;
use tallyguard_protocol::wire::{self, Malformed};
use upstream::QUIET_WHILE_OWING;

/// A downstream link: a program's to its agent, or an agent's to a gateway. Keep the numbers small.
pub type ClientId = usize;
/// An upstream link: its place in the list that the relay was made with, or the number that it was added as.
pub type LinkId = usize;

/// How long a hint that is about to change, or that others will soon confirm, is given.
const GRACE: Duration = Duration::from_millis(10);
/// A busy relay reviews its timers this early. Most are for requests that have been answered since.
const LOOK_AHEAD: Duration = Duration::from_millis(1);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum RelayKind {
    /// Its clients are programs.
    #[default]
    Agent,
    /// Its clients are agents.
    Gateway,
}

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
    #[error("a relay does not take an envelope of kind {0:?} from that side")]
    Unexpected(Kind),
    #[error("it sends too much that answers nothing")]
    Flood,
}

#[derive(Debug)]
pub struct Relay {
    kind: RelayKind,
    routes: Routes,
    table: RequestTable,
    distrust: DistrustByHost,
    counts: Counts,
    wake_at: Instant,
    /// When a request may be late. It is apart from `wake_at`, since most are answered in time.
    hedge_at: Option<Instant>,
    sweep_at: Option<Instant>,
    answered_at_last_sweep: u64,
    /// Until then, envelopes stay with a gateway that is alive, since it resends them itself.
    patient_until: Instant,
    /// The last tick came late.
    was_paused: bool,
    timed_clients: HashSet<ClientId>,
}

impl Relay {
    /// `upstreams` lists nodes, then gateways in order of preference.
    pub fn new(kind: RelayKind, upstreams: &[UpstreamRole], seed: u64, now: Instant) -> Self {
        let mut relay = Self {
            kind,
            routes: Routes::new(seed, now),
            table: RequestTable::new(seed),
            distrust: DistrustByHost::new(kind),
            counts: Counts::default(),
            wake_at: now,
            hedge_at: None,
            sweep_at: None,
            answered_at_last_sweep: 0,
            patient_until: now,
            was_paused: false,
            timed_clients: HashSet::default(),
        };
        upstreams.iter().enumerate().for_each(|(link, &role)| relay.add_link(link, role, now));
        relay
    }

    /// No link may have that number. Gateways with lower ones are preferred.
    pub fn add_link(&mut self, link: LinkId, role: UpstreamRole, now: Instant) {
        self.routes.add_link(link, role, now);
        self.wake_at = now;
    }

    /// Hangs up for good. What the link holds goes to the others.
    pub fn remove_link(&mut self, link: LinkId, now: Instant, out: &mut impl RelayLinks) {
        out.hang_up(link);
        self.withdraw_all(link, now);
        self.routes.remove_link(link, out);
    }

    /// Whether the envelopes sent on `link` should leave now, as one packet. If not, ask again
    /// after more have been sent, or at [`Self::next_packet_at`]. Nodes take turns by the packet.
    pub fn release(&mut self, link: LinkId, now: Instant) -> bool {
        self.routes.release(link, now)
    }

    /// When a busy relay's next packets must leave. Requests gain nothing by being read earlier.
    pub fn next_packet_at(&self) -> Option<Instant> {
        self.routes.paces.next_packet_at(&self.routes.links)
    }

    pub fn unanswered(&self) -> usize {
        self.table.len()
    }

    /// The body of the envelope that went upstream under `tag`, until it is answered.
    pub fn unanswered_body(&self, tag: u64) -> Option<&[u8]> {
        Some(&self.table.get(self.table.find(tag)?).body)
    }

    /// Makes the answers with these tags quicker to take. Returns the clients that they are for.
    pub fn prefetch_answers(&self, tags: impl Iterator<Item = u64>) -> Vec<ClientId> {
        let clients = Vec::from_iter(tags.filter_map(|tag| self.table.prefetch_entry(tag)));
        self.prefetch_clients(clients.iter().copied());
        clients
    }

    pub fn prefetch_clients(&self, clients: impl Iterator<Item = ClientId>) {
        clients.for_each(|client| self.table.prefetch_client(client));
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
            Kind::Probe if envelope.route == COMPLAINT => {
                self.take_complaint(client, envelope.tag, now, out)
            }
            Kind::Probe if envelope.route == DISK_STALLS => self.counts.disk_stall_seconds += 1,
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
    pub fn client_left(&mut self, client: ClientId, now: Instant) {
        self.set_timed(client, false);
        for slot in self.table.slots_of(client) {
            let entry = self.remove(slot);
            if let (true, Some(cell)) = (self.is_paced(&entry), self.routes.cell_mut(entry.route)) {
                cell.hellos.abandoned(now - entry.arrived, now);
            }
        }
        self.table.forget(client);
        self.distrust.forget(client);
    }

    pub fn upstream_sent(
        &mut self,
        link: LinkId,
        envelope: Envelope,
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> Result<(), Violation> {
        self.routes.heard(link, now);
        self.take_envelope(link, envelope, now, out)
    }

    /// The same for a datagram. It answers no probe, since the link's connection may have died.
    pub fn upstream_sent_datagram(
        &mut self,
        link: LinkId,
        envelope: Envelope,
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> Result<(), Violation> {
        if self.routes.links[link].can_be_probed() {
            self.routes.heard(link, now);
        }
        self.take_envelope(link, envelope, now, out)
    }

    fn take_envelope(
        &mut self,
        link: LinkId,
        envelope: Envelope,
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> Result<(), Violation> {
        let slot = self.table.find(envelope.tag);
        match envelope.kind {
            Kind::RoutingHint => {
                if self.routes.links[link].distance.echoed(envelope.tag, now) {
                    self.wake_at = now;
                }
                self.note(link, envelope.route, wire::ENVELOPE.decode(envelope.body)?, now);
            }
            Kind::Duty => self.routes.links[link].duty = wire::ENVELOPE.decode(envelope.body)?,
            Kind::Timing => {
                self.routes.links[link].timing =
                    Some((envelope.tag, wire::ENVELOPE.decode(envelope.body)?));
            }
            Kind::Reply | Kind::Welcome => {
                self.take_answer(slot, link, envelope, now, out);
                self.release_backlog(envelope.route, now, out);
            }
            Kind::Busy | Kind::Redirect => {
                if let Some(path) = self.routes.path(envelope.route, link) {
                    path.window.refused(envelope.tag);
                    path.is_refusing = true;
                }
                // Without a slot, the envelope has been answered meanwhile.
                if let Some(slot) = slot {
                    self.take_refusal(slot, link, envelope.kind, now, out);
                }
                self.release_backlog(envelope.route, now, out);
            }
            kind => return Err(Violation::Unexpected(kind)),
        }
        let deadline = self.routes.links[link].deadline().filter(|_| !self.routes.has_changed());
        self.wake_at = self.wake_at.min(deadline.unwrap_or(now));
        Ok(())
    }

    /// The link closed, or could not be opened.
    pub fn upstream_lost(&mut self, link: LinkId, now: Instant) {
        self.withdraw_all(link, now);
        self.counts.links_lost += u64::from(self.routes.links[link].is_responsive());
        self.routes.lost(link, now);
    }

    fn withdraw_all(&mut self, link: LinkId, now: Instant) {
        for slot in self.table.select(|entry| entry.attempts().any(|it| it.link == link)) {
            self.withdraw(slot, link);
            self.sweep_by(now);
        }
        self.wake_at = now;
    }

    /// Does what is due. Read the links first, or a pause of this process looks like their silence.
    pub fn tick(&mut self, now: Instant, out: &mut impl RelayLinks) {
        self.routes.paces.note_time(now);
        let ahead = self.next_packet_at().map_or(Duration::ZERO, |_| LOOK_AHEAD);
        if now + ahead < self.wake_at() {
            return;
        }
        self.allow_for_pause(now);
        if now + ahead >= self.wake_at {
            self.keep_house(now, out);
        }
        self.hedge_at = self.hedge(now, out);
    }

    /// It is due every few dozen milliseconds while requests flow.
    fn keep_house(&mut self, now: Instant, out: &mut impl RelayLinks) {
        for link in self.routes.watch(now, out) {
            out.hang_up(link);
            self.upstream_lost(link, now);
        }
        self.routes.hold_links(self.distrust.of_own_host(), now, out);
        if self.routes.settle(now, out) || self.sweep_at.is_some_and(|at| at <= now) {
            self.sweep(now, out);
        }
        for cell in &mut self.routes.cells {
            cell.budget.fade(now);
            cell.set_expectations(&self.routes.links);
        }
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
        let account = self.routes.account_of(envelope.route);
        if account == NO_CELL {
            self.routes.holding.look_further(NO_CELL, now);
            self.wake_at = self.wake_at.min(self.routes.holding.deadline(now));
        }
        match self.table.insert(client, envelope, account, now) {
            Ok(slot) => {
                if self.is_paced(self.table.get(slot)) {
                    self.release_hellos(envelope.route, now, out);
                } else {
                    self.dispatch(slot, &[], now, out);
                }
                if envelope.kind == Kind::Request {
                    self.try_ejected(slot, now, out);
                    self.race_if_slow(slot, now, out);
                }
                self.sweep_by(now + SWEEP_EVERY);
            }
            Err(InsertError::Duplicate) => {}
            Err(InsertError::NoRoom) => {
                self.count_shed(envelope.route);
                out.send_down(client, Envelope { kind: Kind::Busy, body: &[], ..envelope });
            }
        }
    }

    /// Sends an envelope on its way, and returns whether there was one. Otherwise it stays where it
    /// is. A link that `failed` to answer in time may yet do so, and its work is then not wasted.
    fn dispatch(
        &mut self,
        slot: usize,
        failed: &[LinkId],
        now: Instant,
        out: &mut impl RelayLinks,
    ) -> bool {
        let entry @ &PendingRequest { kind, client, .. } = self.table.get(slot);
        let last_resorts = self.with_refusers(slot, failed);
        let chosen = self.routes.choose(entry, &last_resorts, self.distrust.of(client), now);
        let Some((link, route)) = chosen else { return false };
        let link = if kind == Kind::Request { self.find_room(slot, link, now) } else { Some(link) };
        let Some(link) = link else {
            self.hold_back(slot);
            return false;
        };
        let overdue = self.recall(slot).filter(|_| !failed.is_empty());
        let entry = self.table.entry(slot);
        entry.earlier.extend(overdue);
        entry.earlier.retain(|attempt| attempt.link != link && failed.contains(&attempt.link));
        self.counts.resent += u64::from(std::mem::replace(&mut entry.was_sent, true));
        self.send(slot, link, route, now, out);
        self.watch(slot, link, now);
        true
    }

    /// Has a request hedged if it is late. A boot is slow on every link, and would spend the copies
    /// that writes need.
    fn watch(&mut self, slot: usize, link: LinkId, now: Instant) {
        let PendingRequest { kind, route, client, .. } = *self.table.get(slot);
        if kind == Kind::Request
            && !self.table.is_booting(client)
            && self.table.may_copy(slot)
            && let Some(path) = self.routes.path(route, link)
        {
            path.watch(SentRequest { tag: self.table.tag(slot), at: now });
            let late = now + path.timeout;
            self.hedge_at = Some(self.hedge_at.map_or(late, |at| at.min(late)));
        }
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
        self.routes.links[link].sent(self.table.get(slot).kind == Kind::Hello, now);
        self.routes.paces.count_request(self.routes.links[link].role, now);
        self.assign(slot, Attempt { link, sent: now });
        let pass = self.pass_of(slot, link, now);
        if pass.is_some() {
            self.table.spend_pass(slot, now);
        }
        let (tag, entry) = (self.table.tag(slot), self.table.get(slot));
        self.wake_at = self.wake_at.min(now + QUIET_WHILE_OWING);
        if let Some(path) = self.routes.path(route, link).filter(|_| entry.kind == Kind::Request) {
            path.window.sent(tag, pass, now);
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
        let mut was_asked = slot.is_some();
        if let Some(path) = self.routes.path(envelope.route, from) {
            was_asked |= envelope.kind == Kind::Reply && path.replied(envelope.tag, now);
        }
        if was_asked {
            self.routes.links[from].served();
        }
        let Some(slot) = slot.filter(|&slot| self.accepts(slot, from, envelope.kind, now)) else {
            return;
        };
        if envelope.kind == Kind::Reply {
            self.judge(slot, from, now, out);
            self.send_timing(slot, from, now, out);
        }
        let entry = self.answer(slot, envelope.kind, envelope.body, out);
        self.count_answer(entry.route);
        let attempt = entry.attempts().find(|attempt| attempt.link == from);
        // A welcome from another cell is meant to be refused, so it is nobody's fault.
        let given = self.routes.knows(entry.route).then(|| GivenAnswer {
            client_tag: entry.client_tag,
            upstream_tag: envelope.tag,
            link: from,
            shows_no_activation: envelope.kind == Kind::Welcome
                && envelope.body == activation::encode_answer(None),
            sent: attempt.map_or(now, |attempt| attempt.sent),
            at: now,
        });
        self.table.note_answer(entry.client, given);
        self.blame_the_others(&entry, from, now);
        if let Some(attempt) = attempt {
            let took = now - attempt.sent;
            self.routes.links[from].expect_answers_in(took, entry.kind == Kind::Hello);
            if entry.is_handshake()
                && let Some(cell) = self.routes.cell_mut(entry.route)
            {
                cell.hellos.welcomed(took, now);
            }
        }
        if self.is_paced(&entry) {
            self.table.note_welcome(entry.client);
            self.release_hellos(entry.route, now, out);
        }
    }

    /// Tags can be guessed, so a link that the client avoids may answer only what it was asked.
    fn accepts(&self, slot: usize, from: LinkId, answer: Kind, now: Instant) -> bool {
        let entry = self.table.get(slot);
        let was_asked = entry.attempts().any(|attempt| attempt.link == from);
        (answer == Kind::Reply) == (entry.kind == Kind::Request)
            && (was_asked || self.distrust.of(entry.client).of(from, now).is_none())
    }

    /// `link` will not answer the envelope. Returns whether it was the one that owed the answer.
    fn withdraw(&mut self, slot: usize, link: LinkId) -> bool {
        let entry = self.table.entry(slot);
        entry.earlier.retain(|attempt| attempt.link != link);
        entry.link() == Some(link) && self.recall(slot).is_some()
    }

    fn assign(&mut self, slot: usize, attempt: Attempt) {
        let (entry, link) = (self.table.entry(slot), &mut self.routes.links[attempt.link]);
        entry.latest = Some(attempt);
        link.owed += 1;
        link.hellos_owed += u32::from(entry.kind == Kind::Hello);
    }

    fn recall(&mut self, slot: usize) -> Option<Attempt> {
        let entry = self.table.entry(slot);
        let attempt = entry.latest.take()?;
        let link = &mut self.routes.links[attempt.link];
        link.owed -= 1;
        link.hellos_owed -= u32::from(entry.kind == Kind::Hello);
        Some(attempt)
    }

    fn remove(&mut self, slot: usize) -> PendingRequest {
        let latest = self.recall(slot);
        self.hedge_at.take_if(|_| self.table.len() == 1);
        let mut entry = self.table.remove(slot);
        entry.latest = latest;
        entry
    }

    fn answer(
        &mut self,
        slot: usize,
        kind: Kind,
        body: &[u8],
        out: &mut impl RelayLinks,
    ) -> PendingRequest {
        let entry = self.remove(slot);
        out.send_down(
            entry.client,
            Envelope { kind, route: entry.route, tag: entry.client_tag, body },
        );
        entry
    }

    /// The program backs off, not the relay: only it can merge its next writes into one advance.
    fn shed(&mut self, slot: usize, out: &mut impl RelayLinks) {
        let entry = self.answer(slot, Kind::Busy, &[], out);
        self.count_shed(entry.route);
    }
}
