//! Keeps a node's heap from growing by its holes.
//!
//! Once glibc has freed a large block, it takes the next ones from the heap. Log entries then settle
//! in the holes that those leave, and the heap grows for each new one. See `journal/node-memory.md`.

/// Has every large block mapped by itself, and so given back when it is freed.
#[allow(unsafe_code)]
pub fn keep_large_blocks_off_the_heap() {
    // A round's buffers are smaller, so no write pays for a mapping.
    #[cfg(target_env = "gnu")]
    for (setting, bytes) in [(libc::M_MMAP_THRESHOLD, 512 << 10), (libc::M_TRIM_THRESHOLD, 2 << 20)]
    {
        // SAFETY: it takes no pointer, and changes the setting under the allocator's lock.
        assert_eq!(unsafe { libc::mallopt(setting, bytes) }, 1, "glibc has this setting");
    }
}
