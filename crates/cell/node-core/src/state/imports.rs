//! Volumes arriving from another cell.
//!
//! Each of the operator's orders brings volumes in once. Otherwise the key of a cell that a volume
//! left long ago could use the old order again, with a record of its own making.

use super::{Outcome, Row, StateMachine};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::ids::{Lineage, VolumeId};
use tallyguard_protocol::order::OrderRefused;
use tallyguard_protocol::record::VolumeState;
use tallyguard_protocol::signed::Signed;
use tallyguard_protocol::transfer::{Binding, CheckedBatch, Export, Import, OrderNumber};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Imports {
    used: BTreeMap<Lineage, UsedOrders>,
    /// Volumes that are live here, and that another cell has offered with another history.
    pub conflicts: BTreeSet<VolumeId>,
    /// The certificate that vouches for this cell's generation, if an import has raised it.
    pub highest_generation: Option<Signed<CellCertificate>>,
}

/// One source's orders that can bring nothing more.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct UsedOrders {
    all_below: OrderNumber,
    others: BTreeSet<OrderNumber>,
}

impl Imports {
    pub fn has_used(&self, import: &Import) -> bool {
        let used = self.used.get(&import.source);
        used.is_some_and(|it| import.order < it.all_below || it.others.contains(&import.order))
    }

    fn mark_used(&mut self, import: &Import) {
        let UsedOrders { all_below, others } = self.used.entry(import.source).or_default();
        *all_below = import.oldest_open.max(*all_below);
        others.insert(import.order);
        others.retain(|order| order >= all_below);
    }
}

/// What an exported volume means to this cell.
#[derive(PartialEq, Eq)]
enum ExportNews {
    New,
    /// The cell has it, or something later.
    Known,
    Conflict,
}

impl StateMachine {
    /// A refusal that an entry would not change or record, so that repeats stay out of the log.
    fn certain_refusal(&self, import: &Import) -> Option<OrderRefused> {
        if self.state.imports.has_used(import) {
            let unsettled = |&&(volume, export): &&(VolumeId, Export)| {
                self.arrival(import, volume, export) != ExportNews::Known
            };
            let &(volume, _) = import.volumes.iter().find(unsettled)?;
            let is_conflict = self.state.imports.conflicts.contains(&volume);
            Some(if is_conflict { OrderRefused::Conflict(volume) } else { OrderRefused::OrderUsed })
        } else if import.signer_serial < self.state.floors.signer {
            Some(OrderRefused::SignerRetired)
        } else {
            let needed = self.state.floors_for_a_move(import.floors.clone());
            (!self.state.floors.levels().cover(&needed)).then_some(OrderRefused::FloorsLower)
        }
    }

    /// Why the leader should not propose `batch`, if there is a reason.
    pub fn objection_to(&self, batch: &CheckedBatch) -> Option<String> {
        let CheckedBatch { import, left_out, has_limited_signer } = batch;
        let new = || self.state.count_new(import.volumes.iter().map(|&(volume, _)| volume));
        match self.certain_refusal(import) {
            Some(refusal) => Some(refusal.to_string()),
            None if self.state.imports.has_used(import) => {
                left_out.as_ref().map(|it| it.to_string())
            }
            None => (*has_limited_signer && new() > self.state.room_for_limited_keys())
                .then(|| OrderRefused::ShareOfRecordsUsed.to_string()),
        }
    }

    /// Takes every volume that it can. One conflict must not strand the others.
    pub(super) fn import(&mut self, import: &Import) -> Outcome {
        if let Some(refusal) = self.certain_refusal(import) {
            return Err(refusal);
        }
        let mut outcome = Ok(());
        for &(volume, export) in &import.volumes {
            match self.arrival(import, volume, export) {
                ExportNews::New => self.take(volume, export, &import.highest_generation),
                ExportNews::Known => {}
                ExportNews::Conflict => {
                    self.state.imports.conflicts.insert(volume);
                    outcome = Err(OrderRefused::Conflict(volume));
                }
            }
        }
        self.state.imports.mark_used(import);
        if self.state.level >= 3 {
            self.state.end_returned_moves();
        }
        outcome
    }

    fn arrival(&self, import: &Import, volume: VolumeId, export: Export) -> ExportNews {
        match (self.volume_state(volume), export) {
            (VolumeState::Unknown, _) => ExportNews::New,
            (VolumeState::Moved { moves, .. }, Export::Live(record, _)) if moves < record.moves => {
                ExportNews::New
            }
            (VolumeState::Moved { to, .. }, Export::Destroyed)
                if to.route == import.source.route() =>
            {
                // If the order has been used, the volume left for its source afterwards.
                let is_overtaken = self.state.level >= 3 && self.state.imports.has_used(import);
                if is_overtaken { ExportNews::Known } else { ExportNews::New }
            }
            (VolumeState::Live(ours), Export::Live(theirs, _)) if !ours.follows(&theirs) => {
                ExportNews::Conflict
            }
            _ => ExportNews::Known,
        }
    }

    fn take(
        &mut self,
        volume: VolumeId,
        export: Export,
        highest_generation: &Signed<CellCertificate>,
    ) {
        // A volume that nobody has claimed since its old cell's recovery still has an earlier generation's counter.
        // Its next claim must jump as it would have there, past whatever that recovery has lost.
        let generation = match export {
            Export::Live(..) if self.state.level >= 8 => highest_generation.unverified().generation,
            _ => export.generation(),
        };
        if generation > self.state.generation {
            self.state.generation = generation;
            self.state.imports.highest_generation = Some(highest_generation.clone());
        }
        let row = match export {
            Export::Live(record, binding) => Row::new(VolumeState::Live(record), binding),
            Export::Destroyed => Row::new(VolumeState::Destroyed, Binding::default()),
        };
        self.set(volume, row);
    }
}
