//! Volumes leaving for another cell.
//!
//! The old cell stops answering for a volume in the entry that exports it, and the new one starts
//! in the entry that imports it. Each move of a volume has a higher number, so replays do nothing.

use super::orders::check_count;
use super::{Row, State, StateMachine};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::envelope::MAX_ADMIN;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::order::{Action, MovingVolume, OrderRefused};
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::transfer::{Export, MigrationBatch, MoveOrder, OrderNumber};
use tallyguard_protocol::wire;

const MAX_MIGRATIONS: usize = 64;
/// Leaves room in one admin request for the sender's certificate and signature.
const MAX_MIGRATION_BATCH: usize = MAX_ADMIN - (4 << 10);

/// What one order moved. It stays in the state until the destination has signed for it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Migration {
    pub batch: MigrationBatch,
    pub addresses: Vec<String>,
}

impl StateMachine {
    /// What this order for a move would send now, or why it would be refused. It changes nothing.
    pub(super) fn plan_export(&self, order: &MoveOrder) -> Result<Migration, OrderRefused> {
        let action = &order.signed.unverified().action;
        let (named, to) = action.as_move().expect("the leader vetted it as a move");
        let certificate = to.certificate.unverified();
        if certificate.lineage == self.state.lineage {
            return Err(OrderRefused::SameCell);
        }
        check_count(named)?;
        let mut in_transit = self.state.in_transit();
        let (mut volumes, mut seen) = (Vec::new(), BTreeSet::new());
        for volume in named.iter().filter(|volume| seen.insert(volume.id())) {
            let export = match *action {
                Action::Resend { delivered_too, .. } => {
                    let is_due = in_transit.remove(&volume.id()) || delivered_too;
                    self.sent_before(volume.id(), certificate).filter(|_| is_due)
                }
                _ => self.export_of(volume, certificate, in_transit.remove(&volume.id()))?,
            };
            volumes.extend(export.map(|export| (volume.id(), export)));
        }
        // A resend must get through, since it is what clears migrations that are stuck.
        if self.state.migrations.len() >= MAX_MIGRATIONS && matches!(action, Action::Move { .. }) {
            return Err(OrderRefused::TooManyMoves);
        }
        let batch = MigrationBatch {
            order: Some(order.clone()),
            oldest_open: self.state.oldest_open(certificate, &volumes).unwrap_or(order.number()),
            floors: self.state.floors.levels(),
            highest_generation: self.state.imports.highest_generation.clone(),
            volumes,
        };
        if wire::ADMIN.encode(&batch).len() > MAX_MIGRATION_BATCH {
            return Err(OrderRefused::TooLarge);
        }
        Ok(Migration { batch, addresses: to.addresses.clone() })
    }

    /// Carries out what [`Self::plan_export`] has just returned.
    pub(super) fn export(&mut self, sequence: u64, migration: Migration) {
        let Migration { batch, .. } = &migration;
        let to = batch.destination().expect("a planned shipment has its order").reference();
        for &(volume, export) in &batch.volumes {
            if let Export::Live(record, binding) = export {
                let volume_state = VolumeState::Moved { to, moves: record.moves };
                self.set(volume, Row { volume_state, binding, exported: Some(Box::new(record)) });
            }
        }
        // The newer order has the operator's latest addresses and signing key.
        let taken_over = ids_of(&batch.volumes);
        self.state.migrations.retain(|_, older| {
            let is_taken = |(volume, _): &(VolumeId, Export)| taken_over.contains(volume);
            if older.batch.volumes.iter().any(is_taken) {
                Arc::make_mut(older).batch.volumes.retain(|volume| !is_taken(volume));
            }
            !older.batch.volumes.is_empty()
        });
        if !taken_over.is_empty() {
            self.state.migrations.insert(sequence, Arc::new(migration));
        }
    }

    /// None if the destination has signed for the volume already.
    fn export_of(
        &self,
        volume: &MovingVolume,
        to: &CellCertificate,
        is_in_transit: bool,
    ) -> Result<Option<Export>, OrderRefused> {
        let row = self.row(volume.id());
        match row.volume_state {
            VolumeState::Destroyed => Ok(Some(Export::Destroyed)),
            VolumeState::Moved { to: went, .. } if went.route == to.lineage.route() => {
                Ok(self.sent_before(volume.id(), to).filter(|_| is_in_transit))
            }
            _ => {
                let record = self.record_here(volume)?;
                let moves = record.moves.saturating_add(1);
                Ok(Some(Export::Live(Record { moves, ..record }, row.binding)))
            }
        }
    }

    /// What this cell can send to `to` once more, without giving up anything.
    fn sent_before(&self, volume: VolumeId, to: &CellCertificate) -> Option<Export> {
        let row = self.row(volume);
        match row.volume_state {
            VolumeState::Moved { to: went, .. } if went.route == to.lineage.route() => {
                row.exported.as_deref().map(|&record| Export::Live(record, row.binding))
            }
            VolumeState::Destroyed => Some(Export::Destroyed),
            _ => None,
        }
    }
}

impl State {
    /// The volumes that have left, and that their new cell has not yet signed for.
    fn in_transit(&self) -> BTreeSet<VolumeId> {
        self.migrations.values().flat_map(|sent| ids_of(&sent.batch.volumes)).collect()
    }

    /// The first order for `to` that has more to deliver than what a newer one is `taking_over`.
    fn oldest_open(
        &self,
        to: &CellCertificate,
        taking_over: &[(VolumeId, Export)],
    ) -> Option<OrderNumber> {
        let taking_over = ids_of(taking_over);
        let is_open = |sent: &&MigrationBatch| {
            sent.destination().is_some_and(|certificate| certificate.lineage == to.lineage)
                && sent.volumes.iter().any(|(volume, _)| !taking_over.contains(volume))
        };
        let open = self.migrations.values().map(|migration| &migration.batch).filter(is_open);
        open.filter_map(|sent| sent.order.as_ref().map(MoveOrder::number)).min()
    }
}

fn ids_of(volumes: &[(VolumeId, Export)]) -> BTreeSet<VolumeId> {
    volumes.iter().map(|&(volume, _)| volume).collect()
}
