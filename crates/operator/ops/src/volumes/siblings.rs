//! Telling each cell of several which the others are and were, so that any copy of the directory
//! learns that it is old.
//!
//! Each such record is a program floor of 0. That shuts no program out, and a cell keeps it for good,
//! carries it through recoveries and signs for it.
//!
//! Until a cell has another on record, a revocation "in every cell" can succeed without that other.
//! So it gets the record of an untagged cell only once that enforces all that it does itself.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::cell::Cell;
use crate::policy::{admission, deciding};
use crate::records::mesh_dir::has_throwaway_keys;
use crate::records::names::Names;
use crate::records::register::Register;
use crate::records::withdrawals;
use crate::records::{floor_advice, floor_records, tags};
use crate::volumes::tagging::{self, SeenCell};
use crate::waiting::in_parallel;
use crate::{MeshDir, unavailable};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::floors::FloorLevels;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::leavers::leaver_in;
use tallyguard_protocol::newcomers::{is_a_newcomer, new_entry, tagged_entry};
use tallyguard_protocol::order::{Action, OTHER_CELL};
use tallyguard_protocol::status::CellView;

const ATTEMPTS: u32 = 12;

/// Introduces the cells to each other, and then tags them. Returns a line for each step that is left.
///
/// It gives `approve` a question about the floors that it cannot pass on unasked. `new` is the cell
/// that has just been installed.
pub fn introduce(
    mesh: &MeshDir,
    new: &Cell,
    signer: &Signer,
    approve: impl FnOnce(&str) -> Result<()>,
    timeout: Duration,
) -> Result<Vec<String>> {
    let again = format!("run `tallyguard cell install --cell {}` while all serve", new.name);
    let (cells, mut seen, mut untold) = (mesh.founded_cells(None)?, Vec::new(), Vec::new());
    for (cell, answer) in cells.iter().zip(in_parallel(&cells, |it| SeenCell::ask(it, timeout))) {
        match answer {
            Ok(answer) => seen.push(answer),
            Err(why) => untold.push((cell, why)),
        }
    }
    let introduction = CellIntroduction::plan(mesh, new, &seen, approve, (signer, timeout))?;
    let told = in_parallel(&seen, |it| Some((&it.cell, introduction.tell(it).err()?)));
    untold.extend(told.into_iter().flatten());
    let line = |(cell, why): (&Cell, anyhow::Error)| {
        format!(
            "cell {} may have no record of another, so it cannot stop a mesh directory that is older \
             than that, and no cell was tagged; {again} ({why:#})",
            cell.name
        )
    };
    if !untold.is_empty() && introduction.all.len() > 1 {
        return Ok(untold.into_iter().map(line).collect());
    }
    if let Err(why) = tagging::tag_if_due(mesh, &seen, signer, timeout) {
        return Ok(vec![format!("a cell has no tag, and so creates no volume; {again} ({why:#})")]);
    }
    let welcome = |it: &SeenCell| {
        let why = introduction.tell_of_tags(&it.cell, &seen).err()?;
        Some(format!("cell {} may send no volume to a new one; {again} ({why:#})", it.cell.name))
    };
    Ok(in_parallel(&seen, welcome).into_iter().flatten().collect())
}

fn entry(program: String) -> Action {
    Action::ProgramFloor { program, version: 0 }
}

struct CellIntroduction<'a> {
    /// What every cell must have on record, since a volume may move there and outlive all the others.
    all: BTreeSet<Lineage>,
    /// Those that did not answer, and may be new.
    silent: BTreeSet<Lineage>,
    /// Those that have never had a tag or a volume.
    empty: BTreeSet<Lineage>,
    /// Each cell that has never had a tag, with the floors that it may be given. It gets one at a time.
    untagged: BTreeMap<Lineage, Mutex<(&'a Cell, FloorLevels)>>,
    for_every_cell: FloorLevels,
    signer: &'a Signer,
    timeout: Duration,
}

impl<'a> CellIntroduction<'a> {
    fn plan(
        mesh: &MeshDir,
        new: &Cell,
        seen: &'a [SeenCell],
        approve: impl FnOnce(&str) -> Result<()>,
        (signer, timeout): (&'a Signer, Duration),
    ) -> Result<Self> {
        let for_every_cell = floor_records::for_every_cell(&mesh.path)?;
        let mut on_file = floor_records::all_on_file(&mesh.path)?;
        on_file.raise_to(&for_every_cell);
        let enforced = floor_records::for_later_cells(&mesh.path)?;
        let reported = Vec::from_iter(seen.iter().map(|it| FloorLevels::from(&it.view)));
        // A compromised cell could invent what it alone reports.
        let is_proven = |floor: FloorLevels| {
            on_file.cover(&floor) || reported.iter().filter(|it| it.cover(&floor)).count() > 1
        };
        let (mut untagged, mut doubtful) = (BTreeMap::new(), Vec::new());
        let all = all_birthplaces(mesh, seen)?;
        for it in seen.iter().filter(|it| all.len() > 1 && !it.naming.was_tagged(&mesh.authority)) {
            let mut owed = for_every_cell.clone();
            for (other, floors) in seen.iter().zip(&reported) {
                if gaps::siblings_in(&other.view).all(|known| known != it.lineage) {
                    owed.raise_to(floors);
                }
            }
            let is_new = it.cell.name == new.name && it.view.volumes == 0;
            for order in lacking(&it.view, owed.clone()) {
                let floor = FloorLevels::of(&order).expect("each of those orders sets a floor");
                if !reported.iter().chain([&enforced]).any(|it| it.cover(&floor)) {
                    withdrawals::check(mesh, None, &order)?;
                }
                if !(is_new && is_proven(floor)) {
                    doubtful.push((&it.cell, order));
                }
            }
            untagged.insert(it.lineage, Mutex::new((&it.cell, owed)));
        }
        if !doubtful.is_empty() {
            approve(&describe(mesh, &doubtful)?)?;
        }
        let mut silent = BTreeSet::new();
        for cell in mesh.founded_cells(None)? {
            let lineage = cell.rules()?.lineage();
            if seen.iter().all(|it| it.lineage != lineage)
                && !tags::has_had_one(&cell)?
                && Register::read(&mesh.path)?.count(|it| it.home.born_in == lineage)? == 0
            {
                silent.insert(lineage);
            }
        }
        let is_empty = |it: &&SeenCell| untagged.contains_key(&it.lineage) && it.view.volumes == 0;
        let empty = seen.iter().filter(is_empty).map(|it| it.lineage).collect();
        Ok(Self { all, silent, empty, untagged, for_every_cell, signer, timeout })
    }

    fn tell(&self, seen: &SeenCell) -> Result<()> {
        self.pass_on(self.for_every_cell.clone(), seen.lineage)?;
        let known = BTreeSet::from_iter(gaps::siblings_in(&seen.view).chain([seen.lineage]));
        let mut leader = Leader::of(seen.cell.clone(), self.timeout)?;
        // A cell that is down keeps no other off the record.
        let told = self.all.difference(&known).map(|&other| self.tell_of(&mut leader, other));
        Vec::from_iter(told).into_iter().collect()
    }

    /// The record takes the number that follows the view which was passed on, so no floor comes between.
    fn tell_of(&self, leader: &mut Leader, other: Lineage) -> Result<()> {
        if self.empty.contains(&other) || self.silent.contains(&other) {
            deciding::order(leader, self.signer, &entry(new_entry(other)))?;
        }
        let record = entry(format!("{OTHER_CELL}{other}"));
        for _ in 0..ATTEMPTS {
            let view = leader.review()?.view;
            self.pass_on(FloorLevels::from(&view), other)?;
            let numbered = (view.next_order, record.clone());
            if deciding::order_numbered(leader, self.signer, numbered, &view)? {
                return Ok(());
            }
            leader.turn_to_next_seat();
        }
        Err(unavailable!("other orders keep taking the next number"))
    }

    /// Lets `cell` send volumes to those of the `others` that have got their tags. Cells of `dev` need none.
    fn tell_of_tags(&self, cell: &Cell, others: &[SeenCell]) -> Result<()> {
        let mut leader = Leader::of(cell.clone(), self.timeout)?;
        let view = leader.review()?.view;
        for other in others {
            if is_a_newcomer(other.lineage, |name| view.has_entry(name))
                && (has_throwaway_keys(cell.mesh_path())
                    || admission::was_tagged(&other.cell, self.timeout)?)
            {
                deciding::order(&mut leader, self.signer, &entry(tagged_entry(other.lineage)))?;
            }
        }
        Ok(())
    }

    /// Has that cell enforce `floors`, unless it has been tagged or given up.
    fn pass_on(&self, floors: FloorLevels, to: Lineage) -> Result<()> {
        if floors == FloorLevels::default() {
            return Ok(());
        }
        if self.silent.contains(&to) {
            return Err(unavailable!("the cell {to:.16} is silent, and may lack a floor"));
        }
        let Some(turn) = self.untagged.get(&to) else { return Ok(()) };
        let (cell, allowed) = &*turn.lock().expect("no holder panics");
        let mut leader = Leader::of(Cell::clone(cell), self.timeout)?;
        for order in lacking(&leader.review()?.view, floors) {
            if !FloorLevels::of(&order).is_some_and(|floor| allowed.cover(&floor)) {
                return Err(unavailable!("a floor has risen meanwhile"));
            }
            deciding::order(&mut leader, self.signer, &order).with_context(|| {
                format!(
                    "cell {} LACKS a floor or a revocation that it was to start with",
                    cell.name
                )
            })?;
        }
        Ok(())
    }
}

/// The orders that pass `floors` on to the cell with this `view`.
fn lacking(view: &CellView, mut floors: FloorLevels) -> Vec<Action> {
    // A floor would stop the programs of the volumes that it has.
    if view.volumes > 0 {
        (floors.node, floors.signer) = (0, 0);
        floors.programs.retain(|entry, _| leaver_in(entry).is_some());
    }
    // Revocations come first, since a floor may have to wait for the cell's nodes.
    FloorLevels::from(view).orders_to_reach(&floors).into_iter().rev().collect()
}

fn describe(mesh: &MeshDir, orders: &[(&Cell, Action)]) -> Result<String> {
    let names = Names::read(mesh)?;
    let commands = orders.iter().map(|(cell, order)| floor_advice::command(order, cell, &names));
    Ok(format!(
        "Before the cells are told of each other, this must give these orders, which can never be \
         undone. Each is for a cell that may be in use, or rests on ONE CELL'S WORD, which a \
         compromised cell could make up. Check that a colleague meant them:\n  {}",
        Vec::from_iter(commands).join("\n  ")
    ))
}

fn all_birthplaces(mesh: &MeshDir, seen: &[SeenCell]) -> Result<BTreeSet<Lineage>> {
    let mut all = gaps::founded_lineages(mesh)?;
    let on_record = seen.iter().flat_map(|it| gaps::siblings_in(&it.view));
    let former = gaps::former_birthplaces(mesh)?.into_iter().chain(on_record);
    all.extend(former.filter(|&lineage| gaps::gone_path(mesh, lineage).exists()));
    for gone in gaps::in_gone_files(mesh)? {
        if all.iter().all(|&known| gaps::short(known) != gaps::short(gone)) {
            all.insert(gone);
        }
    }
    Ok(all)
}
