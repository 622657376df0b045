//! Telling the volume's failures from SQLite's own.

use rusqlite::ErrorCode;
use tallyguard_sdk::Code;

/// Why a call on a sealed database failed.
///
/// SQLite reports a fenced instance or an unreachable mesh as a bare I/O error. Converting that
/// with `?` or `from`, on the thread that made the call, recovers the volume's own error.
#[derive(Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The volume failed the call, or a sealed database does not allow it.
    #[error(transparent)]
    Volume(#[from] tallyguard_sdk::Error),
    /// SQLite failed it, as it would on any file.
    #[error(transparent)]
    Sql(rusqlite::Error),
}

impl From<rusqlite::Error> for Error {
    fn from(error: rusqlite::Error) -> Self {
        let code = match &error {
            rusqlite::Error::SqliteFailure(error, _)
            | rusqlite::Error::SqlInputError { error, .. } => Some(error.extended_code.get()),
            _ => None,
        };
        code.and_then(tallyguard_vfs::cause_of).map_or(Self::Sql(error), Self::Volume)
    }
}

impl Error {
    /// The failure's stable name, which also gives an exit code.
    pub fn code(&self) -> Code {
        match self {
            Self::Volume(error) => error.code(),
            Self::Sql(error) => match error.sqlite_error_code() {
                Some(ErrorCode::TooBig | ErrorCode::DiskFull) => Code::TooLarge,
                _ => Code::BadRequest,
            },
        }
    }

    /// Whether a commit may still land. Read to find out.
    pub fn in_doubt(&self) -> bool {
        matches!(self, Self::Volume(error) if error.in_doubt())
    }

    /// Whether the failure undid the whole transaction, which refuses every statement until it is
    /// ended. Any other failure of the volume that is not in doubt leaves the transaction untouched.
    pub fn rolled_back(&self) -> bool {
        matches!(self, Self::Volume(error) if error.rolled_back())
    }
}
