//! Taking a volume from an owner that writes faster than a boot can claim.
//!
//! A claim names the head, so it loses to any write that lands first. A boot may fence the owner instead,
//! and then claim a head that stands still. But no fence can be undone, so the disk must be sure to get
//! that head. The owner's own directory is. Any other disk must show that it is a synchronous replica,
//! which never lacks a head. A copy that lags fences nobody: it waits to catch up, and then claims.

use crate::format::chain::counter_of;
use tallyguard_protocol::record::Record;

/// In the owner's directory, they show that the owner is busy and its files are sound.
const HEADS_TO_FENCE: u32 = 2;
/// A copy that lags can have a few by luck. So each of the first two that it lacks doubles this.
const HEADS_OF_A_REPLICA: u32 = 12;
/// The ticks in which a copy that is behind a busy owner must show that it is no mere snapshot.
const FIRST_GROWTH_TICKS: u64 = 15;

#[derive(Default)]
pub(super) struct Takeover {
    timeout_ticks: u64,
    /// Its stores get every head, and two zones of them have vouched for any that a look verifies.
    has_copies: bool,
    head: Option<Record>,
    /// How many answers in a row have had a new write.
    moves: u32,
    pub head_has_moved: bool,
    /// The epoch of the owner that was seen to write in this very directory.
    neighbour: Option<u64>,
    /// The last write that the disk held at the previous look.
    sealed: Option<u64>,
    /// The new heads that the disk has grown to hold, since it last lacked one.
    held: u32,
    lacked: u32,
    last_look: LookResult,
    /// Since the disk showed itself to be a copy that is behind, or is being rewritten.
    lag: Option<CopyLag>,
    has_fenced: bool,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum LookResult {
    #[default]
    Failed,
    LackedTheHead,
    /// It verified a state at its head, or past it.
    Verified,
    /// The same, and that counts towards a fence.
    KeptUp,
}

#[derive(Default)]
struct CopyLag {
    ticks: u64,
    /// Those since the copy last grew.
    still_ticks: u64,
    has_grown: bool,
}

impl Takeover {
    pub fn new(timeout_ticks: u64, has_copies: bool) -> Self {
        Self { timeout_ticks, has_copies, ..Self::default() }
    }

    pub fn note_head(&mut self, head: &Record) {
        let moved = self.head.replace(*head).is_some_and(|it| it.digest != head.digest);
        self.moves = if moved { self.moves.saturating_add(1) } else { 0 };
        self.head_has_moved |= moved;
    }

    pub fn note_neighbour(&mut self, epoch: u64) {
        self.neighbour = Some(epoch);
    }

    fn is_beside_the_owner(&self) -> bool {
        self.head.is_some_and(|it| Some(it.epoch) == self.neighbour)
    }

    pub fn note_disk(&mut self, head: &Record, sealed: u64, is_verified: bool) {
        let has_grown = self.sealed.replace(sealed).is_some_and(|before| before < sealed);
        if let Some(lag) = self.lag.as_mut().filter(|_| has_grown) {
            (lag.has_grown, lag.still_ticks) = (true, 0);
        }
        self.last_look = if sealed < counter_of(head.digest) {
            (self.held, self.lacked) = (0, self.lacked.saturating_add(1));
            self.note_copy();
            LookResult::LackedTheHead
        } else if !is_verified {
            LookResult::Failed
        } else if has_grown && self.moves > 0 {
            self.held = self.held.saturating_add(1);
            LookResult::KeptUp
        } else {
            LookResult::Verified
        };
    }

    /// The disk has behaved as a copy does.
    pub fn note_copy(&mut self) {
        if !self.is_beside_the_owner() && !self.has_copies {
            self.lag.get_or_insert_default();
        }
    }

    /// After the fence only rests count, or one slow load could leave the volume with no owner.
    pub fn note_ticks(&mut self, ticks: u64, is_rest: bool) {
        if let Some(lag) = self.lag.as_mut().filter(|_| is_rest || !self.has_fenced) {
            lag.ticks += ticks;
            lag.still_ticks += ticks;
        }
    }

    pub fn forget_the_look(&mut self) {
        self.last_look = LookResult::Failed;
    }

    fn is_verified(&self) -> bool {
        matches!(self.last_look, LookResult::Verified | LookResult::KeptUp)
    }

    fn may_fence(&self) -> bool {
        !self.has_fenced && self.head.is_some_and(|it| it.owner.is_some())
    }

    /// Whether an owner that may yet be fenced wrote in both of the last rounds.
    pub fn is_outrun(&self) -> bool {
        self.moves >= 2 && self.may_fence()
    }

    /// Whether the last look brought a fence nearer.
    pub fn has_kept_up(&self) -> bool {
        self.last_look == LookResult::KeptUp && self.may_fence()
    }

    /// Call it after an attempt that failed. A boot fences at most once.
    pub fn decide_to_fence(&mut self) -> bool {
        let enough = match self.is_beside_the_owner() {
            _ if self.has_copies => 0,
            true => HEADS_TO_FENCE,
            false => HEADS_OF_A_REPLICA << self.lacked.min(2),
        };
        let fences = self.is_verified() && self.held >= enough && self.may_fence();
        if fences {
            (self.has_fenced, self.lag) = (true, Some(CopyLag::default()));
        }
        fences
    }

    /// Nobody has served since this boot's fence, so it goes on for a timeout after its disk last grew.
    pub fn must_go_on(&self) -> bool {
        self.has_fenced
            && self.head.is_some_and(|it| it.owner.is_none())
            && self.lag.as_ref().is_some_and(|it| it.still_ticks < self.timeout_ticks)
    }

    /// Whether the last look failed on a copy that may yet catch up, so that its refusal does not stand.
    pub fn awaits_its_copy(&self) -> bool {
        let is_in_time = self.lag_of_a_live_copy().is_some_and(|it| it.ticks < self.timeout_ticks);
        !self.is_verified() && (self.must_go_on() || is_in_time)
    }

    /// The first rest shows whether the head still moves.
    pub fn wants_a_rest(&self) -> bool {
        self.awaits_its_copy() || self.last_look == LookResult::LackedTheHead && self.lacked == 1
    }

    /// Whether the copy has followed the owner for a whole timeout, and is still behind. That is no rollback.
    pub fn has_lagged_too_long(&self) -> bool {
        let is_over = |lag: &CopyLag| lag.has_grown && lag.ticks >= self.timeout_ticks;
        !self.is_verified() && self.lag_of_a_live_copy().is_some_and(is_over)
    }

    fn lag_of_a_live_copy(&self) -> Option<&CopyLag> {
        let is_live = |lag: &&CopyLag| {
            lag.has_grown && lag.still_ticks < self.timeout_ticks / 2
                || self.head_has_moved && lag.still_ticks < FIRST_GROWTH_TICKS
        };
        self.lag.as_ref().filter(is_live)
    }
}
