//! Where the names that the register lacks are created, and whether they are really new. In an old
//! register a used name looks just the same, and a second birthplace would make it a second volume.

use crate::asking::leader::Leader;
use crate::asking::{gaps, latest};
use crate::cell::Cell;
use crate::files::key_memory;
use crate::files::spelling::{self, NewNames};
use crate::manifests::Hints;
use crate::records::register::{REGISTER, Register};
use crate::records::{enrolment, entering};
use crate::volumes::births::{self, NotNew};
use crate::volumes::full_names;
use crate::waiting::in_parallel;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::admin::CREATED_BY_FROM_LEVEL;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::naming::Tag;
use tallyguard_protocol::order::MovingVolume;
use tallyguard_serve::logging::say;

const KEPT_FOR_TAGS: &str = "in a mesh of one cell, no new name ends in @ and 16 hex digits";

/// The cells in which a command creates volumes.
#[derive(Default)]
pub(super) struct Birthplaces {
    tagged: BTreeMap<Tag, (Cell, Lineage, Vec<String>)>,
    /// These create any name at its first boot. Only a `dev` mesh has more than one.
    open: BTreeMap<Lineage, Cell>,
}

impl Birthplaces {
    pub fn of(mesh: &MeshDir, unlisted: &[&String], hints: Hints) -> Result<Self> {
        let (mut found, mut by_tag) = (Self::default(), BTreeMap::<_, Vec<String>>::new());
        for &name in unlisted {
            by_tag.entry(Tag::ending(name)).or_default().push(name.clone());
        }
        for (tag, names) in by_tag {
            let name = &names[0];
            match tag {
                // With one cell, a name has one possible birthplace, whatever the register has lost.
                None if (hints.new || mesh.config.cells.len() == 1) && !gaps::needs_tags(mesh)? => {
                    for cell in cells_in_use(mesh, hints.cell)? {
                        found.open.insert(cell.charter()?.body.rules.lineage(), cell);
                    }
                }
                _ if !hints.new => return Err(not_listed(name)),
                None => return Err(needs_a_tag(name)),
                Some(tag) => {
                    let cell = match full_names::cell_with(mesh, (name, tag), hints.timeout) {
                        Err(why) if !gaps::needs_tags(mesh)? => {
                            return Err(why.context(KEPT_FOR_TAGS));
                        }
                        found => found?,
                    };
                    if let Some(other) =
                        hints.cell.filter(|&it| hints.cell_is_binding && *cell.name != *it)
                    {
                        return Err(invalid!(
                            "{name:?} has the tag of cell {}, and --cell names {other}, so nothing \
                             was signed",
                            cell.name
                        ));
                    }
                    let lineage = cell.rules()?.lineage();
                    found.tagged.insert(tag, (cell, lineage, names));
                }
            }
        }
        Ok(found)
    }

    pub fn cells(&self) -> impl Iterator<Item = Lineage> {
        self.tagged.values().map(|&(_, lineage, _)| lineage).chain(self.open.keys().copied())
    }

    /// Those that may have one of the unlisted names.
    pub fn for_name(&self, name: &str) -> Vec<Lineage> {
        match Tag::ending(name) {
            Some(tag) => {
                self.tagged.get(&tag).map(|&(_, lineage, _)| lineage).into_iter().collect()
            }
            None => self.open.keys().copied().collect(),
        }
    }

    /// Gives the tagged names their records, unless one is in use.
    pub fn enter(
        &self,
        mesh: &MeshDir,
        signer: &Signer,
        program: Option<&str>,
        timeout: Duration,
    ) -> Result<()> {
        let enter = |(cell, _, names): &(Cell, Lineage, Vec<String>)| {
            let report = Leader::of(cell.clone(), timeout)?.naming_report(0);
            let remembers = report.context(births::RUN_AGAIN)?.view.level >= CREATED_BY_FROM_LEVEL;
            check_have_no_twin(cell, &Vec::from_iter(names), timeout)?;
            let recorded = with_a_record(cell, names.iter(), timeout).context(births::RUN_AGAIN)?;
            let mut free = BTreeSet::from_iter(names);
            recorded.iter().for_each(|name| _ = free.remove(name));
            let free = Vec::from_iter(free.into_iter().cloned());
            check_were_entered_here(cell, recorded.clone(), remembers, timeout)?;
            // The cell refuses this repeat if a name has been used since, or is another program's.
            births::enter(mesh, signer, cell, (&recorded, program), |_| Ok(()), timeout)?;
            let note = |entry: &_| entering::note(cell, entry);
            births::enter(mesh, signer, cell, (&free, program), note, timeout)?;
            check_were_entered_here(cell, free, remembers, timeout)
        };
        in_parallel(self.tagged.values(), enter).into_iter().collect()
    }

    /// Call once the register has the names.
    pub fn forget_entries(&self) -> Result<()> {
        self.tagged.values().try_for_each(|(cell, _, names)| entering::forget(cell, names))
    }

    /// Refuses plain names if the signing key or the cell knows of a further cell, or if the cell
    /// shows that they are not as new as the operator says.
    pub fn check_plain_names(
        &self,
        mesh: &MeshDir,
        signing_key: &Path,
        unlisted: &[&String],
        hints: Hints,
    ) -> Result<()> {
        if self.open.is_empty() {
            return Ok(());
        }
        gaps::check_lacks_no_cell(mesh, hints.timeout)?;
        if !hints.new {
            let lineages = gaps::founded_lineages(mesh)?;
            for &other in key_memory::lineages(signing_key)?.difference(&lineages) {
                gaps::check_is_gone(mesh, "this signing key", other)?;
            }
        }
        self.open.values().try_for_each(|cell| check_are_unused(cell, unlisted, hints))
    }
}

fn cells_in_use(mesh: &MeshDir, only: Option<&str>) -> Result<Vec<Cell>> {
    enrolment::cells_in_use(mesh, only).or_else(|unenrolled| {
        // Nobody must be told to enrol with a founding that another has replaced.
        mesh.founded_cells(only)?.iter().try_for_each(|cell| latest::check(cell).map(drop))?;
        Err(unenrolled)
    })
}

/// Fails unless this directory's own entries gave these names their records. A cell takes any entry of
/// a name that has yet to boot for a repeat, so its receipt does not show that.
fn check_were_entered_here(
    cell: &Cell,
    names: Vec<String>,
    cell_remembers: bool,
    timeout: Duration,
) -> Result<()> {
    let mut leader = Leader::of(cell.clone(), timeout)?;
    let mut names = BTreeSet::from_iter(names);
    for note in entering::notes(cell)? {
        let created = match cell_remembers {
            _ if !note.names.iter().any(|name| names.contains(name)) => continue,
            true => leader.created_by(note.entry, note.names.len()).context(births::RUN_AGAIN)?,
            false => vec![true; note.names.len()],
        };
        note.names
            .iter()
            .zip(created)
            .filter(|it| it.1)
            .for_each(|(name, _)| _ = names.remove(name));
    }
    let names = Vec::from_iter(names);
    // Another command here removes its notes only once the register has the names.
    match Register::read(cell.mesh_path())?.unlisted(&names)?.first() {
        Some(&name) => {
            Err(NotNew { name: name.clone(), cell: cell.name.to_string() }.with_advice())
        }
        None => Ok(()),
    }
}

/// A directory that this one has never seen may have created a twin.
fn check_have_no_twin(cell: &Cell, names: &[&String], timeout: Duration) -> Result<()> {
    let twins = Vec::from_iter(names.iter().flat_map(|name| spelling::likely_twins(name)));
    for twin in with_a_record(cell, twins.iter(), timeout)? {
        NewNames::check("volume", names.iter().map(|name| name.as_str()))?.check_against(&twin)?;
    }
    Ok(())
}

/// It passes if `cell` is down, since a mesh of one cell signs with no network.
fn check_are_unused(cell: &Cell, names: &[&String], hints: Hints) -> Result<()> {
    if names.iter().all(|name| spelling::likely_twins(name).is_empty()) && !hints.new {
        return Ok(());
    }
    let Some(review) = gaps::review_unless_down(cell, hints.timeout)? else {
        say(format_args!("note: cell {} is down, so the names may be in use", cell.name));
        return Ok(());
    };
    check_have_no_twin(cell, names, hints.timeout)?;
    if hints.new
        && let Some(name) =
            with_a_record(cell, names.iter().copied(), hints.timeout)?.into_iter().next()
    {
        return Err(NotNew { name, cell: cell.name.to_string() }.with_advice());
    }
    if review.view.awaits_entries() { Err(needs_a_tag(names[0])) } else { Ok(()) }
}

fn with_a_record<'a>(
    cell: &Cell,
    names: impl Iterator<Item = &'a String>,
    timeout: Duration,
) -> Result<Vec<String>> {
    let born_in = cell.rules()?.lineage();
    let volumes = Vec::from_iter(names.map(|name| MovingVolume { born_in, name: name.clone() }));
    let recorded = births::records(cell, &volumes, timeout)?;
    Ok(volumes.into_iter().filter(|it| recorded.contains(&it.id())).map(|it| it.name).collect())
}

/// Refuses to call a registered plain name new if its cell has no record of it, and will make none.
pub(super) fn check_can_boot(mesh: &MeshDir, names: &[String], timeout: Duration) -> Result<()> {
    let (mut register, mut plain) = (Register::read(&mesh.path)?, BTreeMap::<_, Vec<_>>::new());
    for name in names.iter().filter(|name| Tag::ending(name).is_none()) {
        if let Some(home) =
            register.get(name)?.map(|it| it.home).filter(|it| it.kept_by == it.born_in)
        {
            plain
                .entry(home.born_in)
                .or_default()
                .push(MovingVolume { born_in: home.born_in, name: name.clone() });
        }
    }
    if plain.is_empty() || !gaps::needs_tags(mesh)? {
        return Ok(());
    }
    for (lineage, volumes) in plain {
        let cell = mesh.cell_on(lineage.route())?;
        if gaps::review_unless_down(&cell, timeout)?.is_some_and(|it| it.view.awaits_entries())
            && let Some(unborn) = births::without_record(&cell, &volumes, timeout)?.first()
        {
            return Err(needs_a_tag(&unborn.name));
        }
    }
    Ok(())
}

fn needs_a_tag(volume: &str) -> anyhow::Error {
    invalid!(
        "the volume {volume:?} cannot be created: in a mesh that has had several cells, a new name \
         ends in its cell's tag. Get one with `tallyguard volume name STEM`, and store it. If this \
         volume exists, sign it with its --cell, and without --new"
    )
}

pub(super) fn not_listed(volume: &str) -> anyhow::Error {
    invalid!(
        "{REGISTER} does not list the volume {volume:?}. If it has never had a manifest, add --new. \
         If it has, this copy is out of date, and would make it a second, empty volume: merge a \
         newer one in, or name the volume's cell with --cell"
    )
}
