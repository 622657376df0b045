//! Checks a log that this process is writing, whose change time therefore hides others' writes.
//!
//! Like any file that has changed, it is read through before the next ack. Only the kernel's word that no
//! other process has written spares that read, so the lack of fanotify costs time and never a write.

use super::tell_host;
use crate::Fingerprint;
use crate::fingerprint::Fingerprinter;
use nix::errno::Errno;
use nix::libc::FAN_REPORT_FID;
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};

/// A check rereads this much more than was appended, so a pass ends before the file has doubled.
const PATROL_BYTES: u64 = 4 << 10;
/// Reading this much takes about as long as a sync.
const SLOW_BYTES: u64 = 4 << 20;

/// A write through a mapping shows only when that is closed.
const WROTE: MaskFlags = MaskFlags::FAN_MODIFY.union(MaskFlags::FAN_CLOSE_WRITE);
const EVENTS: MaskFlags = WROTE.union(MaskFlags::FAN_OPEN);

/// The kernel's reports on a set of files, which it does not tell apart. Clones share one descriptor.
#[derive(Debug, Clone, Default)]
pub(crate) struct WriteReports(Arc<Mutex<ReportQueue>>);

#[derive(Debug, Default)]
struct ReportQueue {
    group: Option<Fanotify>,
    foreign_writes: u64,
    writers: WrittenBy,
}

/// Who has written to the files.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct WrittenBy {
    /// This process, or a child that it has given an open file.
    pub program: bool,
    /// Any other, while some process had opened a file for writing.
    pub intruder: bool,
}

impl WriteReports {
    fn queue(&self) -> MutexGuard<'_, ReportQueue> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Call it once `file` is made.
    pub fn watch(&self, file: &File) -> IntrusionWatch {
        let mut queue = self.queue();
        let quiet_since = queue.mark(MarkFlags::FAN_MARK_ADD, file).map(|()| queue.foreign_writes);
        IntrusionWatch { reports: self.clone(), quiet_since, length: u64::MAX, pass: None }
    }
}

impl ReportQueue {
    fn open(&mut self) -> nix::Result<&Fanotify> {
        // With this flag it needs no privilege, and opens no file for an event.
        let by_id = InitFlags::from_bits_retain(FAN_REPORT_FID);
        let flags = by_id | InitFlags::FAN_CLOEXEC | InitFlags::FAN_NONBLOCK;
        let new = || Fanotify::init(flags, EventFFlags::O_RDONLY);
        let group = self.group.take().map_or_else(new, Ok)?;
        Ok(self.group.insert(group))
    }

    fn mark(&mut self, change: MarkFlags, file: &File) -> nix::Result<()> {
        self.open()?.mark(change, EVENTS, file, None::<&str>)
    }

    /// One event has all that one process has done to one file since the last read.
    fn read(&mut self) {
        let (mut has_foreign_write, mut has_visitor) = (false, false);
        while let Some(Ok(events)) = self.group.as_ref().map(Fanotify::read_events) {
            for event in events {
                let calls = event.mask();
                let may_have_written = calls.intersects(WROTE | MaskFlags::FAN_Q_OVERFLOW);
                if event.pid() == std::process::id() as i32 {
                    self.writers.program |= calls.contains(MaskFlags::FAN_MODIFY);
                    // This process, too, may open one of the files by its name and write over it.
                    self.foreign_writes += u64::from(calls.contains(EVENTS));
                } else {
                    self.foreign_writes += u64::from(may_have_written);
                    has_foreign_write |= calls.contains(MaskFlags::FAN_MODIFY);
                    self.writers.program |= calls.contains(MaskFlags::FAN_MODIFY)
                        && !calls.contains(MaskFlags::FAN_OPEN);
                    has_visitor |= calls.contains(MaskFlags::FAN_OPEN) && may_have_written;
                }
            }
        }
        // A shell opens a file, and its child writes.
        self.writers.intruder |= has_foreign_write && has_visitor;
    }
}

#[derive(Debug)]
pub(crate) struct IntrusionWatch {
    reports: WriteReports,
    /// The count of foreign writes at the last check, or why the kernel does not watch the file.
    quiet_since: Result<u64, Errno>,
    /// The file's length at the last patrol, if there was one.
    length: u64,
    /// What the present pass must find, and what it has read so far.
    pass: Option<(Fingerprint, Box<Fingerprinter>)>,
}

impl IntrusionWatch {
    /// Whether another process has written to `file` since the last call, if the kernel can tell.
    pub fn take_report(&mut self, file: &File) -> Option<bool> {
        static SAID: Once = Once::new();
        let (mut queue, before) = (self.reports.queue(), self.quiet_since);
        queue.read();
        let marked = before.map(drop).or_else(|_| queue.mark(MarkFlags::FAN_MARK_ADD, file));
        self.quiet_since = marked.map(|()| queue.foreign_writes);
        if let Err(why) = marked
            && file.metadata().is_ok_and(|it| it.len() > SLOW_BYTES)
        {
            let words = "each write reads its whole log again, since fanotify is not available";
            SAID.call_once(|| tell_host(format_args!("{words}: {why}")));
        }
        before.ok().map(|count| count != queue.foreign_writes)
    }

    /// Reads on in `file`, which should start with `content`. Returns false if it does not. In time this
    /// finds what no report shows, such as a program's own stray write or a disk's decay.
    pub fn patrol(&mut self, file: &File, content: Fingerprint) -> io::Result<bool> {
        let before = std::mem::replace(&mut self.length, content.length());
        let (goal, seen) = self.pass.get_or_insert_with(|| (content, Box::default()));
        let end =
            goal.length().min(seen.length() + PATROL_BYTES + self.length.saturating_sub(before));
        seen.read_on(file, end)?;
        if end < goal.length() {
            return Ok(seen.length() == end);
        }
        Ok(self.pass.take().is_some_and(|(goal, seen)| seen.finish() == goal))
    }
}
