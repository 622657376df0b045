//! Which unlimited keys weaker ones must wait for, however long that takes.
//!
//! An ordinary turn ends by the leader's clock, which its host can hurry, and is too
//! short for a key that signs offline. So from level 6, a key that has lost a number, signed again and
//! lost again is owed the next. The weaker keys that took that second number must wait, until
//! it or a stronger key uses one.

use super::State;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::authority::Delegation;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::order::{ListedOrder, SignedOrder};
use tallyguard_protocol::signed::Statement;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct OwedNumbers {
    /// Earlier numbers were used before the cell kept this.
    first: u64,
    by_serial: BTreeMap<u32, LatestTries>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct LatestTries {
    /// The next number after the last try. An order with a lower one may be a replay, or held back.
    then_next: u64,
    has_lost: bool,
    /// The first and last number that each key has used since a lost try.
    used_since: BTreeMap<PublicKey, (u64, u64)>,
    /// The keys that must wait.
    takers: BTreeSet<PublicKey>,
}

/// Every limited key is weaker than any unlimited one, and a newer one of those can retire an older.
pub(crate) fn strength(signer: &Delegation) -> Option<u32> {
    signer.limits.is_none().then_some(signer.serial)
}

impl OwedNumbers {
    pub(super) fn from_number(first: u64) -> Self {
        Self { first, by_serial: BTreeMap::new() }
    }

    fn note_use(&mut self, signer: &Delegation, then_next: u64) {
        for loser in self.by_serial.values_mut().filter(|it| it.has_lost) {
            let used = then_next - 1;
            loser.used_since.entry(signer.key).or_insert((used, used)).1 = used;
        }
        if let Some(serial) = strength(signer) {
            self.settle(serial, then_next);
        }
    }

    fn settle(&mut self, serial: u32, then_next: u64) {
        self.by_serial.retain(|&other, _| other > serial);
        self.by_serial.insert(serial, LatestTries { then_next, ..LatestTries::default() });
    }
}

impl State {
    /// The serial of a key that `signer` must leave the next number to.
    pub fn owed_before(&self, signer: &Delegation) -> Option<u32> {
        let mut tries = self.level_6.as_ref()?.owed_numbers.by_serial.iter();
        let owed = tries.rfind(|(_, it)| it.takers.contains(&signer.key));
        owed.map(|(&serial, _)| serial).filter(|&serial| serial >= self.floors.signer)
    }

    /// Whether it is an unlimited key's, for a number that was used since its or a stronger key's last try.
    pub fn is_a_new_try(&self, signed: &SignedOrder) -> bool {
        let (Some(added), Some(serial)) = (&self.level_6, strength(signed.delegation())) else {
            return false;
        };
        let (OwedNumbers { first, by_serial }, order) = (&added.owed_numbers, signed.unverified());
        (*first..self.next_order()).contains(&order.sequence)
            && serial >= self.floors.signer
            && by_serial.range(serial..).all(|(_, it)| it.then_next <= order.sequence)
    }

    /// Call after each order, whatever became of it. The next number was `before` until then.
    pub(super) fn note_try(&mut self, signed: &SignedOrder, before: u64) {
        let (next, is_new, serial) =
            (self.next_order(), self.is_a_new_try(signed), signed.signer_serial());
        let is_met = next == before && is_new && self.has_decided_its_twin(signed);
        let sequence = signed.unverified().sequence;
        let mut listed = self.level_3.iter().flat_map(|added| &added.orders);
        let taker = listed.find(|it| it.sequence == sequence).map(|it| it.signer);
        let Some(added) = &mut self.level_6 else { return };
        if next != before {
            added.owed_numbers.note_use(signed.delegation(), next);
        } else if is_met {
            added.owed_numbers.settle(serial, next);
        } else if is_new {
            let tries = added.owed_numbers.by_serial.entry(serial).or_default();
            for (key, (first, last)) in std::mem::take(&mut tries.used_since) {
                // A busy key can push the number off the list.
                let took_it =
                    (first..=last).contains(&sequence) && taker.is_none_or(|it| it == key);
                tries.takers.extend(took_it.then_some(key));
            }
            (tries.then_next, tries.has_lost) = (next, true);
        }
    }

    /// Another key may have given the very same order.
    fn has_decided_its_twin(&self, signed: &SignedOrder) -> bool {
        let hash = signed.unverified().hash();
        let holds_for_any_key =
            |it: &ListedOrder| !matches!(&it.outcome, Some(Err(why)) if why.depends_on_the_key());
        self.latest_orders().iter().any(|it| it.hash == hash && holds_for_any_key(it))
    }
}
