//! Work on every core.

use anyhow::Result;
use std::sync::Mutex;
use std::thread;

/// The results keep the order of `jobs`.
pub fn map<J: Sync, R: Send>(jobs: &[J], work: impl Fn(&J) -> Result<R> + Sync) -> Result<Vec<R>> {
    let mut results: Vec<_> = jobs.iter().map(|_| None).collect();
    let waiting = Mutex::new(jobs.iter().zip(&mut results));
    let next = || waiting.lock().expect("no holder of the lock panics").next();
    let threads = thread::available_parallelism()?.get().min(jobs.len());
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((job, result)) = next() {
                    *result = Some(work(job));
                }
            });
        }
    });
    results.into_iter().flatten().collect()
}
