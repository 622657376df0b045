//! The part of a merge that takes floors and revocations, and the notes on them.

use super::Merge;
use crate::MeshDir;
use crate::cell::Cell;
use crate::files::document::{Document, create_dir, parent, sync_parent};
use crate::records::floor_advice;
use crate::records::floor_notes::{self, FloorHistory};
use crate::records::floor_records::{self, Scope};
use crate::records::mesh_dir::cells_on_file;
use crate::records::names::Names;
use crate::records::withdrawals;
use anyhow::{Context, Result};
use std::path::{Path, PathBuf};
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::founding::VerifiedCharter;
use tallyguard_protocol::order::Action;

impl Merge {
    /// They come before the floors, since one that is in question there must not pass for wanted here.
    pub(super) fn floor_notes(&mut self, mesh: &MeshDir, copy: &Path) -> Result<()> {
        if self.is_trusted
            && let notes = floor_notes::only_in(copy, &mesh.path)?
            && !notes.is_empty()
        {
            let what = format!("{} notes on floors that were given or withdrawn", notes.len());
            self.take(what, move || notes.iter().try_for_each(|(note, path)| note.keep(path)));
        }
        Ok(())
    }

    /// For a directory that is about to learn of a second cell.
    pub(super) fn widen_older_revocations(
        &mut self,
        mesh: &MeshDir,
        copied: &[Cell],
    ) -> Result<()> {
        for cell in mesh.cells() {
            if copied.iter().any(|it| it.name != cell.name && it.is_founded()) {
                for order in older_revocations(&cell)? {
                    let what = floor_advice::command_for_any_cell(&order, &Names::read(mesh)?);
                    let [from, to] =
                        [Scope::OneCell, Scope::AllCells].map(|it| file(&cell, &order, it));
                    self.take(format!("the pending `{what}`, as one for every cell"), move || {
                        std::fs::rename(&from, &to)
                            .with_context(|| format!("cannot rename {from:?}"))?;
                        sync_parent(&to)
                    });
                }
            }
        }
        Ok(())
    }

    pub(super) fn floors(
        &mut self,
        mesh: &MeshDir,
        ours: &Cell,
        theirs: &Cell,
        successor: Option<&VerifiedCharter>,
    ) -> Result<()> {
        let signed = successor.map(|charter| charter.floors()).unwrap_or_default();
        let in_charter = FloorLevels::default().orders_to_reach(&signed);
        let mut offered = Vec::from_iter(in_charter.into_iter().map(|it| (it, Scope::OneCell)));
        if self.is_trusted {
            let older = older_revocations(theirs)?;
            for (order, scope) in floor_records::each_with_scope(theirs)? {
                let scope = if older.contains(&order) { Scope::AllCells } else { scope };
                offered.extend(lacking(&offered, vec![(order, scope)]));
            }
        }
        let files = lacking(&floor_records::each_with_scope(ours)?, offered);
        let (known, names) = (each_in(&ours.dir)?, Names::read(mesh)?);
        let for_all = floor_records::each_for_every_cell(&mesh.path)?;
        for (order, scope) in &files {
            let (is_news, line) = match scope {
                Scope::OneCell => {
                    (!known.contains(order), floor_advice::command(order, ours, &names))
                }
                Scope::AllCells => (
                    !for_all.contains(&floor_of(order)),
                    floor_advice::command(order, ours, &names) + "  # and for every cell besides",
                ),
            };
            self.unsigned_floors
                .extend((is_news && !signed.cover(&floor_of(order))).then_some(line));
            self.floors_of_cells.push(order.clone());
        }
        if !files.is_empty() {
            let what = format!("{} floors and revocations of cell {}", files.len(), ours.name);
            let cell = ours.clone();
            self.take(what, move || {
                for (order, scope) in files {
                    let path = file(&cell, &order, scope);
                    create_dir(parent(&path)).and_then(|()| floor_of(&order).replace(&path))?;
                }
                floor_records::copy_for_clients(cell.mesh_path());
                Ok(())
            });
        }
        Ok(())
    }

    /// Takes the copy's remaining floors, such as those of a cell that has been given up.
    pub(super) fn floors_of_former_cells(
        &mut self,
        mesh: &MeshDir,
        copy: &Path,
        copied: &[Cell],
    ) -> Result<()> {
        let mut known = floor_records::each_on_file(&mesh.path)?;
        known.append(&mut self.floors_of_cells);
        if !self.is_trusted {
            if !floor_records::each_on_file(copy).is_ok_and(|it| lacking(&known, it).is_empty()) {
                self.left_out.push("floors and revocations, which only --trust takes".into());
            }
            return Ok(());
        }
        let names = Names::read(mesh)?;
        let enforced = floor_records::for_later_cells(copy)?;
        let for_all = floor_records::each_for_every_cell(copy)?;
        for order in lacking(&known, floor_records::each_on_file(copy)?) {
            if !enforced.cover(&floor_of(&order)) {
                let history = FloorHistory::read(&[copy, &mesh.path], &order)?;
                withdrawals::check_history(&history, copied, None, &order)?;
            }
            let is_for_all = for_all.contains(&floor_of(&order));
            let command = floor_advice::command_for_any_cell(&order, &names);
            let what = format!("`{command}` for later cells; give it to the present ones yourself");
            let (path, floor) = (mesh.path.clone(), floor_of(&order));
            self.take(what, move || {
                // A floor may have been one cell's alone, but no cell should serve that machine.
                if is_for_all || matches!(order, Action::RevokeMachine(_)) {
                    floor_records::record_for_every_cell(&path, &floor)?;
                }
                floor_records::record_for_later_cells(&path, &floor)
            });
            self.unsigned_floors.push(command);
        }
        let [own, theirs] =
            [&mesh.path, copy].map(|it| each_in(&it.join(floor_records::EVERY_CELL)));
        let (path, new) = (mesh.path.clone(), lacking(&own?, theirs?));
        if !new.is_empty() {
            let what = "the floors and revocations that were meant for every cell".into();
            self.take(what, move || {
                new.iter()
                    .try_for_each(|it| floor_records::record_for_every_cell(&path, &floor_of(it)))
            });
        }
        // The rest are on file or asked about already, but perhaps only in a cell's directory.
        let orders = lacking(&each_in(&mesh.path)?, each_in(copy)?);
        for floor in orders.iter().filter(|order| known.contains(order)).map(floor_of) {
            let (what, path) = ("a floor or revocation for later cells".into(), mesh.path.clone());
            self.take(what, move || floor_records::record_for_later_cells(&path, &floor));
        }
        Ok(())
    }
}

/// Those that an earlier release left pending for a directory's only cell. It noted no scope for them,
/// and a revocation is for every cell unless one is named.
fn older_revocations(cell: &Cell) -> Result<Vec<Action>> {
    let (mesh, mut found) = (cell.mesh_path(), Vec::new());
    let founded = cells_on_file(mesh, &cell.authority)?.into_iter().filter(Cell::is_founded);
    if !founded.map(|it| it.name).eq([cell.name.clone()]) {
        return Ok(found);
    }
    let mut settled = floor_records::for_later_cells(mesh)?;
    settled.raise_to(&cell.charter()?.floors());
    for order in each_in(&cell.dir)? {
        if matches!(order, Action::RevokeMachine(_))
            && !settled.cover(&floor_of(&order))
            && file(cell, &order, Scope::OneCell).exists()
            && FloorHistory::read(&[mesh], &order)?.requests(&cell.name).is_empty()
        {
            found.push(order);
        }
    }
    Ok(found)
}

fn file(cell: &Cell, order: &Action, scope: Scope) -> PathBuf {
    floor_records::file_in(&cell.dir, order, scope).expect("the caller passes a floor").1
}

fn each_in(dir: &Path) -> Result<Vec<Action>> {
    floor_records::each_in(&[dir.to_owned()])
}

/// A higher floor does not stand in for a lower one, since it may be a mistake that is deleted later.
fn lacking<T: PartialEq>(own: &[T], mut offered: Vec<T>) -> Vec<T> {
    offered.retain(|order| !own.contains(order));
    offered
}

fn floor_of(order: &Action) -> FloorLevels {
    FloorLevels::of(order).expect("the caller passes a floor")
}
