//! A snapshot's way from one member to another, a few parts at a time.
//!
//! The link's other messages pass between the parts, and neither side holds the state twice.

use super::cached_snapshot::CachedSnapshot;
use crate::message::{SnapshotAck, SnapshotId, SnapshotOutline, SnapshotPart, WINDOW};
use crate::state::{Row, State};
use crate::volume_map::{Shard, VolumeMap};
use std::ops::Range;
use tallyguard_protocol::ids::MemberId;
use tallyguard_protocol::planted::Size;

/// About a megabyte.
const PART_SHARDS: Size = Size { usual: 16, shrunk: 1 };
/// An ack of this many parts says that the member has built the snapshot from its patches.
pub(super) const ALL_PARTS: usize = usize::MAX;
/// A part is lost only with its link, so a snapshot that stands still this long is given up.
const STALLED_TICKS: u32 = 300;

/// A member that asks again sooner gets nothing, since its host may be running its clock fast.
const TICKS_BETWEEN_ASKS: u32 = 100;

/// The last snapshot that a member asked for.
pub(super) struct Helped {
    /// The member will next need the entries after this.
    pub index: u64,
    ticks_ago: u32,
}

impl Helped {
    pub fn new(index: u64) -> Self {
        Self { index, ticks_ago: 0 }
    }

    pub fn tick(&mut self) {
        self.ticks_ago = self.ticks_ago.saturating_add(1);
    }

    pub fn is_recent(&self) -> bool {
        self.ticks_ago < TICKS_BETWEEN_ASKS
    }
}

pub(super) struct OutgoingSnapshot {
    /// By the member, and not by the library. So it goes on whoever leads.
    pub was_asked_for: bool,
    name: SnapshotId,
    shards: std::vec::IntoIter<Shard<Row>>,
    total_shards: usize,
    /// None once it has gone, in the last part or in an outline.
    rest: Option<Box<State>>,
    /// The member asks for what it lacks of the remaining shards.
    is_patched: bool,
    sent: usize,
    acked: usize,
    idle_ticks: u32,
}

impl OutgoingSnapshot {
    pub fn new(term: u64, state: &State, was_asked_for: bool) -> Self {
        let mut rest = Box::new(state.clone());
        let shards = std::mem::take(&mut rest.rows).into_shards().into_iter();
        let name = SnapshotId { term, index: state.index };
        Self {
            was_asked_for,
            name,
            total_shards: shards.len(),
            shards,
            rest: Some(rest),
            is_patched: false,
            sent: 0,
            acked: 0,
            idle_ticks: 0,
        }
    }

    pub fn next_part(&mut self) -> Option<SnapshotPart> {
        if self.rest.is_none() || self.sent >= self.acked + WINDOW.get() {
            return None;
        }
        let shards = self.shards.by_ref().take(PART_SHARDS.get()).collect();
        let rest = self.rest.take_if(|_| self.shards.len() == 0);
        self.sent += 1;
        Some(SnapshotPart { name: self.name, number: self.sent - 1, shards, rest })
    }

    /// Sends no more parts.
    pub fn outline(&mut self, name: SnapshotId) -> Option<SnapshotOutline> {
        let rest = self.rest.take_if(|_| name == self.name)?;
        self.is_patched = true;
        Some(SnapshotOutline { name, parts: self.sent, shards: self.total_shards, rest })
    }

    /// None unless they are among those that no part has carried.
    pub fn shards(&mut self, name: SnapshotId, numbers: &Range<usize>) -> Option<&[Shard<Row>]> {
        let sent = self.total_shards - self.shards.len();
        let unsent = numbers.start.checked_sub(sent)?..numbers.end.checked_sub(sent)?;
        let shards = self.shards.as_slice().get(unsent).filter(|_| name == self.name)?;
        self.idle_ticks = 0;
        Some(shards)
    }

    pub fn is_sent(&self) -> bool {
        if self.is_patched { self.acked == ALL_PARTS } else { self.rest.is_none() }
    }

    pub fn hear(&mut self, ack: SnapshotAck) {
        if ack.name == self.name && ack.parts > self.acked {
            self.acked = ack.parts;
            self.idle_ticks = 0;
        }
    }

    /// False once it has stalled.
    pub fn tick(&mut self) -> bool {
        self.idle_ticks += 1;
        self.idle_ticks < STALLED_TICKS
    }
}

#[derive(Default)]
pub(super) struct Incoming {
    /// What has come so far.
    held: Option<SnapshotAck>,
    shards: Vec<Shard<Row>>,
    /// Takes over from the parts once the outline has come.
    cached: Option<CachedSnapshot>,
    idle_ticks: u32,
}

pub(super) enum Received {
    /// It does not follow on from what has come.
    Nothing,
    Part(SnapshotAck),
    Whole {
        term: u64,
        state: Box<State>,
    },
}

impl Incoming {
    pub fn receive(&mut self, part: SnapshotPart) -> Received {
        let SnapshotPart { name, number, shards, rest } = part;
        if number == 0 {
            *self = Self::default();
        } else if self.held.is_none_or(|held| held.name != name || held.parts != number) {
            return Received::Nothing;
        }
        self.shards.extend(shards);
        self.idle_ticks = 0;
        let Some(mut state) = rest else {
            return Received::Part(*self.held.insert(SnapshotAck { name, parts: number + 1 }));
        };
        let Some(rows) = VolumeMap::from_shards(std::mem::take(self).shards) else {
            return Received::Nothing;
        };
        state.rows = rows;
        Received::Whole { term: name.term, state }
    }

    pub fn receive_outline(&mut self, from: MemberId, outline: SnapshotOutline) {
        let follows_on =
            |held: &mut SnapshotAck| (held.name, held.parts) == (outline.name, outline.parts);
        if self.held.take_if(follows_on).is_some() {
            self.cached =
                Some(CachedSnapshot::new(from, outline, std::mem::take(&mut self.shards)));
        }
    }

    /// Whatever asks for it has made progress.
    pub fn cached(&mut self, name: SnapshotId) -> Option<&mut CachedSnapshot> {
        let cached = self.cached.as_mut().filter(|cached| cached.name == name)?;
        self.idle_ticks = 0;
        Some(cached)
    }

    pub fn take_if_patched(&mut self) -> Option<Box<State>> {
        self.cached.take_if(|cached| cached.is_whole())?.into_state()
    }

    pub fn tick(&mut self) {
        self.idle_ticks += 1;
        if self.idle_ticks >= STALLED_TICKS {
            *self = Self::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_part_follows_on_from_those_of_another_snapshot() {
        let name = SnapshotId { term: 2, index: 9 };
        let part = |name, number| SnapshotPart { name, number, shards: Vec::new(), rest: None };
        for other in [SnapshotId { index: 10, ..name }, SnapshotId { term: 3, ..name }] {
            let mut incoming = Incoming::default();
            assert!(matches!(incoming.receive(part(name, 0)), Received::Part(_)));
            assert!(matches!(incoming.receive(part(other, 1)), Received::Nothing));
            assert!(matches!(incoming.receive(part(name, 1)), Received::Part(_)));
        }
    }
}
