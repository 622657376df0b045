//! `sqlite3_file`: the sealed database, or a journal or temporary file.

use super::api::Data;
use super::context::Context;
use crate::Error;
use crate::code;
use crate::storage::{BLOCK, LockRefusal, RollbackJournal, Scratch};
use std::ffi::c_int;
use std::ptr::null;

const LOCK_NONE: c_int = 0;
const LOCK_SHARED: c_int = 1;
const FCNTL_COMMIT_PHASETWO: c_int = 22;
const IOCAP_SAFE_APPEND: c_int = 0x200;
const IOCAP_SEQUENTIAL: c_int = 0x400;
const IOCAP_POWERSAFE_OVERWRITE: c_int = 0x1000;
const IOCAP_SUBPAGE_READ: c_int = 0x8000;

/// SQLite allocates this, and reads only its first field.
#[repr(C)]
pub struct File {
    methods: Option<&'static Methods>,
    context: *const Context,
    /// None for the sealed database.
    side: Option<SideFile>,
}

pub enum SideFile {
    /// The sealed database's.
    Journal(RollbackJournal),
    Temporary(Scratch),
}

impl File {
    /// What a failed open must leave.
    pub fn closed() -> Self {
        Self { methods: None, context: null(), side: None }
    }

    pub fn new(context: *const Context, side: Option<SideFile>) -> Self {
        Self { methods: Some(&METHODS), context, side }
    }

    fn parts(&mut self) -> (&Context, Option<&mut SideFile>) {
        // SAFETY: a connection's context outlives its files.
        (unsafe { &*self.context }, self.side.as_mut())
    }
}

#[repr(C)]
struct Methods {
    version: c_int,
    close: extern "C" fn(&mut File) -> c_int,
    read: unsafe extern "C" fn(&mut File, *mut u8, c_int, i64) -> c_int,
    write: unsafe extern "C" fn(&mut File, *const u8, c_int, i64) -> c_int,
    truncate: extern "C" fn(&mut File, i64) -> c_int,
    sync: extern "C" fn(&mut File, c_int) -> c_int,
    file_size: unsafe extern "C" fn(&mut File, *mut i64) -> c_int,
    lock: extern "C" fn(&mut File, c_int) -> c_int,
    unlock: extern "C" fn(&mut File, c_int) -> c_int,
    check_reserved_lock: unsafe extern "C" fn(&mut File, *mut c_int) -> c_int,
    file_control: extern "C" fn(&mut File, c_int, Data) -> c_int,
    sector_size: extern "C" fn(&mut File) -> c_int,
    device_characteristics: extern "C" fn(&mut File) -> c_int,
}

static METHODS: Methods = Methods {
    version: 1,
    close,
    read,
    write,
    truncate,
    sync,
    file_size,
    lock,
    unlock,
    check_reserved_lock,
    file_control,
    sector_size,
    device_characteristics,
};

extern "C" fn close(file: &mut File) -> c_int {
    *file = File::closed();
    code::OK
}

unsafe extern "C" fn read(file: &mut File, into: *mut u8, length: c_int, offset: i64) -> c_int {
    let (offset, length) = (offset as u64, length as usize);
    // SQLite's buffer may be uninitialised, which a slice must not be.
    let buffer = unsafe {
        into.write_bytes(0, length);
        std::slice::from_raw_parts_mut(into, length)
    };
    let (context, side) = file.parts();
    let result = context.code_of(match side {
        Some(SideFile::Journal(it)) => it.read(context.hold.borrow().contents(), offset, buffer),
        Some(SideFile::Temporary(it)) => it.read(offset, buffer),
        None => context.hold.borrow().read(offset, buffer),
    });
    let is_short = offset + length as u64 > length_of(file);
    if result == code::OK && is_short { code::IOERR_SHORT_READ } else { result }
}

unsafe extern "C" fn write(file: &mut File, from: *const u8, length: c_int, offset: i64) -> c_int {
    let bytes = unsafe { std::slice::from_raw_parts(from, length as usize) };
    let ((context, side), offset) = (file.parts(), offset as u64);
    context.code_of(match side {
        Some(SideFile::Journal(it)) => it.write(context.hold.borrow().contents(), offset, bytes),
        // The room that it waits for may be in segments that only this connection's snapshot keeps.
        Some(SideFile::Temporary(it)) => {
            it.write(offset, bytes, &|| context.hold.borrow_mut().renew_snapshot())
        }
        None => context.hold.borrow_mut().write(offset, bytes),
    })
}

extern "C" fn truncate(file: &mut File, length: i64) -> c_int {
    let (context, side) = file.parts();
    match side {
        Some(SideFile::Journal(it)) => it.resize(length as u64),
        Some(SideFile::Temporary(it)) => it.resize(length as u64),
        None => {
            let mut hold = context.hold.borrow_mut();
            return context
                .code_of(hold.contents_to_change().and_then(|it| it.resize(length as u64)));
        }
    }
    code::OK
}

/// A sync is no sign of a commit: a rollback syncs too, and `synchronous=OFF` never does.
extern "C" fn sync(_: &mut File, _: c_int) -> c_int {
    code::OK
}

fn length_of(file: &mut File) -> u64 {
    match file.parts() {
        (_, Some(SideFile::Journal(it))) => it.length(),
        (_, Some(SideFile::Temporary(it))) => it.length(),
        (context, None) => context.hold.borrow().contents().map_or(0, |it| it.length()),
    }
}

unsafe extern "C" fn file_size(file: &mut File, size: *mut i64) -> c_int {
    unsafe { size.write(length_of(file) as i64) };
    code::OK
}

extern "C" fn lock(file: &mut File, level: c_int) -> c_int {
    let (context, None) = file.parts() else { return code::OK };
    // SQLite's busy handler asks again, but the first try has used up the timeout.
    if context.has_reason() {
        return code::BUSY;
    }
    let mut hold = context.hold.borrow_mut();
    let outcome = if level == LOCK_SHARED {
        hold.start_reading(context.is_about_to_write())
    } else {
        hold.start_writing()
    };
    match outcome {
        Ok(()) => code::OK,
        Err(LockRefusal::Volume(error)) => context.code_of(Err(error)),
        Err(refusal) => {
            context.explain(refusal.into());
            // This code, unlike an interrupt's, leaves an open transaction as it is.
            code::BUSY
        }
    }
}

impl From<LockRefusal> for Error {
    fn from(refusal: LockRefusal) -> Self {
        match refusal {
            LockRefusal::Busy => Self::sqlite(code::BUSY),
            LockRefusal::Interrupted => Self::sqlite(code::INTERRUPT),
            LockRefusal::Outdated => Self::sqlite(code::BUSY_SNAPSHOT),
            LockRefusal::Volume(error) => error.into(),
        }
    }
}

extern "C" fn unlock(file: &mut File, level: c_int) -> c_int {
    match file.parts() {
        (context, None) if level == LOCK_NONE => context.hold.borrow_mut().stop_reading(),
        (context, None) => context.hold.borrow_mut().stop_writing(),
        _ => {}
    }
    code::OK
}

/// SQLite asks this only about a journal that it has found, and it never finds one.
unsafe extern "C" fn check_reserved_lock(_: &mut File, reserved: *mut c_int) -> c_int {
    unsafe { reserved.write(0) };
    code::OK
}

extern "C" fn file_control(file: &mut File, op: c_int, _: Data) -> c_int {
    match (op, file.parts()) {
        // `VACUUM` and a backup commit without the hook.
        (FCNTL_COMMIT_PHASETWO, (context, None)) if context.refuses_commit() => code::IOERR,
        (FCNTL_COMMIT_PHASETWO, (context, None)) => {
            context.code_of(context.hold.borrow_mut().commit(context.has_deleted_and_shrunk()))
        }
        _ => code::NOTFOUND,
    }
}

extern "C" fn sector_size(_: &mut File) -> c_int {
    BLOCK as c_int
}

extern "C" fn device_characteristics(_: &mut File) -> c_int {
    IOCAP_SAFE_APPEND | IOCAP_SEQUENTIAL | IOCAP_POWERSAFE_OVERWRITE | IOCAP_SUBPAGE_READ
}
