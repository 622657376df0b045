//! Makes the files that a boot found durable, before any write rests on them.
//!
//! They may be a copy that was never synced. If its writeback fails, Linux reports that once and
//! goes on serving the pages from its cache, so the next launch's sync would succeed and prove
//! nothing. A boot therefore makes a *marker* file before it syncs, and removes it afterwards.
//! A launch that finds an abandoned marker writes the files afresh. The marker need not be durable,
//! since a power cut empties the cache too.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::os::unix::fs::MetadataExt;
use tallyguard_enclave::Dir;
use tallyguard_protocol::keys::Secret;

/// One marker is as good as many, so launches that keep failing stop adding theirs.
const MAX_MARKERS: usize = 8;

/// The files of one boot, which have been synced.
pub(crate) struct InheritedFiles {
    dir: Dir,
    names: Vec<String>,
    /// How the names of this volume's markers end.
    suffix: String,
    /// Those of other launches, whose syncs failed, were cut short or were still running.
    markers: Vec<String>,
    /// There was no room for a marker, so an earlier launch may have left none either.
    is_unmarked: bool,
}

impl InheritedFiles {
    /// Syncs those of `names` that exist, and the directory. `tag` sets a volume's markers apart.
    pub fn sync(dir: &Dir, tag: &str, names: Vec<String>) -> io::Result<Self> {
        let (dir, suffix) = (dir.clone(), format!("-{tag}.syncing"));
        let mut files = Self { dir, names, suffix, markers: Vec::new(), is_unmarked: false };
        if !files.names.is_empty() {
            files.sync_under_marker()?;
        }
        Ok(files)
    }

    fn sync_under_marker(&mut self) -> io::Result<()> {
        let directory = self.dir.prepare_sync()?;
        let earlier = self.list_markers()?;
        let abandoned = earlier.iter().filter(|it| matches!(self.is_abandoned(it), Ok(true)));
        let wants_marker = abandoned.count() < MAX_MARKERS;
        let marker = wants_marker.then(|| self.create_marker().ok()).flatten();
        self.is_unmarked = marker.is_none();
        for name in &self.names {
            let file = self.dir.open_if_regular(name);
            file.and_then(|it| it.map_or(Ok(()), |it| it.sync_data())).map_err(about(name))?;
        }
        directory.sync()?;
        marker.as_ref().map_or(Ok(()), |(name, _)| self.dir.remove_if_present(name))?;
        self.markers = self.list_markers()?;
        Ok(())
    }

    /// Writes the files afresh if another launch's sync of them did not succeed, and tells `replaced`
    /// of each. Call it only after the claim, since a live owner may be appending to them.
    pub fn settle(
        &self,
        mut replaced: impl FnMut(&str, &File) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut abandoned = Vec::new();
        for marker in &self.markers {
            abandoned.extend(self.is_abandoned(marker).map_err(about(marker))?.then_some(marker));
        }
        if abandoned.is_empty() && !self.is_unmarked {
            return Ok(());
        }
        let directory = self.dir.prepare_sync()?;
        for name in &self.names {
            let copy = self.write_afresh(name).map_err(about(name))?;
            copy.map_or(Ok(()), |copy| replaced(name, &copy))?;
        }
        directory.sync()?;
        abandoned.into_iter().try_for_each(|marker| self.dir.remove_if_present(marker))
    }

    /// A marker is locked from before it has a length until after it is removed, unless its sync
    /// fails or its launch dies. Any other is that of a boot that runs beside this one.
    fn is_abandoned(&self, marker: &str) -> io::Result<bool> {
        let Some(file) = self.dir.open_if_regular(marker)? else { return Ok(false) };
        let had_length = file.metadata()?.len() > 0;
        match had_length.then(|| file.try_lock_shared()) {
            None | Some(Err(TryLockError::WouldBlock)) => Ok(false),
            Some(Err(TryLockError::Error(error))) => Err(error),
            Some(Ok(())) => Ok(file.metadata()?.nlink() > 0),
        }
    }

    /// A restored file may be read-only, so a copy takes its place. Until then the copy is named as
    /// a marker, which has a later launch remove it after a crash.
    fn write_afresh(&self, name: &str) -> io::Result<Option<File>> {
        let Some(mut original) = self.dir.open_if_regular(name)? else { return Ok(None) };
        let (temporary, mut copy) = self.create_marker()?;
        let copied = copy_through_memory(&mut original, &mut copy)
            .and_then(|()| copy.stream_position())
            .and_then(|length| copy.set_len(length))
            .and_then(|()| copy.sync_data())
            .and_then(|()| self.dir.rename(&temporary, name));
        copied.inspect_err(|_| drop(self.dir.remove(&temporary)))?;
        Ok(Some(copy))
    }

    fn create_marker(&self) -> io::Result<(String, File)> {
        let random = Secret::random();
        let number = u64::from_le_bytes(std::array::from_fn(|at| random.expose()[at]));
        let name = format!("{number:016x}{}", self.suffix);
        let file = self.dir.create(&name)?;
        let locked = file.lock().and_then(|()| file.set_len(1));
        locked.inspect_err(|_| drop(self.dir.remove(&name)))?;
        Ok((name, file))
    }

    fn list_markers(&self) -> io::Result<Vec<String>> {
        Ok(self.dir.list()?.into_iter().filter(|name| name.ends_with(&self.suffix)).collect())
    }
}

/// `io::copy` may have the file system share the original's blocks, which are the ones in doubt.
fn copy_through_memory(from: &mut File, to: &mut File) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 20];
    loop {
        match from.read(&mut buffer) {
            Ok(0) => return Ok(()),
            Ok(length) => to.write_all(&buffer[..length])?,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
}

pub(super) fn about(file: impl std::fmt::Display) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{file}: {error}"))
}
