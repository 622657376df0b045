//! Starting threads. A panic in any of them ends the process, unless it is contained.

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
pub use tallyguard_io::spawn;

/// Starts a thread whose failure ends the process: a node must not limp on without a part.
pub fn spawn_vital(
    name: &'static str,
    work: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let work = move || {
        if let Err(error) = work() {
            tracing::error!(part = name, %error, "the node stops, because a part of it failed");
            crate::stop_request::stop_with(1);
        }
    };
    spawn(name, work).map(drop)
}

/// Has the calling thread yield a busy core to those that serve writes. A lower priority than this
/// could starve it on a shared machine.
pub fn yield_to_writes() {
    const NICENESS: i32 = 5;
    // On Linux this lowers only the calling thread. Failing that, it runs as it is.
    rustix::process::nice(NICENESS).ok();
}

/// Starts a thread for long work that no write waits for.
pub fn spawn_background<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    spawn(name, move || {
        yield_to_writes();
        work()
    })
}

/// Contained work only reads what it locks, so its panic leaves nothing half changed.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
