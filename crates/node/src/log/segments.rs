//! A stock of segment files, made ready ahead of the writer.
//!
//! A sync over blocks that were written before need not wait for the file system's own journal.
//! So a new segment is filled with zeros, and a spent one is renamed and used again: its old frames
//! do not open under its new name's key.

use super::blocks::{AlignedBuffer, RequiredFile, create_file, sync_names, write_gently};
use super::format::{FileCipher, LogKeys};
use super::names::{LogFileKind, LogFileName};
use crate::threads::spawn;
use std::fs::File;
use std::io;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;
pub use tallyguard_control::data_dir::SEGMENT_SIZE;
use tallyguard_enclave::Dir;

/// The most spent segments that wait to be used again. With 400,000 tips about 20 lie between
/// two checkpoints, and twice that if one is skipped.
pub const MAX_SPENT: usize = 40;
const FILL_STEP: usize = 256 << 10;

pub struct Segment {
    pub name: LogFileName,
    /// None once it is too old to be used again. A large cell has more segments than a node may
    /// have open files.
    pub file: Option<File>,
    pub cipher: FileCipher,
    pub required: RequiredFile,
}

/// Takes back segments that a checkpoint has replaced.
pub struct Recycler {
    dir: Dir,
    spent: SyncSender<(LogFileName, File)>,
}

impl Recycler {
    pub fn recycle(&self, Segment { name, file, .. }: Segment) -> io::Result<()> {
        match file.map(|file| self.spent.try_send((name, file))) {
            Some(Ok(())) => Ok(()),
            _ => self.dir.remove(&name.to_string()),
        }
    }
}

/// Supplies segments in order, each with its name and size already durable.
pub struct Stock {
    ready: Receiver<io::Result<Segment>>,
    thread: JoinHandle<u64>,
}

impl Stock {
    pub fn start(dir: Dir, keys: LogKeys, first: u64) -> io::Result<(Self, Recycler)> {
        let (supply, ready) = sync_channel(0);
        let (spent, to_reuse) = sync_channel(MAX_SPENT);
        let recycler = Recycler { dir: dir.clone(), spent };
        let thread = spawn("log stock", move || {
            let mut number = first;
            let unused = loop {
                let prepared = prepare(&dir, &keys, number, to_reuse.try_recv().ok());
                let failed = prepared.is_err();
                number += 1;
                match supply.send(prepared) {
                    Err(unsent) => break unsent.0.ok(),
                    Ok(()) if failed => break None,
                    Ok(()) => {}
                }
            };
            // They hold nothing that counts, and the next checkpoint may need their room.
            let unused = unused.map(|segment| segment.name);
            for name in unused.into_iter().chain(to_reuse.try_iter().map(|(name, _)| name)) {
                dir.remove(&name.to_string()).ok();
            }
            number
        })?;
        Ok((Self { ready, thread }, recycler))
    }

    pub fn next(&self) -> io::Result<Segment> {
        self.ready.recv().map_err(io::Error::other)?
    }

    /// Deletes the segments that were not taken. Returns the first number that no file has had.
    pub fn stop(self) -> u64 {
        drop(self.ready);
        self.thread.join().expect("a panic ends the process")
    }
}

fn prepare(
    dir: &Dir,
    keys: &LogKeys,
    number: u64,
    spent: Option<(LogFileName, File)>,
) -> io::Result<Segment> {
    let name = keys.name(LogFileKind::Segment, number);
    let file = match spent {
        Some(spent) => reuse(dir, spent, name)?,
        None => create(dir, name)?,
    };
    let required = RequiredFile::new(name, &file, SEGMENT_SIZE)?;
    Ok(Segment { name, file: Some(file), cipher: keys.cipher(name), required })
}

fn create(dir: &Dir, name: LogFileName) -> io::Result<File> {
    let mut blocks = AlignedBuffer::default();
    let (zeros, steps) = (blocks.zeroed(FILL_STEP), SEGMENT_SIZE as usize / FILL_STEP);
    create_file(dir, name, |file| (0..steps).try_for_each(|_| write_gently(file, zeros)))
}

fn reuse(dir: &Dir, (old_name, file): (LogFileName, File), name: LogFileName) -> io::Result<File> {
    let names = dir.prepare_sync()?;
    dir.rename(&old_name.to_string(), &name.to_string())?;
    // One huge frame may have stretched it.
    file.set_len(SEGMENT_SIZE)?;
    sync_names(&names)?;
    Ok(file)
}
