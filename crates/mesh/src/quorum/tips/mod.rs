//! The highest advance that this member has accepted for each volume, until the log covers it.

mod encoding;

use crate::state::{Ballot, Guards, StateMachine, Tip};
use crate::volume_map::VolumeMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_protocol::ids::{Hash, VolumeId};
use tallyguard_protocol::record::{Record, generation_of};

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

/// The guards of one ballot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GuardsOf {
    pub volume: VolumeId,
    pub ballot: Ballot,
    pub guards: Guards,
}

/// A clone is a snapshot, and is cheap.
#[derive(Debug, Clone, Default)]
pub(crate) struct Tips {
    held: VolumeMap<Held>,
    /// For the tips that came before their claim. There are few, and mostly none.
    guards: Arc<BTreeMap<VolumeId, GuardsOf>>,
}

impl Tips {
    pub fn get(&self, volume: VolumeId) -> Option<Tip> {
        self.held.get(volume).map(|held| held.tip)
    }

    /// Keeps whichever is higher: `tip`, or the one that is held.
    #[inline]
    pub fn raise(&mut self, volume: VolumeId, tip: Tip, now: Duration) {
        let raised = Held { tip, raised_ms: now.as_millis() as u32 };
        self.held.insert_if(volume, raised, |held| tip > held.tip);
    }

    pub fn guards(&self, volume: VolumeId) -> Option<Guards> {
        self.guards.get(&volume).map(|it| it.guards)
    }

    pub fn has_guards(&self) -> bool {
        !self.guards.is_empty()
    }

    /// False if it has those of this ballot, or of a later one.
    pub fn keep_guards(&mut self, new: GuardsOf) -> bool {
        let is_new = self.guards.get(&new.volume).is_none_or(|held| new.ballot > held.ballot);
        if is_new {
            Arc::make_mut(&mut self.guards).insert(new.volume, new);
        }
        is_new
    }

    /// Keeps the higher of its own and of `other`'s, for each volume.
    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|(volume, tip)| self.raise(volume, tip, Duration::ZERO));
        other.guards.values().for_each(|&guards| _ = self.keep_guards(guards));
    }

    /// The highest generation that a tip counts in. An import may have raised it.
    pub fn generation(&self) -> u16 {
        self.iter().map(|(_, tip)| generation_of(tip.counter)).max().unwrap_or(0)
    }

    /// See [`VolumeMap::prefetch`].
    pub fn prefetch(&self, volumes: impl Iterator<Item = VolumeId>) {
        self.held.prefetch(volumes);
    }

    /// Copies all that it shares with its clones.
    pub fn unshare(&mut self) {
        (0..self.parts()).for_each(|part| self.unshare_part(part));
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn weight_of(count: usize) -> usize {
        count * TIP_WEIGHT
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, Tip)> {
        self.held.iter().map(|(volume, held)| (volume, held.tip))
    }

    /// The tips are read in this many parts, each of which is quick to go through.
    pub fn parts(&self) -> usize {
        self.held.shard_count()
    }

    /// Gives this snapshot a copy of its own of one part.
    pub fn unshare_part(&mut self, part: usize) {
        self.held.unshare_shard(part);
    }

    /// The tips in one part that could still raise a record.
    pub fn unfolded(
        &self,
        part: usize,
        state_machine: &StateMachine,
    ) -> impl Iterator<Item = (VolumeId, Tip)> {
        state_machine.state().rows.prefetch(self.held.shard(part).map(|(volume, _)| volume));
        let tips = self.held.shard(part).map(|(volume, held)| (volume, held.tip));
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
        state_machine.state().rows.prefetch(self.held.shard(part).map(|(volume, _)| volume));
        for (volume, _) in self.held.shard(part) {
            if self
                .guards
                .get(&volume)
                .is_some_and(|it| !state_machine.is_future(volume, it.ballot))
            {
                Arc::make_mut(&mut self.guards).remove(&volume);
            }
        }
        self.held.remove_from_shard(part, |volume, held| state_machine.is_past(volume, held.tip));
        let age = |held: &Held| (now.as_millis() as u32).wrapping_sub(held.raised_ms);
        let unchanged =
            self.held.shard(part).filter(|(_, held)| u128::from(age(held)) >= idle.as_millis());
        unchanged.map(|(volume, held)| (volume, held.tip)).collect()
    }

    /// The same for the same tips, in whatever order they came.
    pub fn hash(&self) -> Hash {
        let mut tips: Vec<_> = self.iter().collect();
        tips.sort_unstable();
        match self.has_guards() {
            false => Hash::of("tallyguard tips", &tips),
            true => Hash::of("tallyguard tips and guards", &(tips, &self.guards)),
        }
    }
}
