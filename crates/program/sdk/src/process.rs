//! Keeps a child of `fork` away from its parent's volume.

use crate::Error;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

/// Every call makes this check before it takes a lock, sends anything or touches a file. A child has
/// none of the volume's threads, may have any lock in a held state, and would repeat its parent's
/// requests. A library with locks of its own round a volume should make it too.
///
/// # Errors
/// [`Error::BadRequest`] in a child of a process that had entered its enclave or opened a volume.
#[inline]
pub fn check_process() -> Result<(), Error> {
    /// A write makes this check ten times, so a pass is remembered. A child never waits for this.
    static HAS_PASSED: OnceLock<Option<&AtomicBool>> = OnceLock::new();
    if matches!(HAS_PASSED.get(), Some(Some(flag)) if flag.load(Ordering::Relaxed)) {
        return Ok(());
    }
    if !tallyguard_enclave::is_launched_process() {
        return Err(Error::BadRequest("a child of fork() cannot use its parent's volume".into()));
    }
    HAS_PASSED.get_or_init(|| true_in_this_process().ok());
    Ok(())
}

/// The kernel clears it in every child, even one that is made without the C library's fork handlers.
fn true_in_this_process() -> rustix::io::Result<&'static AtomicBool> {
    let (length, access) = (size_of::<AtomicBool>(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the page is new and is never unmapped, and zero is a valid `AtomicBool`.
    let flag = unsafe {
        let page = mmap_anonymous(std::ptr::null_mut(), length, access, MapFlags::PRIVATE)?;
        madvise(page, length, Advice::LinuxWipeOnFork)?;
        AtomicBool::from_ptr(page.cast())
    };
    flag.store(true, Ordering::Relaxed);
    Ok(flag)
}
