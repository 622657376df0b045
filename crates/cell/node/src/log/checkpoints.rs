//! Writes checkpoints in the background, and then clears away what they replace.

use super::Loggable;
use super::blocks::{RequiredFile, create_file, sync_names, write_large};
use super::format::{CheckpointPiece, FileCipher, Frame, FramePosition, Layout, LogKeys};
use super::freeing::remove_large;
use super::names::LogFileKind;
use super::note::{LogNote, NotedCheckpoint, hash_all};
use super::record_files::{PendingRecords, RecordFiles};
use super::segments::{Recycler, Segment};
use crate::threads::spawn_background;
use bytes::BytesMut;
use std::fs::File;
use std::io::{self, Write};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use tallyguard_enclave::Dir;
use tallyguard_protocol::disk::LogLink;
use tallyguard_protocol::ids::Hash;
use tallyguard_protocol::wire;

/// A checkpoint is encoded, sealed and written this much at a time, so it takes little memory.
pub const PIECE_SIZE: usize = 4 << 20;
const WRITE_STEP: usize = 64 << 10;

pub struct NextCheckpoint<R> {
    pub record: R,
    /// They go into a file first.
    pub records: Option<PendingRecords<R>>,
    /// Where the log goes on.
    pub resume: FramePosition,
    pub layout: Layout,
}

impl<R: Loggable> NextCheckpoint<R> {
    /// Of a record that rests on no earlier file.
    pub fn whole(mut record: R, resume: FramePosition, layout: Layout) -> Self {
        Self { records: record.take_records().map(PendingRecords::new), record, resume, layout }
    }
}

pub struct CheckpointJob<R> {
    /// One more than that of the checkpoint that it replaces.
    pub number: u64,
    pub checkpoint: NextCheckpoint<R>,
    /// Where the chain of frames stands at its place.
    pub start: LogLink,
    /// The segments that end before the place where the log goes on.
    pub replaces: Vec<Segment>,
    /// The log stands still until it is written.
    pub awaited: bool,
}

/// A failure comes back from the next call that asks how it is getting on.
pub struct Checkpointer<R> {
    queue: Sender<CheckpointJob<R>>,
    finished: Receiver<io::Result<Vec<RequiredFile>>>,
    unfinished: usize,
    /// A checkpoint and its files of records.
    newest: Vec<RequiredFile>,
    thread: JoinHandle<()>,
}

impl<R: Loggable> Checkpointer<R> {
    /// `newest` is the checkpoint that the log starts from.
    pub fn start(
        dir: Dir,
        keys: LogKeys,
        recycler: Recycler,
        newest: Vec<RequiredFile>,
        mut files: RecordFiles,
        note: LogNote,
    ) -> io::Result<Self> {
        let (queue, checkpoints) = channel();
        let (finish, finished) = channel();
        let mut carry_out = move |job: CheckpointJob<R>| {
            let CheckpointJob { number, checkpoint, start, replaces, awaited } = job;
            let (written, noted) = write(&dir, &keys, number, checkpoint, &mut files, awaited)?;
            note.start_from(&dir, noted, start);
            remove_large(&dir, [keys.name(LogFileKind::Checkpoint, number - 1)], awaited)?;
            // Or a power cut could bring it back, to pass for the log if this one is damaged.
            if awaited {
                sync_names(&dir.prepare_sync()?)?;
            }
            files.remove_replaced(&dir, &keys, awaited)?;
            recycler.recycle(replaces, awaited)?;
            Ok(written)
        };
        let thread = spawn_background("log checkpoints", move || {
            for checkpoint in checkpoints {
                let outcome = carry_out(checkpoint);
                let failed = outcome.is_err();
                if finish.send(outcome).is_err() || failed {
                    return;
                }
            }
        })?;
        Ok(Self { queue, finished, unfinished: 0, newest, thread })
    }

    /// The files that the log starts from, or none while others are taking their place.
    pub fn settled(&mut self) -> io::Result<Option<&[RequiredFile]>> {
        for outcome in self.finished.try_iter() {
            self.newest = outcome?;
            self.unfinished -= 1;
        }
        Ok((self.unfinished == 0).then_some(&self.newest))
    }

    pub fn submit(&mut self, checkpoint: CheckpointJob<R>) {
        self.unfinished += 1;
        // If the thread has stopped, its failure is waiting in `finished`.
        self.queue.send(checkpoint).ok();
    }

    /// Returns once every submitted checkpoint is durable.
    pub fn wait(&mut self) -> io::Result<()> {
        for _ in 0..std::mem::take(&mut self.unfinished) {
            self.newest = self.finished.recv().map_err(io::Error::other)??;
        }
        Ok(())
    }

    /// Returns once it touches the disk no more.
    pub fn stop(self) {
        drop((self.queue, self.finished));
        self.thread.join().expect("a panic ends the process");
    }
}

/// The last frame says that it is, so a reader can tell a whole file from a part without a
/// temporary name. Returns it and the files that it rests on.
pub fn write<R: Loggable>(
    dir: &Dir,
    keys: &LogKeys,
    number: u64,
    NextCheckpoint { record, records, resume, layout }: NextCheckpoint<R>,
    files: &mut RecordFiles,
    awaited: bool,
) -> io::Result<(Vec<RequiredFile>, NotedCheckpoint)> {
    if let Some(records) = records {
        files.update(dir, keys, number, records, awaited)?;
    }
    let name = keys.name(LogFileKind::Checkpoint, number);
    let mut hasher = blake3::Hasher::new();
    let file = create_file(dir, name, |file| {
        let (cipher, (frame, pending)) = (keys.cipher(name), Default::default());
        let mut pieces = Pieces {
            file,
            cipher,
            awaited,
            frame,
            number: 0,
            pending,
            hasher: &mut hasher,
            outcome: Ok(()),
        };
        match (layout, &files.list()[..]) {
            (Layout::Blocks, list) => {
                let contents = (resume, record.is_final(), list, record);
                wire::NODE_LOG_IN_BLOCKS.encode_into(&contents, &mut pieces)
            }
            (Layout::Trailers, []) => wire::NODE_LOG.encode_into(&(resume, record), &mut pieces),
            (Layout::Trailers, list) => {
                wire::NODE_LOG_WITH_RECORD_FILES.encode_into(&(resume, list, record), &mut pieces)
            }
        }
        pieces.write_pending(true);
        pieces.outcome
    });
    // The next attempt may need the room.
    let records = keys.name(LogFileKind::Records, number);
    let file = file.inspect_err(|_| drop(dir.remove(&records.to_string())))?;
    let written = RequiredFile::new(name, &file, file.metadata()?.len())?;
    let contents = Hash(hash_all(files.hashes().chain([hasher.finalize()])).into());
    Ok((files.required().chain([written]).collect(), NotedCheckpoint { number, contents, layout }))
}

/// Cuts an encoding into frames. The encoder would lose an error, so this keeps the first, and
/// discards all that comes after it.
struct Pieces<'a> {
    file: &'a File,
    cipher: FileCipher,
    awaited: bool,
    frame: Frame,
    number: u64,
    pending: BytesMut,
    hasher: &'a mut blake3::Hasher,
    outcome: io::Result<()>,
}

impl Pieces<'_> {
    #[cold]
    fn write_pending(&mut self, is_last: bool) {
        let bytes = self.pending.split().freeze();
        if self.outcome.is_ok() {
            self.hasher.update(&bytes);
            self.frame.fill(&CheckpointPiece { is_last, bytes });
            let blocks = self.frame.seal(&self.cipher, self.number);
            self.number += 1;
            self.outcome = write_large(self.file, blocks, WRITE_STEP, self.awaited);
        }
    }
}

impl Write for Pieces<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.pending.len() >= PIECE_SIZE {
            self.write_pending(false);
        }
        self.pending.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
