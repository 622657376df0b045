//! Stores tell each other the signed manifests, so an empty one learns its volumes, and a spare learns that it
//! is needed, whether or not the program runs.

mod spares;

use super::passes::{IN_MEMORY, VolumeErrand};
use crate::manifests::manifests_in;
use crate::pass::{PASS_STEP, VolumePass};
use crate::replica::Replica;
use crate::{LinkNumber, StoreCore};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::{FromStore, LinkRefusal, ToStore};
use tallyguard_layout::GroupId;
use tallyguard_protocol::ids::{PublicKey, VolumeId};
use tallyguard_protocol::planted::Size;

/// The most introductions for one answer, which is more than this store offers at once.
const MAX_INTRODUCTIONS: usize = 2 * PASS_STEP.usual;
/// The most volumes that are on trial on one peer's word. It offers the rest again.
const MAX_TRIALS: Size = Size { usual: 1024, shrunk: 2 };

#[derive(Debug, Default)]
pub(super) struct Gossip {
    offers_at: Duration,
    spares_at: Duration,
    peers: BTreeMap<PublicKey, PeerGossip>,
    /// The volumes that each peer has put on trial. Some of those trials may have ended.
    trials: BTreeMap<PublicKey, BTreeSet<VolumeId>>,
}

/// What one link has yet to be told.
#[derive(Debug)]
struct PeerGossip {
    offers: VolumePass,
    calls: VolumePass,
    /// The volumes for which it has been called as a spare, until the next offers.
    called: BTreeSet<VolumeId>,
    /// Each step ends with an offer, and the next waits for its answer. So a slow link or peer sets the pace.
    owes_an_answer: bool,
}

impl PeerGossip {
    fn wake_at(&self) -> Option<Duration> {
        let times = [self.offers.wake_at(), self.calls.wake_at()];
        times.into_iter().flatten().min().filter(|_| !self.owes_an_answer)
    }
}

impl Gossip {
    pub fn wake_at(&self) -> Duration {
        let steps = self.peers.values().filter_map(PeerGossip::wake_at);
        steps.fold(self.offers_at.min(self.spares_at), Duration::min)
    }
}

impl StoreCore {
    pub(super) fn gossip_if_due(&mut self) {
        let (now, periods) = (self.around.now, self.around.settings.periods);
        if self.gossip.offers_at <= now {
            self.gossip.offers_at = now + periods.look;
            self.errands.want(VolumeErrand::KeepPeers);
            self.gossip.peers.retain(|it, _| self.around.peers.has(*it));
            for peer in self.gossip.peers.values_mut() {
                peer.offers.want();
                peer.called.clear();
            }
        }
        if self.gossip.spares_at <= now {
            self.gossip.spares_at = now + periods.stand_in / 8;
            self.review_spares();
        }
        let due = self.gossip.peers.iter().filter(|it| it.1.wake_at().is_some_and(|at| at <= now));
        for machine in Vec::from_iter(due.map(|it| *it.0)) {
            self.gossip_with(machine);
        }
    }

    /// For a link that has just come up. Its passes go on from where its last link ended.
    pub(super) fn offer_to(&mut self, machine: PublicKey) {
        let peer = self.gossip.peers.entry(machine).or_insert_with(|| PeerGossip {
            offers: VolumePass::new(IN_MEMORY),
            calls: VolumePass::new(IN_MEMORY),
            called: BTreeSet::new(),
            owes_an_answer: false,
        });
        peer.offers.want();
        peer.called.clear();
        peer.owes_an_answer = false;
    }

    /// Takes the steps that are due. A link that is down owes its answer until it comes up.
    fn gossip_with(&mut self, machine: PublicKey) {
        let Some(mut peer) = self.gossip.peers.remove(&machine) else { return };
        peer.owes_an_answer = !self.around.peers.is_up(machine);
        if !peer.owes_an_answer {
            // Two stores could otherwise keep an invented volume on trial for ever.
            let (volumes, now) = (&self.volumes, self.around.now);
            let step = |pass: &mut VolumePass| {
                let ids = pass.step(volumes, now).into_iter().flat_map(|it| it.volumes);
                ids.map(|id| (id, &volumes[&id])).filter(|it| !it.1.is_on_trial())
            };
            let is_needed = |volume: &Replica| {
                volume.is_holder() && self.needed_spares(volume).any(|spare| spare == machine)
            };
            let calls =
                step(&mut peer.calls).filter(|it| is_needed(it.1) && peer.called.insert(it.0));
            let mut messages = Vec::from_iter(calls.map(|(_, volume)| ToStore::Introduce {
                warrant: volume.manifests.label(),
                is_needed: true,
            }));
            let shared = step(&mut peer.offers).filter(|it| it.1.manifests.lists(machine));
            let offer =
                Vec::from_iter(shared.map(|(id, it)| (id, it.manifests.latest().group_id())));
            peer.owes_an_answer = !(messages.is_empty() && offer.is_empty());
            messages.extend(peer.owes_an_answer.then_some(ToStore::Offer(offer)));
            messages.into_iter().for_each(|message| self.around.tell_peer(machine, message));
        }
        self.gossip.peers.insert(machine, peer);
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
        let known = volumes.iter().filter_map(|id| self.volumes.get(id));
        for volume in known.filter(|it| it.manifests.lists(machine)).take(MAX_INTRODUCTIONS) {
            let warrant = volume.manifests.label();
            self.around.tell_peer(machine, ToStore::Introduce { warrant, is_needed: false });
        }
        self.gossip.peers.entry(machine).and_modify(|peer| peer.owes_an_answer = false);
    }

    /// Notes one more trial on a peer's word, unless it has too many.
    fn may_sponsor(&mut self, sponsor: PublicKey, volume: VolumeId) -> bool {
        let trials = self.gossip.trials.entry(sponsor).or_default();
        if trials.len() >= MAX_TRIALS.get() {
            trials.retain(|id| self.volumes.get(id).is_some_and(|it| it.is_on_trial_for(sponsor)));
        }
        let has_room = trials.len() < MAX_TRIALS.get();
        trials.extend(has_room.then_some(volume));
        has_room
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
            if needs_a_trial && !(would_fetch && self.may_sponsor(from, manifest.id())) {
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
}
