//! Which process a launch belongs to.

use std::sync::atomic::{AtomicU32, Ordering};

/// True in the process that first calls it, and false in every child that this then forks.
///
/// A child has its parent's keys and serials, so the mesh could not tell the two apart.
pub fn is_launched_process() -> bool {
    static FIRST: AtomicU32 = AtomicU32::new(0);
    let this = std::process::id();
    let first = FIRST.compare_exchange(0, this, Ordering::Relaxed, Ordering::Relaxed);
    first.err().is_none_or(|first| first == this)
}
