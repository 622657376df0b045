//! With `--host-disk real`, each host's store is the product's own process, on a real directory.
//!
//! Programs reach it over attested TCP links, and it reads heads through its host's agent.
//! It runs in a [`rack`], on this machine or on another.

mod audit;
mod doors;
mod files;
mod process;
mod rack;
mod rack_link;
mod slow_shelf;
mod sockets;

pub use audit::are_all_zones;
pub use rack::serve_stores;
pub use slow_shelf::become_slow_store;
pub use sockets::{LinkEnd, SocketOrder};

use super::Setup;
use super::port::Mailbox;
use super::slow_disks::SlowSpells;
use crate::results::Delayed;
use audit::CopiesAudit;
use doors::AgentDoors;
use mio::event::Event;
use mio::{Registry, Token};
use rack::{RackReply, RackTask, StoreTask};
use rack_link::{RackLink, RackThreads};
use sockets::{BulkSockets, LinkSockets};
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, SystemTime};
use tallyguard_adversary::net::Captured;
use tallyguard_protocol::group::ZoneIndex;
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
    stores: Vec<PlacedStore>,
    racks: Vec<RackLink>,
    /// None if the stores are on other machines.
    folder: Option<PathBuf>,
    failures: mpsc::Receiver<io::Error>,
    last_number: u64,
    /// It must be dropped after the links.
    _threads: Vec<RackThreads>,
}

struct PlacedStore {
    /// In the whole fleet.
    host: usize,
    rack: usize,
    listen: SocketAddr,
}

impl RealStores {
    pub fn new(
        setup: &Setup,
        hosts: &[usize],
        folder: &Path,
        registry: &Registry,
        mailbox: &Arc<Mailbox>,
    ) -> io::Result<Self> {
        let (workload, (failed, failures)) = (&setup.plan.workload, mpsc::channel());
        let racks = match setup.store_machines {
            [] => vec![RackLink::here(setup.image, folder, &failed)?],
            machines => {
                machines.iter().map(|it| RackLink::dial(it, &failed)).collect::<io::Result<_>>()?
            }
        };
        // In this order, so that a failure drops the links first.
        let (threads, racks): (Vec<_>, Vec<_>) = racks.into_iter().map(|it| (it.1, it.0)).unzip();
        let place = |&host: &usize| {
            let rack = host % racks.len();
            match racks[rack].await_reply(RackTask::ReservePort) {
                Some(RackReply::Port(listen)) => Ok(PlacedStore { host, rack, listen }),
                _ => Err(failures.try_recv().unwrap_or_else(io::Error::other)),
            }
        };
        let stores = hosts.iter().map(place).collect::<io::Result<Vec<_>>>()?;
        let ips = Vec::from_iter(stores.iter().map(|it| racks[it.rack].own_ip));
        let doors = AgentDoors::new(&ips, registry.try_clone()?, DOORS)?;
        for (index, &PlacedStore { host, rack, listen }) in stores.iter().enumerate() {
            let peers =
                stores.iter().filter(|it| workload.group_of(it.host) == workload.group_of(host));
            let peers = peers.map(|it| (setup.machines[it.host].key.public(), it.listen));
            let settings = Box::new(StoreSettings {
                agent: doors.address(index)?,
                listen,
                metrics: None,
                briefing: HostBriefing {
                    stores: StoreAddresses(peers.collect()),
                    ..HostBriefing::default()
                },
                capacity: Some(u64::MAX / 2),
            });
            let is_slow = SlowSpells::of(setup.plan, host).is_some();
            racks[rack].ask(RackTask::Install { host, settings, is_slow }, drop);
        }
        Ok(Self {
            sockets: LinkSockets::new(registry.try_clone()?, LINKS),
            bulk: BulkSockets::spawn(mailbox.clone())?,
            doors,
            stores,
            racks,
            folder: setup.store_machines.is_empty().then(|| folder.into()),
            failures,
            last_number: 0,
            _threads: threads,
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
        self.stores[store].listen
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

    fn tell(&self, store: usize, task: StoreTask) {
        let PlacedStore { host, rack, .. } = self.stores[store];
        self.racks[rack].ask(RackTask::On(host, task), drop);
    }

    /// Kills the last launch, if there is one.
    pub fn start(&self, store: usize, credentials: Credentials) {
        self.tell(store, StoreTask::Launch(credentials.into()));
    }

    /// The store falls silent. Its kernel still takes what is sent, so no caller is told.
    pub fn freeze(&self, store: usize) {
        self.tell(store, StoreTask::Freeze);
    }

    /// Waits for all that has been asked for.
    pub fn settle(&self) {
        self.racks.iter().for_each(|rack| _ = rack.await_reply(RackTask::Settle));
    }

    pub fn take_failure(&self) -> Option<io::Error> {
        self.failures.try_recv().ok()
    }

    /// Copies a store's directory as it runs, and returns the copy's number.
    pub fn keep_disk(&mut self, store: usize) -> u64 {
        let number = self.next_link().0;
        self.tell(store, StoreTask::KeepDisk(number));
        number
    }

    pub fn restore_disk(&self, store: usize, kept: Option<u64>) {
        self.tell(store, StoreTask::RestoreDisk(kept));
    }

    pub fn flip_a_byte(&self, store: usize, volume: VolumeId, random: [u64; 2]) {
        self.tell(store, StoreTask::FlipAByte(volume, random));
    }

    fn dir_of(&self, store: usize) -> Option<PathBuf> {
        Some(rack::home_of(self.folder.as_ref()?, self.stores[store].host).join(process::STORE_DIR))
    }

    pub fn folder_of(&self, store: usize, volume: VolumeId) -> PathBuf {
        let dir = self.dir_of(store).expect("no run forges a copy on another machine");
        dir.join(volume.to_string())
    }

    /// A store on another machine may have some, so its loss has the volume audited.
    pub fn has_files(&self, store: usize, volume: VolumeId) -> bool {
        self.dir_of(store).is_none_or(|dir| !files::of_volume(&dir, volume).is_empty())
    }

    /// Hashes these stores' files. Another thread then says whether each zone holds all that `head` needs.
    pub fn audit(
        &self,
        stores: impl Iterator<Item = (ZoneIndex, usize)>,
        (volume, head): (VolumeId, Digest),
        verdict: impl FnOnce(bool) + Send + Sync + 'static,
    ) {
        let mut racks = Vec::from_iter(self.racks.iter().map(|it| (it.clone(), Vec::new())));
        for (zone, store) in stores {
            let PlacedStore { host, rack, .. } = self.stores[store];
            racks[rack].1.push((zone, host));
        }
        racks.retain(|(_, hosts)| !hosts.is_empty());
        CopiesAudit { racks, volume, head, verdict: Box::new(verdict) }.begin();
    }

    /// `zero` is the start of the measured time.
    pub fn announce_spells(&self, store: usize, spells: &SlowSpells, zero: SystemTime) {
        self.tell(store, StoreTask::AnnounceSpells(spells.clone(), zero));
    }

    pub fn count_delays(&self, store: usize, delayed: &mut Delayed) {
        let PlacedStore { host, rack, .. } = self.stores[store];
        let reply = self.racks[rack].await_reply(RackTask::On(host, StoreTask::CountDelays));
        if let Some(RackReply::Delays { syncs, reads }) = reply
            && syncs + reads > 0
        {
            delayed.hosts.insert(host);
            delayed.syncs += syncs;
            delayed.reads += reads;
        }
    }
}

/// Between two audits of one volume, each of which lists six directories.
pub const AUDIT_INTERVAL: Duration = Duration::from_secs(1);
