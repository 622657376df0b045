//! The SDK's errors as C sees them, and the guard round every call.

use crate::memory::{c_text, give};
use std::ffi::{c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind};
use tallyguard_sdk::{Code, Error};
use tallyguard_sqlite::{SqlError, SqlErrorKind};

const SQLITE_INTERRUPT: c_int = 9;

/// How a call ended. From TG_MISSING on, the boot was refused: stop, and tell a person. TG_CORRUPT can also come from
/// a read of a damaged block, and is then not `fatal`.
#[repr(C)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum tg_code {
    TG_OK = 0,
    /// A condition of a batch did not hold, so the batch changed nothing.
    TG_CONFLICT = 1,
    /// The host's disk failed.
    TG_IO = 2,
    TG_TOO_LARGE = 3,
    TG_BAD_REQUEST = 4,
    /// No majority of the mesh answered in time. Try again.
    TG_UNAVAILABLE = 5,
    /// A newer instance owns the volume. Stop.
    TG_FENCED = 6,
    /// The account is locked, or its limit is used up. Nothing was spent.
    TG_LIMITED = 7,
    /// A statement failed as it would on any file. The next three are such failures too.
    TG_SQL_ERROR = 50,
    TG_SQL_CONSTRAINT = 51,
    /// Another connection or a closure had the lock until the busy timeout.
    TG_SQL_BUSY = 52,
    TG_SQL_INTERRUPTED = 53,
    TG_MISSING = 100,
    TG_STALE = 101,
    TG_FORKED = 102,
    TG_CORRUPT = 103,
    TG_DESTROYED = 104,
    TG_WRONG_MESH = 105,
    TG_NOT_ATTESTED = 106,
    TG_VERSION_TOO_LOW = 107,
    TG_MOVED = 108,
    TG_MESH_BEHIND = 109,
    TG_WRONG_PROGRAM = 110,
    TG_REVOKED = 111,
    TG_CELL_FULL = 112,
    /// A refusal that this header does not list. The error's `name` says which.
    TG_REFUSED = 199,
}

/// Why a call failed. It holds no pointer, so there is nothing to free.
#[repr(C)]
pub struct tg_error {
    pub code: tg_code,
    /// The write may still land. If this is false, the call changed nothing and never will.
    pub in_doubt: bool,
    /// The instance has ended, and every later call will fail too.
    pub fatal: bool,
    /// What the program should exit with, so that its supervisor knows whether to restart it.
    pub exit_code: u8,
    /// The code's stable name, such as "fenced".
    pub name: [c_char; 32],
    /// A sentence for a person, in UTF-8.
    pub message: [c_char; 512],
    /// The failure undid the whole SQL transaction that the call was part of. Unless the call was to
    /// end that, it takes only ROLLBACK from now on.
    pub rolled_back: bool,
    /// SQLite's extended result code, such as 2067 for SQLITE_CONSTRAINT_UNIQUE, or else 0.
    pub sqlite_code: c_int,
}

// Callers allocate it, so its size is fixed for as long as the library's soname is.
const _: () = assert!(size_of::<tg_error>() == 556);

impl tg_error {
    pub(crate) const NONE: Self = Self {
        code: tg_code::TG_OK,
        in_doubt: false,
        fatal: false,
        exit_code: 0,
        name: [0; _],
        message: [0; _],
        rolled_back: false,
        sqlite_code: 0,
    };

    /// Of a call that changed nothing, on an instance that goes on.
    fn harmless(code: tg_code, name: &str, message: &str) -> Self {
        Self { code, exit_code: 1, name: c_text(name), message: c_text(message), ..Self::NONE }
    }
}

impl tg_code {
    /// As opposed to a success, an answer such as a conflict, or a mistake of the program's.
    pub(crate) fn is_failure_of_volume(self) -> bool {
        matches!(self, Self::TG_IO | Self::TG_TOO_LARGE | Self::TG_UNAVAILABLE | Self::TG_FENCED)
            || self as u32 >= Self::TG_MISSING as u32
    }
}

impl From<Code> for tg_code {
    fn from(code: Code) -> Self {
        match code.as_str() {
            "io" => Self::TG_IO,
            "too_large" => Self::TG_TOO_LARGE,
            "bad_request" => Self::TG_BAD_REQUEST,
            "unavailable" => Self::TG_UNAVAILABLE,
            "fenced" => Self::TG_FENCED,
            "missing" => Self::TG_MISSING,
            "stale" => Self::TG_STALE,
            "forked" => Self::TG_FORKED,
            "corrupt" => Self::TG_CORRUPT,
            "destroyed" => Self::TG_DESTROYED,
            "wrong_mesh" => Self::TG_WRONG_MESH,
            "not_attested" => Self::TG_NOT_ATTESTED,
            "version_too_low" => Self::TG_VERSION_TOO_LOW,
            "moved" => Self::TG_MOVED,
            "mesh_behind" => Self::TG_MESH_BEHIND,
            "wrong_program" => Self::TG_WRONG_PROGRAM,
            "revoked" => Self::TG_REVOKED,
            "cell_full" => Self::TG_CELL_FULL,
            _ => Self::TG_REFUSED,
        }
    }
}

pub(crate) enum CallFailure {
    Sdk(Error),
    /// The index of the condition that did not hold.
    Conflict(usize),
    /// A write passed a limit, and the mesh has not confirmed the figures.
    OverLimit,
    Sql(SqlError),
    /// A code, its name and a message, of a call that changed nothing.
    Harmless(tg_code, &'static str, String),
}

impl From<tallyguard_sqlite::Error> for CallFailure {
    fn from(error: tallyguard_sqlite::Error) -> Self {
        match error {
            tallyguard_sqlite::Error::Volume(error) => Self::Sdk(error),
            tallyguard_sqlite::Error::Sql(error) => Self::Sql(error),
            other => Self::Sdk(Error::BadRequest(other.to_string())),
        }
    }
}

impl From<SqlError> for tg_error {
    fn from(error: SqlError) -> Self {
        use SqlErrorKind::{Callback, FailedTransaction, Sqlite};
        let (sqlite_code, kind, rolled_back) = (error.result_code(), error.kind, error.rolled_back);
        let error = tallyguard_sqlite::Error::Sql(error);
        let (code, name) = match kind {
            _ if error.is_constraint_violation() => (tg_code::TG_SQL_CONSTRAINT, "sql_constraint"),
            _ if error.is_busy() => (tg_code::TG_SQL_BUSY, "sql_busy"),
            Sqlite(SQLITE_INTERRUPT) => (tg_code::TG_SQL_INTERRUPTED, "sql_interrupted"),
            Sqlite(_) | Callback | FailedTransaction if error.code() == Code::BadRequest => {
                (tg_code::TG_SQL_ERROR, "sql_error")
            }
            _ => (error.code().into(), error.code().as_str()),
        };
        Self { sqlite_code, rolled_back, ..Self::harmless(code, name, &error.to_string()) }
    }
}

impl From<Error> for CallFailure {
    fn from(error: Error) -> Self {
        Self::Sdk(error)
    }
}

impl From<CallFailure> for tg_error {
    fn from(failure: CallFailure) -> Self {
        match failure {
            CallFailure::Sdk(error) => Self {
                code: error.code().into(),
                in_doubt: error.in_doubt(),
                fatal: error.is_fatal(),
                exit_code: error.code().exit_code(),
                name: c_text(error.code().as_str()),
                message: c_text(&error.to_string()),
                rolled_back: error.rolled_back(),
                sqlite_code: 0,
            },
            CallFailure::Conflict(index) => Self::harmless(
                tg_code::TG_CONFLICT,
                "conflict",
                &format!("the condition at index {index} does not hold"),
            ),
            CallFailure::Sql(error) => error.into(),
            CallFailure::Harmless(code, name, message) => Self::harmless(code, name, &message),
            CallFailure::OverLimit => Self::harmless(
                tg_code::TG_TOO_LARGE,
                Code::TooLarge.as_str(),
                "a key, a value, the transaction or the volume would be over its limit",
            ),
        }
    }
}

/// Runs the body of an exported function, and reports how it ended. No panic unwinds into C.
pub(crate) unsafe fn report(
    error: *mut tg_error,
    body: impl FnOnce() -> Result<(), CallFailure>,
) -> tg_code {
    let panicked = |_| {
        let bug = std::io::Error::other("a bug made the Tallyguard library panic").into();
        Err(Error::InDoubt(Box::new(bug)).into())
    };
    let Err(failure) = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(panicked) else {
        return tg_code::TG_OK;
    };
    let details = tg_error::from(failure);
    let code = details.code;
    unsafe { give(error, details) };
    code
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::mem::MaybeUninit;

    #[test]
    fn a_panic_becomes_a_fatal_error_that_is_in_doubt() {
        let mut error = MaybeUninit::uninit();
        assert_eq!(unsafe { report(error.as_mut_ptr(), || panic!("a bug")) }, tg_code::TG_IO);
        let error = unsafe { error.assume_init() };
        assert!(error.in_doubt && error.fatal);
    }

    #[test]
    fn a_long_message_stays_a_string_of_whole_characters() {
        assert_eq!(c_text::<5>("aé€"), b"a\xc3\xa9\0\0".map(|byte| byte as c_char));
    }
}
