//! Whether the names that the register lacks are really new. In an old register a used name looks
//! just the same, and a second birthplace would make it a second, empty volume.

use crate::asking::gaps;
use crate::asking::leader::Leader;
use crate::files::key_memory;
use crate::files::spelling::{self, NewNames};
use crate::manifests::Hints;
use crate::policy::elders;
use crate::records::mesh_dir::has_throwaway_keys;
use crate::records::register::{Register, RegisterEntry};
use crate::volumes::births::{self, Entering, NumberRun, Rival};
use crate::volumes::siblings;
use crate::{MeshDir, orders};
use anyhow::Result;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::limits::room_for_limited_keys;
use tallyguard_protocol::order::MovingVolume;
use tallyguard_serve::logging::say;

/// Refuses names that the register lacks, if the signing key or a cell knows of a further cell, or if
/// a cell shows that they are not as new as the operator says.
pub fn check(mesh: &MeshDir, signing_key: &Path, names: &[String], hints: Hints) -> Result<()> {
    let unlisted = Register::read(&mesh.path)?.unlisted(names)?;
    if unlisted.is_empty() {
        return Ok(());
    }
    gaps::check_lacks_no_cell(mesh, hints.timeout)?;
    let lineages = gaps::founded_lineages(mesh)?;
    if !hints.new {
        for &other in key_memory::lineages(signing_key)?.difference(&lineages) {
            gaps::check_is_gone(mesh, "this signing key", other)?;
        }
    }
    // Release 0.4 created names in any form, perhaps from a directory that this one has never seen.
    let twins = Vec::from_iter(unlisted.iter().filter_map(|name| spelling::decomposed(name)));
    if let Some((twin, _)) = first_rival(mesh, &Vec::from_iter(&twins), hints.timeout)? {
        NewNames::check("volume", unlisted.iter().map(|name| name.as_str()))?
            .check_against(twin)?;
    }
    // Entering a name looks for it too.
    if hints.new
        && !births::need_entries(mesh)?
        && !some_cell_awaits_entries(mesh, hints.timeout)?
        && let Some((name, rival)) = first_rival(mesh, &unlisted, hints.timeout)?
    {
        return Err(births::not_new(mesh, name, rival));
    }
    Ok(())
}

/// The first of `names` that has a record. It passes over a cell that is down, since a mesh of one cell signs with no network.
fn first_rival<'a>(
    mesh: &MeshDir,
    names: &[&'a String],
    timeout: Duration,
) -> Result<Option<(&'a str, Rival)>> {
    if names.is_empty() {
        return Ok(None);
    }
    let (founded, mut cells) = (mesh.founded_cells(None)?, Vec::new());
    for cell in &founded {
        match gaps::review_unless_down(cell, timeout)? {
            Some(_) => cells.push(cell),
            None => {
                say(format_args!("note: cell {} is down, so the names may be in use", cell.name))
            }
        }
    }
    let names = Vec::from_iter(names.iter().map(|name| name.as_str()));
    let rivals =
        births::rivals(&cells, &mesh.birthplaces()?.into_keys().collect(), &names, timeout)?;
    Ok(rivals.into_iter().next().map(|(at, rival)| (names[at], rival)))
}

/// Whether a cell says that it takes only entered volumes. It goes on doing so if the second cell
/// was never founded, and has left no trace in the directory.
pub(crate) fn some_cell_awaits_entries(mesh: &MeshDir, timeout: Duration) -> Result<bool> {
    if has_throwaway_keys(&mesh.path) {
        return Ok(false);
    }
    for cell in mesh.founded_cells(None)? {
        let review = gaps::review_unless_down(&cell, timeout)?;
        if review.is_some_and(|review| births::takes_entered_only(&review.view)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Enters each name that has no record: in its registered birthplace, or else in one of `cells`.
/// Returns the birthplaces of those that the register lacks.
pub(crate) fn enter(
    mesh: &MeshDir,
    signer: &Signer,
    (names, program): (&[String], Option<&str>),
    cells: &[Lineage],
    timeout: Duration,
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
        let mut rooms = room_in_each(mesh, signer, timeout)?;
        let entered = entered_already(mesh, &unlisted, cells, timeout)?;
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
    volumes.extend(awaiting_entry(mesh, &listed, timeout)?);
    if volumes.is_empty() {
        return Ok(placed);
    }
    siblings::prepare_for_entries(mesh, signer, timeout)?;
    for home in BTreeSet::from_iter(volumes.iter().map(|volume| volume.born_in)) {
        let cell = mesh.cell_on(home.route())?;
        let view = Leader::of(cell.clone(), timeout)?.review()?.view;
        elders::check_has_common_revocations(mesh, &cell, &view)?;
    }
    let may_pass_over = &|volume: &MovingVolume, rival: Rival| match placed.get(&volume.name) {
        // It is the same volume, if a command that died entered it.
        Some(_) => cells.contains(&rival.born_in) && rival.is_free_for(program),
        None => rival.born_in == volume.born_in,
    };
    let entering = Entering {
        volumes: &volumes,
        program,
        to_leave: false,
        needs_entered_only: true,
        may_pass_over,
    };
    let found = births::enter(mesh, signer, &entering, timeout)?;
    placed.extend(found);
    // This has used the number of any entry that an earlier command left unanswered.
    for cell in mesh.founded_cells(None)? {
        orders::settle(mesh, &cell, &mut Leader::of(cell.clone(), timeout)?);
    }
    Ok(placed)
}

/// Which of `cells` has a record of each name, and needs no more room for it. This only guides the
/// placing: [`births::enter`] decides whether a name is new.
fn entered_already(
    mesh: &MeshDir,
    names: &[&String],
    cells: &[Lineage],
    timeout: Duration,
) -> Result<HashMap<String, Lineage>> {
    let mut entered = HashMap::new();
    for cell in mesh.founded_cells(None)? {
        let born_in = cell.rules()?.lineage();
        if cells.len() > 1 && cells.contains(&born_in) {
            let volume = |&name: &&String| MovingVolume { born_in, name: name.clone() };
            let mut volumes = Vec::from_iter(names.iter().map(volume));
            let recorded = births::records(&cell, &volumes, timeout)?;
            volumes.retain(|volume| recorded.contains_key(&volume.id()));
            entered.extend(volumes.into_iter().map(|volume| (volume.name, born_in)));
        }
    }
    Ok(entered)
}

/// How many more records `signer` can add to each cell.
fn room_in_each(
    mesh: &MeshDir,
    signer: &Signer,
    timeout: Duration,
) -> Result<HashMap<Lineage, u64>> {
    let room = |NumberRun { lineage, view, .. }| match signer.delegation.unverified().limits {
        // Its orders must leave as much as they add.
        Some(_) => (lineage, room_for_limited_keys(view.volumes, view.volume_limit) / 2),
        None => (lineage, view.volume_limit.saturating_sub(view.volumes)),
    };
    Ok(NumberRun::in_every_cell(mesh, timeout)?.into_iter().map(room).collect())
}

/// A registered name is signed even if its cell is down.
fn awaiting_entry(
    mesh: &MeshDir,
    listed: &[MovingVolume],
    timeout: Duration,
) -> Result<Vec<MovingVolume>> {
    let mut awaiting = Vec::new();
    for cell in mesh.founded_cells(None)? {
        let lineage = cell.rules()?.lineage();
        if listed.iter().all(|volume| volume.born_in != lineage) {
            continue;
        }
        match gaps::review_unless_down(&cell, timeout)? {
            Some(review) if births::takes_entered_only(&review.view) => {
                awaiting.extend(births::without_record(&cell, listed, timeout)?)
            }
            Some(_) => {}
            None => {
                say(format_args!("note: cell {} is down, so nothing was entered there", cell.name))
            }
        }
    }
    Ok(awaiting)
}
