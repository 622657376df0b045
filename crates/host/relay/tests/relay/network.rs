//! A relay under steady load on a made-up clock, with upstreams that have a distance and a speed.

use crate::{NORTH, leads};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tallyguard_protocol::duty::Duty;
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire;
use tallyguard_relay::relay::{ClientId, LinkId, Relay, RelayKind, RelayLinks, UpstreamRole};

const STEP: Duration = Duration::from_micros(100);
const CLIENTS: u64 = 500;
/// The body of a request that takes [`BOOT_TAKES`] wherever it goes.
const BOOT: &[u8] = b"boot";
const BOOT_TAKES: Duration = ms(300);
/// The body of a request that is never answered.
const JUNK: &[u8] = b"junk";

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Default)]
pub struct Upstream {
    pub round_trip: Duration,
    /// What a request takes there, with up to a quarter more at random.
    pub service: Duration,
    /// Requests wait for each other this long, so it sets the capacity.
    pub work: Duration,
    pub frozen: bool,
    /// It never answers this many of every hundred requests.
    pub dropped_percent: u64,
    pub linked: bool,
    pub requests: u64,
    pub packets: u64,
    gathered: Vec<(Kind, u64, bool)>,
    busy_until: Duration,
    /// By when they reach the relay.
    responses: BTreeMap<(Duration, u64), Kind>,
}

#[derive(Default)]
pub struct Ends {
    pub upstreams: Vec<Upstream>,
    /// How long each answered write waited.
    pub waits: Vec<Duration>,
    pub shed: u64,
    /// Sent upstream, with its copies.
    pub junk: u64,
    elapsed: Duration,
    writes: BTreeMap<u64, Duration>,
}

impl RelayLinks for Ends {
    fn dial(&mut self, link: LinkId) {
        self.upstreams[link].linked = true;
    }

    fn hang_up(&mut self, link: LinkId) {
        let upstream = &mut self.upstreams[link];
        upstream.linked = false;
        upstream.gathered.clear();
        upstream.responses.clear();
    }

    fn send_up(&mut self, link: LinkId, envelope: Envelope) {
        assert!(self.upstreams[link].linked, "{envelope:?} was sent on closed link {link}");
        match envelope.body {
            JUNK => self.junk += 1,
            body => self.upstreams[link].gathered.push((envelope.kind, envelope.tag, body == BOOT)),
        }
    }

    fn send_down(&mut self, _: ClientId, envelope: Envelope) {
        match (self.writes.remove(&envelope.tag), envelope.kind) {
            (Some(sent), Kind::Reply) => self.waits.push(self.elapsed - sent),
            (_, kind) => self.shed += u64::from(kind == Kind::Busy),
        }
    }

    fn announce(&mut self, _: Route, _: RoutingHint) {}
}

pub struct Network {
    pub relay: Relay,
    pub ends: Ends,
    pub writes_per_s: u64,
    start: Instant,
    /// In requests a second times steps.
    unsent: u64,
    next_tag: u64,
}

impl Network {
    /// It has run for two seconds, and forgotten their figures.
    pub fn new(
        role: UpstreamRole,
        round_trips: &[Duration],
        service: Duration,
        writes_per_s: u64,
    ) -> Self {
        let upstream = |&round_trip| Upstream { round_trip, service, ..Upstream::default() };
        let ends =
            Ends { upstreams: round_trips.iter().map(upstream).collect(), ..Ends::default() };
        let start = Instant::now();
        let kind =
            if role == UpstreamRole::Gateway { RelayKind::Agent } else { RelayKind::Gateway };
        let relay = Relay::new(kind, &vec![role; round_trips.len()], 7, start);
        let mut network = Self { relay, ends, writes_per_s, start, unsent: 0, next_tag: 0 };
        network.run(ms(2000));
        network.forget();
        network
    }

    pub fn forget(&mut self) {
        self.ends.waits.clear();
        self.ends.upstreams.iter_mut().for_each(|it| (it.requests, it.packets) = (0, 0));
    }

    /// Each upstream's percentage of the requests.
    pub fn shares(&self) -> Vec<u64> {
        let all: u64 = self.ends.upstreams.iter().map(|it| it.requests).sum();
        self.ends.upstreams.iter().map(|it| (100 * it.requests + all / 2) / all).collect()
    }

    /// Writes that still wait count too.
    pub fn wait_at(&self, quantile: f64) -> Duration {
        let waiting = self.ends.writes.values().map(|&sent| self.ends.elapsed - sent);
        let mut waits: Vec<Duration> = self.ends.waits.iter().copied().chain(waiting).collect();
        waits.sort_unstable();
        waits[((waits.len() - 1) as f64 * quantile) as usize]
    }

    pub fn tell_duty(&mut self, link: LinkId, duty: Duty) {
        let body = &wire::ENVELOPE.encode(&duty);
        let envelope = Envelope { kind: Kind::Duty, route: NORTH, tag: 0, body };
        self.relay.upstream_sent(link, envelope, self.now(), &mut self.ends).unwrap();
    }

    pub fn boot(&mut self) {
        self.send(self.next_tag % CLIENTS, BOOT);
    }

    /// From a client that sends nothing else.
    pub fn send_junk(&mut self, flooder: u64) {
        self.send(CLIENTS + flooder, JUNK);
    }

    /// From a client whose writes have earned it copies.
    pub fn send_junk_among_writes(&mut self) {
        self.send(self.next_tag % CLIENTS, JUNK);
    }

    /// Freezes or wakes the upstreams with these numbers.
    pub fn freeze(&mut self, links: impl IntoIterator<Item = LinkId>, frozen: bool) {
        links.into_iter().for_each(|link| self.ends.upstreams[link].frozen = frozen);
    }

    pub fn run(&mut self, time: Duration) {
        let steps_per_s = (ms(1000).as_micros() / STEP.as_micros()) as u64;
        for _ in 0..time.as_micros() / STEP.as_micros() {
            self.ends.elapsed += STEP;
            (0..self.ends.upstreams.len()).for_each(|link| self.receive(link));
            self.relay.tick(self.now(), &mut self.ends);
            self.unsent += self.writes_per_s;
            while self.unsent >= steps_per_s {
                self.unsent -= steps_per_s;
                self.ends.writes.insert(self.next_tag, self.ends.elapsed);
                self.send(self.next_tag % CLIENTS, b"write");
            }
            (0..self.ends.upstreams.len()).for_each(|link| self.flush(link));
        }
    }

    fn now(&self) -> Instant {
        self.start + self.ends.elapsed
    }

    fn send(&mut self, client: u64, body: &[u8]) {
        let (tag, now) = (self.next_tag, self.now());
        self.next_tag += 1;
        let envelope = Envelope { kind: Kind::Request, route: NORTH, tag, body };
        self.relay.client_sent(client as usize, envelope, now, &mut self.ends).unwrap();
    }

    fn receive(&mut self, link: LinkId) {
        while !self.ends.upstreams[link].frozen
            && let Some(first) = self.ends.upstreams[link].responses.first_entry()
            && first.key().0 <= self.ends.elapsed
        {
            let ((_, tag), kind) = first.remove_entry();
            let envelope =
                Envelope { kind, route: NORTH, tag, body: &wire::ENVELOPE.encode(&leads(0)) };
            self.relay.upstream_sent(link, envelope, self.now(), &mut self.ends).unwrap();
        }
    }

    fn flush(&mut self, link: LinkId) {
        let (now, elapsed) = (self.now(), self.ends.elapsed);
        let upstream = &mut self.ends.upstreams[link];
        if upstream.gathered.is_empty() || !self.relay.release(link, now) {
            return;
        }
        upstream.packets += 1;
        let jitter = upstream.service * (upstream.packets * 37 % 26) as u32 / 100;
        for (kind, tag, is_boot) in upstream.gathered.drain(..) {
            if kind == Kind::Probe {
                upstream.responses.insert((elapsed + upstream.round_trip, tag), Kind::RoutingHint);
                continue;
            }
            upstream.requests += 1;
            if upstream.requests * 37 % 100 < upstream.dropped_percent {
                continue;
            }
            upstream.busy_until = upstream.busy_until.max(elapsed) + upstream.work;
            let takes = if is_boot { BOOT_TAKES } else { upstream.service + jitter };
            let due = upstream.busy_until + upstream.round_trip + takes;
            upstream.responses.insert((due, tag), Kind::Reply);
        }
    }
}
