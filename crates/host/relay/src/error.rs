//! Why a relay cannot start or go on.

use std::io;

/// The most nodes and gateways that one relay can be given.
pub(crate) const MAX_UPSTREAMS: usize = 1024;

#[derive(Debug, thiserror::Error)]
pub enum RelayError {
    #[error("the relay has nowhere to send to; give it a cell's nodes, or gateways")]
    NoUpstream,
    #[error("a cell is listed with no node")]
    EmptyCell,
    #[error("a relay takes at most {MAX_UPSTREAMS} nodes and gateways, not {0}")]
    TooManyUpstreams(usize),
    #[error("{0:?} is not an address; write host:port, such as node-1.example:7400 or [::1]:7400")]
    BadAddress(String),
    #[error(
        "this process may open {limit} files, and the relay needs {reserved} before its first \
         client; raise the limit"
    )]
    TooFewFiles { limit: usize, reserved: usize },
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: String, cause: io::Error },
    #[error("the relay's event loop failed: {0}")]
    EventLoop(#[from] io::Error),
}
