//! SQLite's calls to us. They hold no logic of their own.
//!
//! Each callback relies on what SQLite documents of its VFS: pointers are valid for the call,
//! strings end in a zero, and no two threads use one file or connection at once.

mod default_vfs;
mod file;
mod hooks;
mod raw_vfs;
mod side_file;
mod vfs;

pub use vfs::Vfs;

use crate::failure::{SqliteFailure, code};
use std::ffi::{c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};
use tallyguard_sdk::Error;

/// Runs a callback's body, and gives SQLite its result code. No panic unwinds into C.
fn result_of(body: impl FnOnce() -> Result<(), SqliteFailure>) -> c_int {
    let panicked = |_| {
        let bug = std::io::Error::other("a bug made the sealed database's code panic").into();
        Err(SqliteFailure::new(code::IOERR, Error::InDoubt(Box::new(bug))))
    };
    catch_unwind(AssertUnwindSafe(body))
        .unwrap_or_else(panicked)
        .map_or_else(|it| it.0, |()| code::OK)
}

/// Copies `text` and a zero to `buffer`, cut short if need be.
///
/// # Safety
/// `buffer` has room for `size` bytes.
unsafe fn copy_text(text: &[u8], buffer: *mut c_char, size: c_int) {
    let Some(room) = usize::try_from(size).ok().and_then(|size| size.checked_sub(1)) else {
        return;
    };
    let length = text.len().min(room);
    unsafe {
        buffer.copy_from_nonoverlapping(text.as_ptr().cast(), length);
        buffer.add(length).write(0);
    }
}
