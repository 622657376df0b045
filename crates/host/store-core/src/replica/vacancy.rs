//! Whether a volume's owner has fallen silent, and which standby hears of that first.
//!
//! An owner stops its beats when the mesh stops answering it. So silence counts only if it lasts from before
//! one of the store's own readings until well after it, and a cell's outage starts no takeover.
//! Nor does a slow cell: an owner that says that it is waiting has as long as the store's own reading shows it to need.

use super::Replica;
use super::heads::{FreshReading, HeadWatch};
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::{BEAT_INTERVAL, FromStore, Vacancy};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::planted::Bug;

const PATIENCE: Duration = BEAT_INTERVAL.saturating_mul(2);
/// A waiting owner gets the time of this many readings, since its request may have to go more than once.
const READINGS_FOR_THE_OWNER: u32 = 4;
/// A longer reading has met an outage, and says nothing of how quick the cell is now.
const LONGEST_READING: Duration = Duration::from_secs(5);
/// An owner may take this long to dial a store again, if that has refused it or been down.
const REDIAL: Duration = Duration::from_secs(2);
/// The other standbys hear of a vacancy this much later than the first, or up to the second time while that boots.
const HEAD_START: Duration = Duration::from_millis(500);
const LONGEST_HEAD_START: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum OwnerSigns {
    /// A beat came then, or the store first learned of the epoch, or one could first have come.
    Heard(Duration),
    Asking {
        reading: FreshReading,
        since: Duration,
    },
    Answered {
        /// When the reading came, or the owner last said in time that it is waiting.
        at: Duration,
        may_wait_until: Duration,
    },
    Vacant,
}

impl OwnerSigns {
    /// The store has ended the owner's link or has restarted, so the silence that follows is its own doing.
    pub fn excuse(&mut self, now: Duration) {
        if *self != Self::Vacant && !Bug::StoreBlamesTheOwnerForItsOwnFault.is_planted() {
            *self = Self::Heard(now + REDIAL);
        }
    }

    pub fn hear_waiting(&mut self, now: Duration) {
        if let Self::Answered { at, may_wait_until } = self {
            *at = now.min(*may_wait_until);
        }
    }

    /// Call it only while a standby watches, since it costs the mesh a reading.
    fn advance(
        &mut self,
        heads: &mut HeadWatch,
        manifest: &Arc<CopiedVolume>,
        now: Duration,
        wake: &mut NextWake,
    ) {
        loop {
            *self = match *self {
                Self::Heard(at) if wake.is_due(at + PATIENCE) => {
                    Self::Asking { reading: heads.want(manifest), since: now }
                }
                Self::Asking { reading, since }
                    if heads.has(reading) || Bug::VacantWithoutTheMesh.is_planted() =>
                {
                    let allowed = READINGS_FOR_THE_OWNER * LONGEST_READING.min(now - since);
                    Self::Answered { at: now, may_wait_until: now + allowed }
                }
                Self::Answered { at, .. } if wake.is_due(at + PATIENCE) => Self::Vacant,
                _ => return,
            };
        }
    }
}

/// A link that watches.
#[derive(Debug, Default)]
pub(super) struct Watcher {
    told: Option<Vacancy>,
    /// It has asked since it was last told.
    is_asking: bool,
    /// Since when it could have been told that the owner is silent.
    silent_since: Option<Duration>,
    /// When it last asked for a receipt.
    booted_at: Option<Duration>,
}

impl Watcher {
    pub fn ask_again(&mut self) {
        self.is_asking = true;
    }

    pub fn note_boot(&mut self, now: Duration) {
        self.booted_at = Some(now);
    }
}

impl Replica {
    /// A reading has ended, before which the store knew of that epoch.
    pub(super) fn follow_epoch(&mut self, before: Option<u64>, now: Duration) {
        self.signs = match self.heads.known.map(|it| it.epoch) {
            same if same == before => return,
            Some(0) => OwnerSigns::Vacant,
            _ => OwnerSigns::Heard(now),
        };
        if before.is_none() && self.files.len() > 0 {
            self.signs.excuse(now);
        }
    }

    pub(super) fn tell_standbys(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        let is_watched = self.launches.values().any(|it| it.watches());
        // They watch a spare only once they know that it matters. Before its reading, that would cost another.
        if self.is_holder() && !self.heads.is_asking() && !self.heads.is_ready_to_ask() {
            for (&link, caller) in self.launches.iter_mut().filter(|it| !it.1.knows_the_holder) {
                caller.knows_the_holder = true;
                around.send(link, FromStore::Keeps { is_holder: true });
                if let (OwnerSigns::Heard(at), false) = (&mut self.signs, is_watched) {
                    *at = around.now.max(*at);
                }
            }
        }
        let Some(head) = self.heads.known.filter(|_| is_watched) else { return };
        let (before, now) = (self.signs, around.now);
        self.signs.advance(&mut self.heads, self.manifests.latest(), now, wake);
        if self.signs != before && matches!(self.signs, OwnerSigns::Answered { .. }) {
            let owners = self.launches.iter().filter(|it| it.1.is_owner());
            owners.for_each(|(link, _)| around.send(*link, FromStore::Missed));
        }
        let owners_group =
            self.launches.values().find(|it| it.is_owner()).map(|it| it.manifest.group_id());
        // Every store chooses the same one, so one boot does the work and reads the heads.
        let rivals = self.launches.values().filter(|it| it.watches() || it.has_an_open_claim());
        let first = rivals.min_by_key(|it| (it.watches(), it.launch)).expect("some launch watches");
        let (first, booted_at) =
            (first.launch, first.watch.as_ref().map_or(Some(now), |it| it.booted_at));
        for (&link, caller) in &mut self.launches {
            let Some(watcher) = &mut caller.watch else { continue };
            let vacant = Vacancy { epoch: head.epoch, is_vacant: true };
            let is_silent = self.signs == OwnerSigns::Vacant;
            watcher.silent_since = is_silent.then(|| watcher.silent_since.unwrap_or(now));
            let is_its_turn = watcher.silent_since.is_some_and(|since| {
                let is_booting = booted_at.is_some_and(|at| since < at + LONGEST_HEAD_START);
                // A standby times its other links by the word of its own host's store.
                caller.launch == first
                    || caller.machine == around.settings.machine
                    || watcher.told == Some(vacant)
                    || wake.is_due(since + if is_booting { LONGEST_HEAD_START } else { HEAD_START })
            });
            // The operator wants that owner gone, and a hostile or revoked host need never stop its beats.
            let own = caller.manifest.signed_group();
            let is_outranked = owners_group.is_some_and(|it| it.hash != own.id.hash)
                && own.may_replace(owners_group)
                && !Bug::BeatsOutrankALaterGroup.is_planted();
            let vacancy = Vacancy { is_vacant: is_outranked || is_its_turn, ..vacant };
            let is_news = watcher.told.replace(vacancy) != Some(vacancy);
            if std::mem::take(&mut watcher.is_asking) || is_news {
                around.send(link, FromStore::Vacancy(vacancy));
            }
        }
    }
}
