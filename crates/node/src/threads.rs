//! Starting threads, and passing work between them.

use mio::Waker;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) {
    let thread = std::thread::Builder::new().name(name.into()).spawn(work);
    thread.expect("the system lets the node start a thread");
}

/// Starts a thread whose failure ends the process: a node must not limp on without one of its parts.
pub fn spawn_vital(name: &'static str, work: impl FnOnce() -> io::Result<()> + Send + 'static) {
    spawn(name, move || {
        if let Err(error) = work() {
            tracing::error!(part = name, %error, "the node stops, because a part of it failed");
            std::process::exit(1);
        }
    });
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// Letters for a thread that sleeps in a poll. Senders bound what they post by their own budgets.
///
/// Batches change hands by swapping vectors, so the steady state allocates nothing.
pub struct Mailbox<T> {
    letters: Mutex<Vec<T>>,
    waker: Arc<Waker>,
}

impl<T> Mailbox<T> {
    pub fn new(waker: Arc<Waker>) -> Arc<Self> {
        Arc::new(Self { letters: Mutex::default(), waker })
    }

    pub fn post(&self, letter: T) {
        self.post_all(&mut vec![letter]);
    }

    /// Leaves `batch` empty.
    pub fn post_all(&self, batch: &mut Vec<T>) {
        if batch.is_empty() {
            return;
        }
        let mut letters = lock(&self.letters);
        if letters.is_empty() {
            std::mem::swap(&mut *letters, batch);
            drop(letters);
            wake(&self.waker);
        } else {
            letters.append(batch);
        }
    }

    /// Exchanges the waiting letters for `spare`, which is empty.
    pub fn collect(&self, spare: &mut Vec<T>) {
        std::mem::swap(&mut *lock(&self.letters), spare);
    }
}

pub fn wake(waker: &Waker) {
    waker.wake().expect("an open eventfd takes a write");
}
