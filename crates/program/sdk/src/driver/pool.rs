//! The threads on which calls that must not block read the disk. Each is started when it is first needed.

use crate::signals::with_signals_blocked;
use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError, Weak};

/// Enough to keep a disk's queue, or the links to stores, busy.
const MOST_THREADS: usize = 16;

type PoolTask = Box<dyn FnOnce() + Send>;

/// Its threads end when it is dropped.
#[derive(Default)]
pub(super) struct ReadPool(Arc<PoolShared>);

#[derive(Default)]
struct PoolShared {
    queue: Mutex<PoolQueue>,
    changed: Condvar,
}

#[derive(Default)]
struct PoolQueue {
    /// Each with what shows that it is still wanted, unless it always is.
    tasks: VecDeque<(PoolTask, Option<Weak<()>>)>,
    threads: usize,
    idle: usize,
    is_closed: bool,
}

impl PoolQueue {
    fn drop_unwanted(&mut self) {
        let is_unwanted = |it: &Weak<()>| it.strong_count() == 0;
        while self.tasks.pop_front_if(|it| it.1.as_ref().is_some_and(is_unwanted)).is_some() {}
    }
}

impl ReadPool {
    /// If no thread can be started, the task runs on this one.
    pub fn run(&self, task: PoolTask) {
        self.push(task, None);
    }

    /// The task is not begun once the result has been dropped. So none pile up while every thread hangs.
    pub fn run_if_wanted(&self, task: PoolTask) -> Arc<()> {
        let wanted = Arc::new(());
        self.push(task, Some(Arc::downgrade(&wanted)));
        wanted
    }

    fn push(&self, task: PoolTask, wanted: Option<Weak<()>>) {
        let mut queue = self.0.lock();
        queue.drop_unwanted();
        if queue.tasks.len() >= queue.idle && queue.threads < MOST_THREADS {
            let shared = self.0.clone();
            let thread = std::thread::Builder::new().name("volume-read".into());
            let started = with_signals_blocked(|| thread.spawn(move || shared.serve()));
            queue.threads += usize::from(started.is_ok());
        }
        if queue.threads == 0 {
            drop(queue);
            return task();
        }
        queue.tasks.push_back((task, wanted));
        let wakes = queue.idle > 0;
        drop(queue);
        if wakes {
            self.0.changed.notify_one();
        }
    }
}

impl Drop for ReadPool {
    fn drop(&mut self) {
        // A child of `fork` has none of the threads, one of which may have had the lock.
        if crate::check_process().is_ok() {
            self.0.lock().is_closed = true;
            self.0.changed.notify_all();
        }
    }
}

impl PoolShared {
    fn lock(&self) -> MutexGuard<'_, PoolQueue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn serve(&self) {
        while let Some(task) = self.next_task() {
            task();
        }
    }

    fn next_task(&self) -> Option<PoolTask> {
        let mut queue = self.lock();
        queue.idle += 1;
        let waits = |queue: &mut PoolQueue| {
            queue.drop_unwanted();
            queue.tasks.is_empty() && !queue.is_closed
        };
        queue = self.changed.wait_while(queue, waits).unwrap_or_else(PoisonError::into_inner);
        queue.idle -= 1;
        queue.tasks.pop_front().map(|it| it.0)
    }
}
