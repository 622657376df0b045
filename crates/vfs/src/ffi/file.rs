//! `sqlite3_file` and its methods.

use super::library::{Connection, Text, sqlite};
use super::{bytes_of, copy_text, result_of};
use crate::database::Database;
use crate::failure::{SqliteFailure, code};
use crate::locks::Level;
use crate::policy::{BLOB_REFUSED, refused_pragma};
use crate::scratch::Scratch;
use std::ffi::{c_char, c_int, c_void};
use std::ptr::{null, null_mut};

const FCNTL_PRAGMA: c_int = 14;
const FCNTL_COMMIT_PHASETWO: c_int = 22;
const IOCAP_SAFE_APPEND: c_int = 0x200;
const IOCAP_SEQUENTIAL: c_int = 0x400;
const IOCAP_POWERSAFE_OVERWRITE: c_int = 0x1000;
const IOCAP_SUBPAGE_READ: c_int = 0x8000;
const LEVELS: [Level; 5] =
    [Level::None, Level::Shared, Level::Reserved, Level::Pending, Level::Exclusive];

pub(super) enum File {
    Database(Box<Database>),
    Scratch(Scratch),
}

/// SQLite allocates this, and reads only its first field.
#[repr(C)]
pub(super) struct RawFile {
    methods: *const Methods,
    file: *mut File,
    /// The connection whose main database this is, or null.
    pub connection: Connection,
}

impl RawFile {
    /// What a failed open must leave.
    pub const CLOSED: Self = Self { methods: null(), file: null_mut(), connection: null_mut() };

    pub fn new(file: File) -> Self {
        Self { methods: &METHODS, file: Box::into_raw(Box::new(file)), ..Self::CLOSED }
    }

    /// # Safety
    /// `raw` is a `sqlite3_file` of any VFS, which nothing else uses while the result lives.
    pub unsafe fn database<'a>(raw: *mut Self) -> Option<&'a mut Database> {
        let is_ours = std::ptr::eq(unsafe { (*raw).methods }, &METHODS);
        match is_ours.then(|| unsafe { open(raw) })? {
            File::Database(database) => Some(database),
            File::Scratch(_) => None,
        }
    }
}

/// Version 1 has no shared memory, so there is no WAL mode, and no memory mapping.
#[repr(C)]
struct Methods {
    version: c_int,
    close: unsafe extern "C" fn(*mut RawFile) -> c_int,
    read: unsafe extern "C" fn(*mut RawFile, *mut u8, c_int, i64) -> c_int,
    write: unsafe extern "C" fn(*mut RawFile, *const u8, c_int, i64) -> c_int,
    truncate: unsafe extern "C" fn(*mut RawFile, i64) -> c_int,
    sync: extern "C" fn(*mut RawFile, c_int) -> c_int,
    file_size: unsafe extern "C" fn(*mut RawFile, *mut i64) -> c_int,
    lock: unsafe extern "C" fn(*mut RawFile, c_int) -> c_int,
    unlock: unsafe extern "C" fn(*mut RawFile, c_int) -> c_int,
    check_reserved_lock: unsafe extern "C" fn(*mut RawFile, *mut c_int) -> c_int,
    file_control: unsafe extern "C" fn(*mut RawFile, c_int, *mut c_void) -> c_int,
    sector_size: extern "C" fn(*mut RawFile) -> c_int,
    device_characteristics: extern "C" fn(*mut RawFile) -> c_int,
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

impl File {
    fn length(&self) -> u64 {
        match self {
            Self::Database(database) => database.contents.length(),
            Self::Scratch(scratch) => scratch.length(),
        }
    }
}

unsafe fn open<'a>(raw: *mut RawFile) -> &'a mut File {
    unsafe { &mut *(*raw).file }
}

unsafe extern "C" fn close(raw: *mut RawFile) -> c_int {
    result_of(|| {
        drop(unsafe { Box::from_raw(raw.replace(RawFile::CLOSED).file) });
        Ok(())
    })
}

unsafe extern "C" fn read(raw: *mut RawFile, into: *mut u8, length: c_int, offset: i64) -> c_int {
    let (file, offset, length) = (unsafe { open(raw) }, offset as u64, length as usize);
    // SQLite's buffer may be uninitialised, which a slice must not be.
    let buffer = unsafe {
        into.write_bytes(0, length);
        std::slice::from_raw_parts_mut(into, length)
    };
    result_of(|| {
        match file {
            File::Database(database) => {
                database.contents.read(offset, buffer).map_err(SqliteFailure::reading)?
            }
            File::Scratch(scratch) => scratch.read(offset, buffer),
        }
        let is_whole = offset + length as u64 <= file.length();
        if is_whole { Ok(()) } else { Err(SqliteFailure(code::IOERR_SHORT_READ)) }
    })
}

unsafe extern "C" fn write(
    raw: *mut RawFile,
    from: *const u8,
    length: c_int,
    offset: i64,
) -> c_int {
    let bytes = unsafe { std::slice::from_raw_parts(from, length as usize) };
    result_of(|| match unsafe { open(raw) } {
        File::Database(database) => {
            database.contents.write(offset as u64, bytes).map_err(SqliteFailure::writing)
        }
        File::Scratch(scratch) => scratch.write(offset as u64, bytes),
    })
}

unsafe extern "C" fn truncate(raw: *mut RawFile, length: i64) -> c_int {
    result_of(|| match unsafe { open(raw) } {
        File::Database(database) => {
            database.contents.resize(length as u64).map_err(SqliteFailure::writing)
        }
        File::Scratch(scratch) => scratch.resize(length as u64),
    })
}

/// A sync is no sign of a commit: a rollback syncs too, and `synchronous=OFF` never does.
extern "C" fn sync(_: *mut RawFile, _: c_int) -> c_int {
    code::OK
}

unsafe extern "C" fn file_size(raw: *mut RawFile, size: *mut i64) -> c_int {
    unsafe { size.write(open(raw).length() as i64) };
    code::OK
}

unsafe extern "C" fn lock(raw: *mut RawFile, level: c_int) -> c_int {
    result_of(|| {
        let (wanted, db) = (LEVELS[level as usize], unsafe { (*raw).connection });
        if wanted == Level::Reserved && !db.is_null() && unsafe { writes_blob_alone(db) } {
            return Err(SqliteFailure::refusal(code::AUTH, BLOB_REFUSED));
        }
        unsafe { RawFile::database(raw) }.map_or(Ok(()), |database| database.lock(wanted))
    })
}

/// Whether a blob is being opened for writing outside a transaction. No hook sees that, but a blob's
/// handle is the only statement that writes and has no text.
unsafe fn writes_blob_alone(db: Connection) -> bool {
    let sqlite = sqlite();
    unsafe {
        let after =
            |statement| Some((sqlite.sqlite3_next_stmt)(db, statement)).filter(|it| !it.is_null());
        let writes_blob =
            |it| (sqlite.sqlite3_sql)(it).is_null() && (sqlite.sqlite3_stmt_readonly)(it) == 0;
        (sqlite.sqlite3_get_autocommit)(db) != 0
            && std::iter::successors(after(null_mut()), |&it| after(it)).any(writes_blob)
    }
}

unsafe extern "C" fn unlock(raw: *mut RawFile, level: c_int) -> c_int {
    result_of(|| {
        if let Some(database) = unsafe { RawFile::database(raw) } {
            database.unlock(LEVELS[level as usize]);
        }
        Ok(())
    })
}

unsafe extern "C" fn check_reserved_lock(raw: *mut RawFile, reserved: *mut c_int) -> c_int {
    unsafe { reserved.write(RawFile::database(raw).is_some_and(|it| it.has_writer()).into()) };
    code::OK
}

unsafe extern "C" fn file_control(raw: *mut RawFile, op: c_int, argument: *mut c_void) -> c_int {
    result_of(|| match (op, unsafe { RawFile::database(raw) }) {
        (FCNTL_COMMIT_PHASETWO, Some(database)) => database.commit(),
        (FCNTL_PRAGMA, Some(_)) => Err(unsafe { check_pragma(argument.cast()) }),
        _ => Err(SqliteFailure(code::NOTFOUND)),
    })
}

/// `words` are a place for an error message, the pragma's name and its value.
unsafe fn check_pragma(words: *mut Text) -> SqliteFailure {
    let (name, value) = unsafe { (bytes_of(*words.add(1)), bytes_of(*words.add(2))) };
    let Some(why) = name.zip(value).and_then(|(name, value)| refused_pragma(name, value)) else {
        return SqliteFailure(code::NOTFOUND);
    };
    let size = why.len() as c_int + 1;
    let message: *mut c_char = unsafe { (sqlite().sqlite3_malloc)(size) }.cast();
    if !message.is_null() {
        unsafe {
            copy_text(why.as_bytes(), message, size);
            words.write(message);
        }
    }
    SqliteFailure(code::ERROR)
}

extern "C" fn sector_size(_: *mut RawFile) -> c_int {
    crate::block::BLOCK as c_int
}

extern "C" fn device_characteristics(_: *mut RawFile) -> c_int {
    IOCAP_SAFE_APPEND | IOCAP_SEQUENTIAL | IOCAP_POWERSAFE_OVERWRITE | IOCAP_SUBPAGE_READ
}
