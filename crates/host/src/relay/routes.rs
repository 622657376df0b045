//! Which upstream links to hold, and which one a parcel should take.

use super::upstream::{Due, Role, Upstream};
use super::{LinkId, Links};
use std::cmp::Reverse;
use std::time::Instant;
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::parcel::{Kind, Notice, Parcel};

/// Stands in a probe or notice that concerns no cell in particular.
pub(super) const NO_CELL: Route = Route([0; 8]);
/// One gateway in use, and one ready to take over without a handshake of TCP's.
const GATEWAYS_HELD: usize = 2;
/// When a cell is down no gateway looks sound, and a fleet must not then link to them all.
const MOST_GATEWAYS_HELD: usize = 4;
const MAX_CELLS: usize = 256;

#[derive(Debug)]
struct Cell {
    route: Route,
    leader: Option<LinkId>,
    /// What clients were last told.
    notice: Notice,
}

#[derive(Debug)]
pub(super) struct Routes {
    /// Nodes, then gateways in order of preference.
    pub links: Vec<Upstream>,
    /// Every cell that an upstream has ever named.
    cells: Vec<Cell>,
    /// The cells in the settings that no node has named yet.
    unnamed: Vec<usize>,
    next_greeter: usize,
    changed: bool,
}

impl Routes {
    pub fn new(roles: &[Role], seed: u64) -> Self {
        let cell_of = |role: &Role| match *role {
            Role::Node { cell } => Some(cell),
            Role::Gateway => None,
        };
        Self {
            links: roles.iter().copied().map(Upstream::new).collect(),
            cells: Vec::new(),
            unnamed: roles.iter().filter_map(cell_of).collect(),
            next_greeter: seed as usize,
            changed: true,
        }
    }

    pub fn knows(&self, route: Route) -> bool {
        self.cell(route).is_some()
    }

    pub fn notices(&self) -> impl Iterator<Item = (Route, Notice)> {
        self.cells.iter().map(|cell| (cell.route, cell.notice))
    }

    fn cell(&self, route: Route) -> Option<&Cell> {
        self.cells.iter().find(|cell| cell.route == route)
    }

    fn leader(&self, route: Route) -> Option<LinkId> {
        self.cell(route)?.leader.filter(|&link| self.links[link].is_responsive())
    }

    /// Where to send a parcel, and under which route. `failed` has had it before, in vain.
    pub fn choose(
        &mut self,
        kind: Kind,
        route: Route,
        failed: Option<LinkId>,
    ) -> Option<(LinkId, Route)> {
        match (kind, failed) {
            (Kind::Hello, _) if !self.knows(route) => self.witness(route),
            (Kind::Hello, _) => Some((self.greeter(route, failed)?, route)),
            (_, Some(link)) if self.links[link].role == Role::Gateway => {
                Some((self.best(failed, |link| link.offer(route).leads.then_some(0))?, route))
            }
            _ => Some((self.leader(route)?, route)),
        }
    }

    /// Whether a parcel that `link` holds is in good hands.
    pub fn suits(&self, link: LinkId, kind: Kind, route: Route) -> bool {
        let upstream = &self.links[link];
        match kind {
            Kind::Hello if !self.knows(route) => upstream.is_responsive(),
            Kind::Hello => upstream.offer(route).greets,
            _ if self.leader(route) == Some(link) => true,
            _ => {
                let trusted = upstream.role == Role::Gateway && !upstream.is_shunned();
                trusted && upstream.offer(route).leads
            }
        }
    }

    /// The link with the highest score, if any has one. Ties go by the order of preference.
    fn best(
        &self,
        failed: Option<LinkId>,
        score: impl Fn(&Upstream) -> Option<u64>,
    ) -> Option<LinkId> {
        let ranks = self.links.iter().enumerate().filter_map(|(id, link)| {
            Some((failed == Some(id), link.is_shunned(), Reverse(score(link)?), id))
        });
        ranks.min().map(|(.., id)| id)
    }

    /// Handshakes are costly, so the nodes take turns.
    fn greeter(&mut self, route: Route, failed: Option<LinkId>) -> Option<LinkId> {
        let greets = |link: &Upstream| link.offer(route).greets;
        let nodes = (0..self.links.len()).filter(|&id| {
            failed != Some(id) && self.links[id].role != Role::Gateway && greets(&self.links[id])
        });
        self.next_greeter = self.next_greeter.wrapping_add(1);
        match self.next_greeter.checked_rem(nodes.clone().count()) {
            Some(turn) => nodes.clone().nth(turn),
            None => self.best(failed, |link| greets(link).then_some(0)),
        }
    }

    /// Takes a hello for a cell that this relay surely does not serve to some other cell, whose
    /// attested welcome shows the program that it is at the wrong mesh. A gateway may know more
    /// cells than it has named, so it judges for itself.
    fn witness(&self, route: Route) -> Option<(LinkId, Route)> {
        if !self.unnamed.is_empty() {
            return None;
        }
        let greeted = |link: &Upstream| link.offers().iter().find(|it| it.1.greets).map(|it| it.0);
        if self.links.iter().any(|link| link.role == Role::Gateway) {
            let asked = |link: &Upstream| link.role == Role::Gateway && greeted(link).is_some();
            return Some((self.best(None, |link| asked(link).then_some(0))?, route));
        }
        self.links.iter().enumerate().find_map(|(id, link)| Some((id, greeted(link)?)))
    }

    pub fn heard(&mut self, link: LinkId, now: Instant) {
        self.changed |= self.links[link].heard(now);
    }

    pub fn note(&mut self, link: LinkId, route: Route, notice: Notice, now: Instant) {
        if !self.knows(route) {
            if route == NO_CELL || self.cells.len() == MAX_CELLS {
                return;
            }
            self.cells.push(Cell { route, leader: None, notice: Notice::default() });
        }
        let role = self.links[link].role;
        self.unnamed.retain(|&cell| role != Role::Node { cell });
        self.changed |= self.links[link].note(route, notice, now);
    }

    pub fn lost(&mut self, link: LinkId, now: Instant) {
        self.changed |= self.links[link].is_responsive();
        self.links[link].lost(now);
    }

    pub fn has_changed(&self) -> bool {
        self.changed
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.links.iter().filter_map(Upstream::deadline).min()
    }

    /// Dials and probes. Returns the links that have been silent for too long to keep.
    pub fn watch(&mut self, now: Instant, out: &mut impl Links) -> Vec<LinkId> {
        let (mut hopeless, mut doubt) = (Vec::new(), false);
        for (id, link) in self.links.iter_mut().enumerate() {
            self.changed |= link.review(now);
            match link.due(now) {
                Some(Due::Dial) => dial(id, link, now, out),
                Some(Due::Probe) => {
                    doubt |= link.role == Role::Gateway && link.owed > 0;
                    probe(id, link, now, out);
                }
                Some(Due::PassOver) => self.changed = true,
                Some(Due::HangUp) => hopeless.push(id),
                None => {}
            }
        }
        if doubt {
            // One outage may have taken the standby too.
            self.probe_all(|role| role == Role::Gateway, now, out);
        }
        hopeless
    }

    /// Holds every node, and the most preferred gateways down to the second sound one. So agents
    /// return to a gateway that has recovered, and the load evens out again.
    pub fn hold_links(&mut self, now: Instant, out: &mut impl Links) {
        let (mut sound, mut responsive) = (0, 0);
        for (id, link) in self.links.iter_mut().enumerate() {
            let wanted = sound < GATEWAYS_HELD && responsive < MOST_GATEWAYS_HELD;
            if wanted && link.is_unused() {
                dial(id, link, now, out);
            } else if !wanted && !link.is_unused() && link.owed == 0 {
                out.hang_up(id);
                *link = Upstream::new(link.role);
                self.changed = true;
            }
            if link.role == Role::Gateway {
                sound += usize::from(link.is_sound(now));
                responsive += usize::from(link.is_responsive());
            }
        }
    }

    /// Picks each cell's leader anew if anything has changed, and tells the clients what has.
    pub fn settle(&mut self, now: Instant, out: &mut impl Links) -> bool {
        if !std::mem::take(&mut self.changed) {
            return false;
        }
        for at in 0..self.cells.len() {
            let route = self.cells[at].route;
            // Gateways hear of a term at different moments, which is no reason to switch.
            let leader = self.best(None, |link| {
                let notice = link.offer(route);
                notice.leads.then_some(if link.role == Role::Gateway { 0 } else { notice.term })
            });
            let notice = Notice {
                greets: self.links.iter().any(|link| link.offer(route).greets),
                leads: leader.is_some(),
                term: leader.map_or(0, |link| self.links[link].offer(route).term),
            };
            let old = std::mem::replace(&mut self.cells[at], Cell { route, leader, notice });
            if old.notice != notice {
                out.announce(route, notice);
            }
            if old.leader.is_some() && leader.is_none() {
                self.ask_around(now, out);
            }
        }
        true
    }

    /// The next leader may be behind a link that is resting, or that died without a word.
    fn ask_around(&mut self, now: Instant, out: &mut impl Links) {
        self.links.iter_mut().for_each(|link| link.hurry(now));
        self.probe_all(|role| role != Role::Gateway, now, out);
    }

    fn probe_all(&mut self, wanted: impl Fn(Role) -> bool, now: Instant, out: &mut impl Links) {
        for (id, link) in self.links.iter_mut().enumerate() {
            if wanted(link.role) && link.can_be_probed() {
                probe(id, link, now, out);
            }
        }
    }
}

fn dial(id: LinkId, link: &mut Upstream, now: Instant, out: &mut impl Links) {
    out.dial(id);
    probe(id, link, now, out);
}

fn probe(id: LinkId, link: &mut Upstream, now: Instant, out: &mut impl Links) {
    out.send_up(id, Parcel { kind: Kind::Probe, route: NO_CELL, tag: 0, body: &[] });
    link.probed(now);
}
