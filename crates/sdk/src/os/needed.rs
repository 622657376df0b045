//! The files that the next boot will need, and the check that it would find them.
//!
//! A write to a deleted file syncs like any other, so without this a volume would go on acking
//! writes that no boot can ever show.

use crate::fingerprint::Tail;
use crate::format::file::{LastBlock, is_empty_block};
use crate::{BootFiles, FileName};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use tallyguard_enclave::{Dir, FileId};

struct Needed {
    name: FileName,
    text: String,
    /// None if it had gone by the time of the boot's sync. It is held open so that a write needs no
    /// free descriptor.
    held: Option<(FileId, Arc<File>)>,
    /// How much of it is needed.
    length: u64,
    /// What that part ends with.
    tail: Option<Tail>,
}

#[derive(Default)]
pub(super) struct NeededFiles {
    files: Vec<Needed>,
    unfinished: Vec<FileName>,
}

impl NeededFiles {
    pub fn inherit(dir: &Dir, boot: BootFiles) -> io::Result<Self> {
        let files = boot.verified.into_iter().map(|(name, read)| {
            let text = name.to_string();
            let held = dir.open_if_regular(&text)?.map(hold).transpose()?;
            Ok(Needed { name, text, held, length: read.length(), tail: Some(read.tail) })
        });
        Ok(Self { files: files.collect::<io::Result<_>>()?, unfinished: boot.unfinished })
    }

    /// Call it after each append, of `bytes` that end at `length`.
    pub fn note_append(
        &mut self,
        name: FileName,
        file: &Arc<File>,
        length: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        let tail = bytes.last_chunk().copied();
        if let Some(needed) = self.files.iter_mut().find(|needed| needed.name == name) {
            needed.check_tail(file)?;
            (needed.length, needed.tail) = (length, tail);
        } else {
            let (text, held) = (name.to_string(), Some(hold(file.clone())?));
            self.files.push(Needed { name, text, held, length, tail });
        }
        Ok(())
    }

    /// Takes `copy` in place of the inherited file that had its name.
    pub fn note_replacement(&mut self, name: &str, copy: &File) -> io::Result<()> {
        let named = self.files.iter_mut().filter(|needed| needed.text == name);
        for held in named.flat_map(|needed| &mut needed.held) {
            *held = hold(copy.try_clone()?)?;
        }
        Ok(())
    }

    pub fn id_of(&self, name: FileName) -> Option<FileId> {
        self.files.iter().find(|needed| needed.name == name)?.held.as_ref().map(|(id, _)| *id)
    }

    pub fn forget(&mut self, names: &[FileName]) {
        self.files.retain(|needed| !names.contains(&needed.name));
    }

    /// Fails with `NotFound` if the directory or any of the files is no longer in its place.
    pub fn check(&mut self, dir: &Dir) -> io::Result<()> {
        dir.check_in_place()?;
        while let Some((lost, error)) =
            self.files.iter().find_map(|it| it.check(dir).err().map(|error| (it.name, error)))
        {
            if error.kind() != ErrorKind::NotFound || !self.adopt_replacement(dir, lost)? {
                return Err(error);
            }
        }
        Ok(())
    }

    /// An earlier instance that wakes may finish a checkpoint, and remove the files before it.
    fn adopt_replacement(&mut self, dir: &Dir, lost: FileName) -> io::Result<bool> {
        while let Some(name) = self.unfinished.pop_if(|checkpoint| *checkpoint > lost) {
            let text = name.to_string();
            let Some(file) = dir.open_if_regular(&text)? else { continue };
            let (length, mut last) = (file.metadata()?.len(), LastBlock::default());
            file.read_at(&mut last, length.saturating_sub(size_of::<LastBlock>() as u64))?;
            if is_empty_block(&last) {
                let (held, tail) = (Some(hold(file)?), last.last_chunk().copied());
                self.files.retain(|needed| needed.name > name);
                self.files.push(Needed { name, text, held, length, tail });
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn hold(file: impl Into<Arc<File>>) -> io::Result<(FileId, Arc<File>)> {
    let file = file.into();
    Ok((FileId::of(&file)?, file))
}

impl Needed {
    fn check(&self, dir: &Dir) -> io::Result<()> {
        let (id, file) = self.held.as_ref().ok_or_else(|| self.gone("deleted"))?;
        dir.check_holds(&self.text, *id, self.length)?;
        self.check_tail(file)
    }

    /// Copying a backup over a file keeps its identity, and with the zeros perhaps its length.
    fn check_tail(&self, file: &File) -> io::Result<()> {
        let Some(expected) = self.tail else { return Ok(()) };
        let mut found = Tail::default();
        file.read_at(&mut found, self.length.saturating_sub(expected.len() as u64))?;
        if found == expected { Ok(()) } else { Err(self.gone("overwritten")) }
    }

    fn gone(&self, fate: &str) -> io::Error {
        io::Error::new(ErrorKind::NotFound, format!("the file {} has been {fate}", self.text))
    }
}
