//! `sqlite3_vfs`, and the one method that the sealed VFS shares with SQLite's default.

use super::file::RawFile;
use crate::api::Text;
use std::ffi::{c_char, c_int, c_void};

pub(super) type FullPathname = unsafe extern "C" fn(*mut RawVfs, Text, c_int, *mut c_char) -> c_int;

/// Version 2 of `sqlite3_vfs`. Another VFS may be of version 1, and lack the last field.
#[repr(C)]
pub(super) struct RawVfs {
    pub version: c_int,
    pub file_size: c_int,
    pub max_path: c_int,
    pub next: *mut RawVfs,
    pub name: Text,
    /// In a sealed VFS, its registration.
    pub app_data: *const c_void,
    pub open:
        Option<unsafe extern "C" fn(*mut RawVfs, Text, *mut RawFile, c_int, *mut c_int) -> c_int>,
    pub delete: Option<unsafe extern "C" fn(*mut RawVfs, Text, c_int) -> c_int>,
    pub access: Option<unsafe extern "C" fn(*mut RawVfs, Text, c_int, *mut c_int) -> c_int>,
    pub full_pathname: Option<FullPathname>,
    pub dl_open: Option<extern "C" fn(*mut RawVfs, Text) -> *mut c_void>,
    pub dl_error: Option<unsafe extern "C" fn(*mut RawVfs, c_int, *mut c_char)>,
    /// These two are called only on a library that has been opened.
    pub dl_sym: *const c_void,
    pub dl_close: *const c_void,
    pub randomness: Option<unsafe extern "C" fn(*mut RawVfs, c_int, *mut u8) -> c_int>,
    pub sleep: Option<extern "C" fn(*mut RawVfs, c_int) -> c_int>,
    pub current_time: Option<unsafe extern "C" fn(*mut RawVfs, *mut f64) -> c_int>,
    pub get_last_error: *const c_void,
    pub current_time_ms: Option<unsafe extern "C" fn(*mut RawVfs, *mut i64) -> c_int>,
}

/// It is never inlined, so that it has one address.
#[inline(never)]
pub(super) unsafe extern "C" fn randomness(_: *mut RawVfs, length: c_int, into: *mut u8) -> c_int {
    let buffer = unsafe { std::slice::from_raw_parts_mut(into.cast(), length as usize) };
    // SQLite ignores the result, and going on with a known seed would be worse than stopping.
    getrandom::fill_uninit(buffer).map_or_else(|_| std::process::abort(), |_| length)
}
