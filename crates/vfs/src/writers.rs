//! The write lock of one database, which its connections get in the order in which they ask.

use crate::mutex::lock;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::{Duration, Instant};

/// Waking a thread takes about as long as a small transaction. So the next writer is woken one turn
/// early, and stays awake for up to this long.
const STAY_AWAKE: Duration = Duration::from_micros(300);
/// SQLite's busy handler starts with very short sleeps, which are added up to one of this length.
const LEAST_SLEEP: Duration = Duration::from_millis(20);

thread_local! {
    /// This thread's place in a queue, and the time until which [`sleep`] has been asked to wait.
    static WAITING: RefCell<Option<(Arc<QueuedWriter>, Instant)>> = const { RefCell::new(None) };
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
    is_next: AtomicBool,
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
        let (thread, is_next) = (std::thread::current(), queue.waiters.is_empty().into());
        let waiter = Arc::new(QueuedWriter { thread, is_next, is_granted: false.into() });
        queue.waiters.push_back(waiter.clone());
        drop(queue);

        let outer = WAITING.replace(Some((waiter.clone(), Instant::now())));
        while !waiter.is_granted() && busy_handler() {}
        WAITING.replace(outer).inspect(|(_, until)| waiter.wait_until(*until));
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

    fn wait_until(&self, until: Instant) {
        let mut awake_until = Instant::now();
        while let Some(now) = Some(Instant::now()).filter(|now| *now < until && !self.is_granted())
        {
            if self.is_next.swap(false, Ordering::Relaxed) {
                awake_until = now + STAY_AWAKE;
            }
            if now < awake_until {
                std::thread::yield_now()
            } else {
                std::thread::park_timeout(until - now)
            }
        }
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
        let after = queue.waiters.front().cloned();
        drop(queue);
        next.thread.unpark();
        if let Some(after) = after {
            after.is_next.store(true, Ordering::Relaxed);
            after.thread.unpark();
        }
    }
}

/// Sleeps for `duration`, or until this thread gets the write lock that it is waiting for.
pub fn sleep(duration: Duration) {
    WAITING.with_borrow_mut(|waiting| {
        let Some((waiter, until)) = waiting else { return std::thread::sleep(duration) };
        *until += duration;
        if *until >= Instant::now() + LEAST_SLEEP {
            waiter.wait_until(*until);
        }
    });
}
