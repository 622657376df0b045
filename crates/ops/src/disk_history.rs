//! Which directories a node has left, in a file beside its data directory.
//!
//! A mount does not outlast a reboot, so an old directory can come back with a whole log that is out
//! of date. The node cannot delete that log if the old disk is read-only or gone.

use crate::document::{Document, exists, parent};
use crate::invalid;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use tallyguard_enclave::Dir;

const MAX_LEFT: usize = 64;

/// Names a directory across reboots, which a device's number does not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct LastingId {
    inode: u64,
    created: SystemTime,
}

impl LastingId {
    /// Fails on a file system that does not record when a file was made.
    fn of(dir: &Dir) -> io::Result<Self> {
        let found = File::from(dir.as_fd().try_clone_to_owned()?).metadata()?;
        Ok(Self { inode: found.ino(), created: found.created()? })
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct DiskHistory {
    current: LastingId,
    /// The latest first.
    left: Vec<LastingId>,
}

impl Document for DiskHistory {
    const FORMAT: &'static str = "history of a node's disks";
}

impl DiskHistory {
    fn read(path: &Path) -> Result<Option<Self>> {
        exists(path)?.then(|| Self::load(path)).transpose()
    }
}

/// The history that a reboot would show together with one data directory.
#[derive(Debug)]
pub(crate) struct HistoryFile {
    /// It is kept open, since the next disk may be mounted above it.
    parent: Dir,
    name: String,
    beside: LastingId,
}

impl HistoryFile {
    /// `dir` is what `data_dir` leads to now.
    pub fn beside(data_dir: &Path, dir: &Dir) -> Result<Self> {
        let (parent, beside) = (Dir::at(parent(data_dir))?, LastingId::of(dir)?);
        Ok(Self { parent, name: name_for(data_dir), beside })
    }

    /// Records, durably, that the seat's log is in this file's own directory.
    pub fn record_use(&self) -> Result<()> {
        self.record(self.beside)
    }

    /// Records, durably, that the seat's log leaves this file's directory for `new`.
    pub fn record_move(&self, new: &Dir) -> Result<()> {
        let new = LastingId::of(new)?;
        anyhow::ensure!(new != self.beside, "nothing tells the two directories apart");
        self.record(new)
    }

    fn record(&self, current: LastingId) -> Result<()> {
        let path = PathBuf::from(format!("/proc/self/fd/{}", self.parent.as_fd().as_raw_fd()));
        let path = path.join(&self.name);
        let write = || {
            let old = DiskHistory::read(&path)?;
            let mut left = vec![self.beside];
            left.extend(old.iter().flat_map(|old| [&old.current].into_iter().chain(&old.left)));
            left.dedup();
            left.retain(|&it| it != current);
            left.truncate(MAX_LEFT);
            let new = DiskHistory { current, left };
            if old.as_ref() == Some(&new) { Ok(()) } else { new.replace(&path) }
        };
        write().with_context(|| format!("cannot keep {:?}", self.parent.path().join(&self.name)))
    }
}

fn name_for(data_dir: &Path) -> String {
    format!(".{}.disks.json", data_dir.file_name().unwrap_or_default().display())
}

/// Refuses to offer the logs of a directory that the seat's node has left for another.
pub(crate) fn check_is_not_left(data_dir: &Path, dir: &Dir) -> Result<()> {
    let path = parent(data_dir).join(name_for(data_dir));
    match DiskHistory::read(&path)? {
        Some(history) if history.left.contains(&LastingId::of(dir)?) => Err(invalid!(
            "the node has moved from the directory that is now at {data_dir:?}, so any log there \
             is out of date. Mount or link the disk that it was given last. If that is lost, put \
             an empty directory here. Delete {path:?} only if you have copied that disk's files \
             here, or the node never wrote a file there"
        )),
        _ => Ok(()),
    }
}
