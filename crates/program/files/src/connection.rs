//! Whether the kernel still brings the program's calls here.
//!
//! Root can abort a mount, and so can a time limit on requests. Every call then fails, and the program carries on.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::OnceLock;
use tallyguard_sdk::Error;

/// It has the FUSE device, once that is served.
#[derive(Default)]
pub(crate) struct KernelConnection(pub OnceLock<OwnedFd>);

impl KernelConnection {
    /// If it succeeds, the kernel has failed none of the program's calls so far.
    pub fn check(&self) -> Result<(), Error> {
        let Some(device) = self.0.get() else { return Ok(()) };
        let mut errors = [PollFd::new(device, PollFlags::empty())];
        match rustix::io::retry_on_intr(|| poll(&mut errors, Some(&Timespec::default()))) {
            Ok(0) => Ok(()),
            Ok(_) => Err(aborted()),
            Err(why) => Err(io::Error::from(why).into()),
        }
    }
}

pub(crate) fn aborted() -> Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "the kernel has aborted the mount").into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CommitPace, FileSystem};
    use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};

    #[test]
    fn no_reply_is_released_once_the_device_shows_an_error() {
        let (mesh, disk) = (MemoryMesh::new(1), MemoryDisk::default());
        let volume = mesh.open("files", &disk).unwrap();
        let files = FileSystem::open(volume.pipelined().clone(), CommitPace::default()).unwrap();
        // A pipe with no reader polls as an aborted device does.
        let (kernel, device) = io::pipe().unwrap();
        files.connection().0.set(device.into()).unwrap();
        assert_eq!(files.acks().wait(), Ok(()));
        drop(kernel);
        assert_eq!(files.acks().wait(), Err(aborted()));
    }
}
