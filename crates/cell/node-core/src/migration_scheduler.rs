//! The delivery of moved volumes, repeated until the other cell signs for them.
//!
//! The leader sends first. Other voters join in when a move is late, since the leader's host may
//! have no route to the other cell, or may not want one.

use crate::cell::CellIdentity;
use crate::output::Output;
use crate::state::State;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::admin::AdminRequest;
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::order::Receipt;
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::transfer::FromCell;

const LEADERS_PACE: Duration = Duration::from_millis(250);
/// A follower also waits this long before it first sends a batch.
const FOLLOWERS_PACE: Duration = Duration::from_secs(1);
/// The least time between two repeats for one signing key. Signing a large batch takes a while, and
/// one key's stuck moves must not take a voter's time from other volumes.
const REPEAT_GAP: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct MigrationScheduler {
    open: BTreeMap<u64, Dispatch>,
    resting_until: BTreeMap<PublicKey, Duration>,
}

struct Dispatch {
    /// When it was last sent, or else first seen.
    at: Duration,
    /// The hash of the batch, as it was last sent.
    subject: Option<Hash>,
}

impl MigrationScheduler {
    /// Sends one batch at most.
    pub fn send_migration<T>(
        &mut self,
        state: &State,
        cell: &CellIdentity,
        leads: bool,
        now: Duration,
        out: &mut Vec<Output<T>>,
    ) {
        self.open.retain(|sequence, _| state.migrations.contains_key(sequence));
        self.resting_until.retain(|_, until| now < *until);
        let pace = if leads { LEADERS_PACE } else { FOLLOWERS_PACE };
        let due = state.migrations.iter().filter_map(|(&sequence, migration)| {
            let signer = migration.signer()?;
            let last = self.open.entry(sequence).or_insert(Dispatch { at: now, subject: None });
            let is_repeat = last.subject.is_some() || !leads;
            let is_due = last.at + pace <= now && !self.resting_until.contains_key(&signer);
            (is_due || !is_repeat).then_some((is_repeat, last.at, sequence, signer))
        });
        let Some((_, _, sequence, signer)) = due.min() else { return };
        let migration = &state.migrations[&sequence];
        let mut batch = migration.batch.clone();
        batch.highest_generation =
            batch.highest_generation.or_else(|| state.imports.highest_generation.clone());
        batch.trim(cell.authority());
        self.open.insert(sequence, Dispatch { at: now, subject: Some(batch.hash()) });
        self.resting_until.insert(signer, now + REPEAT_GAP);
        let request = AdminRequest::Import(cell.sign(batch));
        out.push(Output::SendMigration { addresses: migration.addresses.clone(), request, signer });
    }

    /// The migration that `receipt` signs for, if it comes from that migration's destination.
    pub fn signed_for(
        &self,
        receipt: &FromCell<Receipt>,
        state: &State,
        cell: &CellIdentity,
    ) -> Option<u64> {
        let subject = Some(receipt.statement.unverified().subject);
        let (&sequence, _) = self.open.iter().find(|(_, sent)| sent.subject == subject)?;
        let (signer, receipt) = receipt.verify(cell.authority()).ok()?;
        let is_for_signer = state.migrations.get(&sequence)?.batch.is_for(signer);
        (is_for_signer && receipt.outcome.is_ok()).then_some(sequence)
    }
}
