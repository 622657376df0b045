//! A relay's upstream links and the cells behind them: dialling, probing and what clients are told.

use super::cell::CellRoute;
use super::distance::Distance;
use super::distrust::Distrust;
use super::holding::{Holding, is_sure};
use super::paces::Paces;
use super::path::Path;
use super::table::PendingRequest;
use super::upstream::{Due, Upstream, UpstreamRole};
use super::{LinkId, RelayLinks};
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;

/// Stands in a probe or hint that concerns no cell in particular.
pub(super) const NO_CELL: Route = Route([0; 8]);
/// Each link has its own share of the cells, so none can keep another's out. This is a gateway's.
pub(crate) const MAX_CELLS: usize = 256;
const CELLS_OF_A_NODE: usize = 32;
/// A link whose share is full may name a new cell this often, in place of one that it no longer names.
const BETWEEN_NEW_CELLS: Duration = Duration::from_secs(1);
/// A node has one cell, though its address may pass to another. Its host could invent any number.
const DOUBTFUL_CELLS_OF_A_NODE: usize = 7;
/// A link that owes answers and has been quiet for this long is not probed for its distance alone.
const IN_DOUBT_AFTER: Duration = Duration::from_millis(5);
/// A gateway that says "busy" has asked a majority of the nodes, unless it lies.
const BUSY_GATEWAYS_BELIEVED: usize = 2;

#[derive(Debug)]
pub(super) struct Routes {
    /// Gateways are in order of preference.
    pub links: Vec<Upstream>,
    /// The cells that upstreams have named. One that is down stays known.
    pub cells: Vec<CellRoute>,
    /// What probes carry as their route, which says whether timings are wanted.
    pub probe_route: Route,
    /// The cells in the settings that no node has named yet.
    unnamed: Vec<usize>,
    pub holding: Holding,
    pub paces: Paces,
    /// For each link, when it may next replace a cell.
    replace_at: Vec<Instant>,
    /// When a hint that was held back may be announced.
    announce_at: Option<Instant>,
    next_responder: usize,
    changed: bool,
    seed: u64,
}

impl Routes {
    pub fn new(seed: u64, now: Instant) -> Self {
        Self {
            links: Vec::new(),
            cells: Vec::new(),
            probe_route: NO_CELL,
            unnamed: Vec::new(),
            holding: Holding::new(seed, now),
            paces: Paces::new(now),
            replace_at: Vec::new(),
            announce_at: None,
            next_responder: seed as usize,
            changed: true,
            seed,
        }
    }

    pub fn add_link(&mut self, link: LinkId, role: UpstreamRole, now: Instant) {
        while self.links.len() <= link {
            self.links.push(Upstream::new(UpstreamRole::Vacant));
            self.replace_at.push(now);
        }
        assert_eq!(self.links[link].role, UpstreamRole::Vacant, "link {link} is taken");
        if let UpstreamRole::Node { cell } = role
            && self.links.iter().all(|other| other.role != role)
        {
            self.unnamed.push(cell);
        }
        self.links[link] = Upstream::new(role);
        self.links[link].distance = Distance::new(self.seed);
    }

    /// The link must owe nothing. A cell that no other link has named is forgotten.
    pub fn remove_link(&mut self, link: LinkId, out: &mut impl RelayLinks) {
        self.links[link] = Upstream::new(UpstreamRole::Vacant);
        let links = &self.links;
        self.unnamed.retain(|&cell| links.iter().any(|it| it.role == UpstreamRole::Node { cell }));
        self.cells.iter_mut().for_each(|cell| cell.paths.retain(|path| path.link != link));
        for gone in self.cells.extract_if(.., |cell| cell.paths.is_empty()) {
            out.announce(gone.route, RoutingHint::default());
        }
        self.changed = true;
    }

    /// Clients can name any number of cells, so the unknown ones count as one.
    pub fn account_of(&self, route: Route) -> Route {
        if self.knows(route) { route } else { NO_CELL }
    }

    pub fn knows(&self, route: Route) -> bool {
        self.cell(route).is_some()
    }

    pub fn hints(&self) -> impl Iterator<Item = (Route, RoutingHint)> {
        self.cells.iter().map(|cell| (cell.route, cell.hint))
    }

    pub fn cell(&self, route: Route) -> Option<&CellRoute> {
        self.cells.iter().find(|cell| cell.route == route)
    }

    pub fn cell_mut(&mut self, route: Route) -> Option<&mut CellRoute> {
        self.cells.iter_mut().find(|cell| cell.route == route)
    }

    pub fn path(&mut self, route: Route, link: LinkId) -> Option<&mut Path> {
        self.cell_mut(route)?.path(link)
    }

    /// Where to send an envelope, and under which route. The links that have `failed` to answer it
    /// are the last resort, in order.
    pub fn choose(
        &mut self,
        entry: &PendingRequest,
        failed: &[LinkId],
        distrust: &Distrust,
        now: Instant,
    ) -> Option<(LinkId, Route)> {
        let PendingRequest { kind, route, .. } = *entry;
        let link = match (kind, self.cells.iter_mut().find(|cell| cell.route == route)) {
            (Kind::Hello, None) => return self.witness(route),
            (Kind::Hello, Some(_)) => self.responder(entry, failed, distrust, now),
            (_, cell) => cell?.take_turn(&self.links, failed, distrust, now),
        };
        let again = || failed.iter().copied().find(|&link| self.suits(link, kind, route));
        Some((link.or_else(again)?, route))
    }

    /// Whether an envelope that `link` holds is in good hands.
    pub fn suits(&self, link: LinkId, kind: Kind, route: Route) -> bool {
        let upstream = &self.links[link];
        match (kind, self.cell(route)) {
            (Kind::Hello, None) => upstream.is_responsive(),
            (Kind::Hello, Some(_)) => upstream.offer(route).answers_hellos,
            _ => upstream.offer(route).serves,
        }
    }

    pub fn has_other_than(&self, links: &[LinkId], kind: Kind, route: Route) -> bool {
        let mut paths = self.cell(route).into_iter().flat_map(|cell| &cell.paths);
        paths.any(|path| !links.contains(&path.link) && self.suits(path.link, kind, route))
    }

    pub fn has_gateways(&self) -> bool {
        self.links.iter().any(|link| link.role == UpstreamRole::Gateway)
    }

    /// Whether a link that has done no wrong would take such an envelope.
    pub fn has_a_sure_way(
        &self,
        kind: Kind,
        route: Route,
        distrust: &Distrust,
        now: Instant,
    ) -> bool {
        let mut links = self.cell(route).into_iter().flat_map(|it| &it.paths).map(|it| it.link);
        links.any(|id| self.suits(id, kind, route) && is_sure(&self.links, id, distrust, now))
    }

    /// How many links like this one must say "busy" before the client is told so.
    pub fn refusals_to_believe(&self, route: Route, link: LinkId) -> usize {
        match self.links[link].role {
            UpstreamRole::Gateway => BUSY_GATEWAYS_BELIEVED,
            UpstreamRole::Node { .. } | UpstreamRole::Vacant => {
                self.cell(route).map_or(0, |cell| cell.paths.len() / 2 + 1)
            }
        }
    }

    /// Whether `link` should send what it has gathered. If so, the next node has its turn.
    pub fn release(&mut self, link: LinkId, now: Instant) -> bool {
        let released = self.paces.release(&self.links, link, now) || self.links[link].is_hurried;
        if released {
            (self.links[link].gathered, self.links[link].is_hurried) = (0, false);
            self.cells.iter_mut().for_each(|cell| cell.end_turn(link));
        }
        released
    }

    /// Handshakes are costly, so all the nodes share them, near or far. The one that owes fewest gets
    /// the next, and equals take turns.
    fn responder(
        &mut self,
        hello: &PendingRequest,
        failed: &[LinkId],
        distrust: &Distrust,
        now: Instant,
    ) -> Option<LinkId> {
        self.next_responder = self.next_responder.wrapping_add(1);
        let cell = self.cell(hello.route)?;
        let answers_hellos = |id: LinkId| self.links[id].offer(cell.route).answers_hellos;
        let can_answer = |path: &Path| !failed.contains(&path.link) && answers_hellos(path.link);
        let is_trusted = |path: &Path| distrust.of(path.link, now).is_none();
        let is_current = |path: &Path| !cell.is_outdated(&self.links[path.link]);
        // A session with a replaced identity is of no use. Queries go to all, since a program cannot
        // tell that a node which claims a later term keeps an activation from it.
        let needs_current = hello.is_handshake()
            && cell.paths.iter().any(|it| can_answer(it) && is_trusted(it) && is_current(it));
        let is_candidate = |path: &Path| can_answer(path) && (is_current(path) || !needs_current);
        let nodes = cell.paths.iter().filter(|path| {
            self.links[path.link].role != UpstreamRole::Gateway
                && !path.is_ejected()
                && is_trusted(path)
                && is_candidate(path)
        });
        let count = nodes.clone().count();
        let in_turn = nodes.cycle().skip(self.next_responder % count.max(1)).take(count);
        let idlest =
            in_turn.min_by_key(|path| (path.is_suspect(now), self.links[path.link].hellos_owed));
        (idlest.map(|path| path.link))
            .or_else(|| cell.best(&self.links, distrust, now, is_candidate, |_| ()))
    }

    /// Takes a hello for a cell that this relay surely does not serve to some other cell, whose
    /// attested welcome shows the program that it is at the wrong mesh. A gateway may know more
    /// cells than it has named, so it judges for itself.
    fn witness(&self, route: Route) -> Option<(LinkId, Route)> {
        if !self.unnamed.is_empty() {
            return None;
        }
        let handshake_done =
            |link: &Upstream| link.offers().iter().find(|it| it.1.answers_hellos).map(|it| it.0);
        if self.has_gateways() {
            let asked = |link: &Upstream| {
                link.role == UpstreamRole::Gateway && handshake_done(link).is_some()
            };
            return Some((self.links.iter().position(asked)?, route));
        }
        self.links.iter().enumerate().find_map(|(id, link)| Some((id, handshake_done(link)?)))
    }

    pub fn heard(&mut self, link: LinkId, now: Instant) {
        let revived = self.links[link].heard(now);
        self.changed |= revived;
        // Its silence explains the races that it lost. A node may also have fallen behind its peers.
        if revived && self.links[link].role == UpstreamRole::Gateway {
            self.cells
                .iter_mut()
                .filter_map(|cell| cell.path(link))
                .for_each(|path| path.standing.revived(now));
        }
    }

    pub fn note(&mut self, link: LinkId, route: Route, hint: RoutingHint, now: Instant) {
        let role = self.links[link].role;
        if self.path(route, link).is_none() {
            if route == NO_CELL || !self.make_room(link, route, now) {
                return;
            }
            if !self.knows(route) {
                self.cells.push(CellRoute::new(route, self.next_responder % self.links.len(), now));
            }
            self.cell_mut(route).expect("it is known").paths.push(Path::new(link, role));
        }
        if !hint.serves {
            self.path(route, link).into_iter().for_each(|path| path.standing.stopped_serving());
        }
        self.unnamed.retain(|&cell| role != UpstreamRole::Node { cell });
        self.changed |= self.links[link].note(route, hint, now);
    }

    /// Whether `link` may name one more cell.
    fn make_room(&mut self, link: LinkId, route: Route, now: Instant) -> bool {
        let is_its = |cell: &CellRoute| cell.paths.iter().any(|path| path.link == link);
        let named = self.cells.iter().filter(|cell| is_its(cell)).count();
        let has_room = match self.links[link].role {
            UpstreamRole::Gateway => named < MAX_CELLS,
            UpstreamRole::Node { .. } | UpstreamRole::Vacant => {
                named < CELLS_OF_A_NODE
                    && (self.knows(route)
                        || self.doubtful_cells_of(link) < DOUBTFUL_CELLS_OF_A_NODE)
            }
        };
        if has_room || now < self.replace_at[link] {
            return has_room;
        }
        self.replace_at[link] = now + BETWEEN_NEW_CELLS;
        let is_stale = |cell: &CellRoute| is_its(cell) && !self.links[link].names(cell.route);
        let Some(stale) = self.cells.iter().position(is_stale) else { return false };
        self.cells[stale].paths.retain(|path| path.link != link);
        self.cells.retain(|cell| !cell.paths.is_empty());
        true
    }

    /// How many cells `link` has named that most links like it have not.
    fn doubtful_cells_of(&self, link: LinkId) -> usize {
        let is_alike = |other: LinkId| self.links[other].role == self.links[link].role;
        let alike = (0..self.links.len()).filter(|&other| is_alike(other)).count();
        let is_doubtful = |cell: &&CellRoute| {
            cell.paths.iter().any(|path| path.link == link)
                && 2 * cell.paths.iter().filter(|path| is_alike(path.link)).count() <= alike
        };
        self.cells.iter().filter(is_doubtful).count()
    }

    pub fn lost(&mut self, link: LinkId, now: Instant) {
        self.changed |= self.links[link].is_responsive();
        self.links[link].lost(now);
        self.reset_windows(link);
    }

    fn reset_windows(&mut self, link: LinkId) {
        self.cells.iter_mut().filter_map(|cell| cell.path(link)).for_each(|it| it.window.reset());
    }

    pub fn has_changed(&self) -> bool {
        self.changed
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        self.links
            .iter()
            .filter_map(Upstream::deadline)
            .chain(self.announce_at)
            .fold(self.holding.deadline(now), Instant::min)
    }

    /// Dials and probes. Returns the links that have been silent for too long to keep.
    pub fn watch(&mut self, now: Instant, out: &mut impl RelayLinks) -> Vec<LinkId> {
        let (mut hopeless, mut doubt) = (Vec::new(), false);
        for (id, link) in self.links.iter_mut().enumerate() {
            link.review(now);
            match link.due(now) {
                Some(Due::Dial) => dial(id, link, self.probe_route, now, out),
                Some(Due::Probe) => {
                    let is_in_doubt = link.owed > 0 && link.quiet_for(now) >= IN_DOUBT_AFTER;
                    probe(id, link, self.probe_route, now, out);
                    if is_in_doubt {
                        doubt |= link.lengthen_quiet() && link.role == UpstreamRole::Gateway;
                    }
                }
                Some(Due::PassOver) => self.changed = true,
                Some(Due::HangUp) => hopeless.push(id),
                None => {}
            }
        }
        if doubt {
            // One outage may have taken the standbys too.
            self.probe_all(|role| role == UpstreamRole::Gateway, now, out);
        }
        hopeless
    }

    /// Dials the links that are wanted, and hangs up the others once they owe nothing.
    pub fn hold_links(&mut self, distrust: &Distrust, now: Instant, out: &mut impl RelayLinks) {
        for (id, wanted) in self.holding.wanted(&self.links, distrust, now).into_iter().enumerate()
        {
            let link = &mut self.links[id];
            if wanted && link.is_unused() {
                dial(id, link, self.probe_route, now, out);
            } else if !wanted && !link.is_unused() && link.owed == 0 {
                out.hang_up(id);
                link.release();
                self.reset_windows(id);
                self.changed = true;
            }
        }
    }

    /// If anything has changed, works out each cell's hint anew and tells the clients of any news.
    pub fn settle(&mut self, now: Instant, out: &mut impl RelayLinks) -> bool {
        if !std::mem::take(&mut self.changed) && self.announce_at.is_none_or(|at| now < at) {
            return false;
        }
        self.announce_at = None;
        for at in 0..self.cells.len() {
            let cell = &mut self.cells[at];
            let old = cell.hint;
            let later = cell.review_hint(&self.links, now).err();
            self.announce_at = self.announce_at.into_iter().chain(later).min();
            let hint = cell.hint;
            if old != hint {
                out.announce(cell.route, hint);
            }
            if old.serves && !hint.serves {
                self.holding.start_afresh(cell.route);
                self.ask_around(now, out);
            }
        }
        true
    }

    /// A node that serves may be behind a link that is backing off, or that died without a word.
    fn ask_around(&mut self, now: Instant, out: &mut impl RelayLinks) {
        self.links.iter_mut().for_each(|link| link.hurry(now));
        self.probe_all(|role| role != UpstreamRole::Gateway, now, out);
    }

    pub fn probe_all(
        &mut self,
        wanted: impl Fn(UpstreamRole) -> bool,
        now: Instant,
        out: &mut impl RelayLinks,
    ) {
        for id in 0..self.links.len() {
            if wanted(self.links[id].role) {
                self.probe(id, now, out);
            }
        }
    }

    /// Does nothing if the link is closed, or has a probe to answer already.
    pub fn probe(&mut self, id: LinkId, now: Instant, out: &mut impl RelayLinks) {
        if self.links[id].can_be_probed() {
            probe(id, &mut self.links[id], self.probe_route, now, out);
        }
    }
}

fn dial(id: LinkId, link: &mut Upstream, route: Route, now: Instant, out: &mut impl RelayLinks) {
    out.dial(id);
    probe(id, link, route, now, out);
}

fn probe(id: LinkId, link: &mut Upstream, route: Route, now: Instant, out: &mut impl RelayLinks) {
    let tag = link.probed(now);
    out.send_up(id, Envelope { kind: Kind::Probe, route, tag, body: &[] });
}
