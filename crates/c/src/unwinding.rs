//! A runtime's exit may end a thread that is in one of the program's callbacks.
//!
//! Python does so with `pthread_exit`, which unwinds, and would abort the process at the library's
//! guard against panics. Such a thread stops at the edge of the library, and the exit goes on.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

static IS_EXITING: AtomicBool = AtomicBool::new(false);

/// For a runtime that ends threads with pthread_exit as the process exits, such as Python. From now
/// on a thread that unwinds out of a body or a tg_finder sleeps for ever. Until then, that aborts.
#[unsafe(no_mangle)]
pub extern "C" fn tg_note_exit() {
    IS_EXITING.store(true, Ordering::SeqCst);
}

/// Nothing unwinds out of this. `callback` must call a function that is declared to unwind.
pub(crate) fn call_program<T>(callback: impl FnOnce() -> T) -> T {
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
