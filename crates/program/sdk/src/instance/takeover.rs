//! Taking a volume from an owner that writes faster than a boot can claim.
//!
//! A claim names the head, so it loses to any write that lands first. A boot may fence the owner instead,
//! and then claim a head that stands still. But no fence can be undone, so the disk must be sure to get
//! that head. A boot never guesses that from how a disk behaves: it needs one of the [`FenceGrounds`].

use crate::format::chain::counter_of;
use tallyguard_protocol::record::Record;

/// They show that the owner is busy, and that the files which it adds are sound.
const HEADS_TO_FENCE: u32 = 2;

/// Why a boot's disk is sure to get the owner's last write.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum FenceGrounds {
    /// The volume has copies, and two zones have given receipts for each head that a look verifies.
    Receipts,
    /// The operator has promoted this standby.
    Promotion,
    /// The owner with this epoch writes to this very directory.
    OwnersDirectory(u64),
}

#[derive(Default)]
pub(super) struct Takeover {
    grounds: Option<FenceGrounds>,
    head: Option<Record>,
    /// How many answers in a row have had a new write.
    moves: u32,
    pub head_has_moved: bool,
    /// The last write that the disk held at the previous look.
    sealed: Option<u64>,
    /// The new heads that the disk has grown to hold, since it last lacked one.
    held: u32,
    last_look: LookResult,
    has_fenced: bool,
    /// The ticks that it has rested since. Loads do not count, or a slow one could use up the wait.
    rested: u64,
}

#[derive(Default, Clone, Copy, PartialEq)]
enum LookResult {
    #[default]
    Failed,
    /// It verified a state at its head, or past it.
    Verified,
    /// The same, and that counts towards a fence.
    KeptUp,
}

impl Takeover {
    pub fn new(grounds: Option<FenceGrounds>) -> Self {
        Self { grounds, ..Self::default() }
    }

    pub fn note_head(&mut self, head: &Record) {
        let moved = self.head.replace(*head).is_some_and(|it| it.digest != head.digest);
        self.moves = if moved { self.moves.saturating_add(1) } else { 0 };
        self.head_has_moved |= moved;
    }

    pub fn note_neighbour(&mut self, epoch: u64) {
        if matches!(self.grounds, None | Some(FenceGrounds::OwnersDirectory(_))) {
            self.grounds = Some(FenceGrounds::OwnersDirectory(epoch));
        }
    }

    pub fn note_disk(&mut self, head: &Record, sealed: u64, is_verified: bool) {
        let has_grown = self.sealed.replace(sealed).is_some_and(|before| before < sealed);
        self.last_look = if sealed < counter_of(head.digest) {
            self.held = 0;
            LookResult::Failed
        } else if !is_verified {
            LookResult::Failed
        } else if has_grown && self.moves > 0 {
            self.held = self.held.saturating_add(1);
            LookResult::KeptUp
        } else {
            LookResult::Verified
        };
    }

    pub fn forget_the_look(&mut self) {
        self.last_look = LookResult::Failed;
    }

    fn may_fence(&self) -> bool {
        let Some(head) = self.head.filter(|it| it.owner.is_some()) else { return false };
        !self.has_fenced
            && self.grounds.is_some_and(|grounds| match grounds {
                FenceGrounds::Receipts | FenceGrounds::Promotion => true,
                FenceGrounds::OwnersDirectory(epoch) => epoch == head.epoch,
            })
    }

    /// Whether an owner that may yet be fenced wrote in both of the last rounds.
    pub fn is_outrun(&self) -> bool {
        self.moves >= 2 && self.may_fence()
    }

    /// Whether the last look brought a fence nearer.
    pub fn has_kept_up(&self) -> bool {
        self.last_look == LookResult::KeptUp && self.may_fence()
    }

    /// Whether its fence has left the volume with no owner, on the operator's word that this disk gets every
    /// write. That need not be at once, so no refusal stands until it has rested for a timeout.
    pub fn awaits_its_disk(&self, timeout_ticks: u64) -> bool {
        self.has_fenced
            && self.grounds == Some(FenceGrounds::Promotion)
            && self.head.is_some_and(|it| it.owner.is_none())
            && self.rested < timeout_ticks
    }

    pub fn note_rest(&mut self) {
        self.rested += u64::from(self.has_fenced);
    }

    /// Call it after an attempt that failed. A boot fences at most once.
    pub fn decide_to_fence(&mut self) -> bool {
        let has_enough =
            self.held >= HEADS_TO_FENCE || self.grounds == Some(FenceGrounds::Receipts);
        let fences = self.last_look != LookResult::Failed && has_enough && self.may_fence();
        self.has_fenced |= fences;
        fences
    }
}
