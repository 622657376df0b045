//! The work on the directory that no ack waits for: its lock, old logs, and how full it is.

use super::room;
use super::seat_lock::SeatLock;
use crate::input::{DiskEvent, Input, PathChange};
use crate::log::{LogFileName, SeatMarker};
use crate::mailbox::Mailbox;
use crate::monitor::Metrics;
use crate::threads::spawn;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;
use tallyguard_control::data_dir;
use tallyguard_enclave::Dir;

const PERIOD: Duration = Duration::from_secs(1);

pub enum Chore {
    /// Deletes the log files that it picks, if they were written on this machine.
    Delete(Box<dyn Fn(&LogFileName) -> bool + Send>),
    /// The host says that this is the data directory now.
    MoveTo(PathChange, OwnedFd),
}

pub struct Caretaker {
    pub dir: Dir,
    pub lock: SeatLock,
    /// The directory to move to, once it opens and no other process has it.
    pub offered: Option<(PathChange, OwnedFd)>,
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
            self.lock.release_deserted();
            if self.lacks_room && data_dir::check_writable(&self.dir).is_ok() {
                self.lacks_room = false;
                self.core.post(Input::Disk(DiskEvent::Working));
            }
            match chores.recv_timeout(PERIOD) {
                Ok(Chore::Delete(needless)) => self.delete(needless),
                Ok(Chore::MoveTo(change, dir)) => {
                    self.offered = Some((change, dir));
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
        let Some((change, handed)) = &self.offered else { return Ok(()) };
        let (change, dir) = (*change, Dir::from_fd(handed.try_clone()?)?);
        if !dir.is(&self.dir) {
            self.lock.move_to(&dir)?;
        }
        // The log checks its directory by name, so a new name is a move too.
        if !dir.is_named_as(&self.dir) {
            self.core.post(Input::Disk(DiskEvent::Moved { to: dir.clone() }));
        }
        (self.dir, self.offered) = (dir, None);
        self.core.post(Input::Disk(DiskEvent::Followed(change)));
        Ok(())
    }
}
