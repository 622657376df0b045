//! Where stores listen now, for a host that must keep a running store or program told.

use super::hosts::StoreHosts;
use super::plan::plan_path;
use crate::records::mesh_dir::CONFIG;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use tallyguard_daemon::Endpoint;
use tallyguard_daemon::logging::say;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::store_settings::StoreAddresses;

/// A name that has no address yet is tried every second.
const LOOK_UP_EVERY: Duration = Duration::from_secs(5);
/// For the files whose changes are not watched.
const READ_EVERY: Duration = Duration::from_secs(30);

/// It never forgets an address, since a link proves who listens there.
#[derive(Debug, Default)]
pub struct StoreNames {
    named: Vec<NamedStore>,
    addresses: StoreAddresses,
    looked_up: Option<Instant>,
}

#[derive(Debug)]
struct NamedStore {
    key: PublicKey,
    host: String,
    endpoint: Endpoint,
}

impl StoreNames {
    /// From now on it looks up only these hosts' names.
    pub fn follow(&mut self, hosts: &StoreHosts) {
        let follow = |host: &super::hosts::StoreHost| {
            let endpoint = Endpoint::new(&host.store).expect("a config's addresses are checked");
            let store = NamedStore { key: host.key, host: host.machine.to_string(), endpoint };
            store.note_in(&mut self.addresses);
            Some(store).filter(|it| it.endpoint.is_named())
        };
        self.named = hosts.0.iter().filter_map(follow).collect();
    }

    /// Waits only for names that this process has never looked up, and warns of those that fail.
    pub fn await_first_lookups(&mut self) -> &StoreAddresses {
        let is_pending = |it: &&NamedStore| it.endpoint.is_awaited() && !it.endpoint.is_new();
        for NamedStore { host, endpoint, .. } in self.named.iter().filter(|it| !is_pending(it)) {
            if let Err(why) = endpoint.addresses() {
                say(format_args!("warning: the store of {host} counts as down for now: {why}"));
            }
        }
        self.refresh();
        &self.addresses
    }

    /// Starts the lookups that are due, and says whether an address has changed. It never waits.
    pub fn refresh(&mut self) -> bool {
        let is_due = self.looked_up.is_none_or(|at| at.elapsed() >= LOOK_UP_EVERY);
        if is_due {
            self.looked_up = Some(Instant::now());
        }
        let mut has_changed = false;
        for store in &self.named {
            if is_due || store.endpoint.known().is_empty() {
                store.endpoint.refresh();
            }
            has_changed |= store.note_in(&mut self.addresses);
        }
        has_changed
    }

    pub fn addresses(&self) -> &StoreAddresses {
        &self.addresses
    }
}

impl NamedStore {
    /// A name server may give several addresses in another order each time, which is no change.
    fn note_in(&self, addresses: &mut StoreAddresses) -> bool {
        let found = self.endpoint.known();
        let is_current = addresses.0.get(&self.key).is_some_and(|it| found.contains(it));
        let new = found.first().filter(|_| !is_current);
        new.map(|address| addresses.0.insert(self.key, *address)).is_some()
    }
}

/// Says when to read a mesh directory again.
#[derive(Debug)]
pub struct MeshChanges {
    files: [PathBuf; 2],
    seen: Option<([Option<SystemTime>; 2], Instant)>,
}

impl MeshChanges {
    pub fn of(mesh: &Path) -> Self {
        Self { files: [mesh.join(CONFIG), plan_path(mesh)], seen: None }
    }

    /// At first, whenever the config or the plan has changed, and now and then.
    pub fn is_due(&mut self) -> bool {
        let times = self.files.each_ref().map(|it| it.metadata().and_then(|it| it.modified()).ok());
        let is_due = self.seen.is_none_or(|(seen, at)| seen != times || at.elapsed() >= READ_EVERY);
        if is_due {
            self.seen = Some((times, Instant::now()));
        }
        is_due
    }
}
