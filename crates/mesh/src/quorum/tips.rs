//! The highest advance that this member has accepted for each volume, until the log covers it.

use crate::state::{StateMachine, Tip};
use crate::volume_map::VolumeMap;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::record::Record;

/// A little over what one tip adds to a record of the log.
const TIP_WEIGHT: usize = 64;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Held {
    tip: Tip,
    /// When it last rose, in milliseconds of this launch. The count may wrap.
    #[serde(skip)]
    raised_ms: u32,
}

impl Default for Held {
    fn default() -> Self {
        Self { tip: Tip::of(&Record::UNBORN), raised_ms: 0 }
    }
}

/// A clone is a snapshot, and is cheap.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tips(VolumeMap<Held>);

impl Tips {
    pub fn get(&self, volume: VolumeId) -> Option<Tip> {
        self.0.get(volume).map(|held| held.tip)
    }

    /// Keeps whichever is higher: `tip`, or the one that is held.
    #[inline]
    pub fn raise(&mut self, volume: VolumeId, tip: Tip, now: Duration) {
        let raised = Held { tip, raised_ms: now.as_millis() as u32 };
        self.0.insert_if(volume, raised, |held| tip > held.tip);
    }

    /// See [`VolumeMap::prefetch`].
    pub fn prefetch(&self, volumes: impl Iterator<Item = VolumeId>) {
        self.0.prefetch(volumes);
    }

    /// Copies all that it shares with its clones.
    pub fn unshare(&mut self) {
        (0..self.parts()).for_each(|part| self.unshare_part(part));
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn weight_of(count: usize) -> usize {
        count * TIP_WEIGHT
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, Tip)> {
        self.0.iter().map(|(volume, held)| (volume, held.tip))
    }

    /// The tips are read in this many parts, each of which is quick to go through.
    pub fn parts(&self) -> usize {
        self.0.shard_count()
    }

    /// Gives this snapshot a copy of its own of one part.
    pub fn unshare_part(&mut self, part: usize) {
        self.0.unshare_shard(part);
    }

    /// The tips in one part that could still raise a record.
    pub fn unfolded(
        &self,
        part: usize,
        state_machine: &StateMachine,
    ) -> impl Iterator<Item = (VolumeId, Tip)> {
        state_machine.state().rows.prefetch(self.0.shard(part).map(|(volume, _)| volume));
        let tips = self.0.shard(part).map(|(volume, held)| (volume, held.tip));
        tips.filter(|&(volume, tip)| !state_machine.is_past(volume, tip))
    }

    /// Drops the tips in one part that the log has left behind, and returns those of the rest that
    /// have not risen for `idle`.
    ///
    /// A dropped tip stays on the disk until a checkpoint, which then holds the state that covers it.
    pub fn sweep(
        &mut self,
        part: usize,
        state_machine: &StateMachine,
        now: Duration,
        idle: Duration,
    ) -> Vec<(VolumeId, Tip)> {
        state_machine.state().rows.prefetch(self.0.shard(part).map(|(volume, _)| volume));
        self.0.remove_from_shard(part, |volume, held| state_machine.is_past(volume, held.tip));
        let age = |held: &Held| (now.as_millis() as u32).wrapping_sub(held.raised_ms);
        let unchanged =
            self.0.shard(part).filter(|(_, held)| u128::from(age(held)) >= idle.as_millis());
        unchanged.map(|(volume, held)| (volume, held.tip)).collect()
    }

    /// The same for the same tips, in whatever order they came.
    pub fn hash(&self) -> Hash {
        let mut tips: Vec<_> = self.iter().collect();
        tips.sort_unstable();
        Hash::of("tallyguard tips", &tips)
    }
}
