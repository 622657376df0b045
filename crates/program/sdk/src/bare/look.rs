//! What one round of a boot does so that no write rests on bytes which the disk may lack.
//!
//! The loader must read only what has been synced. So each file must stand still from before the first
//! sync until the loader has returned, or else the boot goes round again.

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
}

impl Look {
    /// Syncs the files, unless it is a trial. `tag` is the volume's.
    pub fn begin(
        dir: &Dir,
        tag: &str,
        names: &[String],
        held: HeldFiles,
        is_trial: bool,
    ) -> io::Result<Self> {
        // A sync would only give the owner time to remove more files.
        let names = if is_trial { &[] } else { names };
        let stamps = BootStamps::take(dir, names)?;
        let inherited = InheritedFiles::sync_before_reading(dir, tag, names.iter().cloned())?;
        Ok(Self { stamps, inherited, held, is_trial })
    }

    /// What the loader must read, given what has that name now.
    pub fn stand_in(&mut self, dir: &Dir, name: &str, found: Option<File>) -> Option<File> {
        let held = self.held.take(dir, name);
        self.is_trial |= found.is_none() && held.is_some();
        found.or(held)
    }

    /// Syncs the files again. None if the loader may have read bytes that no sync vouches for.
    pub fn end(self, dir: &Dir) -> io::Result<Option<InheritedFiles>> {
        if self.is_trial || self.stamps.have_changed(dir)? {
            return Ok(None);
        }
        self.inherited.sync_again().map(Some)
    }
}
