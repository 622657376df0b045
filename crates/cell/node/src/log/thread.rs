//! The log's thread. All that queued during one sync shares the next.
//!
//! After an error it drops every record and asks for a checkpoint, which stands for them all.

use super::Loggable;
use super::abandoned::remove_abandoned;
use super::blocks::BLOCK;
use super::format::{Layout, LogKeys};
use super::left_behind::LeftLog;
use super::markers::SeatMarker;
use super::names::LogFileName;
use super::note::LogNote;
use super::opening::{Opening, Unused};
use super::segments::LogSizes;
use super::vouched::{NotAsNoted, read_vouched};
use super::writer::{LogJob, LogWriter};
use crate::threads::spawn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};
use tallyguard_control::home;
use tallyguard_enclave::Dir;

/// How often every file is checked, even with nothing to write.
const CHECK_PERIOD: Duration = Duration::from_millis(250);
/// The end of each sync sends packets all over the cell. So a disk that is nearly as quick as memory
/// counts as this slow, once a sync has more than a block. See `journal/one-batching-rule.md`.
const SHORTEST_BUSY_SYNC: Duration = Duration::from_micros(250);
/// So long after the last records an empty frame follows them, which would expose their loss.
const CLOSING_DELAY: Duration = Duration::from_millis(20);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A failed attempt is followed by a backoff of this many times its length, as a state may be large.
const BACKOFF_FACTOR: u32 = 4;
const LONGEST_BACKOFF: Duration = Duration::from_secs(10);

pub enum LogEvent<'a, R> {
    /// Every job up to `sequence_number` is durable, in the directory that so many `moves` led to.
    Synced { sequence_number: u64, started: Instant, appended: &'a [R], moves: u64 },
    /// Jobs are dropped from now on, up to the next [`LogJob::Replace`].
    Failed(io::Error),
    /// It is time to try again, with a [`LogJob::Replace`].
    WantsCheckpoint,
    /// The log takes records: for the first time, or again.
    Working,
}

enum LogMessage<R> {
    UseBlocks,
    Jobs(Vec<LogJob<R>>),
    MoveTo(Dir),
    /// The sender is dropped once the note has the result.
    Check(Sender<()>),
}

/// The handle to the thread that writes one member's log. Its first job is a [`LogJob::Replace`].
pub struct LogHandle<R> {
    queue: Sender<LogMessage<R>>,
    segment_bytes: Arc<AtomicU64>,
    note: LogNote,
}

impl<R: Loggable> LogHandle<R> {
    /// `tell` runs on the log's thread, before the next group starts.
    pub fn start(
        dir: Dir,
        keys: LogKeys,
        marker: SeatMarker,
        tell: impl FnMut(LogEvent<R>) + Send + 'static,
    ) -> io::Result<Self> {
        Self::start_sized(dir, keys, marker, LogSizes::default(), tell)
    }

    pub(super) fn start_sized(
        dir: Dir,
        keys: LogKeys,
        marker: SeatMarker,
        sizes: LogSizes,
        tell: impl FnMut(LogEvent<R>) + Send + 'static,
    ) -> io::Result<Self> {
        let (queue, messages) = channel();
        let segment_bytes = Arc::<AtomicU64>::default();
        let note = LogNote::default();
        // A member parks only with blocks, though its log may not show their level as committed.
        let layout = if keys.first_number() > 0 { Layout::Blocks } else { Layout::Trailers };
        let thread = Thread {
            unused: Unused::from_number(keys.first_number()),
            note: note.clone(),
            dir,
            moves: 0,
            left: Vec::new(),
            keys,
            marker,
            sizes,
            layout,
            tell,
            writer: None,
            pause: FIRST_PAUSE,
            due: None,
            close_at: None,
            segments: 0,
            segment_bytes: segment_bytes.clone(),
        };
        spawn("log writer", move || thread.run(&messages))?;
        Ok(Self { queue, segment_bytes, note })
    }

    pub fn note(&self) -> &LogNote {
        &self.note
    }

    /// What the segments since the last checkpoint take, if that has changed since the last call.
    pub fn take_segment_bytes(&self) -> u64 {
        self.segment_bytes.swap(0, Relaxed)
    }

    /// Later jobs are written in a layout that release 0.4 refuses, and that needs one sync.
    pub fn use_blocks(&self) {
        self.send(LogMessage::UseBlocks);
    }

    pub fn submit(&self, batch: Vec<LogJob<R>>) {
        self.send(LogMessage::Jobs(batch));
    }

    /// Starts afresh in `dir`, and then makes the log in the old directory void.
    pub fn move_to(&self, dir: Dir) {
        self.send(LogMessage::MoveTo(dir));
    }

    /// Has the note say whether the log is still on its disk. It waits no longer than `patience`.
    pub fn checker(&self) -> impl Fn(Duration) + Send + Sync + use<R> {
        let queue = self.queue.clone();
        move |patience| {
            let (finish, finished) = channel();
            queue.send(LogMessage::Check(finish)).ok();
            finished.recv_timeout(patience).ok();
        }
    }

    fn send(&self, message: LogMessage<R>) {
        self.queue.send(message).expect("the thread runs for as long as its handle");
    }
}

struct Thread<R, F> {
    dir: Dir,
    moves: u64,
    left: Vec<LeftLog>,
    keys: LogKeys,
    marker: SeatMarker,
    sizes: LogSizes,
    layout: Layout,
    tell: F,
    /// None after a failure, and before the first job: a node that is never admitted has no files.
    writer: Option<LogWriter<R>>,
    unused: Unused,
    note: LogNote,
    pause: Duration,
    /// When to check the files or, with no writer, to ask for a checkpoint.
    due: Option<Instant>,
    /// When an empty frame is to follow the last records.
    close_at: Option<Instant>,
    segments: usize,
    segment_bytes: Arc<AtomicU64>,
}

impl<R: Loggable, F: FnMut(LogEvent<R>)> Thread<R, F> {
    fn run(mut self, messages: &Receiver<LogMessage<R>>) {
        loop {
            let wake_at = self.due.into_iter().chain(self.close_at).min();
            let wait = wake_at.map_or(Duration::MAX, |at| at - Instant::now());
            let first = match messages.recv_timeout(wait) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            let (started, mut group) = (Instant::now(), Vec::new());
            for message in first.into_iter().chain(messages.try_iter()) {
                match message {
                    LogMessage::UseBlocks => self.layout = Layout::Blocks,
                    LogMessage::Jobs(jobs) if group.is_empty() => group = jobs,
                    LogMessage::Jobs(jobs) => group.extend(jobs),
                    LogMessage::MoveTo(dir) => self.move_to(dir),
                    LogMessage::Check(_finish) => self.check_noted_log(),
                }
            }
            if let Err(error) = self.commit(group, started).and_then(|()| self.do_what_is_due()) {
                self.fail(error, started.elapsed());
            }
        }
    }

    fn commit(&mut self, mut group: Vec<LogJob<R>>, started: Instant) -> io::Result<()> {
        if self.writer.is_none() {
            let checkpoint = group.iter().rposition(|job| matches!(job, LogJob::Replace { .. }));
            let Some(at) = checkpoint else { return Ok(()) };
            if let Some(LogJob::Replace { sequence_number, record }) =
                group.drain(..=at).next_back()
            {
                self.start_run(sequence_number, record, started)?;
            }
        }
        if let Some(writer) = self.writer.as_mut().filter(|_| !group.is_empty())
            && let (Some(sequence_number), appended) = writer.commit(group, self.layout)?
        {
            (self.tell)(LogEvent::Synced {
                sequence_number,
                started,
                appended: &appended,
                moves: self.moves,
            });
            let appender = writer.appender();
            self.close_at = (!appender.is_closed()).then(|| Instant::now() + CLOSING_DELAY);
            if std::mem::replace(&mut self.segments, appender.segments()) != self.segments {
                self.segment_bytes.store(self.segments as u64 * self.sizes.segment, Relaxed);
            }
            if appender.last_size() > BLOCK as u64 {
                std::thread::sleep(SHORTEST_BUSY_SYNC.saturating_sub(started.elapsed()));
            }
        }
        Ok(())
    }

    fn start_run(
        &mut self,
        sequence_number: u64,
        checkpoint: R,
        started: Instant,
    ) -> io::Result<()> {
        self.dir.check_in_place()?;
        if let Some((log, dir)) = self.note.inherited() {
            remove_abandoned(&dir, &self.keys, log)?;
        }
        self.marker.claim(&self.dir, self.keys.cell(), self.keys.member())?;
        let is_final = checkpoint.is_final();
        let Self { dir, keys, unused, layout, note, .. } = self;
        let opening = Opening::write(dir, keys, unused, *layout, checkpoint, note)?;
        let voided = self.void_left_logs(opening.name);
        let moves = self.moves;
        let synced = || LogEvent::Synced { sequence_number, started, appended: &[], moves };
        // No ack follows a halt, so an old log lacks none, and there need be no room to go on.
        if is_final {
            (self.tell)(synced());
        }
        voided?;

        let Self { dir, keys, unused, sizes, note, .. } = self;
        self.writer = Some(LogWriter::start(dir, keys, *sizes, opening, unused, note)?);
        note.mark_working();
        if !is_final {
            (self.tell)(synced());
        }
        self.due = Some(Instant::now() + CHECK_PERIOD);
        (self.tell)(LogEvent::Working);
        Ok(())
    }

    fn void_left_logs(&mut self, newest: LogFileName) -> io::Result<()> {
        while let Some(left) = self.left.last_mut() {
            left.void(newest)?;
            self.left.pop();
        }
        self.note.set_between_disks(false);
        Ok(())
    }

    fn do_what_is_due(&mut self) -> io::Result<()> {
        let now = Instant::now();
        if self.close_at.take_if(|at| *at <= now).is_some()
            && let Some(writer) = &mut self.writer
            && !writer.appender().is_closed()
        {
            writer.appender().close()?;
        }
        if self.due.take_if(|due| *due <= now).is_none() {
            return Ok(());
        }
        match &mut self.writer {
            None => (self.tell)(LogEvent::WantsCheckpoint),
            Some(writer) => {
                writer.check_files(usize::MAX)?;
                // A Btrfs can change its devices under a running node, which may then panic.
                _ = home::claim(&self.dir, &self.keys.home());
                self.due = Some(now + CHECK_PERIOD);
                self.pause = FIRST_PAUSE;
            }
        }
        Ok(())
    }

    fn check_noted_log(&mut self) {
        if let Some(writer) = &mut self.writer {
            match writer.check_files(usize::MAX) {
                // An operator may have deleted that file, or copied an older one over it.
                Ok(()) => _ = home::claim(&self.dir, &self.keys.home()),
                Err(error) => self.fail(error, Duration::ZERO),
            }
        } else if let Some((log, dir)) = self.note.synced() {
            // Only a writer knows its files. A disk that cannot be read may yet be mended.
            match read_vouched::<R, _>(&dir, &self.keys, log, |_| ()) {
                Ok(()) | Err(NotAsNoted::Unreadable(_) | NotAsNoted::NoThread(_)) => {}
                Err(_) => self.note.mark_failed(&io::ErrorKind::NotFound.into()),
            }
        }
    }

    fn move_to(&mut self, dir: Dir) {
        let left = std::mem::replace(&mut self.dir, dir);
        self.moves += 1;
        // A resumed member's numbers start above 0, so an inherited log counts too.
        if self.unused.has_begun() && !left.is(&self.dir) {
            self.left.push(LeftLog::new(left));
            self.note.set_between_disks(true);
        }
        self.pause = FIRST_PAUSE;
        if self.writer.is_some() {
            let why = "another directory has taken the data directory's place";
            self.fail(io::Error::new(io::ErrorKind::NotFound, why), Duration::ZERO);
        }
    }

    fn fail(&mut self, error: io::Error, attempt: Duration) {
        self.note.mark_failed(&error);
        (self.tell)(LogEvent::Failed(error));
        if let Some(writer) = self.writer.take() {
            writer.stop(&mut self.unused);
        }
        let backoff = self.pause.max((attempt * BACKOFF_FACTOR).min(LONGEST_BACKOFF));
        self.due = Some(Instant::now() + backoff);
        self.pause = (self.pause * 2).min(LONGEST_PAUSE);
    }
}
