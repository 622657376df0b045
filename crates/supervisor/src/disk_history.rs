//! Which directories a node has left, in a file beside its data directory.
//!
//! A mount does not outlast a reboot, so an old directory can come back with a whole log that is out
//! of date. The node cannot delete that log if the old disk is read-only or gone.
//!
//! The record lists the node's *stays*: the current directory, and then each that it was handed. A
//! directory is taken only if no stay elsewhere follows the one that made its oldest checkpoint, on
//! which a reader may fall back. A stay is forgotten only once no node can write any more, and its
//! directory has no checkpoint from then or later.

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
use tallyguard_ops::files::document::{Document, exists, parent};
use tallyguard_ops::files::file_lock::FileLock;
use tallyguard_ops::invalid;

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

    /// A node makes a segment only after its whole state is durable there. It may ack before that.
    pub fn is_written(&self, dir: &Dir) -> io::Result<bool> {
        Ok(Self::new(dir)?.has_segment_since(self))
    }

    fn has_segment_since(&self, earlier: &Self) -> bool {
        !self.segments.is_subset(&earlier.segments)
    }
}

/// What a recovery may do with the logs of a directory.
#[derive(Debug, PartialEq, Eq)]
enum DiskVerdict {
    Taken,
    /// The node has written elsewhere since, or never wrote this log here.
    Left,
    /// It may have written elsewhere since.
    MayBeLeft,
    /// It was here last, but may have written elsewhere after it made these checkpoints.
    MayFallBackOn(Vec<String>),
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

    fn add_move(&mut self, old: &HandedDir, new: &HandedDir) {
        self.current.get_or_insert(old.id);
        // The node may have come there before it had its seat.
        if !self.names(old.id) {
            self.handed.push(old.clone());
        }
        if self.handed.last() != Some(new) {
            self.handed.push(new.clone());
        }
    }

    /// The last stay in `dir` that passes the test. The current directory's is 0, and is not tested.
    fn last_stay(&self, dir: &HandedDir, test: impl Fn(&HandedDir) -> bool) -> Option<usize> {
        self.handed.iter().rposition(|it| it.id == dir.id && test(it)).map(|at| at + 1)
    }

    /// Learns from `dir` as it is now, with its `mark`, which holds only if no node can write there.
    fn judge(&mut self, dir: &HandedDir, mark: u64) -> DiskVerdict {
        let id = dir.id;
        if let Some(stay) = self.last_stay(dir, |then| dir.has_segment_since(then)) {
            self.settle_on(id, self.handed.len() - stay);
        }
        let first_stay = (self.current == Some(id) && mark >= self.mark).then_some(0);
        // None, which is before every stay, stands for a checkpoint that the directory came with.
        let made_in = Vec::from_iter(dir.checkpoints.iter().map(|name| {
            (self.last_stay(dir, |then| !then.checkpoints.contains(name)).or(first_stay), name)
        }));
        let newest = made_in.iter().map(|it| it.0).max().unwrap_or(first_stay);

        // Earlier stays remain, since the operator may put back checkpoints that were moved out.
        let later = self.handed.split_off(newest.unwrap_or(0));
        self.handed.extend(later.iter().filter(|it| it.id != id).cloned());
        if newest.is_none() {
            if later.iter().any(|it| it.id == id) && self.current != Some(id) {
                self.left.retain(|&it| it != id);
                self.left.splice(..0, (!made_in.is_empty()).then_some(id));
            }
            let is_left = self.left.contains(&id) || self.current == Some(id);
            return if is_left { DiskVerdict::Left } else { DiskVerdict::Taken };
        }

        let elsewhere = self.handed.iter().rposition(|it| it.id != id).map_or(0, |at| at + 1);
        let doubtful = made_in.into_iter().filter(|it| it.0 < Some(elsewhere));
        match Vec::from_iter(doubtful.map(|it| it.1.clone())) {
            _ if newest < Some(elsewhere) => DiskVerdict::MayBeLeft,
            names if names.is_empty() => DiskVerdict::Taken,
            names => DiskVerdict::MayFallBackOn(names),
        }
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
    /// Says that the node may yet write where the record says. A paused one holds no lock there.
    in_use: OnceLock<FileLock>,
}

impl HistoryFile {
    /// `dir` is what `data_dir` leads to now.
    pub fn beside(data_dir: &Path, dir: &Dir) -> Result<Self> {
        let (parent, beside) = (Dir::at(parent(data_dir))?, HandedDir::new(dir)?);
        let (mark, in_use) = Default::default();
        Ok(Self { parent, name: name_for(data_dir), beside, mark, in_use })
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
        self.record(|history| history.add_move(old, new))
    }

    fn hold_lock(&self, record: &Path) -> Result<()> {
        if self.in_use.get().is_none() {
            let path = lock_of(record);
            let file = File::open(&path).or_else(|_| File::create(&path).and(File::open(&path)));
            let file =
                file.with_context(|| format!("cannot open {:?}", lock_of(self.name.as_ref())))?;
            file.lock_shared()?;
            self.in_use.get_or_init(|| FileLock(file));
        }
        Ok(())
    }

    fn record(&self, change: impl FnOnce(&mut DiskHistory)) -> Result<()> {
        let path = PathBuf::from(format!("/proc/self/fd/{}", self.parent.as_fd().as_raw_fd()));
        let path = path.join(&self.name);
        let updated = self.hold_lock(&path).and_then(|()| {
            let old = DiskHistory::load_if_there(&path)?.unwrap_or_default();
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

fn lock_of(record: &Path) -> PathBuf {
    record.with_extension("lock")
}

/// None while a node has `dir`, or a supervisor whose node may yet take it has the `record`.
fn lock_out_writers(record: &Path, dir: &Dir) -> Option<Vec<FileLock>> {
    let lock = |path: &Path| File::open(path).ok().filter(|it| it.try_lock().is_ok()).map(FileLock);
    let mut locks = vec![lock(dir.path())?];
    // Only a supervisor makes that file, so that it can always open it.
    if exists(&lock_of(record)).ok()? {
        locks.push(lock(&lock_of(record))?);
    }
    Some(locks)
}

/// Refuses to offer the logs of a directory if the seat's node may have written in a later one.
pub(crate) fn check_is_not_left(data_dir: &Path, dir: &Dir) -> Result<()> {
    const MANUAL: &str = "\"Which disk a recovery takes\" in docs/operate/node-disks.md";
    let path = parent(data_dir).join(name_for(data_dir));
    let locks = lock_out_writers(&path, dir);
    let Some(old) = DiskHistory::load_if_there(&path)? else { return Ok(()) };
    let found = HandedDir::new(dir)?;
    let mark = match old.current == Some(found.id) && old.mark > 0 {
        true => mark_of(dir).with_context(|| format!("cannot read {MARK} of {data_dir:?}"))?,
        false => 0,
    };
    let mut history = old.clone();
    let verdict = history.judge(&found, mark);
    // The verdict is the same without the save, and an unsettled record only refuses more.
    if locks.is_some()
        && let Err(why) = history.save_over(&old, &path)
    {
        tracing::warn!("{why:#}, so this seat's earlier directory stays refused");
    }
    match verdict {
        DiskVerdict::Taken => Ok(()),
        DiskVerdict::Left => Err(invalid!(
            "the node last wrote in another directory than the one now at {data_dir:?}, so any \
             log there is out of date. Mount or link that other disk. If it is lost, put an empty \
             directory here. Only if you have copied its files here, delete {path:?}"
        )),
        DiskVerdict::MayBeLeft => Err(invalid!(
            "the node was being given another directory than the one now at {data_dir:?}, and may \
             have written there. Mount or link that disk, and start it so. If it is lost, put an \
             empty directory here. If every disk is refused, even at a second try, see {MANUAL} \
             before you touch {path:?}"
        )),
        DiskVerdict::MayFallBackOn(names) => Err(invalid!(
            "{data_dir:?} has the node's newest checkpoint, but if that is torn, a recovery would \
             fall back on older ones there, and another disk may have a later log than those. Move \
             these out of it, keep them, and start again: {names:?}. If the plan then finds no log \
             here, put them back, and see {MANUAL}"
        )),
    }
}

#[cfg(test)]
mod model;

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
