//! The only way for a program's bytes to reach one of its files.

use super::draft::{tg_draft, with_draft};
use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles::{self, Object};
use crate::memory::{bytes, place, text};
use nix::errno::Errno;
use std::ffi::{c_char, c_void};
use std::io::{self, ErrorKind, Write};
use std::ptr::null_mut;
use tallyguard_sdk::bare::{Draft, FileWriter};
use tallyguard_sdk::{Code, Error};

/// Appends to a file, and hashes what it appends. It has no buffer. Give it to tg_writer_free.
///
/// If the disk refuses a call on it, the result is TG_IO and `errno` says why. The instance goes on.
pub struct tg_writer(pub(super) FileWriter);

impl Object for tg_writer {
    const WHAT: &str = "a writer";
}

/// Makes an empty file that belongs to the draft's state. The host can read it, so seal what goes in.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_writer_create(
    draft: *mut tg_draft,
    label: *const c_char,
    writer: *mut *mut tg_writer,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || make(draft, label, writer, Draft::create)) }
}

/// Like tg_writer_create, and retires every earlier file with this label.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_writer_replace(
    draft: *mut tg_draft,
    label: *const c_char,
    writer: *mut *mut tg_writer,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || make(draft, label, writer, Draft::replace)) }
}

unsafe fn make(
    draft: *mut tg_draft,
    label: *const c_char,
    writer: *mut *mut tg_writer,
    how: fn(&mut Draft, &str) -> Result<FileWriter, Error>,
) -> Result<(), CallFailure> {
    let handle = unsafe { place("writer", writer, null_mut()) }?;
    let label = unsafe { text("label", label) }?;
    *handle = handles::issue(tg_writer(with_draft(draft, |draft| how(draft, label))?));
    Ok(())
}

/// Says that the draft's state needs all that has been appended to `log` by the time of the sync. That is a
/// file which an earlier state of this instance created. Without this call its new bytes are saved all the
/// same, but tg_writer_take_back then fails.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_draft_include(
    draft: *mut tg_draft,
    log: *mut tg_writer,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || Ok(with_draft(draft, |draft| draft.include(&handles::get(log)?.0))?))
    }
}

/// Appends all of the bytes, or else none.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_writer_write(
    writer: *mut tg_writer,
    data: *const c_void,
    length: usize,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let data = bytes("data", data, length)?;
            change(writer, |mut writer| writer.write_all(data))
        })
    }
}

/// Gives the file's length, which is where the next write goes.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_writer_length(
    writer: *mut tg_writer,
    length: *mut u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            *place("length", length, 0)? = handles::get(writer)?.0.length();
            Ok(())
        })
    }
}

/// Sets room aside on the disk for so many more bytes. The file's length does not change.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_writer_reserve(
    writer: *mut tg_writer,
    bytes: u64,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || change(writer, |writer| writer.reserve(bytes))) }
}

/// Cuts off all that no advance has covered. A draft that has synced any of those bytes can then not be
/// advanced to. It fails with TG_BAD_REQUEST if the last advance that covered new bytes of this file did
/// not include it, since that state may need them.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_writer_take_back(
    writer: *mut tg_writer,
    error: *mut tg_error,
) -> tg_code {
    unsafe { report(error, || change(writer, FileWriter::take_back)) }
}

fn change(
    writer: *mut tg_writer,
    change: impl FnOnce(&FileWriter) -> io::Result<()>,
) -> Result<(), CallFailure> {
    let changed = change(&handles::get(writer)?.0);
    changed.map_err(|error| {
        if error.kind() == ErrorKind::InvalidInput && error.raw_os_error().is_none() {
            return Error::BadRequest(error.to_string()).into();
        }
        let why = format!("the disk refused to change the file: {error}");
        error.raw_os_error().map_or(Errno::EIO, Errno::from_raw).set();
        CallFailure::Harmless(tg_code::TG_IO, Code::Io.as_str(), why)
    })
}

/// Ends the handle. The file stays, and the next sync still covers its new bytes. No later draft can
/// include it. It does nothing to NULL.
#[unsafe(no_mangle)]
pub extern "C" fn tg_writer_free(writer: *mut tg_writer) {
    handles::free(writer);
}
