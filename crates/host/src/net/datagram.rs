//! A fast lane beside an agent's TCP link to its gateway: requests and replies as datagrams, which
//! the gateway takes and sends many to a system call.
//!
//! A datagram is a ticket and then parcels. The gateway hands out the ticket over TCP, as the tag
//! of its notices, so a spoofed source gets no reply. Handshakes, probes and whatever the lane
//! loses go over TCP, so no datagram needs to be fragmented.

use super::stream::Parcels;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg};
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};
use tallyguard_protocol::parcel::{HEADER_LEN, Parcel};

/// Fits the smallest MTU that IPv6 allows.
const MAX_DATAGRAM: usize = 1200;
const BATCH: usize = 128;
const SOCKET_BUFFER: usize = 4 << 20;
/// A request that the lane has not answered by then is repeated over TCP.
pub(super) const LOST_AFTER: Duration = Duration::from_millis(25);
/// After a loss the lane is left alone for this long.
const DETOUR_FOR: Duration = Duration::from_millis(200);

fn open(bytes: &[u8]) -> Option<(u64, Parcels<'_>)> {
    let (ticket, parcels) = bytes.split_first_chunk()?;
    Some((u64::from_le_bytes(*ticket), Parcels(parcels)))
}

fn has_room(datagram: &[u8], parcel: Parcel) -> bool {
    datagram.len() + HEADER_LEN + parcel.body.len() <= MAX_DATAGRAM
}

/// The agent's end.
pub(super) struct Lane {
    socket: UdpSocket,
    ticket: u64,
    unsent: Vec<u8>,
    closed_until: Instant,
}

impl Lane {
    pub fn new(to: SocketAddr, ticket: u64, registry: &Registry, token: Token) -> io::Result<Self> {
        let any =
            if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let mut socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
        socket.connect(to)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self { socket, ticket, unsent: Vec::new(), closed_until: Instant::now() })
    }

    pub fn is_open(&self, now: Instant) -> bool {
        self.closed_until <= now
    }

    pub fn detour(&mut self, now: Instant) {
        self.closed_until = now + DETOUR_FOR;
    }

    /// Returns whether the parcel is the first that waits for a [`Self::flush`].
    pub fn push(&mut self, parcel: Parcel) -> bool {
        if !has_room(&self.unsent, parcel) {
            self.flush();
        }
        let first = self.unsent.is_empty();
        if first {
            self.unsent.extend_from_slice(&self.ticket.to_le_bytes());
        }
        parcel.write(&mut self.unsent);
        first
    }

    /// A failure is a loss like any other.
    pub fn flush(&mut self) {
        if !self.unsent.is_empty() {
            let _ = self.socket.send(&self.unsent);
            self.unsent.clear();
        }
    }

    /// None once the socket is drained.
    pub fn read<'a>(&self, room: &'a mut [u8]) -> Option<Parcels<'a>> {
        let length = self.socket.recv(room).ok()?;
        let ours = open(&room[..length]).filter(|(ticket, _)| *ticket == self.ticket);
        Some(ours.map_or(Parcels(&[]), |(_, parcels)| parcels))
    }
}

/// The gateway's end, for receiving.
pub(crate) struct Inbox(Vec<[u8; MAX_DATAGRAM]>);

impl Inbox {
    pub fn new() -> Self {
        Self(vec![[0; MAX_DATAGRAM]; BATCH])
    }
}

pub(crate) struct Port {
    socket: UdpSocket,
    /// Only the first `filled` are waiting; the rest are kept for their memory.
    unsent: Vec<(SockaddrStorage, Vec<u8>)>,
    filled: usize,
}

impl Port {
    pub fn bind(address: SocketAddr, registry: &Registry, token: Token) -> io::Result<Self> {
        let mut socket = UdpSocket::bind(address)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(Self { socket, unsent: Vec::new(), filled: 0 })
    }

    /// One batch, as source, ticket and parcels, and whether more may be waiting.
    pub fn read<'a>(
        &self,
        inbox: &'a mut Inbox,
    ) -> (Vec<(SockaddrStorage, u64, Parcels<'a>)>, bool) {
        let mut headers = MultiHeaders::preallocate(BATCH, None);
        let mut rooms = Vec::from_iter(inbox.0.iter_mut().map(|room| [IoSliceMut::new(room)]));
        let read =
            recvmmsg(self.socket.as_raw_fd(), &mut headers, &mut rooms, MsgFlags::empty(), None);
        let read = Vec::from_iter(read.into_iter().flatten().map(|it| (it.address, it.bytes)));
        let more = read.len() == BATCH;
        let opened = read.into_iter().zip(&inbox.0).filter_map(|((source, length), room)| {
            let (ticket, parcels) = open(&room[..length])?;
            Some((source?, ticket, parcels))
        });
        (opened.collect(), more)
    }

    /// Adds the parcel to the client's datagram at `place`, if that is still waiting, or a new one.
    pub fn push(&mut self, to: SockaddrStorage, ticket: u64, place: &mut usize, parcel: Parcel) {
        let ticket = ticket.to_le_bytes();
        let waiting = self.unsent[..self.filled].get(*place);
        if !waiting.is_some_and(|(_, bytes)| bytes.starts_with(&ticket) && has_room(bytes, parcel))
        {
            *place = self.filled;
            self.filled += 1;
            if self.unsent.len() < self.filled {
                self.unsent.push((to, Vec::new()));
            }
            let (address, bytes) = &mut self.unsent[*place];
            *address = to;
            bytes.clear();
            bytes.extend_from_slice(&ticket);
        }
        parcel.write(&mut self.unsent[*place].1);
    }

    /// What the socket does not take is lost.
    pub fn flush(&mut self) {
        for batch in self.unsent[..std::mem::take(&mut self.filled)].chunks(BATCH) {
            let mut headers = MultiHeaders::preallocate(batch.len(), None);
            let slices = Vec::from_iter(batch.iter().map(|(_, bytes)| [IoSlice::new(bytes)]));
            let to = Vec::from_iter(batch.iter().map(|(address, _)| Some(*address)));
            let _ =
                sendmmsg(self.socket.as_raw_fd(), &mut headers, &slices, to, [], MsgFlags::empty());
        }
    }
}
