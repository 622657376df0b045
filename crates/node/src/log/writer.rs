//! Group commit: all that queued during one sync shares the next.

use super::checkpoints::{Checkpoint, Checkpointer};
use super::format::{Frame, LogKeys, Position};
use super::segments::{SEGMENT_SIZE, Segment, start_stock};
use crate::threads::spawn_vital;
use serde::Serialize;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;
use tallyguard_enclave::Dir;

pub enum Job<R> {
    Append {
        mark: u64,
        record: R,
    },
    /// Starts the log afresh from this record. Later marks wait for it.
    Replace {
        mark: u64,
        record: R,
    },
    /// Sums up the log so far. Nothing waits for it, and it is skipped if one is being written.
    Compact(R),
}

/// A group of jobs that is now durable.
pub struct Synced<'a, R> {
    pub mark: u64,
    pub started: Instant,
    pub appended: &'a [R],
}

/// The handle to the thread that writes one member's log. A disk error ends the process.
pub struct Log<R>(Sender<Vec<Job<R>>>);

impl<R: Serialize + Send + 'static> Log<R> {
    /// `on_sync` runs on the writer's thread, before the next group starts.
    pub fn start(
        dir: Dir,
        keys: LogKeys,
        mut on_sync: impl FnMut(Synced<R>) -> io::Result<()> + Send + 'static,
    ) -> Self {
        let (queue, batches) = channel::<Vec<Job<R>>>();
        spawn_vital("log writer", move || {
            // A node that is never admitted leaves no files.
            let mut writer = None;
            while let Ok(mut group) = batches.recv() {
                group.extend(batches.try_iter().flatten());
                let writer = writer.get_or_insert_with(|| Writer::new(dir.clone(), keys.clone()));
                let started = Instant::now();
                if let (Some(mark), appended) = writer.commit(group)? {
                    on_sync(Synced { mark, started, appended: &appended })?;
                }
            }
            Ok(())
        });
        Self(queue)
    }

    pub fn submit(&self, batch: Vec<Job<R>>) {
        self.0.send(batch).expect("the writer runs for as long as the process");
    }
}

struct Writer<R> {
    stock: Receiver<io::Result<Segment>>,
    /// The segments that no checkpoint has replaced. The last is being written.
    segments: Vec<Segment>,
    next: Position,
    frame: Frame,
    checkpointer: Checkpointer<R>,
}

impl<R: Serialize + Send + 'static> Writer<R> {
    fn new(dir: Dir, keys: LogKeys) -> Self {
        let (stock, recycler) = start_stock(dir.clone(), keys.clone());
        Self {
            stock,
            segments: Vec::new(),
            next: Position::default(),
            frame: Frame::default(),
            checkpointer: Checkpointer::start(dir, keys, recycler),
        }
    }

    /// Returns the group's last mark, and the records that it appended.
    fn commit(&mut self, group: Vec<Job<R>>) -> io::Result<(Option<u64>, Vec<R>)> {
        let (mut last_mark, mut appended, mut written) = (None, Vec::new(), 0);
        let (mut checkpoint, mut awaited) = (None, false);
        let busy = self.checkpointer.is_busy()?;
        for job in group {
            match job {
                Job::Append { mark, record } => {
                    appended.push(record);
                    last_mark = Some(mark);
                }
                Job::Replace { mark, record } => {
                    // What it replaces need not be written. The gap in the numbers keeps a reader
                    // from running on from an older checkpoint into what follows this one.
                    written = appended.len();
                    self.next.frame += 1;
                    checkpoint = Some((record, self.next));
                    (last_mark, awaited) = (Some(mark), true);
                }
                Job::Compact(_) if busy => {}
                Job::Compact(record) => {
                    self.append(&appended[written..])?;
                    written = appended.len();
                    checkpoint = Some((record, self.next));
                }
            }
        }
        self.append(&appended[written..])?;
        if let Some((record, resume)) = checkpoint {
            let spent = self.segments.partition_point(|old| old.name.number < resume.segment);
            let replaces = self.segments.drain(..spent).collect();
            self.checkpointer.submit(Checkpoint { record, resume, replaces, awaited });
        }
        if awaited {
            self.checkpointer.wait()?;
        }
        Ok((last_mark, appended))
    }

    /// Writes and syncs one frame.
    fn append(&mut self, records: &[R]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        let size = self.frame.fill(records);
        if self.segments.is_empty() || self.next.offset + size > SEGMENT_SIZE {
            let segment = self.stock.recv().map_err(io::Error::other)??;
            (self.next.segment, self.next.offset) = (segment.name.number, 0);
            self.segments.push(segment);
        }
        let Segment { file, cipher, .. } = self.segments.last().expect("one was just made sure of");
        file.write_all_at(self.frame.seal(cipher, self.next.frame), self.next.offset)?;
        file.sync_data()?;
        self.next.offset += size;
        self.next.frame += 1;
        Ok(())
    }
}
