//! Whether the names that the register lacks are really new. In an old register a used name looks
//! just the same, and a second birthplace would make it a second, empty volume.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::files::key_memory;
use crate::records::mesh_dir::has_throwaway_keys;
use crate::records::register::{Register, RegisterEntry};
use crate::volumes::births::{self, Entering, NumberRun, Rival};
use crate::volumes::siblings;
use crate::{MeshDir, orders};
use anyhow::Result;
use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::limits::room_for_limited_keys;
use tallyguard_protocol::order::MovingVolume;
use tallyguard_serve::logging::say;

/// For a cell that has just answered, or that has to.
const TIMEOUT: Duration = Duration::from_secs(30);

/// Refuses names that the register lacks, if the signing key or a cell knows of a further cell.
pub fn check(mesh: &MeshDir, signing_key: &Path, names: &[String], are_new: bool) -> Result<()> {
    let (mut register, mut lists_all) = (Register::read(&mesh.path)?, true);
    for name in names {
        lists_all &= register.get(name)?.is_some();
    }
    if lists_all {
        return Ok(());
    }
    gaps::check_lacks_no_cell(mesh, TIMEOUT)?;
    let lineages = gaps::founded_lineages(mesh)?;
    if !are_new {
        for &other in key_memory::lineages(signing_key)?.difference(&lineages) {
            gaps::check_is_gone(mesh, "this signing key", other)?;
        }
    }
    Ok(())
}

/// Whether a cell says that it takes only entered volumes. It goes on doing so if the second cell
/// was never founded, and has left no trace in the directory.
pub(crate) fn some_cell_awaits_entries(mesh: &MeshDir) -> Result<bool> {
    if has_throwaway_keys(&mesh.path) {
        return Ok(false);
    }
    for cell in mesh.founded_cells(None)? {
        let review = gaps::review_unless_down(&cell, TIMEOUT)?;
        if review.is_some_and(|review| births::takes_entered_only(&review.view)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Enters each name that has no record: in its registered birthplace, or else in one of `cells`.
/// Returns the birthplaces of those that the register lacks. If the operator has named the cell, a
/// name may be in use there.
pub(crate) fn enter(
    mesh: &MeshDir,
    signer: &Signer,
    names: &[String],
    cells: &[Lineage],
    is_cell_named: bool,
) -> Result<HashMap<String, Lineage>> {
    // This copy is not saved. It only counts each cell's share.
    let mut register = Register::read(&mesh.path)?;
    let (mut placed, mut listed, mut seen) = (HashMap::new(), Vec::new(), HashSet::new());
    let (mut volumes, mut unlisted) = (Vec::new(), Vec::new());
    for name in names.iter().filter(|&name| seen.insert(name)) {
        match register.get(name)? {
            Some(RegisterEntry { home, .. }) => {
                listed.push(MovingVolume { born_in: home.born_in, name: name.clone() })
            }
            None => unlisted.push(name),
        }
    }
    if !unlisted.is_empty() {
        let mut rooms = room_in_each(mesh, signer)?;
        let entered = entered_already(mesh, &unlisted, cells)?;
        for name in unlisted {
            let home = if let Some(&cell) = entered.get(name) {
                register.emptiest(&[cell])
            } else {
                // With no room anywhere, it is for the cell to refuse.
                let has_room = |cell: &&Lineage| rooms.get(*cell).is_some_and(|&room| room > 0);
                let open = Vec::from_iter(cells.iter().filter(has_room).copied());
                let home = register.emptiest(if open.is_empty() { cells } else { &open });
                rooms.entry(home.born_in).and_modify(|room| *room = room.saturating_sub(1));
                home
            };
            register.set(name, RegisterEntry::new(home))?;
            placed.insert(name.clone(), home.born_in);
            volumes.push(MovingVolume { born_in: home.born_in, name: name.clone() });
        }
    }
    volumes.extend(awaiting_entry(mesh, &listed)?);
    if volumes.is_empty() {
        return Ok(placed);
    }
    siblings::prepare_for_entries(mesh, signer, TIMEOUT)?;
    let may_pass_over = &|volume: &MovingVolume, rival: Rival| match placed.get(&volume.name) {
        // It is the same volume, if a command that died entered it, or the operator names its cell.
        Some(_) => cells.contains(&rival.born_in) && (rival.is_unused || is_cell_named),
        None => rival.born_in == volume.born_in,
    };
    let entering =
        Entering { volumes: &volumes, to_leave: false, needs_entered_only: true, may_pass_over };
    let found = births::enter(mesh, signer, &entering, TIMEOUT)?;
    placed.extend(found);
    // This has used the number of any entry that an earlier command left unanswered.
    for cell in mesh.founded_cells(None)? {
        orders::settle(mesh, &cell, &mut Leader::of(cell.clone(), TIMEOUT)?);
    }
    Ok(placed)
}

/// Which of `cells` has a record of each name, and needs no more room for it. This only guides the
/// placing: [`births::enter`] decides whether a name is new.
fn entered_already(
    mesh: &MeshDir,
    names: &[&String],
    cells: &[Lineage],
) -> Result<HashMap<String, Lineage>> {
    let mut entered = HashMap::new();
    for cell in mesh.founded_cells(None)? {
        let born_in = cell.rules()?.lineage();
        if cells.len() > 1 && cells.contains(&born_in) {
            let volume = |&name: &&String| MovingVolume { born_in, name: name.clone() };
            let mut volumes = Vec::from_iter(names.iter().map(volume));
            let recorded = births::records(&cell, &volumes, TIMEOUT)?;
            volumes.retain(|volume| recorded.contains_key(&volume.id()));
            entered.extend(volumes.into_iter().map(|volume| (volume.name, born_in)));
        }
    }
    Ok(entered)
}

/// How many more records `signer` can add to each cell.
fn room_in_each(mesh: &MeshDir, signer: &Signer) -> Result<HashMap<Lineage, u64>> {
    let room = |NumberRun { lineage, view, .. }| match signer.delegation.unverified().limits {
        // Its orders must leave as much as they add.
        Some(_) => (lineage, room_for_limited_keys(view.volumes, view.volume_limit) / 2),
        None => (lineage, view.volume_limit.saturating_sub(view.volumes)),
    };
    Ok(NumberRun::in_every_cell(mesh, TIMEOUT)?.into_iter().map(room).collect())
}

/// A registered name is signed even if its cell is down.
fn awaiting_entry(mesh: &MeshDir, listed: &[MovingVolume]) -> Result<Vec<MovingVolume>> {
    let mut awaiting = Vec::new();
    for cell in mesh.founded_cells(None)? {
        let lineage = cell.rules()?.lineage();
        if listed.iter().all(|volume| volume.born_in != lineage) {
            continue;
        }
        match gaps::review_unless_down(&cell, TIMEOUT)? {
            Some(review) if births::takes_entered_only(&review.view) => {
                awaiting.extend(births::without_record(&cell, listed, TIMEOUT)?)
            }
            Some(_) => {}
            None => {
                say(format_args!("note: cell {} is down, so nothing was entered there", cell.name))
            }
        }
    }
    Ok(awaiting)
}
