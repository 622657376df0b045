//! A relay together with its sockets to nodes and gateways. The caller supplies the other side.

use super::chatter::Chatter;
use super::datagrams::{DatagramLane, MAX_DATAGRAM};
use super::{Broken, check_flush, register};
use crate::Upstreams;
use crate::error::MAX_UPSTREAMS;
use crate::relay::{ClientId, LinkId, Relay, RelayKind, RelayLinks, UpstreamRole, Violation};
use crate::roster::{LinkChanges, Roster};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use tallyguard_io::{ReadBuffer, Stream, refuse_self_connection};
use tallyguard_protocol::duty::DUTY_WANTED;
use tallyguard_protocol::envelope::{DATAGRAMS_WANTED, Envelope, Kind, RoutingHint};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::short_reply::{SHORT_REPLIES_WANTED, ShortReply};

/// A relay takes this many: one for each stream, and then one for each lane of datagrams.
pub(crate) const UPLINK_TOKENS: usize = 2 * MAX_UPSTREAMS;
/// More than a cell's whole share of the table.
const MOST_BACKLOG: usize = 32 << 20;
const DATAGRAMS_A_TURN: usize = 32;
/// In an outage an agent tries every gateway, and would otherwise keep a second socket for each.
const MOST_LANES: usize = 2;

/// The side of a relay that faces its clients.
pub(crate) trait Downlinks {
    fn send(&mut self, client: ClientId, envelope: Envelope);
    fn announce(&mut self, route: Route, hint: RoutingHint);
    /// These clients are about to be sent something.
    fn prefetch(&mut self, _clients: impl Iterator<Item = ClientId>) {}
}

enum Carrier {
    Stream,
    Datagram,
}

struct Uplink {
    /// The routes of probes that ask for what makes this kind of link cheaper.
    wanted: &'static [Route],
    dialled: Option<SocketAddr>,
    stream: Option<Box<Stream>>,
    lane: Option<Box<DatagramLane>>,
    chatter: Chatter,
    /// Its last failure has been logged, and it has not spoken since.
    reported: bool,
}

/// The sockets, and the work that they are waiting for.
struct Sockets {
    links: Vec<Uplink>,
    roster: Roster,
    first_token: usize,
    readable: Vec<LinkId>,
    readable_lanes: Vec<LinkId>,
    unflushed: Vec<LinkId>,
    broken: Vec<(LinkId, Broken)>,
}

impl Uplink {
    fn new(kind: RelayKind, role: UpstreamRole) -> Self {
        Self {
            wanted: match (kind, role) {
                (_, UpstreamRole::Node { .. }) => &[SHORT_REPLIES_WANTED, DUTY_WANTED],
                (RelayKind::Agent, UpstreamRole::Gateway) => &[DATAGRAMS_WANTED],
                // A gateway has enough requests to fill packets.
                (RelayKind::Gateway, UpstreamRole::Gateway) | (_, UpstreamRole::Vacant) => &[],
            },
            dialled: None,
            stream: None,
            lane: None,
            chatter: Chatter::new(role, Instant::now()),
            reported: false,
        }
    }

    fn close(&mut self) {
        (self.stream, self.lane) = (None, None);
    }
}

impl Sockets {
    fn connect(&mut self, id: LinkId, registry: &Registry) -> io::Result<()> {
        let link = &mut self.links[id];
        let address = *link.dialled.insert(self.roster.links[id].next()?);
        let socket = refuse_self_connection(TcpStream::connect(address)?, address)?;
        let socket = register(socket, registry, Token(self.first_token + id))?;
        let stream = link.stream.insert(Box::new(Stream::new(socket)));
        for &route in link.wanted {
            stream.push(Envelope { kind: Kind::Probe, route, tag: 0, body: &[] });
            self.unflushed.push(id);
        }
        Ok(())
    }

    fn review_lanes(&mut self, registry: &Registry, now: Instant) {
        let lanes = self.links.iter().filter_map(|link| link.lane.as_ref());
        let mut spare_sockets = MOST_LANES - lanes.filter(|lane| lane.has_socket()).count();
        for (id, link) in self.links.iter_mut().enumerate() {
            let token = Token(self.first_token + MAX_UPSTREAMS + id);
            if let Some((lane, stream)) = link.lane.as_mut().zip(link.stream.as_mut())
                && lane.review(stream, registry, token, &mut spare_sockets, now)
            {
                self.unflushed.push(id);
            }
        }
    }
}

pub(crate) struct Wiring<'a, D> {
    sockets: &'a mut Sockets,
    registry: &'a Registry,
    down: &'a mut D,
}

impl<D: Downlinks> RelayLinks for Wiring<'_, D> {
    fn dial(&mut self, link: LinkId) {
        if self.sockets.links[link].chatter.is_barred(Instant::now()) {
            self.sockets.broken.push((link, Violation::Flood.into()));
        } else if let Err(error) = self.sockets.connect(link, self.registry) {
            self.sockets.broken.push((link, error.into()));
        }
    }

    fn hang_up(&mut self, link: LinkId) {
        self.sockets.links[link].close();
    }

    fn send_up(&mut self, link: LinkId, envelope: Envelope) {
        let Uplink { stream: Some(stream), lane, chatter, .. } = &mut self.sockets.links[link]
        else {
            return;
        };
        chatter.asked(envelope.kind);
        let lane_is_waiting = lane.as_ref().is_some_and(|lane| lane.has_unsent());
        let is_first = stream.backlog() == 0 && !lane_is_waiting;
        // A packet that is going anyway has room for this envelope too.
        if !(stream.backlog() == 0 && lane.as_mut().is_some_and(|lane| lane.push(envelope))) {
            stream.push(envelope);
        }
        if is_first || stream.backlog() > MOST_BACKLOG {
            self.sockets.unflushed.push(link);
        }
    }

    fn send_down(&mut self, client: ClientId, envelope: Envelope) {
        self.down.send(client, envelope);
    }

    fn announce(&mut self, route: Route, hint: RoutingHint) {
        self.down.announce(route, hint);
    }
}

pub(crate) struct Uplinked {
    pub relay: Relay,
    pub kind: RelayKind,
    sockets: Sockets,
    /// The last reply that came short.
    restored: Vec<u8>,
}

impl Uplinked {
    /// It takes [`UPLINK_TOKENS`], from `first_token` on.
    pub fn new(kind: RelayKind, upstreams: &Upstreams, seed: u64, first_token: usize) -> Self {
        let (mut roster, now) = (Roster::new(seed), Instant::now());
        let LinkChanges { added, .. } = roster.follow(upstreams);
        let sockets = Sockets {
            links: Vec::new(),
            roster,
            first_token,
            readable: Vec::new(),
            readable_lanes: Vec::new(),
            unflushed: Vec::new(),
            broken: Vec::new(),
        };
        let relay = Relay::new(kind, &[], seed, now);
        let mut uplinked = Self { relay, kind, sockets, restored: Vec::new() };
        uplinked.add_links(added, now);
        uplinked
    }

    /// Follows a change of the settings.
    pub fn reload(
        &mut self,
        upstreams: &Upstreams,
        now: Instant,
        registry: &Registry,
        down: &mut impl Downlinks,
    ) {
        let LinkChanges { removed, added } = self.sockets.roster.follow(upstreams);
        let (relay, mut wiring) = self.wired(registry, down);
        removed.into_iter().for_each(|id| relay.remove_link(id, now, &mut wiring));
        self.add_links(added, now);
    }

    fn add_links(&mut self, added: Vec<LinkId>, now: Instant) {
        let Sockets { links, roster, .. } = &mut self.sockets;
        for id in added {
            let vacant = || Uplink::new(self.kind, UpstreamRole::Vacant);
            links.resize_with(links.len().max(id + 1), vacant);
            links[id] = Uplink::new(self.kind, roster.links[id].role);
            self.relay.add_link(id, roster.links[id].role, now);
        }
    }

    /// The relay, and the links to call it with.
    pub fn wired<'a, D>(
        &'a mut self,
        registry: &'a Registry,
        down: &'a mut D,
    ) -> (&'a mut Relay, Wiring<'a, D>) {
        (&mut self.relay, Wiring { sockets: &mut self.sockets, registry, down })
    }

    pub fn ready(&mut self, event: &Event) {
        let id = event.token().0 - self.sockets.first_token;
        if let Some(id) = id.checked_sub(MAX_UPSTREAMS) {
            return self.sockets.readable_lanes.push(id);
        }
        let Some(stream) = &mut self.sockets.links[id].stream else { return };
        stream.socket.note(event);
        if stream.socket.is_readable() && !self.sockets.readable.contains(&id) {
            self.sockets.readable.push(id);
        }
        if event.is_writable() && stream.backlog() > 0 {
            self.sockets.unflushed.push(id);
        }
    }

    /// When the next turn is due. That is now if a link has more to read than the last one took.
    pub fn wake_at(&self, now: Instant) -> Instant {
        let Sockets { links, readable, readable_lanes, unflushed, .. } = &self.sockets;
        let held = unflushed.first().map(|_| self.relay.next_packet_at().unwrap_or(now));
        let late = links.iter().filter_map(|link| link.lane.as_ref()?.deadline());
        let has_read_all = readable.is_empty() && readable_lanes.is_empty();
        if has_read_all { late.chain(held).fold(self.relay.wake_at(), Instant::min) } else { now }
    }

    /// Sleeps until a node or gateway has sent something, or for `limit`, which is under a second.
    pub fn wait_for_answers(&self, limit: Duration) -> io::Result<()> {
        let streams = self.sockets.links.iter().filter_map(|link| link.stream.as_deref());
        let mut sockets: Vec<_> =
            streams.map(|it| PollFd::new(&it.socket, PollFlags::IN)).collect();
        let limit = Timespec { tv_sec: 0, tv_nsec: limit.subsec_nanos().into() };
        match rustix::event::poll(&mut sockets, Some(&limit)) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Reads each ready link once, and then lets the relay do what is due.
    pub fn turn(
        &mut self,
        now: Instant,
        buffer: &mut ReadBuffer,
        registry: &Registry,
        down: &mut impl Downlinks,
    ) {
        let mut lanes = std::mem::take(&mut self.sockets.readable_lanes);
        lanes.retain(|&id| self.read_lane(id, now, registry, down));
        self.sockets.readable_lanes = lanes;
        let mut readable = std::mem::take(&mut self.sockets.readable);
        readable.retain(|&id| {
            self.read(id, now, buffer, registry, down).unwrap_or_else(|why| {
                self.close(id, &why, now);
                false
            })
        });
        self.sockets.readable = readable;
        self.sockets.review_lanes(registry, now);
        let added = self.sockets.roster.follow_names(now);
        self.add_links(added, now);
        let (relay, mut wiring) = self.wired(registry, down);
        relay.tick(now, &mut wiring);
    }

    pub fn flush(&mut self, now: Instant) {
        let mut unflushed = std::mem::take(&mut self.sockets.unflushed);
        unflushed.retain(|&id| {
            let Uplink { stream: Some(stream), lane, .. } = &mut self.sockets.links[id] else {
                return false;
            };
            let released = self.relay.release(id, now);
            lane.iter_mut().filter(|_| released).for_each(|lane| lane.flush(now));
            if released && let Err(why) = flush(stream) {
                self.close(id, &why, now);
            }
            !released
        });
        self.sockets.unflushed = unflushed;
        while let Some((id, why)) = self.sockets.broken.pop() {
            self.close(id, &why, now);
        }
    }

    fn read(
        &mut self,
        id: LinkId,
        now: Instant,
        buffer: &mut ReadBuffer,
        registry: &Registry,
        down: &mut impl Downlinks,
    ) -> Result<bool, Broken> {
        let link = &mut self.sockets.links[id];
        let Some(stream) = &mut link.stream else { return Ok(false) };
        let (_, envelopes) = stream.read(buffer)?;
        let more = stream.socket.is_readable();
        if std::mem::take(&mut link.reported) {
            tracing::info!(upstream = %self.sockets.roster.links[id], "link is up");
        }
        down.prefetch(self.relay.prefetch_answers(envelopes.clone().map(|it| it.tag)).into_iter());
        for envelope in envelopes {
            self.take(id, Carrier::Stream, envelope, now, registry, down)?;
        }
        Ok(more)
    }

    /// Returns whether there may be more to read.
    fn read_lane(
        &mut self,
        id: LinkId,
        now: Instant,
        registry: &Registry,
        down: &mut impl Downlinks,
    ) -> bool {
        let mut buffer = [0; MAX_DATAGRAM];
        for _ in 0..DATAGRAMS_A_TURN {
            let lane = self.sockets.links[id].lane.as_mut();
            let Some(envelopes) = lane.and_then(|lane| lane.read(&mut buffer)) else {
                return false;
            };
            for envelope in
                envelopes.filter(|it| matches!(it.kind, Kind::Reply | Kind::Busy | Kind::Timing))
            {
                // Nothing in a datagram is worth closing the link for.
                self.take(id, Carrier::Datagram, envelope, now, registry, down).ok();
            }
            if !self.sockets.links[id].lane.as_ref().is_some_and(|lane| lane.expects_more()) {
                return false;
            }
        }
        true
    }

    fn take(
        &mut self,
        id: LinkId,
        carrier: Carrier,
        envelope: Envelope,
        now: Instant,
        registry: &Registry,
        down: &mut impl Downlinks,
    ) -> Result<(), Broken> {
        let link = &mut self.sockets.links[id];
        if !link.chatter.allows(now) {
            return Err(Violation::Flood.into());
        }
        if let (Kind::DatagramKey, Ok(key), Some(gateway)) =
            (envelope.kind, envelope.body.try_into(), link.dialled)
        {
            link.lane.get_or_insert_with(|| Box::new(DatagramLane::new(gateway, key, now)));
            return Ok(());
        }
        link.lane.iter_mut().for_each(|lane| lane.note(envelope, now));
        let envelope = restore(envelope, &self.relay, &mut self.restored);
        let mut wiring = Wiring { sockets: &mut self.sockets, registry, down };
        Ok(match carrier {
            Carrier::Stream => self.relay.upstream_sent(id, envelope, now, &mut wiring),
            Carrier::Datagram => self.relay.upstream_sent_datagram(id, envelope, now, &mut wiring),
        }?)
    }

    fn close(&mut self, id: LinkId, why: &Broken, now: Instant) {
        let link = &mut self.sockets.links[id];
        link.close();
        if !std::mem::replace(&mut link.reported, true) {
            tracing::info!(upstream = %self.sockets.roster.links[id], %why, "link is down");
        }
        self.relay.upstream_lost(id, now);
    }
}

/// Turns a short reply into a whole one. If it fits no request, that has been answered already, or the
/// program will take it for the forgery that it is.
fn restore<'a>(envelope: Envelope<'a>, relay: &Relay, frame: &'a mut Vec<u8>) -> Envelope<'a> {
    if envelope.kind != Kind::ShortReply {
        return envelope;
    }
    frame.clear();
    let request = relay.unanswered_body(envelope.tag).unwrap_or_default();
    let restored = ShortReply::restore(envelope.body, request, frame);
    Envelope { kind: Kind::Reply, body: restored.map_or(envelope.body, |()| frame), ..envelope }
}

fn flush(stream: &mut Stream) -> Result<(), Broken> {
    let written = stream.socket.flush()?;
    check_flush(stream, written, MOST_BACKLOG)
}
