//! What passes between a platform and a launch that has an *enclosure*: private namespaces, under a
//! user of their own, in which an unmodified program runs.
//!
//! The platform starts the measured image twice, with the same arguments, and tells each process its
//! [`LaunchPart`] on its standard input. One is the enclave. The other is the enclosure's first
//! process, which gets no credentials. It receives [`Unpack`] and answers [`UnpackOutcome`], and from
//! then on its standard input leads to the enclave.

use serde::{Deserialize, Serialize};
use std::path::PathBuf;

/// A program's manifest asks for an enclosure by having this among its signed arguments.
pub const ARGUMENT: &str = "tallyguard:enclosure";

/// In the enclosure these are empty and writable. The rest of its root is read-only.
pub const SCRATCH_FOLDERS: [&str; 2] = ["tmp", "dev/shm"];

#[derive(Debug, Serialize, Deserialize)]
pub enum LaunchPart {
    /// [`Enclosed`] follows, before the handover.
    Enclave,
    FirstProcess,
}

/// Comes with the manifest's first further file. The working directory will become the root.
#[derive(Debug, Serialize, Deserialize)]
pub struct Unpack;

/// Where in the new root to mount the enclave's file system, or why there is no root.
pub type UnpackOutcome = Result<PathBuf, String>;

/// Comes with the FUSE device of the mount, a socket to the first process, and a file that takes the mount's
/// read-ahead in KiB. The kernel keeps that only if it is written after FUSE's handshake.
#[derive(Debug, Serialize, Deserialize)]
pub struct Enclosed {
    /// The enclosure's user, and its group.
    pub user: u32,
}
