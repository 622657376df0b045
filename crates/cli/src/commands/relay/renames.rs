//! Whether a file was renamed into place. Nothing else shows that its writer had finished it.

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

pub(super) struct Renames {
    events: OwnedFd,
    path: PathBuf,
    /// The watch on the file's directory, and its name there.
    watched: (i32, Vec<u8>),
    was_renamed: bool,
}

/// A directory that is watched already keeps its number.
fn watch(events: &OwnedFd, file: &Path) -> io::Result<(i32, Vec<u8>)> {
    let file = file.canonicalize()?;
    let (dir, name) = file.parent().zip(file.file_name()).ok_or(io::ErrorKind::IsADirectory)?;
    let wanted = WatchFlags::CREATE | WatchFlags::MODIFY | WatchFlags::MOVED_TO;
    Ok((inotify::add_watch(events, dir, wanted)?, name.as_bytes().into()))
}

impl Renames {
    pub fn of(file: &Path) -> io::Result<Self> {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        Ok(Self { watched: watch(&events, file)?, events, path: file.into(), was_renamed: false })
    }

    /// False also if the last change was not seen.
    pub fn was_the_last_change(&mut self) -> bool {
        let Ok(watched) = watch(&self.events, &self.path) else { return false };
        self.was_renamed &= watched == self.watched;
        self.watched = watched;
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            let is_its = event.wd() == self.watched.0
                && event.file_name().is_some_and(|name| name.to_bytes() == self.watched.1);
            if is_its || event.events() == ReadFlags::QUEUE_OVERFLOW {
                self.was_renamed = event.events() == ReadFlags::MOVED_TO;
            }
        }
        self.was_renamed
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
        let mut renames = Renames::of(&path).unwrap();
        for replaces_the_directory in [true, false] {
            fs::write(&new, "whole").and_then(|()| fs::rename(&new, &path)).unwrap();
            fs::write(dir.join("other"), "").unwrap();
            assert!(renames.was_the_last_change());
            if replaces_the_directory {
                fs::remove_dir_all(&dir).unwrap();
            }
            write();
            assert!(!renames.was_the_last_change());
        }
    }
}
