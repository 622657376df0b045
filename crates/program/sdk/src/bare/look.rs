//! What one round of a boot does so that no write rests on bytes which the disk may lack.
//!
//! The loader must read only what has been synced. So each file must stand still from before the first
//! sync until the loader has returned, or else the boot goes round again. If only its times have moved, the
//! loader then reads [copies](LoadedCopies).

use super::loaded_copies::LoadedCopies;
use crate::os::{BootStamps, HeldFiles, InheritedFiles};
use std::fs::File;
use std::io;
use tallyguard_enclave::Dir;

pub(super) struct Look {
    stamps: BootStamps,
    inherited: InheritedFiles,
    held: HeldFiles,
    /// The loader was shown a file that has gone or was not synced. That may earn a fence, but no
    /// claim rests on it.
    is_trial: bool,
    copies: Option<LoadedCopies>,
}

/// Whether the loader has read only bytes that a sync vouches for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum LoadVerdict {
    Durable,
    /// Something has moved a file's change time, and neither its length nor its place.
    Touched,
    Unproven,
}

impl Look {
    /// Syncs the files, unless it is a trial. `tag` is the volume's.
    pub fn begin(
        dir: &Dir,
        tag: &str,
        names: &[String],
        held: HeldFiles,
        is_trial: bool,
        was_touched: bool,
    ) -> io::Result<Self> {
        // A sync would only give the owner time to remove more files.
        let names = if is_trial { &[] } else { names };
        let stamps = BootStamps::take(dir, names)?;
        let inherited = InheritedFiles::sync_before_reading(dir, tag, names.iter().cloned())?;
        let copies = was_touched.then(|| LoadedCopies::of(dir, stamps.names())).transpose()?;
        Ok(Self { stamps, inherited, held, is_trial, copies })
    }

    /// What the loader must read, given what has that name now.
    pub fn stand_in(
        &mut self,
        dir: &Dir,
        name: &str,
        found: Option<File>,
    ) -> io::Result<Option<File>> {
        let held = self.held.take(dir, name);
        self.is_trial |= found.is_none() && held.is_some();
        match (found, &mut self.copies) {
            (Some(file), Some(copies)) => copies.stand_in(name, file).map(Some),
            (found, _) => Ok(found.or(held)),
        }
    }

    /// Syncs the files again, and returns them, if they are durable.
    pub fn end(self, dir: &Dir) -> io::Result<(LoadVerdict, Option<InheritedFiles>)> {
        let touched = if self.is_trial { None } else { self.stamps.touched(dir)? };
        let Some(touched) = touched else { return Ok((LoadVerdict::Unproven, None)) };
        if !touched.is_empty() {
            let read = self.copies.and_then(|copies| copies.contents_of(touched));
            if !read.map_or(Ok(false), |read| self.inherited.are_on_disk(read))? {
                return Ok((LoadVerdict::Touched, None));
            }
        }
        Ok((LoadVerdict::Durable, Some(self.inherited.sync_again()?)))
    }
}
