//! What the store has all of its volumes do, each with a [`VolumePass`] of its own.

use crate::StoreCore;
use crate::pass::VolumePass;
use crate::replica::Replica;
use crate::surroundings::Surroundings;
use std::collections::BTreeMap;
use std::time::Duration;

/// How many volumes a pass visits in a second, if that takes only the store's thread.
pub(super) const IN_MEMORY: u32 = 20_000;
/// The same, if each visit uses the disk or the mesh.
const WITH_IO: u32 = 2_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum VolumeErrand {
    /// The volumes that were found on the disk begin to act.
    Start,
    PeersChanged,
    /// One volume has lost files, so others may have too.
    Look,
    /// Some volumes may have been retired.
    FindRoom,
    Revocations,
    /// Each volume names its peers, and the store then hangs up on all others.
    KeepPeers,
}

impl VolumeErrand {
    fn volumes_a_second(self) -> u32 {
        match self {
            Self::Look | Self::FindRoom => WITH_IO,
            Self::Start | Self::PeersChanged | Self::Revocations | Self::KeepPeers => IN_MEMORY,
        }
    }

    fn visit(self, volume: &mut Replica, around: &mut Surroundings) {
        match self {
            Self::Start => {}
            Self::PeersChanged => volume.peers_changed(),
            Self::Look => volume.look_soon(),
            Self::FindRoom => volume.read_head_if_it_takes_room(),
            Self::Revocations => volume.refuse_revoked_launches(around),
            Self::KeepPeers => {
                let own = around.settings.machine;
                let peers = volume.manifests.machines().into_iter().filter(|it| *it != own);
                peers.for_each(|peer| around.peers.add(peer, around.now));
            }
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Errands(BTreeMap<VolumeErrand, VolumePass>);

impl Errands {
    pub fn want(&mut self, errand: VolumeErrand) {
        self.0.entry(errand).or_insert_with(|| VolumePass::new(errand.volumes_a_second())).want();
    }

    pub fn is_under_way(&self, errand: VolumeErrand) -> bool {
        self.0.get(&errand).is_some_and(|pass| pass.wake_at().is_some())
    }

    pub fn wake_at(&self) -> Option<Duration> {
        self.0.values().filter_map(VolumePass::wake_at).min()
    }
}

impl StoreCore {
    /// Takes a step of one errand, and says whether any was due.
    pub(super) fn run_an_errand(&mut self) -> bool {
        let (volumes, now) = (&self.volumes, self.around.now);
        let mut passes = self.errands.0.iter_mut();
        let due = passes.find_map(|(errand, pass)| Some((*errand, pass.step(volumes, now)?)));
        let Some((errand, step)) = due else { return false };
        for id in step.volumes {
            self.with(id, |volume, around| errand.visit(volume, around));
        }
        if errand == VolumeErrand::KeepPeers && step.ends_the_lap {
            self.around.peers.drop_the_unwanted(&mut self.around.outputs);
        }
        true
    }
}
