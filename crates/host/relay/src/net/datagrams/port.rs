//! The gateway's end: one socket for all agents.
//!
//! It answers only a datagram that has a link's key and comes from that link's machine, so a forged
//! source draws nothing toward a third party. A flood would fill the one socket at everybody's cost.
//! So the port then goes deaf for a while, and agents use TCP, where each link is limited by itself.

use super::{DatagramKey, MAX_DATAGRAM, WINDOW, has_room};
use crate::relay::ClientId;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use nix::cmsg_space;
use nix::libc::{in_addr, in_pktinfo, in6_addr, in6_pktinfo};
use nix::sys::socket::{
    ControlMessage, MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg,
};
use rustix::net::sockopt;
use smallvec::SmallVec;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use tallyguard_io::{Envelopes, RateLimit};
use tallyguard_protocol::envelope::{Envelope, Kind};

const BATCH: usize = 64;
/// The kernel may allow less.
const SOCKET_BUFFER: usize = 4 << 20;
/// The port goes deaf past 1,000 unwanted datagrams at once, or as many a second.
const JUNK_PRICE: Duration = Duration::from_millis(1);
const JUNK_BURST: Duration = Duration::from_secs(1);
const DEAF_FOR: Duration = Duration::from_secs(10);
/// It then listens for this long before it answers, so that no agent returns to a flood.
const TRIAL: Duration = Duration::from_secs(1);
/// At first it finds what the socket has kept from before, which says nothing of the present.
const LEFT_OVER: Duration = Duration::from_millis(200);

/// Room for one batch.
pub(crate) struct DatagramBuffers(Vec<[u8; MAX_DATAGRAM]>);

impl Default for DatagramBuffers {
    fn default() -> Self {
        Self(vec![[0; MAX_DATAGRAM]; BATCH])
    }
}

/// A client that has been given a key.
pub(crate) struct DatagramClient {
    /// The client's number, and then random bytes.
    pub key: DatagramKey,
    /// Its machine is the link's, and its port the last datagram's.
    address: SocketAddr,
    /// The address that it dialled. It takes datagrams from no other.
    dialled: IpAddr,
    /// The unanswered requests that came as datagrams. Their responses go back the same way.
    tags: SmallVec<[u64; 4]>,
    /// Where in the port's queue its last datagram was put.
    place: usize,
}

impl DatagramClient {
    pub fn new(id: ClientId, address: SocketAddr, dialled: IpAddr) -> Self {
        let mut key: DatagramKey = rand::random();
        key[..4].copy_from_slice(&(id as u32).to_le_bytes());
        Self { key, address, dialled, tags: SmallVec::new(), place: 0 }
    }

    /// The client that a datagram says that it is from.
    pub fn named_in(datagram: &[u8]) -> Option<ClientId> {
        Some(u32::from_le_bytes(*datagram.first_chunk()?) as ClientId)
    }

    pub fn prefetch(&self) {
        std::hint::black_box((self.key, self.address, self.dialled, self.tags.len(), self.place));
    }

    /// The requests in a datagram, if it is this client's own and within its window.
    pub fn accept<'a>(&mut self, source: SocketAddr, datagram: &'a [u8]) -> Option<Envelopes<'a>> {
        let envelopes = Envelopes(datagram.strip_prefix(&self.key)?);
        // The agent counts a request as over once it has repeated it, which we may not have read yet.
        let is_within_window = self.tags.len() < 2 * WINDOW;
        let has_only_requests = envelopes.clone().all(|envelope| envelope.kind == Kind::Request);
        (source.ip() == self.address.ip() && is_within_window && has_only_requests).then(|| {
            self.address = source;
            for Envelope { tag, .. } in envelopes.clone() {
                self.forget(tag);
                self.tags.push(tag);
            }
            envelopes
        })
    }

    /// The response to this request is to go over TCP, if it has not gone already.
    pub fn forget(&mut self, tag: u64) {
        self.tags.retain(|other| *other != tag);
    }
}

struct QueuedDatagram {
    from: IpAddr,
    to: SocketAddr,
    bytes: Vec<u8>,
}

pub(crate) struct DatagramPort {
    socket: UdpSocket,
    readable: bool,
    junk: RateLimit,
    deaf_until: Option<Instant>,
    /// Only the first `queued` wait to be sent. The rest are kept for their memory.
    queue: Vec<QueuedDatagram>,
    queued: usize,
}

impl DatagramPort {
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut socket = UdpSocket::bind(address)?;
        sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER)?;
        sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER)?;
        if address.is_ipv4() {
            // None is large enough to be split, so the kernel need not number them.
            sockopt::set_ip_mtu_discover(&socket, sockopt::Ipv4PathMtuDiscovery::DO)?;
        }
        registry.register(&mut socket, token, Interest::READABLE)?;
        let junk = RateLimit::new(JUNK_BURST, Instant::now());
        Ok(Self { socket, readable: false, junk, deaf_until: None, queue: Vec::new(), queued: 0 })
    }

    pub fn ready(&mut self) {
        self.readable = true;
    }

    /// When there will be something to read. A full socket makes no further events.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        self.readable.then(|| self.deaf_until.map_or(now, |until| until.max(now)))
    }

    /// Reads one batch, with the source of each.
    pub fn read<'a>(
        &mut self,
        buffers: &'a mut DatagramBuffers,
        now: Instant,
    ) -> Vec<(SocketAddr, &'a [u8])> {
        if self.wake_at(now) != Some(now) {
            return Vec::new();
        }
        let mut headers = MultiHeaders::<SockaddrStorage>::preallocate(BATCH, None);
        let mut rooms = Vec::from_iter(buffers.0.iter_mut().map(|room| [IoSliceMut::new(room)]));
        let read =
            recvmmsg(self.socket.as_raw_fd(), &mut headers, &mut rooms, MsgFlags::empty(), None);
        let read = Vec::from_iter(read.into_iter().flatten().map(|it| (it.address, it.bytes)));
        self.readable = read.len() == BATCH;
        let datagrams = read.into_iter().zip(&buffers.0).filter_map(|((source, length), room)| {
            let source = source?;
            let v4 = source.as_sockaddr_in().map(|&address| SocketAddr::from(address));
            Some((v4.or_else(|| Some((*source.as_sockaddr_in6()?).into()))?, &room[..length]))
        });
        datagrams.collect()
    }

    /// False while it echoes no ping, so that agents stay away.
    pub fn is_serving(&self, now: Instant) -> bool {
        self.deaf_until.is_none_or(|until| until + TRIAL <= now)
    }

    pub fn count_junk(&mut self, now: Instant) {
        if self.deaf_until.is_some_and(|until| now < until + LEFT_OVER) {
            return;
        }
        self.junk.charge(JUNK_PRICE, now);
        if self.junk.is_exceeded(now) {
            if self.is_serving(now) {
                tracing::warn!("the datagram port is flooded, so agents are served over TCP alone");
            }
            self.deaf_until = Some(now + DEAF_FOR);
        }
    }

    pub fn echo(&mut self, client: &DatagramClient) {
        self.start_datagram(client);
    }

    /// Returns false if the response must go over TCP.
    pub fn push(&mut self, client: &mut DatagramClient, response: Envelope) -> bool {
        let Some(at) = client.tags.iter().position(|&tag| tag == response.tag) else {
            return false;
        };
        match response.kind {
            Kind::Reply | Kind::Busy => drop(client.tags.swap_remove(at)),
            Kind::Timing => {}
            _ => return false,
        }
        let last = self.queue[..self.queued].get(client.place);
        let is_own =
            |bytes: &[u8]| bytes.len() > client.key.len() && bytes.starts_with(&client.key);
        if !last
            .is_some_and(|QueuedDatagram { bytes, .. }| is_own(bytes) && has_room(bytes, response))
        {
            client.place = self.start_datagram(client);
        }
        response.write(&mut self.queue[client.place].bytes);
        true
    }

    fn start_datagram(&mut self, client: &DatagramClient) -> usize {
        let (from, to) = (client.dialled, client.address);
        if self.queue.len() == self.queued {
            self.queue.push(QueuedDatagram { from, to, bytes: Vec::new() });
        }
        let datagram = &mut self.queue[self.queued];
        (datagram.from, datagram.to) = (from, to);
        datagram.bytes.clear();
        datagram.bytes.extend(client.key);
        self.queued += 1;
        self.queued - 1
    }

    /// A datagram that the socket refuses is lost. Returns whether there were any.
    pub fn flush(&mut self) -> bool {
        let queue = &mut self.queue[..std::mem::take(&mut self.queued)];
        queue.sort_by_key(|datagram| datagram.from);
        for mut rest in queue.chunk_by(|one, next| one.from == next.from) {
            while !rest.is_empty() {
                let sent = send_batch(&self.socket, &rest[..rest.len().min(BATCH)]);
                rest = &rest[sent.max(1)..];
            }
        }
        !queue.is_empty()
    }
}

/// Returns how many were sent. All must be from one address. A socket on the wildcard address would
/// otherwise choose that by its routes.
fn send_batch(socket: &UdpSocket, batch: &[QueuedDatagram]) -> usize {
    let (v4, v6);
    let (source, room) = match batch[0].from {
        IpAddr::V4(ip) => {
            let address = in_addr { s_addr: u32::from_ne_bytes(ip.octets()) };
            v4 = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: address, ipi_addr: address };
            (ControlMessage::Ipv4PacketInfo(&v4), cmsg_space!(in_pktinfo))
        }
        IpAddr::V6(ip) => {
            v6 = in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: in6_addr { s6_addr: ip.octets() } };
            (ControlMessage::Ipv6PacketInfo(&v6), cmsg_space!(in6_pktinfo))
        }
    };
    let mut headers = MultiHeaders::preallocate(batch.len(), Some(room));
    let slices = Vec::from_iter(batch.iter().map(|it| [IoSlice::new(&it.bytes)]));
    let to = Vec::from_iter(batch.iter().map(|it| Some(SockaddrStorage::from(it.to))));
    let sent = sendmmsg(socket.as_raw_fd(), &mut headers, &slices, to, [source], MsgFlags::empty());
    sent.map_or(0, Iterator::count)
}
