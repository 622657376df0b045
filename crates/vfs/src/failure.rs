//! SQLite passes on only a result code, so the volume's error waits here for the caller to ask.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::c_int;
use tallyguard_sdk::Error;

/// SQLite's result codes, from `sqlite3.h`.
pub mod code {
    use std::ffi::c_int;

    pub const OK: c_int = 0;
    pub const ERROR: c_int = 1;
    pub const BUSY: c_int = 5;
    pub const READONLY: c_int = 8;
    pub const INTERRUPT: c_int = 9;
    pub const IOERR: c_int = 10;
    pub const NOTFOUND: c_int = 12;
    pub const FULL: c_int = 13;
    pub const CANTOPEN: c_int = 14;
    pub const PROTOCOL: c_int = 15;
    pub const AUTH: c_int = 23;
    pub const BUSY_SNAPSHOT: c_int = BUSY | 2 << 8;
    pub const IOERR_READ: c_int = IOERR | 1 << 8;
    pub const IOERR_SHORT_READ: c_int = IOERR | 2 << 8;
    pub const IOERR_WRITE: c_int = IOERR | 3 << 8;
    pub const IOERR_RDLOCK: c_int = IOERR | 9 << 8;
    pub const IOERR_COMMIT_ATOMIC: c_int = IOERR | 30 << 8;
}

/// The codes that SQLite may report a failure with, and its cause.
type CodedCause = (BTreeSet<c_int>, Error);

thread_local! {
    static LAST: RefCell<Option<CodedCause>> = const { RefCell::new(None) };
    /// That of each piece of code which another has cut into, the innermost last.
    static SET_ASIDE: RefCell<Vec<Option<CodedCause>>> = const { RefCell::new(Vec::new()) };
}

/// A result code for SQLite.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SqliteFailure(pub c_int);

impl SqliteFailure {
    /// Records `cause`, for [`cause_of`].
    pub fn new(code: c_int, cause: Error) -> Self {
        Self::also_as(code, code, cause)
    }

    /// For a failure that SQLite may drop, and report `other` in its place.
    pub fn also_as(code: c_int, other: c_int, cause: Error) -> Self {
        // SQLite may be called while the thread's locals are being destroyed.
        let _ = LAST.try_with(|last| {
            // The rollback after a failure may meet it again, under a code that nobody is given.
            let same = last.take().filter(|(_, earlier)| *earlier == cause && cause.rolled_back());
            let mut codes = same.map(|(codes, _)| codes).unwrap_or_default();
            codes.extend([code, code & 0xff, other]);
            last.replace(Some((codes, cause)));
        });
        Self(code)
    }

    pub fn refusal(code: c_int, why: impl Into<String>) -> Self {
        Self::new(code, Error::BadRequest(why.into()))
    }

    pub fn reading(cause: Error) -> Self {
        Self::new(code::IOERR_READ, cause)
    }

    pub fn writing(cause: Error) -> Self {
        Self::new(code_for_writing(&cause), cause)
    }
}

/// Only `FULL` and the `IOERR` codes make SQLite drop its cache after a failed commit.
pub fn code_for_writing(cause: &Error) -> c_int {
    match cause {
        Error::TooLarge { .. } => code::FULL,
        _ if cause.in_doubt() => code::IOERR_COMMIT_ATOMIC,
        _ => code::IOERR_WRITE,
    }
}

/// For a failure that SQLite would drop, so that the caller would take the call for a success.
pub fn end_process(call: &str, cause: &Error) -> ! {
    eprintln!("error: {call} failed, and SQLite has no way to report that: {cause}");
    std::process::exit(cause.code().exit_code().into())
}

/// Sets the last failure aside, or brings it back, so that the code in between cannot take or replace it.
pub fn set_cause_aside(starts: bool) {
    let _ = SET_ASIDE.try_with(|aside| {
        LAST.try_with(|last| {
            if starts {
                aside.borrow_mut().push(last.take());
            } else if let Some(kept) = aside.borrow_mut().pop() {
                last.replace(kept);
            }
        })
    });
}

/// Runs work of our own between a call's failure and its return, which must keep its cause.
pub fn keeping_cause(body: impl FnOnce()) {
    set_cause_aside(true);
    body();
    set_cause_aside(false);
}

/// Whether `cause` says more than that the call did nothing.
pub fn tells_outcome(cause: &Error) -> bool {
    cause.in_doubt() || cause.rolled_back()
}

/// Changes the cause that [`cause_of`] would give for `code`, if there is one.
pub fn amend_cause(code: c_int, amend: impl FnOnce(Error) -> Error) {
    if let Some(cause) = cause_of(code) {
        SqliteFailure::new(code, amend(cause));
    }
}

/// A write starts. If the program interrupts it, SQLite rolls back, and gives the code of our own
/// refusals. So a cause that nobody has asked for must not say then that nothing was done.
pub fn forget_harmless_cause() {
    let _ = LAST.try_with(|last| last.borrow_mut().take_if(|(_, cause)| !tells_outcome(cause)));
}

/// Why a SQLite call on this thread has just failed with `code`, if a sealed database made it fail.
/// The code may be primary or extended. Each cause is given once.
pub fn cause_of(code: c_int) -> Option<Error> {
    LAST.with_borrow_mut(|last| last.take_if(|(codes, _)| codes.contains(&code)))
        .map(|(_, cause)| cause)
}
