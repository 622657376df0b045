//! Reading keys' blocks into the cache, so that a closure need not wait for them.

use crate::driver::Driver;
use crate::late_read::ReadProgress;
use crate::segment::SegmentReader;
use crate::wiped::Wiped;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

/// Many keys are shared among this many threads.
const MOST_TASKS: usize = 8;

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
        let in_memory = SegmentReader::in_memory(driver.reader_of(store.runs()).cache);
        let misses = keys.filter(|key| store.find(in_memory, key.as_ref()).is_err());
        let misses = Vec::from_iter(misses.map(|key| Wiped(key.as_ref().to_vec())));
        let task = |keys: &[Wiped]| {
            let (runs, keys) = (store.runs().clone(), keys.to_vec());
            ReadProgress::start(driver, move |driver| {
                let _ = keys
                    .iter()
                    .try_for_each(|key| runs.find(driver.reader_of(&runs), key).map(drop));
            })
        };
        Self(misses.chunks(misses.len().div_ceil(MOST_TASKS).max(1)).map(task).collect())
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
