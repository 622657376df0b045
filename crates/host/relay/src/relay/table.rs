//! The envelopes that have not been answered yet, and each client's share of the room for them.

use super::pass::WindowPass;
use super::recent_answers::{AnswerNumber, GivenAnswer, RecentAnswers};
use super::{ClientId, LinkId};
use foldhash::{HashMap, quality::FixedState};
use slab::Slab;
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::hint::black_box;
use std::time::Instant;
use tallyguard_protocol::activation;
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::frame::MAX_FRAME;
use tallyguard_protocol::ids::Route;

/// Room for one cell's envelopes, in requests. Cells do not share it, so that one cell's failure
/// leaves the others untouched.
pub const CELL_ROOM: usize = 1 << 17;
/// The most of that room that one client may take.
pub const CLIENT_ROOM: usize = 1 << 12;
/// A client may have this many unanswered hellos. So one host cannot queue more ahead of the others.
pub const CLIENT_HELLOS: usize = 64;
/// A client may have this many unanswered envelopes that were copied, and one more for each
/// [`ANSWERS_PER_COPY`] that it has been given. Junk is never answered, so it soon gets no copies.
const FIRST_COPIES: usize = 16;
const MOST_COPIES: usize = 1024;
const ANSWERS_PER_COPY: usize = 20;
/// An empty table keeps no more slots than this.
const SLOTS_KEPT: usize = 64;
/// A request is with at most this many links at once, so two may fail together.
const MOST_ATTEMPTS: usize = 3;

/// A request as it was sent on one link.
#[derive(Debug, Clone, Copy)]
pub(super) struct SentRequest {
    pub tag: u64,
    pub at: Instant,
}

/// One sending of an envelope.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Attempt {
    pub link: LinkId,
    pub sent: Instant,
}

#[derive(Debug)]
pub(super) struct PendingRequest {
    pub client: ClientId,
    pub kind: Kind,
    pub route: Route,
    pub client_tag: u64,
    /// A write fits without an allocation.
    pub body: SmallVec<[u8; 128]>,
    pub arrived: Instant,
    /// When its client last sent it.
    pub repeated: Instant,
    /// The link that owes its answer now.
    pub latest: Option<Attempt>,
    /// The links that had it when it was hedged, and may still answer first. Oldest first.
    pub earlier: Vec<Attempt>,
    pub was_sent: bool,
    pub timeouts: u8,
    /// The attempts that were turned away since it last had to wait.
    pub refusals: Vec<Attempt>,
    pub was_copied: bool,
    /// Tells this entry from earlier ones in its slot.
    serial: u32,
    hash: u64,
    account: Route,
}

impl PendingRequest {
    pub fn link(&self) -> Option<LinkId> {
        self.latest.map(|attempt| attempt.link)
    }

    /// Oldest first.
    pub fn attempts(&self) -> impl Iterator<Item = Attempt> {
        self.earlier.iter().copied().chain(self.latest)
    }

    pub fn has_tried(&self, link: LinkId) -> bool {
        self.attempts().chain(self.refusals.iter().copied()).any(|attempt| attempt.link == link)
    }

    pub fn has_room_for_an_attempt(&self) -> bool {
        self.attempts().count() < MOST_ATTEMPTS
    }

    /// A hello that is no mere query, and so costs a node a handshake.
    pub fn is_handshake(&self) -> bool {
        self.kind == Kind::Hello && *self.body != *activation::QUERY
    }
}

pub(super) enum InsertError {
    /// The client has resent an envelope that is still here.
    Duplicate,
    NoRoom,
}

/// Room taken, by cell.
#[derive(Debug, Default)]
struct Usage(SmallVec<[(Route, usize); 1]>);

impl Usage {
    fn of(&mut self, account: Route) -> &mut usize {
        let at = self.0.iter().position(|(known, _)| *known == account).unwrap_or_else(|| {
            self.0.reserve_exact(1);
            self.0.push((account, 0));
            self.0.len() - 1
        });
        &mut self.0[at].1
    }
}

#[derive(Debug, Default)]
struct ClientSlots {
    slots: HashMap<u64, usize>,
    usage: Usage,
    hellos: usize,
    copied: usize,
    answers: usize,
    latest_answer: Option<AnswerNumber>,
    pass: WindowPass,
    /// How many more answers its boot needs, if it is a program.
    boot_steps: u8,
}

#[derive(Debug)]
pub(super) struct RequestTable {
    entries: Slab<PendingRequest>,
    clients: Vec<ClientSlots>,
    recent: RecentAnswers,
    usage: Usage,
    serial: u32,
    hasher: FixedState,
}

/// How many requests a body counts as.
pub(crate) fn weight(body: &[u8]) -> usize {
    body.len().div_ceil(MAX_FRAME).max(1)
}

impl RequestTable {
    pub fn new(seed: u64) -> Self {
        Self {
            entries: Slab::new(),
            clients: Vec::new(),
            recent: RecentAnswers::default(),
            usage: Usage::default(),
            serial: 0,
            hasher: FixedState::with_seed(seed),
        }
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Stores an envelope, charged to the cell `account`, and returns its slot.
    pub fn insert(
        &mut self,
        id: ClientId,
        envelope: Envelope,
        account: Route,
        now: Instant,
    ) -> Result<usize, InsertError> {
        if self.clients.len() <= id {
            self.clients.resize_with(id + 1, ClientSlots::default);
        }
        let client = &mut self.clients[id];
        let Envelope { kind, route, tag, body } = envelope;
        let hash = self.hasher.hash_one((kind as u8, route, tag, body));
        if let Some(&slot) = client.slots.get(&hash) {
            self.entries[slot].repeated = now;
            return Err(InsertError::Duplicate);
        }
        // A client may take a small part of what is free, so the greedy are refused first.
        let (mine, all) = (client.usage.of(account), self.usage.of(account));
        let free = CELL_ROOM - *all;
        let is_hello = kind == Kind::Hello;
        if *mine >= free / (CELL_ROOM / CLIENT_ROOM)
            || weight(body) > free
            || is_hello && client.hellos == CLIENT_HELLOS
        {
            return Err(InsertError::NoRoom);
        }
        client.hellos += usize::from(is_hello);
        *mine += weight(body);
        *all += weight(body);
        self.serial = self.serial.wrapping_add(1);
        let slot = self.entries.insert(PendingRequest {
            client: id,
            kind,
            route,
            client_tag: tag,
            body: SmallVec::from_slice(body),
            arrived: now,
            repeated: now,
            latest: None,
            earlier: Vec::new(),
            was_sent: false,
            timeouts: 0,
            refusals: Vec::new(),
            was_copied: false,
            serial: self.serial,
            hash,
            account,
        });
        client.slots.insert(hash, slot);
        Ok(slot)
    }

    pub fn remove(&mut self, slot: usize) -> PendingRequest {
        let entry = self.entries.remove(slot);
        let client = &mut self.clients[entry.client];
        client.slots.remove(&entry.hash);
        client.hellos -= usize::from(entry.kind == Kind::Hello);
        client.copied -= usize::from(entry.was_copied);
        *client.usage.of(entry.account) -= weight(&entry.body);
        *self.usage.of(entry.account) -= weight(&entry.body);
        entry
    }

    /// Loads what the answer with this tag will need, and returns whose it is. In a loop of nothing
    /// else, the processor overlaps the cache misses.
    pub fn prefetch_entry(&self, tag: u64) -> Option<ClientId> {
        let entry = self.entries.get(tag as u32 as usize)?;
        let body = [0, entry.body.len() / 2].map(|at| entry.body.get(at).copied());
        black_box((body, entry.arrived, entry.latest, entry.serial, entry.earlier.len()));
        Some(entry.client)
    }

    /// Likewise for what is kept of a client.
    pub fn prefetch_client(&self, client: ClientId) {
        if let Some(client) = self.clients.get(client) {
            black_box((client.answers, client.boot_steps, client.slots.values().next().copied()));
        }
    }

    pub fn take_recent_answer(&mut self, client: ClientId, tag: u64) -> Option<GivenAnswer> {
        self.recent.take(self.clients.get(client)?.latest_answer, tag)
    }

    pub fn note_answer(&mut self, client: ClientId, given: Option<GivenAnswer>) {
        let client = &mut self.clients[client];
        if let Some(answer) = given {
            client.latest_answer = Some(self.recent.push(answer, client.latest_answer));
        }
        client.answers += 1;
        client.pass = WindowPass::default();
        client.boot_steps = client.boot_steps.saturating_sub(1);
    }

    /// A program has its session, and will now read the head and claim its volume.
    pub fn note_welcome(&mut self, program: ClientId) {
        self.clients[program].boot_steps = 2;
    }

    pub fn is_booting(&self, client: ClientId) -> bool {
        self.clients[client].boot_steps > 0
    }

    /// Whether its client's share of copies has room for this envelope.
    pub fn may_copy(&self, slot: usize) -> bool {
        let entry = &self.entries[slot];
        let ClientSlots { copied, answers, .. } = self.clients[entry.client];
        entry.was_copied || copied < MOST_COPIES.min(FIRST_COPIES + answers / ANSWERS_PER_COPY)
    }

    pub fn room_taken_by(&self, cell: Route) -> usize {
        self.usage.0.iter().find(|it| it.0 == cell).map_or(0, |it| it.1)
    }

    /// How much room in this envelope's cell its client has taken for others.
    pub fn room_taken_beside(&self, slot: usize) -> usize {
        let entry = &self.entries[slot];
        let usage = self.clients[entry.client].usage.0.iter().find(|it| it.0 == entry.account);
        usage.map_or(0, |it| it.1 - weight(&entry.body))
    }

    pub fn pass(&self, client: ClientId) -> &WindowPass {
        &self.clients[client].pass
    }

    pub fn spend_pass(&mut self, slot: usize, now: Instant) {
        self.clients[self.entries[slot].client].pass.spend(now);
    }

    pub fn has_unanswered_copies(&self, client: ClientId) -> bool {
        self.clients[client].copied > 0
    }

    pub fn note_copy(&mut self, slot: usize) {
        let entry = &mut self.entries[slot];
        let was_copied = std::mem::replace(&mut entry.was_copied, true);
        self.clients[entry.client].copied += usize::from(!was_copied);
    }

    /// The client has left, and its envelopes have been removed.
    pub fn forget(&mut self, client: ClientId) {
        self.clients.get_mut(client).map(std::mem::take);
    }

    pub fn get(&self, slot: usize) -> &PendingRequest {
        &self.entries[slot]
    }

    pub fn entry(&mut self, slot: usize) -> &mut PendingRequest {
        &mut self.entries[slot]
    }

    /// The tag under which the envelope in `slot` travels upstream.
    pub fn tag(&self, slot: usize) -> u64 {
        u64::from(self.entries[slot].serial) << 32 | slot as u64
    }

    pub fn find(&self, tag: u64) -> Option<usize> {
        let slot = tag as u32 as usize;
        (self.entries.contains(slot) && self.tag(slot) == tag).then_some(slot)
    }

    pub fn slots_of(&self, client: ClientId) -> Vec<usize> {
        let mut slots: Vec<usize> =
            self.clients.get(client).iter().flat_map(|it| it.slots.values().copied()).collect();
        slots.sort_unstable();
        slots
    }

    pub fn entries(&self) -> impl Iterator<Item = &PendingRequest> {
        self.entries.iter().map(|(_, entry)| entry)
    }

    /// The slots of the entries that `wanted` picks, oldest first.
    pub fn select(&self, wanted: impl Fn(&PendingRequest) -> bool) -> Vec<usize> {
        let picked = self.entries.iter().filter(|(_, entry)| wanted(entry));
        let mut picked: Vec<_> =
            picked.map(|(slot, entry)| (self.serial.wrapping_sub(entry.serial), slot)).collect();
        picked.sort_unstable();
        picked.into_iter().rev().map(|(_, slot)| slot).collect()
    }

    /// Gives back the memory that a burst took.
    pub fn shrink(&mut self) {
        if self.entries.is_empty() && self.entries.capacity() > SLOTS_KEPT {
            self.entries = Slab::new();
            self.clients.iter_mut().for_each(|client| client.slots = HashMap::default());
        }
    }
}
