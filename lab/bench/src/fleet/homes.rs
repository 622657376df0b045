//! A program with copies: its standbys, the calls that wait for a takeover, and the audit of its copies.
//!
//! Each home runs one instance, as its supervisor would. Only the product's own rule promotes one.

use super::boots::Reason;
use super::calls::Origin;
use super::port::{Address, Event};
use super::program::{Life, Program};
use super::real_stores::{AUDIT_INTERVAL, are_all_zones};
use super::score::{Fate, Intent};
use super::shard::{Chore, Context};
use super::stores::{LinkEvent, StoreLinks};
use super::timers::Alarm;
use crate::traffic::Ask;
use std::collections::VecDeque;
use std::time::Duration;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::ids::Digest;
use tallyguard_sdk::copies::ToStore;

/// A supervisor waits this long before it starts an instance that has ended.
const RESTART_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Homes {
    /// Known from the first launch on.
    pub volume: Option<CopiedVolume>,
    /// The hosts on which a standby waits for its turn to be launched.
    pub queued: Vec<usize>,
    /// Calls that wait for the next owner.
    pub backlog: VecDeque<(Ask, Intent)>,
    /// When its owner's host was lost, until the next ack.
    pub orphaned_at: Option<Duration>,
    /// When a fault took one of its copies, until each zone has one again.
    pub damaged_at: Option<Duration>,
    /// The last digest that an instance has told its stores of.
    head: Option<Digest>,
    next_audit: Duration,
    is_being_audited: bool,
}

impl Program {
    /// Launches a standby on each home that runs no instance.
    pub fn staff_homes(&mut self, cx: &mut Context) {
        let Some(homes) = self.homes.as_ref().filter(|_| cx.keeps_standbys) else { return };
        for machine in homes.volume.iter().flat_map(CopiedVolume::homes).collect::<Vec<_>>() {
            let host = cx.stores.host_of(machine);
            let is_queued = self.homes.as_ref().is_some_and(|it| it.queued.contains(&host));
            let is_staffed = is_queued || self.instances.iter().any(|it| it.client.host == host);
            if !is_staffed && !cx.stores.is_lost(host) {
                self.launch(Reason::Standby { host }, self.disk.clone(), cx);
            }
        }
    }

    pub fn staff_homes_soon(&self, cx: &mut Context) {
        if self.homes.is_some() {
            cx.timers.set(cx.now + RESTART_PAUSE, Alarm::Homes(self.slot));
        }
    }

    /// Where a boot that is no standby's runs: where the program last did, or else on a home that is up.
    pub fn host_for_a_boot(&self, cx: &Context) -> usize {
        let homes = self.homes.iter().flat_map(|it| &it.volume).flat_map(CopiedVolume::homes);
        let homes = homes.map(|machine| cx.stores.host_of(machine));
        let is_up = |&host: &usize| self.homes.is_some() && !cx.stores.is_lost(host);
        std::iter::once(self.host).chain(homes).find(is_up).unwrap_or(self.host)
    }

    /// Ends every instance on `host`. Their stores hear nothing of it.
    pub fn lose_host(&mut self, host: usize, cx: &mut Context) {
        while let Some(index) = self.instances.iter().position(|it| it.client.host == host) {
            let links = self.instances[index].stores.iter_mut().flat_map(|it| it.open.drain(..));
            cx.stores.hosts[host].broken_links.extend(links.map(|(_, store, link)| (store, link)));
            let was_owner = self.owner_index() == Some(index);
            if let Some(homes) = self.homes.as_mut().filter(|_| was_owner) {
                homes.orphaned_at.get_or_insert(cx.now);
            }
            self.keep_calls_for_a_successor(index);
            self.end(index, cx);
        }
    }

    fn keep_calls_for_a_successor(&mut self, index: usize) {
        let Some(homes) = &mut self.homes else { return };
        let calls = std::mem::take(&mut self.instances[index].calls);
        homes.backlog.extend(calls.iter().filter_map(|call| call.of_traffic()));
    }

    pub fn repeat_on_the_successor(
        &mut self,
        fenced: usize,
        (ask, intent): (Ask, Intent),
        cx: &mut Context,
    ) {
        match self.owner_index().filter(|&owner| owner != fenced) {
            Some(owner) => self.call(owner, ask, Origin::Traffic(intent), cx),
            None => self.homes.iter_mut().for_each(|it| it.backlog.push_back((ask, intent))),
        }
    }

    /// Counts what the end of the run finds unfinished.
    pub fn give_up_on_homes(&mut self, cx: &mut Context) {
        let Some(homes) = &mut self.homes else { return };
        let results = &mut cx.score.results;
        homes.orphaned_at.take().inspect(|&since| results.takeovers.record(cx.now - since));
        if let Some(since) = homes.damaged_at.take() {
            results.unmended += 1;
            results.slowest_mending = results.slowest_mending.max(cx.now - since);
        }
        homes.queued.clear();
        for (_, intent) in std::mem::take(&mut homes.backlog) {
            self.count(Origin::Traffic(intent), Fate::Failed, cx);
        }
    }

    /// Repeats on a new owner the calls that have waited for one.
    pub fn take_over(&mut self, index: usize, cx: &mut Context) {
        let Some(homes) = &mut self.homes else { return };
        let (backlog, is_timed) = (std::mem::take(&mut homes.backlog), homes.orphaned_at.is_some());
        self.host = self.instances[index].client.host;
        // Otherwise a quiet volume's takeover would last until its next call.
        if is_timed {
            self.write_untimed_call(index, 0, cx);
        }
        for (ask, intent) in backlog {
            self.call(index, ask, Origin::Traffic(intent), cx);
        }
        self.staff_homes(cx);
    }

    /// Starts the clock of mending, if the volume has a copy on `host`.
    pub fn note_damage(&mut self, host: usize, cx: &Context) {
        if let Some(homes) = &mut self.homes
            && homes.damaged_at.is_none()
            && homes.has_a_copy_on(host, cx)
        {
            homes.damaged_at = Some(cx.now);
            cx.setup.signals.harm.note_damaged(cx.setup, self.number);
        }
    }

    pub fn note_ack(&mut self, cx: &mut Context) {
        if let Some(since) = self.homes.as_mut().and_then(|it| it.orphaned_at.take()) {
            cx.score.results.takeovers.record(cx.now - since);
        }
    }

    pub fn use_stores(&mut self, index: usize, event: LinkEvent, cx: &mut Context) {
        let (Some(homes), it) = (&mut self.homes, &mut self.instances[index]) else { return };
        match (&event, &it.life) {
            (LinkEvent::Send(_, ToStore::Ask { head }), _) => homes.head = Some(*head),
            (LinkEvent::Send(_, ToStore::Beat { acked }), Life::Open(_)) => {
                cx.score.results.beats += u64::from(cx.score.measured.contains(&cx.now));
                homes.head = acked.or(homes.head);
                if homes.damaged_at.is_some()
                    && homes.next_audit <= cx.now
                    && !homes.is_being_audited
                {
                    homes.is_being_audited = true;
                    cx.chores.push_back(Chore::Audit(self.slot));
                }
            }
            _ => {}
        }
        let links = it.stores.as_mut().expect("only an instance with copies has links");
        if event.is_inbound() && matches!(it.life, Life::Booting(_)) && links.held.is_none() {
            links.held = Some(VecDeque::new());
            cx.chores.push_back(Chore::Links(it.address));
        }
        cx.carry(it.address, it.client.host, links, event);
    }

    /// One of these messages can make a booting instance load its whole volume. They must keep their order.
    pub fn deliver_held(&mut self, instance: u32, cx: &mut Context) {
        let Some(links) = self.links_of(instance) else { return };
        let (inbox, events) = (links.inbox.clone(), links.held.replace(VecDeque::new()));
        let inbox = inbox.expect("the network is started first");
        let deliver = move || events.into_iter().flatten().for_each(|it| it.deliver(&inbox));
        self.aside(cx, deliver, move |program, (), cx| {
            let address = Address { slot: program.slot, instance };
            let Some(links) = program.links_of(instance) else { return };
            if links.held.take_if(|held| held.is_empty()).is_none() {
                cx.chores.push_back(Chore::Links(address));
            }
        });
    }

    pub fn audit(&mut self, cx: &mut Context) {
        self.homes.iter_mut().for_each(|homes| homes.audit(self.slot, self.number, cx));
    }

    fn links_of(&mut self, instance: u32) -> Option<&mut StoreLinks> {
        let index = self.index_of(instance)?;
        self.instances[index].stores.as_deref_mut()
    }
}

impl Homes {
    fn has_a_copy_on(&self, host: usize, cx: &Context) -> bool {
        let holds = |it: &CopiedVolume| {
            let machine = cx.network.hosts[host].machine.key.public();
            it.group().zone_of(machine).is_some()
                && (it.homes().contains(&machine) || cx.stores.has_files(host, it.id()))
        };
        self.volume.as_ref().is_some_and(holds)
    }

    /// Hashes the copies of running stores, while some zone lacks one. A modelled one must also believe in its copy.
    fn audit(&mut self, slot: usize, number: usize, cx: &mut Context) {
        let (Some(_), Some(volume), Some(head)) = (self.damaged_at, &self.volume, self.head) else {
            return self.is_being_audited = false;
        };
        let hosts = volume.group().machines().map(|(zone, it)| (zone, cx.stores.host_of(it)));
        let hosts = hosts.filter(|&(_, host)| !cx.stores.is_lost(host));
        if let Some(real) = &cx.stores.real {
            self.next_audit = cx.now + AUDIT_INTERVAL;
            let mailbox = cx.mailbox.clone();
            return real.audit(hosts, (volume.id(), head), move |is_whole| {
                let sequel = move |program: &mut Program, cx: &mut Context| {
                    program.homes.iter_mut().for_each(|it| it.take_verdict(is_whole, number, cx));
                };
                mailbox.post(Address { slot, instance: 0 }, Event::Sequel(Box::new(sequel)));
            });
        }
        let fleet = &cx.stores.fleet;
        let believes = |host| fleet.core(host).is_some_and(|it| it.holds(volume.id(), head));
        let believers = Vec::from_iter(hosts.filter(|it| believes(it.1)));
        let is_whole = |host| fleet.shelf(host).verify(volume.id(), head).is_ok();
        let has_three = are_all_zones(believers.iter().map(|it| it.0))
            && are_all_zones(believers.iter().filter(|it| is_whole(it.1)).map(|it| it.0));
        self.take_verdict(has_three, number, cx);
    }

    fn take_verdict(&mut self, has_three: bool, program: usize, cx: &mut Context) {
        self.is_being_audited = false;
        if let Some(since) = self.damaged_at.take_if(|_| has_three) {
            cx.setup.signals.harm.note_mended(cx.setup, program);
            cx.score.results.slowest_mending = cx.score.results.slowest_mending.max(cx.now - since);
        }
    }
}
