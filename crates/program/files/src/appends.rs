//! Appends that no crash cuts short.
//!
//! Through its cache, the kernel splits a write at the end of any page that it has not read. So a file that is
//! opened only to append bypasses the cache. The server must then do what the kernel leaves out: it honours
//! `O_DSYNC`, and has the cached pages dropped that the append outdates.

use crate::calls::FileSystem;
use crate::change::FileResult;
use crate::format::InodeNumber;
use fuser::{INodeNo, Notifier, OpenAccMode, OpenFlags, ReplyWrite};
use rustix::fs::OFlags;
use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

#[derive(Default)]
pub(crate) struct DirectAppends {
    /// Of each file with an append under way, of which the kernel allows one at a time.
    former_sizes: Mutex<HashMap<InodeNumber, u64>>,
    /// Dropping a page waits for its read, so no thread that takes requests may do it.
    to_uncache: OnceLock<Sender<Arc<OpenAppend>>>,
}

/// Its call returns when each holder has finished with it.
struct OpenAppend {
    appends: Arc<DirectAppends>,
    file: InodeNumber,
    bytes: Range<u64>,
    reply: ReplyWrite,
}

/// Such a descriptor can be neither read nor mapped.
pub(crate) fn only_appends(flags: OpenFlags) -> bool {
    flags.acc_mode() == OpenAccMode::O_WRONLY && has_flag(flags, OFlags::APPEND)
}

pub(crate) fn asks_for_a_sync(flags: OpenFlags) -> bool {
    has_flag(flags, OFlags::DSYNC)
}

fn has_flag(flags: OpenFlags, flag: OFlags) -> bool {
    flags.0.cast_unsigned() & flag.bits() != 0
}

impl DirectAppends {
    /// Call it before the first append.
    pub fn start(&self, kernel: Notifier, files: Weak<FileSystem>) -> io::Result<()> {
        let (sender, appends) = channel::<Arc<OpenAppend>>();
        self.to_uncache.get_or_init(|| sender);
        let uncache = move || {
            for append in appends {
                let Range { start, end } = append.bytes;
                match kernel.inval_inode(INodeNo(append.file), start as i64, (end - start) as i64) {
                    Ok(()) => append.finish(),
                    Err(why) => {
                        // A dropped reply is an error for the program.
                        std::mem::forget(append);
                        files.upgrade().inspect(|files| files.end(why.into()));
                    }
                }
            }
        };
        std::thread::Builder::new().name("files-uncache".into()).spawn(uncache).map(drop)
    }

    /// A longer size would let readers see the zeros at the end of a cached page.
    pub fn shown_size(&self, file: InodeNumber, size: u64) -> u64 {
        self.former_sizes().get(&file).map_or(size, |&former| former.min(size))
    }

    /// Stages an append. Give what it returns the reply, which waits for the ack if the append `is_held`.
    pub fn write<'a>(
        self: &'a Arc<Self>,
        files: &'a FileSystem,
        (file, offset): (InodeNumber, u64),
        data: &[u8],
        is_held: bool,
    ) -> FileResult<impl FnOnce(ReplyWrite) + use<'a>> {
        let former_size = files.attributes(file)?.size;
        self.former_sizes().insert(file, former_size);
        let written = match is_held {
            true => files.write_held(file, offset, data).map(Some),
            false => files.write(file, offset, data).map(|()| None),
        };
        let held = written.inspect_err(|_| _ = self.former_sizes().remove(&file))?;
        let bytes = offset..offset + data.len() as u64;
        Ok(move |reply| {
            let append = Arc::new(OpenAppend { appends: self.clone(), file, bytes, reply });
            let held = held.map(|held| (held, append.clone()));
            let sent = self.to_uncache.wait().send(append);
            sent.expect("its thread lasts as long as the sender");
            held.into_iter().for_each(|(held, append)| held.when_saved(|| append.finish()));
        })
    }

    fn former_sizes(&self) -> MutexGuard<'_, HashMap<InodeNumber, u64>> {
        self.former_sizes.lock().expect("no holder of the lock panics")
    }
}

impl OpenAppend {
    fn finish(self: Arc<Self>) {
        if let Some(Self { appends, file, bytes, reply }) = Arc::into_inner(self) {
            appends.former_sizes().remove(&file);
            reply.written((bytes.end - bytes.start) as u32);
        }
    }
}

#[cfg(test)]
mod tests;
