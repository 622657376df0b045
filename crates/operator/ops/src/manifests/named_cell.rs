//! Signing volumes that the operator says are in a certain cell, whatever the register knows of them.

use crate::asking::{gaps, latest};
use crate::cell::Cell;
use crate::manifests::first_program::check_is_free;
use crate::records::register::{Home, Register, RegisterEntry};
use crate::volumes::{births, follow_all};
use crate::{MeshDir, invalid};
use anyhow::Result;
use std::collections::HashSet;
use std::time::Duration;
use tallyguard_protocol::order::MovingVolume;

/// Fails if the register has one of `names` in another cell, unless it was created in this one.
pub(super) fn check_has_them(mesh: &MeshDir, cell: &Cell, names: &[String]) -> Result<()> {
    let (mut register, lineage) = (Register::read(&mesh.path)?, cell.rules()?.lineage());
    for name in names {
        if let Some(RegisterEntry { home: Home { born_in, kept_by }, .. }) = register.get(name)?
            && ![born_in, kept_by].contains(&lineage)
        {
            return Err(invalid!(
                "the register has the volume {name:?} in cell {}, and --cell names {}, so nothing \
                 was signed",
                mesh.cell_on(kept_by.route())?.name,
                cell.name
            ));
        }
    }
    Ok(())
}

/// Registers those of `names` that the register lacks and that `cell` has, or has sent on. It fails if
/// one belongs to another than the `program`, which a verifier has none of.
pub(super) fn adopt(
    mesh: &MeshDir,
    cell: &Cell,
    (names, program): (&[String], Option<&str>),
    timeout: Duration,
) -> Result<()> {
    let unlisted = Register::read(&mesh.path)?.unlisted(names)?;
    if unlisted.is_empty() {
        return Ok(());
    }
    // A replaced identity would pass for a slow one.
    latest::check(cell)?;
    if gaps::review_unless_down(cell, timeout)?.is_none() {
        return Ok(());
    }
    let (from, mut volumes) = (cell.rules()?.lineage(), Vec::new());
    for born_in in mesh.birthplaces()?.into_keys() {
        volumes.extend(unlisted.iter().map(|&name| MovingVolume { born_in, name: name.clone() }));
    }
    let (recorded, mut seen) = (births::records(cell, &volumes, timeout)?, HashSet::new());
    volumes.retain(|volume| recorded.contains(&volume.id()));
    if let Some(MovingVolume { name, .. }) = volumes.iter().find(|it| !seen.insert(&it.name)) {
        return Err(invalid!(
            "cell {} has two volumes {name:?}. {}",
            cell.name,
            gaps::HOW_TO_MERGE
        ));
    }
    let trails = Vec::from_iter(volumes.into_iter().map(|volume| (volume, from)));
    let mut entries = Vec::new();
    for ((volume, _), (_, end)) in
        trails.iter().zip(follow_all(mesh, &trails, Some(cell), timeout)?)
    {
        let end = end.unless_in_transit(&volume.name)?;
        if let Some((program, signed)) = program.zip(end.signed.as_ref()) {
            check_is_free(mesh, volume, signed.statement.unverified(), program)?;
        }
        // A name beyond ASCII counts as known once it is on record, so that needs the cell's word.
        let has_one =
            end.signed.as_ref().is_some_and(|it| it.statement.unverified().program.is_some());
        let program = program.filter(|name| name.is_ascii() || has_one);
        let home = Home { born_in: volume.born_in, kept_by: end.cell.rules()?.lineage() };
        let entry =
            RegisterEntry { program: program.map(String::from), ..RegisterEntry::new(home) };
        entries.push((&volume.name, entry));
    }
    Register::update(&mesh.path, |register| {
        for (name, entry) in entries {
            if register.get(name)?.is_none() {
                register.set(name, entry)?;
            }
        }
        Ok(())
    })
}
