//! Has the kernel mark a file as soon as this process begins to die.
//!
//! Linux frees a process's memory before it lifts its locks, which takes tens of milliseconds for a
//! full volume. It marks a dying thread's robust futex before either. See set_robust_list(2).

use nix::libc;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::ptr::{null, null_mut};
use std::sync::mpsc::{self, Receiver, SyncSender};

/// The start of the file, which is the futex.
pub(crate) type DeathWord = [u8; 4];
pub(crate) const DEAD: DeathWord = libc::FUTEX_OWNER_DIED.to_ne_bytes();

/// Keeps its file open and watched until it is dropped.
#[derive(Debug)]
pub(crate) struct DeathMark {
    _keeps_the_thread: SyncSender<()>,
}

#[repr(C)]
struct RobustListHead {
    next: *const RobustListHead,
    futex_offset: libc::c_long,
    /// The kernel follows no pointer from this entry, so the host's file can hold the futex.
    pending: *mut libc::c_void,
}

impl DeathMark {
    /// It starts a thread. If the kernel or the file system cannot do it, the file is only kept open.
    pub fn arm(file: File) -> io::Result<Self> {
        let (keeper, dropped) = mpsc::sync_channel(0);
        // A thread has one list, and the C library needs that of any thread which runs other code.
        let thread = std::thread::Builder::new().name("volume-alive".into());
        let stay = move || stay_armed(&file, &dropped).unwrap_or_else(|_| hold(&file, &dropped));
        thread.spawn(stay)?;
        // This returns once the thread has done what it can.
        keeper.send(()).map_err(io::Error::other)?;
        Ok(Self { _keeps_the_thread: keeper })
    }
}

/// A child of `fork` has the file open too, so a close would not lift the lock.
fn hold(file: &File, dropped: &Receiver<()>) {
    dropped.iter().for_each(drop);
    let _ = file.unlock();
}

fn stay_armed(file: &File, dropped: &Receiver<()>) -> io::Result<()> {
    file.write_all_at(&rustix::thread::gettid().as_raw_pid().to_ne_bytes(), 0)?;
    let (length, access) = (size_of::<DeathWord>(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: only the kernel touches the new mapping, so a host that changes or shortens the file
    // cannot reach this process. The mapping and the head both outlast their registration.
    unsafe {
        let register = |head: *const RobustListHead| {
            libc::syscall(libc::SYS_set_robust_list, head, size_of::<RobustListHead>())
        };
        let pending = mmap(null_mut(), length, access, MapFlags::SHARED, file, 0)?;
        let head: *mut _ = &mut RobustListHead { next: null(), futex_offset: 0, pending };
        (*head).next = head;
        register(head);
        hold(file, dropped);
        register(null());
        Ok(munmap(pending, length)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::{Duration, Instant};

    #[test]
    fn the_lock_goes_with_the_mark_though_a_child_of_fork_has_the_file_open() {
        let named = tempfile::NamedTempFile::new().unwrap();
        let (in_child, in_standby) = (named.reopen().unwrap(), named.reopen().unwrap());
        in_child.lock().unwrap();
        drop(DeathMark::arm(in_child.try_clone().unwrap()).unwrap());
        let began = Instant::now();
        while in_standby.try_lock_shared().is_err() {
            assert!(began.elapsed() < Duration::from_secs(60), "it stays locked");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
