//! Following the config, without giving up a way that works for one that does not yet.

use super::writers::Writers;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_host::{RelayKind, RelaySettings, Reloader};
use tallyguard_ops::MeshDir;
use tallyguard_ops::files::config::{Address, Config};
use tallyguard_ops::records::mesh_dir::CONFIG;
use tallyguard_protocol::ids::SeatId;
use tallyguard_serve::Endpoint;

/// A change counts once it has been read twice, since its writer may be at work.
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

    /// Adds the `old` seats that would come after the last one, since a part of a config looks like a whole one.
    fn with_the_end_of(mut self, old: &Self) -> Self {
        let Some((last, _)) = self.cells.last().cloned() else { return self };
        let listed = Vec::from_iter(self.all().cloned());
        let place = |name: &String| self.cells.iter().position(|(it, _)| it == name);
        let end =
            old.cells.iter().rposition(|(name, _)| place(name).is_some()).map_or(0, |at| at + 1);
        let last_place = self.cells.len() - 1;
        for (at, (name, mut seats)) in old.cells.iter().cloned().enumerate() {
            seats.retain(|_, address| !listed.contains(address));
            if name == last {
                seats.append(&mut self.cells[last_place].1);
                self.cells[last_place].1 = seats;
            } else if at >= end && !seats.is_empty() {
                self.cells.push((name, seats));
            }
        }
        self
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
    let first = complete(given, &mesh, &in_use);
    let mut cell_names = first.cell_names.clone();
    let mut dealt_with = Ok(ConfigReading {
        listed: first.cells.clone(),
        settings: first,
        addresses: in_use.clone(),
        has_all: true,
    });
    let mut last_read = Ok(mesh.config.clone());
    loop {
        std::thread::sleep(BETWEEN_READINGS);
        let mut is_finished = || writers.as_mut().is_some_and(Writers::have_finished);
        let was_whole = is_finished();
        let config = Config::load(&mesh.path.join(CONFIG)).map_err(|why| format!("{why:#}"));
        let is_whole = was_whole && is_finished();
        let is_steady = std::mem::replace(&mut last_read, config.clone()) == config;
        // This starts the lookups at the first reading, so that they have mostly ended by the second.
        let read = config.map(|config| {
            let wanted = Dialled::of(given, &config);
            let bridged = wanted.clone().bridged_by(&in_use, has_address);
            mesh.config = config;
            let (has_all, listed) = (bridged == wanted, complete(given, &mesh, &bridged).cells);
            let addresses = if is_whole { bridged } else { bridged.with_the_end_of(&in_use) };
            let mut settings = complete(given, &mesh, &addresses);
            cell_names.append(&mut settings.cell_names);
            settings.cell_names.clone_from(&cell_names);
            ConfigReading { settings, listed, addresses, has_all }
        });
        if !is_steady || read == dealt_with {
            continue;
        }
        dealt_with = read.clone();
        match read.and_then(|read| read.give_to(relay)) {
            Ok(addresses) => in_use = addresses,
            Err(why) => tracing::error!(why, "cannot reload the config, so the last one stays"),
        }
    }
}

/// What a relay is to make of one config.
#[derive(Clone, PartialEq)]
struct ConfigReading {
    settings: RelaySettings,
    /// Those of the settings' nodes that stay even if they are down.
    listed: Vec<Vec<String>>,
    addresses: Dialled,
    /// No new name lacks an address.
    has_all: bool,
}

impl ConfigReading {
    fn give_to(self, relay: &Reloader) -> Result<Dialled, String> {
        relay.reload_and_narrow(&self.settings, &self.listed).map_err(|why| why.to_string())?;
        if !self.has_all {
            tracing::warn!(
                "reloaded the config, but a new name has no address yet, so old links stay"
            );
        } else if self.listed != self.settings.cells {
            tracing::warn!(
                "reloaded the config, but its writer was not seen to finish and it may be cut short, so \
                 the nodes that its end lacks stay until they stop"
            );
        } else {
            tracing::info!("reloaded the config");
        }
        Ok(self.addresses)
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
    fn only_what_a_cut_could_have_taken_is_kept() {
        for [old, new, kept] in [
            ["a1=x a2=y b1=z", "a1=w", "a1=w a2=y b1=z"],
            ["a1=x a2=y b1=z", "a1=x b1=z", "a1=x b1=z"],
            ["a1=x b1=y c1=z", "b1=y", "b1=y c1=z"],
            ["a1=x b1=y", "a1=x c1=y", "a1=x c1=y"],
            ["a1=x", "g", "g"],
        ] {
            let keep = |old| parse(new).with_the_end_of(&parse(old));
            assert_eq!([keep(old), keep(kept)], [kept; 2].map(parse));
        }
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
