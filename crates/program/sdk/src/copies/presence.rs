//! What an owner tells its group of itself: that it has claimed, that it lives, and that a spare is needed.

use super::links::{GroupLinks, StoreSet};
use tallyguard_copies::ToStore;
use tallyguard_protocol::planted::{Bug, Size};

/// Half a minute. A wrong guess costs only a spare copy.
const STAND_IN_TICKS: Size = Size { usual: 120, shrunk: 3 };

pub(super) struct OwnerPresence {
    pub epoch: u64,
    pub mesh_is_silent: bool,
    /// Each has been sent a record since its last receipt.
    owing: StoreSet,
    /// For how many ticks each store has been unlinked, or has owed a receipt.
    absences: [u8; 6],
}

impl OwnerPresence {
    pub fn new(epoch: u64) -> Self {
        Self { epoch, mesh_is_silent: false, owing: StoreSet::default(), absences: [0; 6] }
    }

    pub fn note_record(&mut self, links: &GroupLinks) {
        self.owing = links.linked_holders();
    }

    pub fn note_receipt(&mut self, store: u8) {
        self.owing.set(store, false);
        self.absences[usize::from(store)] = 0;
    }

    pub fn link_down(&mut self, store: u8) {
        self.owing.set(store, false);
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

    pub fn tick(&mut self, links: &mut GroupLinks) {
        self.beat(links);
        let well = links.linked().without(self.owing);
        for (store, ticks) in (0..).zip(&mut self.absences) {
            *ticks = if well.contains(store) { 0 } else { ticks.saturating_add(1) };
        }
        links.tell(self.needed_spares(links), &ToStore::Substitute);
    }

    /// A zone's spare stands in for its home. If the whole zone is gone, the other zones' spares do.
    fn needed_spares(&self, links: &GroupLinks) -> StoreSet {
        let is_gone =
            |&it: &u8| usize::from(self.absences[usize::from(it)]) >= STAND_IN_TICKS.get();
        let gone: StoreSet = links.all().iter().filter(is_gone).collect();
        if gone.is_empty() {
            return gone;
        }
        let in_zone = |zone| links.those(|member| member.zone == zone);
        let has_lost_a_zone = (0..3).any(|zone| in_zone(zone).without(gone).is_empty());
        let lacks_its_home = |zone| {
            links.those(|member| member.zone == zone && member.is_home).without(gone).is_empty()
        };
        links.those(|member| !member.is_holder && (has_lost_a_zone || lacks_its_home(member.zone)))
    }
}
