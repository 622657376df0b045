//! The record of events is the same on every member, misses no claim, and blames nobody falsely.

use crate::fleet::{Program, ProgramId};
use crate::hard::Hard;
use crate::mesh::NodeId;
use crate::world::{Checked, World};
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::event::{DetailedEvent, EventKind, RecordedEvent};
use tallyguard_protocol::ids::{CellId, OwnerId};

#[derive(Default)]
pub struct Events {
    numbered: BTreeMap<(CellId, u64), DetailedEvent>,
    claimants: BTreeSet<OwnerId>,
}

impl Events {
    pub fn check_claim_is_recorded(&self, owner: OwnerId) -> Checked {
        let is_recorded = self.claimants.contains(&owner);
        if is_recorded { Ok(()) } else { Err("an owner whose claim is not on record".into()) }
    }
}

impl World {
    pub fn audit_event(&mut self, id: NodeId, detailed: DetailedEvent) {
        let RecordedEvent { number, event } = detailed.recorded;
        let identity = self.nodes[id].identity.expect("a member has an identity");
        let (program, cell) = (Program::id_of(event.launch), self.nodes[id].place.cell);
        // The simulator's own reader is no launch, and asks about every volume.
        let truth = (program != ProgramId::MAX).then(|| self.caller(program, cell));
        let first = *self.audit.events.numbered.entry((identity, number)).or_insert(detailed);
        let fault = match event.kind {
            _ if first != detailed => Some("another member has another event of that number"),
            _ if truth
                .is_some_and(|it| (event.volume, event.machine) != (it.volume, it.machine)) =>
            {
                Some("it names another volume or machine than its launch's")
            }
            EventKind::Claimed => {
                self.audit.events.claimants.insert(event.launch);
                None
            }
            EventKind::Fenced => {
                self.reach(Hard::FencingRecorded);
                (!self.programs[program].has_booted).then_some("its launch never owned the volume")
            }
            EventKind::Interrupted => None,
            EventKind::Refused(_) => {
                self.reach(Hard::RefusalRecorded);
                None
            }
        };
        if let Some(fault) = fault {
            self.violate(format!("node {id}, event {number}, {event:?}: {fault}"));
        }
    }
}
