//! Why a call failed, and what it has left.

use crate::code;
use std::fmt;
use tallyguard_sdk::Code;

/// The result of a call on a sealed database.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call on a sealed database failed.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The volume failed the call, or a sealed database does not allow it.
    #[error(transparent)]
    Volume(#[from] tallyguard_sdk::Error),
    /// It failed as it would on any file.
    #[error(transparent)]
    Sql(#[from] SqlError),
}

/// A failure that is not the volume's.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub struct SqlError {
    /// What went wrong.
    pub kind: SqlErrorKind,
    /// The same, for a person.
    pub message: String,
    /// See [`Error::rolled_back`].
    pub rolled_back: bool,
}

/// What went wrong, if it was not the volume.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum SqlErrorKind {
    /// SQLite's own error, with its extended result code.
    Sqlite(i32),
    /// A function or a collation of the program's has failed.
    Callback,
    /// For a closure's body to roll back with, when nothing has failed.
    Declined,
    /// An earlier error has ended this transaction, which takes only `ROLLBACK`.
    FailedTransaction,
    /// The connection is closed, or this `tx` has outlived its closure.
    Closed,
    /// A function or a collation has called its own connection.
    Reentered,
    /// The call needs a transaction and has none, or the reverse, or would end a closure's.
    Transaction,
    /// The text has a second statement, or a zero byte.
    Text,
    /// The parameters do not fit the statement.
    Parameters,
    /// A query for a row found none.
    NoRows,
    /// A query for exactly one row found more.
    ManyRows,
    /// A row has no such column, or its value does not fit the type that was asked for.
    Conversion,
}

impl SqlError {
    /// SQLite's extended result code, or the nearest one. Its lowest byte is the primary code.
    pub fn result_code(&self) -> i32 {
        match self.kind {
            SqlErrorKind::Sqlite(code) => code,
            SqlErrorKind::Callback | SqlErrorKind::Declined => code::ERROR,
            SqlErrorKind::FailedTransaction => code::ABORT_ROLLBACK,
            SqlErrorKind::Parameters => code::RANGE,
            SqlErrorKind::Conversion => code::MISMATCH,
            _ => code::MISUSE,
        }
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.rolled_back {
            f.write_str(
                "the transaction was rolled back; end it with ROLLBACK, and start it again: ",
            )?;
        }
        f.write_str(&self.message)
    }
}

impl SqlErrorKind {
    /// An error of this kind.
    pub fn because(self, message: impl Into<String>) -> Error {
        SqlError { kind: self, message: message.into(), rolled_back: false }.into()
    }
}

impl Error {
    /// The failure's stable name, which also gives an exit code.
    pub fn code(&self) -> Code {
        match self {
            Self::Volume(error) => error.code(),
            _ if matches!(self.primary_code(), Some(code::TOOBIG | code::FULL)) => Code::TooLarge,
            _ => Code::BadRequest,
        }
    }

    /// Whether the call may have taken effect. Read to find out.
    pub fn in_doubt(&self) -> bool {
        matches!(self, Self::Volume(error) if error.in_doubt())
    }

    /// Whether the failure undid the whole transaction. Unless the call was to end that, it takes
    /// only `ROLLBACK` from now on.
    pub fn rolled_back(&self) -> bool {
        match self {
            Self::Volume(error) => error.rolled_back(),
            Self::Sql(error) => error.rolled_back,
        }
    }

    /// What went wrong, unless it was the volume.
    pub fn sql_kind(&self) -> Option<SqlErrorKind> {
        match self {
            Self::Volume(_) => None,
            Self::Sql(error) => Some(error.kind),
        }
    }

    /// Whether this is `SQLITE_BUSY`: another connection or closure had the lock.
    pub fn is_busy(&self) -> bool {
        self.primary_code() == Some(code::BUSY)
    }

    /// Whether this is `SQLITE_CONSTRAINT`.
    pub fn is_constraint_violation(&self) -> bool {
        self.primary_code() == Some(code::CONSTRAINT)
    }

    pub(crate) fn refusal(why: &str) -> Self {
        tallyguard_sdk::Error::BadRequest(why.into()).into()
    }

    pub(crate) fn primary_code(&self) -> Option<i32> {
        match self.sql_kind()? {
            SqlErrorKind::Sqlite(code) => Some(code & 0xff),
            _ => None,
        }
    }

    /// With neither flag.
    pub(crate) fn bare(self) -> Self {
        use tallyguard_sdk::Error::{InDoubt, RolledBack};
        match self {
            Self::Volume(InDoubt(cause) | RolledBack(cause)) => Self::Volume(*cause),
            Self::Volume(cause) => Self::Volume(cause),
            Self::Sql(error) => SqlError { rolled_back: false, ..error }.into(),
        }
    }

    /// Only a failure of the volume can be in doubt.
    pub(crate) fn doubted(self) -> Self {
        match self {
            Self::Volume(tallyguard_sdk::Error::RolledBack(cause)) => {
                Self::Volume(*cause).doubted()
            }
            Self::Volume(cause) if !cause.in_doubt() => {
                tallyguard_sdk::Error::InDoubt(Box::new(cause)).into()
            }
            other => other,
        }
    }

    /// In doubt, whosever failure it is.
    pub(crate) fn after_a_commit(self) -> Self {
        match self.bare() {
            Self::Sql(error) => Self::refusal(&error.message).doubted(),
            error => error.doubted(),
        }
    }

    pub(crate) fn undone(self) -> Self {
        match self.bare() {
            Self::Volume(cause) => tallyguard_sdk::Error::RolledBack(Box::new(cause)).into(),
            Self::Sql(error) => SqlError { rolled_back: true, ..error }.into(),
        }
    }
}

/// Turns a query's missing row into `None`.
pub trait OptionalExtension<T> {
    /// `Ok(None)` in place of [`SqlErrorKind::NoRows`].
    fn optional(self) -> Result<Option<T>>;
}

impl<T> OptionalExtension<T> for Result<T> {
    fn optional(self) -> Result<Option<T>> {
        match self {
            Err(error) if error.sql_kind() == Some(SqlErrorKind::NoRows) => Ok(None),
            other => other.map(Some),
        }
    }
}
