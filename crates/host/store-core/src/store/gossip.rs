//! Stores tell each other the signed manifests, so an empty one learns its volumes, and a spare learns that it
//! is needed, whether or not the program runs.

use crate::manifests::manifests_in;
use crate::replica::Replica;
use crate::{LinkNumber, StoreCensus, StoreCore};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::{FromStore, LinkRefusal, MAX_VOLUMES_LISTED, Shortfall, ToStore};
use tallyguard_layout::GroupId;
use tallyguard_protocol::ids::{PublicKey, VolumeId};
use tallyguard_protocol::planted::Size;

/// The most introductions for one answer. The next offer follows them, so a link's backlog stays small.
const MAX_INTRODUCTIONS: usize = 512;
/// The most volumes that are on trial on one peer's word. It offers the rest again.
const MAX_TRIALS: Size = Size { usual: 1024, shrunk: 2 };

#[derive(Debug, Default)]
pub(super) struct GossipTimes {
    offers_at: Duration,
    spares_at: Duration,
    /// The spares that have been called, until the next offers or until their link ends.
    called: BTreeMap<PublicKey, BTreeSet<VolumeId>>,
}

impl GossipTimes {
    pub fn wake_at(&self) -> Duration {
        self.offers_at.min(self.spares_at)
    }
}

impl StoreCore {
    pub(super) fn gossip_if_due(&mut self) {
        let (now, periods) = (self.around.now, self.around.settings.periods);
        if self.gossip.offers_at <= now {
            self.gossip.offers_at = now + periods.look;
            let wanted =
                BTreeSet::from_iter(self.volumes.values().flat_map(|it| it.manifests.machines()));
            self.around.peers.retain(|it| wanted.contains(it), &mut self.around.outputs);
            self.gossip.called.clear();
            for machine in wanted {
                if self.around.peers.is_up(machine) {
                    self.offer_to(machine);
                }
            }
        }
        if self.gossip.spares_at <= now {
            self.gossip.spares_at = now + periods.stand_in / 8;
            self.call_spares();
        }
    }

    pub(super) fn offer_to(&mut self, machine: PublicKey) {
        self.gossip.called.remove(&machine);
        // Two stores could otherwise keep an invented volume on trial for ever.
        let shared =
            self.volumes.iter().filter(|it| it.1.manifests.lists(machine) && !it.1.is_on_trial());
        let shared = Vec::from_iter(shared.map(|(id, it)| (*id, it.manifests.latest().group_id())));
        for volumes in shared.chunks(MAX_VOLUMES_LISTED) {
            self.around.tell_peer(machine, ToStore::Offer(volumes.to_vec()));
        }
    }

    pub(super) fn answer_offer(
        &mut self,
        link: LinkNumber,
        from: PublicKey,
        volumes: Vec<(VolumeId, GroupId)>,
    ) {
        // No offer would ever tell a store that it has been dropped from a group.
        let known = volumes
            .iter()
            .filter_map(|(id, group)| Some((&self.volumes.get(id)?.manifests, group)));
        let may_be_earlier =
            |offered: GroupId, own: GroupId| offered.number < own.number || offered < own;
        let moved = known.filter(|(it, group)| {
            !it.lists(from) && may_be_earlier(**group, it.latest().group_id())
        });
        for (manifests, _) in moved.take(MAX_INTRODUCTIONS) {
            self.around.send(link, FromStore::Superseded(manifests.label()));
        }
        let is_new = |(id, group): &(VolumeId, GroupId)| {
            self.volumes.get(id).is_none_or(|it| it.manifests.lacks(*group))
        };
        let unknown = volumes.into_iter().filter(is_new).map(|it| it.0).collect();
        self.around.send(link, FromStore::Unknown(unknown));
    }

    pub(super) fn introduce(&mut self, machine: PublicKey, volumes: Vec<VolumeId>) {
        let shared = volumes.iter().filter_map(|id| Some((*id, self.volumes.get(id)?)));
        let mut shared = shared.filter(|it| it.1.manifests.lists(machine));
        for (_, volume) in shared.by_ref().take(MAX_INTRODUCTIONS) {
            let warrant = volume.manifests.label();
            self.around.tell_peer(machine, ToStore::Introduce { warrant, is_needed: false });
        }
        let rest = Vec::from_iter(shared.map(|(id, it)| (id, it.manifests.latest().group_id())));
        if !rest.is_empty() {
            self.around.tell_peer(machine, ToStore::Offer(rest));
        }
    }

    /// A manifest is signed, so unless its key may be retired, it matters little who passes it on. But only a
    /// member may call a spare.
    pub(super) fn take_introduction(&mut self, from: PublicKey, label: &[u8], is_needed: bool) {
        if self.around.is_revoked(from) {
            return;
        }
        let mut manifests = manifests_in(label, &self.around.settings.authority);
        // An earlier group that lacks this machine still says whom to fetch from.
        manifests.sort_by_key(|it| it.group().zone_of(self.around.settings.machine).is_none());
        manifests.retain(|it| self.is_plausible(it));
        for manifest in manifests.into_iter().map(Arc::new) {
            let needs_a_trial = self.needs_a_trial(&manifest);
            // A spare fetches nothing until it is needed, so its trial could not end.
            let would_fetch = is_needed || manifest.homes().contains(&self.around.settings.machine);
            let trials = || self.volumes.values().filter(|it| it.is_on_trial_for(from)).count();
            if needs_a_trial && !(would_fetch && trials() < MAX_TRIALS.get()) {
                continue;
            }
            let mut outcome = self.admit(&manifest);
            self.with(manifest.id(), |volume, around| {
                if needs_a_trial {
                    volume.put_on_trial(from, around);
                }
                if is_needed && outcome.is_ok() && volume.manifests.lists(from) {
                    outcome = volume.stand_in(around);
                }
            });
            self.around.totals.refusals_for_room += u64::from(outcome == Err(LinkRefusal::NoRoom));
        }
    }

    fn is_silent(&self, machine: PublicKey) -> bool {
        let silence = self.around.peers.silence(machine, self.around.now);
        silence >= self.around.settings.periods.stand_in || self.around.is_revoked(machine)
    }

    /// The spare of each silent home. If a whole zone is silent, those of the other zones.
    fn needed_spares(&self, volume: &Replica) -> impl Iterator<Item = PublicKey> {
        let manifest = volume.manifests.latest();
        let (lost, spares) = (manifest.homes().map(|it| self.is_silent(it)), manifest.spares());
        let is_zone_lost =
            (0..lost.len()).any(|it| lost[it] && spares[it].is_none_or(|it| self.is_silent(it)));
        spares
            .into_iter()
            .zip(lost)
            .filter_map(move |(spare, lost)| spare.filter(|_| lost || is_zone_lost))
    }

    fn call_spares(&mut self) {
        if !self.around.peers.machines().any(|it| self.is_silent(it)) {
            return;
        }
        let holders = self.volumes.iter().filter(|it| it.1.is_holder() && !it.1.is_on_trial());
        let calls =
            holders.flat_map(|(id, volume)| self.needed_spares(volume).map(|spare| (spare, *id)));
        let calls = Vec::from_iter(calls.filter(|it| self.around.peers.is_up(it.0)));
        let calls = calls
            .into_iter()
            .filter(|(spare, id)| self.gossip.called.entry(*spare).or_default().insert(*id));
        for (spare, id) in calls.take(MAX_INTRODUCTIONS) {
            let warrant = self.volumes[&id].manifests.label();
            self.around.tell_peer(spare, ToStore::Introduce { warrant, is_needed: true });
        }
    }

    /// Counts its volumes by their state.
    pub fn census(&self) -> StoreCensus {
        let (peers, machine) = (&self.around.peers, self.around.settings.machine);
        let peers_up = peers.machines().filter(|it| peers.is_up(*it)).count() as u64;
        let mut census = StoreCensus {
            fault: self.around.fitness.fault(false, self.around.now),
            reserved: self.around.reserved,
            capacity: self.around.settings.capacity,
            peers_up,
            peers_down: peers.machines().count() as u64 - peers_up,
            ..StoreCensus::default()
        };
        for volume in self.volumes.values() {
            let status = volume.status(&self.around);
            *match status.lacks {
                None => &mut census.whole,
                Some(Shortfall::Mending) => &mut census.mending,
                Some(Shortfall::Frozen) => &mut census.frozen,
                Some(Shortfall::Spare) => &mut census.spare,
                Some(_) if volume.lacks_its_head(self.around.now).is_none() => &mut census.unfit,
                Some(_) => &mut census.lacking,
            } += 1;
            let is_live = |it: &PublicKey| {
                (*it == machine || peers.is_up(*it)) && !self.around.is_revoked(*it)
            };
            let zones = &volume.manifests.latest().group().zones;
            let is_short =
                status.lacks.is_some() || !zones.iter().all(|it| it.machines.iter().any(is_live));
            census.short_of_copies += u64::from(volume.is_holder() && is_short);
            census.bytes += status.bytes;
        }
        census
    }
}
