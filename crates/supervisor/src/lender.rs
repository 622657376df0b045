//! Lends a node a directory that it has left, for each attempt to delete its log there.
//!
//! The directory stays open until the first attempt. After that it is only watched, if its path
//! still leads there, so that its disk can be unmounted.

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use tallyguard_control::settings::LeftAnswer;
use tallyguard_enclave::{Dir, FileId, channel};

pub(crate) const OUT_OF_REACH: &str =
    "it has been moved or unmounted; put it back, or restart the node if it is gone for good";

enum DirGrip {
    Unopened,
    Open(Dir),
    Watched(FileId, OwnedFd),
    Deleted,
}

/// Returns the node's socket. `open` opens whatever has the directory's path.
pub(crate) fn start(
    opened: Option<Dir>,
    open: impl Fn() -> io::Result<Dir> + Send + 'static,
) -> io::Result<UnixStream> {
    let ((node, its_end), mut hold) =
        (UnixStream::pair()?, opened.map_or(DirGrip::Unopened, DirGrip::Open));
    std::thread::Builder::new().spawn(move || -> io::Result<()> {
        loop {
            channel::receive::<(), 0>(&node)?;
            let lent = hold.lend(&open);
            let answer: LeftAnswer =
                lent.as_ref().map(Option::is_some).map_err(io::Error::to_string);
            channel::send(&node, &answer, &[])?;
            lent.iter().flatten().try_for_each(|dir| channel::send(&node, &(), &[dir.as_fd()]))?;
        }
    })?;
    Ok(its_end)
}

impl DirGrip {
    /// None once the directory has been deleted.
    fn lend(&mut self, open: impl Fn() -> io::Result<Dir>) -> io::Result<Option<Dir>> {
        let reopen = |id| match open()? {
            dir if FileId::of(&dir)? == id => Ok(dir),
            _ => Err(io::Error::other(OUT_OF_REACH)),
        };
        let dir = match self {
            Self::Unopened => open()?,
            Self::Open(dir) => dir.clone(),
            Self::Watched(id, watch) if !reports_deletion(watch) => return reopen(*id).map(Some),
            Self::Watched(..) | Self::Deleted => {
                *self = Self::Deleted;
                return Ok(None);
            }
        };
        let let_go = || -> io::Result<Self> {
            let (id, watch) =
                (FileId::of(&dir)?, inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?);
            let link = format!("/proc/self/fd/{}", dir.as_fd().as_raw_fd());
            inotify::add_watch(&watch, link, WatchFlags::DELETE_SELF)?;
            reopen(id).map(|_| Self::Watched(id, watch))
        };
        *self = let_go().unwrap_or_else(|_| Self::Open(dir.clone()));
        Ok(Some(dir))
    }
}

fn reports_deletion(watch: &OwnedFd) -> bool {
    let mut room = [MaybeUninit::uninit(); 256];
    let mut events = inotify::Reader::new(watch, &mut room);
    events.next().is_ok_and(|event| event.events().contains(ReadFlags::DELETE_SELF))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_deleted_directory_has_no_log_but_a_replaced_one_is_out_of_reach() {
        let _no_child = crate::SPAWNING.lock();
        let scratch = tempfile::tempdir().unwrap();
        let [old, moved] = ["old", "moved"].map(|name| scratch.path().join(name));
        let mut hold = DirGrip::Open(Dir::create_at(&old).unwrap());
        let mut lend = || hold.lend(|| Dir::at(&old)).map(|it| it.is_some());
        assert!(lend().unwrap());
        fs::rename(&old, &moved).and_then(|()| fs::create_dir(&old)).unwrap();
        assert_eq!(lend().unwrap_err().to_string(), OUT_OF_REACH);
        fs::remove_dir(moved).unwrap();
        assert!(!lend().unwrap());
    }
}
