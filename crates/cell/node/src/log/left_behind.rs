//! The logs that a launch has left in the directories that it moved from. Each is whole and out of
//! date, so a recovery that found one would lose acked writes.
//!
//! A node that moves syncs its new checkpoint, deletes its old ones, syncs that, and only then votes.
//! Deleting first would leave acked writes on no disk.

use super::blocks::sync_names;
use super::names::{LogFileKind, LogFileName};
use crate::threads::spawn;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;
use tallyguard_enclave::Dir;

/// The old disk may hang, so the log's thread waits for it no longer than this at a time.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("the old log in {dir:?} cannot be deleted ({why}), and a reboot could bring it back")]
pub struct OldLogStays {
    dir: PathBuf,
    why: io::Error,
}

pub struct LeftLog {
    dir: Dir,
    attempt: Option<Receiver<io::Result<()>>>,
}

impl LeftLog {
    pub fn new(dir: Dir) -> Self {
        Self { dir, attempt: None }
    }

    /// Call once the checkpoint `newest` is durable. It fails if the log may not yet go on.
    pub fn void(&mut self, newest: LogFileName) -> io::Result<()> {
        let attempt = match self.attempt.take() {
            Some(unfinished) => unfinished,
            None => self.start(newest)?,
        };
        let outcome = attempt.recv_timeout(PATIENCE).unwrap_or_else(|_| {
            self.attempt = Some(attempt);
            Err(ErrorKind::TimedOut.into())
        });
        outcome.map_err(|why| io::Error::other(OldLogStays { dir: self.dir.path().into(), why }))
    }

    fn start(&self, newest: LogFileName) -> io::Result<Receiver<io::Result<()>>> {
        let (dir, (finish, attempt)) = (self.dir.clone(), channel());
        spawn("old log", move || {
            let outcome = match remove_log_before(&dir, newest) {
                // The directory itself has been deleted.
                Err(why) if why.kind() == ErrorKind::NotFound => Ok(()),
                outcome => outcome,
            };
            finish.send(outcome).ok();
        })?;
        Ok(attempt)
    }
}

/// A log is nothing without a checkpoint. Later ones stay, since the log may be in `dir` again.
fn remove_log_before(dir: &Dir, newest: LogFileName) -> io::Result<()> {
    let names = dir.prepare_sync()?;
    let mut files = LogFileName::list(dir)?;
    files.retain(|file| file.is_beside(newest));
    let of_kind = |kind| files.iter().filter(move |file| file.kind == kind);
    let (older, later): (Vec<_>, Vec<_>) =
        of_kind(LogFileKind::Checkpoint).partition(|file| file.number < newest.number);
    // Or the member could resume on files that are copied back here.
    let home = of_kind(LogFileKind::Home).filter(|_| later.is_empty());
    // Only listed files, since a read-only disk refuses to remove even one that it lacks.
    for file in older.into_iter().chain(home) {
        dir.remove_if_present(&file.to_string())?;
    }
    sync_names(&names)
}
