//! One unbroken run of a log, from a checkpoint to the disk's first error.
//!
//! A sync that has failed says nothing of what reached the disk, and a second one may succeed
//! without writing anything. So no file is written again after an error: the next run has its own.

use super::Loggable;
use super::blocks::{AlignedBuffer, BLOCK, RequiredFile, sync_data, sync_names};
use super::checkpoints::{self, CheckpointJob, Checkpointer, NextCheckpoint};
use super::format::{FileCipher, Frame, FramePosition, LogKeys};
use super::names::{LogFileKind, LogFileName};
use super::record_files::{PendingRecords, RecordFiles, RecordSource};
use super::segments::{MAX_SPENT, SEGMENT_SIZE, Segment, Stock};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use tallyguard_enclave::Dir;

pub enum LogJob<R> {
    Append {
        sequence_number: u64,
        record: R,
    },
    /// Starts the log afresh from this record. Later sequence numbers wait for it.
    Replace {
        sequence_number: u64,
        record: R,
    },
    /// Writes and syncs a block that is no part of the log. The number is the last that was synced.
    Probe {
        sequence_number: u64,
    },
    /// Sums up the log so far. Nothing waits for it, and it is skipped if one is being written,
    /// or if its group has a [`Self::Replace`] before it.
    Compact(R),
    /// Goes into a file of records before the next checkpoint that is not skipped.
    StoreRecords(Box<dyn RecordSource<R>>),
}

/// The first numbers that no run has used. A file's name gives its key, so no nonce repeats.
#[derive(Debug, Clone, Copy, Default)]
pub struct Unused {
    checkpoint: u64,
    resume: FramePosition,
}

impl Unused {
    /// Whether any checkpoint may have been written.
    pub fn has_begun(&self) -> bool {
        self.checkpoint > 0
    }
}

/// A checkpoint that stands alone on the disk, from which a run can start.
pub struct Opening {
    pub name: LogFileName,
    required: Vec<RequiredFile>,
    files: RecordFiles,
}

impl Opening {
    /// Makes `record` the whole log, and then deletes the files of earlier runs.
    pub fn write(
        dir: &Dir,
        keys: &LogKeys,
        unused: &mut Unused,
        record: impl Loggable,
    ) -> io::Result<Self> {
        let number = unused.checkpoint;
        unused.checkpoint += 1;
        // The gap keeps a reader from running on into this run from any earlier checkpoint.
        unused.resume.frame += 1;
        let records = keys.name(LogFileKind::Records, number);
        let (checkpoint, mut files) =
            (NextCheckpoint::whole(record, unused.resume), RecordFiles::default());
        let written = checkpoints::write(dir, keys, number, checkpoint, &mut files, true)?;
        dir.check_in_place()?;
        written.iter().try_for_each(|file| file.check(dir))?;

        let newest = keys.name(LogFileKind::Checkpoint, number);
        let is_replaced = |file: &LogFileName| {
            (file.cell, file.member) == (newest.cell, newest.member)
                && file.kind != LogFileKind::Owner
                && ![newest, records].contains(file)
        };
        let replaced: Vec<_> = LogFileName::list(dir)?.into_iter().filter(is_replaced).collect();
        replaced.iter().try_for_each(|file| dir.remove(&file.to_string()))?;
        // Or a power cut could bring them back, to pass for the log if this checkpoint is damaged.
        if !replaced.is_empty() {
            sync_names(&dir.prepare_sync()?)?;
        }
        Ok(Self { name: newest, required: written, files })
    }
}

pub struct LogWriter<R> {
    dir: Dir,
    stock: Stock,
    /// The segments that no checkpoint has replaced. The last is being written.
    segments: Vec<Segment>,
    next: FramePosition,
    next_checkpoint: u64,
    frame: Frame,
    trailer: AlignedBuffer,
    checkpointer: Checkpointer<R>,
    /// For the next checkpoint that is not skipped.
    pending_records: Option<PendingRecords<R>>,
}

impl<R: Loggable> LogWriter<R> {
    /// It has no segment yet; see [`Self::take_segment`].
    pub fn start(
        dir: Dir,
        keys: LogKeys,
        opening: Opening,
        unused: &mut Unused,
    ) -> io::Result<Self> {
        let (stock, recycler) = Stock::start(dir.clone(), keys.clone(), unused.resume.segment)?;
        match Checkpointer::start(dir.clone(), keys, recycler, opening.required, opening.files) {
            Ok(checkpointer) => Ok(Self {
                dir,
                stock,
                segments: Vec::new(),
                next: unused.resume,
                next_checkpoint: unused.checkpoint,
                frame: Frame::default(),
                trailer: AlignedBuffer::default(),
                checkpointer,
                pending_records: None,
            }),
            Err(error) => {
                unused.resume.segment = stock.stop();
                Err(error)
            }
        }
    }

    /// Keeps the files that hold records, and gives up the rest.
    pub fn stop(self) -> Unused {
        self.checkpointer.stop();
        // The frame that failed may be on the disk, so its number is used.
        let resume =
            FramePosition { segment: self.stock.stop(), offset: 0, frame: self.next.frame + 1 };
        Unused { checkpoint: self.next_checkpoint, resume }
    }

    /// Returns the group's last sequence number, and the records that it appended.
    pub fn commit(&mut self, group: Vec<LogJob<R>>) -> io::Result<(Option<u64>, Vec<R>)> {
        let (mut last_sequence_number, mut appended, mut written) = (None, Vec::new(), 0);
        let (mut checkpoint, mut awaited, start) = (None, false, self.next);
        let busy = self.checkpointer.settled()?.is_none();
        for job in group {
            match job {
                LogJob::Append { sequence_number, record } => {
                    appended.push(record);
                    last_sequence_number = Some(sequence_number);
                }
                LogJob::Replace { sequence_number, record } => {
                    // What it replaces need not be written. The gap in the numbers keeps a reader
                    // from running on from an older checkpoint into what follows this one.
                    written = appended.len();
                    self.next.frame += 1;
                    checkpoint = Some(NextCheckpoint::whole(record, self.next));
                    self.pending_records = None;
                    last_sequence_number = Some(sequence_number);
                    awaited = true;
                }
                LogJob::Probe { sequence_number } => {
                    self.probe()?;
                    last_sequence_number = Some(sequence_number);
                }
                LogJob::Compact(_) if busy || awaited => {}
                LogJob::Compact(record) => {
                    self.append(&appended[written..])?;
                    written = appended.len();
                    let overtaken = checkpoint.and_then(|it: NextCheckpoint<R>| it.records);
                    let records = PendingRecords::merge(overtaken, self.pending_records.take());
                    checkpoint = Some(NextCheckpoint { record, records, resume: self.next });
                }
                LogJob::StoreRecords(source) => {
                    let newer = Some(PendingRecords::new(source));
                    self.pending_records =
                        PendingRecords::merge(self.pending_records.take(), newer);
                }
            }
        }
        if let Some(checkpoint) = checkpoint {
            let resume = checkpoint.resume;
            let spent = self.segments.partition_point(|old| old.name.number < resume.segment);
            let (number, replaces) = (self.next_checkpoint, self.segments.drain(..spent).collect());
            self.next_checkpoint += 1;
            self.checkpointer.submit(CheckpointJob { number, checkpoint, replaces, awaited });
        }
        if awaited {
            self.checkpointer.wait()?;
        }
        // After the checkpoint, or a power cut would leave it beyond the gap of a restart.
        self.append(&appended[written..])?;
        if (self.next.segment, self.next.offset) != (start.segment, start.offset) {
            self.write_trailer(0, self.next.offset)?;
        }
        self.check_files(1)?;
        Ok((last_sequence_number, appended))
    }

    /// What the last sync wrote, in bytes.
    pub fn last_frame_size(&self) -> usize {
        self.frame.size()
    }

    /// Fails unless the directory, the checkpoint and the newest `segments` are still in place.
    pub fn check_files(&mut self, segments: usize) -> io::Result<()> {
        self.dir.check_in_place()?;
        let segments = self.segments.iter().rev().take(segments).map(|it| &it.required);
        segments
            .chain(self.checkpointer.settled()?.unwrap_or_default())
            .try_for_each(|file| file.check(&self.dir))
    }

    /// Goes on at the start of the next segment.
    pub fn take_segment(&mut self) -> io::Result<()> {
        let segment = self.stock.next()?;
        self.next.segment = segment.name.number;
        self.next.offset = 0;
        if let Some(old) = self.segments.iter_mut().nth_back(MAX_SPENT) {
            old.file = None;
        }
        self.segments.push(segment);
        Ok(())
    }

    /// It leaves the trailer alone.
    fn probe(&self) -> io::Result<()> {
        let (file, _) = open_segment(&self.segments, 0);
        let unused = self.next.offset + BLOCK as u64;
        if unused < SEGMENT_SIZE {
            file.write_all_at(AlignedBuffer::default().zeroed(BLOCK), unused)?;
        }
        sync_data(file)
    }

    /// Writes and syncs one frame.
    fn append(&mut self, records: &[R]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let size = self.frame.fill(records);
        // A frame larger than any segment stretches an empty one, where a reader looks for it.
        let left_at = Some(self.next.offset).filter(|&at| at > 0 && !has_room(at, size));
        if left_at.is_some() {
            self.take_segment()?;
        }
        let (file, cipher) = open_segment(&self.segments, 0);
        file.write_all_at(self.frame.seal(cipher, self.next.frame), self.next.offset)?;
        sync_data(file)?;
        self.next.offset += size;
        self.next.frame += 1;
        // So a copy that lacks all the later segments does not pass for a whole log.
        left_at.map_or(Ok(()), |offset| self.write_trailer(1, offset))
    }

    /// Without it, damage to the last frame would look like a write that a power cut had torn. It
    /// takes no room, since the next frame is written over it.
    fn write_trailer(&mut self, segments_back: usize, offset: u64) -> io::Result<()> {
        let (file, cipher) = open_segment(&self.segments, segments_back);
        file.write_all_at(cipher.seal_trailer(self.next.frame, &mut self.trailer), offset)?;
        sync_data(file)
    }
}

/// Whether a frame of `size` fits at `offset`, with its trailer.
fn has_room(offset: u64, size: u64) -> bool {
    offset + size + BLOCK as u64 <= SEGMENT_SIZE
}

fn open_segment(segments: &[Segment], back: usize) -> (&File, &FileCipher) {
    match segments.iter().nth_back(back) {
        Some(Segment { file: Some(file), cipher, .. }) => (file, cipher),
        _ => unreachable!("a run starts with a segment, and its latest are open"),
    }
}
