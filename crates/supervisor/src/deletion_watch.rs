//! Learns that a directory has lost all its files, wherever it is by then, without holding it open.

use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::collections::BTreeSet;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use tallyguard_enclave::Dir;

pub(crate) struct DeletionWatch {
    events: OwnedFd,
    /// What the directory holds, if that is known. Its own deletion is reported only once no
    /// process is in it.
    names: Option<BTreeSet<String>>,
}

impl DeletionWatch {
    pub fn of(dir: &Dir) -> io::Result<Self> {
        let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
        let link = format!("/proc/self/fd/{}", dir.as_fd().as_raw_fd());
        let changes = WatchFlags::CREATE | WatchFlags::DELETE | WatchFlags::MOVE;
        inotify::add_watch(&events, link, changes | WatchFlags::DELETE_SELF)?;
        // A failing disk may list nothing.
        let names = dir.list().ok().filter(|it| !it.is_empty()).map(BTreeSet::from_iter);
        Ok(Self { events, names })
    }

    pub fn is_emptied(&mut self) -> bool {
        let mut room = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(&self.events, &mut room);
        while let Ok(event) = events.next() {
            let (kind, name) = (event.events(), event.file_name().map(|it| it.to_string_lossy()));
            let is_new = kind.intersects(ReadFlags::CREATE | ReadFlags::MOVED_TO);
            match self.names.as_mut().zip(name) {
                _ if kind.contains(ReadFlags::DELETE_SELF) => return true,
                Some((names, name)) if is_new => _ = names.insert(name.into()),
                Some((names, name)) => _ = names.remove(&*name),
                // The disk was unmounted, or events were lost.
                None => self.names = None,
            }
        }
        self.names.as_ref().is_some_and(BTreeSet::is_empty)
    }
}
