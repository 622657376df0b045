//! The part of a mesh directory that machines need. It has no volume's name and no floor.

use crate::asking::gaps;
use crate::cell::RULES;
use crate::files::config::Name;
use crate::files::document::{
    Document, create_dir, exists, is_directory, list, parent, replace_file,
};
use crate::records::exported::EXPORTED;
use crate::records::mesh_dir::{AUTHORITY, CELLS, CONFIG, MACHINES};
use crate::records::register::Register;
use crate::stores::one_copy::FirstGroups;
use crate::stores::plan::{plan_path, store_manifest_path};
use crate::volumes::redirects::REDIRECTS;
use crate::{MeshDir, invalid};
use anyhow::{Context, Result};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// Brings the export in `target` up to date, and returns how many files it has.
///
/// It has the public keys of the seats' machines, of the hosts with stores, and of `machines`.
pub fn export(mesh: &MeshDir, target: &Path, machines: &[Name]) -> Result<usize> {
    let is_in_use = exists(&target.join(AUTHORITY))? || exists(&target.join(CELLS))?;
    if is_in_use && !exists(&target.join(EXPORTED))? {
        return Err(invalid!(
            "{target:?} is a mesh directory, and no earlier export; name another"
        ));
    }
    let files = needed_files(mesh, machines)?;
    create_dir(&target.join(MACHINES))?;
    replace_file(&target.join(EXPORTED), &[], false)?;
    // Tools that only look, and those of release 0.4, expect one.
    Register::create(target)?;
    let has_stores = exists(&plan_path(&mesh.path))?;
    if has_stores {
        let path = FirstGroups::path(target);
        create_dir(parent(&path))?;
        FirstGroups::read(&mesh.path)?.replace(&path)?;
    }
    let mut copies = BTreeSet::new();
    for file in &files {
        let copy = target.join(file.strip_prefix(&mesh.path)?);
        let content = fs::read(file).with_context(|| format!("cannot read {file:?}"))?;
        if fs::read(&copy).ok().as_ref() != Some(&content) {
            create_dir(parent(&copy))?;
            replace_file(&copy, &content, false)?;
        }
        copies.insert(copy);
    }
    for outdated in files_of_cells(target)?.into_iter().filter(|it| !copies.contains(it)) {
        fs::remove_file(&outdated).with_context(|| format!("cannot remove {outdated:?}"))?;
    }
    Ok(files.len() + 2 + usize::from(has_stores))
}

/// The config comes last, so that it lists no cell whose files are missing.
fn needed_files(mesh: &MeshDir, machines: &[Name]) -> Result<Vec<PathBuf>> {
    let mut files = files_of_cells(&mesh.path)?;
    let seated = mesh.config.cells.iter().flat_map(|cell| &cell.seats).map(|seat| &seat.machine);
    let seated = seated.chain(mesh.config.hosts.iter().map(|host| &host.machine));
    for path in [plan_path(&mesh.path), store_manifest_path(&mesh.path)] {
        files.extend(exists(&path)?.then_some(path));
    }
    machines.iter().try_for_each(|machine| mesh.machine(machine).map(drop))?;
    let keys = seated.chain(&mesh.config.machine).chain(machines).map(|it| mesh.machine_path(it));
    for key in keys.collect::<Result<BTreeSet<_>>>()? {
        files.extend(exists(&key)?.then_some(key));
    }
    files.extend(gaps::in_gone_files(mesh)?.into_iter().map(|gone| gaps::gone_path(mesh, gone)));
    files.extend([AUTHORITY, CONFIG].map(|name| mesh.path.join(name)));
    Ok(files)
}

/// What nodes start from, what lets a merge believe a machine's charters, and the tombstones of retired cells.
fn files_of_cells(mesh: &Path) -> Result<Vec<PathBuf>> {
    let is_needed = |path: &PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let is_a = |kind| name.starts_with(kind) && name.ends_with(".json");
        name == RULES
            || name == REDIRECTS
            || name.ends_with(".manifest")
            || is_a("charter")
            || is_a("activation-")
    };
    let mut files = Vec::new();
    for dir in list(&mesh.join(CELLS))? {
        if is_directory(&dir)? {
            files.extend(
                list(&dir)?.into_iter().chain(list(&dir.join("receipts"))?).filter(is_needed),
            );
        }
    }
    Ok(files)
}
