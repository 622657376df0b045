//! What has happened to each floor's orders: who asked for it, and which withdrawals came between.
//!
//! A note is a fact, and never changes. It names the earlier notes that it answers, so the order of two
//! is known without a clock, and directories merge by taking each other's files.

use crate::cell::Cell;
use crate::files::config::Name;
use crate::files::document::{Document, create_dir, exists, list, list_documents, parent};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::order::{Action, Order};

pub(crate) const DIR: &str = "floor-notes";

/// Whom an order was meant for. The name of its file says so, and so that lasts just as long as the file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    OneCell,
    AllCells,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FloorEvent {
    /// A command asks for it, and will sign a new order.
    Given,
    /// A command asks for it with this order, whose number may be used already.
    Submitted(Order, Scope),
    /// This order is sent while its number is free.
    Sent(Order),
    /// This withdrawal comes while it is pending.
    Withdrawn(Order),
    Enforced,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FloorNote {
    id: Hash,
    cell: Name,
    event: FloorEvent,
    answers: BTreeSet<Hash>,
}

impl Document for FloorNote {
    const FORMAT: &'static str = "note on a floor";
}

impl FloorNote {
    pub fn keep(&self, path: &Path) -> Result<()> {
        create_dir(parent(path)).and_then(|()| self.replace(path))
    }
}

/// All the notes on one floor.
#[derive(Debug, Clone, Default)]
pub(crate) struct FloorHistory(BTreeMap<Hash, FloorNote>);

impl FloorHistory {
    pub fn read(meshes: &[&Path], floor: &Action) -> Result<Self> {
        let mut history = Self::default();
        for mesh in meshes {
            for path in list_documents(&dir(mesh, floor))? {
                history.insert(FloorNote::load_if_there(&path)?);
            }
        }
        Ok(history)
    }

    fn insert(&mut self, note: Option<FloorNote>) {
        self.0.extend(note.map(|note| (note.id, note)));
    }

    fn is_enforced_by(&self, cell: &Name) -> bool {
        self.0.values().any(|note| note.cell == *cell && note.event == FloorEvent::Enforced)
    }

    pub fn was_given_to_any_but(&self, cell: &Name) -> bool {
        self.0.values().any(|note| {
            note.cell != *cell
                && matches!(note.event, FloorEvent::Given | FloorEvent::Submitted(..))
        })
    }

    /// The cells in which it was withdrawn, and has not since been asked for or enforced by `wanted_by`.
    /// If that has an order of its own, the withdrawal's cell will do too. For a new cell, any will.
    pub fn withdrawn_in(&self, wanted_by: Option<&Name>) -> Vec<&Name> {
        let is_answered = |withdrawal: &FloorNote| {
            let counts = |note: &&FloorNote| {
                wanted_by.is_none_or(|to| {
                    note.cell == *to
                        || matches!(note.event, FloorEvent::Submitted(_, Scope::AllCells))
                        || note.cell == withdrawal.cell && !self.requests(to).is_empty()
                })
            };
            self.0.values().filter(counts).any(|note| {
                note.answers.contains(&withdrawal.id) || note.event == FloorEvent::Enforced
            })
        };
        let withdrawals =
            self.0.values().filter(|note| matches!(note.event, FloorEvent::Withdrawn(_)));
        withdrawals.filter(|note| !is_answered(note)).map(|note| &note.cell).collect()
    }

    /// The requests to `cell` for which no later one stands.
    pub fn requests(&self, cell: &Name) -> Vec<(Hash, &FloorEvent)> {
        let answered = BTreeSet::from_iter(self.0.values().flat_map(|note| &note.answers));
        let open =
            self.0.values().filter(|note| note.cell == *cell && !answered.contains(&note.id));
        open.filter(|note| !matches!(note.event, FloorEvent::Withdrawn(_) | FloorEvent::Enforced))
            .map(|note| (note.id, &note.event))
            .collect()
    }

    /// Earlier requests count for nothing unless the floor still `is_on_file`.
    fn next(&self, cell: &Name, event: FloorEvent, is_on_file: bool) -> FloorNote {
        let comes_after = |note: &&FloorNote| match (&note.event, &event) {
            (FloorEvent::Withdrawn(_), FloorEvent::Given) => true,
            (FloorEvent::Withdrawn(withdrawal), FloorEvent::Submitted(order, _)) => {
                order.cell != withdrawal.cell || order.sequence > withdrawal.sequence
            }
            _ => false,
        };
        let mut answers = BTreeSet::from_iter(self.0.values().filter(comes_after).map(|it| it.id));
        if matches!(event, FloorEvent::Given | FloorEvent::Sent(_)) || !is_on_file {
            answers.extend(self.requests(cell).into_iter().map(|(id, _)| id));
        }
        FloorNote { id: Hash::random(), cell: cell.clone(), event, answers }
    }
}

/// Returns the note's file. A damaged note is passed over here, since it must stop no revocation.
pub(crate) fn add(
    cell: &Cell,
    floor: &Action,
    event: FloorEvent,
    is_on_file: bool,
) -> Result<PathBuf> {
    let (dir, mut history) = (dir(cell.mesh_path(), floor), FloorHistory::default());
    for path in list_documents(&dir)? {
        history.insert(FloorNote::load_if_sound(&path)?);
    }
    let note = history.next(&cell.name, event, is_on_file);
    let path = dir.join(format!("{:.32}.json", note.id));
    note.keep(&path).map(|()| path)
}

/// A charter may have thousands of floors, so only those with a history get the note.
pub(crate) fn add_enforced(cell: &Cell, floors: &FloorLevels) -> Result<()> {
    for floor in FloorLevels::default().orders_to_reach(floors) {
        let is_due =
            |history: FloorHistory| !history.0.is_empty() && !history.is_enforced_by(&cell.name);
        if FloorHistory::read(&[cell.mesh_path()], &floor).map_or(true, is_due) {
            add(cell, &floor, FloorEvent::Enforced, true)?;
        }
    }
    Ok(())
}

/// The notes that only `copy` has, each with its place in `mesh`.
pub(crate) fn only_in(copy: &Path, mesh: &Path) -> Result<Vec<(FloorNote, PathBuf)>> {
    let mut lacking = Vec::new();
    for dir in list(&copy.join(DIR))?.iter().filter(|it| it.is_dir()) {
        for path in list_documents(dir)? {
            let own = mesh.join(path.strip_prefix(copy)?);
            if !exists(&own)? {
                lacking.push((FloorNote::load(&path)?, own));
            }
        }
    }
    Ok(lacking)
}

fn dir(mesh: &Path, floor: &Action) -> PathBuf {
    mesh.join(DIR).join(FloorLevels::of(floor).expect("the caller passes a floor").digest())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallyguard_protocol::ids::CellId;

    /// Two directories give a floor, withdraw it and merge, in every order. Each also keeps a plain
    /// account of the withdrawals that it has heard of, and of those that a request has followed.
    #[test]
    fn a_floor_is_in_question_just_while_no_request_has_followed_a_withdrawal() {
        let cell: Name = "main".parse().unwrap();
        let skip = Order { cell: CellId([1; 32]), sequence: 1, action: Action::Skip };
        for run in 0..6u32.pow(6) {
            let mut dirs: [(FloorHistory, u8, u8); 2] = Default::default();
            for step in 0..6 {
                let choice = (run / 6u32.pow(step) % 6) as usize;
                let other = dirs[1 - choice % 2].clone();
                let (history, withdrawn, followed) = &mut dirs[choice % 2];
                let mut note = |event| history.insert(Some(history.next(&cell, event, true)));
                match choice / 2 {
                    0 => (note(FloorEvent::Given), *followed = *withdrawn),
                    1 => (note(FloorEvent::Withdrawn(skip.clone())), *withdrawn |= 1 << step),
                    _ => {
                        history.0.extend(other.0.0);
                        (*withdrawn |= other.1, *followed |= other.2)
                    }
                };
                assert_eq!(history.withdrawn_in(Some(&cell)).is_empty(), withdrawn == followed);
            }
        }
    }
}
