//! The segments that are open for reading. A volume can have more than a process has descriptors.

use super::notice::LockNotice;
use crate::FileName;
use crate::disk::lacks_a_descriptor;
use foldhash::{HashMap, HashSet};
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use rustix::io::{ReadWriteFlags, preadv2};
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, RwLockWriteGuard};
use tallyguard_enclave::Dir;

/// Segments get one of so many shares of the process's descriptors.
const SHARES_OF_DESCRIPTORS: u64 = 4;
/// An owner that hangs keeps its segments open, and so their room. This topic tells its successor.
const KEEPS_THEM_OPEN: &str = "open segments";

#[derive(Default)]
pub(super) struct OpenSegments {
    files: RwLock<HashMap<FileName, Arc<ReadableSegment>>>,
    /// These are opened for each read, so that a sound file counts as soon as it has taken the name.
    damaged: Mutex<HashSet<FileName>>,
    notice: OnceLock<LockNotice>,
}

struct ReadableSegment {
    file: File,
    /// With these a read waits for no disk. A `tmpfs` has none, and refuses `NOWAIT`.
    at_once: ReadWriteFlags,
}

impl OpenSegments {
    pub fn has_another_launch(dir: &Dir) -> bool {
        LockNotice::is_anothers(dir, KEEPS_THEM_OPEN)
    }

    pub fn read(&self, dir: &Dir, name: FileName, offset: u32, length: u32) -> io::Result<Vec<u8>> {
        let open = self.files.read().expect("no disk operation panics").get(&name).cloned();
        let open = open.map_or_else(|| self.open(dir, name), Ok)?;
        let mut bytes = vec![0; length as usize];
        open.file.read_exact_at(&mut bytes, offset.into()).map(|()| bytes)
    }

    /// None if the kernel would have to wait, or its file system cannot tell. To open a file may wait too.
    pub fn read_from_memory(&self, name: FileName, offset: u32, length: u32) -> Option<Vec<u8>> {
        let open = self.files.try_read().ok()?.get(&name)?.clone();
        let mut bytes = vec![0; length as usize];
        let into = &mut [IoSliceMut::new(&mut bytes)];
        let read = preadv2(&open.file, into, offset.into(), open.at_once).ok()?;
        (read == bytes.len()).then_some(bytes)
    }

    /// The next read goes by the name again.
    pub fn close(&self, name: FileName) {
        // Closing a removed file frees its room, which must hold up no read.
        let _closed_outside_the_lock = self.files().remove(&name);
    }

    /// Gives their descriptors back.
    pub fn close_all(&self) {
        let _closed_outside_the_lock = std::mem::take(&mut *self.files());
    }

    pub fn is_distrusted(&self, name: FileName) -> bool {
        self.damaged().contains(&name)
    }

    pub fn distrust(&self, name: FileName, is_damaged: bool) {
        if is_damaged {
            self.damaged().insert(name)
        } else {
            self.damaged().remove(&name)
        };
        self.close(name);
    }

    fn damaged(&self) -> MutexGuard<'_, HashSet<FileName>> {
        self.damaged.lock().expect("no disk operation panics")
    }

    /// It opens under the lock, so that no file which has just been removed stays open.
    fn open(&self, dir: &Dir, name: FileName) -> io::Result<Arc<ReadableSegment>> {
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / SHARES_OF_DESCRIPTORS;
        self.notice.get_or_init(|| LockNotice::post(dir, KEEPS_THEM_OPEN, 0));
        let mut files = self.files();
        if let Some(&any) = files.keys().next().filter(|_| files.len() as u64 >= most) {
            files.remove(&any);
        }
        let file = match dir.open(&name.to_string()) {
            Err(error) if lacks_a_descriptor(&error) => {
                files.clear();
                dir.open(&name.to_string())
            }
            opened => opened,
        }?;
        let is_in_memory = fstatfs(&file).is_ok_and(|it| it.filesystem_type() == TMPFS_MAGIC);
        let at_once = if is_in_memory { ReadWriteFlags::empty() } else { ReadWriteFlags::NOWAIT };
        let file = Arc::new(ReadableSegment { file, at_once });
        if !self.damaged().contains(&name) {
            files.insert(name, file.clone());
        }
        Ok(file)
    }

    fn files(&self) -> RwLockWriteGuard<'_, HashMap<FileName, Arc<ReadableSegment>>> {
        self.files.write().expect("no disk operation panics")
    }
}
