//! An HTTPS server on the attested channel. The samples `limiter` and `vault` are built on it.
//!
//! It gives its quote to anybody. The handler sees only whole requests, from callers that it knows.
//!
//! ```no_run
//! use tallyguard_https::{HttpsPort, http::Response};
//!
//! let enclave = tallyguard_sdk::enter()?;
//! // The arguments are signed, so they may name the callers.
//! let callers = std::env::args().skip(1).map(|pin| pin.parse()).collect::<Result<_, _>>()?;
//! let port = HttpsPort::of(&enclave)?;
//! let volume = tallyguard_sdk::blocking::Volume::open_in(enclave)?.pipelined().clone();
//! let ended = port.listen(&volume, callers)?.serve(move |request| {
//!     let saved = volume.put("latest", request.body());
//!     async move { Response::new(format!("{:?}", saved.await).into()) }
//! });
//! std::process::exit(ended.map_or_else(|error| error.code().exit_code().into(), |()| 0));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
#![forbid(unsafe_code)]
#![warn(missing_docs, clippy::missing_errors_doc)]

mod connection;
mod drain;
mod outgoing;
mod packed_headers;
mod port;
mod refusal;
mod server;

pub use bytes::Bytes;
pub use http;
pub use port::HttpsPort;
pub use refusal::{json_response, status_of};
pub use server::HttpsServer;
