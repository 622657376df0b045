//! How tips are encoded in a checkpoint, and for a recovery's bootstrap node.
//!
//! Without guards they are a list of shards, as at level 2. That list is never empty, so an empty
//! one announces the form of level 3: the shards, and then the guards.

use super::{GuardsOf, Held, Tips, TipsLane};
use crate::volume_map::{Shard, VolumeMap};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::sync::Arc;

impl Serialize for Tips {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if !self.has_guards() {
            return self.held.table().serialize(to);
        }
        let no_shards: &[Shard<Held>] = &[];
        (no_shards, (&*self.held.table(), Vec::from_iter(self.guards.values()))).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Tips {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(2, TipsVisitor)
    }
}

struct TipsVisitor;

impl<'de> Visitor<'de> for TipsVisitor {
    type Value = Tips;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("tips, with or without guards")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Tips, A::Error> {
        let cut_short = || A::Error::custom("the tips are cut short");
        if let Some(held) = VolumeMap::from_shards(parts.next_element()?.ok_or_else(cut_short)?) {
            return Ok(Tips { held: TipsLane::new(held), guards: Arc::default() });
        }
        let (held, guards): (_, Vec<GuardsOf>) = parts.next_element()?.ok_or_else(cut_short)?;
        Ok(Tips {
            held: TipsLane::new(held),
            guards: Arc::new(guards.into_iter().map(|it| (it.volume, it)).collect()),
        })
    }
}
