//! What a host and its platform say to each other. Each connection carries one launch.

use serde::{Deserialize, Serialize};
use std::io;
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::manifest::SignedManifest;

/// An abstract address has no path to be too long, hidden in a private directory, or left behind.
pub fn address(machine: PublicKey) -> String {
    format!("tallyguard/platform/{machine}")
}

/// Comes with five open files: the image, the directory and the three standard streams.
#[derive(Debug, Serialize, Deserialize)]
pub struct Request {
    pub manifest: SignedManifest,
    pub settings: Vec<u8>,
}

/// The enclave's process id. After `Ok` come [`Handle`] and, in the end, [`Exited`].
pub type Reply = Result<u32, LaunchError>;

/// Comes with a pidfd, which cannot come to mean another process as an id can.
#[derive(Debug, Serialize, Deserialize)]
pub struct Handle;

/// A raw wait status.
#[derive(Debug, Serialize, Deserialize)]
pub struct Exited(pub i32);

/// Why no enclave was started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LaunchError {
    #[error("no platform is running for machine {0:.16}")]
    NoPlatform(PublicKey),
    #[error("the platform refused the launch: {0}")]
    Untrusted(String),
    #[error("the platform refused the launch: the image hashes to {found:.16}, not {signed:.16}")]
    WrongImage { signed: Hash, found: Hash },
    #[error("the launch failed: {0}")]
    Io(String),
    #[error("the platform of machine {0:.16} does not answer; it may be stopped or overloaded")]
    NoAnswer(PublicKey),
}

impl From<io::Error> for LaunchError {
    fn from(error: io::Error) -> Self {
        Self::Io(error.to_string())
    }
}
