//! The agent's end. It uses the lane only after a ping has come back, and repeats late requests
//! over TCP. It leaves the lane if it has to do so twice with no datagram in between. So a network
//! that drops datagrams costs a few pings, and a hiccup does not move a whole fleet to TCP.

use super::{DatagramKey, MAX_DATAGRAM, WINDOW, has_room};
use crate::relay::Latency;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};
use tallyguard_io::{Envelopes, Stream};
use tallyguard_protocol::envelope::{Envelope, Kind};

/// A ping follows this many replies over TCP. That doubles for as long as the lane is of little use.
const FIRST_BACKOFF: u32 = 8;
const LONGEST_BACKOFF: u32 = 1024;
/// A lane that has carried this many replies since it opened was of use.
const USEFUL_REPLIES: u32 = 32;
/// A request is repeated once it has taken this much longer than usual. By then it has been hedged,
/// if some other gateway is doing better.
const MARGIN: Duration = Duration::from_millis(20);
/// An idle lane closes, since a firewall on the way may forget it.
const IDLE_AFTER: Duration = Duration::from_secs(2);

struct Unanswered {
    tag: u64,
    /// None until it has left.
    sent: Option<Instant>,
    envelope: Vec<u8>,
}

pub(crate) struct DatagramLane {
    gateway: SocketAddr,
    key: DatagramKey,
    socket: Option<UdpSocket>,
    is_open: bool,
    /// Requests have been repeated since the last datagram came.
    is_doubted: bool,
    unsent: Vec<u8>,
    /// Oldest first.
    unanswered: VecDeque<Unanswered>,
    latency: Option<Latency>,
    /// Since the lane last opened, closed or sent a ping.
    replies: u32,
    backoff: u32,
    last_used: Instant,
}

impl DatagramLane {
    pub fn new(gateway: SocketAddr, key: DatagramKey, now: Instant) -> Self {
        Self {
            gateway,
            key,
            socket: None,
            is_open: false,
            is_doubted: false,
            unsent: Vec::new(),
            unanswered: VecDeque::new(),
            latency: None,
            replies: 0,
            backoff: FIRST_BACKOFF,
            last_used: now,
        }
    }

    /// Returns false if the envelope must go over TCP.
    pub fn push(&mut self, envelope: Envelope) -> bool {
        let has_place = self.unanswered.len() < WINDOW && has_room(&self.unsent, envelope);
        if !(self.is_open && has_place && envelope.kind == Kind::Request) {
            return false;
        }
        if self.unsent.is_empty() {
            self.unsent.extend(self.key);
        }
        let start = self.unsent.len();
        envelope.write(&mut self.unsent);
        let (tag, envelope) = (envelope.tag, self.unsent[start..].to_vec());
        self.unanswered.push_back(Unanswered { tag, sent: None, envelope });
        true
    }

    pub fn has_socket(&self) -> bool {
        self.socket.is_some()
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn flush(&mut self, now: Instant) {
        if let Some(socket) = self.socket.as_ref().filter(|_| self.has_unsent()) {
            // A failure is a loss like any other.
            socket.send(&self.unsent).ok();
            self.unsent.clear();
            let new = self.unanswered.iter_mut().rev().take_while(|it| it.sent.is_none());
            new.for_each(|request| request.sent = Some(now));
            self.last_used = now;
        }
    }

    /// Reads one datagram, if one has come. Give each envelope in it to [`Self::note`].
    pub fn read<'a>(&mut self, buffer: &'a mut [u8; MAX_DATAGRAM]) -> Option<Envelopes<'a>> {
        let length = self.socket.as_ref()?.recv(buffer).ok()?;
        let envelopes = buffer[..length].strip_prefix(&self.key);
        self.is_doubted &= envelopes.is_none();
        if envelopes.is_some_and(<[u8]>::is_empty) && !self.is_open {
            (self.is_open, self.replies) = (true, 0);
        }
        Some(Envelopes(envelopes.unwrap_or_default()))
    }

    /// Whether to read again. Each datagram that arrives is an event, so none is missed.
    pub fn expects_more(&self) -> bool {
        !self.is_open || !self.unanswered.is_empty()
    }

    /// Takes what the gateway has sent, by either way.
    pub fn note(&mut self, envelope: Envelope, now: Instant) {
        if !matches!(envelope.kind, Kind::Reply | Kind::Busy) {
            return;
        }
        self.replies = self.replies.saturating_add(1);
        let at = self.unanswered.iter().position(|request| request.tag == envelope.tag);
        if let Some(sent) = at.and_then(|at| self.unanswered.remove(at)?.sent) {
            self.latency.get_or_insert(Latency::new(now - sent, now)).add(now - sent, now);
        }
    }

    /// When the oldest request will be late.
    pub fn deadline(&self) -> Option<Instant> {
        Some(self.unanswered.front()?.sent? + self.timeout())
    }

    fn timeout(&self) -> Duration {
        self.latency.map_or(MARGIN, |latency| latency.mean + MARGIN)
    }

    /// Repeats late requests, closes an idle lane, and sends a ping if one is due.
    /// Returns whether it has given `stream` anything to send.
    pub fn review(
        &mut self,
        stream: &mut Stream,
        registry: &Registry,
        token: Token,
        spare_sockets: &mut usize,
        now: Instant,
    ) -> bool {
        if self.deadline().is_some_and(|deadline| deadline <= now) {
            if std::mem::replace(&mut self.is_doubted, true) {
                self.close();
            }
            // The cell may have grown slower for good, and a late reply is never timed.
            let waited = self.timeout();
            self.latency.get_or_insert(Latency::new(waited, now)).add(waited, now);
            self.unsent.clear();
            // The gateway takes a copy of a request that it still has for the request itself.
            self.unanswered.drain(..).for_each(|it| stream.socket.unsent.extend(it.envelope));
            return true;
        }
        let needed = usize::from(!self.has_socket());
        if !self.is_open && self.replies >= self.backoff && needed <= *spare_sockets {
            *spare_sockets -= needed;
            (self.replies, self.last_used) = (0, now);
            self.backoff = LONGEST_BACKOFF.min(2 * self.backoff);
            // Without a socket, the link stays on TCP.
            self.ping(registry, token).ok();
        } else if self.unanswered.is_empty()
            && self.last_used + IDLE_AFTER <= now
            && self.socket.take().is_some()
        {
            self.close();
        }
        false
    }

    fn close(&mut self) {
        if std::mem::take(&mut self.is_open) && std::mem::take(&mut self.replies) >= USEFUL_REPLIES
        {
            self.backoff = FIRST_BACKOFF;
        }
    }

    fn ping(&mut self, registry: &Registry, token: Token) -> io::Result<usize> {
        if self.socket.is_none() {
            let any = if self.gateway.is_ipv4() {
                Ipv4Addr::UNSPECIFIED.into()
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            };
            let mut socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
            socket.connect(self.gateway)?;
            registry.register(&mut socket, token, Interest::READABLE)?;
            self.socket = Some(socket);
        }
        self.socket.as_ref().map_or(Ok(0), |socket| socket.send(&self.key))
    }
}
