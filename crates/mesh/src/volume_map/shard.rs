//! A few hundred volumes, which snapshots share with the live map.
//!
//! Writes fall on shards at random. If a write copied the shard that a snapshot shares, the first few
//! thousand would copy the whole map. So they go into a layer on top, which is merged back bit by
//! bit once the snapshot is gone.

use super::table::Table;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;

/// How many rows one write merges into the layer below.
const MERGE_STEP: usize = 4;
/// A shard with this many layers on top is copied, which keeps lookups quick.
const MAX_NEWER: usize = 3;

#[derive(Debug, Clone)]
pub(crate) struct Shard<V> {
    base: Arc<Table<V>>,
    /// The newest is last. A row hides any of its volume in the layers before.
    newer: Vec<Arc<Table<V>>>,
    len: usize,
}

impl<V> Shard<V> {
    pub(super) fn new(rows: Vec<(VolumeId, V)>) -> Self {
        Self { len: rows.len(), base: Arc::new(Table::new(rows)), newer: Vec::new() }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn get(&self, volume: VolumeId) -> Option<&V> {
        let newest = self.newer.iter().rev().find_map(|layer| layer.get(volume));
        newest.or_else(|| self.base.get(volume))
    }

    pub(super) fn guess(&self, volume: VolumeId) -> Option<&(VolumeId, V)> {
        self.base.guess(volume)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (VolumeId, &V)> {
        let layers = std::iter::once(&self.base).chain(&self.newer);
        layers.enumerate().flat_map(|(depth, layer)| {
            let above = &self.newer[depth..];
            let rows = layer.rows().iter().map(|(volume, value)| (*volume, value));
            rows.filter(|&(volume, _)| above.iter().all(|layer| layer.get(volume).is_none()))
        })
    }
}

impl<V: Clone> Shard<V> {
    /// Returns whether the volume is new here.
    pub(super) fn insert(&mut self, volume: VolumeId, value: V) -> bool {
        self.merge_some();
        let is_new = match Arc::get_mut(&mut self.base).filter(|_| self.newer.is_empty()) {
            Some(base) => base.insert(volume, value),
            None => {
                let is_new = self.get(volume).is_none();
                self.unshared_top().insert(volume, value);
                is_new
            }
        };
        self.len += usize::from(is_new);
        is_new
    }

    /// Makes the shard afresh from what `change` leaves of its rows, which must keep their volumes.
    pub(super) fn rebuild<R>(&mut self, change: impl FnOnce(&mut Vec<(VolumeId, V)>) -> R) -> R {
        let mut rows = match Arc::get_mut(&mut self.base).filter(|_| self.newer.is_empty()) {
            Some(base) => std::mem::take(base).into_rows(),
            None => self.iter().map(|(volume, value)| (volume, value.clone())).collect(),
        };
        let outcome = change(&mut rows);
        *self = Self::new(rows);
        outcome
    }

    fn unshared_top(&mut self) -> &mut Table<V> {
        if Arc::strong_count(self.newer.last().unwrap_or(&self.base)) > 1 {
            match self.newer.len() {
                MAX_NEWER => self.rebuild(|_| ()),
                _ => self.newer.push(Arc::default()),
            }
        }
        Arc::make_mut(self.newer.last_mut().unwrap_or(&mut self.base))
    }

    fn merge_some(&mut self) {
        let Some((top, rest)) = self.newer.split_last_mut() else { return };
        let below = rest.last_mut().unwrap_or(&mut self.base);
        let (Some(below), Some(top)) = (Arc::get_mut(below), Arc::get_mut(top)) else { return };
        for (volume, value) in std::iter::from_fn(|| top.pop()).take(MERGE_STEP) {
            below.insert(volume, value);
        }
        if top.rows().is_empty() {
            self.newer.pop();
        }
    }
}

impl<V: Serialize> Serialize for Shard<V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut rows = to.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|row| rows.serialize_element(&row))?;
        rows.end()
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for Shard<V> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::deserialize(from).map(Self::new)
    }
}
