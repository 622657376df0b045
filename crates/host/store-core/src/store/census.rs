//! Counts a store's volumes by their state.

use crate::pass::VolumePass;
use crate::replica::Replica;
use crate::{StoreCensus, StoreCore};
use std::time::Duration;
use tallyguard_copies::Shortfall;
use tallyguard_protocol::ids::PublicKey;

/// With thousands of volumes one census follows another without a break, so this bounds their cost.
const VOLUMES_A_SECOND: u32 = 5_000;

/// A census that is taken in steps.
#[derive(Debug)]
pub(super) struct PacedCensus {
    pub pass: VolumePass,
    so_far: StoreCensus,
    last: StoreCensus,
}

impl Default for PacedCensus {
    fn default() -> Self {
        let (so_far, last) = Default::default();
        Self { pass: VolumePass::new(VOLUMES_A_SECOND), so_far, last }
    }
}

impl StoreCore {
    /// Begins a census, and gives the last that has ended. With a few hundred volumes, that is the new one.
    pub fn paced_census(&mut self, now: Duration) -> StoreCensus {
        self.around.now = now;
        self.census.pass.want();
        self.go_on_counting();
        let mut last = self.census.last;
        let counted =
            last.whole + last.unfit + last.mending + last.lacking + last.frozen + last.spare;
        // Nothing says that the volumes which have come since are whole.
        last.mending += (self.volumes.len() as u64).saturating_sub(counted);
        self.with_the_stores_own(last)
    }

    /// Counts all volumes at this moment, however long that takes.
    pub fn census(&self) -> StoreCensus {
        let mut census = StoreCensus::default();
        self.volumes.values().for_each(|volume| self.tally(volume, &mut census));
        self.with_the_stores_own(census)
    }

    pub(super) fn go_on_counting(&mut self) {
        let Some(step) = self.census.pass.step(&self.volumes, self.around.now) else { return };
        let mut census = std::mem::take(&mut self.census.so_far);
        step.volumes.iter().for_each(|id| self.tally(&self.volumes[id], &mut census));
        *if step.ends_the_lap { &mut self.census.last } else { &mut self.census.so_far } = census;
    }

    fn with_the_stores_own(&self, volumes: StoreCensus) -> StoreCensus {
        let peers = &self.around.peers;
        let peers_up = peers.machines().filter(|it| peers.is_up(*it)).count() as u64;
        StoreCensus {
            fault: self.around.fitness.fault(false, self.around.now),
            has_read_labels: self.has_read_labels,
            reserved: self.around.reserved,
            capacity: self.around.settings.capacity,
            peers_up,
            peers_down: peers.machines().count() as u64 - peers_up,
            ..volumes
        }
    }

    fn tally(&self, volume: &Replica, census: &mut StoreCensus) {
        let (peers, machine) = (&self.around.peers, self.around.settings.machine);
        let status = volume.status(&self.around);
        *match status.lacks {
            None => &mut census.whole,
            Some(Shortfall::Mending) => &mut census.mending,
            Some(Shortfall::Frozen) => &mut census.frozen,
            Some(Shortfall::Spare) => &mut census.spare,
            Some(_) if volume.lacks_its_head(self.around.now).is_none() => &mut census.unfit,
            Some(_) => &mut census.lacking,
        } += 1;
        let is_live =
            |it: &PublicKey| (*it == machine || peers.is_up(*it)) && !self.around.is_revoked(*it);
        let zones = &volume.manifests.latest().group().zones;
        let is_short =
            status.lacks.is_some() || !zones.iter().all(|it| it.machines.iter().any(is_live));
        census.short_of_copies += u64::from(volume.is_holder() && is_short);
        census.bytes += status.bytes;
    }
}
