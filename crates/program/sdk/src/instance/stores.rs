//! What an instance with copies does at its stores' word. That can prompt a request to the mesh,
//! or end a launch that has not claimed, but never change a key.

use super::group::group_is_replaced;
use super::healing::Healing;
use super::{Instance, Storage};

/// What a [`CopiesCore`](crate::copies::CopiesCore) has to tell its instance, beside the ends of operations.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoresWord {
    /// Stores in two zones miss the owner, so a standby should see whether it may take over.
    Vacant {
        /// That owner's.
        epoch: u64,
    },
    /// That is no longer so.
    Occupied,
    /// The files of a listing are still arriving, so its time does not count against the boot.
    Fetching,
    /// Stores are still taking a long append, so its time does not count against a rewrite.
    Taking,
    /// A standby may take this owner for dead unless its head moves.
    ShowLife,
    /// A standby has held a trial, in which the owner may have shown life.
    TrialHasEnded,
    /// The volume may have a new owner or be destroyed, or the mesh may have begun to answer again.
    AskTheMesh,
    /// Stores in two zones say that the head names a later group than this launch's.
    GroupIsReplaced,
    /// The signed space. It comes just before the end of a listing.
    Space {
        /// This launch's, in bytes.
        own: u64,
        /// Stores in two zones know of a manifest with a larger one.
        was_raised: bool,
    },
}

impl Instance {
    /// Takes a [`CopiesOutput::Word`](crate::copies::CopiesOutput::Word).
    pub fn hear_stores(&mut self, word: StoresWord) {
        match (word, &mut self.storage) {
            (StoresWord::Taking, Storage::Owning(owner)) => {
                return owner.healing.iter_mut().for_each(Healing::note_progress);
            }
            (StoresWord::ShowLife, Storage::Owning(owner)) => owner.show_life(&mut self.bare),
            (StoresWord::Space { own, was_raised }, Storage::Booting(check)) => {
                return check.space = Some((own, was_raised));
            }
            _ => {}
        }
        self.with_bare(|bare| match (word, bare.claimant()) {
            (StoresWord::Vacant { epoch }, Some(claimant)) => claimant.note_vacancy(Some(epoch)),
            (StoresWord::Occupied, Some(claimant)) => claimant.note_vacancy(None),
            (StoresWord::TrialHasEnded, Some(claimant)) => claimant.note_trial(),
            (StoresWord::Fetching, Some(claimant)) => claimant.note_progress(),
            (StoresWord::AskTheMesh, Some(claimant)) => claimant.look_if_dormant(),
            (StoresWord::AskTheMesh, None) => {
                bare.ownership.inquire(bare.channel.next_serial());
                bare.channel.resend_now();
            }
            (StoresWord::GroupIsReplaced, Some(_)) => bare.end_on(Err(group_is_replaced())),
            _ => {}
        });
    }
}
