//! What the platform hands to this launch. It is collected once, by whichever call needs it first.

use crate::error::{report, tg_code, tg_error};
use crate::handles::lock;
use crate::memory::{place, text, tg_bytes};
use std::collections::BTreeMap;
use std::ffi::c_char;
use std::sync::Mutex;
use tallyguard_sdk::enclave::Enclave;
use tallyguard_sdk::{Error, HostSettings, check_process};
use tallyguard_time::TimeServers;

struct EnteredEnclave {
    /// Copied out, because opening the volume uses the enclave up.
    settings: BTreeMap<String, String>,
    time_servers: Result<TimeServers, Error>,
    enclave: Option<Enclave>,
}

static LAUNCH: Mutex<Option<EnteredEnclave>> = Mutex::new(None);

fn enter() -> Result<EnteredEnclave, Error> {
    let enclave = tallyguard_sdk::enter()?;
    let settings = HostSettings::all_in(&enclave.settings)?;
    Ok(EnteredEnclave { settings, time_servers: TimeServers::of(&enclave), enclave: Some(enclave) })
}

fn with_launch<T>(take: impl FnOnce(&mut EnteredEnclave) -> T) -> Result<T, Error> {
    check_process()?;
    match &mut *lock(&LAUNCH) {
        Some(launch) => Ok(take(launch)),
        unentered => Ok(take(unentered.insert(enter()?))),
    }
}

pub(crate) fn enter_once() -> Result<(), Error> {
    with_launch(|_| ())
}

pub(crate) fn take_enclave() -> Result<Enclave, Error> {
    let reused = || Error::BadLaunch("this launch has already opened its volume".into());
    with_launch(|launch| launch.enclave.take())?.ok_or_else(reused)
}

pub(crate) fn time_servers() -> Result<TimeServers, Error> {
    with_launch(|launch| launch.time_servers.clone())?
}

/// Gives the value of `tallyguard run --set NAME=VALUE`. Its `data` is NULL if the host gave none.
///
/// A setting is not signed. Let it say where things are, such as a port, and never what to believe.
/// A call before tg_open must come from the main thread, before anything reads standard input.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_setting(
    name: *const c_char,
    value: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (value, name) = (place("value", value, tg_bytes::NONE)?, text("name", name)?);
            if let Some(found) = with_launch(|launch| launch.settings.get(name).cloned())? {
                *value = tg_bytes::copy_of(found.as_bytes());
            }
            Ok(())
        })
    }
}
