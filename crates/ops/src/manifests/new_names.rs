//! Where the names that the register lacks are created, and whether they are really new. In an old
//! register a used name looks just the same, and a second birthplace would make it a second volume.

use crate::asking::leader::Leader;
use crate::asking::{gaps, latest};
use crate::cell::Cell;
use crate::files::key_memory;
use crate::files::spelling::{self, NewNames};
use crate::manifests::Hints;
use crate::records::enrolment;
use crate::records::entering::{self, EntryNote};
use crate::records::register::{REGISTER, Register};
use crate::volumes::births::{self, NotNew};
use crate::volumes::full_names;
use crate::waiting::in_parallel;
use crate::{MeshDir, Unavailable, invalid};
use anyhow::{Context, Result};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;
use tallyguard_protocol::authority::Signer;
use tallyguard_protocol::ids::Lineage;
use tallyguard_protocol::naming::{EntryStep, TICKETS_FROM_LEVEL, Tag};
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

    /// Gives the tagged names their records, unless one is in use. That goes for those of the whole
    /// `list` too that an earlier command here has registered, and not taken.
    pub fn enter<'a>(
        &self,
        mesh: &'a MeshDir,
        signer: &'a Signer,
        (list, program): (&BTreeSet<&String>, Option<&'a str>),
        timeout: Duration,
    ) -> Result<BegunNames<'a>> {
        let unlisted = BTreeSet::from_iter(self.tagged.values().flat_map(|(_, _, names)| names));
        let last = unlisted.last().copied();
        let begin = |cell: Cell| {
            let here = self.tagged.values().find(|(it, ..)| it.name == cell.name);
            let new = here.map_or(&[][..], |(_, _, names)| names);
            if !new.is_empty() {
                check_have_no_twin(&cell, &Vec::from_iter(new), timeout)?;
            }
            Ok((entering::begin(&cell, list, new, last)?, cell))
        };
        let notes = in_parallel(mesh.cells(), begin).into_iter().collect::<Result<_>>()?;
        let entries = BegunNames { mesh, signer, program, timeout, notes };
        entries.send(EntryStep::Begin, |_| true).map(|()| entries)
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

/// Names that have their records, and that another mesh directory may still call new.
pub(super) struct BegunNames<'a> {
    mesh: &'a MeshDir,
    signer: &'a Signer,
    program: Option<&'a str>,
    timeout: Duration,
    notes: Vec<(Vec<EntryNote>, Cell)>,
}

impl BegunNames<'_> {
    /// Fails if another directory was first. A silent cell may have carried it out, and a retry elsewhere
    /// would then be refused, so silence is no failure.
    pub fn take(self) -> Result<()> {
        let send = |is_own| self.send(EntryStep::Take, |note| note.is_own == is_own);
        match send(false).and_then(|()| send(true)) {
            Err(why) if why.is::<Unavailable>() => {
                say(format_args!(
                    "warning: the volumes exist, but until they boot, their names may pass for new \
                     in another mesh directory: {}",
                    why.root_cause()
                ));
                Ok(())
            }
            taken => taken.context("launch none of the manifests that this command has written"),
        }
    }

    fn send(&self, step: EntryStep, is_due: impl Fn(&EntryNote) -> bool + Sync) -> Result<()> {
        let send = |(notes, cell): &(Vec<EntryNote>, Cell)| {
            notes.iter().filter(|note| is_due(note)).try_for_each(|note| {
                let (names, nonce) = ((&note.names[..], self.program), || note.ticket.nonce(step));
                // Such a cell has only seen one of the manifests boot.
                let keeps_no_ticket = || {
                    let review =
                        Leader::of(cell.clone(), self.timeout).and_then(|mut it| it.review());
                    review.is_ok_and(|it| it.view.level < TICKETS_FROM_LEVEL)
                };
                match births::enter(self.mesh, self.signer, cell, names, nonce, self.timeout) {
                    Err(why)
                        if why.is::<NotNew>() && step == EntryStep::Take && keeps_no_ticket() =>
                    {
                        Ok(())
                    }
                    sent => sent,
                }
            })
        };
        let failures = in_parallel(&self.notes, send).into_iter().filter_map(Result::err);
        // One cell's silence must not hide another's refusal.
        failures.min_by_key(|why| why.is::<Unavailable>()).map_or(Ok(()), Err)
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
