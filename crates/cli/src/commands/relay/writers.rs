//! Whether a file is being written in place. The first part of a config may look like a whole one.

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

pub(super) struct Writers {
    events: OwnedFd,
    path: PathBuf,
    /// The watch on the file's directory, and its name there.
    watched: (i32, Vec<u8>),
    /// A change of the file's time is reported as a write, though nobody has it open.
    opens: u32,
    is_written: bool,
    /// Whoever opened it before the watch began may still have it open.
    may_have_earlier_writer: bool,
}

/// It watches the directory, since the file may be replaced. One that is watched already keeps its number.
fn watch(events: &OwnedFd, file: &Path) -> io::Result<(i32, Vec<u8>)> {
    let file = file.canonicalize()?;
    let (dir, name) = file.parent().zip(file.file_name()).ok_or(io::ErrorKind::IsADirectory)?;
    let wanted = WatchFlags::OPEN
        | WatchFlags::MODIFY
        | WatchFlags::CLOSE
        | WatchFlags::MOVED_TO
        | WatchFlags::EXCL_UNLINK;
    // Equal events in a row are joined, which would spoil the count of opens. This watch's come between them.
    inotify::add_watch(events, &file, WatchFlags::OPEN | WatchFlags::CLOSE)?;
    Ok((inotify::add_watch(events, dir, wanted)?, name.as_bytes().into()))
}

/// The kernel refuses a lease on such a file. It tells only the file's owner, or one with `CAP_LEASE`.
#[allow(unsafe_code)]
fn is_open_for_writing(path: &Path) -> bool {
    const F_SETSIG: libc::c_int = 10;
    std::fs::File::open(path).is_ok_and(|file| {
        // SAFETY: the file is open, and both commands take a number.
        let set =
            |command, value: libc::c_int| unsafe { libc::fcntl(file.as_raw_fd(), command, value) };
        // A writer that comes before the file is closed has us signalled, and SIGIO would end the relay.
        set(F_SETSIG, libc::SIGURG) == 0
            && set(libc::F_SETLEASE, libc::F_RDLCK) != 0
            && io::Error::last_os_error().kind() == io::ErrorKind::WouldBlock
    })
}

impl Writers {
    pub fn of(file: &Path) -> io::Result<Self> {
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        Ok(Self {
            watched: watch(&events, file)?,
            events,
            path: file.into(),
            opens: 0,
            is_written: false,
            may_have_earlier_writer: false,
        })
    }

    /// Whether somebody has written to the file, and has yet to close it.
    pub fn are_at_work(&mut self) -> bool {
        if let Ok(watched) = watch(&self.events, &self.path)
            && watched != self.watched
        {
            (self.watched, self.opens, self.is_written) = (watched, 0, false);
            self.may_have_earlier_writer = true;
        }
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            match event.events() {
                ReadFlags::QUEUE_OVERFLOW => (self.opens, self.is_written) = (0, false),
                _ if event.wd() != self.watched.0 => {}
                _ if event.file_name().is_some_and(|name| name.to_bytes() != self.watched.1) => {}
                ReadFlags::OPEN => self.opens += 1,
                ReadFlags::CLOSE_NOWRITE => self.opens = self.opens.saturating_sub(1),
                ReadFlags::MODIFY => self.is_written = true,
                // It has been closed or replaced.
                _ => (self.opens, self.is_written) = (0, false),
            }
        }
        self.may_have_earlier_writer =
            self.may_have_earlier_writer && is_open_for_writing(&self.path);
        self.may_have_earlier_writer || self.is_written && self.opens > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs::{self, File};
    use std::io::Write;

    #[test]
    fn it_follows_a_directory_that_is_replaced() {
        let parent = tempfile::tempdir().unwrap();
        let [dir, path, old] = ["mesh", "mesh/config", "old"].map(|name| parent.path().join(name));
        let publish = || fs::create_dir(&dir).and_then(|()| fs::write(&path, "whole")).unwrap();
        publish();
        let mut writers = Writers::of(&path).unwrap();
        fs::rename(&dir, old).unwrap();
        publish();
        assert!(!writers.are_at_work());
        let _file = File::create(&path).unwrap();
        assert!(writers.are_at_work());
    }

    #[test]
    fn a_copy_that_stalls_in_a_new_directory_is_at_work() {
        let parent = tempfile::tempdir().unwrap();
        let [dir, path, old] = ["mesh", "mesh/config", "old"].map(|name| parent.path().join(name));
        fs::create_dir(&dir).and_then(|()| fs::write(&path, "whole")).unwrap();
        let mut writers = Writers::of(&path).unwrap();
        fs::rename(&dir, old).and_then(|()| fs::create_dir(&dir)).unwrap();
        let mut file = File::create(&path).unwrap();
        file.write_all(b"part").unwrap();
        assert!(writers.are_at_work(), "a part passes for the whole");
        drop(file);
        assert!(!writers.are_at_work());
    }

    #[test]
    fn a_reader_that_opens_the_file_just_before_a_writer_does_not_hide_it() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("config");
        fs::write(&path, "whole").unwrap();
        let mut writers = Writers::of(&path).unwrap();
        let (reader, mut file) = (File::open(&path).unwrap(), File::create(&path).unwrap());
        file.write_all(b"part").unwrap();
        drop(reader);
        assert!(writers.are_at_work(), "a part passes for the whole");
        drop(file);
        assert!(!writers.are_at_work());
    }

    #[test]
    fn a_writer_is_at_work_until_it_closes_the_file_or_that_is_replaced() {
        let dir = tempfile::tempdir().unwrap();
        let [path, other] = ["config", "other"].map(|name| dir.path().join(name));
        fs::write(&path, "whole").unwrap();
        let mut writers = Writers::of(&path).unwrap();
        for is_replaced in [false, true] {
            let mut file = File::create(&path).unwrap();
            file.write_all(b"part").unwrap();
            fs::write(&other, fs::read(&path).unwrap()).unwrap();
            assert!(writers.are_at_work());
            match is_replaced {
                true => fs::rename(&other, &path).unwrap(),
                false => drop(file),
            }
            assert!(!writers.are_at_work());
        }
    }
}
