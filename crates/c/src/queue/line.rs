//! Lets busy threads out of a wait one at a time, for a runtime that has one lock, such as Python.
//!
//! An ack wakes many threads. Left alone they all go to sleep on the runtime's lock, which then lies
//! unused for the time of a wake-up after each of them. Here the first few stay awake, so the next one
//! takes that lock as soon as the one before has given it up to wait again. The line decides only
//! when a thread goes on, and holds none up for long.

use crate::handles::lock;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// Enough that one is always awake, if a wake-up takes as long as this many transactions.
const AWAKE: u64 = 3;
/// A thread that has not come back by then is doing something else.
const PATIENCE: Duration = Duration::from_micros(150);
/// Only a thread that came back within this the last time stands in the line.
const BUSY: Duration = Duration::from_micros(300);

static NEXT_PLACE: AtomicU64 = AtomicU64::new(0);
/// Every place up to this one may go on.
static LET_OUT: AtomicU64 = AtomicU64::new(0);
static ASLEEP: Mutex<BTreeMap<u64, Thread>> = Mutex::new(BTreeMap::new());

thread_local! {
    /// When this thread's last wait ended, and its place in the line if it had one.
    static LAST_WAIT: Cell<Option<(Instant, Option<u64>)>> = const { Cell::new(None) };
}

pub(super) fn wait_in_line<T>(wait: impl FnOnce() -> T) -> T {
    let last = LAST_WAIT.get();
    let is_busy = last.is_some_and(|(ended, _)| ended.elapsed() < BUSY);
    last.and_then(|(_, place)| place).into_iter().for_each(let_out_after);
    let result = wait();
    let place = is_busy.then(stand_in_line);
    LAST_WAIT.set(Some((Instant::now(), place)));
    result
}

fn let_out_after(place: u64) {
    if LET_OUT.compare_exchange(place, place + 1, SeqCst, SeqCst).is_ok() {
        let sleeper = lock(&ASLEEP).remove(&(place + 1 + AWAKE));
        sleeper.iter().for_each(Thread::unpark);
    }
}

fn stand_in_line() -> u64 {
    let place = NEXT_PLACE.fetch_add(1, SeqCst);
    let is_far = || place > LET_OUT.load(SeqCst) + AWAKE;
    if is_far() {
        lock(&ASLEEP).insert(place, thread::current());
        while is_far() {
            thread::park();
        }
        lock(&ASLEEP).remove(&place);
    }
    while let ahead = LET_OUT.load(SeqCst)
        && ahead < place
    {
        let since = Instant::now();
        while LET_OUT.load(SeqCst) == ahead && since.elapsed() < PATIENCE {
            thread::yield_now();
        }
        let_out_after(ahead);
    }
    place
}
