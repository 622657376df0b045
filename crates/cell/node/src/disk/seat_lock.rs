//! The lock that keeps other nodes out of a seat's data directory.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};
use tallyguard_enclave::{Dir, DirLock};

/// A predecessor that was just killed may hold the lock for a moment.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(5);

/// A recovery node takes a free lock as proof that every launch of the seat has stopped.
pub struct SeatLock {
    is_second: bool,
    held: (Dir, DirLock),
    /// The directories that the first launch has left and the second has not. If the path came back
    /// to one that the first had let go, the second would keep it out.
    left: Vec<(Dir, DirLock)>,
}

/// Keeps every other node out of `dir`, but for the seat's second launch.
pub fn lock(dir: &Dir, is_second: bool) -> io::Result<SeatLock> {
    let started = Instant::now();
    loop {
        match take(dir, is_second) {
            Err(why) if why.kind() == ErrorKind::ResourceBusy => {
                if started.elapsed() > LOCK_TIMEOUT {
                    return Err(io::Error::other(format!("{why}; give each node its own")));
                }
                std::thread::sleep(RETRY_PAUSE)
            }
            held => return Ok(SeatLock { is_second, held: held?, left: Vec::new() }),
        }
    }
}

fn take(dir: &Dir, is_second: bool) -> io::Result<(Dir, DirLock)> {
    Ok((dir.clone(), if is_second { dir.join_lock() } else { dir.lock_to_share() }?))
}

impl SeatLock {
    pub fn move_to(&mut self, dir: &Dir) -> io::Result<()> {
        let held = match self.left.iter().position(|(left, _)| left.is(dir)) {
            Some(at) => self.left.swap_remove(at),
            None => take(dir, self.is_second)?,
        };
        let left = std::mem::replace(&mut self.held, held);
        if !self.is_second {
            self.left.push(left);
            self.release_deserted();
        }
        Ok(())
    }

    /// Lets go of each left directory that no other process has, so that it can be unmounted.
    pub fn release_deserted(&mut self) {
        let rejoin = |(dir, lock): (Dir, DirLock)| {
            drop(lock);
            dir.join_lock().ok().map(|lock| (dir, lock))
        };
        self.left = self.left.drain(..).filter_map(rejoin).collect();
    }
}
