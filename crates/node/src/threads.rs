//! Starting threads. A panic in any of them ends the process.

use std::io;
use std::sync::{Mutex, MutexGuard};

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    let thread = std::thread::Builder::new().name(name.into()).spawn(work);
    thread.expect("the system lets the node start a thread");
}

/// Starts a thread whose failure ends the process: a node must not limp on without a part.
pub fn spawn_vital(name: &'static str, work: impl FnOnce() -> io::Result<()> + Send + 'static) {
    spawn(name, move || {
        if let Err(error) = work() {
            tracing::error!(part = name, %error, "the node stops, because a part of it failed");
            tallyguard_serve::logging::flush();
            std::process::exit(1);
        }
    });
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
