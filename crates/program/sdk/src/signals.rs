//! Keeps the program's signals away from the volume's threads.

use nix::sys::signal::{SigSet, SigmaskHow, Signal};
use std::io;

/// These come from the thread's own fault, and blocking one would hide it from any handler.
const FAULTS: [Signal; 6] = [
    Signal::SIGSEGV,
    Signal::SIGBUS,
    Signal::SIGFPE,
    Signal::SIGILL,
    Signal::SIGTRAP,
    Signal::SIGSYS,
];

/// Threads that `spawn` starts inherit a mask that blocks every other signal. The kernel gives a
/// signal to any thread that does not block it, and the program may be waiting for it in `sigwait`.
#[doc(hidden)]
pub fn with_signals_blocked<T>(spawn: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let mut blocked = SigSet::all();
    FAULTS.into_iter().for_each(|fault| blocked.remove(fault));
    let before = blocked.thread_swap_mask(SigmaskHow::SIG_BLOCK)?;
    let spawned = spawn();
    before.thread_set_mask()?;
    spawned
}
