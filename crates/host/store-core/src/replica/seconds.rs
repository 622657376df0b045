//! Makes a revoked store's receipts worth nothing.
//!
//! A program takes the receipts of any two zones, and cannot know that one is a thief's. So while its group has a revoked
//! machine in another zone, a store gives a receipt only once a third zone, or another host of that one, has *seconded*
//! it by saying that it has the same state. Any ack then rests on two zones' stores that are not revoked.

use super::{Replica, ReplicaStage};
use crate::LinkNumber;
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use std::time::Duration;
use tallyguard_copies::{Cover, FromStore, SECONDING, Shortfall, ToStore};
use tallyguard_layout::Listed;
use tallyguard_protocol::ids::{Digest, PublicKey};
use tallyguard_protocol::planted::Bug;

/// How long a peer waits for the state to reach it, after which the store asks again.
const PATIENCE: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct Seconds {
    sought: Vec<SoughtSecond>,
    owed: Vec<OwedSecond>,
}

#[derive(Debug)]
struct SoughtSecond {
    digest: Digest,
    id: u64,
    ask_at: Duration,
    /// The peers that have given it.
    givers: Vec<PublicKey>,
    /// Some receipt has waited for it since the last sweep.
    is_wanted: bool,
}

#[derive(Debug, Clone, Copy)]
struct OwedSecond {
    link: LinkNumber,
    id: u64,
    digest: Digest,
    deadline: Duration,
}

impl Replica {
    /// Whether this link may have a receipt for a state that is whole here. If not, it asks its peers.
    pub(super) fn is_seconded(
        &mut self,
        link: LinkNumber,
        digest: Digest,
        around: &mut Surroundings,
        wake: &mut NextWake,
    ) -> bool {
        if around.revoked.is_empty() || Bug::RevokedStoreCounts.is_planted() {
            return true;
        }
        let Some(caller) = self.launches.get(&link) else { return false };
        let (own, group) = (around.settings.machine, caller.manifest.group());
        let others = group.machines().filter(|it| Some(it.0) != group.zone_of(own)).map(|it| it.1);
        let (revoked, peers) = others.partition::<Vec<_>, _>(|it| around.is_revoked(*it));
        if around.is_revoked(own) || revoked.is_empty() {
            return !around.is_revoked(own);
        }
        let sought = &mut self.seconds.sought;
        let at = sought.iter().position(|it| it.digest == digest).unwrap_or_else(|| {
            let (id, ask_at, givers) = (SECONDING | around.number(), around.now, Vec::new());
            sought.push(SoughtSecond { digest, id, ask_at, givers, is_wanted: true });
            sought.len() - 1
        });
        let second = &mut sought[at];
        second.is_wanted = true;
        if second.givers.iter().any(|it| peers.contains(it)) {
            return true;
        }
        if wake.is_due(second.ask_at) {
            second.ask_at = around.now + PATIENCE;
            wake.is_due(second.ask_at);
            let question = ToStore::AskCover { id: second.id, volume: self.id, head: digest };
            // A store of 0.7 gives no cover until a head has named a group, but it does locate a synced log.
            let may_locate = self.manifests.settled.is_none() && digest != Digest::EMPTY;
            for peer in peers {
                if around.peers.is_up(peer) {
                    around.tell_peer(peer, question.clone());
                    if may_locate {
                        around.tell_peer(peer, ToStore::Locate { volume: self.id, head: digest });
                    }
                }
            }
        }
        false
    }

    pub fn seconded(&mut self, peer: PublicKey, id: u64) {
        let sought = self.seconds.sought.iter_mut();
        for second in sought.filter(|it| it.id == id && !it.givers.contains(&peer)) {
            second.givers.push(peer);
        }
    }

    /// A peer that has synced a state's log has seconded it, once it has shown the other files.
    pub fn seconded_by_log(
        &mut self,
        peer: PublicKey,
        digest: Digest,
        log: Listed,
        around: &mut Surroundings,
    ) {
        let sought = self.seconds.sought.iter().find(|it| it.digest == digest).map(|it| it.id);
        let needs = self.files.find(digest).filter(|it| it.log == Some(log));
        if let Some((id, needs)) = sought.zip(needs)
            && self.manifests.settled.is_none()
            && self.has_shown(peer, &needs.inventory.files, around)
        {
            self.seconded(peer, id);
        }
    }

    pub fn owe_a_second(&mut self, link: LinkNumber, id: u64, digest: Digest, now: Duration) {
        self.seconds.owed.push(OwedSecond { link, id, digest, deadline: now + PATIENCE });
    }

    /// Answers the peers, and forgets the seconds for which no receipt waits any more.
    pub(super) fn settle_seconds(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        if self.manifests.settled.is_some() || self.stage != ReplicaStage::Open {
            self.forget_shown_files(around);
        }
        self.seconds.sought.retain_mut(|it| std::mem::take(&mut it.is_wanted));
        for owed in std::mem::take(&mut self.seconds.owed) {
            let verdict = self.verdict_on(owed.digest);
            if !matches!(verdict, Ok(_) | Err(Shortfall::Spare)) && !wake.is_due(owed.deadline) {
                self.seconds.owed.push(owed);
                continue;
            }
            let (group, has_owner) =
                (self.manifests.latest().group_id(), self.owners_machine().is_some());
            let cover = verdict.ok().map(|_| Cover { group, has_owner });
            around.answer(owed.link, 0, FromStore::Covered { id: owed.id, volume: self.id, cover });
        }
    }
}
