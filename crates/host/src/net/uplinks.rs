//! A relay together with its sockets to nodes and gateways. The caller supplies the other side.

use super::{Broken, check_flush, register};
use crate::Upstreams;
use crate::address::UpstreamAddress;
use crate::relay::{ClientId, LinkId, Relay, RelayKind, RelayLinks};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Registry, Token};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use std::io;
use std::time::{Duration, Instant};
use tallyguard_io::{ReadBuffer, Stream};
use tallyguard_protocol::envelope::{Envelope, RoutingHint};
use tallyguard_protocol::ids::Route;

/// More than a cell's whole share of the table.
const MOST_BACKLOG: usize = 32 << 20;

/// The side of a relay that faces its clients.
pub(crate) trait Downlinks {
    fn send(&mut self, client: ClientId, envelope: Envelope);
    fn announce(&mut self, route: Route, hint: RoutingHint);
}

struct Uplink {
    address: UpstreamAddress,
    stream: Option<Box<Stream>>,
    attempts: usize,
    /// Its last failure has been logged, and it has not spoken since.
    reported: bool,
}

/// The sockets, and the work that they are waiting for.
struct Sockets {
    links: Vec<Uplink>,
    first_token: usize,
    readable: Vec<LinkId>,
    unflushed: Vec<LinkId>,
    broken: Vec<(LinkId, Broken)>,
}

impl Sockets {
    fn connect(&mut self, id: LinkId, registry: &Registry) -> io::Result<()> {
        let link = &mut self.links[id];
        link.attempts = link.attempts.wrapping_add(1);
        let socket = TcpStream::connect(link.address.resolve(link.attempts)?)?;
        let socket = register(socket, registry, Token(self.first_token + id))?;
        link.stream = Some(Box::new(Stream::new(socket)));
        Ok(())
    }
}

pub(crate) struct Wiring<'a, D> {
    sockets: &'a mut Sockets,
    registry: &'a Registry,
    down: &'a mut D,
}

impl<D: Downlinks> RelayLinks for Wiring<'_, D> {
    fn dial(&mut self, link: LinkId) {
        if let Err(error) = self.sockets.connect(link, self.registry) {
            self.sockets.broken.push((link, error.into()));
        }
    }

    fn hang_up(&mut self, link: LinkId) {
        self.sockets.links[link].stream = None;
    }

    fn send_up(&mut self, link: LinkId, envelope: Envelope) {
        let Some(stream) = &mut self.sockets.links[link].stream else { return };
        let is_first = stream.backlog() == 0;
        stream.push(envelope);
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
    sockets: Sockets,
}

impl Uplinked {
    /// Its links take one token each, from `first_token` on.
    pub fn new(kind: RelayKind, upstreams: &Upstreams, seed: u64, first_token: usize) -> Self {
        let (roles, addresses) = upstreams.ranked(seed);
        let link = |address| Uplink { address, stream: None, attempts: 0, reported: false };
        let sockets = Sockets {
            links: addresses.into_iter().map(link).collect(),
            first_token,
            readable: Vec::new(),
            unflushed: Vec::new(),
            broken: Vec::new(),
        };
        Self { relay: Relay::new(kind, &roles, seed, Instant::now()), sockets }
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
        let Sockets { readable, unflushed, .. } = &self.sockets;
        let held = unflushed.iter().filter_map(|&id| self.relay.held_until(id));
        if readable.is_empty() { held.fold(self.relay.wake_at(), Instant::min) } else { now }
    }

    /// Whether a packet is being held back for more requests.
    pub fn is_gathering(&self) -> bool {
        self.sockets.unflushed.iter().any(|&id| self.relay.held_until(id).is_some())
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
        let mut readable = std::mem::take(&mut self.sockets.readable);
        readable.retain(|&id| {
            self.read(id, now, buffer, registry, down).unwrap_or_else(|why| {
                self.close(id, &why, now);
                false
            })
        });
        self.sockets.readable = readable;
        let (relay, mut wiring) = self.wired(registry, down);
        relay.tick(now, &mut wiring);
    }

    pub fn flush(&mut self, now: Instant) {
        let mut unflushed = std::mem::take(&mut self.sockets.unflushed);
        unflushed.retain(|&id| {
            let Some(stream) = &mut self.sockets.links[id].stream else { return false };
            let released = self.relay.release(id, now);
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
            tracing::info!(upstream = %link.address, "link is up");
        }
        let (relay, mut wiring) = self.wired(registry, down);
        for envelope in envelopes {
            relay.upstream_sent(id, envelope, now, &mut wiring)?;
        }
        Ok(more)
    }

    fn close(&mut self, id: LinkId, why: &Broken, now: Instant) {
        let link = &mut self.sockets.links[id];
        link.stream = None;
        if !std::mem::replace(&mut link.reported, true) {
            tracing::info!(upstream = %link.address, %why, "link is down");
        }
        self.relay.upstream_lost(id, now);
    }
}

fn flush(stream: &mut Stream) -> Result<(), Broken> {
    let written = stream.socket.flush()?;
    check_flush(stream, written, MOST_BACKLOG)
}
