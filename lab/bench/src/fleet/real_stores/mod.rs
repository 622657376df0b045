//! With `--host-disk real`, each host's store is the product's own process, on a real directory.
//!
//! Programs reach it over attested TCP links, and it reads heads through its host's agent.

mod doors;
mod files;
mod process;
mod slow_shelf;
mod sockets;

pub use slow_shelf::become_slow_store;
pub use sockets::{LinkEnd, SocketOrder};

use super::Setup;
use super::port::Mailbox;
use super::slow_disks::SlowSpells;
use crate::results::Delayed;
use doors::AgentDoors;
use mio::event::Event;
use mio::{Registry, Token};
use process::{Janitor, StoreProcess};
use sockets::{BulkSockets, LinkSockets};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tallyguard_adversary::net::Captured;
use tallyguard_dev::Reserved;
use tallyguard_protocol::group::COPIES;
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::store_settings::{HostBriefing, StoreAddresses, StoreSettings};
use tallyguard_protocol::token::Credentials;
use tallyguard_sdk::copies::LinkUse;
use tallyguard_store_core::LinkNumber;

/// The agents have the tokens below these.
const DOORS: Token = Token(1 << 40);
const LINKS: Token = Token(2 << 40);

/// Stores are numbered as the shard's hosts are.
pub struct RealStores {
    /// The main links. The shard's own thread serves them, as a program's caller does.
    pub sockets: LinkSockets,
    bulk: BulkSockets,
    pub doors: AgentDoors,
    stores: Vec<Arc<StoreProcess>>,
    janitor: Janitor,
    last_number: u64,
    _ports: Reserved,
}

impl RealStores {
    pub fn new(
        setup: &Setup,
        hosts: &[usize],
        folder: &Path,
        registry: &Registry,
        mailbox: &Arc<Mailbox>,
    ) -> io::Result<Self> {
        let (workload, mut ports) = (&setup.plan.workload, Reserved::new(0)?);
        let doors = AgentDoors::new(hosts.len(), registry.try_clone()?, DOORS)?;
        let addresses = hosts.iter().map(|_| ports.another()).collect::<io::Result<Vec<_>>>()?;
        let store = |(index, &host): (usize, &usize)| {
            let peers = hosts.iter().zip(&addresses);
            let peers = peers.filter(|it| workload.group_of(*it.0) == workload.group_of(host));
            let peers = peers.map(|(&peer, &at)| (setup.machines[peer].key.public(), at));
            let settings = StoreSettings {
                agent: doors.address(index)?,
                listen: addresses[index],
                metrics: None,
                briefing: HostBriefing {
                    stores: StoreAddresses(peers.collect()),
                    ..HostBriefing::default()
                },
                capacity: Some(u64::MAX / 2),
            };
            let (home, is_slow) =
                (folder.join(format!("host-{host}")), SlowSpells::of(setup.plan, host).is_some());
            StoreProcess::new(setup.image, home, settings, is_slow).map(Arc::new)
        };
        Ok(Self {
            stores: hosts.iter().enumerate().map(store).collect::<io::Result<_>>()?,
            sockets: LinkSockets::new(registry.try_clone()?, LINKS),
            bulk: BulkSockets::spawn(mailbox.clone())?,
            doors,
            janitor: Janitor::spawn()?,
            last_number: 0,
            _ports: ports,
        })
    }

    /// Returns whether the event was for one of the stores' sockets.
    pub fn note(&mut self, event: &Event) -> bool {
        if event.token() >= LINKS {
            self.sockets.note(event);
        } else if event.token() >= DOORS {
            self.doors.note(event);
        }
        event.token() >= DOORS
    }

    pub fn address(&self, store: usize) -> SocketAddr {
        self.stores[store].settings.listen
    }

    pub fn next_link(&mut self) -> LinkNumber {
        self.last_number += 1;
        LinkNumber(self.last_number)
    }

    pub fn order(&mut self, link: LinkNumber, order: SocketOrder) {
        let is_main = match &order {
            SocketOrder::Dial(end, ..) => end.link.purpose == LinkUse::Main,
            _ => self.sockets.has(link),
        };
        if is_main { self.sockets.obey(link, order) } else { self.bulk.order(link, order) }
    }

    pub fn give_to_store(&mut self, store: usize, envelope: &Captured) {
        self.doors.give(store, envelope.envelope());
    }

    /// Kills the last launch, if there is one.
    pub fn start(&self, store: usize, credentials: Credentials) {
        let store = self.stores[store].clone();
        self.janitor.ask(move || store.launch(credentials));
    }

    /// The store falls silent. Its kernel still takes what is sent, so no caller is told.
    pub fn freeze(&self, store: usize) {
        self.stores[store].freeze();
    }

    /// Waits for all that has been asked for.
    pub fn settle(&self) {
        self.janitor.settle();
    }

    pub fn take_failure(&self) -> Option<io::Error> {
        self.janitor.take_failure()
    }

    /// Copies a store's directory as it runs, and says where to.
    pub fn keep_disk(&mut self, store: usize) -> PathBuf {
        let number = self.next_link().0;
        let store = self.stores[store].clone();
        let copy = store.home.join(format!("kept-{number}"));
        let path = copy.clone();
        self.janitor.ask(move || files::copy_volumes(&store.dir(), &copy));
        path
    }

    pub fn restore_disk(&self, store: usize, kept: Option<PathBuf>) {
        let dir = self.stores[store].dir();
        self.janitor.ask(move || files::replace_volumes(&dir, kept.as_deref()));
    }

    pub fn flip_a_byte(&self, store: usize, volume: VolumeId, random: [u64; 2]) {
        let dir = self.stores[store].dir();
        self.janitor.ask(move || files::flip_a_byte(&dir, volume, random));
    }

    pub fn folder_of(&self, store: usize, volume: VolumeId) -> PathBuf {
        self.stores[store].dir().join(volume.to_string())
    }

    pub fn has_files(&self, store: usize, volume: VolumeId) -> bool {
        !files::of_volume(&self.stores[store].dir(), volume).is_empty()
    }

    /// Hashes these stores' files on another thread, which then says whether three hold all that `head` needs.
    pub fn audit(
        &self,
        stores: impl Iterator<Item = usize>,
        (volume, head): (VolumeId, Digest),
        verdict: impl FnOnce(bool) + Send + 'static,
    ) {
        let dirs = Vec::from_iter(stores.map(|store| self.stores[store].dir()));
        self.janitor.ask(move || {
            verdict(files::are_whole(&dirs, COPIES, volume, head));
            Ok(())
        });
    }

    /// `zero` is the start of the measured time.
    pub fn announce_spells(
        &self,
        store: usize,
        spells: &SlowSpells,
        zero: SystemTime,
    ) -> io::Result<()> {
        slow_shelf::announce(&self.stores[store].home, spells, zero)
    }

    pub fn count_delays(&self, store: usize, host: usize, delayed: &mut Delayed) {
        slow_shelf::count(&self.stores[store].home, host, delayed);
    }
}

/// Between two audits of one volume, each of which lists six directories.
pub const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
