use tallyguard_sdk::Code;

/// Why a client has no channel. It has sent nothing but a nonce.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum ChannelError {
    /// Mend the caller's URL or files.
    #[error("{0}")]
    BadArgument(String),
    /// The caller has the authority, but not the floors and revocations that go with it.
    #[error("{0}")]
    NoFloors(String),
    /// Try again. Nobody answered in time, or the program could not confirm that it owns its volume.
    #[error("the server gave no quote: {0}")]
    NoQuote(String),
    /// Whoever answered is not the expected program.
    #[error("the server is not to be trusted: {0}")]
    Untrusted(String),
}

impl ChannelError {
    /// The failure's stable name.
    pub fn code(&self) -> Code {
        match self {
            Self::BadArgument(_) | Self::NoFloors(_) => Code::BadRequest,
            Self::NoQuote(_) => Code::Unavailable,
            Self::Untrusted(_) => Code::NotAttested,
        }
    }
}
