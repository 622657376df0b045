//! One program: its volume's true disk, and every instance of it that is alive.

use super::boots::{Booting, Reason};
use super::calls::OpenCall;
use super::disks::Disk;
use super::homes::Homes;
use super::network::Client;
use super::port::{Address, Event};
use super::score::Home;
use super::script::Step;
use super::shard::{Chore, Context};
use super::stores::StoreLinks;
use super::timers::Alarm;
use crate::witness::{self, What};
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::task::Waker;
use tallyguard_adversary::disk::Snapshot;
use tallyguard_adversary::net::Captured;
use tallyguard_protocol::envelope::Kind;
use tallyguard_protocol::timing::Timing;
use tallyguard_protocol::wire;
use tallyguard_sdk::{Ending, Inbox, Volume};

pub struct Program {
    /// In the whole fleet.
    pub number: usize,
    pub slot: usize,
    /// Among the shard's hosts.
    pub host: usize,
    pub cell: usize,
    /// The disk of the last instance to win a claim.
    pub disk: Disk,
    pub instances: SmallVec<[Instance; 1]>,
    /// The instance that takes the traffic.
    pub owner: Option<u32>,
    /// The highest counter at which an instance has booted.
    pub epoch: u64,
    /// Boots that wait their turn or are under way.
    pub launches: usize,
    /// Clones that may have claimed the volume, for all that their host has heard.
    pub rivals: usize,
    /// Its owner has stopped for a recovery, and the next boot waits for the clones' to end.
    pub deferred_boot: Option<Reason>,
    /// Threads that are working for it.
    pub asides: usize,
    pub script: VecDeque<Step>,
    /// A fault has it, so arrivals are skipped.
    pub held: bool,
    /// A write that the script made has failed.
    pub untimed_call_failed: bool,
    /// An earlier state of its disk.
    pub kept: Snapshot,
    /// Why it has no owner, if that is not the workload's doing.
    pub trouble: Option<String>,
    /// None with one copy.
    pub homes: Option<Box<Homes>>,
    /// It has copies, and no fault takes the host that it starts on.
    pub is_unharmed: bool,
    /// Of the reply that is being delivered.
    pub timing: Option<Timing>,
}

pub struct Instance {
    pub address: Address,
    pub client: Client,
    pub waker: Waker,
    pub life: Life,
    pub inbox: Option<Inbox>,
    /// Wakes an idle instance whose cell has been recovered.
    pub ending: Option<Ending>,
    pub calls: VecDeque<OpenCall>,
    /// How many calls have ended.
    pub settled: u64,
    pub restraint: Option<Restraint>,
    pub withheld: Vec<Event>,
    pub stores: Option<Box<StoreLinks>>,
}

pub enum Life {
    Booting(Box<Booting>),
    Open(Volume),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Restraint {
    /// It runs, but its host holds what it sends.
    Gagged,
    Frozen,
}

impl Program {
    pub fn new(
        number: usize,
        slot: usize,
        Home { host, cell }: Home,
        disk: Disk,
        has_copies: bool,
    ) -> Self {
        Self {
            number,
            slot,
            host,
            cell,
            disk,
            instances: SmallVec::new(),
            owner: None,
            epoch: 0,
            launches: 0,
            rivals: 0,
            deferred_boot: None,
            asides: 0,
            script: VecDeque::new(),
            held: false,
            untimed_call_failed: false,
            kept: Snapshot::default(),
            trouble: None,
            homes: has_copies.then(Box::default),
            is_unharmed: has_copies,
            timing: None,
        }
    }

    pub fn index_of(&self, instance: u32) -> Option<usize> {
        self.instances.iter().position(|it| it.address.instance == instance)
    }

    pub fn owner_index(&self) -> Option<usize> {
        self.index_of(self.owner?)
    }

    /// No script, boot, call or superseded instance is left.
    pub fn is_at_rest(&self) -> bool {
        let rests = |it: &Instance| match &it.life {
            Life::Booting(boot) => boot.stands_by(),
            Life::Open(_) => Some(it.address.instance) == self.owner && it.calls.is_empty(),
        };
        self.script.is_empty()
            && self.homes.as_ref().is_none_or(|it| it.queued.is_empty() && it.backlog.is_empty())
            && self.launches + self.asides == 0
            && self.instances.iter().all(rests)
    }

    /// Events for an instance that has ended are dropped.
    pub fn handle(&mut self, instance: u32, event: Event, cx: &mut Context) {
        if let Event::Sequel(sequel) = event {
            return sequel(self, cx);
        }
        let Some(index) = self.index_of(instance) else { return };
        let it = &mut self.instances[index];
        match (it.restraint, event) {
            (_, Event::Sequel(_)) => unreachable!("it is the program's"),
            (Some(Restraint::Frozen), event) => it.withheld.push(event),
            (Some(Restraint::Gagged), event @ Event::Send(_)) => {
                it.withheld.push(event);
                self.follow_script(cx);
            }
            (_, Event::Attached(inbox)) => it.inbox = Some(inbox),
            (_, Event::Send(envelope)) => cx.network.send(cx.setup, it.client, envelope, cx.now),
            (_, Event::Receive(envelope)) if envelope.kind == Kind::Timing => {
                self.timing = wire::ENVELOPE.decode(envelope.envelope().body).ok();
            }
            (_, Event::Receive(envelope)) if matches!(it.life, Life::Booting(_)) => {
                self.timing = None;
                cx.chores.push_back(Chore::Boot(it.address, envelope));
            }
            (_, Event::Receive(envelope)) => {
                it.inbox.iter().for_each(|to| to.receive(envelope.envelope()));
                if let Life::Open(volume) = &it.life
                    && volume.epoch() > self.epoch
                {
                    self.epoch = volume.epoch();
                    cx.note_renewal();
                }
                if self.timing.is_some() {
                    // Its acks are counted before the next reply comes with another timing.
                    self.handle(instance, Event::Woken, cx);
                    self.timing = None;
                }
            }
            (_, Event::WantsTick) => cx.timers.set_tick(cx.now, it.address),
            (_, Event::Tick) => {
                let inbox = it.inbox.clone();
                self.feed(index, cx, move || inbox.iter().for_each(Inbox::tick));
            }
            (_, Event::WantsAlarm(after)) => cx.timers.set_ring(cx.now + after, it.address),
            (_, Event::Ring) => {
                let inbox = it.inbox.clone();
                self.feed(index, cx, move || inbox.iter().for_each(Inbox::ring));
            }
            (_, Event::DiskAsked(op)) => {
                if let Some(op) = op.delay(it.address, self.host, cx) {
                    self.feed(index, cx, || op.release());
                }
            }
            (_, Event::DiskDelayed(op)) => self.feed(index, cx, || op.release()),
            (_, Event::Syncing(sync)) => {
                let due = cx.now + cx.setup.disks.draw_sync(&mut cx.rng);
                cx.timers.set(due, Alarm::Instance(it.address, Event::Synced(sync)));
            }
            (_, Event::Synced(sync)) => self.feed(index, cx, || sync.finish()),
            (_, Event::Stores(event)) => self.use_stores(index, event, cx),
            (_, Event::Woken) => {
                match it.life {
                    Life::Booting(_) => self.poll_boot(index, cx),
                    Life::Open(_) => self.poll_calls(index, cx),
                }
                self.follow_script(cx);
            }
        }
    }

    /// Does nothing if the instance has ended.
    pub fn deliver(&mut self, instance: u32, envelope: Captured, cx: &mut Context) {
        let Some(index) = self.index_of(instance) else { return };
        let inbox = self.instances[index].inbox.clone();
        self.feed(index, cx, move || inbox.iter().for_each(|to| to.receive(envelope.envelope())));
    }

    pub fn witness(&self, index: usize, what: What, cx: &mut Context) {
        let instance = self.instances[index].address.instance;
        let at = cx.read_clock();
        cx.witness.observe(witness::Event { program: self.number, instance, at, what });
    }

    /// Drops an instance, which is all that a crash does to it. Its open calls get no answer.
    pub fn end(&mut self, index: usize, cx: &mut Context) {
        self.witness(index, What::Ended, cx);
        self.forget(index, cx);
    }

    /// Like [`Self::end`], for an instance whose end the witness knows.
    pub fn forget(&mut self, index: usize, cx: &mut Context) -> Instance {
        self.abandon_calls(index, cx);
        let it = self.instances.swap_remove(index);
        self.owner.take_if(|owner| *owner == it.address.instance);
        cx.network.disconnect(it.client);
        for &(_, store, link) in it.stores.iter().flat_map(|links| &links.open) {
            cx.hang_up(store, link);
        }
        self.staff_homes_soon(cx);
        if matches!(&it.life, Life::Booting(boot) if !boot.is_a_standbys()) {
            self.launches -= 1;
            cx.booting -= 1;
        }
        it
    }
}
