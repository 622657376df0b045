//! A server's client connections, and whose turn it is to be read.
//!
//! A round gives each readable client one read, and then flushes every client that was touched.

use crate::{Socket, Stream};
use mio::Token;
use mio::event::Event;
use slab::Slab;
use std::collections::VecDeque;
use std::io;
use std::time::Instant;

/// A client with this much unsent is not read until it has read its replies.
pub const MAX_UNSENT: usize = 256 << 10;

/// Names a connection for as long as it is open, though its slot is used again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ConnectionId {
    pub slot: usize,
    pub serial: u64,
}

pub struct Client<T> {
    pub id: ConnectionId,
    pub stream: Stream,
    /// The server's own account of this client.
    pub state: T,
    /// It is in `turns` or `paused`.
    queued: bool,
    /// It is in `touched`.
    touched: bool,
}

impl<T> Client<T> {
    fn queue_if_readable(&mut self, turns: &mut VecDeque<ConnectionId>) {
        if !self.queued && self.stream.socket.is_readable() && self.stream.backlog() < MAX_UNSENT {
            self.queued = true;
            turns.push_back(self.id);
        }
    }

    fn touch(&mut self, touched: &mut VecDeque<ConnectionId>) {
        if !std::mem::replace(&mut self.touched, true) {
            touched.push_back(self.id);
        }
    }
}

/// The queues may name connections that have closed, which are skipped.
pub struct ClientTable<T> {
    open: Slab<Client<T>>,
    first_token: usize,
    next_serial: u64,
    turns: VecDeque<ConnectionId>,
    paused: VecDeque<(Instant, ConnectionId)>,
    touched: VecDeque<ConnectionId>,
}

impl<T> ClientTable<T> {
    /// Its clients take one token each, from `first_token` on.
    pub fn new(first_token: usize) -> Self {
        let (open, turns, paused, touched) = Default::default();
        Self { open, first_token, next_serial: 0, turns, paused, touched }
    }

    /// Adds the socket that `register` makes for the token that it is given.
    pub fn add(
        &mut self,
        state: T,
        register: impl FnOnce(Token) -> io::Result<Socket>,
    ) -> io::Result<ConnectionId> {
        let id = ConnectionId { slot: self.open.vacant_key(), serial: self.next_serial };
        self.next_serial += 1;
        let stream = Stream::new(register(Token(self.first_token + id.slot))?);
        self.open.insert(Client { id, stream, state, queued: false, touched: false });
        Ok(id)
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Client<T>> {
        find(&mut self.open, id)?;
        Some(self.open.remove(id.slot))
    }

    pub fn count(&self) -> usize {
        self.open.len()
    }

    pub fn paused_count(&self) -> usize {
        self.paused.len()
    }

    /// The connection that holds `slot` now. There must be one.
    pub fn id_at(&self, slot: usize) -> ConnectionId {
        self.open[slot].id
    }

    /// The client that holds `slot`, if any does. Nothing that is added to its stream is flushed.
    pub fn at(&mut self, slot: usize) -> Option<&mut Client<T>> {
        self.open.get_mut(slot)
    }

    pub fn ids(&self) -> Vec<ConnectionId> {
        self.open.iter().map(|(_, client)| client.id).collect()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Client<T>> {
        self.open.iter_mut().map(|(_, client)| client)
    }

    /// The client, if it is still connected. [`Self::flush_next`] sends what is added to its stream.
    pub fn touch(&mut self, id: ConnectionId) -> Option<&mut Client<T>> {
        let client = find(&mut self.open, id)?;
        client.touch(&mut self.touched);
        Some(client)
    }

    pub fn note(&mut self, event: &Event) {
        if let Some(client) = self.open.get_mut(event.token().0 - self.first_token) {
            client.stream.socket.note(event);
            client.touch(&mut self.touched);
            client.queue_if_readable(&mut self.turns);
        }
    }

    /// The next client to read once. If it has more, [`Self::flush_next`] queues it again.
    pub fn next_turn(&mut self, now: Instant) -> Option<&mut Client<T>> {
        while let Some((_, id)) = self.paused.pop_front_if(|(until, _)| *until <= now) {
            self.turns.push_back(id);
        }
        let client = next_open(&mut self.open, &mut self.turns)?;
        client.queued = false;
        client.touch(&mut self.touched);
        Some(client)
    }

    /// Leaves a client unread after its turn. A table's pauses must all be equally long.
    pub fn pause(&mut self, id: ConnectionId, until: Instant) {
        if let Some(client) = find(&mut self.open, id) {
            client.queued = true;
            self.paused.push_back((until, id));
        }
    }

    /// When some client can be read without a new event.
    pub fn wake_at(&self, now: Instant) -> Option<Instant> {
        if self.turns.is_empty() { self.paused.front().map(|it| it.0) } else { Some(now) }
    }

    /// Flushes the next client that was touched in this round, and returns how much was written.
    pub fn flush_next(&mut self) -> Option<(&mut Client<T>, io::Result<usize>)> {
        let client = next_open(&mut self.open, &mut self.touched)?;
        client.touched = false;
        let written = client.stream.socket.flush();
        client.queue_if_readable(&mut self.turns);
        Some((client, written))
    }
}

fn find<T>(open: &mut Slab<Client<T>>, id: ConnectionId) -> Option<&mut Client<T>> {
    open.get_mut(id.slot).filter(|client| client.id == id)
}

fn next_open<'a, T>(
    open: &'a mut Slab<Client<T>>,
    queue: &mut VecDeque<ConnectionId>,
) -> Option<&'a mut Client<T>> {
    let id = std::iter::from_fn(|| queue.pop_front()).find(|&id| find(open, id).is_some())?;
    find(open, id)
}
