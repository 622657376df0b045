//! What a store must be told, so that it vouches for no head that a recovery has put back.

use super::StoreCore;
use tallyguard_protocol::ids::VolumeId;

impl StoreCore {
    /// Tells it the last write of each volume that it saw acked before it started. Call it before any input.
    pub fn remember_acks(&mut self, acks: impl IntoIterator<Item = (VolumeId, u64)>) {
        self.around.earlier_acks = acks.into_iter().collect();
    }

    /// The last write of a volume that it has heard to be acked since it started, from the mesh or the owner.
    pub fn last_ack(&self, volume: VolumeId) -> u64 {
        self.volumes.get(&volume).map_or(0, |it| it.last_ack())
    }

    /// Tells it whether its briefing is from before a recovery. Call it before any reading of the recovered cell,
    /// and after the briefing that ends this.
    pub fn set_export_is_old(&mut self, is_old: bool) {
        if std::mem::replace(&mut self.around.is_export_old, is_old) != is_old {
            self.volumes.values_mut().for_each(|it| it.tell_group_news(&mut self.around));
        }
    }

    /// The same for one volume, which may have been recovered in a cell that it has left. Call it before the reading.
    pub fn set_arrival_is_suspect(&mut self, volume: VolumeId, is_suspect: bool) {
        let suspects = &mut self.around.suspect_arrivals;
        let has_changed =
            if is_suspect { suspects.insert(volume) } else { suspects.remove(&volume) };
        if has_changed && let Some(replica) = self.volumes.get_mut(&volume) {
            replica.tell_group_news(&mut self.around);
        }
    }
}
