//! Whether a file was seen to be closed by its writer, or renamed into place.

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

pub(super) struct Writers {
    events: OwnedFd,
    path: PathBuf,
    /// The watch on the file's directory, and its name there.
    watched: (i32, Vec<u8>),
    is_finished: bool,
}

/// A directory that is watched already keeps its number.
fn watch(events: &OwnedFd, file: &Path) -> io::Result<(i32, Vec<u8>)> {
    let file = file.canonicalize()?;
    let (dir, name) = file.parent().zip(file.file_name()).ok_or(io::ErrorKind::IsADirectory)?;
    let wanted = WatchFlags::CREATE
        | WatchFlags::MODIFY
        | WatchFlags::CLOSE_WRITE
        | WatchFlags::MOVED_TO
        | WatchFlags::EXCL_UNLINK;
    Ok((inotify::add_watch(events, dir, wanted)?, name.as_bytes().into()))
}

impl Writers {
    pub fn of(file: &Path) -> io::Result<Self> {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        Ok(Self { watched: watch(&events, file)?, events, path: file.into(), is_finished: false })
    }

    /// False also if the last change was not seen.
    pub fn have_finished(&mut self) -> bool {
        let Ok(watched) = watch(&self.events, &self.path) else { return false };
        self.is_finished &= watched == self.watched;
        self.watched = watched;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            let is_its = event.wd() == self.watched.0
                && event.file_name().is_some_and(|name| name.to_bytes() == self.watched.1);
            if is_its || event.events() == ReadFlags::QUEUE_OVERFLOW {
                self.is_finished =
                    event.events().intersects(ReadFlags::CLOSE_WRITE | ReadFlags::MOVED_TO);
            }
        }
        self.is_finished
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_rename_counts_until_the_file_is_written_or_its_directory_is_replaced() {
        let parent = tempfile::tempdir().unwrap();
        let [dir, path, new] = ["mesh", "mesh/config", "new"].map(|name| parent.path().join(name));
        let write = || fs::create_dir_all(&dir).and_then(|()| fs::write(&path, "part")).unwrap();
        write();
        let mut writers = Writers::of(&path).unwrap();
        for replaces_the_directory in [true, false] {
            fs::write(&new, "whole").and_then(|()| fs::rename(&new, &path)).unwrap();
            fs::write(dir.join("other"), "").unwrap();
            assert!(writers.have_finished());
            if replaces_the_directory {
                fs::remove_dir_all(&dir).unwrap();
            }
            fs::create_dir_all(&dir).unwrap();
            let file = fs::File::create(&path).unwrap();
            assert!(!writers.have_finished());
            drop(file);
        }
    }

    #[test]
    #[should_panic = "a part passes for the whole"]
    fn known_issue_a_copy_that_is_killed_has_not_finished() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("config");
        fs::write(&file, "whole").unwrap();
        let mut writers = Writers::of(&file).unwrap();
        let copy = r#"exec > "$0"; echo part; kill -9 $$"#;
        std::process::Command::new("sh").args(["-c", copy]).arg(&file).status().unwrap();
        assert!(!writers.have_finished(), "a part passes for the whole");
    }
}
