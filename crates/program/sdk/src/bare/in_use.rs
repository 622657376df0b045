//! The cheap checks that a file of the last state still holds what the next boot needs.
//!
//! Each sync looks at its place and its length, and makes the checks of [`SyncedBytes`]. Damage that
//! these miss, the next boot refuses.

use crate::Fingerprint;
use crate::disk::lacks_a_descriptor;
use crate::os::{SyncedBytes, fixed_length, is_held_by_its_maker, posted_length};
use rustix::fs::{AtFlags, StatxFlags, statx};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use tallyguard_enclave::{Dir, FileId};

/// The volume's directory, and the tag that sets its markers and lists apart there.
#[derive(Debug, Clone)]
pub(super) struct VolumeDir {
    pub dir: Dir,
    pub tag: String,
}

#[derive(Debug)]
pub(super) struct InUse {
    name: String,
    id: FileId,
    least_length: u64,
    bytes: SyncedBytes,
    /// As of the last check. Unlike the change time, a link or a new mode does not move it.
    modified: (i64, u32),
    /// What a check has found outside a sync, for the next one to report.
    failure: Option<(ErrorKind, String)>,
}

impl InUse {
    pub fn new(name: &str, file: &File, content: Fingerprint) -> io::Result<Self> {
        Ok(Self {
            name: name.into(),
            id: FileId::of(file)?,
            least_length: content.length(),
            bytes: SyncedBytes::new(file, content)?,
            modified: modified(file, "")?,
            failure: None,
        })
    }

    /// Of an earlier launch's file.
    pub fn inherited(name: &str, file: &File) -> io::Result<Self> {
        let (fixed, least_length) = match posted_length(file) {
            Some(fixed) => (fixed, fixed),
            // A maker may take back all that it has not said is fixed.
            None if is_held_by_its_maker(file) => (0, 0),
            None => (fixed_length(file)?, file.metadata()?.len()),
        };
        Ok(Self { least_length, ..Self::new(name, file, Fingerprint::of_start(file, fixed)?)? })
    }

    /// `copy` holds the same, and has taken the file's name.
    pub fn note_replacement(&mut self, copy: &File) -> io::Result<()> {
        let replaced = Self::new(&self.name, copy, self.bytes.content())?;
        *self = Self { least_length: self.least_length, ..replaced };
        Ok(())
    }

    /// Checks the file before its writer's own `change`, whose time would hide that of another's.
    pub fn around_change<T>(
        &mut self,
        at: &VolumeDir,
        file: &File,
        change: impl FnOnce() -> T,
    ) -> T {
        let checked = self.check_bytes(at, file);
        self.bytes.begin_change();
        let changed = change();
        if let Err(error) = checked.and(self.bytes.end_change(file)) {
            self.failure = Some((error.kind(), error.to_string()));
        }
        changed
    }

    /// Takes the longer `content` of a log. Fails with `NotFound` if that shows damage.
    pub fn extend(&mut self, file: &File, content: Fingerprint) -> io::Result<()> {
        self.least_length = content.length();
        if self.bytes.extend(file, content) { Ok(()) } else { Err(overwritten(&self.name)) }
    }

    /// Fails with `NotFound`. `open` is the file, if this instance has it open.
    pub fn check(&mut self, at: &VolumeDir, open: Option<&File>) -> io::Result<()> {
        at.dir.check_holds(&self.name, self.id, self.least_length)?;
        let opened;
        let file = match open {
            Some(file) => file,
            None => match at.dir.open(&self.name) {
                // An append needs no descriptor of its own, so a busy server may have none left.
                Err(error)
                    if lacks_a_descriptor(&error)
                        && modified(&at.dir, &self.name)? == self.modified =>
                {
                    return self.check_no_failure();
                }
                result => {
                    opened = result?;
                    &opened
                }
            },
        };
        self.modified = modified(file, "")?;
        self.check_bytes(at, file)
    }

    /// The part of [`Self::check`] that does not look at the file's name.
    pub fn check_bytes(
        &mut self,
        VolumeDir { dir, tag }: &VolumeDir,
        file: &File,
    ) -> io::Result<()> {
        self.check_no_failure()?;
        if self.bytes.seems_intact(dir, tag, (&self.name, file))? {
            Ok(())
        } else {
            Err(overwritten(&self.name))
        }
    }

    fn check_no_failure(&self) -> io::Result<()> {
        self.failure.clone().map_or(Ok(()), |(kind, why)| Err(io::Error::new(kind, why)))
    }
}

pub(super) fn overwritten(name: &str) -> io::Error {
    io::Error::new(ErrorKind::NotFound, format!("the file {name} has been overwritten"))
}

fn modified(start: impl AsFd, name: &str) -> io::Result<(i64, u32)> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH;
    let time = statx(start, name, flags, StatxFlags::MTIME)?.stx_mtime;
    Ok((time.tv_sec, time.tv_nsec))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    #[test]
    fn damage_that_the_writers_own_change_hides_is_found_within_a_pass_over_the_log() {
        let scratch = tempfile::tempdir().unwrap();
        let at = VolumeDir { dir: Dir::at(scratch.path()).unwrap(), tag: "tag".into() };
        let (file, mut content) = (at.dir.create("log").unwrap(), vec![1; 64 << 10]);
        file.write_all_at(&content, 0).unwrap();
        let mut log = InUse::new("log", &file, Fingerprint::of(&content[..]).unwrap()).unwrap();
        log.around_change(&at, &file, || file.write_all_at(&[0], 20)).unwrap();
        let append = |_| {
            log.around_change(&at, &file, || file.write_all_at(b"x", content.len() as u64))?;
            content.push(b'x');
            log.check(&at, Some(&file))?;
            log.extend(&file, Fingerprint::of(&content[..])?)
        };
        assert_eq!((0..17).try_for_each(append).unwrap_err().kind(), ErrorKind::NotFound);
    }
}
