//! Whether a file is being written in place. The first part of a config may look like a whole one.

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

pub(super) struct Writers {
    events: OwnedFd,
    name: Vec<u8>,
    /// A change of the file's time is reported as a write, though nobody has it open.
    opens: u32,
    is_written: bool,
}

impl Writers {
    /// It watches the directory, since the file may be replaced.
    pub fn of(file: &Path) -> io::Result<Self> {
        let file = file.canonicalize()?;
        let (dir, name) = file.parent().zip(file.file_name()).ok_or(io::ErrorKind::IsADirectory)?;
        let events = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC)?;
        let wanted = WatchFlags::OPEN
            | WatchFlags::MODIFY
            | WatchFlags::CLOSE
            | WatchFlags::MOVED_TO
            | WatchFlags::EXCL_UNLINK;
        inotify::add_watch(&events, dir, wanted)?;
        Ok(Self { events, name: name.as_bytes().into(), opens: 0, is_written: false })
    }

    /// Whether somebody has written to the file, and has yet to close it.
    pub fn are_at_work(&mut self) -> bool {
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut reader = inotify::Reader::new(&self.events, &mut buffer);
        while let Ok(event) = reader.next() {
            match event.events() {
                _ if event.file_name().is_some_and(|name| name.to_bytes() != self.name) => {}
                ReadFlags::OPEN => self.opens += 1,
                ReadFlags::CLOSE_NOWRITE => self.opens = self.opens.saturating_sub(1),
                ReadFlags::MODIFY => self.is_written = true,
                // It has been closed or replaced, or events were lost.
                _ => (self.opens, self.is_written) = (0, false),
            }
        }
        self.is_written && self.opens > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs::{self, File};
    use std::io::Write;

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
