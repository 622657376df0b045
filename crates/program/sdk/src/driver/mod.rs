//! Joins an [`Instance`] to a [`Disk`], a [`Link`] and the wakers of its callers.
//!
//! There is no task and no thread. Whoever brings an input, be it a caller or a completion, takes
//! the lock, steps the instance, and then carries out what it asked for with the lock released.

mod blocks;
mod host;
mod idle_alarm;
mod in_flight;
mod jobs;
mod joining;
mod lateness;
mod lock;
mod misses;
mod pool;
mod reads;
mod turn;

pub(crate) use host::sleep_until;
pub use host::{Completion, Disk, Inbox, Link};
pub(crate) use misses::{LookupEnd, MissedLookup};
pub(crate) use reads::{RevocableStore, TakenCall};
pub(crate) use turn::HeldTurn;

use crate::disk::{DiskOp, Lane, News};
use crate::instance::{BareInstance, Booted, Instance, Launch, Output, Purpose, Ticket};
use crate::limits::MAX_LIVE;
use crate::recovery_watch::{CellsFate, HintedGenerations, RecoveryWatch};
use crate::{Error, Options, check_process};
use idle_alarm::IdleAlarm;
use jobs::{JobThreads, LayerChores};
use joining::{OfferNotes, ReadOffer};
use lateness::AnswerTimer;
use lock::{BodyLock, Locked};
use reads::{OpenSnapshots, ReadAids};
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant, SystemTime};
use tallyguard_enclave::{DefaultPlatform, Platform};
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::envelope::{DISK_STALLS, Envelope, Kind};
use tallyguard_protocol::handshake::{HandshakeError, Initiator};
use tallyguard_protocol::ids::Route;
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::token::Credentials;
use tallyguard_protocol::{activation, wire};

/// A relay takes two hellos with one tag for the same envelope.
const QUERY_TAG: u64 = 1;

pub(crate) struct Driver {
    state: BodyLock<DriverState>,
    pub turn: BodyLock<()>,
    /// It is outside the lock, since a body may drop a future.
    has_dropped_write: AtomicBool,
    /// Likewise, since a body may ask for it.
    pub epoch: AtomicU64,
    offer: ReadOffer,
    read_aids: OnceLock<Box<ReadAids>>,
    cache_bytes: usize,
    pub timeout: Duration,
    pub may_spill: bool,
    /// None if the program keeps its own files.
    disk: Option<Arc<dyn Disk>>,
    /// None only while this is dropped.
    link: Option<Box<dyn Link>>,
    job_threads: JobThreads,
}

impl Drop for Driver {
    fn drop(&mut self) {
        // Their destructors would speak to the parent's threads.
        if check_process().is_err() {
            std::mem::forget((
                self.disk.take(),
                self.link.take(),
                std::mem::take(&mut self.job_threads),
            ));
        }
    }
}

pub(crate) struct DriverState {
    pub instance: Instance,
    /// Wiped when the instance ends.
    credentials: Option<Arc<Credentials>>,
    initiator: Option<Box<(CellRef, Initiator)>>,
    /// For the cell that the last handshake was with.
    recovery: Option<RecoveryWatch>,
    /// The last identity that an activation has shown to be replaced.
    replaced: Option<Box<RecoveryWatch>>,
    hinted: HintedGenerations,
    answers: AnswerTimer,
    opener: Option<Waker>,
    /// Those that may not overtake, and those that may. Each list is in the order in which its calls end.
    waiters: [VecDeque<(Ticket, Waker)>; 2],
    /// Those who wait for the instance to end, and whether each has it ask the mesh.
    watchers: BTreeMap<u64, (Waker, bool)>,
    snapshots: OpenSnapshots,
    offer: OfferNotes,
    tick_requested: bool,
    idle_alarm: IdleAlarm,
    /// A close whose future is dropped leaves no handle, and its healing must go on.
    kept_alive: Option<Arc<Driver>>,
}

enum DriverEffect {
    Send {
        kind: Kind,
        route: Route,
        tag: u64,
        body: Vec<u8>,
    },
    Disk(Lane, DiskOp),
    /// The disk has had news that may end its appends.
    Hurry,
    RequestTick,
    Wake(Waker),
}

impl Driver {
    /// Starts to boot a key-value volume.
    pub fn start(
        credentials: Credentials,
        disk: impl Disk,
        link: impl Link,
        options: Options,
        purpose: Purpose,
    ) -> Result<Arc<Self>, Error> {
        let instance = Instance::new(Launch::new(&credentials, purpose)?, options);
        Self::join(instance, credentials, Some(Arc::new(disk)), link, options)
    }

    /// Starts to boot a volume whose program keeps its own files.
    pub fn start_bare(
        credentials: Credentials,
        link: impl Link,
        options: Options,
        purpose: Purpose,
    ) -> Result<Arc<Self>, Error> {
        let launch = Launch::new(&credentials, purpose)?;
        if launch.group.is_some() {
            let why = "a program that keeps its own files cannot have copies; sign its manifest without --copies";
            return Err(Error::BadLaunch(why.into()));
        }
        let instance = Instance::without_store(launch, options);
        Self::join(instance, credentials, None, link, options)
    }

    fn join(
        mut instance: Instance,
        credentials: Credentials,
        disk: Option<Arc<dyn Disk>>,
        mut link: impl Link,
        Options { cache_bytes, spills, timeout, .. }: Options,
    ) -> Result<Arc<Self>, Error> {
        check_process()?;
        DefaultPlatform::report_opening();
        if let Some(disk) = disk.as_ref().map(Arc::downgrade) {
            instance
                .look_for_room_with(move || disk.upgrade().map_or(Some(0), |it| it.room_gained()));
        }
        let state = BodyLock::new(DriverState {
            instance,
            credentials: Some(Arc::new(credentials)),
            initiator: None,
            recovery: None,
            replaced: None,
            hinted: HintedGenerations::default(),
            answers: AnswerTimer::default(),
            opener: None,
            waiters: Default::default(),
            watchers: BTreeMap::new(),
            snapshots: OpenSnapshots::default(),
            offer: OfferNotes::default(),
            tick_requested: false,
            idle_alarm: IdleAlarm::default(),
            kept_alive: None,
        });
        let driver = Arc::new_cyclic(|driver| {
            link.attach(Inbox(driver.clone()));
            let (turn, has_dropped_write, job_threads) = Default::default();
            let read_aids = OnceLock::new();
            Self {
                state,
                turn,
                offer: ReadOffer::default(),
                read_aids,
                cache_bytes,
                timeout,
                may_spill: spills.first_bytes <= MAX_LIVE,
                has_dropped_write,
                epoch: AtomicU64::new(0),
                disk,
                job_threads,
                link: Some(Box::new(link)),
            }
        });
        driver.disk.iter().for_each(|disk| disk.attach(Inbox(Arc::downgrade(&driver))));
        driver.step(|_| Ok(())).map(|()| driver)
    }

    pub fn lock(&self) -> Result<Locked<'_, DriverState>, Error> {
        if self.is_in_a_body() { Err(lock::called_from_a_body()) } else { self.state.lock() }
    }

    /// Fails where [`Self::lock`] would.
    fn check_outside_a_body(&self) -> Result<(), Error> {
        if self.is_in_a_body() {
            Err(lock::called_from_a_body())
        } else {
            self.state.check_outside()
        }
    }

    pub fn spin_while_locked(&self) {
        self.state.spin_while_held();
    }

    pub fn step<T>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut DriverState) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.step_locked(self.lock()?, input)
    }

    /// A step that nobody waits for. It does nothing in a child of `fork`, or under the lock.
    pub fn tell(self: &Arc<Self>, input: impl FnOnce(&mut DriverState)) {
        let Ok(state) = self.state.lock() else { return };
        let _ = self.step_locked(state, |state| {
            input(state);
            Ok(())
        });
    }

    /// The same, as [`Self::step_beside_reads`].
    fn tell_beside_reads(self: &Arc<Self>, input: impl FnOnce(&mut DriverState)) {
        let Ok(state) = self.state.lock() else { return };
        let _ = self.step_beside_reads(state, |state| {
            input(state);
            Ok(())
        });
    }

    /// Ends the instance, since a later success would say that this write was acked.
    pub fn note_dropped_write(self: &Arc<Self>) {
        self.has_dropped_write.store(true, Ordering::SeqCst);
        self.tell(|_| ());
    }

    fn link(&self) -> &dyn Link {
        self.link.as_deref().expect("a driver has its link until it is dropped")
    }

    fn check_no_dropped_write(&self) -> Result<(), Error> {
        if self.has_dropped_write.load(Ordering::SeqCst) {
            Err(Error::DroppedWrite)
        } else {
            Ok(())
        }
    }

    fn step_locked<T>(
        self: &Arc<Self>,
        mut state: Locked<'_, DriverState>,
        input: impl FnOnce(&mut DriverState) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.offer.withdraw(&mut state);
        self.step_beside_reads(state, input)
    }

    /// For an input that is no write and no tick. Reads go on joining meanwhile.
    fn step_beside_reads<T>(
        self: &Arc<Self>,
        mut state: Locked<'_, DriverState>,
        input: impl FnOnce(&mut DriverState) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.offer.tell_instance(&mut state);
        let result = input(&mut state);
        // A body may have forked.
        check_process()?;
        if let Err(dropped) = self.check_no_dropped_write() {
            state.instance.with_bare(|bare| bare.end_once_healed(dropped));
        }
        let mut effects = state.effects();
        self.epoch.store(state.instance.epoch(), Ordering::Release);
        self.offer.follow(&mut state);
        if state.instance.ended().is_some() {
            self.wipe_what_was_read(&mut state);
        }
        state.kept_alive = state.instance.heals_before_closing().then(|| self.clone());
        // Under the lock, so that no other thread's news or operation can overtake it.
        if let Some(disk) = &self.disk {
            while let Some(news) = state.instance.next_news() {
                disk.note(news);
                let may_end_appends = matches!(news, News::WritesWait(true) | News::Recovered);
                effects.extend(may_end_appends.then_some(DriverEffect::Hurry));
            }
        }
        let chores = LayerChores::take(&mut state);
        drop(state);
        // First, so that no caller which the boot wakes finds the room unknown.
        self.do_chores(chores);
        let link = self.link();
        for effect in effects {
            match effect {
                DriverEffect::Send { kind, route, tag, body } => {
                    link.send(Envelope { kind, route, tag, body: &body });
                }
                DriverEffect::Disk(lane, op) => {
                    let disk = self.disk.as_ref().expect("only a store asks for its disk");
                    disk.submit(op, Completion { driver: Arc::downgrade(self), lane });
                }
                DriverEffect::Hurry => {
                    self.disk.iter().for_each(|it| it.writes_have_begun_to_wait())
                }
                DriverEffect::RequestTick => link.request_tick(),
                DriverEffect::Wake(waker) => waker.wake(),
            }
        }
        result
    }

    pub fn with_bare<T>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut BareInstance) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.step(|state| state.instance.with_bare(input))
    }

    pub async fn booted(&self) -> Result<Booted, Error> {
        self.boot_step().await.expect("a store checks its own files")
    }

    /// Blocks until the boot has ended, or has a new head for the program to check.
    pub fn wait_for_boot_step(&self) -> Option<Result<Booted, Error>> {
        pollster::block_on(self.boot_step())
    }

    /// Whether [`Self::wait_for_boot_step`] would return at once.
    pub fn has_boot_step(&self) -> bool {
        self.lock().map_or(true, |state| state.instance.boot_needs_caller())
    }

    async fn boot_step(&self) -> Option<Result<Booted, Error>> {
        std::future::poll_fn(|context| {
            let mut state = self.lock()?;
            if state.instance.boot_needs_caller() {
                return Poll::Ready(state.instance.booted());
            }
            state.opener = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    /// A secret that every launch on this volume derives alike.
    pub fn derive(&self, purpose: &str, context: &[u8]) -> Result<Secret, Error> {
        Ok(self.lock()?.credentials()?.sealing_key.derive(purpose, context))
    }

    /// Blocks this thread until `call`, which waits for this volume, has ended.
    pub fn block_on<T>(&self, call: impl Future<Output = T>) -> T {
        let (mut call, mut result) = (std::pin::pin!(call), None);
        let mut has_ended = |waker: &Waker| {
            if let Poll::Ready(ended) = call.as_mut().poll(&mut Context::from_waker(waker)) {
                result = Some(ended);
            }
            result.is_some()
        };
        // In a child of `fork` it has failed by now, so the parent's link is left alone.
        if !has_ended(Waker::noop()) {
            self.link().block_until(&mut has_ended);
        }
        result.expect("a link blocks until the call has ended")
    }

    pub fn poll_call(self: &Arc<Self>, ticket: Ticket, waker: &Waker) -> Poll<Result<u64, Error>> {
        let doubted = |error: Error| error.doubted_if(ticket.changes_volume());
        if self.offer.has_confirmed(&ticket) {
            let checked = self.check_outside_a_body().and_then(|()| self.check_no_dropped_write());
            return Poll::Ready(checked.map(|()| ticket.counter));
        }
        let mut state = self.lock().map_err(doubted)?;
        if let Some(outcome) = state.instance.outcome(&ticket) {
            let checked =
                |counter| self.check_no_dropped_write().map(|()| counter).map_err(doubted);
            return Poll::Ready(outcome.and_then(checked));
        }
        let waiters = &mut state.waiters[usize::from(ticket.may_overtake())];
        match waiters.binary_search_by_key(&ticket, |waiter| waiter.0) {
            Ok(at) => waiters[at].1.clone_from(waker),
            Err(at) => waiters.insert(at, (ticket, waker.clone())),
        }
        if self.offer.has_untold_reads(&state) {
            self.step_beside_reads(state, |_| Ok(())).map_err(doubted)?;
        }
        Poll::Pending
    }
}

impl DriverState {
    pub fn credentials(&self) -> Result<Arc<Credentials>, Error> {
        self.credentials
            .clone()
            .ok_or_else(|| self.instance.ended().cloned().unwrap_or(Error::Closed))
    }

    pub fn set_watcher(&mut self, watcher: u64, waker: Option<(Waker, bool)>) {
        match waker.filter(|_| self.instance.ended().is_none()) {
            Some(waker) => self.watchers.insert(watcher, waker),
            None => self.watchers.remove(&watcher),
        };
        self.instance.set_watched(self.watchers.values().any(|(_, asks)| *asks));
    }

    fn effects(&mut self) -> SmallVec<[DriverEffect; 2]> {
        // It may have gone back to its former cell.
        self.initiator.take_if(|_| self.instance.has_session());
        if self.hinted.take_look() {
            self.instance.look_for_move();
        }
        let mut effects = SmallVec::new();
        while let Some(output) = self.instance.next_output() {
            effects.extend(match output {
                Output::Handshake(cell) => self.hello(cell),
                Output::Request { route, serial, frame } => {
                    self.answers.sent(serial, Instant::now);
                    Some(DriverEffect::Send {
                        kind: Kind::Request,
                        route,
                        tag: serial,
                        body: frame,
                    })
                }
                Output::Complaint { tag } => {
                    let Envelope { kind, route, tag, .. } = Envelope::complaint(tag);
                    Some(DriverEffect::Send { kind, route, tag, body: Vec::new() })
                }
                Output::Disk(lane, op) => Some(DriverEffect::Disk(lane, op)),
            });
        }
        if self.instance.take_stall_report() {
            effects.push(DriverEffect::Send {
                kind: Kind::Probe,
                route: DISK_STALLS,
                tag: 0,
                body: Vec::new(),
            });
        }
        if let Some(route) = self.recovery.as_mut().and_then(RecoveryWatch::take_query) {
            let body = activation::QUERY.to_vec();
            effects.push(DriverEffect::Send { kind: Kind::Hello, route, tag: QUERY_TAG, body });
        }
        let watch_wants_tick =
            self.recovery.as_ref().is_some_and(|it| it.wants_tick() || self.hinted.wants_tick());
        if !self.tick_requested && (self.instance.wants_tick() || watch_wants_tick) {
            self.tick_requested = true;
            effects.push(DriverEffect::RequestTick);
        }
        if self.instance.ended().is_some() {
            self.credentials = None;
            self.initiator = None;
            self.recovery = None;
            let watchers = std::mem::take(&mut self.watchers).into_values();
            effects.extend(watchers.map(|(waker, _)| DriverEffect::Wake(waker)));
        }
        let Self { instance, opener, waiters, .. } = self;
        effects.extend(opener.take_if(|_| instance.boot_needs_caller()).map(DriverEffect::Wake));
        for list in waiters {
            while let Some((_, waker)) = list.pop_front_if(|it| instance.outcome(&it.0).is_some()) {
                effects.push(DriverEffect::Wake(waker));
            }
        }
        effects
    }

    fn hello(&mut self, cell: CellRef) -> Option<DriverEffect> {
        if self.initiator.as_ref().is_none_or(|initiator| initiator.0 != cell) {
            let Ok(initiator) =
                Initiator::dated(self.credentials.as_ref()?, cell, SystemTime::now().into())
            else {
                let why = "its manifest is too large for a handshake".into();
                self.instance.handshake_done(cell, Err(HandshakeError::Refused(why)));
                return None;
            };
            self.initiator = Some(Box::new((cell, initiator)));
        }
        let body = self.initiator.as_ref()?.1.hello().to_vec();
        let tag = if body == activation::QUERY { QUERY_TAG } else { 0 };
        Some(DriverEffect::Send { kind: Kind::Hello, route: cell.route, tag, body })
    }

    fn reply(&mut self, Envelope { tag, body, .. }: Envelope<'_>) {
        self.recovery.iter_mut().for_each(RecoveryWatch::heard_reply);
        let acked = self.instance.acked();
        self.instance.receive(body);
        if let Some(is_late) =
            self.answers.answered(tag, self.instance.acked() > acked, Instant::now())
        {
            self.instance.note_lateness(is_late);
        }
        self.instance.close_exchange(tag);
    }

    fn welcome(&mut self, welcome: &[u8]) {
        let Some((cell, initiator)) = self.initiator.as_deref_mut() else {
            return self.take_activation(welcome);
        };
        let (cell, mut session) = (*cell, initiator.finish(welcome));
        // A relay knows who gave an answer only if the complaint comes at once.
        if self.replaced.as_ref().is_some_and(|it| it.rules_out(cell, initiator, session.is_ok())) {
            session = Err(HandshakeError::OtherActivated);
        }
        if session.is_ok() {
            self.recovery = initiator.certificate().map(RecoveryWatch::new);
            self.instance.note_generation(initiator.certificate().map_or(0, |it| it.generation));
            // An owner that follows a move into a successor has no claim there, but is not fenced.
            let is_successor =
                initiator.certificate().is_some_and(|certificate| certificate.id() != cell.id);
            if is_successor {
                self.instance.note_successor();
            }
        }
        match session {
            Err(HandshakeError::Unreadable | HandshakeError::NeedsActivation) => {}
            _ => self.initiator = None,
        }
        self.instance.handshake_done(cell, session);
    }

    fn take_activation(&mut self, answer: &[u8]) {
        let Some((watch, credentials)) = self.recovery.as_ref().zip(self.credentials.as_ref())
        else {
            return;
        };
        match watch.judge(answer, credentials.identity()) {
            Some(CellsFate::Recovered) => {
                self.replaced = self.recovery.take().map(Box::new);
                self.instance.cell_recovered();
            }
            Some(CellsFate::Doubtful(sign)) => self.instance.note_dead_end(sign),
            None => {}
        }
    }

    fn envelopes_lost(&mut self) {
        self.recovery.iter_mut().for_each(RecoveryWatch::forget_the_offer);
        self.instance.envelopes_lost();
    }

    fn take_hint(&mut self, envelope: Envelope<'_>) {
        let Ok(hint) = wire::ENVELOPE.decode(envelope.body) else { return };
        let is_news = self.hinted.is_news(envelope.route, hint);
        match &mut self.recovery {
            Some(watch) if watch.cell().route == envelope.route => watch.take_hint(hint),
            Some(_) if is_news => self.hinted.look_soon(),
            _ => {}
        }
        if hint.serves {
            self.hinted.note_offer(envelope.route);
        }
        if let Some(watch) = &self.recovery
            && watch.is_drained
            && self.hinted.has_a_way_out_of(watch.cell().route)
        {
            self.hinted.look_soon();
        }
    }
}
