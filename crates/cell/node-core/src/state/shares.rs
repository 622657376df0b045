//! What a limited signing key may use of a cell's records, which are never freed.
//!
//! Limited keys together leave the last part of the cell alone. One key's orders also add no more
//! records than they leave free for the other limited keys, so no key can starve another.
//! From level 4 the same goes for its boots. They are counted apart, or they could use up the share
//! that a move needs, which is refused only once its volume has left the other cell.

use super::{Operation, Outcome, State, StateMachine};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::ids::{OwnerId, PublicKey, VolumeId};
use tallyguard_protocol::limits::room_for_limited_keys;
use tallyguard_protocol::order::OrderRefused;
use tallyguard_protocol::record::Command;

/// A launch that has been forgotten says hello again, and so is refused again.
const REMEMBERED_REFUSALS: usize = 256;

impl State {
    pub fn room_for_limited_keys(&self) -> u64 {
        room_for_limited_keys(self.volumes(), self.volume_limit)
    }

    /// How many of `volumes` have no record.
    pub(super) fn count_new(&self, volumes: impl IntoIterator<Item = VolumeId>) -> u64 {
        let new = volumes.into_iter().filter(|&volume| self.rows.get(volume).is_none());
        new.collect::<BTreeSet<_>>().len() as u64
    }

    /// What `key` would have added in all with `new` more, unless that is over its share.
    fn total_within_share(
        &self,
        added: &BTreeMap<PublicKey, u64>,
        key: PublicKey,
        new: u64,
    ) -> Option<u64> {
        let total = added.get(&key).unwrap_or(&0).saturating_add(new);
        (total.saturating_add(new) <= self.room_for_limited_keys()).then_some(total)
    }

    /// What the key's orders would have added in all with `new` more. None if that is not counted.
    pub(super) fn share_after(
        &self,
        signer: &Delegation,
        new: u64,
    ) -> Result<Option<u64>, OrderRefused> {
        let is_counted = signer.limits.is_some() && new > 0;
        let Some(level_3) = self.level_3.as_ref().filter(|_| is_counted) else { return Ok(None) };
        let added = self.total_within_share(&level_3.records_added, signer.key, new);
        added.map(Some).ok_or(OrderRefused::ShareOfRecordsUsed)
    }

    fn may_boot_another(&self, key: PublicKey) -> bool {
        let added = self.level_4.as_ref();
        added.and_then(|it| self.total_within_share(&it.records_booted, key, 1)).is_some()
    }

    /// Whether `operation` would create a record that its key has no share left for.
    pub(super) fn is_over_share(&self, operation: &Operation) -> bool {
        matches!(operation.command, Command::Create { key } if !self.may_boot_another(key))
            && self.rows.get(operation.volume).is_none()
    }

    /// Call for an operation that has succeeded.
    pub(super) fn charge_for(&mut self, operation: &Operation) {
        if let (Command::Create { key }, Some(added)) = (operation.command, &mut self.level_4) {
            *added.records_booted.entry(key).or_default() += 1;
        }
    }

    /// Call for one that has failed. The launch's frames do not name its key, so the state must.
    pub(super) fn note_failure(&mut self, operation: &Operation) {
        if self.is_over_share(operation)
            && let Command::Create { key } = operation.command
            && let Some(added) = &mut self.level_4
            && !added.over_share.contains(&(operation.sender.owner, key))
        {
            added.over_share.push_front((operation.sender.owner, key));
            added.over_share.truncate(REMEMBERED_REFUSALS);
        }
    }

    /// Whether a launch whose session may create nothing is known to have no room now.
    pub(super) fn has_no_room_for(&self, launch: OwnerId) -> bool {
        let mut refused = self.level_4.iter().flat_map(|added| &added.over_share);
        self.room_for_limited_keys() == 0
            || refused.any(|&(owner, key)| owner == launch && !self.may_boot_another(key))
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
        let added = self.state.share_after(signer, self.state.count_new(volumes))?;
        carry_out(self)?;
        if let (Some(added), Some(level_3)) = (added, &mut self.state.level_3) {
            level_3.records_added.insert(signer.key, added);
        }
        Ok(())
    }
}
