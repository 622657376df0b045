//! The leader's delivery of moved volumes, repeated until the other cell signs for them.

use crate::cell::CellIdentity;
use crate::output::Output;
use crate::state::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::transfer::FromCell;

const RESEND: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct MigrationScheduler {
    resend_at: BTreeMap<u64, Duration>,
}

impl MigrationScheduler {
    /// Sends one batch at most, since signing a large one takes a while.
    pub fn send_migration<T>(
        &mut self,
        state: &State,
        cell: &CellIdentity,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        self.resend_at.retain(|sequence, _| state.migrations.contains_key(sequence));
        let due = |sequence| self.resend_at.get(sequence).copied().unwrap_or_default();
        let ordered = state.migrations.iter().filter(|(_, sent)| sent.batch.order.is_some());
        let next = ordered.min_by_key(|(sequence, _)| due(*sequence));
        if let Some((&sequence, migration)) = next.filter(|(sequence, _)| due(*sequence) <= now) {
            self.resend_at.insert(sequence, now + RESEND);
            let request = AdminRequest::Import(cell.sign(migration.batch.clone()));
            out.push(Output::SendMigration { addresses: migration.addresses.clone(), request });
        }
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
