use std::time::Duration;
use tallyguard_sdk::Error;

/// Why nothing may be done for the caller.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LimitError {
    /// The account is locked, or the limit is used up. Nothing was spent.
    #[error("the limit has been reached; try again in about {} s", retry_after.as_secs())]
    Limited {
        /// An estimate, for people. It is too short if the time servers cannot be reached.
        retry_after: Duration,
    },
    /// The call failed. If it is in doubt, it may have spent what it asked for.
    #[error(transparent)]
    Volume(#[from] Error),
}
