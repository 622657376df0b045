//! A shard's stores, which read heads through their hosts' agents.
//!
//! With modelled disks they are the real cores. A group's hosts share a shard, so a message to such a store is a
//! call, and is not encrypted. With real disks they are [processes](super::real_stores).

use super::Setup;
use super::network::Client;
use super::port::{Address, Event, Mailbox, Port};
use super::real_stores::{LinkEnd, RealStores, SocketOrder};
use super::shard::{Chore, Context};
use super::slow_disks::Access;
use super::timers::Alarm;
use mio::Registry;
use rand::Rng;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, io};
use tallyguard_adversary::net::Captured;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::envelope::Envelope;
use tallyguard_protocol::head_reader::HeadReader;
use tallyguard_protocol::ids::PublicKey;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::store_link::{LinkPeer, ProgramPeer, StoreLink};
use tallyguard_protocol::token::{Credentials, Identity};
use tallyguard_sdk::copies::{
    BEAT_INTERVAL, FromStore, StoreInbox, StoreLinkId, StoreNetwork, ToStore,
};
use tallyguard_store_core::testbed::{FleetDelays, FleetOutput, StoreFleet};
use tallyguard_store_core::{CoreSettings, LinkNumber, ShelfOp, VolumeOp};

/// As in the store's process.
const READER_TICK: Duration = Duration::from_millis(25);
/// How long an attempt to reach a silent host takes to fail.
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);

/// It keeps its phase. Or one long stall of a shard would put all its programs' beats in step for good.
fn next_beat(due: Duration, now: Duration) -> Duration {
    let missed = now.saturating_sub(due).div_duration_f64(BEAT_INTERVAL) as u32;
    due + BEAT_INTERVAL * (missed + 1)
}

/// What an instance asks of the network to its stores, and what comes back.
pub enum LinkEvent {
    Start(StoreInbox),
    /// With the time at which it was due.
    Beat(Duration),
    Dial(StoreLinkId, PublicKey),
    Send(StoreLinkId, ToStore),
    HangUp(StoreLinkId),
    Up(StoreLinkId),
    Receive(StoreLinkId, FromStore),
    Down(StoreLinkId),
}

impl StoreNetwork for Port {
    fn start(&self, inbox: StoreInbox) {
        self.post(Event::Stores(LinkEvent::Start(inbox)));
    }

    fn dial(&self, link: StoreLinkId, machine: PublicKey) -> io::Result<()> {
        self.post(Event::Stores(LinkEvent::Dial(link, machine)));
        Ok(())
    }

    fn send(&self, link: StoreLinkId, message: ToStore) {
        self.post(Event::Stores(LinkEvent::Send(link, message)));
    }

    fn hang_up(&self, link: StoreLinkId) {
        self.post(Event::Stores(LinkEvent::HangUp(link)));
    }

    fn report(&self, line: fmt::Arguments) {
        tracing::debug!("{line}");
    }
}

/// Stores are numbered as the shard's hosts are. With one copy there are none.
#[derive(Default)]
pub struct Stores {
    /// It is empty if the disks are real.
    pub fleet: StoreFleet,
    pub real: Option<RealStores>,
    pub hosts: Vec<StoreHost>,
    by_machine: FxHashMap<PublicKey, usize>,
    callers: FxHashMap<u64, LinkEnd>,
    readers_ticked: Duration,
}

#[derive(Default)]
pub struct StoreHost {
    /// None while the host is lost.
    client: Option<Client>,
    /// A real store has its own.
    reader: Option<HeadReader>,
    /// Links that its loss has ended. Their other ends learn so only when it is back.
    broken_callers: Vec<LinkEnd>,
    pub broken_links: Vec<(usize, LinkNumber)>,
}

/// One instance's side of its links.
pub struct StoreLinks {
    peer: LinkPeer,
    /// Only links to real stores have handshakes.
    credentials: Option<Box<Credentials>>,
    pub inbox: Option<StoreInbox>,
    pub open: Vec<(StoreLinkId, usize, LinkNumber)>,
    /// What has come during a boot, and waits for a chore. None unless such a chore is due or under way.
    pub held: Option<VecDeque<LinkEvent>>,
}

impl StoreLinks {
    /// None with one copy.
    pub fn of(credentials: &Credentials, stores: &Stores) -> Option<Box<Self>> {
        let volume = CopiedVolume::of_launch(credentials)?;
        let Identity { manifest, machine, key, .. } = credentials.identity();
        let (zone, launch) = (volume.group().zone_of(machine)?, key.owner_id());
        let security_version = manifest.security_version;
        let peer = ProgramPeer { machine, zone, launch, security_version, volume };
        let for_links = || Credentials {
            token: credentials.token.clone(),
            launch_key: credentials.launch_key.clone(),
            sealing_key: Secret::from_bytes([0; 32]),
        };
        let (peer, credentials) =
            (LinkPeer::Program(peer.into()), stores.real.is_some().then(|| for_links().into()));
        Some(Box::new(Self { peer, credentials, inbox: None, open: Vec::new(), held: None }))
    }
}

impl LinkEvent {
    pub fn is_inbound(&self) -> bool {
        matches!(self, Self::Up(_) | Self::Receive(..) | Self::Down(_))
    }

    pub fn deliver(self, inbox: &StoreInbox) {
        match self {
            Self::Up(id) => inbox.link_up(id),
            Self::Receive(id, message) => inbox.receive(id, message),
            Self::Down(id) => inbox.link_down(id),
            _ => unreachable!("only what is inbound is delivered"),
        }
    }
}

impl Stores {
    pub fn new(
        setup: &Setup,
        hosts: &[usize],
        registry: &Registry,
        mailbox: &Arc<Mailbox>,
    ) -> io::Result<Self> {
        let workload = &setup.plan.workload;
        if !workload.has_copies() {
            return Ok(Self::default());
        }
        let delays = FleetDelays { network: workload.zone_rtt() / 2, ..FleetDelays::default() };
        let fleet = StoreFleet::new(delays, workload.seed ^ hosts[0] as u64)
            .with_timed_disks()
            .with_paced_chores();
        let real = setup.disks.real.as_ref();
        let real = real.map(|(folder, _)| RealStores::new(setup, hosts, folder, registry, mailbox));
        let mut stores = Self { fleet, real: real.transpose()?, ..Self::default() };
        for (index, &host) in hosts.iter().enumerate() {
            let (machine, authority) = (setup.machines[host].key.public(), setup.site.authority());
            let (capacity, seed, periods) = (u64::MAX / 2, 0, Default::default());
            if stores.real.is_none() {
                let settings = CoreSettings { machine, authority, capacity, seed, periods };
                stores.fleet.add(setup.now(), settings);
            }
            stores.by_machine.insert(machine, index);
            stores.hosts.push(StoreHost::default());
        }
        Ok(stores)
    }

    pub fn host_of(&self, machine: PublicKey) -> usize {
        self.by_machine[&machine]
    }

    pub fn is_lost(&self, host: usize) -> bool {
        self.hosts[host].client.is_none()
    }

    pub fn has_chores(&self, now: Duration) -> bool {
        self.real.as_ref().is_some_and(|it| !it.sockets.greetings.is_empty())
            || self.fleet.chore_at().is_some_and(|at| at <= now)
    }

    /// A step of a modelled store's mending, or of a handshake with a real one.
    pub fn do_chore(&mut self, now: Duration) -> bool {
        let Some(RealStores { sockets, .. }) = &mut self.real else {
            return self.fleet.do_chore(now);
        };
        sockets.greetings.pop_front().map(|link| sockets.serve(link)).is_some()
    }
}

impl Context<'_> {
    pub fn start_store(&mut self, host: usize) {
        let credentials = self.setup.site.store_credentials(&self.network.hosts[host].machine);
        let store = &mut self.stores.hosts[host];
        store.client = Some(self.network.connect_store(host));
        if let Some(real) = &self.stores.real {
            real.start(host, credentials);
        } else {
            self.stores.fleet.start(self.now, host);
            store.reader = Some(HeadReader::new(Arc::new(credentials), &Secret::random()));
        }
        self.chores.extend(store.broken_callers.drain(..).map(Chore::BreakLink));
        self.chores.extend(store.broken_links.drain(..).map(|(to, link)| Chore::HangUp(to, link)));
    }

    /// Cuts its power. No caller is told.
    pub fn kill_store(&mut self, host: usize) {
        self.stores.hosts[host].reader = None;
        if let Some(client) = self.stores.hosts[host].client.take() {
            self.network.disconnect(client);
        }
        if let Some(real) = &self.stores.real {
            return real.freeze(host);
        }
        self.stores.fleet.run_until(self.now);
        self.carry_for_stores();
        self.stores.fleet.kill(self.now, host);
        self.carry_for_stores();
    }

    /// Does what an instance on `host` has asked for, or tells it what has come.
    pub fn carry(&mut self, from: Address, host: usize, links: &mut StoreLinks, event: LinkEvent) {
        let place = |id| links.open.iter().position(|&(it, ..)| it == id);
        match (event, &links.inbox) {
            (LinkEvent::Start(inbox), _) => {
                links.inbox = Some(inbox);
                // Real programs' beats are spread out, where a shard's boots come in bunches.
                let first = self.now + BEAT_INTERVAL.mul_f64(self.rng.random());
                self.set_beat(first, from);
            }
            (LinkEvent::Dial(link, machine), _) => self.dial(from, host, links, link, machine),
            (LinkEvent::Send(id, message), _) => {
                if let Some((_, store, link)) = place(id).map(|at| links.open[at]) {
                    match &mut self.stores.real {
                        Some(real) => real.order(link, SocketOrder::Send(message)),
                        None => self.stores.fleet.request(self.now, store, link, message),
                    }
                }
            }
            (LinkEvent::HangUp(id), _) => {
                if let Some((_, store, link)) = place(id).map(|at| links.open.swap_remove(at)) {
                    self.hang_up(store, link);
                }
            }
            (_, None) => unreachable!("the network is started first"),
            (LinkEvent::Beat(due), Some(inbox)) => {
                inbox.tick();
                self.set_beat(next_beat(due, self.now), from);
            }
            (event, Some(inbox)) => {
                if let LinkEvent::Down(id) = event {
                    links.open.retain(|&(it, ..)| it != id);
                }
                match &mut links.held {
                    Some(held) => held.push_back(event),
                    None => event.deliver(inbox),
                }
            }
        }
    }

    fn set_beat(&mut self, due: Duration, of: Address) {
        self.timers.set(due, Alarm::Instance(of, Event::Stores(LinkEvent::Beat(due))));
    }

    fn dial(
        &mut self,
        address: Address,
        host: usize,
        links: &mut StoreLinks,
        link: StoreLinkId,
        machine: PublicKey,
    ) {
        let (store, workload) = (self.stores.host_of(machine), &self.setup.plan.workload);
        if self.stores.is_lost(store) {
            return self.tell(address, DIAL_TIMEOUT, LinkEvent::Down(link));
        }
        let zone = |host: usize| workload.zone_of(self.network.hosts[host].number);
        let round_trip = workload.zone_rtt() * u32::from(zone(host) != zone(store));
        let end = LinkEnd { address, link, round_trip };
        if let (Some(real), Some(credentials), Some(inbox)) =
            (&mut self.stores.real, &links.credentials, &links.inbox)
        {
            let (number, cipher) = (real.next_link(), StoreLink::dial(credentials, machine));
            real.order(number, SocketOrder::Dial(end, inbox.clone(), real.address(store), cipher));
            return links.open.push((link, store, number));
        }
        let number = self.stores.fleet.connect(self.now, store, links.peer.clone());
        let number = number.expect("a host that is not lost runs its store");
        self.stores.callers.insert(number.0, end);
        links.open.push((link, store, number));
        self.tell(address, round_trip, LinkEvent::Up(link));
    }

    pub fn hang_up(&mut self, store: usize, link: LinkNumber) {
        if let Some(real) = &mut self.stores.real {
            return real.order(link, SocketOrder::HangUp);
        }
        self.stores.callers.remove(&link.0);
        self.stores.fleet.disconnect(self.now, store, link);
    }

    fn tell(&mut self, to: Address, delay: Duration, event: LinkEvent) {
        match delay.is_zero() {
            true => self.mailbox.post(to, Event::Stores(event)),
            false => self.timers.set(self.now + delay, Alarm::Instance(to, Event::Stores(event))),
        }
    }

    /// Gives the stores the time, and what their agents have brought.
    pub fn turn_stores(&mut self) {
        if let Some(real) = &mut self.stores.real {
            self.network.for_stores.drain(..).for_each(|(to, it)| real.give_to_store(to, &it));
            for (host, envelope) in real.doors.heard.drain(..) {
                if let Some(client) = self.stores.hosts[host].client {
                    self.network.send(self.setup, client, envelope, self.now);
                }
            }
            return real.take_failure().into_iter().for_each(|error| self.fail(error));
        }
        self.stores.fleet.run_until(self.now);
        for (host, envelope) in std::mem::take(&mut self.network.for_stores) {
            self.use_reader(host, |reader, now| reader.receive(envelope.envelope(), now));
        }
        if self.now >= self.stores.readers_ticked + READER_TICK {
            self.stores.readers_ticked = self.now;
            let date = SystemTime::now().into();
            for host in 0..self.stores.hosts.len() {
                self.use_reader(host, |reader, now| {
                    reader.note_date(date);
                    reader.tick(now);
                });
            }
        }
    }

    fn use_reader(&mut self, host: usize, input: impl FnOnce(&mut HeadReader, Duration)) {
        let StoreHost { reader: Some(reader), client: Some(client), .. } =
            &mut self.stores.hosts[host]
        else {
            return;
        };
        input(reader, self.now);
        while let Some(reading) = reader.next_reading() {
            self.stores.fleet.give_reading(self.now, host, reading);
        }
        let output = reader.take_output();
        let mut rest = &output[..];
        while let Some(envelope) = Envelope::read(&mut rest).expect("the reader made it") {
            self.network.send(self.setup, *client, Captured::new(envelope), self.now);
        }
    }

    /// Times the stores' disks, and posts their answers.
    pub fn carry_for_stores(&mut self) {
        if let Some(real) = &mut self.stores.real {
            for (to, event) in std::mem::take(&mut real.sockets.news) {
                self.tell(to.address, to.round_trip, event);
            }
        }
        while let Some(output) = self.stores.fleet.next_output() {
            match output {
                FleetOutput::Answer { link, message, .. } => {
                    if let Some(&to) = self.stores.callers.get(&link.0) {
                        self.tell(to.address, to.round_trip, LinkEvent::Receive(to.link, message));
                    }
                }
                FleetOutput::Closed { store, link } => match self.stores.callers.remove(&link.0) {
                    Some(to) if self.stores.is_lost(store) => {
                        self.stores.hosts[store].broken_callers.push(to)
                    }
                    Some(to) => self.tell(to.address, to.round_trip, LinkEvent::Down(to.link)),
                    None => {}
                },
                FleetOutput::ReadHead { store, volume, ticket } => {
                    self.use_reader(store, |reader, now| reader.ask(&volume, ticket, now))
                }
            }
        }
        while let Some((host, job)) = self.stores.fleet.next_job() {
            let mut end = self.now;
            for _ in 0..job.op.syncs() {
                end += self.setup.disks.draw_sync(&mut self.rng) + self.delay(host, Access::Sync);
            }
            if let ShelfOp::On(_, VolumeOp::Read { .. }) = job.op {
                end += self.delay(host, Access::Read);
            }
            self.stores.fleet.finish_job_at(end, host, job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beats_stay_spread_out_after_a_stall() {
        let millis = Duration::from_millis;
        assert_eq!(next_beat(millis(10), millis(12)), millis(260));
        let after_a_stall = [10, 100].map(|due| next_beat(millis(due), millis(1050)));
        assert_eq!(after_a_stall, [1260, 1100].map(millis));
    }
}
