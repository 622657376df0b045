//! A recovery node's watch for logs that turn up after it has read its disk, as when the disk is
//! mounted late or files are copied in.

use crate::input::Input;
use crate::log::LogFileKind::{Checkpoint, Home, Records, Segment};
use crate::log::{CellLabel, LogFileName};
use crate::mailbox::Mailbox;
use crate::threads::spawn;
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, SystemTime};
use tallyguard_enclave::{Dir, FileId};
use tallyguard_protocol::cell::CellCertificate;
use tallyguard_protocol::ids::MemberId;

const PERIOD: Duration = Duration::from_millis(100);

/// It changes when a file is replaced or written. None for a file that does not open.
type FileVersion = Option<(FileId, u64, SystemTime)>;

/// The files that other launches have left of the identity being recovered, and of its successors.
pub struct LogFiles {
    dir: Dir,
    old: CellLabel,
    me: MemberId,
    read: HashMap<String, FileVersion>,
}

/// Dropping it ends the watch.
pub struct LogWatch(Sender<Dir>);

impl LogFiles {
    /// Call before the logs are read, so that a change meanwhile is noticed.
    pub fn list(dir: Dir, old: &CellCertificate, me: MemberId) -> io::Result<Self> {
        let files = Self { dir, old: CellLabel::new(old), me, read: HashMap::new() };
        Ok(Self { read: files.present()?, ..files })
    }

    /// Tells the `core` once there is a file that was not read as it is now.
    pub fn watch(self, core: Arc<Mailbox<Input>>) -> io::Result<LogWatch> {
        let (watch, moves) = channel();
        spawn("unread logs", move || {
            if let Some(file) = self.await_unread(&moves) {
                tracing::warn!(file, "the disk holds a log file that this node has not read");
                core.post(Input::UnreadLog);
            }
        })?;
        Ok(LogWatch(watch))
    }

    fn await_unread(mut self, moves: &Receiver<Dir>) -> Option<String> {
        loop {
            // A directory that cannot be listed is tried again. Nothing in it can be deleted either.
            let mut present = self.present().into_iter().flatten();
            if let Some((name, _)) = present.find(|(name, now)| self.read.get(name) != Some(now)) {
                return Some(name);
            }
            match moves.recv_timeout(PERIOD) {
                Ok(dir) => self.dir = dir,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return None,
            }
        }
    }

    fn present(&self) -> io::Result<HashMap<String, FileVersion>> {
        // The other kinds hold no write, and the keeper may store an end file after the launch.
        // An adoption changes what a log is worth.
        let shapes_the_offer = |kind| matches!(kind, Segment | Checkpoint | Records | Home);
        let matters = |file: &LogFileName| {
            file.cell.continues(self.old) && file.member != self.me && shapes_the_offer(file.kind)
        };
        let names = LogFileName::list(&self.dir)?.into_iter().filter(matters);
        let stamped = |name: String| match self.stamp(&name) {
            Err(why) if why.kind() == ErrorKind::NotFound => None,
            stamp => Some((name, stamp.ok())),
        };
        Ok(names.map(|name| name.to_string()).filter_map(stamped).collect())
    }

    fn stamp(&self, name: &str) -> io::Result<(FileId, u64, SystemTime)> {
        let file = self.dir.open(name)?;
        let metadata = file.metadata()?;
        Ok((FileId::of(&file)?, metadata.len(), metadata.modified()?))
    }
}

impl LogWatch {
    /// The node has moved to `dir`.
    pub fn follow(&self, dir: Dir) {
        // The watch is over if it has found a file.
        self.0.send(dir).ok();
    }
}
