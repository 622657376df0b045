//! Our private SQLite, behind a safe interface. All of the crate's unsafe code is here.
//!
//! A panic in a callback from SQLite aborts the process, unless it is the program's own.

mod api;
mod callbacks;
mod context;
mod copies;
mod database;
mod file;
mod indexes;
mod own_work;
mod set_aside;
mod statement;
mod vfs;

pub use context::Context;
pub use database::Database;
pub use indexes::IndexJob;
pub use set_aside::IndexesAside;
pub use statement::{KeptStatement, RawStatement, Stepped};

use std::ffi::{CStr, CString, c_char};

/// The version of the SQLite inside, such as `3.55.0`.
pub fn sqlite_version() -> &'static str {
    // SAFETY: it is a constant C string.
    unsafe { CStr::from_ptr(api::tgs_libversion()) }.to_str().expect("a version is ASCII")
}

/// Whether `fork` has made this process since the first connection was opened.
pub fn is_in_child() -> bool {
    // SAFETY: the flag is set only while the process has one thread.
    unsafe { api::tgs_is_in_child() != 0 }
}

/// Whether `sql` ends with a whole statement and its semicolon.
pub fn is_complete(sql: &str) -> bool {
    // SAFETY: it only reads the string.
    CString::new(sql).is_ok_and(|sql| unsafe { api::tgs_complete(sql.as_ptr()) } == 1)
}

/// The text that SQLite makes of a real number, with up to this many digits.
pub fn real_to_text(real: f64, digits: i32) -> String {
    let mut text = [0; 32];
    // SAFETY: it writes a C string that fits the room.
    unsafe { string_of(api::tgs_real_to_text(real, digits, text.as_mut_ptr(), text.len() as i32)) }
        .unwrap_or_default()
}

impl crate::Error {
    /// With SQLite's general words for `code`.
    pub(crate) fn sqlite(code: i32) -> Self {
        // SAFETY: it gives a constant C string for any number.
        let words = unsafe { string_of(api::tgs_errstr(code)) };
        crate::SqlErrorKind::Sqlite(code).because(words.unwrap_or_default())
    }
}

/// # Safety
/// `text` is null, or a C string that outlives the result.
unsafe fn bytes_of<'a>(text: *const c_char) -> Option<&'a [u8]> {
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes())
}

/// # Safety
/// `text` is null or a C string.
unsafe fn string_of(text: *const c_char) -> Option<String> {
    unsafe { bytes_of(text) }.map(|bytes| String::from_utf8_lossy(bytes).into_owned())
}

/// # Safety
/// `start` is null, or has `length` bytes that outlive the result.
unsafe fn slice_of<'a>(start: *const u8, length: i32) -> &'a [u8] {
    if start.is_null() {
        &[]
    } else {
        unsafe { std::slice::from_raw_parts(start, length as usize) }
    }
}

fn c_string(name: &str) -> crate::Result<CString> {
    CString::new(name).map_err(|_| crate::SqlErrorKind::Text.because("a name has a zero byte"))
}
