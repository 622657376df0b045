//! The relay as a state machine: parcels and the time come in, and [`Links`] carries parcels out.
//!
//! A request stays in a bounded table until it is answered. It is sent again at once when its
//! link fails or its cell's leader changes, and on a slow timer in case it was simply lost.

mod routes;
mod table;
mod upstream;

pub(crate) use table::weight;
pub use table::{CELL_ROOM, CLIENT_ROOM};
pub use upstream::Role;

use routes::{NO_CELL, Routes};
use std::time::{Duration, Instant};
use table::{Entry, Refusal, Table};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::parcel::{Kind, Notice, Parcel};
use tallyguard_protocol::wire::{self, Malformed};
use upstream::QUIET_WHILE_OWING;

/// A downstream link: a program's to its agent, or an agent's to a gateway. Keep the numbers small.
pub type ClientId = usize;
/// An upstream link: its place in the list that the relay was made with.
pub type LinkId = usize;

/// The wait before a parcel on a sound link is sent again. It doubles each time.
const FIRST_TIMEOUT: Duration = Duration::from_millis(500);
/// So few are sent again in one sweep that timeouts cannot feed an overload.
const TIMEOUTS_A_SWEEP: usize = 64;
const SWEEP_EVERY: Duration = Duration::from_millis(100);
/// How long a hint that is about to change, or that others will soon confirm, is given.
const GRACE: Duration = Duration::from_millis(10);
/// An older parcel is answered with "busy". Its sender may have stopped waiting long ago.
pub const LIFETIME: Duration = Duration::from_secs(5);

/// The relay's hands. No call may block, and a link's failure is reported later.
pub trait Links {
    /// Opens the link. Parcels sent meanwhile wait for it.
    fn dial(&mut self, link: LinkId);
    fn hang_up(&mut self, link: LinkId);
    fn send_up(&mut self, link: LinkId, parcel: Parcel);
    fn send_down(&mut self, client: ClientId, parcel: Parcel);
    /// Sends a notice to every client.
    fn announce(&mut self, route: Route, notice: Notice);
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
    /// Parcels answered with "busy", by this relay or from further up.
    pub shed: u64,
    pub resent: u64,
    /// Links that had been working, and closed.
    pub links_lost: u64,
}

#[derive(Debug)]
pub struct Relay {
    routes: Routes,
    table: Table,
    counts: Counts,
    wake_at: Instant,
    sweep_at: Option<Instant>,
    /// Until then, parcels stay with a gateway that is alive, since it resends them itself.
    patient_until: Instant,
}

impl Relay {
    /// `upstreams` lists nodes, then gateways in order of preference.
    pub fn new(upstreams: &[Role], seed: u64, now: Instant) -> Self {
        Self {
            routes: Routes::new(upstreams, seed),
            table: Table::new(seed),
            counts: Counts::default(),
            wake_at: now,
            sweep_at: None,
            patient_until: now,
        }
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    /// How many unanswered parcels were last sent on this link.
    pub fn owed(&self, link: LinkId) -> u32 {
        self.routes.links[link].owed
    }

    pub fn unanswered(&self) -> usize {
        self.table.len()
    }

    /// What the relay can do for each cell that it has heard of.
    pub fn notices(&self) -> impl Iterator<Item = (Route, Notice)> {
        self.routes.notices()
    }

    /// When to call [`Self::tick`]. Any other call may bring it forward.
    pub fn wake_at(&self) -> Instant {
        self.wake_at
    }

    /// Sends a new or probing client the notices, or at least a sign of life.
    pub fn greet(&self, client: ClientId, out: &mut impl Links) {
        let nothing = self.notices().next().is_none().then_some((NO_CELL, Notice::default()));
        for (route, notice) in self.notices().chain(nothing) {
            let body = &wire::PARCEL.encode(&notice);
            out.send_down(client, Parcel { kind: Kind::Notice, route, tag: 0, body });
        }
    }

    pub fn client_sent(
        &mut self,
        client: ClientId,
        parcel: Parcel,
        now: Instant,
        out: &mut impl Links,
    ) -> Result<(), Violation> {
        match parcel.kind {
            Kind::Request | Kind::Hello => self.admit(client, parcel, now, out),
            Kind::Probe => self.greet(client, out),
            kind => return Err(Violation::Unexpected(kind)),
        }
        Ok(())
    }

    /// Forgets the client's parcels. Its number may then be used again.
    pub fn client_left(&mut self, client: ClientId) {
        for slot in self.table.slots_of(client) {
            self.remove(slot);
        }
    }

    pub fn upstream_sent(
        &mut self,
        link: LinkId,
        parcel: Parcel,
        now: Instant,
        out: &mut impl Links,
    ) -> Result<(), Violation> {
        self.routes.heard(link, now);
        match (parcel.kind, self.table.find(parcel.tag)) {
            (Kind::Notice, _) => {
                self.note(link, parcel.route, wire::PARCEL.decode(parcel.body)?, now)
            }
            (Kind::Reply | Kind::Welcome, Some(slot)) => {
                self.routes.links[link].served();
                self.counts.answered += 1;
                self.answer(slot, parcel.kind, parcel.body, out);
            }
            (Kind::Busy, Some(slot)) if self.table.entry(slot).link == Some(link) => {
                self.shed(slot, out);
            }
            (Kind::Redirect, Some(slot)) if self.table.entry(slot).link == Some(link) => {
                self.redirect(slot, link, now, out);
            }
            // The parcel has been answered or moved meanwhile.
            (Kind::Reply | Kind::Welcome | Kind::Busy | Kind::Redirect, _) => {}
            (kind, _) => return Err(Violation::Unexpected(kind)),
        }
        let deadline = self.routes.links[link].deadline().filter(|_| !self.routes.has_changed());
        self.wake_at = self.wake_at.min(deadline.unwrap_or(now));
        Ok(())
    }

    /// The link closed, or could not be opened.
    pub fn upstream_lost(&mut self, link: LinkId, now: Instant) {
        if self.routes.links[link].owed > 0 {
            for slot in self.table.select(|entry| entry.link == Some(link)) {
                self.recall(slot);
            }
            self.sweep_by(now);
        }
        self.counts.links_lost += u64::from(self.routes.links[link].is_responsive());
        self.routes.lost(link, now);
        self.wake_at = now;
    }

    /// Does what is due. Read the links first, or a pause of this process looks like their silence.
    pub fn tick(&mut self, now: Instant, out: &mut impl Links) {
        if now < self.wake_at {
            return;
        }
        for link in self.routes.watch(now, out) {
            out.hang_up(link);
            self.upstream_lost(link, now);
        }
        self.routes.hold_links(now, out);
        if self.routes.settle(now, out) || self.sweep_at.is_some_and(|at| at <= now) {
            self.sweep(now, out);
        }
        let deadlines = self.routes.deadline().into_iter().chain(self.sweep_at);
        self.wake_at = deadlines.min().unwrap_or(now + LIFETIME);
    }

    fn note(&mut self, link: LinkId, route: Route, notice: Notice, now: Instant) {
        let upstream = &self.routes.links[link];
        if upstream.role == Role::Gateway && notice.leads && !upstream.offer(route).leads {
            self.patient_until = now + GRACE;
        }
        self.routes.note(link, route, notice, now);
    }

    fn admit(&mut self, client: ClientId, parcel: Parcel, now: Instant, out: &mut impl Links) {
        let account = if self.routes.knows(parcel.route) { parcel.route } else { NO_CELL };
        match self.table.insert(client, parcel, account, now) {
            Ok(slot) => {
                self.dispatch(slot, None, now, out);
                self.sweep_by(now + SWEEP_EVERY);
            }
            Err(Refusal::Duplicate) => {}
            Err(Refusal::NoRoom) => {
                self.counts.shed += 1;
                out.send_down(client, Parcel { kind: Kind::Busy, body: &[], ..parcel });
            }
        }
    }

    /// Sends a parcel on its way, if there is one. Otherwise it stays where it is.
    fn dispatch(
        &mut self,
        slot: usize,
        failed: Option<LinkId>,
        now: Instant,
        out: &mut impl Links,
    ) {
        let Entry { kind, route, .. } = *self.table.entry(slot);
        let Some((link, route)) = self.routes.choose(kind, route, failed) else { return };
        self.recall(slot);
        self.routes.links[link].sent(now);
        self.wake_at = self.wake_at.min(now + QUIET_WHILE_OWING);
        let tag = self.table.tag(slot);
        let entry = self.table.entry(slot);
        self.counts.resent += u64::from(entry.sent.replace(now).is_some());
        entry.link = Some(link);
        out.send_up(link, Parcel { kind, route, tag, body: &entry.body });
    }

    fn redirect(&mut self, slot: usize, from: LinkId, now: Instant, out: &mut impl Links) {
        self.recall(slot);
        let Entry { kind, route, .. } = *self.table.entry(slot);
        if self.routes.suits(from, kind, route) {
            // Its notice is out of date, and an echo would only spin.
            self.sweep_by(now + GRACE);
        } else {
            self.dispatch(slot, Some(from), now, out);
        }
    }

    fn recall(&mut self, slot: usize) {
        if let Some(link) = self.table.entry(slot).link.take() {
            self.routes.links[link].owed -= 1;
        }
    }

    fn remove(&mut self, slot: usize) -> Entry {
        self.recall(slot);
        self.table.remove(slot)
    }

    fn answer(&mut self, slot: usize, kind: Kind, body: &[u8], out: &mut impl Links) {
        let Entry { client, route, client_tag: tag, .. } = self.remove(slot);
        out.send_down(client, Parcel { kind, route, tag, body });
    }

    /// The program backs off, not the relay: only it can merge its next writes into one advance.
    fn shed(&mut self, slot: usize, out: &mut impl Links) {
        self.counts.shed += 1;
        self.answer(slot, Kind::Busy, &[], out);
    }

    fn sweep_by(&mut self, at: Instant) {
        self.sweep_at = Some(self.sweep_at.map_or(at, |planned| planned.min(at)));
        self.wake_at = self.wake_at.min(at);
    }

    /// Moves on every parcel that is too old, on no link, on the wrong link, or overdue.
    fn sweep(&mut self, now: Instant, out: &mut impl Links) {
        for slot in self.table.select(|entry| entry.arrived + LIFETIME <= now) {
            self.shed(slot, out);
        }
        let patient = now < self.patient_until;
        for slot in self.table.select(|entry| self.is_stranded(entry, patient)) {
            self.dispatch(slot, None, now, out);
        }
        let overdue = self.table.select(|entry| {
            let timeout = FIRST_TIMEOUT * (1 << entry.timeouts);
            entry.link.and(entry.sent).is_some_and(|sent| sent + timeout <= now)
        });
        for slot in overdue.into_iter().take(TIMEOUTS_A_SWEEP) {
            let entry = self.table.entry(slot);
            entry.timeouts += 1;
            let failed = entry.link;
            self.dispatch(slot, failed, now, out);
        }
        self.table.shrink();
        let next = if patient { self.patient_until } else { now + SWEEP_EVERY };
        self.sweep_at = (self.table.len() > 0).then_some(next);
    }

    fn is_stranded(&self, entry: &Entry, patient: bool) -> bool {
        let Some(link) = entry.link else { return true };
        let upstream = &self.routes.links[link];
        let excused = patient && upstream.role == Role::Gateway && upstream.is_responsive();
        !excused && !self.routes.suits(link, entry.kind, entry.route)
    }
}
