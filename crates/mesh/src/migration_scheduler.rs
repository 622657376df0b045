//! The leader's delivery of moved volumes, repeated until the other cell signs for them.

use crate::cell::CellIdentity;
use crate::output::Output;
use crate::state::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::transfer::FromCell;

const RESEND: Duration = Duration::from_millis(250);
/// The least time between two repeats for one signing key. Signing a large batch takes a while, and
/// one key's stuck moves must not take the leader's time from other volumes.
const REPEAT_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct MigrationScheduler {
    resend_at: BTreeMap<u64, Duration>,
    resting_until: BTreeMap<PublicKey, Duration>,
}

impl MigrationScheduler {
    /// Sends one batch at most.
    pub fn send_migration<T>(
        &mut self,
        state: &State,
        cell: &CellIdentity,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        self.resend_at.retain(|sequence, _| state.migrations.contains_key(sequence));
        self.resting_until.retain(|_, until| now < *until);
        let due = state.migrations.iter().filter_map(|(&sequence, migration)| {
            let (signer, resend_at) = (migration.signer()?, self.resend_at.get(&sequence).copied());
            let is_due = |at| at <= now && !self.resting_until.contains_key(&signer);
            resend_at.is_none_or(is_due).then_some((resend_at, sequence, signer))
        });
        let Some((_, sequence, signer)) = due.min() else { return };
        self.resend_at.insert(sequence, now + RESEND);
        self.resting_until.insert(signer, now + REPEAT_GAP);
        let migration = &state.migrations[&sequence];
        let request = AdminRequest::Import(cell.sign(migration.batch.clone()));
        out.push(Output::SendMigration { addresses: migration.addresses.clone(), request, signer });
    }
}

/// The migration that `receipt` signs for, if it comes from that migration's destination.
pub(crate) fn signed_for(
    receipt: &FromCell<Receipt>,
    state: &State,
    cell: &CellIdentity,
) -> Option<u64> {
    let (signer, receipt) =
        receipt.verify(cell.authority()).ok().filter(|(_, receipt)| receipt.outcome.is_ok())?;
    let mut migrations = state.migrations.iter();
    let found = migrations
        .find(|(_, sent)| sent.batch.is_for(signer) && sent.batch.hash() == receipt.subject);
    found.map(|(&sequence, _)| sequence)
}
