//! Writes that no crash cuts short.
//!
//! Through its cache, the kernel splits a write at the end of any page that it has not read. So a file that is
//! opened only to write bypasses the cache. The server must then do what the kernel leaves out: it honours
//! `O_DSYNC`, and has the cached pages dropped that the write outdates.

use crate::calls::FileSystem;
use crate::change::FileResult;
use crate::format::InodeNumber;
use fuser::{INodeNo, Notifier, OpenAccMode, OpenFlags, ReplyWrite};
use rustix::fs::OFlags;
use std::collections::{HashMap, HashSet};
use std::io;
use std::ops::Range;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, RwLock, Weak};

const POISONED: &str = "no holder of the lock panics";

#[derive(Default)]
pub(crate) struct DirectWrites {
    /// Of each file with a write under way, of which the kernel allows one at a time.
    former_sizes: Mutex<HashMap<InodeNumber, u64>>,
    /// What each such write has changed, until no cached page is older.
    outdated: RwLock<HashMap<InodeNumber, Range<u64>>>,
    /// The files that have been opened to read, since only they can have cached pages.
    cached: Mutex<HashSet<InodeNumber>>,
    /// Dropping a page waits for its read, so no thread that takes requests may do it.
    to_uncache: OnceLock<Sender<Arc<OpenWrite>>>,
}

/// Its request is answered when each holder has finished with it.
struct OpenWrite {
    writes: Arc<DirectWrites>,
    file: InodeNumber,
    bytes: Range<u64>,
    reply: (ReplyWrite, u32),
}

/// Such a descriptor can be neither read nor mapped.
pub(crate) fn only_writes(flags: OpenFlags) -> bool {
    flags.acc_mode() == OpenAccMode::O_WRONLY
}

pub(crate) fn asks_for_a_sync(flags: OpenFlags) -> bool {
    flags.0.cast_unsigned() & OFlags::DSYNC.bits() != 0
}

impl DirectWrites {
    /// Call it before the first write.
    pub fn start(&self, kernel: Notifier, files: Weak<FileSystem>) -> io::Result<()> {
        let (sender, writes) = channel::<Arc<OpenWrite>>();
        self.to_uncache.get_or_init(|| sender);
        let uncache = move || {
            for write in writes {
                let Range { start, end } = write.bytes;
                match kernel.inval_inode(INodeNo(write.file), start as i64, (end - start) as i64) {
                    Ok(()) => write.note_uncached(),
                    Err(why) => {
                        // A dropped reply is an error for the program.
                        std::mem::forget(write);
                        files.upgrade().inspect(|files| files.end(why.into()));
                    }
                }
            }
        };
        std::thread::Builder::new().name("files-uncache".into()).spawn(uncache).map(drop)
    }

    pub fn note_reader(&self, file: InodeNumber) {
        locked(&self.cached).insert(file);
    }

    /// The kernel has dropped the inode, and its pages with it.
    pub fn forget(&self, file: InodeNumber) {
        locked(&self.cached).remove(&file);
    }

    /// A longer size would let readers see the zeros at the end of a cached page.
    pub fn shown_size(&self, file: InodeNumber, size: u64) -> u64 {
        locked(&self.former_sizes).get(&file).map_or(size, |&former| former.min(size))
    }

    /// Stages a write. Give what it returns the reply and its count. That waits for the ack if the write `is_held`.
    pub fn write<'a>(
        self: &'a Arc<Self>,
        files: &'a FileSystem,
        (file, offset): (InodeNumber, u64),
        data: &[u8],
        is_held: bool,
    ) -> FileResult<impl FnOnce(ReplyWrite, u32) + use<'a>> {
        let bytes = offset..offset + data.len() as u64;
        let former_size = files.attributes(file)?.size;
        locked(&self.former_sizes).insert(file, former_size);
        self.outdated.write().expect(POISONED).insert(file, bytes.clone());
        let written = match is_held {
            true => files.write_held(file, offset, data).map(Some),
            false => files.write(file, offset, data).map(|()| None),
        };
        let held = written.inspect_err(|_| {
            locked(&self.former_sizes).remove(&file);
            self.outdated.write().expect(POISONED).remove(&file);
        })?;
        Ok(move |reply, count| {
            let reply = (reply, count);
            let write = Arc::new(OpenWrite { writes: self.clone(), file, bytes, reply });
            let held = held.map(|held| (held, write.clone()));
            // A reader that opens the file from now on gets the new bytes.
            let is_cached = locked(&self.cached).contains(&file);
            match is_cached {
                true => {
                    self.to_uncache.wait().send(write).expect("its thread outlasts the sender");
                }
                false => write.note_uncached(),
            }
            held.into_iter().for_each(|(held, write)| held.when_saved(|| write.finish()));
        })
    }

    /// Stages a mapped page, but for the bytes of a write that it may be older than.
    pub fn write_back(
        &self,
        files: &FileSystem,
        (file, offset): (InodeNumber, u64),
        data: &[u8],
    ) -> FileResult<()> {
        // No write begins while this is held, so none is staged between the look and the page.
        let outdated = self.outdated.read().expect(POISONED);
        let Some(newer) = outdated.get(&file) else { return files.write(file, offset, data) };
        let within = |at: u64| at.saturating_sub(offset).min(data.len() as u64) as usize;
        let (before, after) = (within(newer.start), within(newer.end));
        files.write(file, offset, &data[..before])?;
        files.write(file, offset + after as u64, &data[after..])
    }
}

fn locked<T>(lock: &Mutex<T>) -> MutexGuard<'_, T> {
    lock.lock().expect(POISONED)
}

impl OpenWrite {
    fn note_uncached(self: Arc<Self>) {
        self.writes.outdated.write().expect(POISONED).remove(&self.file);
        self.finish();
    }

    fn finish(self: Arc<Self>) {
        if let Some(Self { writes, file, reply: (reply, count), .. }) = Arc::into_inner(self) {
            locked(&writes.former_sizes).remove(&file);
            reply.written(count);
        }
    }
}

#[cfg(test)]
mod tests;
