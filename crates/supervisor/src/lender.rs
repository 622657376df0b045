//! Lends a node a directory that it has left, for each attempt to delete its log there.
//!
//! The directory stays open until the first attempt. After that it is only watched, if its path
//! still leads there, so that its disk can be unmounted.

use crate::deletion_watch::DeletionWatch;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use tallyguard_control::settings::LeftAnswer;
use tallyguard_enclave::{Dir, FileId, channel};

pub(crate) const OUT_OF_REACH: &str =
    "it has been moved or unmounted; put it back, or restart the node if it is gone for good";

enum DirGrip {
    Unopened,
    Open(Dir),
    Watched(FileId, DeletionWatch),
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
    /// None once the directory is gone from its path, and all its files are deleted.
    fn lend(&mut self, open: impl Fn() -> io::Result<Dir>) -> io::Result<Option<Dir>> {
        let reopen = |id| match open()? {
            dir if FileId::of(&dir)? == id => Ok(dir),
            _ => Err(io::Error::other(OUT_OF_REACH)),
        };
        let dir = match self {
            Self::Unopened => open()?,
            Self::Open(dir) => dir.clone(),
            Self::Watched(id, watch) => match reopen(*id) {
                Err(_) if watch.is_emptied() => {
                    *self = Self::Deleted;
                    return Ok(None);
                }
                // It is watched anew, since an unmount ends a watch.
                reopened => reopened?,
            },
            Self::Deleted => return Ok(None),
        };
        let let_go = || -> io::Result<Self> {
            let (id, watch) = (FileId::of(&dir)?, DeletionWatch::of(&dir)?);
            reopen(id).map(|_| Self::Watched(id, watch))
        };
        *self = let_go().unwrap_or_else(|_| Self::Open(dir.clone()));
        Ok(Some(dir))
    }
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

    #[test]
    fn a_deleted_directory_has_no_log_though_a_process_is_in_it() {
        for last_name in ["old", "moved"] {
            let scratch = tempfile::tempdir().unwrap();
            let [old, moved] = ["old", last_name].map(|name| scratch.path().join(name));
            let in_use = Dir::create_at(&old).unwrap();
            in_use.create("1.log").unwrap();
            let mut hold = DirGrip::Unopened;
            let mut lend = || hold.lend(|| Dir::at(&old)).map(|it| it.is_some());
            assert!(lend().unwrap());
            fs::rename(&old, &moved).and_then(|()| fs::remove_dir_all(&moved)).unwrap();
            assert!(!lend().unwrap());
        }
    }

    #[test]
    fn a_directory_out_of_reach_may_have_a_log_while_it_has_any_file() {
        let scratch = tempfile::tempdir().unwrap();
        let old = scratch.path().join("old");
        let dir = Dir::create_at(&old).unwrap();
        dir.create("1.checkpoint").unwrap();
        let mut hold = DirGrip::Unopened;
        let mut lend = || hold.lend(|| Dir::at(&old)).map(|it| it.is_some());
        assert!(lend().unwrap());
        fs::rename(&old, scratch.path().join("moved")).unwrap();
        dir.create("2.checkpoint").and_then(|_| dir.remove("1.checkpoint")).unwrap();
        lend().unwrap_err();
        dir.remove("2.checkpoint").unwrap();
        assert!(!lend().unwrap());
    }
}
