//! Makes the files that a boot found durable, before any write rests on them.
//!
//! They may be a copy that was never synced, so each is [read back from the disk](super::stored). If the disk
//! lacks what the cache has, the files are *in doubt*, and are written afresh from the cache. A launch syncs under
//! a *marker* file, which it removes if all is well. While another launch's marker is there the files are in doubt
//! too, so that no check drops the pages that can repair them. A marker is only that hint: nothing is unsafe
//! without it.
//!
//! The cache may drop those pages at any time, and a read then gives what the disk holds. So a file
//! that is synced or copied after the boot has read it must match the fingerprint of that read.
//!
//! A launch that was fenced may still be copying, and must not replace a file under its successor.
//! So each *copy* is made first, and takes the file's name only if a marker that was listed before
//! the claim is then still there. The successor lists those markers too. It removes them, and then
//! every copy, so whichever step the old launch has reached, its rename cannot happen any more.

use super::maker::{fixed_length, is_held_by_its_maker};
use super::padding::extents;
use super::stored::{CachedPages, StoredFile};
use crate::Fingerprint;
use crate::disk::lacks_a_descriptor;
use crate::format::bare_name::strip_tagged_suffix;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use tallyguard_enclave::Dir;
use tallyguard_protocol::keys::Secret;

/// The tag of every key-value volume.
pub(super) const STORE: &str = "store";
const MARKER: &str = "syncing";
const COPY: &str = "copying";
/// The error of a file that does not match its fingerprint. No system call fails with it.
pub(super) const CHANGED: ErrorKind = ErrorKind::InvalidData;

const HAVE_FINGERPRINTS: &str = "files in doubt have their fingerprints";

/// One marker is as good as many, so launches that keep failing stop adding theirs.
const MAX_MARKERS: usize = 8;

#[cfg(test)]
thread_local! {
    pub static AFTER_SYNC: std::cell::Cell<Option<Box<dyn FnOnce()>>> = Default::default();
}

/// The files of one boot.
#[derive(Clone)]
pub(crate) struct InheritedFiles {
    dir: Dir,
    /// Each has a fingerprint, unless it was made durable before the boot read it.
    files: Vec<(String, Option<Fingerprint>)>,
    /// Sets this volume's markers and copies apart.
    tag: String,
    /// Those of other launches, whose syncs failed, were cut short or were still running.
    markers: Vec<String>,
    /// They have been in doubt, so another launch may yet replace one.
    is_contested: bool,
}

impl InheritedFiles {
    /// Call it before opening the files, so that no launch can replace one unnoticed.
    pub fn find(
        dir: &Dir,
        tag: &str,
        files: impl Iterator<Item = (String, Option<Fingerprint>)>,
    ) -> io::Result<Self> {
        let (markers, is_contested) = Default::default();
        let (dir, files, tag) = (dir.clone(), files.collect(), tag.into());
        Self { dir, files, tag, markers, is_contested }.with_other_launches()
    }

    fn with_other_launches(mut self) -> io::Result<Self> {
        if !self.files.is_empty() {
            let listed = self.dir.list()?;
            self.markers = self.select(&listed, MARKER);
            self.is_contested |= !self.markers.is_empty() || !self.select(&listed, COPY).is_empty();
        }
        Ok(self)
    }

    /// For files that a program is about to read by itself. The cache only ever loses
    /// bytes, so what the program goes on to verify is there now too.
    pub fn sync_before_reading(
        dir: &Dir,
        tag: &str,
        names: impl Iterator<Item = String>,
    ) -> io::Result<Self> {
        Self::find(dir, tag, names.map(|name| (name, None)))?.sync(&|| ())?.fingerprinted()
    }

    /// Call it once the program has read them, since they may be a copy that was still growing.
    pub fn sync_again(self) -> io::Result<Self> {
        let names = self.files.iter().map(|(name, _)| (name.clone(), None));
        let sync = |_: &str, _, file: &File| file.sync_data().map(|()| true);
        let mut again = Self::find(&self.dir, &self.tag, names)?.sync_with(sync)?;
        again.is_contested |= self.is_contested;
        Self { files: self.files, ..again }.fingerprinted()
    }

    /// Whether the disk holds each of these files with that content.
    pub fn are_on_disk(&self, files: Vec<(String, Fingerprint)>) -> io::Result<bool> {
        let files = files.into_iter().map(|(name, content)| (name, Some(content)));
        match Self::find(&self.dir, &self.tag, files)?.sync(&|| ()) {
            Err(error) if error.kind() == CHANGED => Ok(false),
            synced => synced.map(|it| it.is_settled()),
        }
    }

    /// Gives each file that lacks one its fingerprint, if they may have to be read again.
    fn fingerprinted(mut self) -> io::Result<Self> {
        if !self.is_settled() {
            let mut files = Vec::new();
            self.for_each_file(|name, read, file| {
                files.push((name.to_owned(), Some(read.map_or_else(|| data_of(file), Ok)?)));
                Ok(())
            })?;
            self.files = files;
        }
        Ok(self)
    }

    /// Syncs those of the files that exist, and the directory. Call it just before the claim: others
    /// may write to the files, so an earlier sync says nothing of them now.
    pub fn sync(self, progress: &dyn Fn()) -> io::Result<Self> {
        self.sync_with(|name, read, file| self.is_stored((name, file), read, progress))
    }

    /// `is_stored` syncs one file, and returns false if the disk lacks what the cache has.
    fn sync_with(
        &self,
        is_stored: impl Fn(&str, Option<Fingerprint>, &File) -> io::Result<bool>,
    ) -> io::Result<Self> {
        // With that many markers they are in doubt, whatever a sync says.
        if self.files.is_empty() || self.markers.len() >= MAX_MARKERS {
            return Ok(self.clone());
        }
        let marker = create(&self.dir, &self.tag, MARKER);
        let (directory, mut are_stored) = (self.dir.prepare_sync()?, true);
        let synced = self.for_each_file(|name, read, file| {
            is_stored(name, read, file).map(|it| are_stored &= it)
        });
        let synced = synced.and_then(|()| directory.sync());
        let is_sound = are_stored && synced.as_ref().err().is_none_or(|it| it.kind() == CHANGED);
        match marker {
            Ok((marker, _open)) if is_sound => self.dir.remove_if_present(&marker)?,
            // No file can be replaced without one.
            Err(error) if !are_stored => return Err(error),
            _ => {}
        }
        synced?;
        #[cfg(test)]
        AFTER_SYNC.take().into_iter().for_each(|hook| hook());
        let mut synced = self.clone().with_other_launches()?;
        synced.is_contested |= !are_stored;
        Ok(synced)
    }

    /// Files that are in doubt are left for [`Self::settle`] to write afresh or to read back.
    fn is_stored(
        &self,
        (name, file): (&str, &File),
        read: Option<Fingerprint>,
        progress: &dyn Fn(),
    ) -> io::Result<bool> {
        let check_the_cache =
            |read: Fingerprint| check_same(read, Fingerprint::of_start(file, read.length())?);
        let content = match read {
            _ if !self.markers.is_empty() => None,
            // Such a file is no copy, and its maker has synced all of it that any head names.
            None if is_held_by_its_maker(file) => None,
            None => Some(data_of(file)?),
            read => read,
        };
        let is_stored = match content {
            Some(it) => StoredFile::sync(&self.dir, name, file, CachedPages::Drop)?
                .reporting(progress)
                .starts_with(it),
            None => file.sync_data().map(|()| true)?,
        };
        read.filter(|_| !is_stored || content.is_none()).map_or(Ok(()), check_the_cache)?;
        Ok(is_stored)
    }

    /// For after a sync that has failed, so that no write can rest on the files as they are.
    pub fn unproven(self) -> Self {
        Self { is_contested: true, ..self }
    }

    /// Whether [`Self::settle`] has nothing to do.
    pub fn is_settled(&self) -> bool {
        !self.is_contested
    }

    /// Returns once the files are durable, and no earlier launch can replace one. If any may have
    /// been replaced, `found` is told which file now has each name.
    ///
    /// Call it only after the claim, since a live owner may be appending to them. If it fails, it
    /// may be called again.
    pub fn settle(&self, mut found: impl FnMut(&str, &File) -> io::Result<()>) -> io::Result<()> {
        if self.is_settled() {
            return Ok(());
        }
        let is_written = self.resolve_doubt()?;
        self.for_each_file(|name, read, file| {
            let stored = || StoredFile::sync(&self.dir, name, file, CachedPages::Drop);
            if !is_written && !stored()?.starts_with(read.expect(HAVE_FINGERPRINTS)) {
                return Err(changed());
            }
            found(name, file)
        })
    }

    /// Visits those of the files that exist.
    fn for_each_file(
        &self,
        mut visit: impl FnMut(&str, Option<Fingerprint>, &File) -> io::Result<()>,
    ) -> io::Result<()> {
        self.files.iter().try_for_each(|(name, read)| {
            let file = self.dir.open_if_regular(name);
            file.and_then(|it| it.map_or(Ok(()), |it| visit(name, *read, &it))).map_err(about(name))
        })
    }

    /// Returns whether this launch wrote every file afresh. If not, the markers are gone all the
    /// same, which proves nothing: anyone may have removed them.
    fn resolve_doubt(&self) -> io::Result<bool> {
        // Those that a crash left would take the room that the new ones need.
        self.remove_all(&self.list(COPY)?)?;
        let directory = self.dir.prepare_sync()?;
        let mut written = 0;
        while written < self.files.len() && self.is_in_doubt()? {
            let (name, read) = &self.files[written];
            let read = read.expect(HAVE_FINGERPRINTS);
            written += usize::from(self.write_afresh(name, read).map_err(about(name))?);
        }
        directory.sync()?;
        self.end_doubt()?;
        Ok(written == self.files.len())
    }

    /// Call it only once the files have been written afresh, or are gone.
    pub fn end_doubt(&self) -> io::Result<()> {
        self.remove_all(&self.markers)?;
        self.remove_all(&self.list(COPY)?)
    }

    fn is_in_doubt(&self) -> io::Result<bool> {
        let found = self.markers.iter().map(|marker| self.dir.open_if_regular(marker));
        Ok(found.filter_map(Result::transpose).next().transpose()?.is_some())
    }

    /// A restored file may be read-only, so a copy takes its place. Returns false if another launch
    /// has removed the markers or the copy first.
    fn write_afresh(&self, name: &str, read: Fingerprint) -> io::Result<bool> {
        let Some(original) = self.dir.open_if_regular(name)? else { return Ok(true) };
        let (temporary, copy) = create(&self.dir, &self.tag, COPY)?;
        let replace = || {
            check_same(read, Fingerprint::copy(&original, &copy, read.length())?)?;
            copy.sync_data()?;
            match self.is_in_doubt()?.then(|| self.dir.rename(&temporary, name)) {
                None => Ok(false),
                Some(Err(error)) if error.kind() == ErrorKind::NotFound => Ok(false),
                Some(renamed) => renamed.map(|()| true),
            }
        };
        let replaced = replace();
        drop(copy);
        let removed = self.dir.remove_if_present(&temporary);
        match replaced {
            Err(full)
                if matches!(full.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
            {
                let file = removed.and(self.dir.open_to_rewrite(name)).map_err(|_| full)?;
                write_in_place(&file, read).map(|()| true)
            }
            replaced => replaced.and_then(|replaced| removed.map(|()| replaced)),
        }
    }

    fn list(&self, kind: &str) -> io::Result<Vec<String>> {
        Ok(self.select(&self.dir.list()?, kind))
    }

    fn select(&self, names: &[String], kind: &str) -> Vec<String> {
        let suffix = format!("-{}.{kind}", self.tag);
        names.iter().filter(|name| strip_tagged_suffix(name, &suffix).is_some()).cloned().collect()
    }

    fn remove_all(&self, names: &[String]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.dir.remove_if_present(name).map_err(about(name)))
    }
}

pub(super) fn is_a_marker(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, kind)| kind == MARKER)
}

fn create(dir: &Dir, tag: &str, kind: &str) -> io::Result<(String, File)> {
    let random = Secret::random();
    let number = u64::from_le_bytes(std::array::from_fn(|at| random.expose()[at]));
    let name = format!("{number:016x}-{tag}.{kind}");
    let file = dir.create(&name).map_err(about(&name))?;
    Ok((name, file))
}

/// For a file that another may have written to since the claim. A busy server may have no descriptor for
/// a marker, and must go on all the same.
pub(super) fn sync_rewritten<'a>(
    dir: &Dir,
    tag: &str,
    (name, file): (&str, &'a File),
) -> io::Result<StoredFile<'a>> {
    let mark = || create(dir, tag, MARKER).map(|(marker, _)| marker);
    let sync = || StoredFile::sync(dir, name, file, CachedPages::Drop);
    match mark() {
        Ok(marker) => sync().and_then(|stored| dir.remove_if_present(&marker).map(|()| stored)),
        Err(_) => sync().inspect_err(|_| drop(mark())),
    }
}

/// It leaves out what an older instance may still change.
fn data_of(file: &File) -> io::Result<Fingerprint> {
    Fingerprint::of_start(file, fixed_length(file)?)
}

/// It changes no byte, so a launch that has been fenced can do no harm with it.
pub(super) fn write_in_place(file: &File, read: Fingerprint) -> io::Result<()> {
    const PIECE: u64 = 1 << 20;
    for extent in extents(file, 0)? {
        let end = extent.end.min(read.length());
        for start in (extent.start..end).step_by(PIECE as usize) {
            let mut piece = vec![0; PIECE.min(end - start) as usize];
            file.read_exact_at(&mut piece, start)?;
            file.write_all_at(&piece, start)?;
        }
    }
    file.sync_data()?;
    check_same(read, Fingerprint::of_start(file, read.length())?)
}

fn check_same(at_boot: Fingerprint, now: Fingerprint) -> io::Result<()> {
    if now == at_boot { Ok(()) } else { Err(changed()) }
}

fn changed() -> io::Error {
    let why = "the file no longer holds what the boot read; if it is a copy, copy it again";
    io::Error::new(CHANGED, why)
}

pub(super) fn about(file: impl std::fmt::Display) -> impl Fn(io::Error) -> io::Error {
    move |error| match lacks_a_descriptor(&error) {
        // It has no kind of its own to be known by, and is not about the file.
        true => error,
        false => io::Error::new(error.kind(), format!("{file}: {error}")),
    }
}
