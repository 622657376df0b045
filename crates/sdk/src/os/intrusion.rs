//! Notices another's write to a file that this process is writing too, whose times therefore say nothing.
//!
//! Only fanotify says who wrote. A sandbox may refuse it, and a user gets only so many. Nor does it see
//! all damage. So each append also reads a piece of the file again, which finds any damage, but later.

use crate::Fingerprint;
use crate::fingerprint::Fingerprinter;
use nix::libc::FAN_REPORT_FID;
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};
use std::fs::File;
use std::io;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

/// An append rereads this much more than it wrote, so a pass ends before the file has doubled.
const PATROL_BYTES: u64 = 4 << 10;

/// A write through a mapping shows only when that is closed.
const EVENTS: MaskFlags =
    MaskFlags::FAN_OPEN.union(MaskFlags::FAN_MODIFY).union(MaskFlags::FAN_CLOSE_WRITE);

/// The kernel's reports on a set of files, which it does not tell apart. Clones share one descriptor.
#[derive(Debug, Clone, Default)]
pub(crate) struct WriteReports(Arc<Mutex<ReportQueue>>);

#[derive(Debug, Default)]
struct ReportQueue {
    group: Option<Fanotify>,
    so_far: ForeignCalls,
}

/// Those of other processes.
#[derive(Debug, Clone, Copy, Default)]
struct ForeignCalls {
    opens: u64,
    writes: u64,
    closes: u64,
}

impl WriteReports {
    /// For key-value volumes, of which a process may have thousands.
    pub fn of_the_process() -> &'static Self {
        static REPORTS: LazyLock<WriteReports> = LazyLock::new(WriteReports::default);
        &REPORTS
    }

    fn queue(&self) -> MutexGuard<'_, ReportQueue> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn are_available(&self) -> bool {
        self.queue().open().is_some()
    }

    /// Call it once `file` is made.
    pub fn watch(&self, file: &File) -> IntrusionWatch {
        let mut queue = self.queue();
        let at_first = queue.count();
        queue.mark(MarkFlags::FAN_MARK_ADD, file);
        let (reports, reported, vouched) = (self.clone(), at_first, at_first);
        IntrusionWatch { reports, at_first, reported, vouched, length: u64::MAX, pass: None }
    }
}

impl ReportQueue {
    fn open(&mut self) -> Option<&Fanotify> {
        // With this flag it needs no privilege, and opens no file for an event.
        let by_id = InitFlags::from_bits_retain(FAN_REPORT_FID);
        let flags = by_id | InitFlags::FAN_CLOEXEC | InitFlags::FAN_NONBLOCK;
        self.group =
            self.group.take().or_else(|| Fanotify::init(flags, EventFFlags::O_RDONLY).ok());
        self.group.as_ref()
    }

    fn mark(&mut self, change: MarkFlags, file: &File) {
        let _ = self.open().map(|it| it.mark(change, EVENTS, file, None::<&str>));
    }

    fn count(&mut self) -> ForeignCalls {
        while let Some(Ok(events)) = self.group.as_ref().map(Fanotify::read_events) {
            let own = std::process::id() as i32;
            for calls in events.iter().filter(|it| it.pid() != own).map(|it| it.mask()) {
                let may_have_written = MaskFlags::FAN_CLOSE_WRITE | MaskFlags::FAN_Q_OVERFLOW;
                self.so_far.opens += u64::from(calls.contains(MaskFlags::FAN_OPEN));
                self.so_far.writes += u64::from(calls.contains(MaskFlags::FAN_MODIFY));
                self.so_far.closes += u64::from(calls.intersects(may_have_written));
            }
        }
        self.so_far
    }
}

#[derive(Debug)]
pub(crate) struct IntrusionWatch {
    reports: WriteReports,
    at_first: ForeignCalls,
    reported: ForeignCalls,
    vouched: ForeignCalls,
    /// The file's length at the last patrol, if there was one.
    length: u64,
    /// What the present pass must find, and what it has read so far.
    pass: Option<(Fingerprint, Box<Fingerprinter>)>,
}

impl IntrusionWatch {
    pub fn end(self, file: &File) {
        self.reports.queue().mark(MarkFlags::FAN_MARK_REMOVE, file);
    }

    /// Whether another process may have written to the file since the last call.
    pub fn take_report(&mut self) -> bool {
        let now = self.reports.queue().count();
        let before = std::mem::replace(&mut self.reported, now);
        (before.writes, before.closes) != (now.writes, now.closes)
    }

    /// Whether all that was written since the last call can be the program's. A child that it has given
    /// the file opens nothing.
    pub fn vouch_for_new_bytes(&mut self) -> bool {
        let now = self.reports.queue().count();
        std::mem::replace(&mut self.vouched, now).writes == now.writes
            || self.at_first.opens == now.opens
    }

    /// Reads on in `file`, which should start with `content`. Returns false if it does not.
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
