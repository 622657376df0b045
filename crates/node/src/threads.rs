//! Starting threads. A panic in any of them ends the process, unless it is contained.

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};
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

/// Contained work only reads what it locks, so its panic leaves nothing half changed.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
