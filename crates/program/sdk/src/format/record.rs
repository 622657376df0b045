//! What a boot learns from one record, in any version.

use super::file::NO_RUNS;
use tallyguard_layout::{Damage, FileName, GroupId, Inventory, Witness, counter_of};
use tallyguard_protocol::ids::{Digest, Hash};

/// A record whose tag is right. Only its digest can show that it is the volume's true one.
pub(crate) struct OpenedRecord<'a> {
    /// It starts with the counter of the record's last write.
    pub digest: Digest,
    pub acked: Option<u64>,
    pub entries: &'a [u8],
    /// What `Reader::checkpoint_hash` gives for the checkpoint that this record's log starts from.
    pub checkpoint_hash: Option<Hash>,
    /// That of its own inventory.
    pub group: Option<GroupId>,
    /// It names segments, so these files alone are not the whole volume.
    pub rests_on_more: bool,
}

impl OpenedRecord<'_> {
    pub fn show_to(&self, witness: &mut Witness) {
        witness.note_write(counter_of(self.digest), self.acked.unwrap_or(0));
    }

    /// Of a record of `log` that has `inventory`, and whose entries are still followed by its list of runs.
    pub(super) fn with_lists(self, log: FileName, inventory: &Inventory) -> Result<Self, Damage> {
        let (entries, runs) = self.entries.split_last_chunk().ok_or(Damage::Unsealed)?;
        let has_segments = inventory.files.iter().any(|listed| listed.file.is_segment());
        let rests_on_more = *runs != NO_RUNS || has_segments;
        let checkpoint_hash = inventory.get(log.its_checkpoint()).map(|listed| listed.hash);
        Ok(Self { entries, checkpoint_hash, rests_on_more, group: inventory.group, ..self })
    }
}
