//! The file of `temp` or of an attached database. SQLite leaves it closed until its cache is full.

use super::file::{File, RawFile};
use crate::api::{Connection, sqlite};
use crate::guard::Guard;
use std::cell::RefCell;
use std::ffi::{CStr, c_int, c_void};
use std::ptr::null_mut;

pub(super) const FCNTL_FILE_POINTER: c_int = 7;
const FCNTL_VFS_POINTER: c_int = 27;

/// It is null if the connection has not opened that database.
pub(super) fn pointer_of(connection: Connection, database: &CStr, what: c_int) -> *mut c_void {
    let mut pointer: *mut c_void = null_mut();
    let control = sqlite().sqlite3_file_control;
    unsafe { control(connection.raw(), database.as_ptr(), what, (&raw mut pointer).cast()) };
    pointer
}

unsafe fn is_scratch(file: *mut RawFile) -> bool {
    matches!(unsafe { RawFile::ours(file) }, Some(File::Scratch(_)))
}

pub(super) fn is_unwatched(connection: Connection, database: &CStr) -> bool {
    let file: *mut RawFile = pointer_of(connection, database, FCNTL_FILE_POINTER).cast();
    !file.is_null()
        && !unsafe { is_scratch(file) && (*file).is_fetched_from && !(*file).watcher.is_null() }
}

/// Opens the file as SQLite would have. It must be a temporary file of the sealed VFS.
pub(super) fn watch_file(connection: Connection, database: &CStr, guard: &Guard) -> bool {
    let file: *mut RawFile = pointer_of(connection, database, FCNTL_FILE_POINTER).cast();
    let vfs_of = |database| pointer_of(connection, database, FCNTL_VFS_POINTER);
    // Otherwise SQLite has made no room for a file of ours.
    if file.is_null() || vfs_of(database) != vfs_of(c"main") {
        return false;
    }
    unsafe {
        if RawFile::is_closed(file) {
            file.write(RawFile::new(File::Scratch(RefCell::default())));
        }
        if is_scratch(file) {
            (*file).watcher = guard;
        }
        is_scratch(file)
    }
}
