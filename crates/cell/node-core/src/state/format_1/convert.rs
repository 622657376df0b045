//! From the final state of a format 1 log to today's. A new field gets its value here.

use super::stored;
use crate::state::activation::Activations;
use crate::state::imports::Imports;
use crate::state::moves::Migration;
use crate::state::orders::DecidedOrder;
use crate::state::policy::Floors;
use crate::state::{CommitPoint, Holder, Membership, Peer, Row, State, StateMachine};
use std::collections::BTreeMap;
use std::sync::Arc;
use tallyguard_protocol::cell::MAX_VOLUMES;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::record::{Record, VolumeState};
use tallyguard_protocol::transfer::{Binding, Export, MigrationBatch, OrderNumber};

pub fn state_machine(old: stored::State) -> StateMachine {
    let stored::Floors { node, signer, programs } = old.floors;
    let sent = old.migrations.values().flat_map(|migration| &migration.records);
    let in_transit: BTreeMap<_, _> =
        sent.map(|&(volume, old)| ((volume, old.moves), record(old))).collect();
    let migrations = old.migrations.into_iter();
    let mut state_machine = StateMachine::new(State {
        index: old.index,
        term: old.term,
        lineage: old.lineage,
        generation: old.generation,
        // Every release that converts these logs reads this level.
        level: 2,
        membership: membership(&old.membership),
        floors: Floors { node, signer, programs, revoked: Default::default() },
        migrations: migrations
            .map(|(sequence, old)| (sequence, Arc::new(migration(old))))
            .collect(),
        imports: Imports::default(),
        rules: Default::default(),
        freezes: Default::default(),
        events: Default::default(),
        progress: Default::default(),
        last_order: old.last_order.map(last_order),
        // An identity of that release acted from its first commit.
        activations: Activations { active: true, signed: None },
        volume_limit: MAX_VOLUMES,
        rows: Default::default(),
        level_3: None,
        level_4: None,
        level_5: None,
        level_6: None,
        level_7: None,
        level_8: None,
    });
    for (volume, old) in old.rows {
        let exported = match old {
            stored::VolumeState::Unknown => continue,
            stored::VolumeState::Moved { moves, .. } => in_transit.get(&(volume, moves)),
            _ => None,
        };
        // That release kept no program, so the next claim sets it.
        let (binding, exported) = (Binding::default(), exported.copied().map(Box::new));
        state_machine.set(volume, Row { volume_state: volume_state(old), binding, exported });
    }
    state_machine
}

pub fn commit_point(old: &stored::State) -> CommitPoint {
    let (node, signer) = (old.floors.node, old.floors.signer);
    let programs = old.floors.programs.values().cloned().collect();
    let floors = FloorLevels { node, signer, programs, revoked: Default::default() };
    CommitPoint { index: old.index, term: old.term, floors }
}

pub fn membership(old: &stored::Membership) -> Membership {
    let holder = |&stored::Holder { ref peer, seat, admitted }: &stored::Holder| {
        let &stored::Peer { member, machine, security_version, signer_serial } = peer;
        let peer = Peer { member, machine, security_version, signer_serial };
        (member, Holder { peer, seat, admitted })
    };
    Membership {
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

/// The order names the old identity, so nobody can ask for its receipt.
fn last_order(stored::DecidedOrder { sequence, hash, .. }: stored::DecidedOrder) -> DecidedOrder {
    DecidedOrder { sequence, hash, outcome: Some(Ok(())) }
}

/// That release did not keep the signed order, so the operator must give it again.
fn migration(stored::Migration { records, addresses, .. }: stored::Migration) -> Migration {
    let export = |(volume, old)| (volume, Export::Live(record(old), Binding::default()));
    let batch = MigrationBatch {
        order: None,
        oldest_open: OrderNumber::default(),
        floors: FloorLevels::default(),
        highest_generation: None,
        volumes: records.into_iter().map(export).collect(),
    };
    Migration { batch, addresses }
}

fn volume_state(old: stored::VolumeState) -> VolumeState {
    match old {
        stored::VolumeState::Unknown => VolumeState::Unknown,
        stored::VolumeState::Live(old) => VolumeState::Live(record(old)),
        stored::VolumeState::Destroyed => VolumeState::Destroyed,
        stored::VolumeState::Moved { to, moves } => VolumeState::Moved { to, moves },
    }
}

fn record(old: stored::Record) -> Record {
    let stored::Record { counter, digest, owner, epoch, security_version, moves } = old;
    Record { counter, digest, owner, epoch, security_version, moves }
}
