//! The files that the next boot will need, and the check that it would find them.
//!
//! A write to a deleted file syncs like any other, so without this a volume would go on acking
//! writes that no boot can ever show. Each check fails with `NotFound` if it finds damage.

use super::former::{FormerFile, whole_header_of};
use super::inherited::STORE;
use super::stored::{CachedPages, StoredFile};
use super::synced::{SyncedBytes, starts_with};
use crate::{BootFiles, FileKind, FileName, Fingerprint};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use tallyguard_enclave::{Dir, FileId};
use tallyguard_layout::block::{LastBlock, is_empty_block};

struct Needed {
    name: FileName,
    text: String,
    /// None if it had gone by the time of the boot's sync.
    held: Option<HeldFile>,
    /// It is a log with appends since it was last read through, and those can hide damage.
    is_unread: bool,
}

/// It is held open so that a write needs no free descriptor.
struct HeldFile {
    id: FileId,
    file: Arc<File>,
    synced: SyncedBytes,
    header: Option<blake3::Hash>,
}

/// The reading of a whole file, which must hold up no append.
pub(super) struct Rereading(FileName, Arc<File>, Fingerprint);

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
        let Some(Needed { held: Some(held), text, .. }) = self.named(name) else { return Ok(()) };
        intact_if(held.synced.seems_intact(dir, STORE, (text, &held.file))?, name)?;
        held.synced.begin_change();
        Ok(())
    }

    pub fn end_change(&mut self, name: FileName) -> io::Result<()> {
        self.held(name).map_or(Ok(()), |held| held.synced.end_change(&held.file))
    }

    /// Call it once an append is synced.
    pub fn note_append(
        &mut self,
        name: FileName,
        file: &Arc<File>,
        content: Fingerprint,
    ) -> io::Result<()> {
        if self.held(name).is_none() {
            self.files.push(Needed::new(name, Some(file.clone()), Fingerprint::of(io::empty())?)?);
        }
        let is_log = name.kind == FileKind::Log;
        self.named(name).into_iter().for_each(|needed| needed.is_unread = is_log);
        let extend = if is_log { SyncedBytes::extend } else { SyncedBytes::extend_unread };
        intact_if(self.held(name).is_some_and(|held| extend(&mut held.synced, file, content)), name)
    }

    /// Of the logs whose appends may have hidden damage, or else of `all` the files.
    pub fn rereadings(&mut self, all: bool) -> Vec<Rereading> {
        let rereading = |needed: &mut Needed| {
            let is_due = std::mem::take(&mut needed.is_unread) || all;
            let held = needed.held.as_ref().filter(|_| is_due)?;
            Some(Rereading(needed.name, held.file.clone(), held.synced.content()))
        };
        self.files.iter_mut().filter_map(rereading).collect()
    }

    /// Takes `copy` in place of the inherited file that had its name.
    pub fn note_replacement(&mut self, name: &str, copy: &File) -> io::Result<()> {
        let (id, needed) = (FileId::of(copy)?, self.files.iter_mut().find(|it| it.text == name));
        if let Some(held) = needed.and_then(|it| it.held.as_mut()).filter(|it| it.id != id) {
            *held = HeldFile::new(copy.try_clone()?.into(), held.synced.content())?;
        }
        Ok(())
    }

    fn held(&mut self, name: FileName) -> Option<&mut HeldFile> {
        self.named(name)?.held.as_mut()
    }

    fn named(&mut self, name: FileName) -> Option<&mut Needed> {
        self.files.iter_mut().find(|needed| needed.name == name)
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().flat_map(|it| &it.held).map(|it| it.synced.content().length()).sum()
    }

    pub fn id_of(&self, name: FileName) -> Option<FileId> {
        self.files.iter().find(|needed| needed.name == name)?.held.as_ref().map(|it| it.id)
    }

    /// Closes those that are `unneeded`, and checks them no more.
    pub fn give_up(&mut self, dir: &Dir, unneeded: impl Fn(&FileName) -> bool) -> Vec<FormerFile> {
        let former = |Needed { name, text, held, .. }| {
            let HeldFile { id, header, file: _open, .. } = held?;
            Some(FormerFile { name, id: dir.check_holds(&text, id, 0).ok().map(|()| id), header })
        };
        self.files.extract_if(.., |it| unneeded(&it.name)).filter_map(former).collect()
    }

    /// Looks at each file's place, last bytes and change time.
    pub fn check(&mut self, dir: &Dir) -> io::Result<()> {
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
        let held = file.map(|file| HeldFile::new(file, content)).transpose()?;
        Ok(Self { name, text: name.to_string(), held, is_unread: false })
    }

    fn check(&mut self, dir: &Dir) -> io::Result<()> {
        let held = self.held.as_mut().ok_or_else(|| damage(self.name, "deleted"))?;
        dir.check_holds(&self.text, held.id, held.synced.content().length())?;
        intact_if(held.synced.seems_intact(dir, STORE, (&self.text, &held.file))?, self.name)
    }
}

impl HeldFile {
    fn new(file: Arc<File>, content: Fingerprint) -> io::Result<Self> {
        let (id, header) = (FileId::of(&file)?, whole_header_of(&file));
        Ok(Self { id, synced: SyncedBytes::new(&file, content)?, header, file })
    }
}

impl Rereading {
    pub fn check(self) -> io::Result<()> {
        check_whole(self.0, &self.1, self.2)
    }

    /// The next boot will read the disk, and not the cache.
    pub fn check_on_disk(self, dir: &Dir, progress: &dyn Fn()) -> io::Result<()> {
        let stored = StoredFile::sync(dir, &self.0.to_string(), &self.1, CachedPages::Drop)?;
        intact_if(stored.reporting(progress).starts_with(self.2), self.0)
    }
}

pub(super) fn check_whole(name: FileName, file: &File, content: Fingerprint) -> io::Result<()> {
    intact_if(starts_with(file, content), name)
}

fn intact_if(is_intact: bool, name: FileName) -> io::Result<()> {
    if is_intact { Ok(()) } else { Err(damage(name, "overwritten, or cannot be read")) }
}

fn damage(name: FileName, fate: &str) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("the file {name} has been {fate}"))
}
