//! The highest advance that this member has accepted for each volume, until the log covers it.

mod encoding;
mod lane;

pub use lane::TipsWorker;

use crate::state::{Ballot, Guards, StateMachine, Tip};
use crate::volume_map::VolumeMap;
use lane::TipsLane;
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

impl Held {
    #[inline]
    fn raise(table: &mut VolumeMap<Self>, volume: VolumeId, tip: Tip, now: Duration) {
        let raised = Self { tip, raised_ms: now.as_millis() as u32 };
        table.insert_in_place_if(volume, raised, |held| tip > held.tip);
    }

    fn raise_each(table: &mut VolumeMap<Self>, advances: &[(VolumeId, Tip)], now: Duration) {
        table.prefetch(advances.iter().map(|&(volume, _)| volume));
        advances.iter().for_each(|&(volume, tip)| Self::raise(table, volume, tip, now));
    }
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
    held: TipsLane,
    /// For the tips that came before their claim. There are few, and mostly none.
    guards: Arc<BTreeMap<VolumeId, GuardsOf>>,
}

impl Tips {
    pub fn get(&self, volume: VolumeId) -> Option<Tip> {
        self.held.table().get(volume).map(|held| held.tip)
    }

    /// Keeps whichever is higher: `tip`, or the one that is held.
    pub fn raise(&mut self, volume: VolumeId, tip: Tip, now: Duration) {
        Held::raise(&mut self.held.table(), volume, tip, now);
    }

    /// As [`Self::raise`] for each, but the work is left for a [`TipsWorker`] or the next reader.
    pub fn raise_all(&mut self, advances: Arc<Vec<(VolumeId, Tip)>>, now: Duration) {
        self.held.push(advances, now);
    }

    /// As [`Self::raise`] for each, at the start of a launch.
    pub fn replay(&mut self, advances: &[(VolumeId, Tip)]) {
        Held::raise_each(&mut self.held.table(), advances, Duration::ZERO);
    }

    pub fn worker(&self) -> TipsWorker {
        self.held.worker()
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

    pub fn len(&self) -> usize {
        self.held.table().len()
    }

    /// About [`Self::len`], for a thread that must not wait.
    pub fn recent_len(&self) -> usize {
        self.held.recent_len()
    }

    /// How many advances it has accepted in rounds. A snapshot counts from zero.
    pub fn accepted(&self) -> usize {
        self.held.ever_queued()
    }

    /// Whether a reader would have to wait for the [`TipsWorker`].
    pub fn is_busy(&self) -> bool {
        self.held.is_busy()
    }

    pub fn weight_of(count: usize) -> usize {
        count * TIP_WEIGHT
    }

    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, Tip)> {
        (0..self.parts()).flat_map(|part| self.part(part))
    }

    fn part(&self, part: usize) -> Vec<(VolumeId, Tip)> {
        self.held.table().shard(part).map(|(volume, held)| (volume, held.tip)).collect()
    }

    /// The tips are read in this many parts, each of which is quick to go through.
    pub fn parts(&self) -> usize {
        self.held.table().shard_count()
    }

    /// The tips in one part that could still raise a record.
    pub fn unfolded(
        &self,
        part: usize,
        state_machine: &StateMachine,
    ) -> impl Iterator<Item = (VolumeId, Tip)> {
        let tips = self.part(part);
        state_machine.state().rows.prefetch(tips.iter().map(|&(volume, _)| volume));
        tips.into_iter().filter(|&(volume, tip)| !state_machine.is_past(volume, tip))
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
        let mut table = self.held.table();
        state_machine.state().rows.prefetch(table.shard(part).map(|(volume, _)| volume));
        for (volume, _) in table.shard(part) {
            if self
                .guards
                .get(&volume)
                .is_some_and(|it| !state_machine.is_future(volume, it.ballot))
            {
                Arc::make_mut(&mut self.guards).remove(&volume);
            }
        }
        table.remove_from_shard(part, |volume, held| state_machine.is_past(volume, held.tip));
        let age = |held: &Held| (now.as_millis() as u32).wrapping_sub(held.raised_ms);
        let unchanged =
            table.shard(part).filter(|(_, held)| u128::from(age(held)) >= idle.as_millis());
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
