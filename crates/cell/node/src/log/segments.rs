//! A stock of segment files, made ready ahead of the writer.
//!
//! A sync over blocks that were written before need not wait for the file system's own journal.
//! So a new segment is filled with zeros, and a spent one is renamed and used again: its old frames
//! do not open under its new name's key. Either way its first and last blocks are sealed, so a
//! reader can tell an empty segment from one that has lost its contents.

use super::blocks::{self, AlignedBuffer, BLOCK, RequiredFile, sync_data, sync_names};
use super::format::{FileCipher, LogKeys};
use super::freeing::remove_large;
use super::names::{LogFileKind, LogFileName};
use super::sealed_blocks::{Edge, SegmentCipher};
use crate::threads::spawn;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::JoinHandle;
pub use tallyguard_control::data_dir::SEGMENT_SIZE;
use tallyguard_enclave::Dir;

/// The most spent segments that wait to be used again. With 400,000 tips about 40 lie between
/// two checkpoints, and twice that if one is skipped.
pub const MAX_SPENT: usize = 80;
const FILL_STEP: u64 = 256 << 10;
/// A run waits for this many segments before its first vote.
const AWAITED: u64 = 2;

/// The sizes in a log, in bytes. Only tests choose them, so that they can try every fault.
#[derive(Debug, Clone, Copy)]
pub struct LogSizes {
    pub segment: u64,
    /// A larger frame is written once, or a disk that limits bytes would hold the cell back. That
    /// takes a second sync, which makes the next frame larger still, so no usual load may reach it.
    pub largest_doubled: u64,
    pub least_sector: u64,
}

impl Default for LogSizes {
    fn default() -> Self {
        Self { segment: SEGMENT_SIZE, largest_doubled: 512 << 10, least_sector: BLOCK as u64 }
    }
}

pub struct Segment {
    pub name: LogFileName,
    /// None once it is too old to be used again. A large cell has more segments than a node may
    /// have open files.
    pub file: Option<File>,
    pub sector: u64,
    pub frame_cipher: FileCipher,
    pub block_cipher: SegmentCipher,
    pub required: RequiredFile,
}

impl Segment {
    /// Writes and syncs.
    pub fn put(&self, blocks: &[u8], offset: u64) -> io::Result<()> {
        let file = self.file.as_ref().expect("the latest segments are open");
        file.write_all_at(blocks, offset)?;
        sync_data(file)
    }
}

/// Takes back segments that a checkpoint has replaced.
pub struct Recycler {
    dir: Dir,
    spent: SyncSender<(LogFileName, File)>,
}

impl Recycler {
    pub fn recycle(&self, segments: Vec<Segment>, awaited: bool) -> io::Result<()> {
        let surplus = segments.into_iter().filter_map(|Segment { name, file, .. }| {
            file.is_none_or(|file| self.spent.try_send((name, file)).is_err()).then_some(name)
        });
        remove_large(&self.dir, surplus, awaited)
    }
}

/// Supplies segments in order, each with its name, size and edges already durable.
pub struct Stock {
    ready: Receiver<io::Result<Segment>>,
    thread: JoinHandle<u64>,
}

impl Stock {
    pub fn start(
        dir: Dir,
        keys: LogKeys,
        sizes: LogSizes,
        first: u64,
    ) -> io::Result<(Self, Recycler)> {
        let (supply, ready) = sync_channel(0);
        let (spent, to_reuse) = sync_channel(MAX_SPENT);
        let recycler = Recycler { dir: dir.clone(), spent };
        let thread = spawn("log stock", move || {
            let mut number = first;
            let unused = loop {
                let (spent, awaited) = (to_reuse.try_recv().ok(), number < first + AWAITED);
                let prepared = prepare(&dir, &keys, sizes, number, spent, awaited);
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
    sizes: LogSizes,
    number: u64,
    spent: Option<(LogFileName, File)>,
    awaited: bool,
) -> io::Result<Segment> {
    let name = keys.name(LogFileKind::Segment, number);
    let block_cipher = keys.segment_cipher(name);
    let seal_edges = |file: &File| {
        let mut block = AlignedBuffer::default();
        Edge::BOTH.into_iter().try_for_each(|edge| {
            file.write_all_at(block_cipher.seal_edge(edge, &mut block), edge.offset(sizes.segment))
        })
    };
    let file = match spent {
        Some((old_name, file)) => {
            let names = dir.prepare_sync()?;
            dir.rename(&old_name.to_string(), &name.to_string())?;
            // One huge frame with a trailer may have stretched it.
            file.set_len(sizes.segment)?;
            seal_edges(&file)?;
            sync_data(&file)?;
            sync_names(&names)?;
            file
        }
        None => blocks::create_file(dir, name, |file| {
            fill_with_zeros(file, sizes.segment, awaited)?;
            seal_edges(file)
        })?,
    };
    Ok(Segment {
        name,
        sector: blocks::sector_of(&file)?.max(sizes.least_sector),
        required: RequiredFile::new(name, &file, sizes.segment)?,
        file: Some(file),
        frame_cipher: keys.cipher(name),
        block_cipher,
    })
}

fn fill_with_zeros(file: &File, size: u64, awaited: bool) -> io::Result<()> {
    let (mut blocks, step) = (AlignedBuffer::default(), FILL_STEP.min(size));
    let zeros = blocks.zeroed(step as usize);
    (0..size / step).try_for_each(|_| blocks::write_large(file, zeros, zeros.len(), awaited))
}
