//! Records in transit between cells.
//!
//! Each side signs with its cell key, which only its admitted nodes hold, so any channel will do.
//! A cell's key alone is not enough to write to another cell: the operator's order travels too.

use crate::authority::Authority;
use crate::cell::CellCertificate;
use crate::floors::FloorLevels;
use crate::ids::{Lineage, MachineTag, ProgramId, VolumeId};
use crate::order::SignedOrder;
use crate::record::{Record, generation_of};
use crate::signed::{Signed, Statement, Untrusted};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Volumes that a cell has given up for good, in a committed entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MigrationBatch {
    /// None for a move that release 0.1 began. It waits until the operator gives the order again.
    pub order: Option<MoveOrder>,
    /// Every order of the source for this destination with a lower number is finished or void.
    pub oldest_open: OrderNumber,
    /// The source's floors. The destination takes nothing while one of its own is lower.
    pub floors: FloorLevels,
    /// Shows that a generation above the source's own exists, if the source has imported from one.
    pub highest_generation: Option<Signed<CellCertificate>>,
    pub volumes: Vec<(VolumeId, Export)>,
}

impl Statement for MigrationBatch {
    const KIND: &'static str = "consignment";
    const NAME: &'static str = "batch of volumes";
}

/// The operator's order for a move, with the certificate of the identity that it was given to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveOrder {
    pub signed: SignedOrder,
    pub given_to: Signed<CellCertificate>,
}

/// An order's place among all that one lineage was given. A recovery may reuse a sequence number.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OrderNumber {
    pub generation: u16,
    pub sequence: u64,
}

/// What the destination learns of one volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Export {
    Live(Record, Binding),
    /// The source keeps its tombstone too.
    Destroyed,
}

/// What a cell keeps beside a volume's record, from the manifests that have claimed it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// The only program that may claim. None until a claim or an order sets it.
    pub program: Option<ProgramId>,
    /// The serial of the key that signed the last claimant's manifest. Before the first claim, this is
    /// the place of a [`crate::naming::EntryTicket`].
    pub signer_serial: u32,
    /// Where the last claimant ran.
    pub machine: Option<MachineTag>,
}

/// A migration batch whose signatures have been checked, that keeps within the operator's order,
/// and whose records are sound. Only [`FromCell::verify_import`] makes one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct Import {
    pub source: Lineage,
    pub order: OrderNumber,
    /// The serial of the key that signed the order.
    pub signer_serial: u32,
    pub oldest_open: OrderNumber,
    pub floors: FloorLevels,
    /// A certificate that the roots signed, of a generation that no record here exceeds.
    pub highest_generation: Signed<CellCertificate>,
    pub volumes: Vec<(VolumeId, Export)>,
}

/// What a cell may take of a migration batch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckedBatch {
    pub import: Import,
    /// Why some volume was left out. One bad record must not strand the others.
    pub left_out: Option<BadMigrationBatch>,
    pub has_limited_signer: bool,
}

/// Why a migration batch is not believed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum BadMigrationBatch {
    #[error(transparent)]
    Untrusted(#[from] Untrusted),
    #[error("the batch of volumes does not carry the operator's order to its sender")]
    NoOrder,
    #[error("the operator's order does not name volume {0}")]
    NotOrdered(VolumeId),
    #[error("volume {0} has a counter from a generation that the roots never signed")]
    Generation(VolumeId),
    #[error("volume {0} has an epoch above its counter, so the cell that sent it is broken")]
    Unsound(VolumeId),
}

/// A statement by a cell, with the roots' word on whose key that is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FromCell<T> {
    #[serde(rename = "card")]
    pub certificate: Signed<CellCertificate>,
    pub statement: Signed<T>,
}

impl<T: Statement> FromCell<T> {
    pub fn verify(&self, authority: &Authority) -> Result<(&CellCertificate, &T), Untrusted> {
        let certificate = authority.verify(&self.certificate)?;
        Ok((certificate, self.statement.verify(certificate.key)?))
    }

    /// See [`Signed::trim`].
    pub fn trim(&mut self, authority: &Authority) {
        authority.trim(&mut self.certificate);
        self.statement.trim(&[self.certificate.unverified().key]);
    }
}

impl FromCell<MigrationBatch> {
    /// Checks that the operator ordered the signer to send these volumes to the cell `receiver`.
    pub fn verify_import(
        &self,
        authority: &Authority,
        receiver: &CellCertificate,
    ) -> Result<CheckedBatch, BadMigrationBatch> {
        let (sender, batch) = self.verify(authority)?;
        let move_order = batch.order.as_ref().ok_or(BadMigrationBatch::NoOrder)?;
        let order = move_order.signed.verify(authority)?;
        let given_to = authority.verify(&move_order.given_to)?;
        let (named, _) = order.action.as_move().ok_or(BadMigrationBatch::NoOrder)?;
        if order.cell != given_to.id() || !is_or_succeeds(sender, given_to) {
            return Err(BadMigrationBatch::NoOrder);
        }
        if !batch.is_for(receiver) {
            return Err(Untrusted::OtherCell(MigrationBatch::NAME).into());
        }
        let mut highest = match &batch.highest_generation {
            Some(certificate) if authority.verify(certificate)?.generation > sender.generation => {
                certificate.clone()
            }
            _ => self.certificate.clone(),
        };
        authority.trim(&mut highest);
        let mut named: BTreeSet<VolumeId> = named.collect();
        let (mut volumes, mut left_out) = (Vec::new(), None);
        for &(volume, export) in &batch.volumes {
            match export {
                _ if !named.remove(&volume) => return Err(BadMigrationBatch::NotOrdered(volume)),
                _ if export.generation() > highest.unverified().generation => {
                    left_out = Some(BadMigrationBatch::Generation(volume));
                }
                Export::Live(record, _) if !record.is_sound() => {
                    left_out = Some(BadMigrationBatch::Unsound(volume));
                }
                _ => volumes.push((volume, export)),
            }
        }
        if let Some(why) = left_out.take_if(|_| volumes.is_empty()) {
            return Err(why);
        }
        let import = Import {
            source: sender.lineage,
            order: move_order.number(),
            signer_serial: move_order.signed.signer_serial(),
            oldest_open: batch.oldest_open.min(move_order.number()),
            floors: batch.floors.clone(),
            highest_generation: highest,
            volumes,
        };
        let has_limited_signer = move_order.signed.delegation().limits.is_some();
        Ok(CheckedBatch { import, left_out, has_limited_signer })
    }
}

impl MigrationBatch {
    /// For the sender, before it signs. See [`Signed::trim`].
    pub fn trim(&mut self, authority: &Authority) {
        if let Some(MoveOrder { signed, given_to }) = &mut self.order {
            signed.trim(authority);
            authority.trim(given_to);
        }
        self.highest_generation.iter_mut().for_each(|it| authority.trim(it));
    }

    /// The identity that the order names as the destination.
    pub fn destination(&self) -> Option<&CellCertificate> {
        let (_, to) = self.order.as_ref()?.signed.unverified().action.as_move()?;
        Some(to.certificate.unverified())
    }

    /// A later identity will do, or a recovery of the destination would strand the volumes.
    pub fn is_for(&self, cell: &CellCertificate) -> bool {
        self.destination().is_some_and(|destination| is_or_succeeds(cell, destination))
    }
}

fn is_or_succeeds(cell: &CellCertificate, named: &CellCertificate) -> bool {
    cell == named || (cell.lineage == named.lineage && cell.generation > named.generation)
}

impl MoveOrder {
    pub fn number(&self) -> OrderNumber {
        let generation = self.given_to.unverified().generation;
        OrderNumber { generation, sequence: self.signed.unverified().sequence }
    }
}

impl Export {
    /// The generation that a cell must have reached to go on counting for this volume.
    pub fn generation(&self) -> u16 {
        match self {
            Self::Live(record, _) => generation_of(record.counter),
            Self::Destroyed => 0,
        }
    }
}
