//! What a host tells its store and its programs about stores. None of it is signed. The link to an
//! address proves who listens there, and with the rest a host can harm only its own store, as it could anyway.

use crate::cell::CellRef;
use crate::group::COPIES;
use crate::ids::{Hash, MachineTag, PublicKey, VolumeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

/// It ends the name of the folder that `volume seed` fills in a store's directory. The store removes one that is not
/// locked.
pub const SEED_SUFFIX: &str = ".seed";

/// What the host tells a store at launch, as JSON.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreSettings {
    /// The host's agent, through which the store reads heads.
    pub agent: SocketAddr,
    pub listen: SocketAddr,
    #[serde(default)]
    pub metrics: Option<SocketAddr>,
    pub briefing: HostBriefing,
    /// The bytes that volumes' quotas are reserved from. By default, the filesystem's size.
    #[serde(default)]
    pub capacity: Option<u64>,
}

/// What changes while a store runs. Each line of its standard input is a new one, as JSON.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostBriefing {
    pub stores: StoreAddresses,
    /// The present identity of each cell. A volume's manifest may be older than these, or forged.
    pub cells: Vec<CellRef>,
    /// Of those cells. It dates the export, since each recovery takes a higher one than any cell has.
    #[serde(default)]
    pub highest_generation: u16,
    /// The hashes of the groups that this store's volumes can have.
    pub groups: Vec<Hash>,
    /// For each replaced group of this store, by its hash, the zones in which a later one has another machine.
    #[serde(default)]
    pub changed_zones: BTreeMap<Hash, [bool; COPIES]>,
    /// Signing keys with a lower serial are retired.
    pub signer_floor: u32,
    /// The store asks the cells too, but may start while those are away.
    #[serde(default)]
    pub revoked: BTreeSet<MachineTag>,
    /// Those of the store's volumes that a cell signed as destroyed before it was given up.
    #[serde(default)]
    pub tombstones: BTreeSet<VolumeId>,
}

/// Where each machine's store listens. As text it is `KEY=ADDRESS,KEY=ADDRESS`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct StoreAddresses(pub BTreeMap<PublicKey, SocketAddr>);

impl StoreAddresses {
    /// The name of the setting that gives these to a program.
    pub const SETTING: &str = "tallyguard.stores";
    /// The name of the file, in such a program's directory, that has any later ones.
    pub const FILE: &str = "stores";
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not a machine's key, an equals sign and an address")]
pub struct BadStoreAddress(String);

impl FromStr for StoreAddresses {
    type Err = BadStoreAddress;

    fn from_str(text: &str) -> Result<Self, BadStoreAddress> {
        let parse = |entry: &str| {
            let (machine, address) = entry.split_once('=')?;
            Some((machine.parse().ok()?, address.parse().ok()?))
        };
        let entries = text.split_terminator(',');
        let entries = entries.map(|it| parse(it).ok_or_else(|| BadStoreAddress(it.into())));
        entries.collect::<Result<_, _>>().map(Self)
    }
}

impl fmt::Display for StoreAddresses {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.0.iter().map(|(machine, address)| format!("{machine}={address}"));
        f.write_str(&Vec::from_iter(entries).join(","))
    }
}

impl From<StoreAddresses> for String {
    fn from(addresses: StoreAddresses) -> Self {
        addresses.to_string()
    }
}

impl TryFrom<String> for StoreAddresses {
    type Error = BadStoreAddress;

    fn try_from(text: String) -> Result<Self, BadStoreAddress> {
        text.parse()
    }
}
