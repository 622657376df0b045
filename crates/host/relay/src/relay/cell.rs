//! One cell as a relay sees it: the links that lead there, and which one an envelope should take.

use super::LinkId;
use super::backlog::HeldRequests;
use super::budget::HedgeBudget;
use super::coordinators::Coordinators;
use super::distance::is_near;
use super::distrust::Distrust;
use super::hedging::Hedging;
use super::hellos::HelloWindow;
use super::path::Path;
use super::speed::CellSpeed;
use super::upstream::{Upstream, UpstreamRole};
use smallvec::SmallVec;
use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::RoutingHint;
use tallyguard_protocol::ids::Route;

/// Each change of a cell's hint goes to every client, and puts off the next by this much. A cell that
/// only a minority names may be one host's invention.
const BETWEEN_HINTS: Duration = Duration::from_millis(50);
const BETWEEN_DOUBTFUL_HINTS: Duration = Duration::from_secs(1);
/// So the first few are not put off.
const HINTS_AHEAD: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct CellRoute {
    pub route: Route,
    /// What clients were last told.
    pub hint: RoutingHint,
    hints_paid_at: Instant,
    pub answered: u64,
    pub shed: u64,
    /// One for each link that has named the cell.
    pub paths: Vec<Path>,
    pub budget: HedgeBudget,
    pub hedging: Hedging,
    pub hellos: HelloWindow,
    pub backlog: HeldRequests,
    /// None until an answer has been timed.
    pub speed: Option<CellSpeed>,
    /// Equally near nodes take turns, a packet at a time. The first from this link on has its turn.
    turn: LinkId,
    /// The node that was last given a new request.
    in_turn: Option<LinkId>,
}

impl CellRoute {
    pub fn new(route: Route, turn: LinkId, now: Instant) -> Self {
        Self {
            route,
            hint: RoutingHint::default(),
            hints_paid_at: now,
            answered: 0,
            shed: 0,
            paths: Vec::new(),
            backlog: HeldRequests::default(),
            budget: HedgeBudget::new(now),
            hellos: HelloWindow::new(now),
            hedging: Hedging::default(),
            speed: None,
            turn,
            in_turn: None,
        }
    }

    pub fn path(&mut self, link: LinkId) -> Option<&mut Path> {
        self.paths.iter_mut().find(|path| path.link == link)
    }

    pub fn has_room(&self, path: &Path, now: Instant) -> bool {
        path.window.has_room(self.backlog.is_behind, now)
    }

    /// Brings the hint up to date, or says when it may next change.
    pub fn review_hint(&mut self, links: &[Upstream], now: Instant) -> Result<(), Instant> {
        let backers = self.backers(links);
        let hint = self.best_offer(links, &backers);
        if hint != self.hint {
            if self.hints_paid_at > now + HINTS_AHEAD {
                return Err(self.hints_paid_at - HINTS_AHEAD);
            }
            let pause = if backers.is_empty() { BETWEEN_DOUBTFUL_HINTS } else { BETWEEN_HINTS };
            (self.hint, self.hints_paid_at) = (hint, self.hints_paid_at.max(now) + pause);
        }
        Ok(())
    }

    /// The groups of links, which are the gateways and each cell in the settings, in which this cell
    /// is named by at least half of those that name any.
    fn backers(&self, links: &[Upstream]) -> Vec<UpstreamRole> {
        let mut roles = Vec::new();
        for role in self.paths.iter().map(|path| links[path.link].role) {
            if !roles.contains(&role) {
                roles.push(role);
            }
        }
        roles.retain(|&role| {
            let alike = || links.iter().filter(|it| it.role == role && !it.offers().is_empty());
            2 * alike().filter(|link| link.names(self.route)).count() >= alike().count()
        });
        roles
    }

    /// What the relay can offer its clients, through any of `links`. The relay does not know which
    /// nodes are voters, so any link's offer counts. But a term has every program ask about a
    /// recovery, so it is the middle one of the `backers`.
    fn best_offer(&self, links: &[Upstream], backers: &[UpstreamRole]) -> RoutingHint {
        let ways = || self.paths.iter().map(|path| &links[path.link]);
        let servers = || ways().filter(|link| self.is_served_by(link));
        let believed = servers().filter(|link| backers.contains(&link.role));
        let mut terms = Vec::from_iter(believed.map(|link| link.offer(self.route).term));
        terms.sort_unstable();
        RoutingHint {
            answers_hellos: ways().any(|link| link.offer(self.route).answers_hellos),
            serves: servers().next().is_some(),
            term: terms.get(terms.len() / 2).copied().unwrap_or(0),
        }
    }

    pub fn is_served_by(&self, link: &Upstream) -> bool {
        link.offer(self.route).serves
    }

    /// A node of an identity that a recovery has replaced may not know it.
    /// Gateways hear of a term at different moments.
    pub fn is_outdated(&self, link: &Upstream) -> bool {
        link.role != UpstreamRole::Gateway && link.offer(self.route).term < self.hint.term
    }

    /// The best link for a request, apart from those that have `failed` it.
    pub fn server(
        &self,
        links: &[Upstream],
        failed: &[LinkId],
        distrust: &Distrust,
        now: Instant,
    ) -> Option<LinkId> {
        let is_fit =
            |path: &Path| !failed.contains(&path.link) && self.is_served_by(&links[path.link]);
        self.best(links, distrust, now, is_fit, |_| ())
    }

    /// Chooses that link, whose turn ends when its packet leaves.
    pub fn take_turn(
        &mut self,
        links: &[Upstream],
        failed: &[LinkId],
        distrust: &Distrust,
        now: Instant,
    ) -> Option<LinkId> {
        let link = self.server(links, failed, distrust, now)?;
        self.in_turn = (links[link].role != UpstreamRole::Gateway).then_some(link);
        Some(link)
    }

    /// The best link for a hedge, of those that are `eligible`.
    pub fn challenger(
        &self,
        links: &[Upstream],
        distrust: &Distrust,
        now: Instant,
        eligible: impl Fn(&Path) -> bool,
    ) -> Option<LinkId> {
        let is_fit = |path: &Path| {
            self.is_served_by(&links[path.link]) && !self.is_barred(path, links, distrust, now)
        };
        let rank = |path: &Path| path.outrun_at;
        self.best(links, distrust, now, |path| eligible(path) && is_fit(path), rank)
    }

    /// A forger's quick answers use up a program's prompt resends, so a trusted link is worth waiting
    /// for, even if it has stalled. A complaint may be wrong, so that ends once none is in use.
    fn is_barred(
        &self,
        path: &Path,
        links: &[Upstream],
        distrust: &Distrust,
        now: Instant,
    ) -> bool {
        let is_trusted = |other: &Path| {
            let link = &links[other.link];
            self.is_served_by(link) && !link.is_shunned() && distrust.of(other.link, now).is_none()
        };
        distrust.is_forger(path.link, now) && self.paths.iter().any(is_trusted)
    }

    /// Healthy links that the host trusts come first, then nodes before gateways, then the nearest, then
    /// those that are not late, then the lowest `rank`. Of what is left, the [`Coordinators`] take
    /// turns and gateways keep their order.
    pub fn best<Rank: Ord>(
        &self,
        links: &[Upstream],
        distrust: &Distrust,
        now: Instant,
        eligible: impl Fn(&Path) -> bool,
        rank: impl Fn(&Path) -> Rank,
    ) -> Option<LinkId> {
        let is_gateway = |path: &Path| links[path.link].role == UpstreamRole::Gateway;
        let class = |path: &Path| {
            let link = &links[path.link];
            let is_ejected = path.is_ejected() || link.is_shunned();
            // Quick forgeries win races, so an ejection counts for less than the host's own word.
            let is_silent = is_ejected && link.is_overdue(now);
            let standing = (is_silent, distrust.of(path.link, now), is_ejected);
            (
                self.is_barred(path, links, distrust, now),
                standing,
                is_gateway(path),
                self.is_outdated(link),
            )
        };
        let distance = |path: &Path| links[path.link].distance.get();
        let paths = || self.paths.iter().filter(|path| eligible(path));
        let (first, nearest) =
            paths().map(|path| (class(path), distance(path).unwrap_or(Duration::MAX))).min()?;
        let near = SmallVec::<[&Path; 8]>::from_iter(paths().filter(|path| {
            class(path) == first && distance(path).is_none_or(|it| is_near(it, nearest))
        }));
        let coordinators = Coordinators::among(near.iter().copied(), links, now);
        let had_its_turn = |path: &Path| !is_gateway(path) && path.link < self.turn;
        let order = |path: &&Path| {
            let preference = coordinators.preference(path, links, now);
            (path.is_suspect(now), rank(path), preference, had_its_turn(path), path.link)
        };
        Some(near.into_iter().min_by_key(order)?.link)
    }

    /// A packet has left on `link`.
    pub fn end_turn(&mut self, link: LinkId) {
        if self.in_turn.take_if(|node| *node == link).is_some() {
            self.turn = link + 1;
        }
    }

    /// An answer `took` this long on a link at this `distance`. Returns whether it was the first.
    pub fn time(&mut self, took: Duration, distance: Duration, now: Instant) -> bool {
        let (sample, is_first) = (took.saturating_sub(distance), self.speed.is_none());
        self.speed.get_or_insert_with(|| CellSpeed::new(sample, now)).add(sample, now);
        is_first
    }

    /// Tells each path what its answers should take.
    pub fn set_expectations(&mut self, links: &[Upstream]) {
        let Some(speed) = &self.speed else { return };
        for path in &mut self.paths {
            path.expect(speed.usual() + links[path.link].distance.get().unwrap_or_default());
        }
    }

    /// Whether a new request on `link` should be raced, since that link has grown slow.
    pub fn starts_a_race(&mut self, link: LinkId, links: &[Upstream], now: Instant) -> bool {
        let mean = self.path(link).map_or(Duration::ZERO, |path| path.mean());
        let takes = mean.saturating_sub(links[link].distance.get().unwrap_or_default());
        let speed = self.speed.as_mut().filter(|_| self.hedging.is_calm());
        speed.is_some_and(|speed| speed.starts_a_race(takes, now))
    }
}
