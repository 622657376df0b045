//! Hooks on each connection to a sealed database, for what a VFS alone cannot see.

use super::file::RawFile;
use super::library::{Connection, RawStatement, Text, sqlite};
use super::{bytes_of, result_of};
use crate::database::Database;
use crate::failure::{SqliteFailure, code};
use crate::policy::{
    ATTACH_REFUSED, OVERLAP_REFUSED, RETURNING_REFUSED, has_returning, may_attach,
};
use std::ffi::{CStr, c_int, c_uint, c_void};
use std::ptr::null_mut;

const FCNTL_FILE_POINTER: c_int = 7;
const TRACE_STMT: c_uint = 1;
const ACTION_ATTACH: c_int = 24;
const DENY: c_int = 1;

/// A build of SQLite may have other defaults. With `secure_delete`, what is deleted leaves the volume.
const DEFAULTS: &CStr = c"PRAGMA main.locking_mode = NORMAL; PRAGMA main.secure_delete = ON";

/// SQLite calls this at the end of opening any connection, whatever its VFS.
pub(super) unsafe extern "C" fn on_open(db: Connection, _: *mut c_void, _: *mut c_void) -> c_int {
    let Some(database) = (unsafe { main_database(db) }) else { return code::OK };
    database.is_main = true;
    unsafe { (*main_file(db)).connection = db };
    let sqlite = sqlite();
    unsafe {
        (sqlite.sqlite3_set_authorizer)(db, authorize, null_mut());
        (sqlite.sqlite3_trace_v2)(db, TRACE_STMT, on_statement, db);
        (sqlite.sqlite3_exec)(db, DEFAULTS.as_ptr(), null_mut(), null_mut(), null_mut())
    }
}

/// It is looked up each time, since `sqlite3_deserialize` can close it under a live connection.
unsafe fn main_file(db: Connection) -> *mut RawFile {
    let mut file: *mut RawFile = null_mut();
    let (name, place) = (c"main".as_ptr(), (&raw mut file).cast());
    unsafe { (sqlite().sqlite3_file_control)(db, name, FCNTL_FILE_POINTER, place) };
    file
}

unsafe fn main_database<'a>(db: Connection) -> Option<&'a mut Database> {
    let file = unsafe { main_file(db) };
    if file.is_null() { None } else { unsafe { RawFile::database(file) } }
}

/// An attached file could name another VFS, and so take pages to the host in the clear.
unsafe extern "C" fn authorize(
    _: *mut c_void,
    action: c_int,
    file: Text,
    _: Text,
    _: Text,
    _: Text,
) -> c_int {
    if action != ACTION_ATTACH || may_attach(unsafe { bytes_of(file) }) {
        return code::OK;
    }
    SqliteFailure::refusal(code::AUTH, ATTACH_REFUSED);
    DENY
}

/// Sees each statement start. One that must not run is interrupted before its first row.
unsafe extern "C" fn on_statement(
    _: c_uint,
    db: Connection,
    statement: RawStatement,
    sql: Text,
) -> c_int {
    let sqlite = sqlite();
    // Triggers, and statements that run inside another, are traced with a comment as their text.
    let is_outermost = unsafe { (sqlite.sqlite3_sql)(statement) } == sql;
    if is_outermost && result_of(|| unsafe { admit(db, statement, sql) }) != code::OK {
        unsafe { (sqlite.sqlite3_interrupt)(db) };
    }
    0
}

unsafe fn admit(db: Connection, statement: RawStatement, sql: Text) -> Result<(), SqliteFailure> {
    let sqlite = sqlite();
    let is_own_transaction = unsafe { (sqlite.sqlite3_get_autocommit)(db) } != 0;
    let gives_rows = unsafe { (sqlite.sqlite3_column_count)(statement) } > 0;
    let writes = unsafe { (sqlite.sqlite3_stmt_readonly)(statement) } == 0;
    // A write inside a transaction counts for nothing until the commit, which the mesh must answer.
    if !is_own_transaction && !gives_rows {
        return Ok(());
    }
    let Some(database) = (unsafe { main_database(db) }) else { return Ok(()) };
    if is_own_transaction && writes {
        if gives_rows && unsafe { bytes_of(sql) }.is_some_and(has_returning) {
            return Err(SqliteFailure::refusal(code::INTERRUPT, RETURNING_REFUSED));
        }
        // SQLite would report this statement as done, and commit it only when the other ends.
        if database.is_writer() {
            return Err(SqliteFailure::refusal(code::INTERRUPT, OVERLAP_REFUSED));
        }
    }
    // An open transaction or an unfinished query keeps the lock, so SQLite would not ask again.
    if database.is_locked() {
        database.confirm().map_err(|error| SqliteFailure::new(code::INTERRUPT, error))?;
    }
    Ok(())
}
