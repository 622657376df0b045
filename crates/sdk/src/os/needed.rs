//! The files that the next boot will need, and the check that it would find them.
//!
//! A write to a deleted file syncs like any other, so without this a volume would go on acking
//! writes that no boot can ever show. Nor does anything keep others from writing to a file. One that
//! another may have changed is synced and read through again.

use super::inherited::{STORE, sync_rewritten};
use super::intrusion::IntrusionWatch;
use crate::fingerprint::Tail;
use crate::format::file::{LastBlock, is_empty_block};
use crate::{BootFiles, FileName, Fingerprint};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use tallyguard_enclave::{Dir, FileId};

struct Needed {
    name: FileName,
    text: String,
    /// None if it had gone by the time of the boot's sync. It is held open so that a write needs no
    /// free descriptor.
    held: Option<(FileId, Arc<File>)>,
    /// The part of it that is needed.
    content: Fingerprint,
    /// From when it last had that, or before. None while this instance is changing it.
    changed: Option<ChangeTime>,
}

type ChangeTime = (i64, i64);

#[derive(Default)]
pub(super) struct NeededFiles {
    files: Vec<Needed>,
    unfinished: Vec<FileName>,
}

impl NeededFiles {
    pub fn inherit(dir: &Dir, boot: BootFiles) -> io::Result<Self> {
        let files = boot.verified.into_iter().map(|(name, read)| {
            Needed::new(name, dir.open_if_regular(&name.to_string())?.map(Arc::new), read)
        });
        Ok(Self { files: files.collect::<io::Result<_>>()?, unfinished: boot.unfinished })
    }

    /// Call it before this instance changes the file, and [`Self::end_change`] right after.
    pub fn begin_change(&mut self, dir: &Dir, name: FileName) -> io::Result<()> {
        let Some(needed) = self.named(name) else { return Ok(()) };
        needed.check_content(dir).map(|()| needed.changed = None)
    }

    pub fn end_change(&mut self, name: FileName) -> io::Result<()> {
        self.named(name).map_or(Ok(()), |it| it.change_time().map(|now| it.changed = now))
    }

    /// Call it once an append is synced.
    pub fn note_append(
        &mut self,
        name: FileName,
        file: &Arc<File>,
        content: Fingerprint,
    ) -> io::Result<()> {
        match self.named(name) {
            Some(needed) => needed.check_tail(file).map(|()| needed.content = content),
            None => Needed::new(name, Some(file.clone()), content).map(|it| self.files.push(it)),
        }
    }

    /// Call it once an append is synced, since that can hide another's write from the change time.
    pub fn check_growing(
        &mut self,
        dir: &Dir,
        name: FileName,
        watch: &mut IntrusionWatch,
    ) -> io::Result<()> {
        let Some(needed @ Needed { held: Some((_, file)), .. }) = self.named(name).map(|it| &*it)
        else {
            return Ok(());
        };
        match watch.take_report(file) {
            Some(true) => needed.sync_and_compare(dir, file),
            Some(false) if watch.patrol(file, needed.content)? => Ok(()),
            Some(false) => Err(needed.gone("overwritten")),
            None => needed.compare(file),
        }
    }

    /// Takes `copy` in place of the inherited file that had its name.
    pub fn note_replacement(&mut self, name: &str, copy: &File) -> io::Result<()> {
        let id = FileId::of(copy)?;
        let is_replaced =
            |it: &&mut Needed| it.text == name && it.held.as_ref().is_some_and(|it| it.0 != id);
        if let Some(needed) = self.files.iter_mut().find(is_replaced) {
            *needed = Needed::new(needed.name, Some(copy.try_clone()?.into()), needed.content)?;
        }
        Ok(())
    }

    fn named(&mut self, name: FileName) -> Option<&mut Needed> {
        self.files.iter_mut().find(|needed| needed.name == name)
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
            self.files.iter_mut().find_map(|it| it.check(dir).err().map(|error| (it.name, error)))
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
            let Some(file) = dir.open_if_regular(&name.to_string())? else { continue };
            let (length, mut last) = (file.metadata()?.len(), LastBlock::default());
            file.read_at(&mut last, length.saturating_sub(size_of::<LastBlock>() as u64))?;
            if is_empty_block(&last) {
                let content = Fingerprint::of(&file)?;
                self.files.retain(|needed| needed.name > name);
                self.files.push(Needed::new(name, Some(file.into()), content)?);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Needed {
    fn new(name: FileName, file: Option<Arc<File>>, content: Fingerprint) -> io::Result<Self> {
        let held = file.map(|file| FileId::of(&file).map(|id| (id, file))).transpose()?;
        let needed = Self { name, text: name.to_string(), held, content, changed: None };
        Ok(Self { changed: needed.change_time()?, ..needed })
    }

    fn change_time(&self) -> io::Result<Option<ChangeTime>> {
        let found = self.held.as_ref().map(|(_, file)| file.metadata()).transpose()?;
        Ok(found.map(|it| (it.ctime(), it.ctime_nsec())))
    }

    fn check(&mut self, dir: &Dir) -> io::Result<()> {
        let (id, _) = self.held.as_ref().ok_or_else(|| self.gone("deleted"))?;
        dir.check_holds(&self.text, *id, self.content.length())?;
        self.check_content(dir)
    }

    fn check_content(&mut self, dir: &Dir) -> io::Result<()> {
        let Some((_, file)) = &self.held else { return Ok(()) };
        self.check_tail(file)?;
        let now = self.change_time()?;
        if self.changed.is_some() && self.changed != now {
            self.sync_and_compare(dir, file)?;
            self.changed = now;
        }
        Ok(())
    }

    fn sync_and_compare(&self, dir: &Dir, file: &File) -> io::Result<()> {
        sync_rewritten(dir, STORE, file).and_then(|()| self.compare(file))
    }

    fn compare(&self, file: &File) -> io::Result<()> {
        let is_same = Fingerprint::of_start(file, self.content.length())? == self.content;
        if is_same { Ok(()) } else { Err(self.gone("overwritten")) }
    }

    /// Times can be too coarse to show that a backup has been copied over a file.
    fn check_tail(&self, file: &File) -> io::Result<()> {
        let mut found = Tail::default();
        file.read_at(&mut found, self.content.length().saturating_sub(size_of::<Tail>() as u64))?;
        if found == self.content.tail { Ok(()) } else { Err(self.gone("overwritten")) }
    }

    fn gone(&self, fate: &str) -> io::Error {
        io::Error::new(ErrorKind::NotFound, format!("the file {} has been {fate}", self.text))
    }
}
