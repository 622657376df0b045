//! One door's client links: whose turn it is, and how much they may hold in memory.

use crate::net::Socket;
use mio::event::Event;
use mio::{Registry, Token};
use slab::Slab;
use std::collections::VecDeque;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

pub const LINK_NUMBERS: usize = 1 << 16;
/// A link with this much unsent is not read until it has read its replies.
const MAX_UNSENT: usize = 256 << 10;
/// For all links' buffers together. Past it, the links that hold most are closed.
const MAX_BUFFERED: usize = 16 << 20;
/// A link earns one for each useful parcel, and pays this for each full turn. A gateway's savings
/// carry it through a stretch that is all shed, where a pause would hold up the writes behind it.
const TURN_PRICE: u32 = 8;
const MAX_SAVINGS: u32 = 1 << 14;
/// How long a link is left unread when it cannot pay.
const REST: Duration = Duration::from_millis(20);

/// Names a link for as long as it is open, though its slot is used again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LinkId {
    slot: usize,
    serial: u64,
}

impl LinkId {
    /// What its budgets are kept under. By its slot, it would inherit a closed link's debts.
    pub fn number(self) -> usize {
        self.serial as usize % LINK_NUMBERS
    }
}

pub struct Link {
    pub id: LinkId,
    pub socket: Socket,
    /// The start of a parcel that has not all arrived.
    pub partial: Vec<u8>,
    pub wants_timings: bool,
    last_useful: Instant,
    savings: u32,
    /// It is in `turns` or `resting`.
    queued: bool,
    /// It is in `touched`.
    touched: bool,
    /// Its part of `buffered`.
    charged: usize,
}

impl Link {
    /// False if the link should rest.
    pub fn settle_turn(&mut self, useful: u32, was_full: bool, now: Instant) -> bool {
        if useful > 0 {
            self.last_useful = now;
        }
        let (savings, price) = (self.savings + useful, if was_full { TURN_PRICE } else { 0 });
        self.savings = savings.saturating_sub(price).min(MAX_SAVINGS);
        savings >= price
    }

    fn wants_a_turn(&self) -> bool {
        self.socket.is_readable() && self.socket.unsent.len() < MAX_UNSENT
    }

    fn footprint(&self) -> usize {
        self.partial.capacity() + self.socket.unsent.capacity()
    }
}

pub struct Links {
    open: Slab<Link>,
    capacity: usize,
    /// Raised by the listener as it hands a link over, and lowered here when the link closes.
    load: Arc<AtomicUsize>,
    next_serial: u64,
    turns: VecDeque<LinkId>,
    resting: VecDeque<(Instant, LinkId)>,
    /// Links to flush and account for at the end of this round.
    touched: Vec<LinkId>,
    buffered: usize,
}

impl Links {
    pub fn new(capacity: usize, load: Arc<AtomicUsize>) -> Self {
        let (open, turns, resting, touched) = Default::default();
        Self { open, capacity, load, next_serial: 0, turns, resting, touched, buffered: 0 }
    }

    /// When full, the link that has been of no use for longest makes room.
    pub fn add(&mut self, stream: TcpStream, registry: &Registry, now: Instant) -> Option<LinkId> {
        if self.open.len() >= self.capacity {
            let (_, idlest) = self.open.iter().min_by_key(|(_, link)| link.last_useful)?;
            self.close(idlest.id);
        }
        let id = LinkId { slot: self.open.vacant_key(), serial: self.next_serial };
        self.next_serial += 1;
        let Ok(socket) = Socket::new(stream, registry, Token(id.slot)) else {
            self.load.fetch_sub(1, Ordering::Relaxed);
            return None;
        };
        self.open.insert(Link {
            id,
            socket,
            partial: Vec::new(),
            wants_timings: false,
            last_useful: now,
            savings: 0,
            queued: false,
            touched: false,
            charged: 0,
        });
        Some(id)
    }

    pub fn close(&mut self, id: LinkId) {
        if self.get(id).is_some() {
            self.buffered -= self.open.remove(id.slot).charged;
            self.load.fetch_sub(1, Ordering::Relaxed);
        }
    }

    fn get(&mut self, id: LinkId) -> Option<&mut Link> {
        self.open.get_mut(id.slot).filter(|link| link.id == id)
    }

    /// The link, if it is still open. What is added to its socket is sent by [`Self::flush`].
    pub fn touch(&mut self, id: LinkId) -> Option<&mut Link> {
        let link = self.open.get_mut(id.slot).filter(|link| link.id == id)?;
        if !std::mem::replace(&mut link.touched, true) {
            self.touched.push(id);
        }
        Some(link)
    }

    pub fn ids(&self) -> Vec<LinkId> {
        self.open.iter().map(|(_, link)| link.id).collect()
    }

    pub fn note(&mut self, event: &Event) {
        if let Some(link) = self.open.get_mut(event.token().0) {
            link.socket.note(event);
            let id = link.id;
            self.touch(id);
            self.queue(id);
        }
    }

    fn queue(&mut self, id: LinkId) {
        if let Some(link) = self.get(id).filter(|link| !link.queued && link.wants_a_turn()) {
            link.queued = true;
            self.turns.push_back(id);
        }
    }

    /// The next link to read once. If it has more, [`Self::flush`] queues it again.
    pub fn next_turn(&mut self, now: Instant) -> Option<&mut Link> {
        while let Some((_, rested)) = self.resting.pop_front_if(|(until, _)| *until <= now) {
            self.turns.push_back(rested);
        }
        let id = std::iter::from_fn(|| self.turns.pop_front())
            .find(|id| self.open.get(id.slot).is_some_and(|link| link.id == *id))?;
        let link = self.touch(id)?;
        link.queued = false;
        Some(link)
    }

    pub fn rest(&mut self, id: LinkId, now: Instant) {
        if let Some(link) = self.get(id) {
            link.queued = true;
            self.resting.push_back((now + REST, id));
        }
    }

    /// How long until some link can be read without a new event.
    pub fn next_turn_in(&self) -> Option<Duration> {
        if !self.turns.is_empty() {
            return Some(Duration::ZERO);
        }
        self.resting.front().map(|(until, _)| until.saturating_duration_since(Instant::now()))
    }

    /// Ends a round. Returns how many links were closed for hoarding memory.
    pub fn flush(&mut self) -> u64 {
        while let Some(id) = self.touched.pop() {
            let Some(link) = self.get(id) else { continue };
            link.touched = false;
            if link.socket.flush().is_err() {
                self.close(id);
                continue;
            }
            let footprint = link.footprint();
            let before = std::mem::replace(&mut link.charged, footprint);
            self.buffered = self.buffered + footprint - before;
            self.queue(id);
        }
        if self.buffered > MAX_BUFFERED { self.reclaim() } else { 0 }
    }

    fn reclaim(&mut self) -> u64 {
        let mut by_size = Vec::new();
        for (_, link) in &mut self.open {
            link.partial.shrink_to_fit();
            link.socket.unsent.shrink_to_fit();
            link.charged = link.footprint();
            by_size.push((link.charged, link.id));
        }
        self.buffered = by_size.iter().map(|(size, _)| size).sum();
        by_size.sort_unstable_by_key(|(size, _)| *size);
        let mut closed = 0;
        while self.buffered > MAX_BUFFERED / 2
            && let Some((_, largest)) = by_size.pop()
        {
            self.close(largest);
            closed += 1;
        }
        closed
    }
}
