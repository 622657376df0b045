//! The files that the next boot will need, and the check that it would find them.
//!
//! A write to a deleted file syncs like any other, so without this a volume would go on acking
//! writes that no boot can ever show.

use crate::{FileKind, FileName};
use std::fs::File;
use std::io::{self, ErrorKind};
use tallyguard_enclave::{Dir, FileId};

struct Needed {
    name: FileName,
    text: String,
    id: FileId,
    least_length: u64,
    /// An earlier instance made it.
    inherited: bool,
}

#[derive(Default)]
pub(super) struct NeededFiles(Vec<Needed>);

impl NeededFiles {
    pub fn inherit(&mut self, name: FileName, file: &File) -> io::Result<()> {
        // The instance that wrote a log may still wake, and trim it.
        let least_length = if name.kind == FileKind::Log { 1 } else { file.metadata()?.len() };
        let id = FileId::of(file)?;
        self.0.push(Needed { name, text: name.to_string(), id, least_length, inherited: true });
        Ok(())
    }

    pub fn note_append(&mut self, name: FileName, file: &File, end: u64) -> io::Result<()> {
        if let Some(needed) = self.0.iter_mut().find(|needed| needed.name == name) {
            needed.least_length = end;
        } else {
            let (text, id) = (name.to_string(), FileId::of(file)?);
            self.0.push(Needed { name, text, id, least_length: end, inherited: false });
        }
        Ok(())
    }

    /// Takes `copy` in place of the inherited file that had its name.
    pub fn note_replacement(&mut self, name: &str, copy: &File) -> io::Result<()> {
        let id = FileId::of(copy)?;
        self.0.iter_mut().filter(|needed| needed.text == name).for_each(|needed| needed.id = id);
        Ok(())
    }

    pub fn id_of(&self, name: FileName) -> Option<FileId> {
        self.0.iter().find(|needed| needed.name == name).map(|needed| needed.id)
    }

    pub fn forget(&mut self, names: &[FileName]) {
        self.0.retain(|needed| !names.contains(&needed.name));
    }

    /// Fails with `NotFound` if the directory or any of the files is no longer in its place.
    pub fn check(&mut self, dir: &Dir) -> io::Result<()> {
        dir.check_in_place()?;
        while let Some((lost, error)) = self.0.iter().find_map(|it| {
            dir.check_holds(&it.text, it.id, it.least_length).err().map(|error| (it.name, error))
        }) {
            if error.kind() != ErrorKind::NotFound || !self.adopt_replacement(dir, lost)? {
                return Err(error);
            }
        }
        Ok(())
    }

    /// An earlier instance that wakes may finish a checkpoint, and remove the files before it.
    fn adopt_replacement(&mut self, dir: &Dir, lost: FileName) -> io::Result<bool> {
        let first_own = self.0.iter().filter(|it| !it.inherited).map(|it| it.name).min();
        let replaces = |file: &FileName| {
            let is_earlier = first_own.is_none_or(|own| *file < own);
            file.kind == FileKind::Checkpoint && *file > lost && is_earlier
        };
        let names = dir.list()?;
        let found = names.iter().filter_map(|name| FileName::parse(name)).find(replaces);
        let Some(checkpoint) = found else { return Ok(false) };
        self.0.retain(|needed| needed.name > checkpoint);
        self.inherit(checkpoint, &dir.open(&checkpoint.to_string())?).map(|()| true)
    }
}
