//! How a volume reaches its shard. The SDK's traits allow any thread, so all goes by a mailbox.

use super::aside::Sequel;
use super::slow_disks::HeldOp;
use super::stores::LinkEvent;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::Wake;
use std::time::Duration;
use tallyguard_adversary::disk::PendingSync;
use tallyguard_adversary::net::Captured;
use tallyguard_protocol::envelope::Envelope;
use tallyguard_sdk::{Inbox, Link};

/// One launch of one of a shard's programs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Address {
    pub slot: usize,
    pub instance: u32,
}

/// What an instance asks for, and what comes to it. Any of these can be held back.
pub enum Event {
    Attached(Inbox),
    Send(Captured),
    Receive(Captured),
    WantsTick,
    Tick,
    WantsAlarm(Duration),
    Ring,
    DiskAsked(Box<HeldOp>),
    DiskDelayed(Box<HeldOp>),
    Syncing(PendingSync),
    Synced(PendingSync),
    Stores(LinkEvent),
    /// Its boot, or its oldest call, may have ended.
    Woken,
    /// For its program, whichever instances are alive.
    Sequel(Sequel),
}

pub struct Mailbox {
    contents: Mutex<Contents>,
    bell: mio::Waker,
}

#[derive(Default)]
struct Contents {
    events: Vec<(Address, Event)>,
    shard_sleeps: bool,
}

impl Mailbox {
    pub fn new(bell: mio::Waker) -> Arc<Self> {
        Arc::new(Self { contents: Mutex::default(), bell })
    }

    pub fn post(&self, to: Address, event: Event) {
        let mut contents = self.lock();
        contents.events.push((to, event));
        if std::mem::take(&mut contents.shard_sleeps) {
            drop(contents);
            self.bell.wake().expect("an event counter takes one more");
        }
    }

    /// Swaps the events for an empty list.
    pub fn take(&self, into: &mut Vec<(Address, Event)>) {
        let mut contents = self.lock();
        contents.shard_sleeps = false;
        std::mem::swap(&mut contents.events, into);
    }

    /// Whether it is empty. If so, the next event rings the bell.
    pub fn may_sleep(&self) -> bool {
        let mut contents = self.lock();
        contents.shard_sleeps = contents.events.is_empty();
        contents.shard_sleeps
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("no holder of the lock panics")
    }
}

#[derive(Clone)]
pub struct Port {
    pub mailbox: Arc<Mailbox>,
    pub address: Address,
}

impl Port {
    pub fn post(&self, event: Event) {
        self.mailbox.post(self.address, event);
    }
}

impl Link for Port {
    fn attach(&mut self, inbox: Inbox) {
        self.post(Event::Attached(inbox));
    }

    fn send(&self, envelope: Envelope<'_>) {
        self.post(Event::Send(Captured::new(envelope)));
    }

    fn request_tick(&self) {
        self.post(Event::WantsTick);
    }

    fn has_alarms(&self) -> bool {
        true
    }

    fn request_alarm(&self, after: Duration) {
        self.post(Event::WantsAlarm(after));
    }
}

impl Wake for Port {
    fn wake(self: Arc<Self>) {
        self.post(Event::Woken);
    }
}
