//! A lock that is granted in the order in which it is asked for, and may change threads.

use crate::mutex::lock;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::Thread;
use std::time::{Duration, Instant};

/// Waking a thread can take longer than a small transaction. So each is woken this many turns early.
const TURNS_AHEAD: usize = 3;
/// It then stays awake for up to this long.
const STAY_AWAKE: Duration = Duration::from_micros(600);
/// How often a waiter asks whether it should give up.
const PATIENCE_STEP: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct TurnQueue(Mutex<Waiters>);

#[derive(Default)]
struct Waiters {
    is_held: bool,
    waiters: VecDeque<Arc<TurnWaiter>>,
}

struct TurnWaiter {
    thread: Thread,
    is_near: AtomicBool,
    is_granted: AtomicBool,
}

/// Dropping it hands the lock to whoever has waited longest.
pub struct GrantedTurn(Arc<TurnQueue>);

impl TurnQueue {
    /// Keeps a place in line until `gives_up`, which is told how long the wait has been.
    pub fn acquire(self: &Arc<Self>, gives_up: impl Fn(Duration) -> bool) -> Option<GrantedTurn> {
        let mut queue = lock(&self.0);
        if !std::mem::replace(&mut queue.is_held, true) {
            return Some(GrantedTurn(self.clone()));
        }
        let (thread, is_near) =
            (std::thread::current(), (queue.waiters.len() < TURNS_AHEAD).into());
        let waiter = Arc::new(TurnWaiter { thread, is_near, is_granted: false.into() });
        queue.waiters.push_back(waiter.clone());
        drop(queue);

        waiter.wait(gives_up);
        if !waiter.is_granted() {
            lock(&self.0).waiters.retain(|other| !Arc::ptr_eq(other, &waiter));
        }
        waiter.is_granted().then(|| GrantedTurn(self.clone()))
    }
}

impl TurnWaiter {
    fn is_granted(&self) -> bool {
        self.is_granted.load(Ordering::Acquire)
    }

    fn wait(&self, gives_up: impl Fn(Duration) -> bool) {
        let (start, mut awake_until) = (Instant::now(), Duration::ZERO);
        while !self.is_granted() {
            let waited = start.elapsed();
            if gives_up(waited) {
                return;
            }
            if self.is_near.swap(false, Ordering::Relaxed) {
                awake_until = waited + STAY_AWAKE;
            }
            if waited < awake_until {
                std::thread::yield_now()
            } else {
                std::thread::park_timeout(PATIENCE_STEP)
            }
        }
    }
}

impl Drop for GrantedTurn {
    fn drop(&mut self) {
        let mut queue = lock(&self.0.0);
        let Some(next) = queue.waiters.pop_front() else {
            queue.is_held = false;
            return;
        };
        next.is_granted.store(true, Ordering::Release);
        let after = queue.waiters.get(TURNS_AHEAD - 1).cloned();
        drop(queue);
        next.thread.unpark();
        if let Some(after) = after {
            after.is_near.store(true, Ordering::Relaxed);
            after.thread.unpark();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_get_the_lock_in_the_order_in_which_they_asked() {
        let (queue, order) = (&Arc::<TurnQueue>::default(), &Mutex::new(Vec::new()));
        std::thread::scope(|scope| {
            let _first = queue.acquire(|_| true).unwrap();
            for place in 0..8 {
                scope.spawn(move || queue.acquire(|_| false).map(|_turn| lock(order).push(place)));
                while lock(&queue.0).waiters.len() <= place {
                    std::thread::yield_now();
                }
                assert!(queue.acquire(|_| true).is_none(), "one that gives up leaves the line");
            }
        });
        assert_eq!(*lock(order), [0, 1, 2, 3, 4, 5, 6, 7]);
    }
}
