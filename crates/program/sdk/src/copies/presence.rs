//! What an owner tells its group of itself: that it has claimed, and that it lives.

use super::links::GroupLinks;
use super::stand_ins::StandIns;
use tallyguard_copies::ToStore;
use tallyguard_protocol::planted::Bug;

pub(super) struct OwnerPresence {
    pub epoch: u64,
    pub mesh_is_silent: bool,
    pub stand_ins: StandIns,
}

impl OwnerPresence {
    pub fn new(epoch: u64) -> Self {
        Self { epoch, mesh_is_silent: false, stand_ins: StandIns::new() }
    }

    /// An owner that cannot write sends no beat, or it would keep out a standby that can.
    pub fn is_fit(&self, links: &GroupLinks) -> bool {
        Self::reaches_stores(links)
            && (!self.mesh_is_silent || Bug::BeatsWithoutTheMesh.is_planted())
    }

    fn reaches_stores(links: &GroupLinks) -> bool {
        links.span_two_zones(links.linked_holders()) || Bug::BeatsWithoutTwoZones.is_planted()
    }

    pub fn beat(&self, links: &mut GroupLinks) {
        if Self::reaches_stores(links) {
            let beat = ToStore::Beat { acked: links.acked };
            links.tell(links.all(), if self.is_fit(links) { &beat } else { &ToStore::Waiting });
        }
    }
}
