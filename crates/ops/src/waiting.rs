//! Asking many nodes at once, and asking again.

use crate::Unavailable;
use anyhow::Result;
use std::thread;
use std::time::{Duration, Instant};

const PAUSE: Duration = Duration::from_millis(25);

/// Repeats `attempt` for as long as it is [`Unavailable`] and time remains.
pub fn retry<T>(timeout: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        match attempt() {
            Err(error) if error.is::<Unavailable>() && started.elapsed() < timeout => {
                thread::sleep(PAUSE);
            }
            outcome => return outcome,
        }
    }
}

/// Maps each item on a thread of its own, so that one frozen node delays no other.
pub fn in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the work does not panic")).collect()
    })
}
