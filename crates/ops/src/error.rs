//! The two kinds of error that a caller treats specially.

/// An argument, the config or a document is wrong. Trying again will not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Invalid(pub String);

/// The nodes that are needed did not answer in time. Trying again may help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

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
