//! What one round of a boot does so that no write rests on bytes which the disk may lack.
//!
//! The loader must read only what has been synced. So each file must stand still from before the first
//! sync until the loader has returned, or else the loader reads a snapshot of it in the next round.

use crate::os::{BootStamps, FileSnapshot, FileSnapshots, HeldFiles, InheritedFiles};
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use tallyguard_enclave::Dir;

/// The names of the files that have changed under a loader of this boot.
pub(super) type Restless = BTreeSet<String>;

pub(super) struct Look {
    stamps: BootStamps,
    snapshots: FileSnapshots,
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
        restless: &Restless,
        (held, is_trial): (HeldFiles, bool),
    ) -> io::Result<Self> {
        // A sync would only give the owner time to remove more files.
        let names = if is_trial { &[] } else { names };
        // Without the room for its snapshot, a file must stand still like any other.
        let snapshot =
            |name: &String| Some((name.clone(), FileSnapshot::take(dir, tag, name).ok()?));
        let snapshots: FileSnapshots =
            names.iter().filter(|name| restless.contains(*name)).filter_map(snapshot).collect();
        let others: Vec<_> =
            names.iter().filter(|it| !snapshots.contains_key(*it)).cloned().collect();
        let stamps = BootStamps::take(dir, &others)?;
        let mut inherited = InheritedFiles::sync_before_reading(dir, tag, names.iter().cloned())?;
        snapshots.iter().for_each(|(name, snapshot)| inherited.note_read(name, snapshot.data));
        Ok(Self { stamps, snapshots, inherited, held, is_trial })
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
        let snapshot = self.snapshots.get(name).filter(|_| found.is_some());
        Ok(snapshot.map_or(Ok(None), FileSnapshot::open)?.or(found).or(held))
    }

    /// Syncs the files again. None if the loader may have read bytes that no sync vouches for.
    pub fn end(self, dir: &Dir, restless: &mut Restless) -> io::Result<Option<InheritedFiles>> {
        let changed = self.stamps.changed(dir)?;
        if self.is_trial || !changed.is_empty() {
            restless.extend(changed);
            return Ok(None);
        }
        let inherited = self.inherited.sync_again()?;
        for (name, snapshot) in &self.snapshots {
            if !snapshot.is_true_of(name)? {
                return Ok(None);
            }
        }
        Ok(Some(inherited))
    }
}
