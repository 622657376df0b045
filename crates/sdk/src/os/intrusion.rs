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
use std::sync::{Mutex, MutexGuard, PoisonError};

/// An append rereads this much more than it wrote, so a pass ends before the file has doubled.
const PATROL_BYTES: u64 = 4 << 10;

/// One for the process, so it takes one descriptor.
struct WriteReports {
    group: Option<Fanotify>,
    /// How many writes of other processes it has reported, to any of the files.
    foreign: u64,
}

fn reports() -> MutexGuard<'static, WriteReports> {
    static REPORTS: Mutex<WriteReports> = Mutex::new(WriteReports { group: None, foreign: 0 });
    REPORTS.lock().unwrap_or_else(PoisonError::into_inner)
}

impl WriteReports {
    fn open(&mut self) -> Option<&Fanotify> {
        // With this flag it needs no privilege, and opens no file for an event.
        let by_id = InitFlags::from_bits_retain(FAN_REPORT_FID);
        let flags = by_id | InitFlags::FAN_CLOEXEC | InitFlags::FAN_NONBLOCK;
        self.group =
            self.group.take().or_else(|| Fanotify::init(flags, EventFFlags::O_RDONLY).ok());
        self.group.as_ref()
    }

    fn count_foreign(&mut self) -> u64 {
        while let Some(Ok(events)) = self.group.as_ref().map(Fanotify::read_events) {
            let own = std::process::id() as i32;
            self.foreign += events.iter().filter(|it| it.pid() != own).count() as u64;
        }
        self.foreign
    }
}

/// Whether the kernel tells this process of others' writes to its logs.
#[doc(hidden)]
pub fn hears_of_foreign_writes() -> bool {
    reports().open().is_some()
}

#[derive(Debug, Clone)]
pub(crate) struct IntrusionWatch {
    foreign_writes: u64,
    /// The file's length at the last patrol, if there was one.
    length: u64,
    /// What the present pass must find, and what it has read so far.
    pass: Option<(Fingerprint, Box<Fingerprinter>)>,
}

impl IntrusionWatch {
    /// Call it before the file is hashed.
    pub fn begin(file: &File) -> Self {
        let mut reports = reports();
        // A write through a mapping shows only when that is closed.
        let writes = MaskFlags::FAN_MODIFY | MaskFlags::FAN_CLOSE_WRITE;
        let _ =
            reports.open().map(|it| it.mark(MarkFlags::FAN_MARK_ADD, writes, file, None::<&str>));
        Self { foreign_writes: reports.count_foreign(), length: u64::MAX, pass: None }
    }

    /// Whether another process may have written to the file since the last call.
    pub fn take_report(&mut self) -> bool {
        let now = reports().count_foreign();
        std::mem::replace(&mut self.foreign_writes, now) != now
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
