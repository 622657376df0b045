//! The real disk and link, and how a program in an enclave comes by them.

mod dir_disk;
mod directory;
mod needed;
mod tcp_link;

pub use dir_disk::{DirDisk, DiskThreads};
pub use directory::Directory;
pub use tcp_link::TcpLink;

use crate::driver::Driver;
use crate::instance::Purpose;
use crate::{Booted, Error, Options, Volume};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_enclave::{Enclave, Platform, StandIn};

/// What the host tells a program at launch, as JSON. It can slow a program, but not mislead it.
///
/// Other fields are ignored, so a program may read settings of its own from the same object.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct HostSettings {
    /// The host's agent, or anything else that relays parcels.
    pub agent: SocketAddr,
    /// See [`Options::timeout`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_s: Option<f64>,
}

impl HostSettings {
    fn read(json: &[u8]) -> Result<(SocketAddr, Options), Box<dyn std::error::Error>> {
        let Self { agent, timeout_s } = serde_json::from_slice(json)?;
        let mut options = Options::default();
        if let Some(seconds) = timeout_s {
            options.timeout = Duration::try_from_secs_f64(seconds)?;
        }
        Ok((agent, options))
    }
}

/// Opens the volume that this program's manifest names. Call it first thing in `main`,
/// before anything reads standard input. A launch opens its volume only once.
pub async fn open_in_enclave() -> Result<Volume, Error> {
    open_in(StandIn.enter()?).await
}

/// Like [`open_in_enclave`], for a program that has entered its enclave by itself.
pub async fn open_in(enclave: Enclave) -> Result<Volume, Error> {
    Volume::claim(start(enclave, Purpose::Serve)?).await
}

/// Like [`crate::verify`], on the enclave's own directory.
pub async fn verify_in(enclave: Enclave) -> Result<Booted, Error> {
    start(enclave, Purpose::Verify)?.booted().await
}

fn start(enclave: Enclave, purpose: Purpose) -> Result<Arc<Driver>, Error> {
    let (agent, options) = HostSettings::read(&enclave.settings)
        .map_err(|why| Error::BadLaunch(format!("the host's settings are not valid: {why}")))?;
    let failed = |why| Error::Io(format!("cannot start the volume's threads: {why}"));
    // One thread for the log and one for checkpoints.
    let disk = DiskThreads::spawn(2).map_err(failed)?.disk(enclave.dir);
    let link = TcpLink::connect(agent).map_err(failed)?;
    Driver::start(enclave.credentials, disk, link, options, purpose)
}
