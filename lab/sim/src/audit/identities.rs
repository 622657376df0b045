//! A cell's identities form one line, and none does more than it has been allowed.

use crate::mesh::NodeId;
use crate::world::World;
use std::collections::{BTreeMap, BTreeSet};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::ids::{CellId, MachineTag};

#[derive(Default)]
pub struct Identities {
    /// By cell, every charter that enough roots have signed, whatever became of it.
    signed: BTreeMap<usize, Vec<Charter>>,
    /// By cell, the last identity that was confirmed, or else the founding that was activated.
    latest: BTreeMap<usize, Charter>,
    /// Those that the operator has signed an activation for, with the right to do so.
    activated: BTreeSet<CellId>,
    /// What was recorded, or pending in the directory, when each charter was signed.
    shut_out: BTreeMap<CellId, FloorLevels>,
}

fn is_or_follows(charter: &Charter, earlier: &Charter) -> bool {
    charter.id() == earlier.id() || charter.predecessors().contains(&earlier.id())
}

impl World {
    pub fn signed_charters(&self, cell: usize) -> &[Charter] {
        self.audit.identities.signed.get(&cell).map_or(&[], Vec::as_slice)
    }

    /// The identity that a recovery from `source` would go back on, if there is one.
    pub fn passed_over_by(&self, cell: usize, source: &Charter) -> Option<&Charter> {
        Some(self.latest_identity(cell)).filter(|latest| !is_or_follows(source, latest))
    }

    pub fn latest_identity(&self, cell: usize) -> &Charter {
        self.audit.identities.latest.get(&cell).unwrap_or_else(|| self.cells[cell].charter())
    }

    pub fn audit_signed_charter(&mut self, cell: usize, charter: &Charter) {
        let mut floors = self.cells[cell].office.directory.floors.clone();
        floors.revoked.extend(self.audit.floors.revoked_by(cell));
        self.audit.identities.shut_out.insert(charter.id(), floors);
        self.audit.identities.signed.entry(cell).or_default().push(charter.clone());
    }

    /// From now on the identity may serve, and its floors count as recorded.
    pub fn audit_confirmation(&mut self, cell: usize, charter: &Charter) {
        if let Some(rival) = self.passed_over_by(cell, charter).map(Charter::id) {
            self.violate_later(format!(
                "two successors are confirmed: {rival} and {}",
                charter.id()
            ));
        }
        self.audit.identities.latest.insert(cell, charter.clone());
        self.audit_recorded(cell, &charter.floors());
    }

    /// A directory may lack the confirmation, and then the nodes must refuse.
    pub fn audit_activation(&mut self, cell: usize, charter: &Charter) {
        if self.latest_identity(cell).id() == charter.id() {
            self.audit.identities.activated.insert(charter.id());
        }
    }

    /// An identity that may yet be abandoned must do nothing that outlives it.
    pub fn audit_activated(&mut self, id: NodeId, deed: &str) {
        let activated = &self.audit.identities.activated;
        if !self.nodes[id].identity.is_some_and(|identity| activated.contains(&identity)) {
            self.violate_later(format!("node {id} {deed}, though its identity was not activated"));
        }
    }

    /// The node has taken part in its identity's activation, after which it deletes the old logs.
    pub fn audit_has_read_its_logs(&mut self, id: NodeId) {
        if self.nodes[id].holds_unread_logs {
            self.violate_later(format!(
                "node {id} is activated beside a log that no plan has read"
            ));
        }
    }

    /// The node has been given its identity's secret.
    pub fn audit_admission(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let floors = node.identity.and_then(|it| self.audit.identities.shut_out.get(&it));
        if floors.is_some_and(|floors| {
            floors.revoked.contains(&MachineTag::new(node.peer.machine))
                || node.peer.security_version < floors.node.max(floors.signer)
        }) {
            self.violate(format!("node {id} has the secret, though it was shut out beforehand"));
        }
    }
}
