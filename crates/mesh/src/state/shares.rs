//! What a limited signing key may use of a cell's records, which are never freed.
//!
//! Limited keys together leave the last part of the cell alone. One key's orders also add no more
//! records than they leave free for the other limited keys, so no key can starve another.

use super::{Outcome, State, StateMachine};
use std::collections::BTreeSet;
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::limits::room_for_limited_keys;
use tallyguard_protocol::order::OrderRefused;

impl State {
    pub fn room_for_limited_keys(&self) -> u64 {
        room_for_limited_keys(self.volumes(), self.volume_limit)
    }

    /// How many of `volumes` have no record.
    pub(super) fn count_new(&self, volumes: impl IntoIterator<Item = VolumeId>) -> u64 {
        let new = volumes.into_iter().filter(|&volume| self.rows.get(volume).is_none());
        new.collect::<BTreeSet<_>>().len() as u64
    }
}

impl StateMachine {
    /// Runs `carry_out`, which adds a record for each new one of `volumes`, if `signer` has room.
    pub(super) fn within_share(
        &mut self,
        signer: &Delegation,
        volumes: Vec<VolumeId>,
        carry_out: impl FnOnce(&mut Self) -> Outcome,
    ) -> Outcome {
        let new = self.state.count_new(volumes);
        let is_counted = signer.limits.is_some() && new > 0;
        let Some(level_3) = self.state.level_3.as_ref().filter(|_| is_counted) else {
            return carry_out(self);
        };
        let added = level_3.records_added.get(&signer.key).unwrap_or(&0).saturating_add(new);
        if added.saturating_add(new) > self.state.room_for_limited_keys() {
            return Err(OrderRefused::ShareOfRecordsUsed);
        }
        carry_out(self)?;
        if let Some(level_3) = &mut self.state.level_3 {
            level_3.records_added.insert(signer.key, added);
        }
        Ok(())
    }
}
