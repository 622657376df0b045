//! Our calls into SQLite. With `ffi`, which holds SQLite's calls to us, it is the only unsafe code.

mod handles;
mod library;

pub use handles::{BusyHandler, Connection, SqlStatement};
pub use library::{Library, RawConnection, RawStatement, Text, sqlite};

use std::ffi::{CStr, c_char};

/// # Safety
/// `text` is null, or a C string that outlives the result.
pub unsafe fn bytes_of<'a>(text: *const c_char) -> Option<&'a [u8]> {
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes())
}
