//! Packs a Python program, its packages and its data into one file, which a launch measures.
//!
//! A pack is a zip file that Python can run. It holds the program as `files.zip`, and the code in
//! this crate's `python/`, which shows those files to the program with no copy on any disk.
//!
//! [`pack_root`] makes the other kind of pack, for an unmodified program with a mounted directory.

#![forbid(unsafe_code)]

mod archive;
mod bytecode;
mod folder;
mod interpreter;
mod launch;
mod libraries;
mod parallel;
mod root;
mod wheels;

pub use launch::Invocation;
pub use root::{RootRecipe, pack_root};

use anyhow::{Result, ensure};
use interpreter::Interpreter;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use tallyguard_platform::MAX_IMAGE;

/// What to pack.
pub struct Recipe<'a> {
    /// Holds `__main__.py`.
    pub folder: &'a Path,
    /// Files of requirements, and single ones, as pip takes them.
    pub requirement_files: &'a [PathBuf],
    pub requirements: &'a [String],
    pub python: &'a Path,
    pub out: &'a Path,
}

pub struct PackSummary {
    /// Without the bytecode.
    pub files: usize,
    pub warnings: Vec<String>,
}

/// The recipe, or something that it names, cannot be packed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unpackable(String);

/// Each file's content, by its path under `app/` or `packages/`. A folder's path ends in `/`.
type Contents = BTreeMap<String, Vec<u8>>;

/// The same files and interpreter give the same bytes. After a failure, `out` is as it was.
pub fn pack(recipe: &Recipe) -> Result<PackSummary> {
    archive::check_replaceable(recipe.out)?;
    let (room, mut warnings) = (PackRoom::default(), Vec::new());
    let mut contents = folder::read(recipe.folder, &room, &mut warnings)?;
    let python = Interpreter::ask(recipe.python)?;
    contents.extend(wheels::fetch(recipe, &room)?);
    ensure!(
        ["app", "packages"]
            .iter()
            .any(|top| contents.contains_key(&format!("{top}/tallyguard/libtallyguard.so"))),
        Unpackable("the program needs the package `tallyguard`; name its wheel with --with".into())
    );
    let files = contents.keys().filter(|path| !path.ends_with('/')).count();
    let libraries = libraries::list(&contents, &mut warnings)?;
    contents.extend(bytecode::caches(&python, &contents)?);
    archive::write(recipe.out, &python, contents, &libraries)?;
    Ok(PackSummary { files, warnings })
}

/// Counts bytes before they are read, so that too large a program cannot use up the memory.
#[derive(Default)]
struct PackRoom(AtomicU64);

impl PackRoom {
    fn take(&self, bytes: u64, what: &Path) -> Result<()> {
        let fits =
            bytes <= MAX_IMAGE && self.0.fetch_add(bytes, Ordering::Relaxed) + bytes <= MAX_IMAGE;
        ensure!(fits, Unpackable(format!("a pack holds at most 1 GiB, and {what:?} passes that")));
        Ok(())
    }
}
