//! Following the config, without giving up a way that works for one that does not yet.

use super::writers::Writers;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_daemon::Endpoint;
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::config::{Address, Config};
use tallyguard_ops::records::mesh_dir::CONFIG;
use tallyguard_protocol::ids::SeatId;
use tallyguard_relay::{RelayKind, RelaySettings, Reloader};

/// A change counts once it has been read twice, since a writer on another machine cannot be seen.
const BETWEEN_READINGS: Duration = Duration::from_millis(500);

/// Those in the config that a relay dials.
#[derive(Debug, Clone, Default, PartialEq)]
pub(super) struct Dialled {
    gateways: Vec<String>,
    cells: Vec<(String, BTreeMap<SeatId, String>)>,
}

impl Dialled {
    pub fn of(given: &RelaySettings, config: &Config) -> Self {
        let mut found = Self::default();
        if needs_upstreams(given) && given.kind == RelayKind::Agent && !config.gateways.is_empty() {
            found.gateways = config.gateways.iter().map(Address::to_string).collect();
        } else if needs_upstreams(given) {
            for cell in &config.cells {
                let seats = cell.seats.iter().map(|seat| (seat.id, seat.client.to_string()));
                found.cells.push((cell.name.to_string(), seats.collect()));
            }
        }
        found
    }

    fn all(&self) -> impl Iterator<Item = &String> {
        self.gateways.iter().chain(self.cells.iter().flat_map(|(_, seats)| seats.values()))
    }

    /// Keeps those of the `old` ones that a new name may replace, for as long as it lacks an address.
    fn bridged_by(mut self, old: &Self, has_address: impl Fn(&str) -> bool) -> Self {
        let new = self.all().filter(|&name| old.all().all(|it| it != name));
        let awaited = Vec::from_iter(new.filter(|name| !has_address(name)).cloned());
        if awaited.is_empty() {
            return self;
        }
        self.gateways.retain(|it| !awaited.contains(it) && !old.gateways.contains(it));
        self.gateways.extend(old.gateways.iter().cloned());
        if self.cells.is_empty() {
            self.cells.clone_from(&old.cells);
        }
        for (name, seats) in &mut self.cells {
            let before = old.cells.iter().find(|(it, _)| it == name);
            seats.retain(|id, address| {
                let stand_in = before.and_then(|(_, seats)| seats.get(id));
                !awaited.contains(address) || stand_in.map(|it| address.clone_from(it)).is_some()
            });
        }
        self.cells.retain(|(_, seats)| !seats.is_empty());
        self
    }
}

pub(super) fn needs_upstreams(given: &RelaySettings) -> bool {
    given.cells.is_empty() && given.gateways.is_empty()
}

/// Adds these `addresses`, and the cells' names, to what was `given` at the start.
pub(super) fn complete(
    given: &RelaySettings,
    mesh: &MeshDir,
    addresses: &Dialled,
) -> RelaySettings {
    let mut settings = given.clone();
    for cell in mesh.cells() {
        if let Ok(rules) = cell.rules() {
            settings.cell_names.insert(rules.lineage().route(), cell.name.to_string());
        }
    }
    settings.gateways.extend(addresses.gateways.iter().cloned());
    settings
        .cells
        .extend(addresses.cells.iter().map(|(_, seats)| seats.values().cloned().collect()));
    settings
}

pub(super) fn follow_config(
    mut mesh: MeshDir,
    given: &RelaySettings,
    mut writers: Option<Writers>,
    relay: &Reloader,
) {
    let has_address = |name: &str| Endpoint::new(name).is_ok_and(|it| it.refresh().is_resolved());
    let mut in_use = Dialled::of(given, &mesh.config);
    let mut dealt_with = Ok((complete(given, &mesh, &in_use), in_use.clone(), true));
    let mut last_read = Ok(mesh.config.clone());
    loop {
        std::thread::sleep(BETWEEN_READINGS);
        let config = Config::load(&mesh.path.join(CONFIG)).map_err(|why| format!("{why:#}"));
        let is_whole = !writers.as_mut().is_some_and(Writers::are_at_work);
        let is_steady = std::mem::replace(&mut last_read, config.clone()) == config;
        // This starts the lookups at the first reading, so that they have mostly ended by the second.
        let read = config.map(|config| {
            let wanted = Dialled::of(given, &config);
            let addresses = wanted.clone().bridged_by(&in_use, has_address);
            mesh.config = config;
            (complete(given, &mesh, &addresses), addresses.clone(), addresses == wanted)
        });
        if !is_whole || !is_steady || read == dealt_with {
            continue;
        }
        dealt_with = read.clone();
        let reloaded = read.and_then(|(settings, addresses, has_all)| {
            relay.reload(&settings).map_err(|why| why.to_string())?;
            in_use = addresses;
            Ok(has_all)
        });
        match reloaded {
            Ok(true) => tracing::info!("reloaded the config"),
            Ok(false) => tracing::warn!(
                "reloaded the config, but a new name has no address yet, so old links stay"
            ),
            Err(why) => tracing::error!(why, "cannot reload the config, so the last one stays"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A word such as `a1=x` is seat 1 of cell `a`, and any other is a gateway. A `?` starts a name with no address.
    fn parse(words: &str) -> Dialled {
        let (mut gateways, mut cells) = (Vec::new(), BTreeMap::<String, BTreeMap<_, _>>::new());
        for word in words.split(' ') {
            match word.split_once('=') {
                Some((seat, address)) => {
                    cells
                        .entry(seat[..1].into())
                        .or_default()
                        .insert(seat[1..].parse().unwrap(), address.into());
                }
                None => gateways.push(word.into()),
            }
        }
        Dialled { gateways, cells: cells.into_iter().collect() }
    }

    #[test]
    fn a_name_with_no_address_displaces_nothing_and_holds_up_no_other_change() {
        for [old, new, meanwhile] in [
            ["g", "?h i", "i g"],
            ["a1=x", "?h", "a1=x"],
            ["g", "a1=?x b1=y", "g b1=y"],
            ["a1=x a2=y b1=z", "a1=?x a2=w a3=?v c1=u", "a1=x a2=w c1=u"],
            ["?g h", "?g i", "?g i"],
        ] {
            let bridge = |old| parse(new).bridged_by(&parse(old), |name| !name.starts_with('?'));
            assert_eq!([bridge(old), bridge(meanwhile)], [meanwhile; 2].map(parse));
            assert_eq!(parse(new).bridged_by(&parse(meanwhile), |_| true), parse(new));
        }
    }
}
