//! SQLite passes on only a result code, so the volume's error waits here for the caller to ask.

use std::cell::RefCell;
use std::ffi::c_int;
use tallyguard_sdk::Error;

/// SQLite's result codes, from `sqlite3.h`.
pub mod code {
    use std::ffi::c_int;

    pub const OK: c_int = 0;
    pub const ERROR: c_int = 1;
    pub const BUSY: c_int = 5;
    pub const INTERRUPT: c_int = 9;
    pub const IOERR: c_int = 10;
    pub const NOTFOUND: c_int = 12;
    pub const FULL: c_int = 13;
    pub const CANTOPEN: c_int = 14;
    pub const AUTH: c_int = 23;
    pub const IOERR_READ: c_int = IOERR | 1 << 8;
    pub const IOERR_SHORT_READ: c_int = IOERR | 2 << 8;
    pub const IOERR_WRITE: c_int = IOERR | 3 << 8;
    pub const IOERR_RDLOCK: c_int = IOERR | 9 << 8;
    pub const IOERR_COMMIT_ATOMIC: c_int = IOERR | 30 << 8;
}

thread_local! {
    static LAST: RefCell<Option<(c_int, Error)>> = const { RefCell::new(None) };
}

/// A result code for SQLite.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SqliteFailure(pub c_int);

impl SqliteFailure {
    /// Records `cause`, for [`cause_of`].
    pub fn new(code: c_int, cause: Error) -> Self {
        // SQLite may be called while the thread's locals are being destroyed.
        let _ = LAST.try_with(|last| last.replace(Some((code, cause))));
        Self(code)
    }

    pub fn refusal(code: c_int, why: impl Into<String>) -> Self {
        Self::new(code, Error::BadRequest(why.into()))
    }

    pub fn reading(cause: Error) -> Self {
        Self::new(code::IOERR_READ, cause)
    }

    /// Only `FULL` and the `IOERR` codes make SQLite drop its cache after a failed commit.
    pub fn writing(cause: Error) -> Self {
        let code = match cause {
            Error::TooLarge { .. } => code::FULL,
            _ if cause.in_doubt() => code::IOERR_COMMIT_ATOMIC,
            _ => code::IOERR_WRITE,
        };
        Self::new(code, cause)
    }
}

/// Why a SQLite call on this thread has just failed with `code`, if a sealed database made it fail.
/// The code may be primary or extended. Each cause is given once.
pub fn cause_of(code: c_int) -> Option<Error> {
    let matches =
        |(recorded, _): &mut (c_int, Error)| [*recorded, *recorded & 0xff].contains(&code);
    LAST.with_borrow_mut(|last| last.take_if(matches)).map(|(_, cause)| cause)
}
