//! The states that one instance went through.
//!
//! Point 0 is its boot, and point `n` is the state after its first `n` writes that were not
//! refused. An ack carries every write before it, so there are no other states.

use crate::history::Outcome;
use crate::volume::{Key, Reign, State, Tag, Write};
use std::collections::{BTreeSet, HashMap};

pub struct Timeline<'a> {
    boot: &'a State,
    writes: Vec<&'a Write>,
    /// For each write, when it and all before it had been asked for.
    begun: Vec<u64>,
    /// For each key, the points at which it was written.
    changes: HashMap<Key, Vec<usize>>,
}

impl<'a> Timeline<'a> {
    pub fn new(reign: &Reign<'a>) -> Self {
        let writes: Vec<&Write> = reign
            .instance
            .writes
            .iter()
            .filter(|write| write.outcome != Outcome::Refused)
            .collect();
        let mut changes: HashMap<Key, Vec<usize>> = HashMap::new();
        let mut begun = Vec::with_capacity(writes.len());
        for (write, point) in writes.iter().zip(1..) {
            changes.entry(write.key).or_default().push(point);
            begun.push(write.span.start.max(begun.last().copied().unwrap_or(0)));
        }
        Self { boot: &reign.boot.content, writes, begun, changes }
    }

    /// The write that led to `point`, unless that is the boot.
    pub fn write(&self, point: usize) -> Option<&'a Write> {
        Some(self.writes[point.checked_sub(1)?])
    }

    /// Each acked write, with the point that it led to.
    pub fn acked(&self) -> impl Iterator<Item = (&'a Write, usize)> {
        self.writes.iter().copied().zip(1..).filter(|(write, _)| write.outcome == Outcome::Ok)
    }

    /// The furthest point that the instance can have reached by `time`.
    pub fn reach(&self, time: u64) -> usize {
        self.begun.partition_point(|&begun| begun <= time)
    }

    /// The last change of `key` up to `point`, and the later ones.
    pub fn changes(&self, key: Key, point: usize) -> (usize, &[usize]) {
        let changes = self.changes.get(&key).map_or(&[][..], Vec::as_slice);
        let (past, later) = changes.split_at(changes.partition_point(|&change| change <= point));
        (past.last().copied().unwrap_or(0), later)
    }

    pub fn value(&self, key: Key, point: usize) -> Option<Tag> {
        let write = self.write(self.changes(key, point).0);
        write.map_or_else(|| self.boot.get(&key).copied(), |write| write.value)
    }

    /// The first point in `from..=to` at which `key` has `value`.
    pub fn find_value(
        &self,
        key: Key,
        value: Option<Tag>,
        from: usize,
        to: usize,
    ) -> Option<usize> {
        let points = std::iter::once(from).chain(self.changes(key, from).1.iter().copied());
        points.take_while(|&point| point <= to).find(|&point| self.value(key, point) == value)
    }

    /// The first point in `from..=to` whose whole state is `state`.
    pub fn find_state(&self, state: &State, from: usize, to: usize) -> Option<usize> {
        let mut differing = self.differing(state, from);
        (from..=to).find(|&point| {
            match self.write(point) {
                Some(write) if write.value == state.get(&write.key).copied() => {
                    differing.remove(&write.key);
                }
                Some(write) => {
                    differing.insert(write.key);
                }
                None => {}
            }
            differing.is_empty()
        })
    }

    /// The keys in which `state` differs from the state at `point`.
    pub fn differing(&self, state: &State, point: usize) -> BTreeSet<Key> {
        let keys = self.boot.keys().chain(self.changes.keys()).chain(state.keys());
        keys.copied().filter(|key| self.value(*key, point) != state.get(key).copied()).collect()
    }
}
