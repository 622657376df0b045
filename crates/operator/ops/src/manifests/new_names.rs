//! Where the names that the register lacks are created, and whether they are really new. In an old
//! register a used name looks just the same, and a second birthplace would make it a second volume.

use crate::asking::{gaps, latest};
use crate::cell::Cell;
use crate::files::key_memory;
use crate::files::spelling::{self, NewNames};
use crate::manifests::requests::HeldNames;
use crate::manifests::{Hints, Newness};
use crate::records::enrolment;
use crate::records::register::REGISTER;
use crate::volumes::births::{self, NotNew};
use crate::volumes::full_names;
use crate::waiting::in_parallel;
use crate::{MeshDir, Unavailable, invalid, unavailable};
use anyhow::Result;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::naming::Tag;
use tallyguard_protocol::order::MovingVolume;

const KEPT_FOR_TAGS: &str = "in a mesh of one cell, no new name ends in @ and 16 hex digits";

/// The cells in which a command creates volumes.
#[derive(Default)]
pub(super) struct Birthplaces {
    tagged: BTreeMap<Tag, (Cell, Lineage, Vec<String>)>,
    /// These create any name at its first boot. Only a `dev` mesh has more than one.
    open: BTreeMap<Lineage, Cell>,
    /// The plain names that the one open cell must give to this command and no other.
    exclusive: Vec<String>,
}

impl Birthplaces {
    pub fn of(mesh: &MeshDir, new: &[&String], hints: Hints) -> Result<Self> {
        let (mut found, mut by_tag) = (Self::default(), BTreeMap::<_, Vec<String>>::new());
        for &name in new {
            by_tag.entry(Tag::ending(name)).or_default().push(name.clone());
        }
        let are_new = hints.newness != Newness::Unstated;
        for (tag, names) in by_tag {
            let name = &names[0];
            match tag {
                // With one cell, a name has one possible birthplace, whatever the register has lost.
                None if (are_new || mesh.config.cells.len() == 1) && !gaps::needs_tags(mesh)? => {
                    for cell in cells_in_use(mesh, hints.cell)? {
                        found.open.insert(cell.charter()?.body.rules.lineage(), cell);
                    }
                    if found.open.len() == 1 && matches!(hints.newness, Newness::All { .. }) {
                        found.exclusive = names;
                    }
                }
                _ if !are_new => return Err(not_listed(name)),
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

    /// Those that may have one of the new names.
    pub fn for_name(&self, name: &str) -> Vec<Lineage> {
        match Tag::ending(name) {
            Some(tag) => {
                self.tagged.get(&tag).map(|&(_, lineage, _)| lineage).into_iter().collect()
            }
            None => self.open.keys().copied().collect(),
        }
    }

    /// Has each name's cell give it to its `owner`, unless it is another command's.
    pub fn win(
        &self,
        mesh: &MeshDir,
        signer: &Signer,
        (owner, program): (&HeldNames, Option<&str>),
        timeout: Duration,
    ) -> Result<()> {
        let create = |(cell, names): (&Cell, &Vec<String>)| {
            let names = Vec::from_iter(names.iter().map(|name| owner.new_name(name)));
            births::create(mesh, signer, cell, (&names, program, owner.ticket()), timeout)
        };
        let tagged = self.tagged.values().map(|(cell, _, names)| (cell, names));
        let plain = self.open.values().map(|cell| (cell, &self.exclusive));
        let asked = tagged.chain(plain.filter(|(_, names)| !names.is_empty()));
        let failures = in_parallel(asked, create).into_iter().filter_map(Result::err);
        // One cell's silence must not hide another's refusal.
        failures.min_by_key(|why| why.is::<Unavailable>()).map_or(Ok(()), Err)
    }

    /// Refuses an `unlisted` tagged name if its cell has a likely twin.
    pub fn check_tagged_names(&self, unlisted: &[&String], timeout: Duration) -> Result<()> {
        let check = |(&tag, (cell, ..)): (&Tag, &(Cell, _, _))| {
            let its = unlisted.iter().copied().filter(|name| Tag::ending(name) == Some(tag));
            check_have_no_twin(cell, &Vec::from_iter(its), timeout)
        };
        in_parallel(&self.tagged, check).into_iter().collect()
    }

    /// Refuses plain names if the signing key or the cell knows of a further cell, or if the cell
    /// shows that they are not as new as the operator says.
    pub fn check_plain_names(
        &self,
        mesh: &MeshDir,
        signing_key: &Path,
        (new, unlisted): (&[&String], &[&String]),
        hints: Hints,
    ) -> Result<()> {
        if self.open.is_empty() {
            return Ok(());
        }
        gaps::check_lacks_no_cell(mesh, hints.timeout)?;
        if hints.newness == Newness::Unstated {
            let lineages = gaps::founded_lineages(mesh)?;
            for &other in key_memory::lineages(signing_key)?.difference(&lineages) {
                gaps::check_is_gone(mesh, "this signing key", other)?;
            }
        }
        let unasked = if self.exclusive.is_empty() { new } else { &[] };
        for cell in self.open.values() {
            if check_are_unused(cell, (unasked, unlisted), hints)? {
                return Err(needs_a_tag(new[0]));
            }
        }
        Ok(())
    }
}

fn cells_in_use(mesh: &MeshDir, only: Option<&str>) -> Result<Vec<Cell>> {
    enrolment::cells_in_use(mesh, only).or_else(|unenrolled| {
        // Nobody must be told to enrol with a founding that another has replaced.
        mesh.founded_cells(only)?.iter().try_for_each(|cell| latest::check(cell).map(drop))?;
        Err(unenrolled)
    })
}

/// A directory that this one has never seen may have created a twin.
fn check_have_no_twin(cell: &Cell, names: &[&String], timeout: Duration) -> Result<()> {
    let twins = Vec::from_iter(names.iter().flat_map(|name| spelling::likely_twins(name)));
    for twin in with_a_record(cell, twins.iter(), timeout)? {
        NewNames::check("volume", names.iter().map(|name| name.as_str()))?.check_against(&twin)?;
    }
    Ok(())
}

/// Unless they are said to be new, it passes if `cell` is down: a mesh of one cell signs with no network.
/// Returns whether the cell says that it creates only tagged names.
fn check_are_unused(
    cell: &Cell,
    (names, unlisted): (&[&String], &[&String]),
    hints: Hints,
) -> Result<bool> {
    let are_new = hints.newness != Newness::Unstated;
    if !are_new && unlisted.iter().all(|name| spelling::likely_twins(name).is_empty()) {
        return Ok(false);
    }
    let Some(review) = gaps::review_unless_down(cell, hints.timeout)? else {
        if are_new {
            return Err(unavailable!(
                "cell {} does not answer, so the names may be in use, and nothing was signed. A mesh \
                 of one cell also signs without --new, which does not check that",
                cell.name
            ));
        }
        say(format_args!("note: cell {} is down, so the names may be in use", cell.name));
        return Ok(false);
    };
    check_have_no_twin(cell, unlisted, hints.timeout)?;
    if are_new
        && let Some(name) =
            with_a_record(cell, names.iter().copied(), hints.timeout)?.into_iter().next()
    {
        return Err(NotNew { name, cell: cell.name.to_string() }.with_advice());
    }
    Ok(review.view.awaits_entries())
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
