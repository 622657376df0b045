//! A stock of segment files, made ready ahead of the writer.
//!
//! A sync over blocks that were written before need not wait for the file system's own journal.
//! So a new segment is filled with zeros, and a spent one is renamed and used again: its old frames
//! do not open under its new name's key.

use super::blocks::{Blocks, GENTLE_PAUSE, create_file};
use super::format::{FileCipher, LogKeys};
use super::names::{FileKind, FileName};
use crate::threads::spawn;
use std::fs::File;
use std::io;
use std::sync::mpsc::{Receiver, SyncSender, TrySendError, sync_channel};
use tallyguard_enclave::Dir;

pub const SEGMENT_SIZE: u64 = 8 << 20;
/// The most spent segments that wait to be used again.
const MAX_SPENT: usize = 16;
const FILL_STEP: usize = 256 << 10;

pub struct Segment {
    pub name: FileName,
    pub file: File,
    pub cipher: FileCipher,
}

/// Takes back segments that a checkpoint has replaced.
pub struct Recycler {
    dir: Dir,
    spent: SyncSender<Segment>,
}

impl Recycler {
    pub fn recycle(&self, segment: Segment) -> io::Result<()> {
        match self.spent.try_send(segment) {
            Ok(()) => Ok(()),
            Err(TrySendError::Full(segment) | TrySendError::Disconnected(segment)) => {
                self.dir.remove(&segment.name.to_string())
            }
        }
    }
}

/// Supplies segments 0, 1, 2 and so on, each with its name and size already durable.
pub fn start_stock(dir: Dir, keys: LogKeys) -> (Receiver<io::Result<Segment>>, Recycler) {
    let (supply, ready) = sync_channel(0);
    let (spent, to_reuse) = sync_channel(MAX_SPENT);
    let recycler = Recycler { dir: dir.clone(), spent };
    let prepare = move |number| {
        let name = keys.name(FileKind::Segment, number);
        let file = match to_reuse.try_recv() {
            Ok(spent) => reuse(&dir, spent, name)?,
            Err(_) => create(&dir, name)?,
        };
        dir.sync()?;
        Ok(Segment { name, file, cipher: keys.cipher(name) })
    };
    spawn("log stock", move || {
        for number in 0.. {
            if supply.send(prepare(number)).is_err() {
                return;
            }
        }
    });
    (ready, recycler)
}

fn create(dir: &Dir, name: FileName) -> io::Result<File> {
    let mut blocks = Blocks::default();
    let zeros = std::iter::repeat_n(&*blocks.zeroed(FILL_STEP), SEGMENT_SIZE as usize / FILL_STEP);
    create_file(dir, name, zeros, GENTLE_PAUSE)
}

fn reuse(dir: &Dir, spent: Segment, name: FileName) -> io::Result<File> {
    dir.rename(&spent.name.to_string(), &name.to_string())?;
    // One huge frame may have stretched it.
    spent.file.set_len(SEGMENT_SIZE)?;
    Ok(spent.file)
}
