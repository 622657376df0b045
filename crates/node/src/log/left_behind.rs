//! The logs that a launch has left in the directories that it moved from. Each is whole and out of
//! date, so a recovery that found one would lose acked writes.
//!
//! A node that moves syncs its new checkpoint, deletes its old ones, syncs that, and only then votes.
//! Deleting first would leave acked writes on no disk.

use super::blocks::sync_names;
use super::names::{LogFileKind, LogFileName};
use crate::threads::spawn;
use std::io::{self, ErrorKind};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;
use tallyguard_control::settings::LeftAnswer;
use tallyguard_enclave::{Dir, channel};

/// The old disk may hang, so the log's thread waits for it no longer than this at a time.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error("the old log in {dir:?} cannot be deleted ({why}), and a reboot could bring it back")]
pub struct OldLogStays {
    dir: PathBuf,
    why: io::Error,
}

pub enum OldDir {
    Held(Dir),
    /// The host lends it for each attempt, so that a disk which refuses them can be unmounted.
    Lent {
        path: PathBuf,
        host: UnixStream,
    },
}

impl OldDir {
    fn path(&self) -> &Path {
        match self {
            Self::Held(dir) => dir.path(),
            Self::Lent { path, .. } => path,
        }
    }

    fn open(&self) -> io::Result<Dir> {
        let host = match self {
            Self::Held(dir) => return Ok(dir.clone()),
            Self::Lent { host, .. } => host,
        };
        channel::send(host, &(), &[])?;
        let (answer, []): (LeftAnswer, _) = channel::receive(host)?;
        if !answer.map_err(io::Error::other)? {
            return Err(ErrorKind::NotFound.into());
        }
        let ((), [dir]) = channel::receive(host)?;
        Dir::from_fd(dir)
    }
}

pub struct LeftLog {
    dir: Arc<OldDir>,
    attempt: Option<Receiver<io::Result<()>>>,
}

impl LeftLog {
    pub fn new(dir: OldDir) -> Self {
        Self { dir: Arc::new(dir), attempt: None }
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
            let outcome = match dir.open().and_then(|dir| remove_checkpoints_before(&dir, newest)) {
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
fn remove_checkpoints_before(dir: &Dir, newest: LogFileName) -> io::Result<()> {
    let is_older = |file: &LogFileName| {
        (file.cell, file.member, file.kind) == (newest.cell, newest.member, LogFileKind::Checkpoint)
            && file.number < newest.number
    };
    let names = dir.prepare_sync()?;
    for file in LogFileName::list(dir)?.into_iter().filter(is_older) {
        dir.remove_if_present(&file.to_string())?;
    }
    sync_names(&names)
}
