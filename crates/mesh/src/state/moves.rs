//! Volumes leaving for another cell, and arriving from one.
//!
//! The old cell stops answering for a volume in the entry that exports it, and the new one starts
//! in the entry that imports it. Each move of a volume has a higher number, so replays do nothing.

use super::{Ledger, Outcome};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tallyguard_protocol::ids::VolumeId;
use tallyguard_protocol::order::{Destination, MAX_ORDER_VOLUMES, MovingVolume, OrderRefused};
use tallyguard_protocol::record::{Record, Standing, generation_of};
use tallyguard_protocol::transfer::Consignment;

const MAX_SHIPMENTS: usize = 64;

/// What one order moved. It stays in the state until the destination has signed for it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Shipment {
    pub consignment: Consignment,
    pub addresses: Vec<String>,
}

impl Ledger {
    pub(super) fn export(
        &mut self,
        sequence: u64,
        volumes: &[MovingVolume],
        to: &Destination,
    ) -> Outcome {
        let card = to.card.unverified();
        if card.lineage == self.state.lineage {
            return Err(OrderRefused::SameCell);
        } else if volumes.len() > MAX_ORDER_VOLUMES {
            return Err(OrderRefused::TooManyVolumes);
        } else if self.state.shipments.len() >= MAX_SHIPMENTS {
            return Err(OrderRefused::TooManyMoves);
        }
        let (cell, mut records) = (card.reference(), Vec::new());
        for MovingVolume { born_in, name } in volumes {
            let volume = VolumeId::new(*born_in, name);
            let record = match self.standing(volume) {
                Standing::Live(record) => record,
                Standing::Unknown if *born_in == self.state.lineage => Record::UNBORN,
                Standing::Destroyed => continue,
                Standing::Moved { to, .. } if to.route == cell.route => continue,
                Standing::Moved { .. } | Standing::Unknown => {
                    return Err(OrderRefused::NotHere(volume));
                }
            };
            records.push((volume, Record { moves: record.moves + 1, ..record }));
        }
        for &(volume, Record { moves, .. }) in &records {
            self.set(volume, Standing::Moved { to: cell, moves });
        }
        let consignment = Consignment { to: card.lineage, generation: card.generation, records };
        self.state
            .shipments
            .insert(sequence, Arc::new(Shipment { consignment, addresses: to.addresses.clone() }));
        Ok(())
    }

    pub(super) fn import(&mut self, records: &[(VolumeId, Record)]) {
        for &(volume, record) in records {
            let is_news = match self.standing(volume) {
                Standing::Unknown => true,
                Standing::Moved { moves, .. } => moves < record.moves,
                Standing::Live(_) | Standing::Destroyed => false,
            };
            if is_news {
                self.set(volume, Standing::Live(record));
                self.state.generation = self.state.generation.max(generation_of(record.counter));
            }
        }
    }
}
