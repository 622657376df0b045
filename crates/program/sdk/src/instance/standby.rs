//! When a standby may claim, and how often it looks until then.
//!
//! With copies it only says what it would claim. Its disk then holds back the listing, by the rule for takeovers.

use crate::disk::{ContestedHead, Incumbent};
use std::time::Duration;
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
    has_copies: bool,
    /// The epoch that stores in two zones call vacant.
    pub vacancy: Option<u64>,
    /// The operator wants the owner of the head's group gone.
    pub has_a_later_group: bool,
    /// The epoch and the moves of the last head that had an owner, unless a recovery has come since.
    owned: Option<(u64, u32)>,
    /// The only epoch that it has been told to fence or claim.
    promotion: Option<u64>,
    /// The promotion came while it followed an owner. If another launch has fenced that, it goes first.
    yields_to_a_fence: bool,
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
    pub fn new(has_copies: bool) -> Self {
        Self { has_copies, ..Self::default() }
    }

    /// Returns whether that is news.
    pub fn promote(&mut self, epoch: u64) -> bool {
        let is_news = self.promotion.replace(epoch) != Some(epoch);
        let follows_an_owner = self.follows.is_some_and(|it| it.owner.is_some());
        self.yields_to_a_fence = follows_an_owner && (is_news || self.yields_to_a_fence);
        is_news
    }

    pub fn note_recovery(&mut self) {
        self.owned = None;
    }

    /// Whether only another promotion could let it take the volume from this head's owner.
    pub fn awaits_the_end_of(&self, head: &Record) -> bool {
        head.owner.is_some()
            && self.promotion.max(self.vacancy) < Some(head.epoch)
            && !self.may_take(head)
    }

    pub fn note_own_fence(&mut self, epoch: u64) {
        (self.promotion, self.yields_to_a_fence) = (Some(epoch), false);
    }

    pub fn may_take(&self, head: &Record) -> bool {
        let is_vacant = head.owner.is_none() || self.vacancy == Some(head.epoch);
        self.is_promoted_for(head) || self.has_copies && is_vacant
    }

    /// A head that moves shows an owner that lives, whatever the stores say.
    pub fn may_fence(&self, head: &Record) -> bool {
        self.is_promoted_for(head) || self.has_a_later_group || Bug::StandbyFences.is_planted()
    }

    pub fn challenge(&self, head: &Record, timeout: Duration) -> Option<ContestedHead> {
        let incumbent = match head.owner {
            Some(_) => Incumbent::Owner,
            None if self.owned == Some((head.epoch, head.moves)) => Incumbent::Fencer,
            None => Incumbent::Renewer { timeout },
        };
        let needs_grounds = self.has_copies && head.epoch > 0 && !self.is_promoted_for(head);
        needs_grounds.then_some(ContestedHead { epoch: head.epoch, incumbent })
    }

    fn is_promoted_for(&self, head: &Record) -> bool {
        self.promotion.is_some_and(|it| it == head.epoch || Bug::PromotionHasNoEpoch.is_planted())
            && (head.owner.is_some() || !self.yields_to_a_fence)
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
        self.owned = head.owner.map(|_| (head.epoch, head.moves)).or(self.owned);
        self.ownerless
            .is_some_and(|(epoch, ticks)| epoch == 0 || ticks >= timeout_ticks && !self.has_copies)
    }

    /// The ticks until the next look.
    pub fn next_rest(&mut self, is_busy: bool) -> u32 {
        self.rest = if is_busy { 1 } else { (2 * self.rest).clamp(1, LONGEST_REST) };
        self.rest
    }
}
