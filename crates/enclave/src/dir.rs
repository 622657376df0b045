//! An enclave's one directory. The host owns it, and may fill it with traps.

use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::Path;
use std::sync::Arc;

/// Reaches only the regular files directly inside one open directory, and follows no links.
///
/// Clones share the open directory.
#[derive(Debug, Clone)]
pub struct Dir(Arc<OwnedFd>);

const DIRECTORY: OFlags = OFlags::RDONLY.union(OFlags::DIRECTORY).union(OFlags::CLOEXEC);
/// Without `NONBLOCK`, opening a FIFO would wait for a writer. Regular files ignore it.
const WARY: OFlags =
    OFlags::NOFOLLOW.union(OFlags::NONBLOCK).union(OFlags::NOCTTY).union(OFlags::CLOEXEC);

impl Dir {
    /// The most names that [`Self::list`] will hold in memory.
    pub const MAX_ENTRIES: usize = 100_000;

    /// For hosts, tests and tools. An enclave gets its directory from its platform.
    pub fn at(path: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self(Arc::new(rustix::fs::open(path.as_ref(), DIRECTORY, Mode::empty())?)))
    }

    /// Opens the directory afresh, so that it shares no flags or offset with the host's copy.
    pub(crate) fn from_fd(handed: OwnedFd) -> io::Result<Self> {
        Ok(Self(Arc::new(rustix::fs::openat(handed, ".", DIRECTORY, Mode::empty())?)))
    }

    /// Makes a new, empty file for reading and writing. Fails with `AlreadyExists` rather than
    /// write to anything that was there. The name is durable after [`Self::sync`].
    pub fn create(&self, name: &str) -> io::Result<File> {
        let flags = WARY | OFlags::RDWR | OFlags::CREATE | OFlags::EXCL;
        Ok(rustix::fs::openat(self, plain(name)?, flags, Mode::from_raw_mode(0o644))?.into())
    }

    /// Opens a file for reading. A link, FIFO, device, socket or directory is `InvalidData`.
    pub fn open(&self, name: &str) -> io::Result<File> {
        let irregular =
            || io::Error::new(ErrorKind::InvalidData, format!("{name:?} is not a regular file"));
        match rustix::fs::openat(self, plain(name)?, WARY | OFlags::RDONLY, Mode::empty()) {
            Err(Errno::LOOP | Errno::NXIO) => Err(irregular()),
            opened => {
                let file = File::from(opened?);
                if file.metadata()?.is_file() { Ok(file) } else { Err(irregular()) }
            }
        }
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

    /// Replaces `to`, if it exists, in one step.
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(self, plain(from)?, self, plain(to)?)?)
    }

    /// Makes every earlier creation, removal and renaming durable.
    pub fn sync(&self) -> io::Result<()> {
        Ok(rustix::fs::fsync(self)?)
    }
}

impl AsFd for Dir {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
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
        dir.sync().unwrap();
        assert_eq!(dir.list().unwrap(), ["a", "c"]);
        dir.remove("c").unwrap();
        assert_eq!(dir.list().unwrap(), ["a"]);
        assert_eq!(io::read_to_string(dir.open("a").unwrap()).unwrap(), "sealed");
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
