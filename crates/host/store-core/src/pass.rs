//! Goes through all of a store's volumes a few at a time, so that the store answers meanwhile.
//!
//! Nothing restarts a pass, or a trigger that kept coming would keep it from the last volumes. See
//! `journal/passes-over-volumes.md`.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::planted::Size;

/// The most volumes in one step.
pub(crate) const PASS_STEP: Size = Size { usual: 256, shrunk: 2 };

/// A paced cursor.
#[derive(Debug)]
pub(crate) struct VolumePass {
    /// The pause after a step, for each of its volumes.
    pace: Duration,
    /// Where the lap that is under way goes on.
    cursor: Option<Bound<VolumeId>>,
    wants_a_lap: bool,
    next_at: Duration,
}

#[derive(Debug)]
pub(crate) struct PassStep {
    pub volumes: Vec<VolumeId>,
    pub ends_the_lap: bool,
}

impl VolumePass {
    pub fn new(volumes_a_second: u32) -> Self {
        let pace = Duration::from_secs(1) / volumes_a_second;
        Self { pace, cursor: None, wants_a_lap: false, next_at: Duration::ZERO }
    }

    /// Has every volume visited after this call. A lap that is under way ends first.
    pub fn want(&mut self) {
        self.wants_a_lap = true;
    }

    /// When its next step is due, unless it has no more to do.
    pub fn wake_at(&self) -> Option<Duration> {
        (self.wants_a_lap || self.cursor.is_some()).then_some(self.next_at)
    }

    /// The volumes to visit now, if a step is due.
    pub fn step<V>(&mut self, volumes: &BTreeMap<VolumeId, V>, now: Duration) -> Option<PassStep> {
        self.wake_at().filter(|at| *at <= now)?;
        self.wants_a_lap &= self.cursor.is_some();
        let start = self.cursor.unwrap_or(Bound::Unbounded);
        let mut rest = volumes.range((start, Bound::Unbounded)).map(|it| *it.0);
        let volumes = Vec::from_iter(rest.by_ref().take(PASS_STEP.get()));
        self.cursor = rest.next().and(volumes.last()).map(|last| Bound::Excluded(*last));
        self.next_at = now + self.pace * volumes.len() as u32;
        Some(PassStep { volumes, ends_the_lap: self.cursor.is_none() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trigger_at_every_step_keeps_no_volume_waiting_and_the_last_is_followed_by_a_whole_lap() {
        let ids = Vec::from_iter((0..1000u128).map(|it| VolumeId(it.to_be_bytes())));
        let (volumes, mut pass) = (ids.iter().map(|it| (*it, ())).collect(), VolumePass::new(1000));
        let (mut now, mut visited) = (Duration::ZERO, Vec::new());
        pass.want();
        while let Some(at) = pass.wake_at() {
            assert_eq!(at, Duration::from_millis(visited.len() as u64));
            assert!(at == now || pass.step(&volumes, now).is_none());
            now = at;
            visited.extend(pass.step(&volumes, now).unwrap().volumes);
            if visited.len() < ids.len() {
                pass.want();
            }
        }
        assert_eq!(visited, ids.repeat(2));
    }
}
