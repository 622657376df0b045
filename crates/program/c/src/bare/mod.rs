//! The bare API, for a program that keeps its own files. Each step's handle comes only from the
//! step before, so C cannot skip one either.

mod boot;
mod draft;
mod key;
mod owner;
mod writer;

use crate::memory::{c_text, null, place};
use std::ffi::{c_char, c_int};
use std::fs::File;
use std::os::fd::IntoRawFd;
use tallyguard_sdk::Error;

/// One of the volume's files, on the bare API.
#[repr(C)]
pub struct tg_file {
    /// Of the state whose draft created it.
    pub counter: u64,
    pub label: [c_char; 65],
}

/// Gives the number of files, and as many of them as there is room for.
unsafe fn give_files(
    files: Vec<(u64, String)>,
    into: *mut tg_file,
    room: usize,
    count: *mut usize,
) -> Result<(), Error> {
    *unsafe { place("count", count, 0) }? = files.len();
    if into.is_null() && room > 0 {
        return Err(null("files"));
    }
    for (at, (counter, label)) in files.into_iter().take(room).enumerate() {
        unsafe { into.add(at).write(tg_file { counter, label: c_text(&label) }) };
    }
    Ok(())
}

unsafe fn give_descriptor(
    descriptor: *mut c_int,
    open: impl FnOnce() -> Result<File, Error>,
) -> Result<(), Error> {
    let descriptor = unsafe { place("descriptor", descriptor, -1) }?;
    *descriptor = open()?.into_raw_fd();
    Ok(())
}
