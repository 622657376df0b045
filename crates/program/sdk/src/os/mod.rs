//! The real disk and link, and how a program in an enclave comes by them.

mod damage_report;
mod dir_disk;
mod directory;
mod former;
mod growing;
mod held;
mod host_log;
mod inherited;
mod listeners;
mod lost;
mod maker;
mod needed;
mod notice;
mod open_segments;
mod padding;
mod port;
mod port_owner;
mod promotion;
mod reserve;
mod room;
mod room_answer;
mod segment_files;
mod segment_hashes;
mod settings;
mod stamps;
mod store_addresses;
mod store_sockets;
mod stored;
mod synced;
mod tcp_link;
mod tcp_stores;

pub use crate::signals::with_signals_blocked;
pub use dir_disk::{DirDisk, DiskThreads};
pub use directory::Directory;
pub(crate) use growing::write_blocks_in_place;
pub(crate) use held::HeldFiles;
pub use host_log::tell_host;
pub(crate) use inherited::InheritedFiles;
pub(crate) use maker::{
    fixed_length, hold_as_maker, is_held_by_its_maker, post_fixed_length, posted_length,
};
pub(crate) use notice::LockNotice;
pub use port::SharedPort;
pub use promotion::Promotion;
pub use settings::{HostSettings, setting};
pub(crate) use stamps::BootStamps;
pub(crate) use synced::SyncedBytes;
pub use tcp_link::TcpLink;
pub use tcp_stores::TcpStores;

use crate::copies::CopiesDisk;
use crate::driver::Driver;
use crate::format::bare_name;
use crate::instance::Purpose;
use crate::{Booted, Code, Error, Options, Volume};
use std::sync::Arc;
use tallyguard_enclave::{DefaultPlatform, Enclave, Platform};
use tallyguard_protocol::store_settings::StoreAddresses;

/// Collects this launch's credentials, directory and settings from the platform.
///
/// Only a program that reads [settings](setting) needs it. Call it first thing in `main`, before
/// anything reads standard input, and give the result to [`open_in`]. On a platform of your own,
/// call its [`Platform::enter`] instead.
///
/// # Errors
/// The alarm [`Refusal::NotAttested`](crate::Refusal::NotAttested) if no platform launched this
/// process, and [`Error::BadLaunch`] on a second call.
pub fn enter() -> Result<Enclave, Error> {
    let enclave = DefaultPlatform::default().enter()?;
    port::note_launch(&enclave);
    Ok(enclave)
}

/// Opens the volume that this program's manifest names. Call it first thing in `main`,
/// before anything reads standard input. A launch opens its volume only once.
///
/// Under `tallyguard run --standby`, it first waits as a [`Standby`](crate::Standby).
///
/// # Errors
/// Those of [`enter`] and [`open_in`].
pub async fn open_in_enclave() -> Result<Volume, Error> {
    open_in(enter()?).await
}

/// Like [`open_in_enclave`], for a program that has entered its enclave by itself.
///
/// # Errors
/// [`Error::BadLaunch`] if the host's settings are not valid, and those of [`Volume::open`].
pub async fn open_in(enclave: Enclave) -> Result<Volume, Error> {
    let purpose = if is_standby(&enclave)? { Purpose::Standby } else { Purpose::Serve };
    if purpose == Purpose::Standby && !has_copies(&enclave) {
        let (link, options) = connect(&enclave)?;
        let disk = own_disk(&enclave, purpose)?;
        return promotion::stand_by(enclave, disk, link, options).await;
    }
    Volume::claim(start(enclave, purpose)?).await
}

/// Like [`crate::verify`], on the enclave's own directory.
///
/// # Errors
/// Those of [`open_in`], and [`Error::BadRequest`] if the volume is on the [bare API](crate::bare).
pub async fn verify_in(enclave: Enclave) -> Result<Booted, Error> {
    let (dir, key) = (enclave.dir.clone(), enclave.credentials.sealing_key.clone());
    let verdict = start(enclave, Purpose::Verify)?.booted().await;
    let blames_files = verdict.as_ref().is_err_and(|error| {
        matches!(error.code(), Code::Missing | Code::Stale | Code::Forked | Code::Corrupt)
    });
    let is_bare = |name: &String| bare_name::is_own(name, &key);
    if blames_files && dir.list().map_err(Error::disk)?.iter().any(is_bare) {
        let why = "this volume keeps its own files, which only its program can check; launch that with `run --verify`";
        return Err(Error::BadRequest(why.into()));
    }
    verdict
}

fn start(enclave: Enclave, purpose: Purpose) -> Result<Arc<Driver>, Error> {
    let (link, options) = connect(&enclave)?;
    if has_copies(&enclave) {
        let disk = disk_over_stores(&enclave, &link, options)?;
        return Driver::start(enclave.credentials, disk, link, options, purpose);
    }
    let disk = own_disk(&enclave, purpose)?;
    Driver::start(enclave.credentials, disk, link, options, purpose)
}

fn has_copies(enclave: &Enclave) -> bool {
    enclave.credentials.identity().manifest.copies().is_some()
}

fn disk_over_stores(
    enclave: &Enclave,
    link: &TcpLink,
    options: Options,
) -> Result<CopiesDisk, Error> {
    let addresses = setting(enclave, StoreAddresses::SETTING)?.ok_or_else(|| {
        let name = StoreAddresses::SETTING;
        Error::BadLaunch(format!("the volume has copies, but the host's setting {name} is missing"))
    })?;
    let stores = TcpStores::beside(link, &enclave.credentials, addresses).map_err(no_threads)?;
    CopiesDisk::new(&enclave.credentials, stores.following(enclave.dir.clone()), options)
}

fn own_disk(enclave: &Enclave, purpose: Purpose) -> Result<DirDisk, Error> {
    let open = if purpose == Purpose::Verify { Directory::to_verify } else { Directory::new };
    DirDisk::with_own_threads(open(enclave.dir.clone())).map_err(no_threads)
}

pub(crate) fn is_standby(enclave: &Enclave) -> Result<bool, Error> {
    Ok(setting(enclave, HostSettings::STANDBY)?.unwrap_or(false))
}

/// Connects to the agent that the host's settings name.
fn connect(enclave: &Enclave) -> Result<(TcpLink, Options), Error> {
    if setting::<String>(enclave, HostSettings::VERIFY)?.is_some() {
        let why = "--verify is for a program that keeps its own files; use `volume verify`";
        return Err(Error::BadLaunch(why.into()));
    }
    connect_with(enclave, &enclave.settings)
}

pub(crate) fn connect_with(
    enclave: &Enclave,
    settings: &[u8],
) -> Result<(TcpLink, Options), Error> {
    crate::check_process()?;
    port::note_launch(enclave);
    let (agent, options) = HostSettings::read(settings)?;
    Ok((TcpLink::connect(agent).map_err(no_threads)?, options))
}

fn no_threads(error: std::io::Error) -> Error {
    Error::io("cannot start the volume's threads", error)
}
