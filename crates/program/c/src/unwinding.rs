//! A runtime's exit may end a thread that is in one of the program's callbacks.
//!
//! Python does so with `pthread_exit`, which unwinds, and would abort the process at the library's
//! guard against panics. Such a thread stops at the edge of the library, and the exit goes on.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;
use tallyguard_sdk::Error;

static IS_EXITING: AtomicBool = AtomicBool::new(false);
static RUNNING_BODIES: AtomicUsize = AtomicUsize::new(0);
/// A body that the exit has given up on keeps the turn to write for ever.
static HAS_STUCK_BODY: AtomicBool = AtomicBool::new(false);

thread_local!(static IS_IN_BODY: Cell<bool> = const { Cell::new(false) });

/// For a runtime that ends threads with pthread_exit as the process exits, such as Python. From now
/// on a thread that unwinds out of a body or a SQL function sleeps for ever. Until then, that aborts.
/// If a body is running now, every later call with a handle fails, since it could wait for that body.
#[unsafe(no_mangle)]
pub extern "C" fn tg_note_exit() {
    IS_EXITING.store(true, Ordering::SeqCst);
    HAS_STUCK_BODY.store(RUNNING_BODIES.load(Ordering::SeqCst) > 0, Ordering::SeqCst);
}

/// Fails if the exit has given up on a body, for which a call could wait for ever.
pub fn check_no_stuck_body() -> Result<(), Error> {
    if HAS_STUCK_BODY.load(Ordering::SeqCst) { Err(Error::Closed) } else { Ok(()) }
}

/// Like [`call_program`], for a transaction's body.
pub(crate) fn call_body<T>(body: impl FnOnce() -> T) -> T {
    RUNNING_BODIES.fetch_add(1, Ordering::SeqCst);
    IS_IN_BODY.set(true);
    let result = call_program(body);
    IS_IN_BODY.set(false);
    RUNNING_BODIES.fetch_sub(1, Ordering::SeqCst);
    result
}

pub(crate) fn is_in_body() -> bool {
    IS_IN_BODY.get()
}

/// Nothing unwinds out of this. `callback` must call a function that is declared to unwind.
pub fn call_program<T>(callback: impl FnOnce() -> T) -> T {
    let barrier = UnwindBarrier;
    let result = callback();
    std::mem::forget(barrier);
    result
}

struct UnwindBarrier;

impl Drop for UnwindBarrier {
    fn drop(&mut self) {
        while IS_EXITING.load(Ordering::SeqCst) {
            std::thread::sleep(Duration::from_secs(3600));
        }
        std::process::abort();
    }
}
