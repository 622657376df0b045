//! The VFS, for the caller's own SQLite.

use crate::error::{report, tg_code, tg_error};
use crate::handles;
use crate::memory::{bad_argument, give, null, text};
use crate::volume::tg_volume;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr::NonNull;
use tallyguard_vfs::{Library, Vfs, cause_of};

/// Any function.
pub type tg_function = Option<unsafe extern "C" fn()>;

/// Gives SQLite's function of that name, or NULL.
pub type tg_finder = Option<unsafe extern "C" fn(name: *const c_char) -> tg_function>;

/// Registers a SQLite VFS that keeps its databases in the volume.
///
/// `find` is tg_linked_sqlite, from tallyguard_sqlite.h. `name` gets the VFS's name for
/// sqlite3_open_v2, which is never freed, and may be NULL. With `make_default`, connections that
/// name no VFS are sealed too.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sqlite_register(
    volume: *mut tg_volume,
    find: tg_finder,
    make_default: bool,
    name: *mut *const c_char,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (volume, find) = (handles::get(volume)?, find.ok_or_else(|| null("find"))?);
            let address = |name: &CStr| NonNull::new(find(name.as_ptr())? as *mut c_void);
            let vfs = Vfs::register(Library::find(address)?, volume.volume.pipelined())?;
            let vfs = volume.vfs.get_or_init(|| vfs);
            if make_default {
                vfs.make_default()?;
            }
            give(name, vfs.name().as_ptr());
            Ok(())
        })
    }
}

/// Tells why a SQLite call on this thread has just failed with `result`, which may be an extended
/// code. It is TG_OK if the failure was SQLite's own, such as a broken constraint. Each cause is
/// given once.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sqlite_cause(result: c_int, error: *mut tg_error) -> tg_code {
    unsafe { report(error, || cause_of(result).map_or(Ok(()), |cause| Err(cause.into()))) }
}

/// Removes a database from the volume, if it is there. No connection may have it open.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_sqlite_delete(
    volume: *mut tg_volume,
    database: *const c_char,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let volume = handles::get(volume)?;
            let vfs = volume.vfs.get().ok_or_else(|| bad_argument("the VFS is not registered"))?;
            Ok(vfs.delete(text("database", database)?.as_bytes())?)
        })
    }
}
