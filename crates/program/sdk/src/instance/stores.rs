//! What an instance with copies does at its stores' word. None of that is believed: it only prompts a
//! request to the mesh.

use super::Instance;

/// What a [`CopiesCore`](crate::copies::CopiesCore) has to tell its instance, beside the ends of operations.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StoresWord {
    /// Most of the group misses the owner, so a standby may take over from it.
    Vacant {
        /// That owner's.
        epoch: u64,
    },
    /// That is no longer so.
    Occupied,
    /// The files of a listing are still arriving, so its time does not count against the boot.
    Fetching,
    /// The volume may have a new owner or be destroyed, or the mesh may have begun to answer again.
    AskTheMesh,
}

impl Instance {
    /// Takes a [`CopiesOutput::Word`](crate::copies::CopiesOutput::Word).
    pub fn hear_stores(&mut self, word: StoresWord) {
        self.with_bare(|bare| match (word, bare.claimant()) {
            (StoresWord::Vacant { epoch }, Some(claimant)) => claimant.promote(epoch),
            (StoresWord::Occupied, Some(claimant)) => claimant.withdraw_promotion(),
            (StoresWord::Fetching, Some(claimant)) => claimant.note_progress(),
            (StoresWord::AskTheMesh, Some(claimant)) => claimant.look_if_dormant(),
            (StoresWord::AskTheMesh, None) => {
                bare.ask_who_owns();
                bare.channel.resend_now();
            }
            _ => {}
        });
    }
}
