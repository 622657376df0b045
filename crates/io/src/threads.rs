//! Starting named threads, alone or as a pool.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc::SendError;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Weak};
use std::thread::JoinHandle;

/// It fails at a limit on threads or memory, which all of a cell's machines may reach together.
/// So once a node holds state, the caller must do without the thread, or try again later.
pub fn spawn<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<JoinHandle<T>> {
    let thread = std::thread::Builder::new().name(name.into()).spawn(work);
    thread.map_err(|why| io::Error::new(why.kind(), format!("cannot start thread {name:?}: {why}")))
}

/// Starts `count` threads that share one queue of jobs, which ends when its last sender is dropped.
pub fn spawn_pool<J: Send + 'static>(
    name: &str,
    count: usize,
    serve: impl FnOnce(&mut dyn Iterator<Item = J>) + Clone + Send + 'static,
) -> io::Result<PoolSender<J>> {
    let queue = Arc::new(PoolQueue { jobs: Mutex::default(), changed: Condvar::new() });
    let sender = PoolSender(Arc::new(SendingEnd(Arc::downgrade(&queue))));
    for _ in 0..count {
        let (queue, serve) = (queue.clone(), serve.clone());
        spawn(name, move || serve(&mut std::iter::from_fn(|| queue.take())))?;
    }
    Ok(sender)
}

/// A job wakes one thread. With a channel behind a lock, it would also wake the next to hold that.
pub struct PoolSender<J>(Arc<SendingEnd<J>>);

struct SendingEnd<J>(Weak<PoolQueue<J>>);

struct PoolQueue<J> {
    /// And whether the last has come.
    jobs: Mutex<(VecDeque<J>, bool)>,
    changed: Condvar,
}

impl<J> PoolSender<J> {
    /// Fails if every thread has ended.
    pub fn send(&self, job: J) -> Result<(), SendError<J>> {
        let Some(queue) = self.0.0.upgrade() else { return Err(SendError(job)) };
        queue.lock().0.push_back(job);
        queue.changed.notify_one();
        Ok(())
    }
}

impl<J> Clone for PoolSender<J> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<J> Drop for SendingEnd<J> {
    fn drop(&mut self) {
        if let Some(queue) = self.0.upgrade() {
            queue.lock().1 = true;
            queue.changed.notify_all();
        }
    }
}

impl<J> PoolQueue<J> {
    fn lock(&self) -> MutexGuard<'_, (VecDeque<J>, bool)> {
        self.jobs.lock().expect("no holder of the lock panics")
    }

    fn take(&self) -> Option<J> {
        let held = self.changed.wait_while(self.lock(), |(jobs, ended)| jobs.is_empty() && !*ended);
        held.expect("no holder of the lock panics").0.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Barrier, mpsc};

    #[test]
    fn a_pool_does_jobs_side_by_side_and_ends_only_after_the_last() {
        let ((done, results), all_three) = (mpsc::channel(), Arc::new(Barrier::new(3)));
        let pool = spawn_pool("test", 3, move |jobs: &mut dyn Iterator<Item = u32>| {
            for job in jobs {
                all_three.wait();
                done.send(job).unwrap();
            }
        });
        let pool = pool.unwrap().clone();
        (1..=300).for_each(|job| pool.send(job).unwrap());
        drop(pool);
        assert_eq!(results.iter().sum::<u32>(), 300 * 301 / 2);
    }
}
