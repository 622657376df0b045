//! A store that is no longer needed gives up its copy: a spare whose home is back, or a member of an old group.
//!
//! An advance may still be on its way that rests on this store's receipt. So the store first stops giving
//! receipts, and then needs a head that has passed all its records, and each home's word that it holds that.

use super::Replica;
use super::ReplicaStage;
use super::heads::FreshReading;
use crate::FileSlot;
use crate::reads::PEER_PATIENCE;
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use std::time::Duration;
use tallyguard_copies::{Cover, LinkRefusal, ToStore};
use tallyguard_layout::{FileKind, counter_of};
use tallyguard_protocol::ids::{Digest, PublicKey};
use tallyguard_protocol::planted::Bug;

#[derive(Debug)]
pub(super) struct Departure {
    stage: DepartureStage,
    /// When it next tries, or gives up this try.
    deadline: Duration,
}

#[derive(Debug)]
enum DepartureStage {
    Staying,
    /// A trial, so that a store that is still needed goes on taking appends.
    Probing(HomesPoll),
    Stopped(FreshReading),
    Confirming(HomesPoll),
}

#[derive(Debug)]
struct HomesPoll {
    id: u64,
    silent: Vec<PublicKey>,
}

impl Departure {
    /// It stays for at least one period.
    pub fn postponed(around: &Surroundings) -> Self {
        Self { stage: DepartureStage::Staying, deadline: around.now + around.settings.periods.look }
    }

    pub fn has_stopped(&self) -> bool {
        matches!(self.stage, DepartureStage::Stopped(_) | DepartureStage::Confirming(_))
    }
}

impl Replica {
    pub(super) fn leave_if_covered(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        let is_home = self.manifests.latest().homes().contains(&around.settings.machine);
        let Some(head) = self.heads.trusted().filter(|_| !is_home && self.reserved.is_some())
        else {
            if !matches!(self.departure.stage, DepartureStage::Staying) {
                self.departure = Departure::postponed(around);
            }
            return;
        };
        let is_due = wake.is_due(self.departure.deadline);
        let stage = match &self.departure.stage {
            DepartureStage::Staying if is_due => {
                DepartureStage::Probing(self.poll_homes(head.digest, around))
            }
            _ if is_due => DepartureStage::Staying,
            DepartureStage::Probing(poll) if poll.silent.is_empty() => {
                // The owner forgets a link's receipts when it ends.
                while let Some(&link) = self.launches.keys().next() {
                    self.unlink(link);
                    around.close(link);
                }
                DepartureStage::Stopped(self.heads.want(self.manifests.latest()))
            }
            DepartureStage::Stopped(it)
                if self.heads.has(*it) && self.is_passed_by(head.digest, head.epoch) =>
            {
                DepartureStage::Confirming(self.poll_homes(head.digest, around))
            }
            DepartureStage::Confirming(poll) if poll.silent.is_empty() && self.is_at_rest() => {
                self.leave(around);
                DepartureStage::Staying
            }
            _ => return,
        };
        self.departure = match stage {
            DepartureStage::Staying => Departure::postponed(around),
            stage => Departure { stage, deadline: around.now + PEER_PATIENCE },
        };
        wake.is_due(self.departure.deadline);
    }

    fn poll_homes(&self, head: Digest, around: &mut Surroundings) -> HomesPoll {
        let (id, volume, homes) = (around.number(), self.id, self.manifests.latest().homes());
        if self.manifests.trusts_the_homes(&around.planned_groups)
            && homes.iter().all(|it| around.peers.is_up(*it))
        {
            homes
                .iter()
                .for_each(|home| around.tell_peer(*home, ToStore::AskCover { id, volume, head }));
        }
        let count = if Bug::StoreLeavesWithoutTheHomes.is_planted() { 0 } else { homes.len() };
        HomesPoll { id, silent: homes[..count].to_vec() }
    }

    /// Whether no record here can yet become the head.
    fn is_passed_by(&self, head: Digest, epoch: u64) -> bool {
        let mut live =
            self.files.iter().filter(|it| it.0.kind == FileKind::Log && it.0.counter >= epoch);
        let is_passed =
            |write| write <= counter_of(head) || Bug::StoreLeavesPastTheHead.is_planted();
        live.all(|(_, kept)| {
            kept.unread.is_none() && kept.index.as_ref().is_none_or(|it| is_passed(it.last_write))
        })
    }

    pub fn covered(&mut self, home: PublicKey, id: u64, cover: Cover, around: &Surroundings) {
        // An owner that cannot reach a home would only call this spare again.
        let is_reached = cover.has_owner || !self.launches.values().any(|it| it.is_owner());
        if let DepartureStage::Probing(poll) | DepartureStage::Confirming(poll) =
            &mut self.departure.stage
            && poll.id == id
            && is_reached
            && self.manifests.trusts_the_homes(&around.planned_groups)
            && cover.group.hash == self.manifests.latest().group_id().hash
        {
            poll.silent.retain(|it| *it != home);
        }
    }

    fn is_at_rest(&self) -> bool {
        self.jobs == 0 && self.inflows.values().all(|it| it.is_empty())
    }

    fn leave(&mut self, around: &mut Surroundings) {
        let latest = self.manifests.latest().clone();
        self.is_label_old |= self.manifests.settle(Some(latest.group_id()));
        self.release(around);
        if latest.group().zone_of(around.settings.machine).is_none() {
            self.close(LinkRefusal::NotInGroup, around);
            return self.stage = ReplicaStage::Doomed;
        }
        let drafts = self.inflows.keys().map(|it| FileSlot::Arriving(*it));
        let slots = self.files.iter().map(|it| FileSlot::Named(it.0)).chain(drafts).collect();
        self.forget_files(around);
        self.remove(slots, around);
    }
}
