//! The callbacks on each connection to a sealed database, for what a VFS alone cannot see.
//!
//! A panic in one of them aborts the process, since the call that it guards would go on.

use super::default_vfs;
use super::file::RawFile;
use super::side_file::{FCNTL_FILE_POINTER, is_unwatched, pointer_of, watch_file};
use crate::api::{Connection, RawConnection, RawStatement, SqlStatement, Text, bytes_of, sqlite};
use crate::failure::{SqliteFailure, code};
use crate::guard::{FfiCalls, Guard};
use crate::policy::{ATTACH_REFUSED, MMAP_REFUSED, is_ignored_pragma, may_attach};
use std::ffi::{CStr, c_int, c_uint, c_void};
use std::ptr::{null, null_mut};
use std::rc::Rc;

const TRACE_STMT: c_uint = 1;
const TRACE_PROFILE: c_uint = 2;
const TRACE_ROW: c_uint = 4;
/// `DELETE`, `INSERT` and `UPDATE`. A change to the schema is one of them too.
const ACTIONS_THAT_WRITE: [c_int; 3] = [9, 18, 23];
const ACTION_PRAGMA: c_int = 19;
const ACTION_ATTACH: c_int = 24;
const DENY: c_int = 1;
const IGNORE: c_int = 2;
const UTF8: c_int = 1;

/// A build of SQLite may have other defaults. With `secure_delete`, what is deleted leaves the
/// volume. With any `mmap_size`, SQLite asks the file for a page before it looks in its cache.
/// Temporary files are in memory anyway, and a temporary database with no file cannot be guarded.
const DEFAULTS: &CStr = c"PRAGMA main.locking_mode = NORMAL; PRAGMA main.secure_delete = ON; \
    PRAGMA main.mmap_size = 1; PRAGMA temp_store = FILE";

/// It shows an address in the enclave, and has SQLite call through one that a parameter gives.
const POINTER_FUNCTION: &CStr = c"fts3_tokenizer";

/// SQLite calls this at the end of opening any connection, whatever its VFS.
pub(super) unsafe extern "C" fn on_open(
    db: RawConnection,
    _: *mut c_void,
    _: *mut c_void,
) -> c_int {
    let sqlite = sqlite();
    unsafe { default_vfs::amend() };
    let file = pointer_of(unsafe { Connection::new(db) }, c"main", FCNTL_FILE_POINTER).cast();
    let Some(guard) = (unsafe { RawFile::guard(file) }) else { return code::OK };
    let result =
        unsafe { (sqlite.sqlite3_exec)(db, DEFAULTS.as_ptr(), null_mut(), null_mut(), null_mut()) };
    if result != code::OK {
        return result;
    }
    if !unsafe { (*file).is_fetched_from } {
        return SqliteFailure::refusal(code::CANTOPEN, MMAP_REFUSED).0;
    }
    for arguments in [1, 2] {
        // With no callbacks, this removes the function.
        let (name, none) = (POINTER_FUNCTION.as_ptr(), null_mut());
        let create = sqlite.sqlite3_create_function;
        let result = unsafe { create(db, name, arguments, UTF8, none, none, none, none) };
        if result != code::OK {
            return result;
        }
    }
    guard.attach(unsafe { Connection::new(db) });

    // `sqlite3_deserialize` can close the file under a live connection, so the connection owns the
    // guard as well. A collation is the one thing that any version frees only when it closes.
    let context = Rc::into_raw(guard.clone()).cast_mut().cast();
    let name = c"tallyguard's guard".as_ptr();
    unsafe {
        let result = (sqlite.sqlite3_create_collation_v2)(db, name, UTF8, context, null(), release);
        if result != code::OK {
            release(context);
            return result;
        }
        (sqlite.sqlite3_set_authorizer)(db, authorize, context);
        (sqlite.sqlite3_progress_handler)(db, 1, on_progress, context);
        set_trace(db, context)
    }
}

unsafe fn set_trace(db: RawConnection, guard: *mut c_void) -> c_int {
    let events = TRACE_STMT | TRACE_ROW | TRACE_PROFILE;
    unsafe { (sqlite().sqlite3_trace_v2)(db, events, on_trace, guard) }
}

pub(super) const FFI_CALLS: FfiCalls =
    FfiCalls { restore_trace, renew_authorizer, is_unwatched, watch_file };

fn renew_authorizer(connection: Connection, guard: &Guard) {
    let guard = std::ptr::from_ref(guard).cast_mut().cast();
    unsafe { (sqlite().sqlite3_set_authorizer)(connection.raw(), authorize, guard) };
}

/// Only the older call tells whose the trace was.
fn restore_trace(connection: Connection, guard: &Guard) -> bool {
    let (db, guard) = (connection.raw(), std::ptr::from_ref(guard).cast_mut().cast());
    unsafe {
        let former = (sqlite().sqlite3_trace)(db, null(), null_mut());
        set_trace(db, guard);
        former == guard
    }
}

unsafe extern "C" fn release(guard: *mut c_void) {
    drop(unsafe { Rc::from_raw(guard.cast::<Guard>()) });
}

/// An attached file could name another VFS, and so take pages to the host in the clear.
unsafe extern "C" fn authorize(
    guard: *mut c_void,
    action: c_int,
    name: Text,
    value: Text,
    _: Text,
    _: Text,
) -> c_int {
    let guard = unsafe { &*guard.cast::<Guard>() };
    if ACTIONS_THAT_WRITE.contains(&action) {
        return guard.on_preparing_write().map_or(DENY, |()| code::OK);
    }
    guard.on_preparing();
    let name = || unsafe { bytes_of(name) };
    if action == ACTION_PRAGMA && !value.is_null() && name().is_some_and(is_ignored_pragma) {
        return IGNORE;
    }
    if action != ACTION_ATTACH || may_attach(name()) {
        return code::OK;
    }
    SqliteFailure::refusal(code::AUTH, ATTACH_REFUSED);
    DENY
}

unsafe extern "C" fn on_progress(guard: *mut c_void) -> c_int {
    unsafe { &*guard.cast::<Guard>() }.on_progress().into()
}

unsafe extern "C" fn on_trace(
    event: c_uint,
    guard: *mut c_void,
    raw: RawStatement,
    text: Text,
) -> c_int {
    let (guard, statement) = unsafe { (&*guard.cast::<Guard>(), SqlStatement::new(raw)) };
    match event {
        TRACE_STMT => {
            // Triggers, and statements that run inside another, are traced with a comment as their text.
            let sql = statement.sql().unwrap_or_default();
            guard.on_statement(statement, sql, sql.as_ptr() == text.cast());
        }
        TRACE_ROW => guard.on_row(statement),
        _ => guard.on_end(statement),
    }
    0
}
