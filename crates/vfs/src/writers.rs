//! The write lock of one database, which its connections get in the order in which they ask.

use crate::namespace::lock;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::{Duration, Instant};

thread_local! {
    /// This thread's place in a queue, for [`sleep`].
    static WAITING: RefCell<Option<Arc<QueuedWriter>>> = const { RefCell::new(None) };
}

#[derive(Default)]
pub struct WriterQueue(Mutex<QueuedWriters>);

#[derive(Default)]
struct QueuedWriters {
    is_held: bool,
    waiters: VecDeque<Arc<QueuedWriter>>,
}

struct QueuedWriter {
    thread: Thread,
    is_granted: AtomicBool,
}

/// Dropping it hands the lock to the connection that has waited longest.
pub struct WriteLock(Arc<WriterQueue>);

impl WriterQueue {
    /// Keeps a place in the queue for as long as `busy_handler` returns true.
    ///
    /// SQLite's own handler waits in [`sleep`], so the connection's busy timeout holds as usual.
    pub fn acquire(self: &Arc<Self>, mut busy_handler: impl FnMut() -> bool) -> Option<WriteLock> {
        let mut queue = lock(&self.0);
        if !std::mem::replace(&mut queue.is_held, true) {
            return Some(WriteLock(self.clone()));
        }
        let waiter =
            Arc::new(QueuedWriter { thread: std::thread::current(), is_granted: false.into() });
        queue.waiters.push_back(waiter.clone());
        drop(queue);

        let outer = WAITING.replace(Some(waiter.clone()));
        while !waiter.is_granted() && busy_handler() {}
        WAITING.set(outer);
        if !waiter.is_granted() {
            lock(&self.0).waiters.retain(|other| !Arc::ptr_eq(other, &waiter));
        }
        waiter.is_granted().then(|| WriteLock(self.clone()))
    }
}

impl QueuedWriter {
    fn is_granted(&self) -> bool {
        self.is_granted.load(Ordering::Acquire)
    }
}

impl Drop for WriteLock {
    fn drop(&mut self) {
        let mut queue = lock(&self.0.0);
        let Some(next) = queue.waiters.pop_front() else {
            queue.is_held = false;
            return;
        };
        next.is_granted.store(true, Ordering::Release);
        drop(queue);
        next.thread.unpark();
    }
}

/// Sleeps for `duration`, or until this thread gets the write lock that it is waiting for.
pub fn sleep(duration: Duration) {
    let Some(waiter) = WAITING.with_borrow(Clone::clone) else {
        return std::thread::sleep(duration);
    };
    let start = Instant::now();
    while let Some(left) = duration.checked_sub(start.elapsed()).filter(|_| !waiter.is_granted()) {
        std::thread::park_timeout(left);
    }
}
