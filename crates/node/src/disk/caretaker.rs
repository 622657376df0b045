//! The work on the directory that no ack waits for: its lock, old logs, and how full it is.

use super::room;
use crate::input::{DiskEvent, Input};
use crate::log::{LogFileName, SeatMarker};
use crate::mailbox::Mailbox;
use crate::monitor::Metrics;
use crate::threads::spawn;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};
use tallyguard_control::data_dir;
use tallyguard_enclave::{Dir, DirLock, FileId};

const PERIOD: Duration = Duration::from_secs(1);
/// A predecessor that was just killed may hold the lock for a moment.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// A recovery node takes a free lock as proof that every launch of the seat has stopped.
pub struct SeatLock {
    _held: DirLock,
    take: fn(&Dir) -> io::Result<DirLock>,
}

/// Keeps every other node out of `dir`, but for the seat's second launch.
pub fn lock(dir: &Dir, is_second: bool) -> io::Result<SeatLock> {
    let started = Instant::now();
    let take = if is_second { Dir::join_lock } else { Dir::lock_to_share };
    loop {
        match take(dir) {
            Err(why) if why.kind() == ErrorKind::ResourceBusy => {
                if started.elapsed() > LOCK_TIMEOUT {
                    return Err(io::Error::other(format!("{why}; give each node its own")));
                }
                std::thread::sleep(RETRY_PAUSE)
            }
            locked => return Ok(SeatLock { _held: locked?, take }),
        }
    }
}

pub enum Chore {
    /// Deletes the log files that it picks, if they were written on this machine.
    Delete(Box<dyn Fn(&LogFileName) -> bool + Send>),
    /// The host says that this is the data directory now.
    MoveTo(Dir),
}

pub struct Caretaker {
    pub dir: Dir,
    pub lock: SeatLock,
    /// The directory to move to, once no other process has it.
    pub offered: Option<Dir>,
    /// The node was launched on a full disk, and begins no log until there is room.
    pub lacks_room: bool,
    pub marker: SeatMarker,
    pub core: Arc<Mailbox<Input>>,
    pub metrics: Arc<Metrics>,
}

impl Caretaker {
    pub fn start(self) -> io::Result<Sender<Chore>> {
        let (queue, chores) = channel();
        spawn("disk caretaker", move || self.run(&chores))?;
        Ok(queue)
    }

    fn run(mut self, chores: &Receiver<Chore>) {
        loop {
            self.measure();
            if self.lacks_room && data_dir::check_writable(&self.dir).is_ok() {
                self.lacks_room = false;
                self.core.post(Input::Disk(DiskEvent::Working));
            }
            match chores.recv_timeout(PERIOD) {
                Ok(Chore::Delete(needless)) => self.delete(needless),
                Ok(Chore::MoveTo(dir)) => {
                    let is_ours = FileId::of(&dir).ok() == FileId::of(&self.dir).ok();
                    self.offered = (!is_ours).then_some(dir);
                    if let Err(why) = self.try_move() {
                        tracing::error!(%why, "cannot move to the new data directory; still trying");
                    }
                }
                Err(RecvTimeoutError::Timeout) => drop(self.try_move()),
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn measure(&self) {
        let disk = &self.metrics.disk;
        disk.free_bytes.set(data_dir::free(&self.dir).unwrap_or(0) as i64);
        disk.used_bytes.set(room::used(&self.dir).unwrap_or(0) as i64);
    }

    fn delete(&self, needless: impl Fn(&LogFileName) -> bool) {
        match self.marker.delete(&self.dir, needless).as_deref() {
            Ok([]) => {}
            Ok(others @ [example, ..]) => tracing::warn!(
                files = others.len(),
                %example,
                "kept old log files, because nothing proves that this machine wrote them"
            ),
            // A leftover only takes space, and the next launch tries again.
            Err(why) => tracing::warn!(%why, "cannot delete an old log file"),
        }
    }

    fn try_move(&mut self) -> io::Result<()> {
        let Some(dir) = &self.offered else { return Ok(()) };
        self.lock._held = (self.lock.take)(dir)?;
        let old = std::mem::replace(&mut self.dir, dir.clone());
        self.offered = None;
        let (to, left) = (self.dir.clone(), Some(old).filter(data_dir::may_have_log));
        self.core.post(Input::Disk(DiskEvent::Moved { to, left }));
        Ok(())
    }
}
