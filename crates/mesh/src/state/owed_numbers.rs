//! Which unlimited keys weaker ones must wait for, however long that takes.
//!
//! An ordinary turn ends by the leader's clock, which its host can hurry, and is too
//! short for a key that signs offline. So from level 6, a key that has lost a floor's number to a
//! weaker key, or any two numbers in a row, is owed the next until it or a stronger key uses one.

use super::State;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::order::SignedOrder;
use tallyguard_protocol::signed::Statement;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct OwedNumbers {
    /// Earlier numbers were used before the cell kept this.
    first: u64,
    by_serial: BTreeMap<u32, LatestTry>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct LatestTry {
    sequence: u64,
    result: TryResult,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
enum TryResult {
    Used,
    Lost,
    Owed,
}

/// Every limited key is weaker than any unlimited one, and a newer one of those can retire an older.
pub(crate) fn strength(signer: &Delegation) -> Option<u32> {
    signer.limits.is_none().then_some(signer.serial)
}

impl OwedNumbers {
    pub(super) fn from_number(first: u64) -> Self {
        Self { first, by_serial: BTreeMap::new() }
    }
}

impl State {
    /// The serial of a stronger key than `signer` that is owed the next number.
    pub fn owed_before(&self, signer: &Delegation) -> Option<u32> {
        let mut tries = self.level_6.as_ref()?.owed_numbers.by_serial.iter();
        let (&serial, _) = tries.rfind(|(_, it)| it.result == TryResult::Owed)?;
        (Some(serial) > strength(signer) && serial >= self.floors.signer).then_some(serial)
    }

    /// Whether it is an unlimited key's, and later than all that it and stronger keys have tried.
    pub fn is_a_new_try(&self, signed: &SignedOrder) -> bool {
        let (Some(added), Some(serial)) = (&self.level_6, strength(signed.delegation())) else {
            return false;
        };
        let (OwedNumbers { first, by_serial }, order) = (&added.owed_numbers, signed.unverified());
        (*first..self.next_order()).contains(&order.sequence)
            && serial >= self.floors.signer
            && by_serial.range(serial..).all(|(_, it)| it.sequence < order.sequence)
    }

    /// Call after each order, whatever became of it.
    pub(super) fn note_try(&mut self, signed: &SignedOrder) {
        if !self.is_a_new_try(signed) {
            return;
        }
        let (order, serial) = (signed.unverified(), signed.signer_serial());
        // A weaker key may have given the very same order.
        let (hash, sequence) = (order.hash(), order.sequence);
        let is_done = self.latest_orders().iter().any(|listed| listed.hash == hash);
        let lacks_its_floor = !is_done
            && FloorLevels::of(&order.action).is_some_and(|it| !self.floors.levels().cover(&it));
        let Some(added) = &mut self.level_6 else { return };
        let tries = &mut added.owed_numbers.by_serial;
        let has_lost_before = tries.get(&serial).is_some_and(|it| it.result != TryResult::Used);
        let result = if is_done {
            tries.retain(|&other, _| other > serial);
            TryResult::Used
        } else if lacks_its_floor || has_lost_before {
            TryResult::Owed
        } else {
            TryResult::Lost
        };
        tries.insert(serial, LatestTry { sequence, result });
    }
}
