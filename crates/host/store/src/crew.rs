//! The threads that take turns to run the shell.
//!
//! To hand a write to another thread and back costs two wake-ups, which is more than the write itself. So the
//! thread that has read a request lets go of the shell, uses the disk, and then sends the answer. One thread is
//! always left for the sockets, and jobs that no other can take go to the pools. See `journal/store-threads.md`.

use crate::shell::StoreShell;
use crate::workers::DiskUser;
use rustix::event::epoll::{self, EventData, EventFlags};
use std::convert::Infallible;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};

const THREADS: usize = 8;
/// The kernel wakes one waiter, and no other until that one has opened the gate again.
const ONE_AT_A_TIME: EventFlags = EventFlags::IN.union(EventFlags::ONESHOT);

struct ShellCrew {
    state: Mutex<CrewState>,
    /// It holds only the shell's own poll, on which no two threads can wait.
    gate: OwnedFd,
    disk: DiskUser,
}

struct CrewState {
    shell: StoreShell,
    /// How many threads are using the disk.
    away: usize,
}

/// It returns only if the store cannot go on.
pub(crate) fn run(shell: StoreShell, disk: DiskUser) -> io::Result<Infallible> {
    let gate = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    epoll::add(&gate, shell.registry(), EventData::new_u64(0), ONE_AT_A_TIME)?;
    let crew = Arc::new(ShellCrew { state: Mutex::new(CrewState { shell, away: 0 }), gate, disk });
    let (ended, ends) = mpsc::channel();
    for _ in 0..THREADS {
        let (crew, ended) = (crew.clone(), ended.clone());
        tallyguard_io::spawn("shell", move || ended.send(crew.serve()))?;
    }
    ends.recv().expect("a sender is kept")
}

impl ShellCrew {
    fn lock(&self) -> MutexGuard<'_, CrewState> {
        self.state.lock().expect("a panic ends the process")
    }

    fn serve(&self) -> io::Result<Infallible> {
        loop {
            rustix::io::retry_on_intr(|| {
                epoll::wait(&self.gate, &mut [MaybeUninit::uninit()], None).map(drop)
            })?;
            let mut state = self.lock();
            let may_leave = state.away + 1 < THREADS;
            let mut next = state.shell.poll(may_leave)?;
            epoll::modify(
                &self.gate,
                state.shell.registry(),
                EventData::new_u64(0),
                ONE_AT_A_TIME,
            )?;
            while let Some(job) = next {
                state.away += 1;
                drop(state);
                let (ticket, result) = self.disk.run(job);
                state = self.lock();
                state.away -= 1;
                let may_leave = state.away + 1 < THREADS;
                next = state.shell.finish(ticket, result, may_leave)?;
            }
        }
    }
}

#[cfg(test)]
mod tests;
