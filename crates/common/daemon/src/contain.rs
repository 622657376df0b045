//! Keeps a bug in reading a stranger's bytes from ending the process.
//!
//! The same bytes can be sent to every node at once, and a cell whose nodes all end stays closed.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, which must change no shared state. Gives none if it panics.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    CONTAINED.set(outer);
    outcome.ok()
}

/// For a panic hook: whether [`contain`] will catch a panic on this thread.
pub fn is_contained() -> bool {
    CONTAINED.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_caught_and_only_the_work_counts_as_contained() {
        assert_eq!(contain(is_contained), Some(true));
        assert_eq!(contain::<()>(|| panic!("a bug")), None);
        assert!(!is_contained());
    }
}
