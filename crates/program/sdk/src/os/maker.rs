//! What a bare writer tells its successors about its file, through locks that end with its descriptor.
//!
//! One says that the file is still open, and so is no copy. The other says how much of it is *fixed*,
//! which means that it will never be taken back. Where locks do not reach, a successor sees a closed file.

use super::notice::byte_lock;
use super::padding::end_of_data;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use std::fs::{File, TryLockError};
use std::io;

/// A lock runs from here for one byte more than is fixed. No file is long enough to have these bytes.
const FIXED_START: i64 = 1 << 62;

/// Call it once `file` is made.
pub(crate) fn hold_as_maker(file: &File) {
    let _ = file.try_lock();
    post_fixed_length(file, 0);
}

pub(crate) fn is_held_by_its_maker(file: &File) -> bool {
    let probed = file.try_lock_shared().map(|()| file.unlock());
    matches!(probed, Err(TryLockError::WouldBlock))
}

/// `length` must never go down.
pub(crate) fn post_fixed_length(file: &File, length: u64) {
    let lock = byte_lock(libc::F_RDLCK, FIXED_START..FIXED_START + length as i64 + 1);
    let _ = fcntl(file, FcntlArg::F_OFD_SETLK(&lock));
}

/// How much of an earlier launch's file will not change. It covers all that any head needs, but for the
/// zeros at the end, which a program of release 0.6 may still write over.
pub(crate) fn fixed_length(file: &File) -> io::Result<u64> {
    posted_length(file).map_or_else(|| end_of_data(file), Ok)
}

pub(crate) fn posted_length(file: &File) -> Option<u64> {
    let mut found = byte_lock(libc::F_WRLCK, FIXED_START..FIXED_START + 1);
    let is_posted = fcntl(file, FcntlArg::F_OFD_GETLK(&mut found)).is_ok()
        && (i32::from(found.l_type), found.l_start) == (libc::F_RDLCK, FIXED_START)
        && found.l_len > 0;
    is_posted.then(|| found.l_len as u64 - 1)
}
