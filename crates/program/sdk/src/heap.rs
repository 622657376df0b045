//! Gives freed memory back to the operating system.

use crate::wiped::Wiped;
use rustix::mm::{Advice, madvise};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// For less, faulting the pages in again would cost more than they are worth.
const LEAST_RELEASED_BYTES: usize = 128 << 10;
/// A multiple of every page size.
const PAGE_BYTES: usize = 64 << 10;
/// The heaps' free pages go back each time that so much temporary data has passed through them.
const CHURN_BYTES: usize = 32 << 20;

/// A block that the cache has let go. If it is large and has no reader, its pages go back as it is dropped.
///
/// The C library keeps a heap for each thread, and large holes in each, so many readers would double the cache.
pub(crate) struct EvictedBlock(pub Arc<Wiped>);

impl Drop for EvictedBlock {
    fn drop(&mut self) {
        if self.0.len() >= LEAST_RELEASED_BYTES
            && let Some(bytes) = Arc::get_mut(&mut self.0)
        {
            bytes.fill(0);
            zeroize::optimization_barrier(bytes.as_slice());
            let before = bytes.as_ptr().addr().next_multiple_of(PAGE_BYTES) - bytes.as_ptr().addr();
            let pages = bytes[before..].as_chunks_mut::<PAGE_BYTES>().0.as_flattened_mut();
            // SAFETY: these whole pages are borrowed from the block, and hold the zeros that they will read as.
            _ = unsafe { madvise(pages.as_mut_ptr().cast(), pages.len(), Advice::LinuxDontNeed) };
            bytes.clear();
        }
    }
}

/// For the SQLite adapter's temporary data. Each connection's thread has a heap of its own, which would stay as
/// large as it has ever been.
#[doc(hidden)]
pub fn note_heap_churn(bytes: usize) {
    static PASSED: AtomicUsize = AtomicUsize::new(0);
    if PASSED.fetch_add(bytes, Relaxed) % CHURN_BYTES + bytes >= CHURN_BYTES {
        release_free_pages();
    }
}

/// The C library keeps the holes that deleted values leave, and larger values do not fit them.
#[cfg(target_env = "gnu")]
pub(crate) fn release_free_pages() {
    // SAFETY: it takes no pointer, and locks the heaps that it walks.
    unsafe { nix::libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
pub(crate) fn release_free_pages() {}
