//! Which directories a node has left, in a file beside its data directory.
//!
//! A mount does not outlast a reboot, so an old directory can come back with a whole log that is out
//! of date. The node cannot delete that log if the old disk is read-only or gone.

use crate::document::{Document, parent};
use crate::file_lock::FileLock;
use crate::invalid;
use anyhow::{Context, Result};
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::SystemTime;
use tallyguard_enclave::Dir;

const MAX_LEFT: usize = 64;
/// A clone of a disk has the same [`LastingId`]. So this attribute of a directory rises each time
/// that a node takes to writing there, and the disk that was left behind keeps a lower one.
const MARK: &str = "user.tallyguard.mark";

fn mark_of(dir: &Dir) -> io::Result<u64> {
    let mut mark = [0; 8];
    match fgetxattr(dir, MARK, &mut mark) {
        Ok(_) | Err(Errno::NODATA) => Ok(u64::from_le_bytes(mark)),
        Err(why) => Err(why.into()),
    }
}

/// Gives the directory a durable mark above its own and the `recorded` one.
fn raise_mark(dir: &Dir, recorded: u64) -> io::Result<u64> {
    let mark = mark_of(dir)?.max(recorded).saturating_add(1);
    fsetxattr(dir, MARK, &mark.to_le_bytes(), XattrFlags::empty())?;
    dir.prepare_sync()?.sync()?;
    Ok(mark)
}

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

/// A directory as a node was given it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HandedDir {
    id: LastingId,
    segments: BTreeSet<String>,
    checkpoints: BTreeSet<String>,
}

impl HandedDir {
    pub fn new(dir: &Dir) -> io::Result<Self> {
        let names = dir.list()?;
        let those = |suffix| names.iter().filter(|name| name.ends_with(suffix)).cloned().collect();
        Ok(Self {
            id: LastingId::of(dir)?,
            segments: those(".log"),
            checkpoints: those(".checkpoint"),
        })
    }

    /// Whether a log that it came with is still there. A halt writes a checkpoint and no segment.
    fn has_stale_log(&self, dir: &Dir) -> io::Result<bool> {
        Ok(!Self::new(dir)?.checkpoints.is_disjoint(&self.checkpoints))
    }

    /// If the new checkpoint is torn, a recovery would fall back on such a log.
    fn check_has_no_stale_log(&self, data_dir: &Path, dir: &Dir) -> Result<()> {
        if self.has_stale_log(dir)? {
            return Err(invalid!(
                "{data_dir:?} has checkpoints from before the node was given it, which are out of \
                 date. Move these out of it, and start again: {:?}",
                self.checkpoints
            ));
        }
        Ok(())
    }

    fn has_new_checkpoint(&self, dir: &Dir) -> io::Result<bool> {
        Ok(!Self::new(dir)?.checkpoints.is_subset(&self.checkpoints))
    }

    /// A node makes a segment only after its whole state is durable there. It may ack before that.
    pub fn is_written(&self, dir: &Dir) -> io::Result<bool> {
        Ok(!Self::new(dir)?.segments.is_subset(&self.segments))
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct DiskHistory {
    /// Where the node is last known to have written.
    current: Option<LastingId>,
    /// The least [`MARK`] that it has.
    #[serde(default)]
    mark: u64,
    /// What it has been given since, in order. It may have written in any of them.
    handed: Vec<HandedDir>,
    /// The latest first.
    left: Vec<LastingId>,
}

impl Document for DiskHistory {
    const FORMAT: &'static str = "history of a node's disks";
}

impl DiskHistory {
    /// Saves the change durably, if there is one.
    fn save_over(&self, old: &Self, path: &Path) -> Result<()> {
        let mut new = self.clone();
        new.left.truncate(MAX_LEFT);
        if new != *old {
            new.replace(path)?;
        }
        Ok(())
    }

    /// Whether it is the current directory, or one that has been handed over since.
    fn names(&self, id: LastingId) -> bool {
        self.current == Some(id) || self.handed.iter().any(|it| it.id == id)
    }

    /// The node has written in `id`, and so is done with all that came before the `later` ones.
    fn settle_on(&mut self, id: LastingId, later: usize) {
        let earlier = self.handed.drain(..self.handed.len() - later).map(|it| it.id);
        self.left.splice(..0, earlier.chain(self.current.replace(id)));
        self.left.retain(|&it| it != id);
        self.mark = 0;
    }
}

/// The history that a reboot would show together with one data directory.
#[derive(Debug)]
pub(crate) struct HistoryFile {
    /// It is kept open, since the next disk may be mounted above it.
    parent: Dir,
    name: String,
    pub beside: HandedDir,
    /// It is raised once, however often the record fails.
    mark: OnceLock<u64>,
}

impl HistoryFile {
    /// `dir` is what `data_dir` leads to now.
    pub fn beside(data_dir: &Path, dir: &Dir) -> Result<Self> {
        let (parent, beside) = (Dir::at(parent(data_dir))?, HandedDir::new(dir)?);
        Ok(Self { parent, name: name_for(data_dir), beside, mark: OnceLock::new() })
    }

    /// Records that the node has written in this file's own directory, which is `dir`.
    pub fn record_use(&self, dir: &Dir) -> Result<()> {
        self.record(|history| {
            let mark = *self.mark.get_or_init(|| {
                raise_mark(dir, history.mark).unwrap_or_else(|why| {
                    tracing::warn!(%why, "cannot mark the node's disk, so a clone can pass for it");
                    0
                })
            });
            history.settle_on(self.beside.id, 0);
            history.mark = mark;
        })
    }

    /// Records that the node is about to be given `new` in place of `old`.
    pub fn record_move(&self, old: &HandedDir, new: &HandedDir) -> Result<()> {
        anyhow::ensure!(old.id != new.id, "nothing tells the two directories apart");
        self.record(|history| {
            history.current.get_or_insert(old.id);
            // The node may have come there before it had its seat.
            if !history.names(old.id) {
                history.handed.push(old.clone());
            }
            if history.handed.last() != Some(new) {
                history.handed.push(new.clone());
            }
        })
    }

    fn record(&self, change: impl FnOnce(&mut DiskHistory)) -> Result<()> {
        let path = PathBuf::from(format!("/proc/self/fd/{}", self.parent.as_fd().as_raw_fd()));
        let path = path.join(&self.name);
        let updated = DiskHistory::load_if_there(&path).and_then(|old| {
            let old = old.unwrap_or_default();
            let mut new = old.clone();
            change(&mut new);
            new.save_over(&old, &path)
        });
        updated.with_context(|| format!("cannot keep {:?}", self.parent.path().join(&self.name)))
    }
}

fn name_for(data_dir: &Path) -> String {
    format!(".{}.disks.json", data_dir.file_name().unwrap_or_default().display())
}

/// Refuses to offer the logs of a directory if the seat's node may have written in a later one.
pub(crate) fn check_is_not_left(data_dir: &Path, dir: &Dir) -> Result<()> {
    let path = parent(data_dir).join(name_for(data_dir));
    // A node that still has the directory may yet write there, so the record must then stay as it is.
    let lock = File::open(dir.path()).ok().filter(|it| it.try_lock().is_ok()).map(FileLock);
    let Some(old) = DiskHistory::load_if_there(&path)? else { return Ok(()) };
    let id = LastingId::of(dir)?;
    let mut history = old.clone();
    while let Some(at) = history.handed.iter().rposition(|it| it.id == id) {
        // The node came back here. Its earlier log is the true one, unless it wrote elsewhere.
        let is_back = history.current == Some(id);
        if history.handed[at].is_written(dir)? {
            history.settle_on(id, history.handed.len() - at - 1);
        } else if history.handed[at].has_new_checkpoint(dir)?
            && !(is_back && history.handed.len() == 1)
        {
            // It may be torn, or hold acked writes. So the record stays, to refuse earlier logs.
            if at + 1 == history.handed.len()
                && !(is_back && history.handed[at].has_stale_log(dir)?)
            {
                return history.handed[at].check_has_no_stale_log(data_dir, dir);
            }
            // Only the other directories show whether this log is the last.
            break;
        } else {
            let is_stale = history.handed.remove(at).has_stale_log(dir)?;
            history.left.retain(|&it| it != id);
            history.left.splice(..0, (is_stale && !is_back).then_some(id));
        }
    }
    // The verdict is the same without the save, and an unsettled record only refuses more.
    if lock.is_some()
        && let Err(why) = history.save_over(&old, &path)
    {
        tracing::warn!("{why:#}, so this seat's earlier directory stays refused");
    }
    let is_an_old_clone = history.current == Some(id)
        && history.mark > 0
        && mark_of(dir).with_context(|| format!("cannot read {MARK} of {data_dir:?}"))?
            < history.mark;
    if history.left.contains(&id) || is_an_old_clone {
        Err(invalid!(
            "the node last wrote in another directory than the one now at {data_dir:?}, so any \
             log there is out of date. Mount or link that other disk. If it is lost, put an empty \
             directory here. Only if you have copied its files here, delete {path:?}"
        ))
    } else if history.names(id) && !history.handed.is_empty() {
        Err(invalid!(
            "the node was being given another directory than the one now at {data_dir:?}, and may \
             have written there. Mount or link that disk, and start it so. If it has no later log, \
             this one will then be taken, or if each disk has its own record, once you delete {path:?}. \
             If it is lost, put an empty directory here, or delete that file if you know that the \
             node never wrote there"
        ))
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn a_record_that_cannot_be_written_takes_the_new_directory_and_refuses_the_old() {
        let above = tempfile::tempdir().unwrap();
        let (data, aside) = (above.path().join("data"), above.path().join("aside"));
        let [old, new] = [&aside, &data].map(|path| {
            fs::create_dir(path).unwrap();
            Dir::at(path).unwrap()
        });
        let history = HistoryFile::beside(&data, &new).unwrap();
        history.record_move(&HandedDir::new(&old).unwrap(), &history.beside).unwrap();
        fs::write(data.join("1.log"), "").unwrap();
        let set_mode = |mode| fs::set_permissions(&above, Permissions::from_mode(mode)).unwrap();
        set_mode(0o555);
        let check = || {
            // Root would ignore the mode. Capabilities are each thread's own.
            let mut sets = capabilities(None).unwrap();
            sets.effective = CapabilitySet::empty();
            set_capabilities(None, sets).unwrap();
            assert!(history.record_use(&new).is_err());
            check_is_not_left(&data, &new).unwrap();
            let refusal = check_is_not_left(&data, &old).unwrap_err().to_string();
            assert!(refusal.contains("may have written there"), "{refusal}");
        };
        std::thread::scope(|scope| _ = scope.spawn(check));
        set_mode(0o755);
    }
}
