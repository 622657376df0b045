//! A cell that gets most of a relay's requests has a pace of its own, so that its load puts no other
//! cell's requests on the beat. See `journal/relays-and-cells.md`.

use super::LinkId;
use super::pace::Pace;
use super::upstream::{Upstream, UpstreamRole};
use std::time::{Duration, Instant};

/// A cell counts as the busiest once it is this many requests ahead of all the others together.
const CLEAR_LEAD: u32 = 64;
const LONGEST_LEAD: u32 = 4 * CLEAR_LEAD;
/// For this long after one of their requests, the other cells are expected to get more.
const OTHERS_EXPECTED_FOR: Duration = Duration::from_millis(100);
/// While only some requests wait for a beat, the relay looks for the others this often.
const GLANCE_EVERY: Duration = Duration::from_micros(100);

#[derive(Debug)]
pub(super) struct Paces {
    /// For every link, unless the paces are apart.
    main: Pace,
    others: Pace,
    busiest: UpstreamRole,
    lead: u32,
    others_expected_until: Instant,
    now: Instant,
}

impl Paces {
    pub fn new(now: Instant) -> Self {
        let (main, others, busiest) = (Pace::new(now), Pace::new(now), UpstreamRole::Vacant);
        Self { main, others, busiest, lead: 0, others_expected_until: now, now }
    }

    pub fn note_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub fn count_request(&mut self, to: UpstreamRole, now: Instant) {
        self.now = now;
        if self.lead == 0 || to == self.busiest {
            (self.busiest, self.lead) = (to, LONGEST_LEAD.min(self.lead + 1));
        } else {
            (self.lead, self.others_expected_until) = (self.lead - 1, now + OTHERS_EXPECTED_FOR);
        }
        self.pace_of(to).count_request();
    }

    /// Whether a packet may leave on `link` now.
    pub fn release(&mut self, links: &[Upstream], link: LinkId, now: Instant) -> bool {
        self.now = now;
        let (role, distance) = (links[link].role, links[link].distance.get().unwrap_or_default());
        let in_flight = self.in_flight(links)[usize::from(self.is_another(role))];
        self.pace_of(role).release(in_flight, distance, now)
    }

    /// When the next packets may have to leave. None if they need not wait.
    pub fn next_packet_at(&self, links: &[Upstream]) -> Option<Instant> {
        let [of_main, of_others] = self.in_flight(links);
        let main = self.main.held_until(of_main);
        if !self.are_apart() {
            return main;
        }
        let held = [main, self.others.held_until(of_others)];
        match held.map(|until| until.filter(|&until| until > self.now)) {
            [Some(main), Some(others)] => Some(main.min(others)),
            [main, others] => main.or(others).map(|until| until.min(self.now + GLANCE_EVERY)),
        }
    }

    fn are_apart(&self) -> bool {
        self.lead >= CLEAR_LEAD && self.now < self.others_expected_until
    }

    fn is_another(&self, role: UpstreamRole) -> bool {
        role != self.busiest && self.are_apart()
    }

    fn pace_of(&mut self, role: UpstreamRole) -> &mut Pace {
        if self.is_another(role) { &mut self.others } else { &mut self.main }
    }

    /// For the main pace, and for the others'. What a silent link owes is no reason to wait.
    fn in_flight(&self, links: &[Upstream]) -> [u32; 2] {
        let mut counts = [0; 2];
        for link in links.iter().filter(|link| link.owed > link.gathered && link.is_responsive()) {
            counts[usize::from(self.is_another(link.role))] += link.owed - link.gathered;
        }
        counts
    }
}
