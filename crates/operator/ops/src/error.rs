//! The two kinds of error that a caller treats specially.

use rustix::io::Errno;
use std::io::{self, ErrorKind};
use std::path::Path;

/// An argument, the config or a document is wrong. Trying again will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub String);

/// The nodes that are needed did not answer in time. Trying again may help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// [`Invalid`] only if the path or the content is at fault. Any other error may pass, and a service
/// that exits for an [`Invalid`] is not started again.
pub(crate) fn unreadable(path: &Path, error: io::Error) -> anyhow::Error {
    use ErrorKind::*;
    let is_at_fault = match error.kind() {
        NotFound | PermissionDenied | IsADirectory | NotADirectory | InvalidFilename
        | InvalidInput | InvalidData => true,
        _ => Errno::from_io_error(&error) == Some(Errno::LOOP),
    };
    match is_at_fault {
        true => Invalid(format!("cannot read {path:?}: {error}")).into(),
        false => anyhow::Error::from(error).context(format!("cannot read {path:?}")),
    }
}

/// Formats an [`Invalid`].
#[macro_export]
macro_rules! invalid {
    ($($text:tt)*) => { ::anyhow::Error::from($crate::Invalid(format!($($text)*))) };
}

/// Formats an [`Unavailable`].
#[macro_export]
macro_rules! unavailable {
    ($($text:tt)*) => { ::anyhow::Error::from($crate::Unavailable(format!($($text)*))) };
}
