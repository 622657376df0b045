//! What a boot learns from one record, in any version.

use super::file::RunsLength;
use std::sync::Arc;
use tallyguard_layout::{Damage, FileName, Inventory, Witness, counter_of};
use tallyguard_protocol::ids::{Digest, Hash};

/// A record whose tag is right. Only its digest can show that it is the volume's true one.
pub(crate) struct OpenedRecord<'a> {
    /// It starts with the counter of the record's last write.
    pub digest: Digest,
    pub acked: Option<u64>,
    pub entries: &'a [u8],
    /// What `Reader::checkpoint_hash` gives for the checkpoint that this record's log starts from.
    pub checkpoint_hash: Option<Hash>,
    /// Its own inventory, and the list of runs that goes with that.
    pub lists: Option<(Arc<Inventory>, &'a [u8])>,
}

impl OpenedRecord<'_> {
    /// Whether it only names the last ack. Every other empty record has an inventory.
    pub fn is_ack_proof(&self) -> bool {
        self.entries.is_empty() && self.lists.is_none() && self.acked.is_some()
    }

    pub fn show_to(&self, witness: &mut Witness) {
        witness.note_write(counter_of(self.digest), self.acked.unwrap_or(0));
    }

    /// Of a record of `log` that has `inventory`, and whose entries are still followed by its list of runs.
    pub(super) fn with_lists(
        self,
        log: FileName,
        inventory: Arc<Inventory>,
    ) -> Result<Self, Damage> {
        let (rest, length) = self.entries.split_last_chunk().ok_or(Damage::Unsealed)?;
        let end = rest.len().checked_sub(RunsLength::from_le_bytes(*length) as usize);
        let (entries, runs) = rest.split_at(end.ok_or(Damage::Unsealed)?);
        let checkpoint_hash = inventory.get(log.its_checkpoint()).map(|listed| listed.hash);
        Ok(Self { entries, checkpoint_hash, lists: Some((inventory, runs)), ..self })
    }
}
