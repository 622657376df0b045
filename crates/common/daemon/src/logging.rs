//! Logging to standard error that never waits and never fails.
//!
//! All of a cell's nodes log at the same moments, so a reader that stalls or goes away would
//! otherwise stop them together. Lines wait in a bounded queue for a thread of their own. Those
//! that do not fit, or cannot be written, are counted.
//!
//! A log that is a file is synced as it grows. Otherwise the kernel writes minutes of it back at
//! once, on all nodes together, and their own syncs wait behind that.

use prometheus_client::metrics::counter::Counter;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;
use tracing::level_filters::LevelFilter;

const MAX_QUEUED_BYTES: usize = 1 << 20;
const SYNC_AFTER_BYTES: usize = 256 << 10;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

static QUEUE: LazyLock<Queue> = LazyLock::new(Queue::default);
static STYLE: OnceLock<Style> = OnceLock::new();

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Style {
    Text,
    Json,
}

/// Sends this process's `tracing` events to standard error. Call [`flush`] before it exits.
pub fn start(style: Style, level: LevelFilter) -> io::Result<()> {
    let lines = tracing_subscriber::fmt().with_max_level(level).with_writer(|| &*QUEUE);
    match STYLE.get_or_init(|| style) {
        Style::Json => lines.json().flatten_event(true).init(),
        Style::Text => lines.with_target(false).init(),
    }
    // A pipe or a socket refuses the sync, and needs none.
    start_threads(&QUEUE, io::stderr(), || _ = rustix::fs::fdatasync(io::stderr()))
}

/// Syncs have a thread of their own, so that a slow disk loses no line.
fn start_threads(
    queue: &'static Queue,
    out: impl AsFd + Send + 'static,
    mut sync: impl FnMut() + Send + 'static,
) -> io::Result<()> {
    let (ask_for_sync, asked) = mpsc::sync_channel(1);
    let thread = |name: &str| std::thread::Builder::new().name(name.into());
    thread("log-sync").spawn(move || asked.iter().for_each(|()| sync()))?;
    thread("logging").spawn(move || queue.drain_to(out.as_fd(), &ask_for_sync)).map(drop)
}

/// Adds a message for the user to the log, whatever its level.
pub fn say(line: impl std::fmt::Display) {
    QUEUE.push((styled(line) + "\n").into());
}

/// A message as [`say`] writes it.
pub fn styled(message: impl std::fmt::Display) -> String {
    match STYLE.get() {
        Some(Style::Json) => serde_json::json!({"message": message.to_string()}).to_string(),
        _ => message.to_string(),
    }
}

/// Waits until the queue is written, unless its reader takes nothing for two seconds.
pub fn flush() {
    QUEUE.flush();
}

/// Counts the lines that this process has lost.
pub fn lost_lines() -> Counter {
    QUEUE.lost.clone()
}

#[derive(Default)]
struct Queue {
    waiting: Mutex<QueuedLines>,
    changed: Condvar,
    lost: Counter,
}

#[derive(Default)]
struct QueuedLines {
    lines: VecDeque<Vec<u8>>,
    /// With the line that is being written.
    bytes: usize,
}

impl Queue {
    /// A panic is logged too, so a poisoned lock must still work.
    fn waiting(&self) -> MutexGuard<'_, QueuedLines> {
        self.waiting.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, line: Vec<u8>) {
        let mut waiting = self.waiting();
        if waiting.bytes >= MAX_QUEUED_BYTES {
            self.lost.inc();
            return;
        }
        waiting.bytes += line.len();
        waiting.lines.push_back(line);
        self.changed.notify_all();
    }

    fn drain_to(&self, out: BorrowedFd, ask_for_sync: &SyncSender<()>) -> ! {
        let (mut reported, mut unsynced) = (0, 0);
        loop {
            let line = self.next_line();
            if write_line(out, &line).is_err() {
                self.lost.inc();
            } else if self.lost.get() > reported && self.waiting().lines.is_empty() {
                // A supervisor or a platform has no metrics to say it in.
                reported = self.lost.get();
                tracing::warn!(lines = reported, "log lines have been lost since the start");
            }
            unsynced += line.len();
            if unsynced >= SYNC_AFTER_BYTES {
                unsynced = 0;
                // If one is asked for already, it has yet to begin.
                _ = ask_for_sync.try_send(());
            }
            self.waiting().bytes -= line.len();
            self.changed.notify_all();
        }
    }

    fn next_line(&self) -> Vec<u8> {
        let waited = self.changed.wait_while(self.waiting(), |waiting| waiting.lines.is_empty());
        waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default()
    }

    fn flush(&self) {
        let mut waiting = self.waiting();
        while let before @ 1.. = waiting.bytes {
            let is_stuck = |waiting: &mut QueuedLines| waiting.bytes >= before;
            match self.changed.wait_timeout_while(waiting, FLUSH_TIMEOUT, is_stuck) {
                Ok((guard, wait)) if !wait.timed_out() => waiting = guard,
                _ => return,
            }
        }
    }
}

/// The subscriber writes each event in one call.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Takes no lock on standard error. Another process may have made it non-blocking.
fn write_line(out: BorrowedFd, mut line: &[u8]) -> rustix::io::Result<()> {
    while !line.is_empty() {
        match rustix::io::write(out, line) {
            Ok(0) => return Err(Errno::IO),
            Ok(written) => line = &line[written..],
            Err(Errno::AGAIN) => drop(poll(&mut [PollFd::new(&out, PollFlags::OUT)], None)),
            Err(Errno::INTR) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{BufRead, BufReader, PipeReader};

    fn queue_to_a_pipe() -> (&'static Queue, PipeReader) {
        let (queue, (reader, writer)) = (&*Box::leak(Box::<Queue>::default()), io::pipe().unwrap());
        start_threads(queue, writer, || {}).unwrap();
        (queue, reader)
    }

    #[test]
    fn a_growing_log_is_synced_and_a_sync_that_hangs_loses_no_line() {
        let (queue, (began, syncs)) = (&*Box::leak(Box::<Queue>::default()), mpsc::channel());
        let hang = move || {
            began.send(()).unwrap();
            loop {
                std::thread::park();
            }
        };
        start_threads(queue, std::fs::File::create("/dev/null").unwrap(), hang).unwrap();
        let log = |bytes| {
            queue.push(vec![b'x'; bytes]);
            while queue.waiting().bytes > 0 {
                queue.flush();
            }
        };
        log(SYNC_AFTER_BYTES - 1);
        assert!(syncs.try_recv().is_err());
        log(1);
        syncs.recv_timeout(Duration::from_secs(60)).expect("a sync has begun");
        (0..20).for_each(|_| log(SYNC_AFTER_BYTES));
        assert_eq!(queue.lost.get(), 0);
    }

    #[test]
    fn with_a_stalled_reader_each_line_is_either_kept_in_order_or_counted() {
        const LINES: u64 = 40_000;
        let (queue, reader) = queue_to_a_pipe();
        (0..LINES).for_each(|number| queue.push(format!("{number:099}\n").into()));
        queue.flush();
        let lost = queue.lost.get();
        assert!(lost > LINES / 2, "only {lost} did not fit");

        let kept = BufReader::new(reader).lines().take((LINES - lost) as usize);
        let kept: Vec<u64> = kept.map(|line| line.unwrap().parse().unwrap()).collect();
        assert!(kept[0] == 0 && kept.is_sorted_by(|earlier, later| earlier < later));
    }

    #[test]
    fn lines_for_a_reader_that_has_gone_are_counted() {
        let (queue, reader) = queue_to_a_pipe();
        drop(reader);
        (0..3).for_each(|_| queue.push(b"line\n".into()));
        while queue.waiting().bytes > 0 {
            queue.flush();
        }
        assert_eq!(queue.lost.get(), 3);
    }
}
