//! An enclave's one directory. The host owns it, and may fill it with traps.

use crate::file_id::{FileId, look_up, path_of};
use crate::mount_source::{MountOrigin, MountSource};
use rustix::fs::{AtFlags, CWD, FlockOperation, Mode, OFlags};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Reaches only the regular files directly inside one open directory, and follows no links.
///
/// Clones share the open directory.
#[derive(Debug, Clone)]
pub struct Dir(Arc<Opened>);

#[derive(Debug)]
struct Opened {
    fd: OwnedFd,
    id: FileId,
    /// The kernel's name for the directory when it was opened.
    path: PathBuf,
    /// Whether this process could follow that path. An enclave may lack the right to.
    reachable: bool,
    /// Of a directory that is bound into its host's container.
    source: Option<MountSource>,
}

/// Holds a directory for one process, until it is dropped or the process ends.
#[derive(Debug)]
pub struct DirLock {
    held: OwnedFd,
}

/// Makes a directory's creations, removals and renamings durable. See [`Dir::prepare_sync`].
#[derive(Debug)]
pub struct DirSync(File);

impl DirSync {
    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_all()
    }
}

impl AsFd for DirSync {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// A file that has no name left. It keeps its room on the disk until that is freed, or it is dropped.
#[derive(Debug)]
pub struct RemovedFile {
    file: File,
    size: u64,
}

impl RemovedFile {
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Cuts up to so many `bytes` from its end. Even none counts as a change to sync.
    pub fn free(&mut self, bytes: u64) -> io::Result<()> {
        self.size = self.size.saturating_sub(bytes);
        self.file.set_len(self.size)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }
}

const DIRECTORY: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);
/// Without `NONBLOCK`, opening a FIFO would wait for a writer. Regular files ignore it.
const WARY: OFlags =
    OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::NOCTTY).union(OFlags::CLOEXEC);

impl Dir {
    /// The most names that [`Self::list`] will hold in memory.
    pub const MAX_ENTRIES: usize = 1_000_000;

    /// For hosts, tests and tools. An enclave gets its directory from its platform.
    pub fn at(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::new(rustix::fs::open(path.as_ref(), DIRECTORY, Mode::empty())?)
    }

    /// Like [`Self::at`], but first makes the directory and any missing ones above it. Their names
    /// are durable when this returns, or a power cut could take away files that were synced.
    pub fn create_at(path: impl AsRef<Path>) -> io::Result<Self> {
        std::fs::create_dir_all(&path)?;
        let dir = Self::at(path)?;
        // A launch that died, or the operator, may have made them and not synced them.
        for parent in dir.0.path.ancestors().skip(1) {
            match File::open(parent) {
                Ok(parent) if FileId::of(&parent)?.device == dir.0.id.device => {
                    parent.sync_all()?
                }
                Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
                // Another file system, or a directory that belongs to somebody else.
                _ => break,
            }
        }
        Ok(dir)
    }

    /// Opens the directory afresh, so that it shares no flags or offset with the host's copy.
    pub fn from_fd(handed: OwnedFd) -> io::Result<Self> {
        Self::check_handed(handed.as_fd())?;
        Self::new(rustix::fs::openat(handed, ".", DIRECTORY, Mode::empty())?)
    }

    /// If its path is not this process's to follow, watches it through the `mountinfo` that `tables` gives.
    pub(crate) fn watch_mount(
        mut self,
        tables: impl FnOnce() -> Option<(MountOrigin, [File; 2])>,
    ) -> io::Result<Self> {
        if let Some(opened) = Arc::get_mut(&mut self.0).filter(|it| !it.reachable) {
            opened.source = tables()
                .map_or(Ok(None), |(origin, tables)| MountSource::of(&opened.fd, origin, tables))?;
        }
        Ok(self)
    }

    /// Whether this process can follow the directory's path.
    pub fn is_reachable(dir: BorrowedFd) -> io::Result<bool> {
        Ok(Self::new(dir.try_clone_to_owned()?)?.0.reachable)
    }

    /// Refuses `O_PATH`, with which a host can name a directory that it has no right to open.
    pub fn check_handed(handed: BorrowedFd) -> io::Result<()> {
        if rustix::fs::fcntl_getfl(handed)?.contains(OFlags::PATH) {
            let why = "the directory that was handed over is not open for reading";
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        Ok(())
    }

    fn new(fd: OwnedFd) -> io::Result<Self> {
        let (id, path) = (FileId::of(&fd)?, path_of(&fd)?);
        let reachable = look_up(CWD, &path).is_ok_and(|(found, _)| found == id);
        Ok(Self(Arc::new(Opened { fd, id, path, reachable, source: None })))
    }

    /// Where the directory was when it was opened. It is for messages.
    pub fn path(&self) -> &Path {
        &self.0.path
    }

    /// Whether both are one directory, though it may have been opened under two names.
    pub fn is(&self, other: &Self) -> bool {
        self.0.id == other.0.id
    }

    /// The same, under one name. [`Self::check_in_place`] fails for a name that it has lost.
    pub fn is_named_as(&self, other: &Self) -> bool {
        self.is(other) && self.path() == other.path()
    }

    /// Takes the directory for this process alone. Fails with `ResourceBusy` if another has it.
    pub fn lock(&self) -> io::Result<DirLock> {
        let held = rustix::fs::openat(self, ".", DIRECTORY, Mode::empty())?;
        match rustix::fs::flock(&held, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) => {
                let why = format!("another process is using the directory {:?}", self.0.path);
                Err(io::Error::new(ErrorKind::ResourceBusy, why))
            }
            locked => Ok(locked.map(|()| DirLock { held })?),
        }
    }

    /// Like [`Self::lock`], but another process can [join](Self::join_lock) this one.
    pub fn lock_to_share(&self) -> io::Result<DirLock> {
        let lock = self.lock()?;
        rustix::fs::flock(&lock.held, FlockOperation::NonBlockingLockShared)?;
        Ok(lock)
    }

    /// Keeps up the lock of a process that shares it, even after that one has ended.
    pub fn join_lock(&self) -> io::Result<DirLock> {
        // Coming first would keep that process out.
        if self.lock().is_ok() {
            return Err(io::Error::other(format!("no process is using {:?}", self.0.path)));
        }
        let held = rustix::fs::openat(self, ".", DIRECTORY, Mode::empty())?;
        rustix::fs::flock(&held, FlockOperation::NonBlockingLockShared)?;
        Ok(DirLock { held })
    }

    /// Fails with `NotFound` if the directory has been deleted, moved or replaced since it was
    /// opened. Writes and syncs still succeed then, but the next launch will not find them.
    ///
    /// It takes one system call, and a second if this process may not follow the directory's path. In a
    /// container it also reads the table of mounts.
    pub fn check_in_place(&self) -> io::Result<()> {
        let Opened { fd, id, path, reachable, source } = &*self.0;
        let in_place = match look_up(CWD, path) {
            Ok((found, _)) if *reachable => found == *id,
            Err(Errno::NOENT) if *reachable => false,
            // One that was deleted before it was opened has had its present path all along.
            _ => path_of(fd)? == *path && rustix::fs::fstat(fd)?.st_nlink > 0,
        };
        let in_place = in_place && !source.as_ref().map_or(Ok(false), MountSource::has_moved)?;
        let why = || format!("the directory {path:?} has been deleted, moved or replaced");
        if in_place { Ok(()) } else { Err(io::Error::new(ErrorKind::NotFound, why())) }
    }

    /// Fails with `NotFound` unless `name` is still the file `id`, with at least `length` bytes.
    /// Call it after a sync, and before anything counts on that sync. It takes one system call.
    pub fn check_holds(&self, name: &str, id: FileId, length: u64) -> io::Result<()> {
        let fate = match look_up(self, Path::new(plain(name)?)) {
            Err(Errno::NOENT) => "deleted or moved",
            Err(error) => return Err(error.into()),
            Ok((found, _)) if found != id => "replaced",
            Ok((_, found)) if found < length => "cut short",
            Ok(_) => return Ok(()),
        };
        let why = format!("the file {:?} has been {fate}", self.0.path.join(name));
        Err(io::Error::new(ErrorKind::NotFound, why))
    }

    /// Makes a new, empty file for reading and writing. Fails with `AlreadyExists` rather than
    /// write to anything that was there. The name is durable after a [`DirSync`].
    pub fn create(&self, name: &str) -> io::Result<File> {
        let flags = WARY | OFlags::RDWR | OFlags::CREATE | OFlags::EXCL;
        Ok(rustix::fs::openat(self, plain(name)?, flags, Mode::from_raw_mode(0o644))?.into())
    }

    /// Opens a file for reading. A link, FIFO, device, socket or directory is `InvalidData`.
    pub fn open(&self, name: &str) -> io::Result<File> {
        self.open_with(name, OFlags::RDONLY)
    }

    /// Like [`Self::open`], for writing too.
    pub fn open_to_rewrite(&self, name: &str) -> io::Result<File> {
        self.open_with(name, OFlags::RDWR)
    }

    fn open_with(&self, name: &str, access: OFlags) -> io::Result<File> {
        let irregular =
            || io::Error::new(ErrorKind::InvalidData, format!("{name:?} is not a regular file"));
        match rustix::fs::openat(self, plain(name)?, WARY | access, Mode::empty()) {
            Err(Errno::LOOP | Errno::NXIO) => Err(irregular()),
            opened => {
                let file = File::from(opened?);
                if file.metadata()?.is_file() { Ok(file) } else { Err(irregular()) }
            }
        }
    }

    /// Like [`Self::open`]. None if the name is gone, or is a link or some other trap.
    pub fn open_if_regular(&self, name: &str) -> io::Result<Option<File>> {
        match self.open(name) {
            Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
                Ok(None)
            }
            opened => opened.map(Some),
        }
    }

    /// Cuts `name` down to `length`, if it is still the file `id` and is longer. It syncs that, as [`Self::sync_cut`] does.
    pub fn shorten(&self, name: &str, id: FileId, length: u64) -> io::Result<()> {
        let file = rustix::fs::openat(self, plain(name)?, WARY | OFlags::WRONLY, Mode::empty())?;
        let (found, found_length) = look_up(&file, Path::new(""))?;
        if found == id && found_length > length {
            rustix::fs::ftruncate(&file, length)?;
            rustix::fs::fdatasync(file)?;
        }
        Ok(())
    }

    /// Call it after cutting a file that is needed. With no journal, another file's sync can write the new length
    /// without the rest of the change, and a repair after a power cut then clears bytes that were synced.
    ///
    /// It opens the file afresh, so that the writer's own next sync still hears of any failed write.
    pub fn sync_cut(&self, name: &str) -> io::Result<()> {
        self.open(name)?.sync_data()
    }

    /// The names in the directory, sorted. Those that are not UTF-8 are not ours, and are left out.
    pub fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for (seen, entry) in rustix::fs::Dir::read_from(self)?.enumerate() {
            if seen > Self::MAX_ENTRIES {
                let why = format!("the directory holds over {} entries", Self::MAX_ENTRIES);
                return Err(io::Error::other(why));
            }
            let entry = entry?;
            let name = entry.file_name().to_str().ok().filter(|name| plain(name).is_ok());
            names.extend(name.map(String::from));
        }
        names.sort_unstable();
        Ok(names)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(self, plain(name)?, AtFlags::empty())?)
    }

    /// Like [`Self::remove`]. Returns the file if it is a regular one that may be written, and has
    /// no other name, which could be somebody's backup.
    pub fn remove_and_hold(&self, name: &str) -> io::Result<Option<RemovedFile>> {
        let opened = rustix::fs::openat(self, plain(name)?, WARY | OFlags::WRONLY, Mode::empty());
        self.remove(name)?;
        Ok(opened.ok().map(File::from).and_then(|file| {
            let found = file.metadata().ok().filter(|it| it.is_file() && it.nlink() == 0)?;
            Some(RemovedFile { file, size: found.len() })
        }))
    }

    pub fn remove_if_present(&self, name: &str) -> io::Result<()> {
        match self.remove(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// Replaces `to`, if it exists, in one step.
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(self, plain(from)?, self, plain(to)?)?)
    }

    /// Call it before the changes that are to be synced. Linux reports a failed write once to each
    /// open file, so on a shared one another thread's sync could take the error.
    pub fn prepare_sync(&self) -> io::Result<DirSync> {
        Ok(DirSync(rustix::fs::openat(self, ".", DIRECTORY, Mode::empty())?.into()))
    }
}

impl AsFd for Dir {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.fd.as_fd()
    }
}

/// A name of one component cannot lead out of the directory.
fn plain(name: &str) -> io::Result<&str> {
    if matches!(name, "" | "." | "..") || name.contains('/') {
        let why = format!("{name:?} is not a plain file name");
        return Err(io::Error::new(ErrorKind::InvalidInput, why));
    }
    Ok(name)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn files_are_created_listed_renamed_and_removed() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = Dir::at(scratch.path()).unwrap();
        dir.create("b").unwrap().write_all(b"sealed").unwrap();
        dir.create("c").unwrap();
        assert_eq!(dir.create("b").unwrap_err().kind(), ErrorKind::AlreadyExists);
        dir.rename("b", "a").unwrap();
        dir.prepare_sync().unwrap().sync().unwrap();
        assert_eq!(dir.list().unwrap(), ["a", "c"]);
        dir.remove("c").unwrap();
        assert_eq!(dir.list().unwrap(), ["a"]);
        assert_eq!(io::read_to_string(dir.open("a").unwrap()).unwrap(), "sealed");
    }

    #[test]
    fn a_directory_is_locked_by_one_holder_at_a_time() {
        let scratch = tempfile::tempdir().unwrap();
        let [first, second] = [(); 2].map(|()| Dir::at(scratch.path()).unwrap());
        let held = first.lock().unwrap();
        assert_eq!(second.lock().unwrap_err().kind(), ErrorKind::ResourceBusy);
        drop(held);
        second.lock().unwrap();
    }

    #[test]
    fn a_directory_that_is_deleted_moved_or_replaced_is_noticed() {
        let mishaps: [fn(&Path); 4] = [
            |path| std::fs::remove_dir(path).unwrap(),
            |path| std::fs::rename(path, path.with_extension("old")).unwrap(),
            |path| std::fs::rename(path.parent().unwrap(), path.join("../../other")).unwrap(),
            |path| std::fs::remove_dir(path).and_then(|()| std::fs::create_dir(path)).unwrap(),
        ];
        for (mishap, reachable) in mishaps.into_iter().flat_map(|it| [(it, true), (it, false)]) {
            let scratch = tempfile::tempdir().unwrap();
            let path = scratch.path().join("parent/data");
            let mut dir = Dir::create_at(&path).unwrap();
            Arc::get_mut(&mut dir.0).unwrap().reachable &= reachable;
            dir.check_in_place().unwrap();
            mishap(&path);
            assert_eq!(dir.check_in_place().unwrap_err().kind(), ErrorKind::NotFound);
        }
    }

    #[test]
    fn a_directory_that_is_deleted_while_it_is_handed_over_is_not_in_place() {
        let scratch = tempfile::tempdir().unwrap();
        let handed = File::open(scratch.path()).unwrap();
        scratch.close().unwrap();
        let dir = Dir::from_fd(handed.into()).unwrap();
        assert_eq!(dir.check_in_place().unwrap_err().kind(), ErrorKind::NotFound);
    }

    #[test]
    fn a_file_that_is_cut_replaced_or_deleted_is_noticed() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = Dir::at(scratch.path()).unwrap();
        let mut file = dir.create("a").unwrap();
        file.write_all(b"sealed").unwrap();
        let check = || dir.check_holds("a", FileId::of(&file).unwrap(), 6);
        check().unwrap();
        file.set_len(5).unwrap();
        assert!(check().unwrap_err().to_string().contains("cut short"));
        dir.create("b").unwrap().write_all(b"sealed").unwrap();
        dir.rename("b", "a").unwrap();
        assert!(check().unwrap_err().to_string().contains("replaced"));
        dir.remove("a").unwrap();
        assert!(check().unwrap_err().to_string().contains("deleted"));
    }

    #[test]
    fn nothing_outside_is_reached_and_no_trap_hangs() {
        let scratch = tempfile::tempdir().unwrap();
        let (outside, inside) = (scratch.path().join("outside"), scratch.path().join("inside"));
        std::fs::write(&outside, "secret").unwrap();
        std::fs::create_dir_all(inside.join("directory")).unwrap();
        std::os::unix::fs::symlink(&outside, inside.join("link")).unwrap();
        let dir = Dir::at(&inside).unwrap();
        rustix::fs::mkfifoat(&dir, "fifo", Mode::RWXU).unwrap();

        for trap in ["link", "fifo", "directory"] {
            assert_eq!(dir.open(trap).unwrap_err().kind(), ErrorKind::InvalidData, "{trap}");
            assert_eq!(dir.create(trap).unwrap_err().kind(), ErrorKind::AlreadyExists, "{trap}");
        }
        for path in ["../outside", outside.to_str().unwrap(), "..", ""] {
            assert_eq!(dir.open(path).unwrap_err().kind(), ErrorKind::InvalidInput);
            assert_eq!(dir.remove(path).unwrap_err().kind(), ErrorKind::InvalidInput);
            assert_eq!(dir.rename("link", path).unwrap_err().kind(), ErrorKind::InvalidInput);
        }
        assert_eq!(std::fs::read(outside).unwrap(), b"secret");
    }
}
