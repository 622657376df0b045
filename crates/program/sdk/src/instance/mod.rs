//! One launch's hold on its volume, as a state machine: no socket, disk, clock or randomness.
//!
//! [`crate::Volume`] drives this for real programs, and a simulator can drive it directly.
//! After any call that takes `&mut self`, carry out what [`Instance::next_output`] yields.

// The conversation with the mesh, which is the same for any storage.
mod backoff;
mod bare;
mod channel;
mod claimant;
mod dead_end;
mod owner_checks;
mod ownership;
mod pulses;
mod renewal;
mod short_log;
mod standby;
mod stores;
mod takeover;
mod ticket;

// The key-value store's files.
mod admission;
mod batch;
mod boot;
mod bootable;
mod budget;
mod calls;
mod checkpoint;
mod cursor;
mod deletion;
mod disk_stall;
mod group;
mod healing;
mod layered;
mod layers;
mod load;
mod log;
mod news;
mod owner;
mod recovered_head;
mod replay;
mod rivals;
mod room;
mod room_calls;
mod segment_check;
mod survey;

pub(crate) use bare::BareInstance;
pub use calls::BacklogRule;
pub(crate) use claimant::Claimant;
pub use dead_end::DeadEnd;
pub use layered::HeldState;
pub use layers::{DoneJob, VolumeJob};
pub use standby::StandbyState;
pub use stores::StoresWord;
pub use ticket::Ticket;
pub(crate) use ticket::{CallKind, ReadMarks};

use crate::disk::{DiskOp, DiskResult, Lane, News, SignedGroup};
use crate::format::Keys;
use crate::limits::MAX_BACKLOG;
use crate::{Error, Options, Refusal, Stall};
use boot::DiskCheck;
use news::ToldNews;
use owner::ServingStore;
use std::collections::VecDeque;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::dating::MessageDate;
use tallyguard_protocol::frame::Session;
use tallyguard_protocol::handshake::HandshakeError;
use tallyguard_protocol::ids::{Route, VolumeId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::token::Credentials;

/// What an instance starts from.
pub struct Launch {
    /// The id of the volume that the manifest names.
    pub volume: VolumeId,
    /// From the platform. It is the same for every launch on this volume.
    pub sealing_key: Secret,
    /// The cell that the manifest pins.
    pub cell: CellRef,
    /// Fresh for each instance: its salts and nonces come from this.
    pub entropy: Secret,
    /// Whether it claims the volume.
    pub purpose: Purpose,
    /// The stores that the manifest names. None for a volume with one copy.
    pub group: Option<SignedGroup>,
    /// The manifest lets the boot claim the volume before its segments have been hashed.
    pub checks_later: bool,
}

impl Launch {
    /// The launch that a program's credentials describe, with fresh entropy.
    ///
    /// # Errors
    /// [`Refusal::NotAttested`], if their manifest is not a program's.
    pub fn new(credentials: &Credentials, purpose: Purpose) -> Result<Self, Error> {
        let manifest = credentials.identity().manifest;
        let not_a_program = |why| Refusal::NotAttested.because(why);
        Ok(Self {
            volume: manifest.volume_id().map_err(not_a_program)?,
            sealing_key: credentials.sealing_key.clone(),
            cell: manifest.program().map_err(not_a_program)?.cell,
            entropy: Secret::random(),
            purpose,
            group: CopiedVolume::of_launch(credentials).map(|volume| volume.signed_group()),
            checks_later: manifest.checks_later(),
        })
    }
}

/// What an instance is launched for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Claim the volume and take calls.
    Serve,
    /// Keep up with the owner, and serve after [`Instance::promote`]. See [`crate::Standby`].
    Standby,
    /// Check the disk against the head, and end. It claims nothing and writes nothing.
    Verify,
}

/// What the instance needs its driver to do.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Output {
    /// Start or repeat a handshake with this cell, and report to [`Instance::handshake_done`].
    Handshake(CellRef),
    /// Send this frame, and give any reply to [`Instance::receive`].
    Request {
        /// The cell to send it to.
        route: Route,
        /// The request's number, which its reply repeats.
        serial: u64,
        /// The request, with its MAC.
        frame: Vec<u8>,
    },
    /// Tell the relay that its answer was no good, with [`Envelope::complaint`](tallyguard_protocol::envelope::Envelope::complaint).
    Complaint {
        /// The answer's tag.
        tag: u64,
    },
    /// Report to [`Instance::disk_done`].
    Disk(Lane, DiskOp),
}

type Outputs = VecDeque<Output>;

/// The state that a disk was found to hold, which is the mesh's head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub struct Booted {
    /// The mesh's counter: after the claim, if there was one.
    pub counter: u64,
    /// How many keys the volume has. Once it has spilled, this and the bytes also count the replaced and
    /// deleted values that no merge has dropped yet.
    pub keys: usize,
    /// The sum of the keys and values.
    pub bytes: usize,
}

enum Storage {
    Booting(Box<DiskCheck>),
    Owning(Box<ServingStore>),
    /// The keys and the state are wiped, or the program keeps its own files.
    None,
}

/// A key-value volume, from its boot to its end.
pub struct Instance {
    bare: BareInstance,
    /// It is dropped when the instance ends, and before the storage, which takes long to wipe.
    until_the_end: Option<Box<dyn Send + Sync>>,
    storage: Storage,
    /// How many keys and bytes the boot found.
    found: (usize, usize),
    told: ToldNews,
    /// See [`Disk::room_gained`](crate::Disk::room_gained).
    room_gained: Option<Box<dyn Fn() -> Option<u64> + Send + Sync>>,
    disk_waits: disk_stall::DiskWaits,
}

impl Instance {
    /// Starts to boot.
    pub fn new(launch: Launch, options: Options) -> Self {
        let keys = Keys::new(&launch.sealing_key, launch.volume, &launch.entropy);
        Self::start(
            &launch,
            options,
            Storage::Booting(Box::new(DiskCheck::new(keys, &launch, options))),
        )
    }

    /// An instance with no key-value store, whose holder does that part through [`Self::with_bare`].
    pub(crate) fn without_store(launch: Launch, options: Options) -> Self {
        Self::start(&launch, options, Storage::None)
    }

    fn start(launch: &Launch, options: Options, storage: Storage) -> Self {
        let may_renew = !matches!(storage, Storage::None);
        let bare = BareInstance::new(launch, options.timeout, may_renew);
        let disk_waits = disk_stall::DiskWaits::new(launch.group.is_some(), options.timeout);
        let mut instance = Self {
            bare,
            until_the_end: None,
            storage,
            found: (0, 0),
            told: ToldNews::default(),
            room_gained: None,
            disk_waits,
        };
        instance.drive();
        instance
    }

    /// The next thing for the driver to do, if there is one.
    pub fn next_output(&mut self) -> Option<Output> {
        let output = self.bare.outputs.pop_front();
        if let Some(Output::Disk(lane, _)) = output {
            self.disk_waits.begin(lane);
        }
        output
    }

    /// Whether to tell the host's agent that one more second has gone on waiting for the volume's only disk.
    pub fn take_stall_report(&mut self) -> bool {
        self.disk_waits.take_report()
    }

    /// The next thing to tell the disk, before the outputs are carried out. A driver need never ask.
    pub fn next_news(&mut self) -> Option<News> {
        let writes_wait =
            matches!(&self.storage, Storage::Owning(it) if it.log.holds_back_writes());
        self.told.next(&mut self.bare, writes_wait).or_else(|| self.news_of_storage())
    }

    /// How the boot ended, once it has.
    pub fn booted(&self) -> Option<Result<Booted, Error>> {
        let (keys, bytes) = self.found;
        let booted = self.bare.booted.map(|record| Booted { counter: record.counter, keys, bytes });
        booted.map(Ok).or_else(|| self.ended().cloned().map(Err))
    }

    /// Lets a standby take the volume from the owner with this epoch, and from no other.
    pub fn promote(&mut self, epoch: u64) {
        self.with_bare(|bare| bare.claimant().map(|claimant| claimant.promote(epoch)));
    }

    /// Has a standby look before its next tick, if the owner has been writing much.
    pub fn keep_up(&mut self) {
        self.with_bare(|bare| bare.claimant().map(Claimant::keep_up));
    }

    /// How far a standby has come.
    pub fn standby_state(&self) -> StandbyState {
        self.bare.standby_state()
    }

    /// Why the instance has ended, if it has.
    pub fn ended(&self) -> Option<&Error> {
        self.bare.ended()
    }

    /// Takes the end of the handshake that [`Output::Handshake`] asked for.
    pub fn handshake_done(&mut self, cell: CellRef, session: Result<Session, HandshakeError>) {
        self.with_bare(|bare| bare.handshake_done(cell, session));
    }

    /// Takes the generation of the cell with which a handshake has just succeeded.
    pub fn note_generation(&mut self, generation: u16) {
        self.bare.ownership.is_in_a_successor = generation > 0;
        if let Storage::Booting(check) = &mut self.storage {
            check.recovered.note_generation(generation);
        }
    }

    pub(crate) fn has_session(&self) -> bool {
        self.bare.channel.sender().is_some()
    }

    /// Takes any bytes that claim to be a reply frame.
    pub fn receive(&mut self, frame: &[u8]) {
        self.with_bare(|bare| bare.receive(frame));
    }

    /// Call this with the tag of each reply or welcome, after giving the instance its body.
    /// A request's tag is its serial. If the answer was no good, the instance complains and resends.
    pub fn close_exchange(&mut self, tag: u64) {
        self.with_bare(|bare| bare.close_exchange(tag));
    }

    /// While the mesh's answers are late, the instance has one request under way at a time.
    pub fn note_lateness(&mut self, is_late: bool) {
        self.bare.channel.is_late = is_late;
    }

    pub(crate) fn acked(&self) -> u64 {
        self.bare.ownership.acked()
    }

    /// The last ack, once for each time that the owner has become idle.
    pub(crate) fn take_idle_ack(&mut self) -> Option<u64> {
        std::mem::take(&mut self.bare.ownership.has_become_idle).then(|| self.acked())
    }

    /// Its machine's ration may have been spent by replays, which cannot bear this date.
    pub fn date_the_next_request(&mut self, date: MessageDate) {
        self.bare.channel.next_date = Some(date);
    }

    /// The operator has activated a successor of the cell that this instance talks to.
    pub fn cell_recovered(&mut self) {
        self.with_bare(BareInstance::cell_recovered);
    }

    /// Has an owner or a standby ask its cell, and end if that stays silent.
    pub fn note_dead_end(&mut self, sign: DeadEnd) {
        self.bare.note_dead_end(sign);
        self.look_for_move();
    }

    /// Call it before [`Self::handshake_done`], if a successor of the identity that was asked for has answered.
    pub fn note_successor(&mut self) {
        self.with_bare(BareInstance::note_successor);
    }

    /// The counter of this instance's last claim. It claims again after a recovery.
    pub fn epoch(&self) -> u64 {
        self.bare.ownership.epoch()
    }

    /// Has an owner or a waiting standby ask where its volume is now, and follow it there.
    pub fn look_for_move(&mut self) {
        self.with_bare(|bare| {
            if bare.check_serving().is_ok() {
                bare.demand_confirmation();
            }
            bare.claimant().into_iter().for_each(Claimant::look_if_dormant);
        });
    }

    /// The way to the agent broke, and with it what was under way. That is sent again at the next tick.
    pub fn envelopes_lost(&mut self) {
        self.bare.envelopes_lost();
    }

    /// A relay shed a request. It is sent again at the next tick, or later if that keeps happening.
    pub fn shed(&mut self) {
        self.bare.shed();
    }

    /// Has an owner look for damage to its files.
    pub fn check_files(&mut self) {
        if let Storage::Owning(owner) = &mut self.storage {
            owner.check_files(&mut self.bare);
            self.drive();
        }
    }

    /// Whether it has found damage to its files, and has not yet replaced them.
    pub fn is_healing(&self) -> bool {
        matches!(&self.storage, Storage::Owning(owner) if owner.healing.is_some())
    }

    /// Whether a close has found damage, and has yet to end.
    pub(crate) fn heals_before_closing(&self) -> bool {
        self.bare.ownership.heals_before_closing && self.ended().is_none()
    }

    /// A failed operation ends the instance: after a failed sync, nobody knows what the disk holds.
    pub fn disk_done(&mut self, lane: Lane, result: DiskResult) {
        self.disk_waits.end(lane);
        self.room().into_iter().for_each(|room| room.capacity.end(lane, &result));
        match (&mut self.storage, self.bare.claimant()) {
            (Storage::Booting(boot), Some(claimant)) => {
                let next = result.map_err(Error::disk).and_then(|it| boot.disk_done(it, claimant));
                let asked = next.map(|op| self.ask_disk(op));
                self.bare.end_on(asked);
            }
            (Storage::Owning(owner), _) => {
                if result.is_ok() {
                    self.bare.note_disks_progress();
                }
                owner.disk_done(lane, result, &mut self.bare)
            }
            _ => {}
        }
        self.drive();
    }

    /// Whether anything waits, so that [`Self::tick`] should be called each [`crate::TICK`].
    pub fn wants_tick(&self) -> bool {
        let storage_waits = match &self.storage {
            Storage::Booting(_) => !self.bare.is_dormant(),
            Storage::Owning(owner) => {
                owner.healing.is_some()
                    || owner.log.room.holds_answers()
                    || owner.log.layers.as_ref().is_some_and(|it| it.wants_tick())
            }
            Storage::None => false,
        };
        self.bare.wants_tick() || storage_waits
    }

    /// Says that a long operation of the disk has got further. Its time so far then counts against no boot or close.
    pub fn note_disks_progress(&mut self) {
        self.with_bare(BareInstance::note_disks_progress);
    }

    /// Lets one [`crate::TICK`] pass, for resends and timeouts.
    pub fn tick(&mut self) {
        self.disk_waits.tick();
        if let Storage::Owning(owner) = &mut self.storage {
            owner.healing.iter_mut().for_each(|healing| healing.tick(&mut self.bare));
            owner.log.layers.iter_mut().for_each(|layers| layers.tick(&self.bare.ownership));
        }
        self.with_bare(BareInstance::tick);
    }

    /// While it is watched, an idle owner asks the mesh every ten ticks whether it has been fenced.
    pub fn set_watched(&mut self, is_watched: bool) {
        self.bare.ownership.is_watched = is_watched;
    }

    /// Takes no more calls, and ends once the earlier ones and any checkpoint are done, and its files are sound.
    ///
    /// # Errors
    /// Fails if the instance already takes no calls.
    pub fn close(&mut self) -> Result<Ticket, Error> {
        self.take_call(CallKind::Close)
    }

    /// Like [`Self::close`], and then has the mesh retire the volume for ever.
    ///
    /// # Errors
    /// Fails if the instance already takes no calls.
    pub fn destroy(&mut self) -> Result<Ticket, Error> {
        self.take_call(CallKind::Destroy)
    }

    /// How a call ended, once it has: with the counter of the state that it made or saw.
    pub fn outcome(&self, ticket: &Ticket) -> Option<Result<u64, Error>> {
        let explain =
            |error| if self.bare.mesh_is_silent() { error } else { self.disk_waits.explain(error) };
        Some(self.bare.outcome(ticket)?.map_err(explain))
    }

    /// Whether the boot has ended, or waits for a program to check its own files.
    pub(crate) fn boot_needs_caller(&self) -> bool {
        !matches!(self.storage, Storage::Booting(_)) && !self.bare.boot_waits_for_mesh()
    }

    pub(crate) fn keep_until_the_end(&mut self, kept: impl Send + Sync + 'static) {
        self.until_the_end = Some(Box::new(kept));
        self.follow_phase();
    }

    /// Gives the part beneath the store an input, and starts whatever that allows.
    pub(crate) fn with_bare<R>(&mut self, input: impl FnOnce(&mut BareInstance) -> R) -> R {
        let result = input(&mut self.bare);
        self.drive();
        result
    }

    pub(crate) fn take_call(&mut self, kind: CallKind) -> Result<Ticket, Error> {
        self.with_bare(|bare| bare.take_call(kind))
    }

    fn serving(&mut self) -> Result<(&mut ServingStore, &mut BareInstance), Error> {
        self.bare.check_serving()?;
        match &mut self.storage {
            Storage::Owning(owner) => Ok((owner, &mut self.bare)),
            _ => unreachable!("only an instance with a store is asked for its keys"),
        }
    }

    fn taking_writes(&mut self, backlog: BacklogRule) -> Result<&mut ServingStore, Error> {
        let owner = self.serving()?.0;
        if owner.healing.as_ref().is_some_and(|healing| healing.lacks_room) {
            return Err(Error::Unavailable(Stall::NoRoomToHeal));
        }
        if backlog == BacklogRule::Bounded && owner.log.backlog_bytes() >= MAX_BACKLOG {
            return Err(Error::Unavailable(Stall::Backlog));
        }
        Ok(owner)
    }

    fn ask_disk(&mut self, op: Option<DiskOp>) {
        self.bare.outputs.extend(op.map(|op| Output::Disk(Lane::Main, op)));
    }

    fn drive(&mut self) {
        self.follow_phase();
        let mut storage_is_idle = true;
        match (&mut self.storage, self.bare.claimant()) {
            (Storage::Booting(boot), Some(claimant)) => {
                let listing = boot.drive(claimant);
                self.ask_disk(listing);
            }
            (Storage::Owning(owner), _) => {
                storage_is_idle = owner.drive(&mut self.bare);
                let ownership = &mut self.bare.ownership;
                let holds = owner.log.holds_answers(ownership.course, &owner.store);
                ownership.held_for_rewrites =
                    holds.then(|| ownership.held_for_rewrites.unwrap_or(ownership.acked()));
            }
            _ => {}
        }
        self.bare.send(storage_is_idle);
        self.follow_phase();
    }

    /// Opens the store once the boot has succeeded, and wipes it once the instance has ended.
    fn follow_phase(&mut self) {
        if let (Storage::Booting(_), Some(record)) = (&self.storage, self.bare.booted)
            && let Storage::Booting(boot) = std::mem::replace(&mut self.storage, Storage::None)
        {
            let usage = boot.loaded.store.most_usage();
            self.found = (usage.keys, usage.bytes);
            let store = ServingStore::new(*boot, &record, &mut self.bare);
            self.storage = Storage::Owning(Box::new(store));
        }
        if self.ended().is_some() {
            self.until_the_end = None;
            self.storage = Storage::None;
        }
    }
}
