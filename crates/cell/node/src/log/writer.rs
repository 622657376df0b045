//! One unbroken run of a log, from a checkpoint to the disk's first error.
//!
//! A sync that has failed says nothing of what reached the disk, and a second one may succeed
//! without writing anything. So no file is written again after an error: the next run has its own.

use super::Loggable;
use super::appender::Appender;
use super::checkpoints::{CheckpointJob, Checkpointer, NextCheckpoint};
use super::format::{Layout, LogKeys};
use super::note::LogNote;
use super::opening::{Opening, Unused};
use super::record_files::{PendingRecords, RecordSource};
use super::segments::{LogSizes, Stock};
use std::io;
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

pub struct LogWriter<R> {
    dir: Dir,
    appender: Appender,
    note: LogNote,
    next_checkpoint: u64,
    checkpointer: Checkpointer<R>,
    /// For the next checkpoint that is not skipped.
    pending_records: Option<PendingRecords<R>>,
}

impl<R: Loggable> LogWriter<R> {
    /// Once it returns, a vote may rest on the opening.
    pub fn start(
        dir: &Dir,
        keys: &LogKeys,
        sizes: LogSizes,
        Opening { layout, required, files, .. }: Opening,
        unused: &mut Unused,
        note: &LogNote,
    ) -> io::Result<Self> {
        let (stock, recycler) =
            Stock::start(dir.clone(), keys.clone(), sizes, unused.resume.segment)?;
        let mut appender = Appender::new(stock, sizes, layout, unused.resume, note.clone());
        let begin = || {
            appender.take_segment()?;
            unused.demand_segments(dir, keys)?;
            appender.close()?;
            dir.check_in_place()?;
            appender.files().chain(&required).try_for_each(|file| file.check(dir))?;
            Checkpointer::start(dir.clone(), keys.clone(), recycler, required, files, note.clone())
        };
        match begin() {
            Ok(checkpointer) => Ok(Self {
                dir: dir.clone(),
                appender,
                note: note.clone(),
                next_checkpoint: unused.checkpoint,
                checkpointer,
                pending_records: None,
            }),
            Err(error) => {
                unused.resume = appender.stop();
                Err(error)
            }
        }
    }

    /// Keeps the files that a reader needs, and gives up the rest.
    pub fn stop(self, unused: &mut Unused) {
        self.checkpointer.stop();
        unused.resume = self.appender.stop();
        unused.checkpoint = self.next_checkpoint;
    }

    /// Returns the group's last sequence number, and the records that it appended.
    pub fn commit(
        &mut self,
        group: Vec<LogJob<R>>,
        layout: Layout,
    ) -> io::Result<(Option<u64>, Vec<R>)> {
        if layout != self.appender.layout() {
            self.appender.change_to_blocks()?;
        }
        let (mut last_sequence_number, mut appended, mut written) = (None, Vec::new(), 0);
        let (mut checkpoint, mut awaited) = (None, false);
        let busy = self.checkpointer.settled()?.is_none();
        for job in group {
            match job {
                LogJob::Append { sequence_number, record } => {
                    appended.push(record);
                    last_sequence_number = Some(sequence_number);
                }
                LogJob::Replace { sequence_number, record } => {
                    // What it replaces need not be written.
                    written = appended.len();
                    self.appender.skip_a_number();
                    let resume = self.appender.position();
                    checkpoint = Some(NextCheckpoint::whole(record, resume, layout));
                    self.pending_records = None;
                    last_sequence_number = Some(sequence_number);
                    awaited = true;
                }
                LogJob::Probe { sequence_number } => {
                    self.appender.probe()?;
                    last_sequence_number = Some(sequence_number);
                }
                LogJob::Compact(_) if busy || awaited => {}
                LogJob::Compact(record) => {
                    self.appender.append(&appended[written..])?;
                    written = appended.len();
                    let overtaken = checkpoint.and_then(|it: NextCheckpoint<R>| it.records);
                    let records = PendingRecords::merge(overtaken, self.pending_records.take());
                    let resume = self.appender.position();
                    checkpoint = Some(NextCheckpoint { record, records, resume, layout });
                }
                LogJob::StoreRecords(source) => {
                    let newer = Some(PendingRecords::new(source));
                    self.pending_records =
                        PendingRecords::merge(self.pending_records.take(), newer);
                }
            }
        }
        let is_final = checkpoint.as_ref().is_some_and(|it| it.record.is_final());
        if let Some(checkpoint) = checkpoint {
            let number = self.next_checkpoint;
            let replaces = self.appender.give_up_segments_before(checkpoint.resume.segment);
            self.next_checkpoint += 1;
            let start = self.note.end();
            self.checkpointer.submit(CheckpointJob {
                number,
                checkpoint,
                start,
                replaces,
                awaited,
            });
        }
        if awaited {
            self.checkpointer.wait()?;
        }
        // After the checkpoint, or a power cut would leave a frame beyond the gap of a restart.
        match &appended[written..] {
            [] if awaited && !is_final => self.appender.close()?,
            records => self.appender.append(records)?,
        }
        self.check_files(1)?;
        Ok((last_sequence_number, appended))
    }

    pub fn appender(&mut self) -> &mut Appender {
        &mut self.appender
    }

    /// Fails unless the directory, the checkpoint and so many `segments` are still in place.
    pub fn check_files(&mut self, segments: usize) -> io::Result<()> {
        self.dir.check_in_place()?;
        let checkpoint = self.checkpointer.settled()?.unwrap_or_default();
        let mut files = self.appender.files().take(segments).chain(checkpoint);
        files.try_for_each(|file| file.check(&self.dir))
    }
}
