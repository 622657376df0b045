//! Reading keys' blocks into the cache, so that a closure need not wait for them.

use crate::driver::{Driver, MissedLookup};
use crate::late_read::ReadProgress;
use crate::segment::SegmentReader;
use crate::wiped::Wiped;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;

/// For this many keys, the caller reads the blocks that are at hand. That takes less time than to wake a thread for
/// each, and under a millisecond in all.
const MOST_AT_ONCE: usize = 64;

/// Resolves when the blocks of some keys are in the cache, or have failed to get there. The call that needs
/// one meets the same failure, and reports it. Dropping this cancels nothing.
#[derive(Default)]
pub struct Prefetch(Vec<Arc<ReadProgress<()>>>);

impl Prefetch {
    pub(crate) fn start(driver: &Arc<Driver>, keys: impl Iterator<Item: AsRef<[u8]>>) -> Self {
        let layered = driver.lock().ok().and_then(|mut state| {
            state.instance.store().ok().filter(|store| store.runs().is_layered()).cloned()
        });
        let Some(store) = layered else { return Self::default() };
        let prompt = driver.reader_of(store.runs()).without_waiting();
        let start = |key: &[u8]| {
            let (progress, runs, key) =
                (ReadProgress::new(), store.runs().clone(), Wiped(key.into()));
            let shared = progress.clone();
            let finish = Box::new(|_: &_, _| shared.ending(()));
            driver.look_up_later(MissedLookup { runs, key, since: Instant::now(), finish });
            progress
        };
        let misses = (0..).zip(keys).filter(|(at, key)| {
            let reader =
                if *at < MOST_AT_ONCE { prompt } else { SegmentReader::in_memory(prompt.cache) };
            store.find(reader, key.as_ref()).is_err()
        });
        Self(misses.map(|(_, key)| start(key.as_ref())).collect())
    }

    /// Blocks this thread until it resolves.
    pub fn wait(self) {
        pollster::block_on(self);
    }
}

impl Future for Prefetch {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        // A child of `fork` has no pool.
        while let Some(task) = self.0.last().filter(|_| crate::check_process().is_ok()) {
            ready!(task.poll(context.waker()));
            self.0.pop();
        }
        Poll::Ready(())
    }
}
