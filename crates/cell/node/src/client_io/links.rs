//! One I/O thread's client links: which are left unread for a while, and how much they may hold in
//! memory.

use mio::Registry;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use tallyguard_daemon::{HeardLinks, LastHeard};
use tallyguard_io::{ClientTable, ConnectionId, Socket};
use tallyguard_protocol::envelope::MAX_ADMIN;
use tallyguard_protocol::handshake::MAX_HANDSHAKE;

pub const LINK_NUMBERS: usize = 1 << 16;
/// For all links' buffers together. Past it, the links that hold most are closed.
const MAX_BUFFERED: usize = 16 << 20;
/// A link earns this much reading with each useful envelope. A gateway's savings
/// carry it through a stretch that is all shed, where a pause would hold up the writes behind it.
const BYTES_EARNED: usize = 2 << 10;
const MAX_SAVINGS: usize = 32 << 20;
/// What a link with no savings may say in the time of a pause.
const FREE_BYTES: usize = 16 << 10;
/// How long a link is left unread when it cannot pay.
pub const PAUSE: Duration = Duration::from_millis(20);

/// What a link's budgets are kept under. By its slot, it would inherit a closed link's debts.
pub fn link_number(id: ConnectionId) -> usize {
    id.serial as usize % LINK_NUMBERS
}

pub struct LinkAccount {
    pub wants_timings: bool,
    pub wants_short_replies: bool,
    pub wants_duty: bool,
    pub last_heard: LastHeard,
    last_useful: Instant,
    savings: usize,
    /// What is left of its one allowance for a long envelope, such as an order for many volumes.
    gathering: usize,
    /// What it has said beyond its savings, and since when.
    overdraft: (usize, Instant),
    /// Its part of `buffered`.
    charged: usize,
}

impl LinkAccount {
    fn new(last_heard: LastHeard, now: Instant) -> Self {
        Self {
            wants_timings: false,
            wants_short_replies: false,
            wants_duty: false,
            last_heard,
            last_useful: now,
            savings: 0,
            gathering: MAX_ADMIN,
            overdraft: (0, now),
            charged: 0,
        }
    }

    /// Any junk can pass for a hello, so one earns nothing until it has proved to be a new launch.
    pub fn note_launch(&mut self, now: Instant) {
        self.settle_turn(MAX_HANDSHAKE.div_ceil(BYTES_EARNED) as u32, 0, now);
    }

    /// What is to pay for a turn that ended within an envelope, and so cost only a copy.
    pub fn charge_for_gathering(&mut self, length: usize) -> usize {
        let free = length.min(self.gathering);
        self.gathering -= free;
        length - free
    }

    /// False if the link should be paused. Many short turns cost as much as a long one.
    pub fn settle_turn(&mut self, useful: u32, length: usize, now: Instant) -> bool {
        if useful > 0 {
            self.last_useful = now;
        }
        self.savings = MAX_SAVINGS.min(self.savings + useful as usize * BYTES_EARNED);
        let paid = length.min(self.savings);
        self.savings -= paid;
        if now >= self.overdraft.1 + PAUSE {
            self.overdraft = (0, now);
        }
        self.overdraft.0 += length - paid;
        self.overdraft.0 < FREE_BYTES
    }
}

pub struct ClientLinks {
    pub table: ClientTable<LinkAccount>,
    capacity: usize,
    /// Raised by the listener as it hands a link over, and lowered here when the link closes.
    load: Arc<AtomicUsize>,
    heard: HeardLinks,
    buffered: usize,
}

impl ClientLinks {
    pub fn new(capacity: usize, load: Arc<AtomicUsize>, heard: HeardLinks) -> Self {
        Self { table: ClientTable::new(0), capacity, load, heard, buffered: 0 }
    }

    /// When full, the link that has been of no use for longest makes room.
    pub fn add(
        &mut self,
        stream: TcpStream,
        registry: &Registry,
        now: Instant,
    ) -> Option<ConnectionId> {
        if self.table.count() >= self.capacity {
            let idlest = self.table.iter_mut().min_by_key(|link| link.state.last_useful)?.id;
            self.close(idlest);
        }
        let state = LinkAccount::new(self.heard.add(), now);
        let added = self.table.add(state, |token| {
            tallyguard_daemon::keep_alive(&stream)?;
            Socket::from_std(stream, registry, token)
        });
        if added.is_err() {
            self.load.fetch_sub(1, Ordering::Relaxed);
        }
        added.ok()
    }

    pub fn close(&mut self, id: ConnectionId) {
        if let Some(link) = self.table.remove(id) {
            self.buffered -= link.state.charged;
            self.load.fetch_sub(1, Ordering::Relaxed);
        }
    }

    /// Where to append what the link is sent, if it is still open.
    pub fn output(&mut self, id: ConnectionId) -> Option<&mut Vec<u8>> {
        self.table.touch(id).map(|link| &mut link.stream.socket.unsent)
    }

    /// Ends a round. Returns how many links were closed for hoarding memory.
    pub fn flush(&mut self) -> u64 {
        while let Some((link, written)) = self.table.flush_next() {
            let (id, footprint) = (link.id, link.stream.footprint());
            let before = std::mem::replace(&mut link.state.charged, footprint);
            self.buffered = self.buffered + footprint - before;
            if written.is_err() {
                self.close(id);
            }
        }
        if self.buffered > MAX_BUFFERED { self.reclaim() } else { 0 }
    }

    fn reclaim(&mut self) -> u64 {
        let mut by_size = Vec::new();
        for link in self.table.iter_mut() {
            link.stream.shrink_to_fit();
            link.state.charged = link.stream.footprint();
            by_size.push((link.state.charged, link.id));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_not_paused_within_its_first_long_envelope_but_is_within_its_second() {
        let now = Instant::now();
        let mut account = LinkAccount::new(HeardLinks::new(now).add(), now);
        let mut gathers = || {
            let charge = account.charge_for_gathering(FREE_BYTES);
            account.settle_turn(0, charge, now)
        };
        assert!((0..MAX_ADMIN / FREE_BYTES).all(|_| gathers()));
        assert!(!gathers());
    }
}
