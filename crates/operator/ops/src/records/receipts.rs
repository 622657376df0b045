//! The cell's signed receipts that the operator keeps. A recovery refuses logs that lack them.
//!
//! Each has a file of its own, so neither a replayed receipt nor an old copy of the mesh directory
//! laid over this one can hide a later receipt.

use crate::cell::Cell;
use crate::files::document::{Document, create_dir, exists, list_documents, replace_file};
use crate::invalid;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use tallyguard_protocol::activation::Activation;
use tallyguard_protocol::founding::{Charter, LastOrder};
use tallyguard_protocol::ids::CellId;
use tallyguard_protocol::order::{Order, Receipt};
use tallyguard_protocol::signed::Statement;
use tallyguard_protocol::transfer::FromCell;

impl Document for FromCell<Receipt> {
    const FORMAT: &'static str = "activation receipt";
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct OrderReceipt {
    sequence: u64,
    receipt: FromCell<Receipt>,
}

impl Document for OrderReceipt {
    const FORMAT: &'static str = "order receipt";
}

impl OrderReceipt {
    pub fn signer(&self) -> CellId {
        self.receipt.certificate.unverified().id()
    }

    pub fn order(&self) -> LastOrder {
        let hash = self.receipt.statement.unverified().subject;
        LastOrder { sequence: self.sequence, hash, is_carried_out: true }
    }

    /// A successor uses the numbers of lost orders again, so the generation comes first.
    pub fn rank(&self) -> (u16, u64) {
        (self.receipt.certificate.unverified().generation, self.sequence)
    }

    /// Whether `charter` succeeds the identity that carried out the order, and started from logs that lack it.
    pub fn is_lost_by(&self, charter: &Charter) -> bool {
        let mut plan = charter.body.recovery.iter().flat_map(|plan| &plan.detail);
        charter.predecessors().contains(&self.signer())
            && plan.any(|plan| self.order().check_reached_by(plan.last_order).is_err())
    }
}

pub(crate) struct Receipts<'a> {
    cell: &'a Cell,
    dir: PathBuf,
}

impl<'a> Receipts<'a> {
    pub fn of(cell: &'a Cell) -> Self {
        Self { cell, dir: cell.dir.join("receipts") }
    }

    /// Finds out, before an order is sent, if its receipt could not be kept.
    pub fn prepare(&self) -> Result<()> {
        create_dir(&self.dir)?;
        let probe = tempfile::tempfile_in(&self.dir);
        probe.map(drop).with_context(|| format!("cannot keep receipts in {:?}", self.dir))
    }

    /// Keeps the verified `receipt` for `order`, in place of those for earlier orders.
    pub fn keep_order(&self, order: &Order, receipt: &FromCell<Receipt>) -> Result<()> {
        // A refusal changes nothing, and may not even have used the order's number.
        if receipt.statement.unverified().outcome.is_err() {
            return Ok(());
        }
        self.add(&OrderReceipt { sequence: order.sequence, receipt: receipt.clone() })?;
        for (_, path) in self.orders()?.range(..order.sequence) {
            // Another command may have removed it first, and one that stays does no harm.
            std::fs::remove_file(path).ok();
        }
        Ok(())
    }

    /// Replaces only a receipt of the same number.
    pub fn add(&self, kept: &OrderReceipt) -> Result<()> {
        create_dir(&self.dir)?;
        kept.replace(&self.order_path(kept.sequence))
    }

    /// Leaves out an order only if a successor has served without it, since no later log can have it.
    pub fn last_order(&self) -> Result<Option<LastOrder>> {
        Ok(self.last()?.map(|kept| kept.order()))
    }

    /// The verified receipt for that order.
    pub fn last(&self) -> Result<Option<OrderReceipt>> {
        let current = Charter::load_if_there(&self.cell.charter_path())?;
        for (number, path) in self.orders()?.into_iter().rev() {
            let kept @ OrderReceipt { sequence, .. } = OrderReceipt::load(&path)?;
            self.verify(&kept.receipt, &path)?;
            if sequence != number {
                return Err(invalid!("{path:?} has been altered, and now names order {sequence}"));
            }
            match &current {
                Some(current) if self.is_lost_for_good(&kept, current)? => {}
                _ => return Ok(Some(kept)),
            }
        }
        Ok(None)
    }

    fn is_lost_for_good(&self, kept: &OrderReceipt, current: &Charter) -> Result<bool> {
        let line = [vec![current.id()], current.predecessors()].concat();
        let since = Vec::from_iter(line.into_iter().take_while(|&id| id != kept.signer()));
        Ok(kept.is_lost_by(current) && self.any_has_served(&since)?)
    }

    /// Whether one of these successors has signed what only an activated identity signs: a receipt
    /// that is kept here, or an answer that was noted. A file that is damaged shows nothing.
    pub fn any_has_served(&self, successors: &[CellId]) -> Result<bool> {
        for &id in successors {
            if exists(&self.served_path(id))? {
                return Ok(true);
            }
        }
        Ok(list_documents(&self.dir)?.iter().any(|path| {
            let signed = OrderReceipt::load(path).map(|it| it.receipt);
            signed.or_else(|_| FromCell::load(path)).is_ok_and(|signed| {
                successors.contains(&signed.certificate.unverified().id())
                    && self.verify(&signed, path).is_ok_and(|it| it.outcome.is_ok())
            })
        }))
    }

    /// Notes that `successor` has answered a challenge.
    pub fn note_as_served(&self, successor: CellId) -> Result<()> {
        create_dir(&self.dir)?;
        replace_file(&self.served_path(successor), &[], false)
    }

    fn served_path(&self, successor: CellId) -> PathBuf {
        self.dir.join(format!("served-{successor}"))
    }

    /// Whether `order`'s own identity has given a receipt for its number, or for a later one. A file
    /// that is damaged shows nothing.
    pub fn show_as_used(&self, order: &Order) -> Result<bool> {
        Ok(self.orders()?.values().any(|path| {
            OrderReceipt::load(path).is_ok_and(|OrderReceipt { sequence, receipt }| {
                sequence >= order.sequence
                    && self.verify(&receipt, path).is_ok()
                    && receipt.certificate.unverified().id() == order.cell
            })
        }))
    }

    pub fn order_path(&self, sequence: u64) -> PathBuf {
        self.dir.join(format!("order-{sequence}.json"))
    }

    pub fn keep_activation(&self, charter: &Charter, receipt: &FromCell<Receipt>) -> Result<()> {
        create_dir(&self.dir)?;
        receipt.replace(&self.activation_path(charter))
    }

    pub fn has_activation(&self, charter: &Charter) -> Result<bool> {
        Ok(self.activation(charter)?.is_some())
    }

    /// The word of `charter`'s own identity that it has been activated.
    pub fn activation(&self, charter: &Charter) -> Result<Option<FromCell<Receipt>>> {
        let path = self.activation_path(charter);
        let Some(signed) = FromCell::load_if_there(&path)? else { return Ok(None) };
        let receipt = self.verify(&signed, &path)?;
        let is_proof = signed.certificate.unverified().id() == charter.id()
            && receipt.subject == Activation::of(charter).hash()
            && receipt.outcome.is_ok();
        Ok(is_proof.then_some(signed))
    }

    fn activation_path(&self, charter: &Charter) -> PathBuf {
        self.dir.join(format!("activation-{}.json", charter.generation()))
    }

    fn orders(&self) -> Result<BTreeMap<u64, PathBuf>> {
        let numbered = |path: PathBuf| {
            let sequence = path.file_stem()?.to_str()?.strip_prefix("order-")?.parse().ok()?;
            Some((sequence, path))
        };
        Ok(list_documents(&self.dir)?.into_iter().filter_map(numbered).collect())
    }

    fn verify<'r>(&self, signed: &'r FromCell<Receipt>, path: &Path) -> Result<&'r Receipt> {
        let verified = signed.verify(&self.cell.authority);
        let (certificate, receipt) = verified.map_err(|error| invalid!("{path:?}: {error}"))?;
        if certificate.lineage != self.cell.rules()?.lineage() {
            return Err(invalid!(
                "{path:?} is a receipt from another cell than {}",
                self.cell.name
            ));
        }
        Ok(receipt)
    }
}
