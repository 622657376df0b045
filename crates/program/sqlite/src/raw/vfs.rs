//! `sqlite3_vfs`. Each connection has its own, so that every file knows whose it is.

use super::api::{self, Data, Text};
use super::context::Context;
use super::file::{File, SideFile};
use crate::code;
use crate::storage::RollbackJournal;
use std::cell::Cell;
use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::{null, null_mut};
use std::sync::Once;
use std::time::SystemTime;

const OPEN_MAIN_DB: c_int = 0x100;
const OPEN_MAIN_JOURNAL: c_int = 0x800;
/// The Unix epoch, in milliseconds since the start of the Julian calendar.
const UNIX_EPOCH_MS: i64 = 210_866_760_000_000;

#[repr(C)]
pub struct RawVfs {
    version: c_int,
    file_size: c_int,
    max_path: c_int,
    next: Cell<*mut RawVfs>,
    name: Text,
    /// Null in the default VFS, which opens nothing.
    context: *const Context,
    open: unsafe extern "C" fn(*const RawVfs, Text, *mut File, c_int, *mut c_int) -> c_int,
    delete: extern "C" fn(Data, Text, c_int) -> c_int,
    access: unsafe extern "C" fn(Data, Text, c_int, *mut c_int) -> c_int,
    full_pathname: unsafe extern "C" fn(Data, Text, c_int, *mut c_char) -> c_int,
    dynamic_loading: [Option<extern "C" fn()>; 4],
    randomness: unsafe extern "C" fn(Data, c_int, *mut u8) -> c_int,
    sleep: extern "C" fn(Data, c_int) -> c_int,
    current_time: Option<extern "C" fn()>,
    last_error: Option<extern "C" fn()>,
    current_time_ms: unsafe extern "C" fn(Data, *mut i64) -> c_int,
    system_calls: [Option<extern "C" fn()>; 3],
    /// SQLite's fields end before this.
    has_opened_main: Cell<bool>,
}

/// A VFS that SQLite can find by its name, until this is dropped.
pub struct Registration {
    raw: *mut RawVfs,
    name: CString,
}

impl Registration {
    /// # Safety
    /// `context` outlives this, and this outlives every connection that uses it.
    pub unsafe fn new(context: *const Context) -> Self {
        static SET_UP: Once = Once::new();
        SET_UP.call_once(|| {
            let default = Box::into_raw(RawVfs::new(c"none", null()));
            assert_eq!(unsafe { api::tgs_set_up(default.cast()) }, code::OK, "SQLite cannot start");
        });
        static COUNT: std::sync::atomic::AtomicU64 = std::sync::atomic::AtomicU64::new(0);
        let number = COUNT.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let name = CString::new(format!("sealed-{number}")).expect("it has no zero");
        let raw = Box::into_raw(RawVfs::new(&name, context));
        unsafe { api::tgs_vfs_register(raw.cast(), 0) };
        Self { raw, name }
    }

    pub fn name(&self) -> &CStr {
        &self.name
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        // SAFETY: no connection uses it any more.
        unsafe {
            api::tgs_vfs_unregister(self.raw.cast());
            drop(Box::from_raw(self.raw));
        }
    }
}

impl RawVfs {
    fn new(name: &CStr, context: *const Context) -> Box<Self> {
        Box::new(Self {
            version: 3,
            file_size: size_of::<File>() as c_int,
            max_path: 64,
            next: null_mut::<RawVfs>().into(),
            name: name.as_ptr(),
            context,
            open,
            delete,
            access,
            full_pathname,
            dynamic_loading: [None; 4],
            randomness,
            sleep,
            current_time: None,
            last_error: None,
            current_time_ms,
            system_calls: [None; 3],
            has_opened_main: false.into(),
        })
    }
}

unsafe extern "C" fn open(
    vfs: *const RawVfs,
    name: Text,
    file: *mut File,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    let vfs = unsafe { &*vfs };
    let is_main = flags & OPEN_MAIN_DB != 0 && !name.is_null();
    if vfs.context.is_null() || is_main && vfs.has_opened_main.replace(true) {
        unsafe { file.write(File::closed()) };
        return code::CANTOPEN;
    }
    // SAFETY: the context outlives the VFS.
    let hold = unsafe { &*vfs.context }.hold.borrow();
    let side = (!is_main).then(|| match flags & OPEN_MAIN_JOURNAL != 0 && !name.is_null() {
        true => SideFile::Journal(RollbackJournal::new(hold.new_scratch())),
        false => SideFile::Temporary(hold.new_scratch()),
    });
    unsafe { file.write(File::new(vfs.context, side)) };
    if !granted.is_null() {
        unsafe { granted.write(flags) };
    }
    code::OK
}

/// A journal is gone once it is closed.
extern "C" fn delete(_: Data, _: Text, _: c_int) -> c_int {
    code::OK
}

unsafe extern "C" fn access(_: Data, _: Text, _: c_int, exists: *mut c_int) -> c_int {
    unsafe { exists.write(0) };
    code::OK
}

unsafe extern "C" fn full_pathname(_: Data, name: Text, room: c_int, into: *mut c_char) -> c_int {
    let length = unsafe { CStr::from_ptr(name) }.count_bytes() + 1;
    if length > room as usize {
        return code::CANTOPEN;
    }
    unsafe { into.copy_from_nonoverlapping(name, length) };
    code::OK
}

unsafe extern "C" fn randomness(_: Data, length: c_int, into: *mut u8) -> c_int {
    let buffer = unsafe { std::slice::from_raw_parts_mut(into.cast(), length as usize) };
    getrandom::fill_uninit(buffer).expect("the enclave has randomness");
    length
}

/// Only SQLite's busy handler sleeps, and the engine has waited for the lock already.
extern "C" fn sleep(_: Data, microseconds: c_int) -> c_int {
    microseconds
}

unsafe extern "C" fn current_time_ms(_: Data, ms: *mut i64) -> c_int {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unsafe { ms.write(UNIX_EPOCH_MS + since_epoch.as_millis() as i64) };
    code::OK
}
