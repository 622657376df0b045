//! Which spares a holder calls, whether or not the program runs. An owner calls them sooner, by a rule of its own.

use crate::interface::JobPurpose;
use crate::replica::Replica;
use crate::{ShelfOp, StoreCore};
use tallyguard_protocol::ids::PublicKey;

impl StoreCore {
    /// A store whose disk is dead still answers its peers, so only it can know that it keeps nothing.
    fn is_lost(&self, machine: PublicKey) -> bool {
        let around = &self.around;
        let lost_for = match machine == around.settings.machine {
            true => around.fitness.disk_has_failed_for(around.now),
            false => around.peers.silence(machine, around.now),
        };
        lost_for >= around.settings.periods.stand_in || around.is_revoked(machine)
    }

    /// The spare of each lost home. If a whole zone is lost, those of the other zones.
    pub(super) fn needed_spares(&self, volume: &Replica) -> impl Iterator<Item = PublicKey> {
        let manifest = volume.manifests.latest();
        let (lost, spares) = (manifest.homes().map(|it| self.is_lost(it)), manifest.spares());
        let is_zone_lost =
            (0..lost.len()).any(|it| lost[it] && spares[it].is_none_or(|it| self.is_lost(it)));
        spares
            .into_iter()
            .zip(lost)
            .filter_map(move |(spare, lost)| spare.filter(|_| lost || is_zone_lost))
    }

    /// Tries a doubtful disk again, and has every volume call the spares that it needs.
    pub(super) fn review_spares(&mut self) {
        let around = &mut self.around;
        if around.fitness.doubts_the_disk(around.totals.disk_failures, around.now) {
            around.use_disk(JobPurpose::Probe, ShelfOp::Probe);
        }
        let mut machines = self.around.peers.machines().chain([self.around.settings.machine]);
        if machines.any(|it| self.is_lost(it)) {
            self.gossip.peers.values_mut().for_each(|peer| peer.calls.want());
        }
    }
}
