//! An owner whose files are damaged writes them afresh, since its memory has the whole state.
//!
//! Files vanish when a successor cleans up, too, so it first asks the mesh whether it is the owner. It
//! then writes a checkpoint that rests on no older file, and a new log, and advances to that. What the head
//! rests on stays until then, in case the damage was harmless. No write is acked before those files are gone.

use super::backoff::Backoff;
use super::bare::BareInstance;
use super::log::Log;
use crate::store::Store;
use tallyguard_protocol::planted::Bug;

/// However short the timeout, stores get this long to hear of a recovery, or to restart.
const LEAST_PATIENCE_TICKS: u64 = 100;

#[derive(Clone, Copy, PartialEq, Eq)]
enum HealingStage {
    /// Until the disk is idle, every advance is acked, and the mesh has answered this request.
    Confirming(u64),
    /// Removing the files that no head can need, whose room is wanted.
    Clearing,
    /// After an attempt that has failed.
    Resting,
    /// From the snapshot until the files that it replaces are gone.
    Writing,
}

/// Why the state is written afresh.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum HealingCause {
    /// The volume's only files are damaged, so memory may have the last sound copy of acked writes.
    Damage,
    /// A recovery has ended the epoch. The head's files are sound, so to give up loses nothing that was acked.
    Renewal,
}

pub(super) struct Healing {
    /// Once it is damage, it stays so until the volume has healed.
    pub cause: HealingCause,
    stage: HealingStage,
    /// An attempt has begun since the last rest.
    has_tried: bool,
    backoff: Backoff,
    /// An attempt has met a shortage, as of room. New writes are refused, since reads would wait behind them.
    pub lacks_room: bool,
    /// That of the last attempt's record. No later write may take it.
    pub counter: u64,
    /// How long the storage has had work of this healing, and finished none.
    stalled_ticks: u64,
}

impl Healing {
    pub fn begin(cause: HealingCause, bare: &mut BareInstance) -> Self {
        let stage = HealingStage::Confirming(bare.ask_who_owns());
        let (has_tried, backoff, lacks_room, counter) = Default::default();
        Self { cause, stage, has_tried, backoff, lacks_room, counter, stalled_ticks: 0 }
    }

    /// The disk has found more damage, or else a shortage.
    pub fn set_back(&mut self, is_shortage: bool, bare: &mut BareInstance) {
        self.stage = match self.stage {
            HealingStage::Writing => HealingStage::Confirming(bare.ask_who_owns()),
            HealingStage::Clearing => HealingStage::Resting,
            HealingStage::Confirming(_) | HealingStage::Resting => return,
        };
        self.lacks_room |= is_shortage;
    }

    /// Whether what the disk still has under way was meant for the damaged files.
    pub fn is_confirming(&self) -> bool {
        matches!(self.stage, HealingStage::Confirming(_))
    }

    /// The storage has finished an operation, or has none.
    pub fn note_progress(&mut self) {
        self.stalled_ticks = 0;
    }

    pub fn has_stalled(&self, bare: &BareInstance) -> bool {
        self.stalled_ticks >= bare.timeout_ticks.max(LEAST_PATIENCE_TICKS)
    }

    pub fn tick(&mut self, bare: &mut BareInstance) {
        self.stalled_ticks += u64::from(self.stage == HealingStage::Writing);
        if self.stage == HealingStage::Resting && self.backoff.tick(false, 0) {
            (self.stage, self.has_tried) = (HealingStage::Confirming(bare.ask_who_owns()), false);
        }
    }

    /// Starts what can be started. Returns whether the volume has healed.
    pub fn drive(&mut self, log: &mut Log, store: &mut Store, bare: &mut BareInstance) -> bool {
        let BareInstance { ownership, outputs, .. } = bare;
        if let HealingStage::Confirming(serial) = self.stage
            && log.disk_is_idle()
            && (ownership.is_confirmed_at_rest(serial) || Bug::HealsUnconfirmed.is_planted())
        {
            if !Bug::HealingAcksEarly.is_planted() {
                ownership.held_after.get_or_insert(ownership.acked());
            }
            log.give_up_files(ownership.acked(), store, outputs);
            self.stage = HealingStage::Clearing;
        }
        if self.stage == HealingStage::Clearing && log.disk_is_idle() && !log.remove_dead(outputs) {
            if std::mem::replace(&mut self.has_tried, true) {
                self.stage = HealingStage::Resting;
                return false;
            }
            // A write that waits can lend its counter, but one advance covers no more than a window.
            self.counter = ownership.taken.clamp(ownership.least_advance(), ownership.window_end());
            log.start_afresh(self.counter, ownership.taken, store);
            ownership.note_sealed(ownership.taken);
            self.stage = HealingStage::Writing;
        }
        if self.stage == HealingStage::Writing {
            log.drive(ownership, store, outputs);
            return !log.is_starting_afresh();
        }
        false
    }
}
