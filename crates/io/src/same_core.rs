//! Waking from a short sleep on the core where it began.
//!
//! Linux likes to wake a thread on its waker's core, and on a busy machine does not look far for an
//! idle one. But a coordinator goes on working after it has sent a packet, so the two then take turns,
//! while the core that has the sleeper's data stands idle. See `journal/half-the-wait.md`.

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// Keeps this thread to its present core during `sleep`, which must start no thread. Only speed
/// depends on that, so a refusal is no error.
pub fn on_this_core<T>(sleep: impl FnOnce() -> T) -> T {
    let Ok(allowed) = sched_getaffinity(None) else { return sleep() };
    let mut present = CpuSet::new();
    present.set(sched_getcpu());
    sched_setaffinity(None, &present).ok();
    let result = sleep();
    // An operator may have moved the thread meanwhile.
    if sched_getaffinity(None) == Ok(present) {
        sched_setaffinity(None, &allowed).ok();
    }
    result
}
