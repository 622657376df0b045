//! `tallyguard.toml`: where things are. Hosts can edit it, so nothing in it can weaken a promise.

use crate::error::unreadable;
use crate::files::toml_text;
use crate::invalid;
use anyhow::Result;
pub use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use tallyguard_protocol::ids::SeatId;

const MAX_NAME: usize = 64;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The enrolled machine that this copy of the file is on.
    pub machine: Option<Name>,
    pub signing_key: Option<PathBuf>,
    /// Agents use these if there are any, and the nodes otherwise.
    pub gateways: Vec<Address>,
    pub node: NodeConfig,
    pub agent: RelayConfig,
    pub gateway: RelayConfig,
    #[serde(rename = "cell")]
    pub cells: Vec<CellConfig>,
    /// This and the hosts are left out when they are empty, since release 0.6 knows neither.
    #[serde(skip_serializing_if = "StoreConfig::is_empty")]
    pub store: StoreConfig,
    #[serde(rename = "host", skip_serializing_if = "Vec::is_empty")]
    pub hosts: Vec<HostConfig>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreConfig {
    pub dir: Option<PathBuf>,
    pub manifest: Option<PathBuf>,
    /// Where to listen, if not on the address that others dial.
    pub bind: Option<IpAddr>,
    pub metrics: Option<SocketAddr>,
}

impl StoreConfig {
    fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// A machine that runs a store. Only the signer's copy of this decides who keeps a volume.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostConfig {
    pub machine: Name,
    pub zone: String,
    pub store: Address,
    /// How much of its disk volumes may reserve.
    pub capacity: ByteSize,
    /// It is to leave its group. Its store serves until its volumes have been signed for another.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draining: bool,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub data_dir: Option<PathBuf>,
    pub image: Option<PathBuf>,
    pub manifest: Option<PathBuf>,
    /// Where to listen, if not on the address that others dial.
    pub bind: Option<IpAddr>,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RelayConfig {
    pub listen: Option<Address>,
    pub metrics: Option<Address>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CellConfig {
    pub name: Name,
    #[serde(rename = "seat")]
    pub seats: Vec<SeatConfig>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SeatConfig {
    pub id: SeatId,
    pub machine: Name,
    pub zone: String,
    pub client: Address,
    pub peer: Address,
    pub metrics: Option<SocketAddr>,
}

/// The name of a cell or a machine. It is safe in a path and on a command line.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Name(String);

/// `host:port`, resolved each time that it is dialled.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(String);

impl TryFrom<String> for Name {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let plain = text.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c));
        if plain && text.len() <= MAX_NAME && text.starts_with(char::is_alphanumeric) {
            return Ok(Self(text));
        }
        Err(format!(
            "{text:?} is not a name: use up to {MAX_NAME} ASCII letters, digits, '-', '_' and '.', \
             starting with a letter or digit"
        ))
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match tallyguard_daemon::port_of(&text) {
            Some(1..) => Ok(Self(text)),
            _ => Err(format!("{text:?} is not HOST:PORT, such as \"10.0.0.1:7401\"")),
        }
    }
}

impl Address {
    pub fn host(&self) -> &str {
        self.rsplit_once(':').expect("an address is checked when it is made").0
    }

    /// Why no other machine could reach a listener by this address, whatever the network.
    fn why_undialable(&self) -> Option<&'static str> {
        let Ok(numeric) = self.parse::<SocketAddr>() else {
            let is_digits = self.host().chars().all(|c| c.is_ascii_digit() || c == '.');
            return is_digits.then_some("it is neither an IP address nor a host's name");
        };
        match numeric.ip().to_canonical() {
            ip if ip.is_unspecified() => Some(
                "it means every address to a listener; give this machine's own, and to listen on \
                 all of them set `bind` under [node], or a gateway's `listen`",
            ),
            ip if ip.is_multicast() || ip == Ipv4Addr::BROADCAST => Some("it names no one machine"),
            _ => None,
        }
    }

    /// None for a name, which may resolve to anything.
    fn is_loopback(&self) -> Option<bool> {
        match self.parse::<SocketAddr>() {
            Ok(numeric) => Some(numeric.ip().to_canonical().is_loopback()),
            Err(_) => self.host().eq_ignore_ascii_case("localhost").then_some(true),
        }
    }

    pub fn port(&self) -> u16 {
        tallyguard_daemon::port_of(self).expect("an address is checked when it is made")
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

macro_rules! checked_text {
    ($($name:ident),*) => {$(
        impl std::str::FromStr for $name {
            type Err = String;

            fn from_str(text: &str) -> Result<Self, String> {
                text.to_owned().try_into()
            }
        }

        impl std::ops::Deref for $name {
            type Target = str;

            fn deref(&self) -> &str {
                &self.0
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
                f.pad(&self.0)
            }
        }
    )*};
}

checked_text!(Name, Address);

impl Config {
    pub fn load(path: &Path) -> Result<Self> {
        let text = toml_text::read(path).map_err(|why| unreadable(path, why))?;
        Self::parse(&text).map_err(|problem| invalid!("{path:?}: {problem}"))
    }

    /// The text of the config at `path`, comments and all, with `cells` added.
    pub(crate) fn text_with(
        path: &Path,
        cells: &[CellConfig],
        hosts: &[HostConfig],
    ) -> Result<String> {
        let mut text = toml_text::read(path).map_err(|why| unreadable(path, why))?;
        for cell in cells {
            text += &format!("\n{}", toml::to_string(&HashMap::from([("cell", [cell])]))?);
        }
        for host in hosts {
            text += &format!("\n{}", toml::to_string(&HashMap::from([("host", [host])]))?);
        }
        Self::parse(&text).map_err(|problem| invalid!("{path:?} with what is new: {problem}"))?;
        Ok(text)
    }

    /// What is wrong with the addresses that machines dial each other by.
    pub fn undialable(&self) -> Vec<String> {
        let seats = || self.cells.iter().flat_map(|cell| &cell.seats);
        let of_nodes = || seats().flat_map(|seat| [&seat.client, &seat.peer]);
        let problem = |address: &Address, why| format!("{address} cannot be dialled: {why}");
        let dialled = of_nodes().chain(&self.gateways).chain(self.hosts.iter().map(|it| &it.store));
        let mut problems: Vec<String> = dialled
            .filter_map(|address| Some(problem(address, address.why_undialable()?)))
            .collect();
        for cell in &self.cells {
            let peers = || cell.seats.iter().map(|seat| &seat.peer);
            if peers()
                .any(|peer| peer.is_loopback() == Some(false) && peer.why_undialable().is_none())
            {
                let local = peers().filter(|peer| peer.is_loopback() == Some(true));
                problems.extend(local.map(|peer| {
                    problem(peer, "it is on loopback, and other seats of its cell are not")
                }));
            }
        }
        problems
    }

    fn parse(text: &str) -> Result<Self, String> {
        let config: Self = toml::from_str(text).map_err(|error| {
            error.to_string() + &toml_text::look_alike(text, &error).unwrap_or_default()
        })?;
        distinct("cell name", config.cells.iter().map(|cell| &cell.name))?;
        let seats = config.cells.iter().flat_map(|cell| &cell.seats);
        distinct("node address", seats.flat_map(|seat| [&seat.client, &seat.peer]))?;
        distinct("host", config.hosts.iter().map(|host| &host.machine))?;
        distinct("store address", config.hosts.iter().map(|host| &host.store))?;
        for cell in &config.cells {
            let in_cell = |problem| format!("in cell {}, {problem}", cell.name);
            distinct("seat id", cell.seats.iter().map(|seat| seat.id)).map_err(in_cell)?;
            distinct("machine", cell.seats.iter().map(|seat| &seat.machine)).map_err(in_cell)?;
        }
        Ok(config)
    }
}

fn distinct<T: Copy + Eq + Hash + std::fmt::Display>(
    what: &str,
    mut values: impl Iterator<Item = T>,
) -> Result<(), String> {
    let mut seen = HashSet::new();
    match values.find(|&value| !seen.insert(value)) {
        Some(repeat) => Err(format!("the {what} {repeat} appears twice")),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &str = "machine = \"n1\"\n\n[[cell]]\nname = \"main\"\n\n[[cell.seat]]\nid = 1\n\
        machine = \"n1\"\nzone = \"a\"\nclient = \"n1.example:7401\"\npeer = \"[::1]:7402\"\n";

    #[test]
    fn it_reads_back_what_it_writes() {
        let config = Config::parse(SAMPLE).unwrap();
        assert_eq!(&*config.cells[0].seats[0].client, "n1.example:7401");
        assert_eq!(Config::parse(&format!("\u{feff}{SAMPLE}")).as_ref(), Ok(&config));
        assert_eq!(Config::parse(&toml::to_string(&config).unwrap()), Ok(config));
    }

    #[test]
    fn addresses_that_only_a_listener_can_use_are_found() {
        let with =
            |right, wrong| Config::parse(&SAMPLE.replace(right, wrong)).unwrap().undialable();
        assert_eq!(with("n1.example", "10.0.0.1"), [""; 0]);
        let hosts = ["0.0.0.0", "[::]", "[::ffff:0.0.0.0]", "0", "10.0.0.256", "224.0.0.1"];
        for host in hosts.into_iter().chain(["255.255.255.255"]) {
            for field in ["n1.example", "[::1]"] {
                let [problem] = &with(field, host)[..] else { panic!("{host} passes") };
                assert!(problem.starts_with(host), "{problem}");
            }
        }
        let far = "[[cell.seat]]\nid = 2\nmachine = 'n2'\nzone = 'b'\nclient = 'n2:1'\npeer = '10.0.0.2:2'";
        let config = Config::parse(&format!("gateways = ['0.0.0.0:1']\n{SAMPLE}{far}")).unwrap();
        let [gateway, peer] = &config.undialable()[..] else { panic!() };
        assert!(gateway.starts_with("0.0.0.0:1") && peer.starts_with("[::1]:7402"));
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (right, wrong, expected) in [
            ("zone =", "zoen =", ["line 9", "zoen"]),
            ("zone = ", "zone =\u{a0}", ["line 9", "U+00A0"]),
            ("n1.example:7401", "n1.example", ["line 10", "HOST:PORT"]),
            ("n1.example:7401", "http://n1:7401", ["line 10", "HOST:PORT"]),
            ("\"main\"", "\"../main\"", ["line 4", "not a name"]),
            ("n1.example:7401", "[::1]:7402", ["[::1]:7402", "twice"]),
        ] {
            let problem = Config::parse(&SAMPLE.replace(right, wrong)).unwrap_err();
            assert!(expected.iter().all(|part| problem.contains(part)), "{problem}");
        }
    }
}
