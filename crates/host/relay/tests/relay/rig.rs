//! A relay with a made-up clock, between scripted upstreams and a record of what clients get.

use std::time::{Duration, Instant};
use tallyguard_protocol::envelope::{Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::wire;
use tallyguard_relay::relay::{ClientId, LinkId, Relay, RelayKind, RelayLinks, UpstreamRole};

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Owned {
    pub kind: Kind,
    pub route: Route,
    pub tag: u64,
    pub body: Vec<u8>,
}

impl Owned {
    pub fn new(Envelope { kind, route, tag, body }: Envelope) -> Self {
        Self { kind, route, tag, body: body.to_vec() }
    }

    pub fn envelope(&self) -> Envelope<'_> {
        Envelope { kind: self.kind, route: self.route, tag: self.tag, body: &self.body }
    }
}

/// The far end of an upstream link. It answers probes by itself, unless it is frozen.
#[derive(Default)]
pub struct Far {
    pub hints: Vec<(Route, RoutingHint)>,
    pub frozen: bool,
    pub dead: bool,
    pub linked: bool,
    pub dials: u32,
    pub probes: u32,
    /// Requests and hellos that it has not dealt with.
    pub inbox: Vec<Owned>,
    probed: bool,
}

#[derive(Default)]
pub struct World {
    pub far: Vec<Far>,
    pub delivered: Vec<(ClientId, Owned)>,
    pub announced: Vec<(Route, RoutingHint)>,
}

impl RelayLinks for World {
    fn dial(&mut self, link: LinkId) {
        let far = &mut self.far[link];
        assert!(!std::mem::replace(&mut far.linked, true), "link {link} was dialled twice");
        far.dials += 1;
    }

    fn hang_up(&mut self, link: LinkId) {
        self.far[link].linked = false;
        self.far[link].inbox.clear();
    }

    fn send_up(&mut self, link: LinkId, envelope: Envelope) {
        let far = &mut self.far[link];
        assert!(far.linked, "{envelope:?} was sent on closed link {link}");
        match envelope.kind {
            Kind::Probe => (far.probed, far.probes) = (true, far.probes + 1),
            _ => far.inbox.push(Owned::new(envelope)),
        }
    }

    fn send_down(&mut self, client: ClientId, envelope: Envelope) {
        self.delivered.push((client, Owned::new(envelope)));
    }

    fn announce(&mut self, route: Route, hint: RoutingHint) {
        self.announced.push((route, hint));
    }
}

pub struct Rig {
    pub relay: Relay,
    pub world: World,
    pub now: Instant,
}

impl Rig {
    /// Each upstream with the hints that it starts with. The relay has not linked yet.
    pub fn unlinked(upstreams: &[(UpstreamRole, &[(Route, RoutingHint)])]) -> Self {
        let is_agent = upstreams.iter().any(|it| it.0 == UpstreamRole::Gateway);
        let kind = if is_agent { RelayKind::Agent } else { RelayKind::Gateway };
        let roles: Vec<UpstreamRole> = upstreams.iter().map(|it| it.0).collect();
        let far = upstreams.iter().map(|it| Far { hints: it.1.to_vec(), ..Far::default() });
        let (now, world) = (Instant::now(), World { far: far.collect(), ..World::default() });
        Self { relay: Relay::new(kind, &roles, 7, now), world, now }
    }

    pub fn new(upstreams: &[(UpstreamRole, &[(Route, RoutingHint)])]) -> Self {
        let mut rig = Self::unlinked(upstreams);
        rig.wait(200);
        rig
    }

    pub fn far(&mut self, link: LinkId) -> &mut Far {
        &mut self.world.far[link]
    }

    /// How many envelopes each upstream holds.
    pub fn held(&self) -> Vec<usize> {
        self.world.far.iter().map(|far| far.inbox.len()).collect()
    }

    /// Lets time pass. Zero runs only what is due at once.
    pub fn wait(&mut self, milliseconds: u64) {
        self.relay.tick(self.now, &mut self.world);
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            for link in 0..self.world.far.len() {
                let far = self.far(link);
                if far.linked && far.dead {
                    self.reset(link);
                } else if far.linked && !far.frozen && std::mem::take(&mut far.probed) {
                    self.send_hints(link);
                }
            }
            self.relay.tick(self.now, &mut self.world);
            assert!(self.relay.wake_at() > self.now, "the relay would spin");
        }
    }

    /// Time passes while the relay's own process is stopped.
    pub fn stall(&mut self, milliseconds: u64) {
        self.now += Duration::from_millis(milliseconds);
    }

    /// Sends an envelope whose body is its tag.
    pub fn send(&mut self, client: ClientId, kind: Kind, route: Route, tag: u64) {
        let envelope = Envelope { kind, route, tag, body: &tag.to_le_bytes() };
        self.relay.client_sent(client, envelope, self.now, &mut self.world).unwrap();
    }

    pub fn leave(&mut self, client: ClientId) {
        self.relay.client_left(client, self.now);
    }

    pub fn reset(&mut self, link: LinkId) {
        if self.far(link).linked {
            self.world.hang_up(link);
            self.relay.upstream_lost(link, self.now);
        }
    }

    pub fn turn_into(&mut self, link: LinkId, route: Route, hint: RoutingHint) {
        let far = self.far(link);
        far.hints.retain(|(other, _)| *other != route);
        far.hints.push((route, hint));
        if far.linked && !far.frozen && !far.dead {
            self.send_hints(link);
        }
    }

    fn send_hints(&mut self, link: LinkId) {
        for (route, hint) in self.far(link).hints.clone() {
            let body = &wire::ENVELOPE.encode(&hint);
            self.upstream_sends(link, Envelope { kind: Kind::RoutingHint, route, tag: 0, body });
        }
    }

    pub fn upstream_sends(&mut self, link: LinkId, envelope: Envelope) {
        self.relay.upstream_sent(link, envelope, self.now, &mut self.world).unwrap();
    }

    /// The upstream responds to all that it holds. Replies and welcomes echo the body.
    pub fn respond(&mut self, link: LinkId, kind: impl Fn(&Owned) -> Kind) {
        for held in std::mem::take(&mut self.far(link).inbox) {
            let kind = kind(&held);
            let body = if kind.max_body() == 0 { &[][..] } else { &held.body };
            self.upstream_sends(link, Envelope { kind, body, ..held.envelope() });
        }
    }

    /// What clients have got since the last call, as client, kind and tag.
    pub fn delivered(&mut self) -> Vec<(ClientId, Kind, u64)> {
        self.world.delivered.drain(..).map(|(client, it)| (client, it.kind, it.tag)).collect()
    }
}
