//! Any number of stores in one event queue, on shelves in memory and a clock that the caller keeps.
//!
//! The fleet carries the stores' own links and runs their disks and timers. Its user carries the callers'
//! messages and answers for the mesh. The same seed and calls give the same run.

use crate::interface::{DiskTask, JobPurpose};
use crate::{
    CoreSettings, LinkNumber, MemoryShelf, Shelf, ShelfJob, ShelfOp, StoreCore, StoreInput,
    StoreOutput, VolumeOp,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::{FromStore, ToStore};
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::head_reader::HeadReading;
use tallyguard_protocol::ids::{MachineTag, OwnerId, PublicKey, VolumeId};
use tallyguard_protocol::store_link::{LinkPeer, StorePeer};
use tallyguard_protocol::store_settings::HostBriefing;

/// How long things take in a fleet.
#[derive(Debug, Clone, Copy, Default)]
pub struct FleetDelays {
    /// For each sync of a disk job.
    pub sync: Duration,
    /// Each disk job also takes a random time up to this, so jobs overtake each other.
    pub disk_jitter: Duration,
    /// One way between two stores.
    pub network: Duration,
}

/// What a fleet's user must carry. A store is known by the number that [`StoreFleet::add`] gave.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum FleetOutput {
    /// For a caller.
    Answer { store: usize, link: LinkNumber, message: FromStore },
    /// The store has ended a caller's link, or has died.
    Closed { store: usize, link: LinkNumber },
    /// Answer it with [`StoreFleet::give_reading`], unless the store has been killed since.
    ReadHead { store: usize, volume: Arc<CopiedVolume>, ticket: u64 },
}

/// The stores, their shelves and the links between them.
#[derive(Debug, Default)]
pub struct StoreFleet {
    delays: FleetDelays,
    random: u64,
    now: Duration,
    stores: Vec<FleetStore>,
    by_machine: BTreeMap<PublicKey, usize>,
    /// In the order of their times, and then of their making.
    events: BTreeMap<(Duration, u64), (usize, FleetEvent)>,
    /// The same for what no write waits for, if the user paces that.
    chores: Option<BTreeMap<(Duration, u64), (usize, FleetEvent)>>,
    last_number: u64,
    cuts: BTreeSet<(usize, usize)>,
    outputs: VecDeque<FleetOutput>,
    /// Jobs that wait to be given a time, if the user times the disks.
    untimed_jobs: Option<VecDeque<(usize, ShelfJob)>>,
}

#[derive(Debug)]
struct FleetStore {
    settings: CoreSettings,
    core: Option<StoreCore>,
    shelf: MemoryShelf,
    tick_at: Duration,
    stalled_until: Duration,
    removal_delay: Duration,
    lies: bool,
    /// What it sends to its peers passes the first, and what they send it the second.
    wires: [FleetWire; 2],
    /// The links that it has accepted, and the store that dialled each, if one did.
    accepted: BTreeMap<LinkNumber, Option<usize>>,
    dialled: BTreeMap<usize, LinkNumber>,
}

#[derive(Debug, Default)]
struct FleetWire {
    bytes_a_second: Option<u32>,
    free_at: Duration,
}

impl FleetWire {
    /// When bytes that come at `at` have passed.
    fn carry(&mut self, bytes: u32, at: Duration) -> Duration {
        let Some(rate) = self.bytes_a_second else { return at };
        self.free_at = self.free_at.max(at) + Duration::from_secs(bytes.into()) / rate;
        self.free_at
    }
}

#[derive(Debug)]
enum FleetEvent {
    Tick,
    Job(ShelfJob),
    Input(StoreInput),
    /// It is lost unless the store's link to that peer is still this one.
    OnDialled(usize, LinkNumber, StoreInput),
}

impl FleetEvent {
    fn is_a_chore(&self) -> bool {
        match self {
            Self::Tick => false,
            Self::Job(job) => !matches!(
                job.ticket.0,
                JobPurpose::Volume(_, DiskTask::Append(_) | DiskTask::Name(_))
            ),
            Self::Input(_) | Self::OnDialled(..) => true,
        }
    }
}

impl StoreFleet {
    /// It has no stores yet.
    pub fn new(delays: FleetDelays, seed: u64) -> Self {
        Self { delays, random: seed, ..Self::default() }
    }

    /// Leaves it to the user to time each disk job, through [`Self::next_job`].
    pub fn with_timed_disks(self) -> Self {
        Self { untimed_jobs: Some(VecDeque::new()), ..self }
    }

    /// Leaves it to the user to do the stores' mending, loading and talk among themselves, through [`Self::do_chore`].
    pub fn with_paced_chores(self) -> Self {
        Self { chores: Some(BTreeMap::new()), ..self }
    }

    /// When the next chore is due.
    pub fn chore_at(&self) -> Option<Duration> {
        self.chores.as_ref()?.first_key_value().map(|((at, _), _)| *at)
    }

    /// Does one chore, and says whether any was due.
    pub fn do_chore(&mut self, now: Duration) -> bool {
        self.run_until(now);
        let first = self.chores.as_mut().and_then(BTreeMap::first_entry);
        let due = first.filter(|it| it.key().0 <= now).map(|it| it.remove_entry());
        due.map(|((at, _), (store, event))| self.happen(at, store, event)).is_some()
    }

    /// A store's job. Give it to [`Self::finish_job_at`] before that store is killed.
    pub fn next_job(&mut self) -> Option<(usize, ShelfJob)> {
        self.untimed_jobs.as_mut()?.pop_front()
    }

    /// Has the job run and end at that time.
    pub fn finish_job_at(&mut self, at: Duration, store: usize, job: ShelfJob) {
        self.schedule(at, store, FleetEvent::Job(job));
    }

    /// Starts a store on an empty shelf.
    pub fn add(&mut self, now: Duration, settings: CoreSettings) -> usize {
        let store = self.stores.len();
        self.by_machine.insert(settings.machine, store);
        let (core, shelf, stalled_until, lies, wires, accepted, dialled) = Default::default();
        let tick_at = Duration::MAX;
        self.stores.push(FleetStore {
            settings,
            core,
            shelf,
            tick_at,
            stalled_until,
            removal_delay: Duration::ZERO,
            lies,
            wires,
            accepted,
            dialled,
        });
        self.start(now, store);
        store
    }

    /// Starts a store again on what its shelf holds, unless it runs.
    pub fn start(&mut self, now: Duration, store: usize) {
        self.run_until(now);
        let seed = self.draw();
        let FleetStore { core, settings, .. } = &mut self.stores[store];
        core.get_or_insert_with(|| StoreCore::new(CoreSettings { seed, ..settings.clone() }, now));
        self.drain(store);
    }

    /// Cuts a store's power. Each outstanding job is either lost or torn, and its links are closed.
    pub fn kill(&mut self, now: Duration, store: usize) {
        self.run_until(now);
        let queues = std::iter::once(&mut self.events).chain(&mut self.chores);
        let pending = queues.flat_map(|queue| queue.extract_if(.., |_, it| it.0 == store));
        for (_, (_, event)) in Vec::from_iter(pending) {
            if let FleetEvent::Job(job) = event
                && self.draw().is_multiple_of(2)
            {
                self.stores[store].shelf.tear(&job.op);
            }
        }
        (self.stores[store].core, self.stores[store].tick_at) = (None, Duration::MAX);
        for link in Vec::from_iter(self.stores[store].accepted.keys().copied()) {
            self.close(store, link);
        }
        for (peer, link) in std::mem::take(&mut self.stores[store].dialled) {
            self.hang_up(store, peer, link);
        }
    }

    /// Its core, unless it is dead.
    pub fn core(&self, store: usize) -> Option<&StoreCore> {
        self.stores[store].core.as_ref()
    }

    /// See [`StoreCore::set_signer_serial`]. It lasts until the store is killed.
    pub fn set_signer_serial(&mut self, store: usize, serial: u32) {
        self.stores[store].core.iter_mut().for_each(|core| core.set_signer_serial(serial));
    }

    /// See [`StoreCore::take_briefing`]. It lasts until the store is killed.
    pub fn brief(&mut self, store: usize, briefing: &HostBriefing) {
        self.stores[store].core.iter_mut().for_each(|core| core.take_briefing(briefing));
    }

    /// See [`StoreCore::set_export_is_old`]. It lasts until the store is killed.
    pub fn set_export_is_old(&mut self, store: usize, is_old: bool) {
        self.stores[store].core.iter_mut().for_each(|core| core.set_export_is_old(is_old));
        self.drain(store);
    }

    /// See [`StoreCore::set_arrival_is_suspect`]. It lasts until the store is killed.
    pub fn set_arrival_is_suspect(&mut self, store: usize, volume: VolumeId, is_suspect: bool) {
        let cores = self.stores[store].core.iter_mut();
        cores.for_each(|core| core.set_arrival_is_suspect(volume, is_suspect));
        self.drain(store);
    }

    /// See [`StoreInput::Revoked`]. It lasts until the store is killed.
    pub fn set_revoked(&mut self, now: Duration, store: usize, revoked: BTreeSet<MachineTag>) {
        self.run_until(now);
        self.give(store, StoreInput::Revoked(revoked));
    }

    /// Its disk, which may be wiped or damaged at any time.
    pub fn shelf(&self, store: usize) -> &MemoryShelf {
        &self.stores[store].shelf
    }

    /// No job of the store's disk ends before `until`.
    pub fn stall_disk(&mut self, store: usize, until: Duration) {
        self.stores[store].stalled_until = until;
    }

    /// Each removal of files takes this much longer, so other jobs overtake it.
    pub fn delay_removals(&mut self, store: usize, delay: Duration) {
        self.stores[store].removal_delay = delay;
    }

    /// Limits the bytes of files that a store sends to all its peers in a second.
    pub fn limit_sending(&mut self, store: usize, bytes_a_second: u32) {
        self.stores[store].wires[0].bytes_a_second = Some(bytes_a_second);
    }

    /// The same for those that it receives.
    pub fn limit_receiving(&mut self, store: usize, bytes_a_second: u32) {
        self.stores[store].wires[1].bytes_a_second = Some(bytes_a_second);
    }

    /// When the last bytes that a limit holds up will have passed. They stay in line even if their link ends.
    pub fn wires_are_free_at(&self) -> Duration {
        self.stores.iter().flat_map(|it| &it.wires).map(|it| it.free_at).max().unwrap_or_default()
    }

    /// While it lies, the store changes a byte in each piece of a file that it gives a peer.
    pub fn set_lying(&mut self, store: usize, lies: bool) {
        self.stores[store].lies = lies;
    }

    /// Cuts or joins two stores. A cut link falls silent, and is broken once they are joined.
    pub fn set_cut(&mut self, now: Duration, one: usize, other: usize, is_cut: bool) {
        self.run_until(now);
        for (from, to) in [(one, other), (other, one)] {
            if is_cut {
                self.cuts.insert((from, to));
            } else if self.cuts.remove(&(from, to))
                && let Some(&link) = self.stores[from].dialled.get(&to)
            {
                self.hang_up(from, to, link);
                let down = StoreInput::PeerDown(self.stores[to].settings.machine);
                self.send(to, from, FleetEvent::OnDialled(to, link, down));
            }
        }
    }

    /// Opens a caller's link, unless the store is dead.
    pub fn connect(&mut self, now: Duration, store: usize, peer: LinkPeer) -> Option<LinkNumber> {
        self.run_until(now);
        self.core(store)?;
        let link = LinkNumber(self.number());
        self.stores[store].accepted.insert(link, None);
        self.give(store, StoreInput::Accepted { link, peer });
        Some(link)
    }

    /// Delivers a caller's message, unless its link has ended.
    pub fn request(&mut self, now: Duration, store: usize, link: LinkNumber, message: ToStore) {
        self.run_until(now);
        self.give(store, StoreInput::Request { link, message });
    }

    /// Ends a caller's link from the caller's side.
    pub fn disconnect(&mut self, now: Duration, store: usize, link: LinkNumber) {
        self.run_until(now);
        self.give(store, StoreInput::Closed { link });
    }

    /// Delivers the mesh's answer.
    pub fn give_reading(&mut self, now: Duration, store: usize, reading: HeadReading) {
        self.run_until(now);
        self.give(store, StoreInput::Head(reading));
    }

    /// When something next happens within the fleet.
    pub fn wake_at(&self) -> Option<Duration> {
        self.events.first_key_value().map(|((at, _), _)| *at)
    }

    /// The next thing to carry. Take them all after each call that changes the fleet.
    pub fn next_output(&mut self) -> Option<FleetOutput> {
        self.outputs.pop_front()
    }

    /// Does all that is due by `now`.
    pub fn run_until(&mut self, now: Duration) {
        while let Some(entry) = self.events.first_entry().filter(|it| it.key().0 <= now) {
            let ((at, _), (store, event)) = entry.remove_entry();
            self.now = self.now.max(at);
            self.happen(at, store, event);
        }
        self.now = self.now.max(now);
    }

    fn happen(&mut self, at: Duration, store: usize, event: FleetEvent) {
        let host = &mut self.stores[store];
        match event {
            FleetEvent::Tick if host.tick_at == at => {
                host.tick_at = Duration::MAX;
                self.give(store, StoreInput::Tick);
            }
            FleetEvent::Job(_) if host.stalled_until > at => {
                let until = host.stalled_until;
                self.schedule(until, store, event);
            }
            FleetEvent::Job(ShelfJob { ticket, op }) => {
                let result = host.shelf.run(&op);
                self.give(store, StoreInput::Disk { ticket, result });
            }
            FleetEvent::Input(input) => self.give(store, input),
            FleetEvent::OnDialled(peer, link, input) if host.dialled.get(&peer) == Some(&link) => {
                if matches!(input, StoreInput::PeerDown(_)) {
                    host.dialled.remove(&peer);
                }
                self.give(store, input);
            }
            FleetEvent::Tick | FleetEvent::OnDialled(..) => {}
        }
    }

    fn number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    /// A step of a linear congruential generator, whose high bits are enough for delays.
    fn draw(&mut self) -> u64 {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        self.random >> 48
    }

    fn schedule(&mut self, at: Duration, store: usize, event: FleetEvent) {
        let number = self.number();
        let queue = self.chores.as_mut().filter(|_| event.is_a_chore()).unwrap_or(&mut self.events);
        queue.insert((at, number), (store, event));
    }

    fn send(&mut self, from: usize, to: usize, event: FleetEvent) {
        if !self.cuts.contains(&(from, to)) && self.core(to).is_some() {
            let bytes = match &event {
                FleetEvent::OnDialled(
                    ..,
                    StoreInput::FromPeer { message: FromStore::Bytes { bytes, .. }, .. },
                ) => bytes.len() as u32,
                _ => 0,
            };
            let sent_at = self.stores[from].wires[0].carry(bytes, self.now);
            let at = self.stores[to].wires[1].carry(bytes, sent_at);
            self.schedule(at + self.delays.network, to, event);
        }
    }

    fn give(&mut self, store: usize, input: StoreInput) {
        let FleetStore { core: Some(core), accepted, .. } = &mut self.stores[store] else { return };
        if let StoreInput::Closed { link } = input {
            accepted.remove(&link);
        }
        core.handle(self.now, input);
        self.drain(store);
    }

    fn drain(&mut self, store: usize) {
        while let Some(output) = self.stores[store].core.as_mut().and_then(StoreCore::next_output) {
            self.carry_out(store, output);
        }
        let wake_at = self.core(store).and_then(StoreCore::wake_at);
        if let Some(at) = wake_at.filter(|at| *at < self.stores[store].tick_at) {
            self.stores[store].tick_at = at;
            self.schedule(at, store, FleetEvent::Tick);
        }
    }

    fn carry_out(&mut self, store: usize, output: StoreOutput) {
        let link_to = |this: &Self, machine| {
            let peer = *this.by_machine.get(&machine)?;
            Some((peer, *this.stores[store].dialled.get(&peer)?))
        };
        match output {
            StoreOutput::Send { link, message } => self.answer(store, link, message),
            StoreOutput::Close(link) => self.close(store, link),
            StoreOutput::Dial(machine) => self.dial(store, machine),
            StoreOutput::ToPeer { machine, message } => {
                if let Some((peer, link)) = link_to(self, machine) {
                    self.send(
                        store,
                        peer,
                        FleetEvent::Input(StoreInput::Request { link, message }),
                    );
                }
            }
            StoreOutput::HangUp(machine) => {
                if let Some((peer, link)) = link_to(self, machine) {
                    self.stores[store].dialled.remove(&peer);
                    self.hang_up(store, peer, link);
                }
            }
            StoreOutput::ReadHead { volume, ticket } => {
                self.outputs.push_back(FleetOutput::ReadHead { store, volume, ticket });
            }
            StoreOutput::ForgetHead(_) => {}
            StoreOutput::Disk(job) => {
                if let Some(jobs) = &mut self.untimed_jobs {
                    return jobs.push_back((store, job));
                }
                let jitter = self.delays.disk_jitter * self.draw() as u32 / (1 << 16);
                let removes = matches!(job.op, ShelfOp::On(_, VolumeOp::Remove(_)));
                let delay = jitter + self.stores[store].removal_delay * u32::from(removes);
                let at = self.now + self.delays.sync * job.op.syncs() + delay;
                self.schedule(at, store, FleetEvent::Job(job));
            }
        }
    }

    fn answer(&mut self, store: usize, link: LinkNumber, mut message: FromStore) {
        match self.stores[store].accepted.get(&link) {
            None => {}
            Some(None) => self.outputs.push_back(FleetOutput::Answer { store, link, message }),
            Some(&Some(peer)) => {
                if let FromStore::Bytes { bytes, .. } = &mut message
                    && let (true, [rest @ .., last]) = (self.stores[store].lies, &bytes[..])
                {
                    *bytes = [rest, &[!last]].concat().into();
                }
                let input =
                    StoreInput::FromPeer { machine: self.stores[store].settings.machine, message };
                self.send(store, peer, FleetEvent::OnDialled(store, link, input));
            }
        }
    }

    fn close(&mut self, store: usize, link: LinkNumber) {
        match self.stores[store].accepted.remove(&link) {
            None => {}
            Some(None) => self.outputs.push_back(FleetOutput::Closed { store, link }),
            Some(Some(peer)) => {
                let down = StoreInput::PeerDown(self.stores[store].settings.machine);
                self.send(store, peer, FleetEvent::OnDialled(store, link, down));
            }
        }
    }

    fn hang_up(&mut self, store: usize, peer: usize, link: LinkNumber) {
        self.send(store, peer, FleetEvent::Input(StoreInput::Closed { link }));
    }

    fn dial(&mut self, store: usize, machine: PublicKey) {
        let peer = self.by_machine.get(&machine).copied().filter(|it| self.core(*it).is_some());
        let Some(peer) = peer else {
            return self.schedule(
                self.now,
                store,
                FleetEvent::Input(StoreInput::PeerDown(machine)),
            );
        };
        let link = LinkNumber(self.number());
        self.stores[store].dialled.insert(peer, link);
        if !self.cuts.contains(&(store, peer)) {
            self.stores[peer].accepted.insert(link, Some(store));
            let dialler = StorePeer {
                meets: Default::default(),
                machine: self.stores[store].settings.machine,
                launch: OwnerId([0; 16]),
            };
            let accepted = StoreInput::Accepted { link, peer: LinkPeer::Store(dialler) };
            self.send(store, peer, FleetEvent::Input(accepted));
            self.send(peer, store, FleetEvent::OnDialled(peer, link, StoreInput::PeerUp(machine)));
        }
    }
}
