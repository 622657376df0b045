//! Keeps a child of `fork` away from its parent's volume.

use crate::Error;

/// Every call makes this check before it takes a lock, sends anything or touches a file. A child has
/// none of the volume's threads, may have any lock in a held state, and would repeat its parent's
/// requests. A library with locks of its own round a volume should make it too.
///
/// # Errors
/// [`Error::BadRequest`] in a child of a process that had entered its enclave or opened a volume.
pub fn check_process() -> Result<(), Error> {
    let forked = || Error::BadRequest("a child of fork() cannot use its parent's volume".into());
    tallyguard_enclave::is_launched_process().then_some(()).ok_or_else(forked)
}
