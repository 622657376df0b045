//! TLS to an enclave program that its host can neither read, redirect nor impersonate.
//!
//! The program makes a [`ProgramChannel`], serves TLS with it, and answers requests for its quote.
//! A client calls [`attest`] before it sends a secret, or has an [`AttestedService`] do so for each
//! launch. `docs/write/channel.md` is the guide.
//!
//! ```no_run
//! use std::time::Duration;
//! use tallyguard_channel::{Trust, attest};
//!
//! let trust = Trust::load("mesh".as_ref(), "limiter", "pins")?;
//! let server = attest("https://localhost:8443", &trust, Duration::from_secs(10))?;
//! let config: rustls::ClientConfig = server.client_config(None);
//! # Ok::<(), tallyguard_channel::ChannelError>(())
//! ```
#![forbid(unsafe_code)]
#![warn(missing_docs, clippy::missing_errors_doc)]

mod client;
mod error;
mod identity;
mod program;
mod service;
mod trust;
mod trust_files;
mod verifier;

pub use client::{AttestedServer, attest, read_quote};
pub use error::ChannelError;
pub use identity::{KeyPin, TlsIdentity};
pub use program::{ChannelQuote, ProgramChannel, QUOTE_PATH};
pub use rustls;
pub use service::AttestedService;
pub use trust::Trust;
