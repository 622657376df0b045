//! What a host and its platform say to each other. Each connection carries one launch.

use rustix::io::Errno;
use rustix::process::{Signal, pidfd_send_signal};
use serde::{Deserialize, Deserializer, Serialize};
use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use tallyguard_enclave::channel;
use tallyguard_protocol::ids::{Hash, PublicKey};
use tallyguard_protocol::manifest::{MAX_FILES, SignedManifest};

/// Comes with five open files: the image, the directory and the three standard streams.
/// One `FurtherFile` follows for each file that the manifest names.
#[derive(Debug, Serialize, Deserialize)]
pub struct LaunchRequest {
    pub manifest: SignedManifest,
    pub settings: Vec<u8>,
}

/// Comes with one open file.
#[derive(Debug, Serialize, Deserialize)]
pub struct FurtherFile;

impl FurtherFile {
    pub fn send_all(socket: impl AsFd, files: &[impl AsFd]) -> io::Result<()> {
        files.iter().try_for_each(|file| channel::send(&socket, &Self, &[file.as_fd()]))
    }

    pub fn receive_all(socket: impl AsFd, count: usize) -> io::Result<Vec<File>> {
        if count > MAX_FILES {
            return Err(io::Error::other("the manifest names too many files"));
        }
        (0..count).map(|_| channel::receive(&socket).map(|(Self, [file])| file.into())).collect()
    }
}

/// The answer to an empty request.
#[derive(Debug, Serialize, Deserialize)]
pub struct SignerFloor(pub u32);

/// Follows [`SignerFloor`]. A host of release 0.6 asks a shim nothing until it has read this.
#[derive(Debug, Serialize, Deserialize)]
pub struct ShimsReport;

/// From a host to its enclave's shim. Comes with a socket for the [`LaunchReport`].
#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum HostWish {
    /// It is an empty message, and the only one that shims up to release 0.6 take.
    Report,
    /// A host cannot itself signal a process outside its own PID namespace.
    Signal(EnclaveSignal),
}

impl<'de> Deserialize<'de> for HostWish {
    fn deserialize<D: Deserializer<'de>>(message: D) -> Result<Self, D::Error> {
        Ok(EnclaveSignal::deserialize(message).map_or(Self::Report, Self::Signal))
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum EnclaveSignal {
    Kill,
    Terminate,
    Interrupt,
    Pause,
    Resume,
}

impl EnclaveSignal {
    /// Signalling an enclave that has exited does nothing.
    pub fn send(self, process: impl AsFd) -> rustix::io::Result<()> {
        let signal = match self {
            Self::Kill => Signal::KILL,
            Self::Terminate => Signal::TERM,
            Self::Interrupt => Signal::INT,
            Self::Pause => Signal::STOP,
            Self::Resume => Signal::CONT,
        };
        match pidfd_send_signal(process, signal) {
            Err(Errno::SRCH) => Ok(()),
            sent => sent,
        }
    }
}

/// How far an enclave has come.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LaunchReport {
    /// It surely has not begun to open its volume.
    pub lacks_volume: bool,
    /// It has its host's limits, and is in its cgroups. Only a program is given those.
    pub has_hosts_share: bool,
}

/// The enclave's process id. After `Ok` come [`ProcessHandle`] and, in the end, [`Exited`].
pub type LaunchReply = Result<u32, LaunchError>;

/// Comes with a pidfd, which cannot come to mean another process as an id can.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProcessHandle;

/// A raw wait status.
#[derive(Debug, Serialize, Deserialize)]
pub struct Exited(pub i32);

/// Follows [`Exited`]. It is an empty message if the enclave never got its credentials.
#[derive(Debug, Clone, Copy, Serialize)]
#[serde(untagged)]
pub enum LastReport {
    NoHandover,
    HandedOver(LaunchReport),
}

impl<'de> Deserialize<'de> for LastReport {
    fn deserialize<D: Deserializer<'de>>(message: D) -> Result<Self, D::Error> {
        Ok(LaunchReport::deserialize(message).map_or(Self::NoHandover, Self::HandedOver))
    }
}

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
    #[error("the platform refused the launch: {name:?} hashes to {found:.16}, not {signed:.16}")]
    WrongFile { name: String, signed: Hash, found: Hash },
}

impl From<io::Error> for LaunchError {
    fn from(error: io::Error) -> Self {
        Self::Io(error.to_string())
    }
}
