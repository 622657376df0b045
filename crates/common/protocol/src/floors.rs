//! Comparing the security floors of cells.

use crate::ids::{Hash, Lineage, MachineTag};
use crate::leavers::{leaver_entry, leaver_in};
use crate::order::Action;
use crate::status::CellView;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Of its content's hash, in a file's name.
const DIGITS: usize = 32;

/// How high each of a cell's floors stands, which machines it has revoked, and which cells it knows
/// to be leaving.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FloorLevels {
    pub node: u32,
    pub signer: u32,
    pub programs: BTreeMap<String, u32>,
    #[serde(default)]
    pub revoked: BTreeSet<MachineTag>,
}

impl FloorLevels {
    /// The floor that `action` sets, if it sets one.
    pub fn of(action: &Action) -> Option<Self> {
        let mut floors = Self::default();
        match *action {
            Action::NodeFloor(version) => floors.node = version,
            Action::SignerFloor(serial) => floors.signer = serial,
            Action::ProgramFloor { ref program, version } => {
                floors.programs.insert(program.clone(), version);
            }
            Action::RevokeMachine(machine) => _ = floors.revoked.insert(machine),
            Action::CellLeaves(cell) => _ = floors.programs.insert(leaver_entry(cell), 1),
            _ => return None,
        }
        Some(floors)
    }

    /// The orders that would leave none of these floors below `other`'s.
    pub fn orders_to_reach(&self, other: &Self) -> Vec<Action> {
        let mut orders = Vec::new();
        orders.extend((self.node < other.node).then_some(Action::NodeFloor(other.node)));
        orders.extend((self.signer < other.signer).then_some(Action::SignerFloor(other.signer)));
        for (program, &version) in &other.programs {
            let own = self.programs.get(program).copied().unwrap_or(0);
            orders.extend(match leaver_in(program) {
                _ if own >= version => None,
                Some(cell) => (own == 0).then_some(Action::CellLeaves(cell)),
                None => Some(Action::ProgramFloor { program: program.clone(), version }),
            });
        }
        orders.extend(other.revoked.difference(&self.revoked).copied().map(Action::RevokeMachine));
        orders
    }

    /// What the name of a file with these floors ends in, before its extension.
    pub fn digest(&self) -> String {
        format!("{:.DIGITS$}", Hash::of("tallyguard floor", self))
    }

    /// Whether a file with this stem is named after other floors, and so has lost them.
    pub fn belie(&self, stem: &str) -> bool {
        let is_digest =
            |it: &&str| it.len() == DIGITS && it.chars().all(|it| it.is_ascii_hexdigit());
        stem.rsplit('-').next().filter(is_digest).is_some_and(|named| named != self.digest())
    }

    pub fn is_leaving(&self, cell: Lineage) -> bool {
        self.programs.get(&leaver_entry(cell)) > Some(&0)
    }

    /// Those that protect volumes, and so must be as high in any cell that one moves to.
    pub fn for_a_move(mut self) -> Self {
        self.programs.retain(|entry, _| leaver_in(entry).is_none());
        self
    }

    /// Whether these shut out all that `other` does.
    pub fn cover(&self, other: &Self) -> bool {
        self.orders_to_reach(other).is_empty()
    }

    /// Raises each floor that is below `other`'s.
    pub fn raise_to(&mut self, other: &Self) {
        self.node = self.node.max(other.node);
        self.signer = self.signer.max(other.signer);
        self.revoked.extend(&other.revoked);
        for (program, &version) in other.programs.iter().filter(|(_, version)| **version > 0) {
            let floor = self.programs.entry(program.clone()).or_default();
            *floor = version.max(*floor);
        }
    }
}

impl From<&CellView> for FloorLevels {
    fn from(view: &CellView) -> Self {
        let programs =
            view.program_floors.iter().filter(|(_, version)| *version > 0).cloned().collect();
        let revoked = view.revoked_machines.clone();
        Self { node: view.node_floor, signer: view.signer_floor, programs, revoked }
    }
}

impl Action {
    /// A revocation counts as one: it too shuts senders out for good, and follows their volumes.
    /// So does the word that a cell is leaving, which foundings and recoveries must carry.
    pub fn raises_a_floor(&self) -> bool {
        FloorLevels::of(self).is_some()
    }
}
