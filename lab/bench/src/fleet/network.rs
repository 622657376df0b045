//! A shard's hosts: each a real agent with sockets of its own, and perhaps a meddler before it.

use super::Setup;
use super::port::{Address, Event, Mailbox};
use super::slow_disks::SlowSpells;
use crate::workload::FaultKind;
use mio::Registry;
use slab::Slab;
use std::ops::Range;
use std::time::{Duration, Instant};
use tallyguard_adversary::net::{Captured, Meddler, Mischief};
use tallyguard_protocol::envelope::{Envelope, Kind};
use tallyguard_protocol::timing::TIMINGS_WANTED;
use tallyguard_protocol::token::Machine;
use tallyguard_protocol::wire;
use tallyguard_relay::Agents;

/// How many envelopes each flooding host keeps to replay.
const KEPT_FOR_FLOODS: usize = 32;

/// An instance's connection to its agent.
#[derive(Debug, Clone, Copy)]
pub struct Client {
    pub host: usize,
    number: usize,
}

#[derive(Clone, Copy)]
enum Bound {
    ForMesh(usize, Resident),
    ForResident(Resident),
}

pub struct Host {
    /// In the whole fleet.
    pub number: usize,
    pub machine: Machine,
    pub slow_spells: Option<SlowSpells>,
    /// When it floods the mesh, from the start of the measured time.
    pub floods: Vec<Range<Duration>>,
    to_record: usize,
    /// When it tampers, likewise.
    mischief: Vec<(Range<Duration>, Mischief)>,
    clients: Slab<Resident>,
}

/// Who is at the other end of an agent's connection.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Resident {
    Program(Address),
    Store,
}

pub struct Network {
    /// In the order of the agents.
    pub hosts: Vec<Host>,
    pub agents: Agents,
    /// When the measured time starts, once that is known.
    pub measured_from: Duration,
    /// What has come for each host's store.
    pub for_stores: Vec<(usize, Captured)>,
    meddler: Meddler<(usize, Bound)>,
}

impl Host {
    fn new(setup: &Setup, number: usize) -> Self {
        let (mut floods, mut mischief) = (Vec::new(), Vec::new());
        for planned in setup.plan.faults.iter().filter(|planned| planned.hosts.contains(&number)) {
            let during = planned.fault.during();
            if let FaultKind::HostNetwork { drop, duplicate, replay, corrupt, delay_ms, .. } =
                planned.fault.kind
            {
                let [drop, duplicate, replay, corrupt] = [drop.0, duplicate.0, replay.0, corrupt.0];
                let (delay, reorder) = (delay_ms.0, 0.0);
                mischief
                    .push((during, Mischief { drop, duplicate, replay, corrupt, reorder, delay }));
            } else if let FaultKind::HostFlood { .. } = planned.fault.kind {
                floods.push(during);
            }
        }
        let to_record = if floods.is_empty() { 0 } else { KEPT_FOR_FLOODS };
        let machine = setup.machines.get(number).cloned().unwrap_or_else(|| setup.site.enrol());
        let slow_spells = SlowSpells::of(setup.plan, number);
        Self { number, machine, slow_spells, floods, to_record, mischief, clients: Slab::new() }
    }

    /// What becomes of the host's envelopes at this point of the measured time, if anything does.
    fn mischief(&self, measured: Option<Duration>) -> Option<Mischief> {
        let at = measured?;
        self.mischief.iter().find(|(during, _)| during.contains(&at)).map(|found| found.1)
    }
}

impl Network {
    pub fn new(setup: &Setup, hosts: &[usize], registry: Registry, first_token: usize) -> Self {
        let workload = &setup.plan.workload;
        let mut agents = Agents::new(registry, first_token);
        for &host in hosts {
            let upstreams = &setup.site.upstreams;
            agents.add(&upstreams[workload.zone_of(host) % upstreams.len()], host as u64);
        }
        Self {
            hosts: hosts.iter().map(|&number| Host::new(setup, number)).collect(),
            agents,
            measured_from: Duration::MAX,
            for_stores: Vec::new(),
            meddler: Meddler::new(workload.seed ^ hosts[0] as u64, Mischief::default()),
        }
    }

    /// How many requests the agents have hedged so far.
    pub fn hedges(&self) -> u64 {
        self.agents.counts().map(|counts| counts.hedged).sum()
    }

    pub fn connect(&mut self, setup: &Setup, host: usize, address: Address) -> Client {
        let client =
            Client { host, number: self.hosts[host].clients.insert(Resident::Program(address)) };
        if setup.breakdown {
            let probe = Envelope { kind: Kind::Probe, route: TIMINGS_WANTED, tag: 0, body: &[] };
            self.give_to_agent(client, probe, Instant::now());
        }
        client
    }

    pub fn connect_store(&mut self, host: usize) -> Client {
        Client { host, number: self.hosts[host].clients.insert(Resident::Store) }
    }

    pub fn disconnect(&mut self, client: Client) {
        self.hosts[client.host].clients.remove(client.number);
        self.agents.disconnect(client.host, client.number);
    }

    pub fn send(&mut self, setup: &Setup, client: Client, envelope: Captured, now: Duration) {
        let host = &mut self.hosts[client.host];
        if host.to_record > 0
            && (envelope.kind == Kind::Request || host.to_record == KEPT_FOR_FLOODS)
        {
            host.to_record -= 1;
            setup.signals.recorded.lock().expect("no holder panics").push(envelope.clone());
        }
        if let Some(mischief) = host.mischief(now.checked_sub(self.measured_from)) {
            let bound = Bound::ForMesh(client.number, host.clients[client.number]);
            self.meddler.set(mischief);
            return self.meddler.offer(now, (client.host, bound), envelope.envelope());
        }
        self.give_to_agent(client, envelope.envelope(), setup.clock.instant(now));
    }

    fn give_to_agent(&mut self, client: Client, envelope: Envelope, now: Instant) {
        let taken = self.agents.send(client.host, client.number, envelope, now);
        taken.expect("the SDK sends only hellos, requests and probes");
    }

    /// Posts whatever has come for the programs.
    pub fn receive(&mut self, setup: &Setup, mailbox: &Mailbox, now: Duration) {
        let measured = now.checked_sub(self.measured_from);
        let mut deliver = |host, to, envelope| match to {
            Resident::Program(address) => mailbox.post(address, Event::Receive(envelope)),
            Resident::Store => self.for_stores.push((host, envelope)),
        };
        self.agents.turn(setup.clock.instant(now), |host, client, envelope| {
            let to = self.hosts[host].clients[client];
            match self.hosts[host].mischief(measured) {
                None => deliver(host, to, Captured::new(envelope)),
                Some(mischief) => {
                    self.meddler.set(mischief);
                    self.meddler.offer(now, (host, Bound::ForResident(to)), envelope);
                }
            }
        });
        // Programs heed a hint only for its generation, so the others need not wake them.
        for (host, route, hint) in self.agents.take_hints().filter(|it| it.2.generation() > 0) {
            let body = &wire::ENVELOPE.encode(&hint);
            let envelope = Captured::new(Envelope { kind: Kind::RoutingHint, route, tag: 0, body });
            for (_, &to) in &self.hosts[host].clients {
                deliver(host, to, envelope.clone());
            }
        }
        while let Some(((host, bound), envelope)) = self.meddler.take_due(now) {
            match bound {
                Bound::ForResident(Resident::Program(to)) => {
                    mailbox.post(to, Event::Receive(envelope))
                }
                Bound::ForResident(Resident::Store) => self.for_stores.push((host, envelope)),
                Bound::ForMesh(number, from)
                    if self.hosts[host].clients.get(number) == Some(&from) =>
                {
                    self.give_to_agent(
                        Client { host, number },
                        envelope.envelope(),
                        setup.clock.instant(now),
                    );
                }
                Bound::ForMesh(..) => {}
            }
        }
    }

    pub fn next_due(&self, setup: &Setup, now: Duration) -> Option<Duration> {
        let agents = self.agents.wake_at();
        let agents = agents.map(|at| now + at.saturating_duration_since(setup.clock.instant(now)));
        agents.into_iter().chain(self.meddler.next_due()).min()
    }
}
