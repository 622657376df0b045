//! From the final state of a format 1 log to today's. A new field gets its value here.

use super::stored;
use crate::state::activation::Activations;
use crate::state::moves::Shipment;
use crate::state::orders::LastOrder;
use crate::state::policy::Floors;
use crate::state::table::Rows;
use crate::state::{Holder, Ledger, Peer, Roster, State};
use std::sync::Arc;
use tallyguard_protocol::record::{Record, Standing};
use tallyguard_protocol::transfer::Consignment;

pub fn ledger(old: stored::State) -> Ledger {
    let stored::Floors { node, signer, programs } = old.floors;
    let shipments = old.shipments.into_iter();
    let mut ledger = Ledger::new(State {
        index: old.index,
        term: old.term,
        lineage: old.lineage,
        generation: old.generation,
        roster: roster(&old.roster),
        floors: Floors { node, signer, programs },
        shipments: shipments.map(|(sequence, old)| (sequence, Arc::new(shipment(old)))).collect(),
        last_order: old.last_order.map(last_order),
        // An identity of that release acted from its first commit.
        activations: Activations { active: true, signed: Vec::new() },
        rows: Rows::default(),
    });
    for (volume, old) in old.rows {
        ledger.set(volume, standing(old));
    }
    ledger
}

pub fn roster(old: &stored::Roster) -> Roster {
    let holder = |&stored::Holder { ref peer, seat, admitted }: &stored::Holder| {
        let &stored::Peer { member, machine, security_version, signer_serial } = peer;
        let peer = Peer { member, machine, security_version, signer_serial };
        (member, Holder { peer, seat, admitted })
    };
    Roster {
        seats: old.seats.clone(),
        retired: old.retired.clone(),
        members: old.members.values().map(holder).collect(),
        voters: old.voters.clone(),
        outgoing: old.outgoing.clone(),
        wanted_voters: old.wanted_voters,
        permit: None,
        changed: old.changed,
    }
}

/// Only its number counts. The order names the old identity, so nobody can ask for its receipt.
fn last_order(stored::LastOrder { sequence, hash, .. }: stored::LastOrder) -> LastOrder {
    LastOrder { sequence, hash, outcome: Ok(()) }
}

fn shipment(stored::Shipment { to, generation, records, addresses }: stored::Shipment) -> Shipment {
    let records = records.into_iter().map(|(volume, old)| (volume, record(old))).collect();
    Shipment { consignment: Consignment { to, generation, records }, addresses }
}

fn standing(old: stored::Standing) -> Standing {
    match old {
        stored::Standing::Unknown => Standing::Unknown,
        stored::Standing::Live(old) => Standing::Live(record(old)),
        stored::Standing::Destroyed => Standing::Destroyed,
        stored::Standing::Moved { to, moves } => Standing::Moved { to, moves },
    }
}

fn record(old: stored::Record) -> Record {
    let stored::Record { counter, digest, owner, epoch, security_version, moves } = old;
    Record { counter, digest, owner, epoch, security_version, moves }
}
