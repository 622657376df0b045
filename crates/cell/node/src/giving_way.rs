//! Long work that leaves busy cores to the writes.
//!
//! A low priority is not enough, since Linux may weigh it only against threads of the same session.
//! But if a thread is kept from a core, so are those that serve writes, and then it can rest.

use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};

/// Even an idle core takes up to this long to wake a thread.
const WAKING: Duration = Duration::from_micros(150);
/// A wait for a core is followed by a rest of so many times its length.
const REST_FACTOR: u32 = 3;

/// Times one piece of the calling thread's work.
struct Stopwatch {
    began: Instant,
    ran_before: Duration,
}

impl Stopwatch {
    fn start() -> Self {
        Self { began: Instant::now(), ran_before: time_on_a_core() }
    }

    fn ran(&self) -> Duration {
        time_on_a_core() - self.ran_before
    }

    /// The time that the thread has spent off its core.
    fn held_up(&self) -> Duration {
        self.began.elapsed().saturating_sub(self.ran())
    }
}

fn time_on_a_core() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is never negative")
}

/// No wait counts for more than `most`, so an overloaded machine still gets the work done.
fn rest_after(held_up: Duration, most: Duration) -> Duration {
    REST_FACTOR * held_up.saturating_sub(WAKING).min(most)
}

/// Does a few milliseconds of `work` that waits for nothing, and rests if it had to share its core.
pub fn giving_way<T>(work: impl FnOnce() -> T) -> T {
    let stopwatch = Stopwatch::start();
    let result = work();
    std::thread::sleep(rest_after(stopwatch.held_up(), stopwatch.ran() / 2));
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLI: Duration = Duration::from_millis(1);

    #[test]
    fn a_rest_grows_with_the_wait_for_a_core_up_to_a_limit() {
        let rests = [WAKING, WAKING + MILLI, 1000 * MILLI].map(|it| rest_after(it, 2 * MILLI));
        assert_eq!(rests, [Duration::ZERO, 3 * MILLI, 6 * MILLI]);
    }
}
