//! When a standby may claim, and how often it looks until then.

use tallyguard_protocol::ids::OwnerId;
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::Record;

/// Each look costs the mesh a read, so the rests double up to this many ticks while little is written.
const LONGEST_REST: u32 = 10;
/// After a look that finds this much, a whole tick's writes might hold up a takeover.
const HURRY_BYTES: usize = 256 << 10;
const HURRY_TICKS: u32 = 10;

/// How far a [`Standby`](crate::Standby) has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StandbyState {
    /// It has not caught up yet.
    Loading,
    /// It has caught up, and goes on reading what the owner writes.
    Following {
        /// That owner's [epoch](crate::Volume::epoch).
        epoch: u64,
        /// Its launch. None after a fence or a recovery.
        owner: Option<OwnerId>,
    },
    /// It has claimed the volume, failed or been dropped.
    Over,
}

#[derive(Default)]
pub(super) struct StandbyRole {
    /// The only epoch that it may fence or claim.
    promotion: Option<u64>,
    /// The promotion came while it followed an owner. If another launch has fenced that, it goes first.
    yields_to_a_fence: bool,
    /// A recovery came during this epoch. Stores miss its owner until that has claimed again, so their word is no promotion.
    pub awaits_a_renewal: Option<u64>,
    /// The epoch of the last head, if that had no owner, and the ticks since it was first seen so.
    ownerless: Option<(u64, u64)>,
    rest: u32,
    /// For this many more ticks, its rests may be cut short.
    hurried_ticks: u32,
    /// From then on it outlasts any outage of the mesh.
    pub has_heard: bool,
    /// The last head that it has caught up with.
    pub follows: Option<Record>,
}

impl StandbyRole {
    /// Returns whether that is news.
    pub fn promote(&mut self, epoch: u64) -> bool {
        let is_news = self.promotion.replace(epoch) != Some(epoch);
        let follows_an_owner = self.follows.is_some_and(|it| it.owner.is_some());
        self.yields_to_a_fence = follows_an_owner && (is_news || self.yields_to_a_fence);
        is_news
    }

    pub fn withdraw(&mut self) {
        self.promotion = None;
    }

    /// Whether only another promotion could let it take the volume from this head's owner.
    pub fn awaits_the_end_of(&self, head: &Record) -> bool {
        head.owner.is_some() && self.promotion < Some(head.epoch) && !self.may_take(head)
    }

    pub fn note_own_fence(&mut self) {
        self.yields_to_a_fence = false;
    }

    pub fn may_take(&self, head: &Record) -> bool {
        self.promotion.is_some_and(|it| it == head.epoch || Bug::PromotionHasNoEpoch.is_planted())
            && (head.owner.is_some() || !self.yields_to_a_fence)
            && !self.yields_to_a_renewal(head)
    }

    pub fn yields_to_a_renewal(&self, head: &Record) -> bool {
        self.awaits_a_renewal == Some(head.epoch)
    }

    pub fn note_catch_up(&mut self, new_bytes: usize) {
        if new_bytes > HURRY_BYTES {
            self.hurried_ticks = HURRY_TICKS;
        }
    }

    pub fn is_hurried(&self) -> bool {
        self.hurried_ticks > 0
    }

    pub fn tick(&mut self) {
        self.hurried_ticks = self.hurried_ticks.saturating_sub(1);
        self.ownerless.iter_mut().for_each(|(_, ticks)| *ticks += 1);
    }

    /// Returns whether the volume is new or abandoned. Whoever fenced it gets a timeout to claim it.
    pub fn note_head(&mut self, head: &Record, timeout_ticks: u64) -> bool {
        self.has_heard = true;
        let since = self.ownerless.filter(|it| it.0 == head.epoch).unwrap_or((head.epoch, 0));
        self.ownerless = head.owner.is_none().then_some(since);
        let is_abandoned =
            self.ownerless.is_some_and(|(epoch, ticks)| epoch == 0 || ticks >= timeout_ticks);
        self.awaits_a_renewal.take_if(|_| is_abandoned || head.owner.is_some());
        is_abandoned
    }

    /// The ticks until the next look.
    pub fn next_rest(&mut self, is_busy: bool) -> u32 {
        self.rest = if is_busy { 1 } else { (2 * self.rest).clamp(1, LONGEST_REST) };
        self.rest
    }
}
