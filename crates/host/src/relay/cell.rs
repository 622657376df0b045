//! One cell as a relay sees it: the links that lead there, and which one an envelope should take.

use super::LinkId;
use super::backlog::HeldRequests;
use super::budget::HedgeBudget;
use super::distance::is_near;
use super::distrust::Distrust;
use super::hellos::HelloWindow;
use super::path::Path;
use super::upstream::{Upstream, UpstreamRole};
use std::cmp::Reverse;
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
    /// One for each link that has named the cell.
    pub paths: Vec<Path>,
    pub budget: HedgeBudget,
    pub hellos: HelloWindow,
    pub backlog: HeldRequests,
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
            paths: Vec::new(),
            backlog: HeldRequests::default(),
            budget: HedgeBudget::new(now),
            hellos: HelloWindow::new(now),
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
    ///
    /// Hedges that start together go to different links, since a standby may have failed too.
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
        let rank = |path: &Path| (path.hedged_at.map(Reverse), path.outrun_at);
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

    /// When `path` is to be probed, for owing an answer and saying nothing.
    pub fn doubts_at(path: &Path, links: &[Upstream]) -> Option<Instant> {
        Some(links[path.link].quiet_at()?.max(path.unexplained_at()?))
    }

    /// When `path` counts as stalled, unless its link speaks first: frozen, cut off or far slower
    /// than it was. Its probe is then overdue by twice what another link's usually are, so one that
    /// flaps is given no longer. A relay that keeps moving its requests goes by the other's slowest
    /// probe instead, if the two are alike, so links that are all overloaded are not abandoned in turn.
    pub fn stalls_at(&self, path: &Path, links: &[Upstream], now: Instant) -> Option<Instant> {
        let link = &links[path.link];
        let overdue = link.overdue_at().filter(|_| !link.has_stalled)?;
        if now < overdue {
            return Some(overdue);
        }
        let doubted_at = link.doubted_at()?;
        let rivals = self.paths.iter().filter(|other| {
            let link = &links[other.link];
            // One that has been as silent, and owes answers too, may share the trouble.
            let seems_well =
                link.has_spoken_since(doubted_at) || !other.has_waited_since(doubted_at);
            seems_well && self.is_served_by(link) && !link.is_overdue(now)
        });
        let jitter = |rival: &Path| {
            let Upstream { probe_times, distance, .. } = &links[rival.link];
            let is_as_erratic = 2 * probe_times.longest() >= link.probe_times.longest();
            let took = match is_as_erratic && self.budget.has_moved_too_much() {
                true => probe_times.longest(),
                false => probe_times.usual(),
            };
            took.saturating_sub(distance.get().unwrap_or_default())
        };
        Some(overdue + 2 * rivals.map(jitter).min()?)
    }

    /// Healthy links that the host trusts come first, then nodes before gateways, then the nearest, then
    /// those that are not late, then the lowest `rank`. Of what is left, nodes take turns and
    /// gateways keep their order.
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
            let standing = (link.has_stalled, distrust.of(path.link, now), is_ejected);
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
        let near = paths().filter(|path| {
            class(path) == first && distance(path).is_none_or(|it| is_near(it, nearest))
        });
        let had_its_turn = |path: &Path| !is_gateway(path) && path.link < self.turn;
        let order =
            |path: &&Path| (path.is_suspect(now), rank(path), had_its_turn(path), path.link);
        Some(near.min_by_key(order)?.link)
    }

    /// A packet has left on `link`.
    pub fn end_turn(&mut self, link: LinkId) {
        if self.in_turn.take_if(|node| *node == link).is_some() {
            self.turn = link + 1;
        }
    }

    /// Tells each path what its best rival has been taking, allowing for a longer way.
    pub fn compare_paths(&mut self, links: &[Upstream], now: Instant) {
        let distance = |path: &Path| links[path.link].distance.get().unwrap_or_default();
        let mut quickest = [None; 2];
        for path in &self.paths {
            let mut found = path.recent_latency(now).map(|it| (it, path.link, distance(path)));
            for place in &mut quickest {
                if found.is_some() && place.is_none_or(|known| Some(known) > found) {
                    std::mem::swap(place, &mut found);
                }
            }
        }
        for path in &mut self.paths {
            let rival = quickest.iter().flatten().find(|rival| rival.1 != path.link);
            path.rival = rival.map(|&(latency, _, its_distance)| {
                latency + distance(path).saturating_sub(its_distance)
            });
        }
    }
}
