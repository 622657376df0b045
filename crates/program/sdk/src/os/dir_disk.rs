//! A volume's files in a real directory, served by a few blocking threads.

use super::Directory;
use super::room_answer::RoomAnswer;
use crate::signals::with_signals_blocked;
use crate::{Completion, Disk, DiskOp, FileName, Inbox, Lane, News};
use std::io;
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use tallyguard_enclave::Dir;
use tallyguard_protocol::ids::Hash;

type DiskJob = (Arc<Directory>, DiskOp, Completion);

/// Threads that any number of volumes may share. They end when the last disk is dropped.
#[derive(Clone)]
pub struct DiskThreads(Sender<DiskJob>);

impl DiskThreads {
    /// A volume keeps at most two busy.
    ///
    /// # Errors
    /// Fails if the operating system will not start a thread.
    pub fn spawn(count: usize) -> io::Result<Self> {
        let serve = |jobs: &mut dyn Iterator<Item = DiskJob>| {
            jobs.for_each(|(files, op, done)| done.finish(files.perform(op)));
        };
        with_signals_blocked(|| tallyguard_io::spawn_pool("volume-disk", count, serve)).map(Self)
    }

    /// A disk for the volume in `dir`, served by these threads.
    pub fn disk(&self, dir: Dir) -> DirDisk {
        self.serve(Directory::new(dir))
    }

    fn serve(&self, files: Directory) -> DirDisk {
        DirDisk {
            files: Arc::new(files),
            main: self.clone(),
            background: self.clone(),
            merges: OnceLock::new(),
            last_answer: Mutex::new(RoomAnswer::new(u64::MAX)),
        }
    }
}

/// One volume's directory. It holds that open, and each file that the next boot needs.
pub struct DirDisk {
    files: Arc<Directory>,
    main: DiskThreads,
    background: DiskThreads,
    /// A thread of its own, from the first merge on. None if that could not be started.
    merges: OnceLock<Option<DiskThreads>>,
    last_answer: Mutex<RoomAnswer>,
}

impl DirDisk {
    /// With a thread for each lane. A boot builds its state on the thread that read the bytes, and
    /// the allocator would not use memory again that another thread had freed.
    pub(super) fn with_own_threads(files: Directory) -> io::Result<Self> {
        Ok(Self { background: DiskThreads::spawn(1)?, ..DiskThreads::spawn(1)?.serve(files) })
    }

    fn last_answer(&self) -> MutexGuard<'_, RoomAnswer> {
        self.last_answer.lock().expect("no disk operation panics")
    }
}

impl Disk for DirDisk {
    fn attach(&self, volume: Inbox) {
        self.files.report_progress(move || volume.note_disks_progress());
    }

    fn submit(&self, op: DiskOp, done: Completion) {
        let threads = match done.lane {
            Lane::Main => &self.main,
            Lane::Background => &self.background,
            Lane::Merge => {
                let own = self.merges.get_or_init(|| DiskThreads::spawn(1).ok());
                own.as_ref().unwrap_or(&self.background)
            }
        };
        if let Err(mpsc::SendError((.., done))) = threads.0.send((self.files.clone(), op, done)) {
            done.finish(Err(io::Error::other("no disk thread is running")));
        }
    }

    fn note(&self, news: News) {
        self.files.note(news);
    }

    fn room(&self) -> u64 {
        let room = self.files.room();
        *self.last_answer() = RoomAnswer::new(room);
        room
    }

    fn room_gained(&self) -> Option<u64> {
        let (files, mut answer) = (self.files.clone(), self.last_answer());
        match files.room_gained() {
            0 => answer.take_gain(move || files.room()),
            gain => Some(answer.note_gain(gain)),
        }
    }

    fn read_block(&self, file: FileName, offset: u32, length: u32, _: Hash) -> io::Result<Vec<u8>> {
        self.files.read_block(file, offset, length)
    }

    fn reopen(&self, file: FileName) -> bool {
        self.files.reopen(file);
        true
    }

    fn block_at_hand(&self, file: FileName, offset: u32, length: u32) -> Option<Vec<u8>> {
        self.files.block_at_hand(file, offset, length)
    }
}
