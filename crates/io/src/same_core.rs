//! Waking from a short sleep on the core where it began.
//!
//! Linux likes to wake a thread on its waker's core, and on a busy machine does not look far for an
//! idle one. But a coordinator goes on working after it has sent a packet, so the two then take turns,
//! while the core that has the sleeper's data stands idle. See `journal/half-the-wait.md`.

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use std::time::{Duration, Instant};

/// A sleep that ends this late shows that long work has taken the core.
const LATE: Duration = Duration::from_millis(1);
/// The thread is then free for this long to find another.
const FREE_FOR: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct SameCore {
    free_until: Option<Instant>,
}

impl SameCore {
    /// Calls `sleep`, which starts no thread, and ends by `due` if it gets its core back.
    pub fn during<T>(&mut self, due: Instant, sleep: impl FnOnce() -> T) -> T {
        let result = if Some(due) < self.free_until { sleep() } else { on_this_core(sleep) };
        let now = Instant::now();
        if now > due + LATE {
            self.free_until = Some(now + FREE_FOR);
        }
        result
    }
}

/// Only speed depends on it, so a refusal is no error.
fn on_this_core<T>(sleep: impl FnOnce() -> T) -> T {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_woke_late_may_leave_its_core() {
        let cores = || sched_getaffinity(None).unwrap().count();
        let (mut same_core, missed, all) =
            (SameCore::default(), Instant::now() - 2 * LATE, cores());
        assert_eq!([(); 2].map(|()| same_core.during(missed, cores)), [1, all]);
        assert_eq!(same_core.during(Instant::now() + FREE_FOR, cores), 1);
    }
}
