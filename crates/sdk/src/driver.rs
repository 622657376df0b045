//! Joins an [`Instance`] to a [`Disk`], a [`Link`] and the wakers of its callers.
//!
//! There is no task and no thread. Whoever brings an input, be it a caller or a completion, takes
//! the lock, steps the instance, and then carries out what it asked for with the lock released.

use crate::disk::{Disk, DiskOp, DiskResult, Lane};
use crate::instance::{Booted, Instance, Launch, Output, Purpose, Ticket};
use crate::{Error, Link, Options, Refusal};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Poll, Waker};
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::handshake::{Greeting, HandshakeError};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::parcel::{Kind, Parcel};
use tallyguard_protocol::token::Credentials;

pub(crate) struct Driver {
    state: Mutex<State>,
    disk: Box<dyn Disk>,
    link: Box<dyn Link>,
}

pub(crate) struct State {
    pub instance: Instance,
    /// Wiped when the instance ends.
    pub credentials: Option<Arc<Credentials>>,
    greeting: Option<Box<(CellRef, Greeting)>>,
    opener: Option<Waker>,
    /// In the order of their calls, which is the order in which they end.
    waiters: VecDeque<(Ticket, Waker)>,
    tick_requested: bool,
}

enum Effect {
    Send { kind: Kind, route: Route, tag: u64, body: Vec<u8> },
    Disk(Lane, DiskOp),
    RequestTick,
    Wake(Waker),
}

impl Driver {
    /// Starts to boot.
    pub fn start(
        credentials: Credentials,
        disk: impl Disk,
        mut link: impl Link,
        options: Options,
        purpose: Purpose,
    ) -> Result<Arc<Self>, Error> {
        let manifest = credentials.identity().manifest;
        let not_a_program = |why| Refusal::NotAttested.because(why);
        let launch = Launch {
            volume: manifest.volume_id().map_err(not_a_program)?,
            sealing_key: credentials.sealing_key.clone(),
            cell: manifest.program().map_err(not_a_program)?.cell,
            entropy: Secret::random(),
            purpose,
        };
        let state = Mutex::new(State {
            instance: Instance::new(launch, options),
            credentials: Some(Arc::new(credentials)),
            greeting: None,
            opener: None,
            waiters: VecDeque::new(),
            tick_requested: false,
        });
        let driver = Arc::new_cyclic(|driver| {
            link.attach(Inbox(driver.clone()));
            Self { state, disk: Box::new(disk), link: Box::new(link) }
        });
        driver.step(|_| ());
        Ok(driver)
    }

    /// A transaction's closure may panic, but it has changed nothing by then.
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn step<R>(self: &Arc<Self>, input: impl FnOnce(&mut State) -> R) -> R {
        let mut state = self.lock();
        let result = input(&mut state);
        let effects = state.effects();
        drop(state);
        for effect in effects {
            match effect {
                Effect::Send { kind, route, tag, body } => {
                    self.link.send(Parcel { kind, route, tag, body: &body });
                }
                Effect::Disk(lane, op) => {
                    self.disk.submit(op, Completion { driver: Arc::downgrade(self), lane });
                }
                Effect::RequestTick => self.link.request_tick(),
                Effect::Wake(waker) => waker.wake(),
            }
        }
        result
    }

    pub async fn booted(&self) -> Result<Booted, Error> {
        std::future::poll_fn(|context| self.poll_boot(context.waker())).await
    }

    fn poll_boot(&self, waker: &Waker) -> Poll<Result<Booted, Error>> {
        let mut state = self.lock();
        let booted = state.instance.booted();
        state.opener = booted.is_none().then(|| waker.clone());
        booted.map_or(Poll::Pending, Poll::Ready)
    }

    pub fn poll_call(&self, ticket: Ticket, waker: &Waker) -> Poll<Result<u64, Error>> {
        let mut state = self.lock();
        if let Some(outcome) = state.instance.outcome(&ticket) {
            return Poll::Ready(outcome);
        }
        match state.waiters.binary_search_by_key(&ticket, |waiter| waiter.0) {
            Ok(at) => state.waiters[at].1.clone_from(waker),
            Err(at) => state.waiters.insert(at, (ticket, waker.clone())),
        }
        Poll::Pending
    }
}

impl State {
    fn effects(&mut self) -> Vec<Effect> {
        let mut effects = Vec::new();
        while let Some(output) = self.instance.next_output() {
            effects.extend(match output {
                Output::Greet(cell) => self.hello(cell),
                Output::Request { route, serial, frame } => {
                    Some(Effect::Send { kind: Kind::Request, route, tag: serial, body: frame })
                }
                Output::Disk(lane, op) => Some(Effect::Disk(lane, op)),
            });
        }
        if !self.tick_requested && self.instance.wants_tick() {
            self.tick_requested = true;
            effects.push(Effect::RequestTick);
        }
        if self.instance.ended().is_some() {
            (self.credentials, self.greeting) = (None, None);
        }
        let Self { instance, opener, waiters, .. } = self;
        effects.extend(opener.take_if(|_| instance.booted().is_some()).map(Effect::Wake));
        while let Some((_, waker)) = waiters.pop_front_if(|it| instance.outcome(&it.0).is_some()) {
            effects.push(Effect::Wake(waker));
        }
        effects
    }

    fn hello(&mut self, cell: CellRef) -> Option<Effect> {
        if self.greeting.as_ref().is_none_or(|greeting| greeting.0 != cell) {
            let Ok(greeting) = Greeting::new(self.credentials.as_ref()?, cell) else {
                let why = "its manifest is too large for a handshake".into();
                self.instance.greeted(cell, Err(HandshakeError::Refused(why)));
                return None;
            };
            self.greeting = Some(Box::new((cell, greeting)));
        }
        let body = self.greeting.as_ref()?.1.hello().to_vec();
        Some(Effect::Send { kind: Kind::Hello, route: cell.route, tag: 0, body })
    }

    fn welcome(&mut self, welcome: &[u8]) {
        let Some((cell, greeting)) = self.greeting.as_deref_mut() else { return };
        let (cell, session) = (*cell, greeting.finish(welcome));
        if !matches!(session, Err(HandshakeError::Unreadable)) {
            self.greeting = None;
            self.instance.greeted(cell, session);
        }
    }
}

/// Where a [`Link`] delivers. It does not keep the volume alive.
#[derive(Clone)]
pub struct Inbox(Weak<Driver>);

impl Inbox {
    pub fn receive(&self, parcel: Parcel<'_>) {
        step(&self.0, |state| match parcel.kind {
            Kind::Reply => state.instance.receive(parcel.body),
            Kind::Welcome => state.welcome(parcel.body),
            Kind::Busy | Kind::Redirect => state.instance.shed(),
            _ => {}
        });
    }

    /// Says that what was sent may have been lost, as when a connection breaks.
    pub fn parcels_lost(&self) {
        step(&self.0, |state| state.instance.shed());
    }

    /// Answers [`Link::request_tick`].
    pub fn tick(&self) {
        step(&self.0, |state| {
            state.tick_requested = false;
            state.instance.tick();
        });
    }
}

/// Where a [`Disk`] reports on one operation. It does not keep the volume alive.
pub struct Completion {
    driver: Weak<Driver>,
    lane: Lane,
}

impl Completion {
    pub fn finish(self, result: DiskResult) {
        step(&self.driver, |state| state.instance.disk_done(self.lane, result));
    }
}

fn step(driver: &Weak<Driver>, input: impl FnOnce(&mut State)) {
    if let Some(driver) = driver.upgrade() {
        driver.step(input);
    }
}
