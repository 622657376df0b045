//! Two changes to SQLite's default VFS, which would otherwise undo a promise of the sealed one.
//!
//! - SQLite seeds `random()` from it, and again after the first plain file is opened. It falls back
//!   on the host's clock if it cannot open `/dev/urandom`.
//! - A framework may drop the `vfs` from a URI, and hand it a sealed database's name.

use super::raw_vfs::{FullPathname, RawVfs, randomness};
use crate::api::{Text, bytes_of, sqlite};
use crate::failure::{SqliteFailure, code};
use crate::mutex::lock;
use crate::paths::is_from_uri;
use std::ffi::{c_char, c_int};
use std::ptr::{null, null_mut};
use std::sync::Mutex;

/// The address of each VFS that has been amended, and its own method.
static AMENDED: Mutex<Vec<(usize, FullPathname)>> = Mutex::new(Vec::new());

/// It is called for each new connection, since a program may have chosen another default.
pub(super) unsafe fn amend() {
    let (sqlite, mut amended) = (sqlite(), lock(&AMENDED));
    let vfs = unsafe { (sqlite.sqlite3_vfs_find)(null()) }.cast::<RawVfs>();
    let ours: unsafe extern "C" fn(_, _, _) -> _ = randomness;
    // That is so for a sealed VFS too.
    let is_amended = |own| std::ptr::fn_addr_eq(own, ours);
    if vfs.is_null() || unsafe { (*vfs).randomness }.is_some_and(is_amended) {
        return;
    }
    // A VFS is writable, as SQLite links it into a list. A thread that is inside SQLite meanwhile
    // finds the old method or the new one.
    unsafe {
        if let Some(own) = (*vfs).full_pathname {
            amended.push((vfs.addr(), own));
            (*vfs).full_pathname = Some(full_pathname);
            (*vfs).randomness = Some(randomness);
            (sqlite.sqlite3_randomness)(0, null_mut());
        }
    }
}

unsafe extern "C" fn full_pathname(
    vfs: *mut RawVfs,
    path: Text,
    size: c_int,
    into: *mut c_char,
) -> c_int {
    if unsafe { bytes_of(path) }.is_some_and(is_from_uri) {
        let why =
            "a sealed database's URI was opened as a plain file; open it as a URI, with its vfs";
        return SqliteFailure::refusal(code::CANTOPEN, why).0;
    }
    let amended = lock(&AMENDED);
    // A program may have copied an amended VFS to make one of its own.
    let (_, own) =
        *amended.iter().find(|(address, _)| *address == vfs.addr()).unwrap_or(&amended[0]);
    drop(amended);
    unsafe { own(vfs, path, size, into) }
}
