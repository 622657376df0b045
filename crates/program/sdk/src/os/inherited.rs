//! Makes the files that a boot found durable, before any write rests on them.
//!
//! They may be a copy that was never synced. If its writeback fails, Linux reports that once and
//! goes on serving the pages from its cache, so the next launch's sync would succeed and prove
//! nothing. So no launch syncs them without first making a *marker* file, which it removes if it
//! succeeds. While another launch's marker is there the files are in doubt, whether that launch is
//! dead, paused or running, and they are written afresh. A marker need not be durable, since a power
//! cut empties the cache too.
//!
//! The cache may drop those pages at any time, and a read then gives what the disk holds. So a file
//! that is synced or copied after the boot has read it must match the fingerprint of that read.
//!
//! A launch that was fenced may still be copying, and must not replace a file under its successor.
//! So each *copy* is made first, and takes the file's name only if a marker that was listed before
//! the claim is then still there. The successor lists those markers too. It removes them, and then
//! every copy, so whichever step the old launch has reached, its rename cannot happen any more.

use super::maker::fixed_length;
use super::padding::extents;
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
    /// The sync is put off until after the claim, as when there was no room for a marker.
    needs_sync: bool,
    /// Another launch may yet replace a file.
    is_contested: bool,
}

impl InheritedFiles {
    /// Call it before opening the files, so that no launch can replace one unnoticed.
    pub fn find(
        dir: &Dir,
        tag: &str,
        files: impl Iterator<Item = (String, Option<Fingerprint>)>,
    ) -> io::Result<Self> {
        let (markers, needs_sync, is_contested) = Default::default();
        let (dir, files, tag) = (dir.clone(), files.collect(), tag.into());
        Self { dir, files, tag, markers, needs_sync, is_contested }.with_other_launches()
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
        Self::find(dir, tag, names.map(|name| (name, None)))?.sync()?.fingerprinted()
    }

    /// Call it once the program has read them, since they may be a copy that was still growing.
    pub fn sync_again(self) -> io::Result<Self> {
        let names = self.files.iter().map(|(name, _)| (name.clone(), None));
        let mut again = Self::find(&self.dir, &self.tag, names)?.sync()?;
        again.is_contested |= self.is_contested;
        Self { files: self.files, ..again }.fingerprinted()
    }

    /// Gives each file that lacks one its fingerprint, if they may have to be read again. It leaves
    /// out what an older instance may still change.
    fn fingerprinted(mut self) -> io::Result<Self> {
        if !self.is_settled() {
            let mut files = Vec::new();
            self.for_each_file(|name, read, file| {
                let data = || Fingerprint::of_start(file, fixed_length(file)?);
                files.push((name.to_owned(), Some(read.map_or_else(data, Ok)?)));
                Ok(())
            })?;
            self.files = files;
        }
        Ok(self)
    }

    /// Syncs those of the files that exist, and the directory. Call it just before the claim: others
    /// may write to the files, so an earlier sync says nothing of them now.
    pub fn sync(mut self) -> io::Result<Self> {
        if self.files.is_empty() {
            return Ok(self);
        }
        match (self.markers.len() < MAX_MARKERS).then(|| create(&self.dir, &self.tag, MARKER)) {
            Some(Ok((marker, _))) => self.sync_under(&marker)?,
            _ => self.needs_sync = true,
        }
        #[cfg(test)]
        AFTER_SYNC.take().into_iter().for_each(|hook| hook());
        self.with_other_launches()
    }

    pub fn unsynced(self) -> Self {
        Self { needs_sync: true, ..self }
    }

    /// Linux forgets an error that it has not reported when it drops a file from its cache. The
    /// pages have gone then too, so any read after the sync shows it.
    fn sync_under(&self, marker: &str) -> io::Result<()> {
        let directory = self.dir.prepare_sync()?;
        self.for_each_file(|_, _, file| file.sync_data())?;
        directory.sync()?;
        self.dir.remove_if_present(marker)?;
        self.for_each_file(|_, read, file| {
            read.map_or(Ok(()), |read| {
                check_same(read, Fingerprint::of_start(file, read.length())?)
            })
        })
    }

    /// Whether [`Self::settle`] has nothing to do.
    pub fn is_settled(&self) -> bool {
        !self.is_contested && !self.needs_sync
    }

    /// Returns once the files are durable, and no earlier launch can replace one. If any may have
    /// been replaced, `found` is told which file now has each name.
    ///
    /// Call it only after the claim, since a live owner may be appending to them. If it fails, it
    /// may be called again.
    pub fn settle(&self, mut found: impl FnMut(&str, &File) -> io::Result<()>) -> io::Result<()> {
        let is_written = self.is_contested && self.resolve_doubt()?;
        if self.needs_sync && !is_written {
            self.sync_under(&create(&self.dir, &self.tag, MARKER)?.0)?;
            // A marker that came after the claim gives no right to replace a file.
            if !self.list(MARKER)?.is_empty() {
                return Err(io::Error::other("another launch has not finished syncing the files"));
            }
        }
        if self.is_contested {
            self.for_each_file(|name, _, file| found(name, file))
        } else {
            Ok(())
        }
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
    /// same: their syncs have succeeded, or another launch has written the files.
    fn resolve_doubt(&self) -> io::Result<bool> {
        // Those that a crash left would take the room that the new ones need.
        self.remove_all(&self.list(COPY)?)?;
        let directory = self.dir.prepare_sync()?;
        let mut written = 0;
        while written < self.files.len() && self.is_in_doubt()? {
            let (name, read) = &self.files[written];
            let read = read.expect("files in doubt have their fingerprints");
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

fn create(dir: &Dir, tag: &str, kind: &str) -> io::Result<(String, File)> {
    let random = Secret::random();
    let number = u64::from_le_bytes(std::array::from_fn(|at| random.expose()[at]));
    let name = format!("{number:016x}-{tag}.{kind}");
    let file = dir.create(&name).map_err(about(&name))?;
    Ok((name, file))
}

/// For a file that another may have written to since the claim. A busy server may have no descriptor for
/// a marker, and must go on all the same.
pub(crate) fn sync_rewritten(dir: &Dir, tag: &str, file: &File) -> io::Result<()> {
    let mark = || create(dir, tag, MARKER).map(|(marker, _)| marker);
    match mark() {
        Ok(marker) => file.sync_data().and_then(|()| dir.remove_if_present(&marker)),
        Err(_) => file.sync_data().inspect_err(|_| drop(mark())),
    }
}

/// It changes no byte, so a launch that has been fenced can do no harm with it.
fn write_in_place(file: &File, read: Fingerprint) -> io::Result<()> {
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
    let why = "the file no longer holds what the boot read; if it is a copy, copy it again";
    if now == at_boot { Ok(()) } else { Err(io::Error::new(CHANGED, why)) }
}

pub(super) fn about(file: impl std::fmt::Display) -> impl Fn(io::Error) -> io::Error {
    move |error| match lacks_a_descriptor(&error) {
        // It has no kind of its own to be known by, and is not about the file.
        true => error,
        false => io::Error::new(error.kind(), format!("{file}: {error}")),
    }
}
