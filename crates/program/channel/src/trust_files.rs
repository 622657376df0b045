//! Reads a client's copy of the mesh's authority and floors. What cannot be read is never taken for nothing.

use crate::error::ChannelError;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::fmt::Display;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use tallyguard_sdk::protocol::FloorLevels;

/// All that the directory of the file `authority` shuts out.
pub(crate) fn floors_beside(authority: &Path) -> Result<FloorLevels, ChannelError> {
    let folder = authority.with_file_name("floors");
    let (mut files, cells) = (documents(&folder)?, cells(&authority.with_file_name("cells"))?);
    let is_export = is_there(&authority.with_file_name("exported"))?;
    let mut has_each_cells = !cells.is_empty() && !is_export;
    for cell in cells {
        let (own, of_release_0_2) = (cell.join("floors"), cell.join("floors.json"));
        has_each_cells &= is_there(&own)? || is_there(&of_release_0_2)?;
        files.extend(documents(&own)?);
        files.extend(is_there(&of_release_0_2)?.then_some(of_release_0_2));
    }
    files.extend(documents(&folder.join("cells"))?);
    if !has_each_cells && !is_there(&folder)? {
        let why = if is_export { ", as in a machine's copy of the mesh directory" } else { "" };
        return Err(ChannelError::NoFloors(format!(
            "{folder:?} is missing{why}, so a revoked machine would be believed. Copy that folder \
             from the operator's mesh directory, or make it empty if nothing was ever shut out"
        )));
    }
    let mut floors = FloorLevels::default();
    for file in files {
        let found: FloorLevels = read(&file, "floors")?;
        if found.belie(&file.file_stem().unwrap_or_default().to_string_lossy()) {
            return Err(unreadable(&file, "it has been altered; put the true file back"));
        }
        floors.raise_to(&found);
    }
    Ok(floors)
}

fn cells(dir: &Path) -> Result<Vec<PathBuf>, ChannelError> {
    let mut cells = Vec::new();
    for cell in entries(dir)? {
        if cell.metadata().map_err(|why| unreadable(&cell, why))?.is_dir() {
            if entries(&cell)?.is_empty() {
                return Err(unreadable(
                    &cell,
                    "it is empty; mount it, or remove it if it is no cell's",
                ));
            }
            cells.push(cell);
        }
    }
    Ok(cells)
}

fn documents(dir: &Path) -> Result<Vec<PathBuf>, ChannelError> {
    let mut files = entries(dir)?;
    files.retain(|file| file.extension().is_some_and(|it| it == "json"));
    Ok(files)
}

/// A link to nowhere is there.
pub(crate) fn is_there(path: &Path) -> Result<bool, ChannelError> {
    match path.symlink_metadata() {
        Err(why) if why.kind() != ErrorKind::NotFound => Err(unreadable(path, why)),
        found => Ok(found.is_ok()),
    }
}

/// A folder that is not there has none.
fn entries(dir: &Path) -> Result<Vec<PathBuf>, ChannelError> {
    if !is_there(dir)? {
        return Ok(Vec::new());
    }
    let paths = dir.read_dir().and_then(|all| all.map(|entry| Ok(entry?.path())).collect());
    paths.map_err(|why| unreadable(dir, why))
}

/// Each body refuses fields that it does not know, so a later version cannot be misread.
pub(crate) fn read<T: DeserializeOwned>(path: &Path, wanted: &str) -> Result<T, ChannelError> {
    #[derive(Deserialize)]
    struct Document {
        format: String,
        body: serde_json::Value,
    }
    let text = std::fs::read_to_string(path).map_err(|why| unreadable(path, why))?;
    let document = serde_json::from_str(text.trim_start_matches('\u{feff}'));
    let Document { format, body } = document.map_err(|why| unreadable(path, why))?;
    if format != wanted {
        return Err(unreadable(path, format_args!("it holds a {format:?}, not the {wanted}")));
    }
    T::deserialize(body).map_err(|why| unreadable(path, why))
}

fn unreadable(path: &Path, why: impl Display) -> ChannelError {
    ChannelError::BadArgument(format!("cannot read {path:?}: {why}"))
}
