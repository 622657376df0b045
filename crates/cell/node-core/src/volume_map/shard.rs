//! A few hundred volumes, which snapshots share with the live map.
//!
//! Writes fall on shards at random. If a write copied the shard that a snapshot shares, the first few
//! thousand would copy every record. So they go into a layer on top, which is merged back bit by
//! bit once the snapshot is gone.

use super::table::Table;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::HashMap;
use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;

/// How many rows one write merges into the layer below.
const MERGE_STEP: usize = 3;
/// A shard with this many layers on top is copied, which keeps lookups quick.
const MAX_LAYERS: usize = 3;

/// Its hasher is fixed, so that a simulation replays.
type Layer<V> = HashMap<VolumeId, V, foldhash::fast::FixedState>;

#[derive(Debug, Clone)]
pub(crate) struct Shard<V> {
    base: Table<V>,
    /// The newest is last. A row hides any of its volume in the layers before, and in the base.
    layers: Vec<Arc<Layer<V>>>,
    len: usize,
}

impl<V: Default> Shard<V> {
    pub fn new(rows: Vec<(VolumeId, V)>) -> Self {
        Self { len: rows.len(), base: Table::new(rows.into_iter()), layers: Vec::new() }
    }
}

impl<V> Shard<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub(super) fn get(&self, volume: VolumeId) -> Option<&V> {
        if self.layers.is_empty() { self.base.get(volume) } else { self.get_layered(volume) }
    }

    fn get_layered(&self, volume: VolumeId) -> Option<&V> {
        let newest = self.layers.iter().rev().find_map(|layer| layer.get(&volume));
        newest.or_else(|| self.base.get(volume))
    }

    #[cfg(test)]
    pub(super) fn rows_in_layers(&self) -> usize {
        self.layers.iter().map(|layer| layer.len()).sum()
    }

    /// None too if a snapshot or a layer is in the way.
    #[inline]
    pub(super) fn get_in_place(&mut self, volume: VolumeId) -> Option<&mut V> {
        if self.layers.is_empty() { self.base.get_mut(volume) } else { None }
    }

    pub(super) fn base(&self) -> &Table<V> {
        &self.base
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, &V)> {
        let base = self.base.iter().filter(|&(volume, _)| !self.is_hidden(volume, 0));
        base.chain(self.layered())
    }

    fn layered(&self) -> impl Iterator<Item = (VolumeId, &V)> {
        self.layers.iter().enumerate().flat_map(move |(depth, layer)| {
            let rows = layer.iter().map(|(&volume, value)| (volume, value));
            rows.filter(move |&(volume, _)| !self.is_hidden(volume, depth + 1))
        })
    }

    fn is_hidden(&self, volume: VolumeId, from_depth: usize) -> bool {
        self.layers[from_depth..].iter().any(|layer| layer.contains_key(&volume))
    }
}

impl<V: Clone + Default> Shard<V> {
    pub(super) fn insert(&mut self, volume: VolumeId, value: V) {
        self.merge_some(MERGE_STEP);
        let is_shared = |layer: &Arc<_>| Arc::strong_count(layer) > 1;
        if self.layers.last().map_or(self.base.is_shared(), is_shared) {
            match self.layers.len() {
                MAX_LAYERS => self.rebuild(|_| ()),
                _ => self.layers.push(Arc::default()),
            }
        }
        let Some((top, below)) = self.layers.split_last_mut() else {
            self.base.insert(volume, value);
            self.len = self.base.len();
            return;
        };
        let is_new = Arc::make_mut(top).insert(volume, value).is_none()
            && self.base.get(volume).is_none()
            && !below.iter().any(|layer| layer.contains_key(&volume));
        self.len += usize::from(is_new);
    }

    /// Its rows that are kept, and `others`, none of whose volumes is.
    pub fn patched(
        mut self,
        others: Vec<(VolumeId, V)>,
        is_kept: impl Fn(VolumeId) -> bool,
    ) -> Self {
        let dropped = self.iter().filter(|&(volume, _)| !is_kept(volume)).count();
        let overwritten = others.iter().filter(|&&(volume, _)| self.get(volume).is_some()).count();
        if dropped == overwritten && others.len() < self.len && !self.base.is_shared() {
            others.into_iter().for_each(|(volume, value)| self.insert(volume, value));
        } else {
            self.rebuild(|rows| {
                rows.retain(|&(volume, _)| is_kept(volume));
                rows.extend(others);
            });
        }
        self
    }

    /// Makes the shard afresh from what `change` leaves of its rows, which must keep their volumes.
    pub(super) fn rebuild<R>(&mut self, change: impl FnOnce(&mut Vec<(VolumeId, V)>) -> R) -> R {
        let mut rows = Vec::with_capacity(self.len);
        match self.layers.is_empty() {
            true => rows.extend(self.base.take_rows()),
            false => rows.extend(self.iter().map(|(volume, value)| (volume, value.clone()))),
        }
        let outcome = change(&mut rows);
        *self = Self::new(rows);
        outcome
    }

    pub(super) fn unshare(&mut self) {
        if self.layers.is_empty() { self.base.unshare() } else { self.rebuild(|_| ()) }
    }

    /// Moves up to `limit` rows out of the top layer. Returns how many, or 0 if it is shared.
    pub(super) fn merge_some(&mut self, limit: usize) -> usize {
        let Some((top, below)) = self.layers.split_last_mut() else { return 0 };
        let Some(top) = Arc::get_mut(top) else { return 0 };
        let merged = limit.min(top.len());
        let rows = top.extract_if(|_, _| true).take(limit);
        match below.last_mut().map(Arc::get_mut) {
            Some(Some(layer)) => layer.extend(rows),
            None if !self.base.is_shared() => {
                rows.for_each(|(volume, value)| self.base.insert(volume, value))
            }
            _ => return 0,
        }
        if top.is_empty() {
            self.layers.pop();
        }
        merged
    }
}

impl<V: Serialize> Serialize for Shard<V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut rows = to.serialize_seq(Some(self.len))?;
        self.iter().try_for_each(|row| rows.serialize_element(&row))?;
        rows.end()
    }
}

impl<'de, V: Deserialize<'de> + Default> Deserialize<'de> for Shard<V> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::deserialize(from).map(Self::new)
    }
}
