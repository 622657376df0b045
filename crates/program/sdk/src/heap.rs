//! Gives freed memory back to the operating system.

/// The C library keeps the holes that deleted values leave, and larger values do not fit them.
#[cfg(target_env = "gnu")]
pub(crate) fn release_free_pages() {
    // SAFETY: it takes no pointer, and locks the heaps that it walks.
    unsafe { nix::libc::malloc_trim(0) };
}

#[cfg(not(target_env = "gnu"))]
pub(crate) fn release_free_pages() {}
