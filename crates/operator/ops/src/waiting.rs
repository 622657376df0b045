//! Asking many nodes at once, and asking again.

use crate::Unavailable;
use anyhow::Result;
use std::thread;
use std::time::{Duration, Instant};

/// Pauses double from the first to the last, since most waits are for one entry of a log.
const PAUSES: [Duration; 2] = [Duration::from_millis(3), Duration::from_millis(25)];

/// Repeats `attempt` for as long as it is [`Unavailable`] and time remains.
pub fn retry<T>(timeout: Duration, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let (started, [mut pause, longest]) = (Instant::now(), PAUSES);
    loop {
        match attempt() {
            Err(error) if error.is::<Unavailable>() && started.elapsed() < timeout => {
                thread::sleep(pause);
                pause = longest.min(2 * pause);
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

pub(crate) fn on_all_cores<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let shares = items.chunks(items.len().div_ceil(cores).max(1));
    in_parallel(shares, |share| share.iter().map(&work).collect::<Vec<_>>())
        .into_iter()
        .flatten()
        .collect()
}
