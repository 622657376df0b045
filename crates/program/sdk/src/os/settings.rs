//! What the host tells a program at launch.

use crate::{Error, Options, SpillLimits};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::str::FromStr;
use std::time::Duration;
use tallyguard_enclave::Enclave;

/// What the host tells a program at launch, as JSON. It can slow a program, but not mislead it.
///
/// Other fields are ignored, so a program may read a [`setting`] of its own from the same object.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct HostSettings {
    /// The host's agent, or anything else that relays envelopes.
    pub agent: SocketAddr,
    /// See [`Options::timeout`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_s: Option<f64>,
}

impl HostSettings {
    /// The [`setting`] that makes a launch a [standby](crate::Standby), if it is `true`.
    pub const STANDBY: &str = "tallyguard.standby";
    /// The setting that keeps a volume [wholly in memory](crate::SpillLimits::NEVER), if it is `false`. It does
    /// nothing to a volume that has spilled, or has copies.
    pub const SPILLS: &str = "tallyguard.spills";
    /// The setting that gives [`Options::cache_bytes`], in MiB.
    pub const CACHE_MIB: &str = "tallyguard.cache_mib";
    /// The setting that has a [bare boot](crate::bare) only check its disk, and then end the process. It holds
    /// these settings, which are left out otherwise, so a program that does not know it cannot reach the mesh.
    pub const VERIFY: &str = "tallyguard.verify";
    /// Such a process exits with this if its disk holds the latest state. It may exit 0 for reasons of its own.
    pub const VERIFIED_EXIT: i32 = 86;

    pub(super) fn read(json: &[u8]) -> Result<(SocketAddr, Options), Error> {
        let Self { agent, timeout_s } = serde_json::from_slice(json).map_err(invalid)?;
        let mut options = Options::default();
        if let Some(seconds) = timeout_s {
            options.timeout = Duration::try_from_secs_f64(seconds).map_err(invalid)?;
        }
        if setting_in(json, Self::SPILLS)? == Some(false) {
            options.spills = SpillLimits::NEVER;
        }
        if let Some(mib) = setting_in::<u32>(json, Self::CACHE_MIB)? {
            options.cache_bytes = (mib as usize) << 20;
        }
        Ok((agent, options))
    }

    /// Every [`setting`] in `json`, as text.
    ///
    /// # Errors
    /// [`Error::BadLaunch`] if it is no JSON object.
    pub fn all_in(json: &[u8]) -> Result<BTreeMap<String, String>, Error> {
        let settings: Map<String, Value> = serde_json::from_slice(json).map_err(invalid)?;
        let as_text = |(name, value)| match value {
            Value::Null => None,
            Value::String(text) => Some((name, text)),
            other => Some((name, other.to_string())),
        };
        Ok(settings.into_iter().filter_map(as_text).collect())
    }
}

/// The value that the host gave with `tallyguard run --set NAME=VALUE`, if it gave one.
///
/// A setting is not signed. Let it say where things are, such as a port, and never what to believe.
///
/// ```no_run
/// let enclave = tallyguard_sdk::enter()?;
/// let port: u16 = tallyguard_sdk::setting(&enclave, "port")?.unwrap_or(8080);
/// let volume = tallyguard_sdk::blocking::Volume::open_in(enclave)?;
/// # Ok::<(), tallyguard_sdk::Error>(())
/// ```
///
/// # Errors
/// [`Error::BadLaunch`] if the settings are no JSON object, or the value does not parse as a `T`.
pub fn setting<T: FromStr<Err: Display>>(
    enclave: &Enclave,
    name: &str,
) -> Result<Option<T>, Error> {
    setting_in(&enclave.settings, name)
}

fn setting_in<T: FromStr<Err: Display>>(json: &[u8], name: &str) -> Result<Option<T>, Error> {
    let Some(text) = HostSettings::all_in(json)?.remove(name) else { return Ok(None) };
    text.parse().map(Some).map_err(|why| invalid(format_args!("{name} is {text:?}: {why}")))
}

fn invalid(why: impl Display) -> Error {
    Error::BadLaunch(format!("the host's settings are not valid: {why}"))
}
