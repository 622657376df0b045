//! Volumes leaving for another cell.
//!
//! The old cell stops answering for a volume in the entry that exports it, and the new one starts
//! in the entry that imports it. Each move of a volume has a higher number, so replays do nothing.

use super::orders::check_count;
use super::{Row, State, StateMachine};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use tallyguard_protocol::admin::OpenMove;
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::census::OpenMoveById;
use tallyguard_protocol::envelope::MAX_ADMIN;
use tallyguard_protocol::ids::{Lineage, ProgramId, PublicKey, VolumeId};
use tallyguard_protocol::newcomers::{NEWCOMERS_FROM_LEVEL, is_a_newcomer};
use tallyguard_protocol::order::{Action, MovingVolume, OrderRefused};
use tallyguard_protocol::planted::Bug;
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::transfer::{Export, MigrationBatch, MoveOrder, OrderNumber};
use tallyguard_protocol::wire;

/// For each signing key, so that no key can hold up another's moves.
const MAX_MIGRATIONS: usize = 64;
/// Leaves room in one admin request for the sender's signature and two certificates.
const MAX_MIGRATION_BATCH: usize = MAX_ADMIN - (4 << 10);

/// What one order moved. It stays in the state until the destination has signed for it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Migration {
    pub batch: MigrationBatch,
    pub addresses: Vec<String>,
}

impl Migration {
    /// The key that ordered it. Release 0.1 did not keep the order.
    pub fn signer(&self) -> Option<PublicKey> {
        self.batch.order.as_ref().map(|order| order.signed.delegation().key)
    }
}

impl StateMachine {
    /// What this order for a move would send now, or why it would be refused. It changes nothing.
    pub(super) fn plan_export(&self, order: &MoveOrder) -> Result<Migration, OrderRefused> {
        let action = &order.signed.unverified().action;
        let (ids, to) = action.as_move().expect("the leader vetted it as a move");
        let certificate = to.certificate.unverified();
        if certificate.lineage == self.state.lineage {
            return Err(OrderRefused::SameCell);
        }
        let ids = Vec::from_iter(ids);
        check_count(&ids)?;
        let is_barred = self.state.knows_to_be_leaving(certificate.lineage)
            && !Bug::MoveToALeavingCell.is_planted();
        let has_entry = |name: &str| self.state.floors.programs.contains_key(&ProgramId::new(name));
        let is_too_early = self.state.level >= NEWCOMERS_FROM_LEVEL
            && is_a_newcomer(certificate.lineage, has_entry);
        let in_transit = self.state.in_transit();
        let (mut volumes, mut seen) = (Vec::new(), BTreeSet::new());
        for (at, &id) in ids.iter().enumerate().filter(|&(_, &id)| seen.insert(id)) {
            let is_open = in_transit.contains(&id);
            let export = match *action {
                Action::Move { ref volumes, .. } => {
                    self.export_of(&volumes[at], certificate, is_open)?
                }
                Action::MoveById { .. }
                    if let VolumeState::Live(record) = self.volume_state(id) =>
                {
                    Some(self.next_move(id, record, certificate))
                }
                Action::Resend { delivered_too: true, .. } => self.sent_before(id, certificate),
                _ => self.sent_before(id, certificate).filter(|_| is_open),
            };
            let is_new = !is_open && !matches!(action, Action::Resend { .. });
            if is_barred && is_new && export.is_some() {
                return Err(OrderRefused::CellIsLeaving);
            }
            if is_too_early && is_new && export.is_some() {
                return Err(OrderRefused::CellIsNew);
            }
            volumes.extend(export.map(|export| (id, export)));
        }
        if !self.state.has_room_for_move(order, &volumes) {
            return Err(OrderRefused::TooManyMoves);
        }
        let highest_generation = self.state.imports.highest_generation.as_ref();
        let batch = MigrationBatch {
            order: Some(order.clone()),
            oldest_open: self.state.oldest_open(certificate, &volumes).unwrap_or(order.number()),
            floors: self.state.floors_for_a_move(self.state.floors.levels()),
            // From level 4 the sender adds it, since release 0.3 may have kept a padded copy.
            highest_generation: highest_generation.filter(|_| self.state.level < 4).cloned(),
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
        let to = batch.destination().expect("a planned migration has its order").reference();
        for &(volume, export) in &batch.volumes {
            if let Export::Live(record, binding) = export {
                let volume_state = VolumeState::Moved { to, moves: record.moves };
                self.set(volume, Row { volume_state, binding, exported: Some(Box::new(record)) });
            }
        }
        // The newer order has the operator's latest addresses and signing key.
        let taken_over = ids_of(&batch.volumes);
        retain_volumes(&mut self.state.migrations, |(volume, _)| !taken_over.contains(volume));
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
            _ => Ok(Some(self.next_move(volume.id(), self.record_here(volume)?, to))),
        }
    }

    fn next_move(&self, volume: VolumeId, record: Record, to: &CellCertificate) -> Export {
        // The state's generation also rises with arrivals, which put no record back.
        let own =
            self.state.activation().map_or(self.state.generation, |it| it.unverified().generation);
        let moved = record.moved(own, if self.state.level >= 8 { to.generation } else { 0 });
        Export::Live(moved, self.row(volume).binding)
    }

    /// What this cell can send to `to` once more, without giving up anything.
    fn sent_before(&self, volume: VolumeId, to: &CellCertificate) -> Option<Export> {
        let row = self.row(volume);
        match row.volume_state {
            VolumeState::Moved { to: went, .. } if went.route == to.lineage.route() => {
                // Its owner may have been fenced in what the destination's recovery has lost.
                let is_recovered = self.state.level >= 8 && went.id != to.reference().id;
                let &record = row.exported.as_deref()?;
                let owner = record.owner.filter(|_| !is_recovered);
                Some(Export::Live(Record { owner, ..record }, row.binding))
            }
            VolumeState::Destroyed => Some(Export::Destroyed),
            _ => None,
        }
    }
}

impl State {
    /// It leaves out the moves that have no names: those by id, and those that release 0.1 began.
    pub fn open_move_after(&self, sequence: u64) -> Option<OpenMove> {
        let (open, action) =
            self.open_moves_after(sequence).find(|(_, it)| !it.named_volumes().is_empty())?;
        let mut ids = BTreeSet::from_iter(open.volumes);
        let volumes = action.named_volumes().iter().filter(|it| ids.remove(&it.id()));
        Some(OpenMove { sequence: open.sequence, to: open.to, volumes: volumes.cloned().collect() })
    }

    pub fn open_move_by_id_after(&self, sequence: u64) -> Option<OpenMoveById> {
        let mut later = self.open_moves_after(sequence);
        later.find_map(|(open, action)| matches!(action, Action::MoveById { .. }).then_some(open))
    }

    fn open_moves_after(&self, sequence: u64) -> impl Iterator<Item = (OpenMoveById, &Action)> {
        let later = self.migrations.range((Bound::Excluded(sequence), Bound::Unbounded));
        later.filter_map(|(&sequence, sent)| {
            let action = &sent.batch.order.as_ref()?.signed.unverified().action;
            let volumes = sent.batch.volumes.iter().map(|&(volume, _)| volume).collect();
            Some((
                OpenMoveById { sequence, to: sent.batch.destination()?.lineage, volumes },
                action,
            ))
        })
    }

    /// A volume that has come back did arrive, whatever became of the receipt.
    pub(super) fn end_returned_moves(&mut self) {
        retain_volumes(&mut self.migrations, |&(volume, export)| {
            let is_away = |row: &Row| matches!(row.volume_state, VolumeState::Moved { .. });
            export == Export::Destroyed || self.rows.get(volume).is_some_and(is_away)
        });
    }

    /// The rows keep what was exported, so a resend of what was delivered can still send it.
    pub(super) fn end_moves_to(&mut self, cell: Lineage) {
        self.migrations
            .retain(|_, sent| sent.batch.destination().is_none_or(|to| to.lineage != cell));
    }

    /// A resend has more room, since it is what clears migrations that are stuck.
    fn has_room_for_move(&self, order: &MoveOrder, taking_over: &[(VolumeId, Export)]) -> bool {
        let is_resend = matches!(order.signed.unverified().action, Action::Resend { .. });
        if self.level < 3 {
            return is_resend || self.migrations.len() < MAX_MIGRATIONS;
        }
        let (signer, taking_over) = (order.signed.delegation().key, ids_of(taking_over));
        let stays_open = |sent: &&Arc<Migration>| {
            sent.signer() == Some(signer) && has_more_than(&sent.batch, &taking_over)
        };
        let limit = if is_resend { 2 * MAX_MIGRATIONS } else { MAX_MIGRATIONS };
        self.migrations.values().filter(stays_open).count() < limit
    }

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
                && has_more_than(sent, &taking_over)
        };
        let open = self.migrations.values().map(|migration| &migration.batch).filter(is_open);
        open.filter_map(|sent| sent.order.as_ref().map(MoveOrder::number)).min()
    }
}

/// Drops the other volumes from their migrations, and each migration that then has none.
fn retain_volumes(
    migrations: &mut BTreeMap<u64, Arc<Migration>>,
    stays: impl Fn(&(VolumeId, Export)) -> bool,
) {
    migrations.retain(|_, sent| {
        if !sent.batch.volumes.iter().all(&stays) {
            Arc::make_mut(sent).batch.volumes.retain(&stays);
        }
        !sent.batch.volumes.is_empty()
    });
}

fn has_more_than(batch: &MigrationBatch, volumes: &BTreeSet<VolumeId>) -> bool {
    batch.volumes.iter().any(|(volume, _)| !volumes.contains(volume))
}

fn ids_of(volumes: &[(VolumeId, Export)]) -> BTreeSet<VolumeId> {
    volumes.iter().map(|&(volume, _)| volume).collect()
}
