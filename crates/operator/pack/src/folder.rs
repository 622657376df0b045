//! The program's own files.

use crate::{Contents, PackRoom, Unpackable, launch};
use anyhow::{Context, Result, ensure};
use std::fmt::Display;
use std::path::Path;
use walkdir::{DirEntry, WalkDir};

pub fn read(folder: &Path, room: &PackRoom, warnings: &mut Vec<String>) -> Result<Contents> {
    ensure!(
        folder.join("__main__.py").is_file(),
        Unpackable(format!("{folder:?} must be a folder with the program's __main__.py in it"))
    );
    let is_wanted = |entry: &DirEntry| {
        let is_private = is_private(entry);
        if is_private {
            warnings.push(format!("{:?} is left out", entry.path()));
        }
        !is_private && entry.file_name() != "__pycache__"
    };
    let mut contents = Contents::new();
    let walk = WalkDir::new(folder).min_depth(1).follow_links(true).sort_by_file_name();
    for entry in walk.into_iter().filter_entry(is_wanted) {
        let entry = entry.with_context(|| Unpackable(format!("cannot pack {folder:?}")))?;
        let path = entry.path();
        let refusal = |why: &dyn Display| Unpackable(format!("cannot pack {path:?}: {why}"));
        let name = path.strip_prefix(folder)?.to_str();
        let name = name.ok_or_else(|| refusal(&"its name is not UTF-8"))?;
        if entry.file_type().is_dir() {
            contents.insert(format!("app/{name}/"), Vec::new());
            continue;
        }
        ensure!(entry.file_type().is_file(), refusal(&"it is not a regular file"));
        // Or each pack that is written into the folder would hold the one before.
        if launch::interpreter_of(path).is_some() {
            continue;
        }
        room.take(entry.metadata()?.len(), path)?;
        contents.insert(format!("app/{name}"), std::fs::read(path).map_err(|why| refusal(&why))?);
    }
    Ok(contents)
}

/// Hosts can read a pack, so it must not take in an `.env`, a `.git` or a virtual environment.
fn is_private(entry: &DirEntry) -> bool {
    entry.file_name().as_encoded_bytes().starts_with(b".")
        || entry.file_type().is_dir() && entry.path().join("pyvenv.cfg").exists()
}
