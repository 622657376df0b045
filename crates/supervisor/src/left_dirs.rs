//! The directories that a seat has left since it last had a node that joined. They may hold a parked
//! member's log, which the launch that resumes it must delete. So their list outlasts each launch.

use anyhow::Context;
use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use tallyguard_enclave::Dir;

/// In the data directory. Each path in it ends with a zero byte. It needs no sync, since no baton
/// outlasts a power cut.
const FILE: &str = "left-directories";

#[derive(Debug, Default, Clone)]
pub(crate) struct LeftDirs(Vec<u8>);

impl LeftDirs {
    pub fn read(data_dir: &Path) -> io::Result<Self> {
        match fs::read(data_dir.join(FILE)) {
            Err(why) if why.kind() == ErrorKind::NotFound => Ok(Self::default()),
            read => read.map(Self),
        }
    }

    /// A path that leads nowhere is of a disk that has been taken out. One that only fails may come back.
    pub fn open(&self) -> anyhow::Result<Vec<Dir>> {
        let open = |path| match Dir::at(path) {
            Err(why) if why.kind() == ErrorKind::NotFound => None,
            opened => Some(opened.with_context(|| {
                format!(
                    "the node has left a log in {path:?}; mend that disk, or unmount it for good \
                     and remove its mount point"
                )
            })),
        };
        self.0.split(|&byte| byte == 0).map(OsStr::from_bytes).filter_map(open).collect()
    }

    pub fn and(&self, dir: &Dir) -> io::Result<Self> {
        // It may have been renamed since it was opened.
        let path = fs::read_link(format!("/proc/self/fd/{}", dir.as_fd().as_raw_fd()))?;
        Ok(Self([&self.0, path.as_os_str().as_bytes(), &[0]].concat()))
    }

    pub fn write(&self, dir: &Dir) -> io::Result<()> {
        if !self.0.is_empty() && Self::read(dir.path())?.0 != self.0 {
            fs::write(dir.path().join(FILE), &self.0)?;
        }
        Ok(())
    }

    pub fn forget(&mut self, dir: &Dir) -> io::Result<()> {
        match std::mem::take(&mut self.0).is_empty() {
            true => Ok(()),
            false => dir.remove_if_present(FILE),
        }
    }
}
