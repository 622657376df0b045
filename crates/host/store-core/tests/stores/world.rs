//! One volume's stores, its record in the mesh, and its launches.
//!
//! Each receipt is checked against the store's shelf as it is given. A store that has given one for the head
//! must then keep that state for as long as it is the head, unless a test has sabotaged it.

use crate::pen::Pen;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use tallyguard_copies::{Completes, FilePiece, FromStore, Shortfall, ToStore};
use tallyguard_layout::{FileName, Needs};
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::founding::Charter;
use tallyguard_protocol::head_reader::{HeadReading, ReadHead, StoreRefusal};
use tallyguard_protocol::ids::{Digest, VolumeId};
use tallyguard_protocol::record::{Command, Record, Sender, VolumeState};
use tallyguard_protocol::store_link::{LinkPeer, ProgramPeer};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_store_core::testbed::{FleetDelays, FleetOutput, StoreFleet};
use tallyguard_store_core::{CoreSettings, LinkNumber, StorePeriods};

pub const SECOND: Duration = Duration::from_secs(1);
pub const MILLISECOND: Duration = Duration::from_millis(1);
pub const SPACE: u64 = 16 << 20;
pub const PERIODS: StorePeriods = StorePeriods {
    look: Duration::from_secs(20),
    rehash: Duration::from_secs(100),
    head: Duration::from_secs(30),
    stand_in: Duration::from_secs(30),
};

pub struct World {
    pub bed: Testbed,
    pub cell: Charter,
    pub fleet: StoreFleet,
    pub stores: usize,
    pub now: Duration,
    /// The machines of the group that new launches have, and its number.
    pub group: (Vec<u64>, u32),
    pub volume: VolumeId,
    /// In the group of the last launch.
    pub homes: Vec<usize>,
    pub mesh: VolumeState,
    pub generation: u16,
    pub is_mesh_silent: bool,
    /// What the mesh answers every store.
    pub refusal: Option<StoreRefusal>,
    /// No cell answers for this other volume.
    pub lost: Option<VolumeId>,
    pub readings: usize,
    /// Each store's questions, and the answers that are on their way.
    questions: Vec<(usize, u64)>,
    answers: VecDeque<(Duration, usize, HeadReading)>,
    /// What each open link has brought.
    inboxes: BTreeMap<LinkNumber, Vec<FromStore>>,
    closed: BTreeSet<LinkNumber>,
    pub sabotaged: BTreeSet<usize>,
    vouched: BTreeMap<Digest, BTreeSet<usize>>,
    /// The head and the count of changes to the shelves at the last audit.
    audited: (Digest, u64),
}

pub struct TestLaunch {
    pub peer: ProgramPeer,
    pub links: Vec<Option<LinkNumber>>,
    pub epoch: Option<u64>,
    pub pen: Option<Pen>,
    /// The stores that it cannot dial.
    pub cut_from: BTreeSet<usize>,
}

impl TestLaunch {
    pub fn pen(&mut self) -> &mut Pen {
        self.pen.as_mut().expect("it has claimed")
    }
}

impl World {
    /// Store `n` is on machine `n`, in zone `n % 3`.
    pub fn new(stores: usize, seed: u64) -> Self {
        Self::with_capacity(stores, seed, u64::MAX)
    }

    pub fn with_capacity(stores: usize, seed: u64, capacity: u64) -> Self {
        Self::with_settings(stores, seed, capacity, PERIODS)
    }

    pub fn with_settings(stores: usize, seed: u64, capacity: u64, periods: StorePeriods) -> Self {
        Self::with_network(stores, seed, capacity, periods, MILLISECOND)
    }

    /// A message between two stores takes `network`.
    pub fn with_network(
        stores: usize,
        seed: u64,
        capacity: u64,
        periods: StorePeriods,
        network: Duration,
    ) -> Self {
        let bed = Testbed::new(1);
        let cell = bed.paper_cell().charter;
        let delays = FleetDelays { sync: MILLISECOND, disk_jitter: 3 * MILLISECOND, network };
        let (mut fleet, origin) = (StoreFleet::new(delays, seed), cell.body.rules.origin());
        for store in 0..stores as u64 {
            let (machine, authority) = (bed.machine(store).key.public(), origin.authority.clone());
            fleet.add(Duration::ZERO, CoreSettings { machine, authority, capacity, seed, periods });
        }
        Self {
            volume: VolumeId::new(origin.lineage(), "volume"),
            bed,
            cell,
            fleet,
            stores,
            now: Duration::ZERO,
            group: ((0..stores as u64).collect(), 1),
            homes: Vec::new(),
            mesh: VolumeState::Unknown,
            generation: 0,
            is_mesh_silent: false,
            refusal: None,
            lost: None,
            readings: 0,
            questions: Vec::new(),
            answers: VecDeque::new(),
            inboxes: BTreeMap::new(),
            closed: BTreeSet::new(),
            sabotaged: BTreeSet::new(),
            vouched: BTreeMap::new(),
            audited: (Digest::EMPTY, 0),
        }
    }

    pub fn record(&self) -> Record {
        match self.mesh {
            VolumeState::Live(record) => record,
            _ => Record::UNBORN,
        }
    }

    pub fn head(&self) -> Digest {
        self.record().digest
    }

    pub fn has_head(&self, store: usize) -> bool {
        self.fleet.shelf(store).verify(self.volume, self.head()).is_ok()
    }

    pub fn files(&self, store: usize) -> Vec<FileName> {
        self.fleet.shelf(store).files(self.volume)
    }

    pub fn needs(&self) -> Needs {
        let verify = |store| self.fleet.shelf(store).verify(self.volume, self.head()).ok();
        (0..self.stores).find_map(verify).expect("the volume is lost")
    }

    pub fn kill(&mut self, store: usize) {
        self.fleet.kill(self.now, store);
        self.carry();
        self.questions.retain(|it| it.0 != store);
        self.answers.retain(|it| it.1 != store);
    }

    pub fn start(&mut self, store: usize) {
        self.fleet.start(self.now, store);
        self.carry();
    }

    /// It is no longer held to what it has said.
    pub fn sabotage(&mut self, store: usize) -> &tallyguard_store_core::MemoryShelf {
        self.sabotaged.insert(store);
        self.fleet.shelf(store)
    }

    pub fn forgive(&mut self, store: usize) {
        self.sabotaged.remove(&store);
        self.vouched.values_mut().for_each(|stores| _ = stores.remove(&store));
    }

    fn carry(&mut self) {
        while let Some(output) = self.fleet.next_output() {
            match output {
                FleetOutput::Answer { store, link, message } => {
                    if let FromStore::Receipt { digest, .. } = message
                        && !self.sabotaged.contains(&store)
                    {
                        let verdict = self.fleet.shelf(store).verify(self.volume, digest);
                        let is_passed = tallyguard_layout::counter_of(digest)
                            < tallyguard_layout::counter_of(self.head());
                        assert!(
                            verdict.is_ok() || is_passed,
                            "a false receipt from {store}: {verdict:?}"
                        );
                        self.vouched.entry(digest).or_default().insert(store);
                    }
                    self.inboxes.entry(link).or_default().push(message);
                }
                FleetOutput::Closed { link, .. } => _ = self.closed.insert(link),
                FleetOutput::ReadHead { volume, .. } if Some(volume.id()) == self.lost => {}
                FleetOutput::ReadHead { store, ticket, .. } => self.questions.push((store, ticket)),
            }
        }
        for (store, ticket) in self.questions.extract_if(.., |_| !self.is_mesh_silent) {
            let head = match self.mesh {
                VolumeState::Live(record) => ReadHead::Live(record),
                VolumeState::Destroyed => ReadHead::Destroyed,
                _ => ReadHead::Unborn,
            };
            let head = self.refusal.map_or(head, ReadHead::Refused);
            self.readings += 1;
            self.answers.push_back((
                self.now + 5 * MILLISECOND,
                store,
                HeadReading { volume: self.volume, ticket, head },
            ));
        }
    }

    pub fn answer_for_another_volume(&mut self, store: usize, cell: CellRef) {
        let other = self.manifest_in(cell, "another", 0, SPACE);
        let volume = *self.lost.insert(other.volume.id());
        self.connect(store, LinkPeer::Program(other.into()));
        let reading = HeadReading { volume, ticket: 0, head: ReadHead::Unborn };
        self.fleet.give_reading(self.now, store, reading);
    }

    fn audit(&mut self) {
        let state = (self.head(), (0..self.stores).map(|it| self.fleet.shelf(it).changes()).sum());
        if std::mem::replace(&mut self.audited, state) == state {
            return;
        }
        let vouchers = self.vouched.get(&self.head()).into_iter().flatten();
        for &store in vouchers.filter(|it| !self.sabotaged.contains(it)) {
            // A store that is no home may leave once every home has the head.
            let is_covered = || {
                !self.homes.contains(&store)
                    && self.homes.iter().all(|it| self.has_head(*it) || self.sabotaged.contains(it))
            };
            assert!(self.has_head(store) || is_covered(), "store {store} has spoiled the head");
        }
    }

    /// False if `patience` passes first.
    pub fn run_until(&mut self, patience: Duration, is_done: impl Fn(&Self) -> bool) -> bool {
        let end = self.now + patience;
        self.carry();
        while !is_done(self) {
            let times = [self.fleet.wake_at(), self.answers.front().map(|it| it.0)];
            let Some(next) = times.into_iter().flatten().min().filter(|it| *it <= end) else {
                self.now = end;
                return false;
            };
            self.now = self.now.max(next);
            self.fleet.run_until(self.now);
            while let Some((_, store, reading)) = self.answers.pop_front_if(|it| it.0 <= self.now) {
                self.fleet.give_reading(self.now, store, reading);
            }
            self.carry();
            self.audit();
        }
        true
    }

    pub fn wait(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    pub fn manifest(&self, volume: &str, machine: u64, space: u64) -> ProgramPeer {
        self.manifest_in(self.cell.reference(), volume, machine, space)
    }

    fn manifest_in(&self, cell: CellRef, volume: &str, machine: u64, space: u64) -> ProgramPeer {
        let (origin, group) =
            (self.cell.body.rules.origin(), self.bed.group(self.group.1, &self.group.0));
        let manifest = Testbed::program_manifest(origin, cell, volume);
        let credentials = self.bed.launch(machine, Testbed::with_copies(manifest, group, space));
        let (identity, volume) =
            (credentials.identity(), CopiedVolume::of_launch(&credentials).unwrap());
        let zone = tallyguard_protocol::group::ZoneIndex::ALL[machine as usize % 3];
        ProgramPeer {
            machine: identity.machine,
            zone,
            launch: identity.key.owner_id(),
            security_version: 0,
            volume,
        }
    }

    pub fn launch(&mut self) -> TestLaunch {
        let peer = self.manifest("volume", self.group.0[0], SPACE);
        let is_home =
            |it: &usize| peer.volume.homes().contains(&self.bed.machine(*it as u64).key.public());
        self.homes = (0..self.stores).filter(is_home).collect();
        let cut_from =
            (0..self.stores).filter(|it| !self.group.0.contains(&(*it as u64))).collect();
        TestLaunch { peer, links: vec![None; self.stores], epoch: None, pen: None, cut_from }
    }

    pub fn connect(&mut self, store: usize, peer: LinkPeer) -> Option<LinkNumber> {
        self.fleet.connect(self.now, store, peer).inspect(|_| self.carry())
    }

    pub fn send(&mut self, store: usize, link: LinkNumber, message: ToStore) {
        self.fleet.request(self.now, store, link, message);
        self.carry();
    }

    pub fn inbox(&self, link: LinkNumber) -> &[FromStore] {
        self.inboxes.get(&link).map_or(&[], |it| it)
    }

    pub fn is_open(&self, link: LinkNumber) -> bool {
        !self.closed.contains(&link)
    }

    /// Sends one message on a new link, and gives the first answer.
    pub fn call(&mut self, store: usize, peer: LinkPeer, message: ToStore) -> FromStore {
        let link = self.connect(store, peer).unwrap();
        self.send(store, link, message);
        assert!(self.run_until(5 * SECOND, |it| !it.inbox(link).is_empty()));
        self.inbox(link)[0].clone()
    }

    pub fn count(&mut self, store: usize) -> Option<Shortfall> {
        match self.call(
            store,
            LinkPeer::Visitor,
            ToStore::Count { volume: self.volume, head: self.head() },
        ) {
            FromStore::Counted { lacks, .. } => lacks,
            other => panic!("{other:?}"),
        }
    }

    /// Dials each store that it lacks a link to, and sends `first` on the new links.
    pub fn redial(&mut self, launch: &mut TestLaunch, first: &[ToStore]) {
        for store in (0..self.stores).filter(|it| !launch.cut_from.contains(it)) {
            if launch.links[store].is_none_or(|link| !self.is_open(link)) {
                launch.links[store] =
                    self.connect(store, LinkPeer::Program(launch.peer.clone().into()));
                let claimed = launch.epoch.map(|epoch| ToStore::Claimed { epoch });
                for (link, message) in
                    launch.links[store].into_iter().cycle().zip(claimed.iter().chain(first))
                {
                    self.send(store, link, message.clone());
                }
            }
        }
    }

    pub fn hang_up(&mut self, launch: &mut TestLaunch, store: usize) {
        if let Some(link) = launch.links[store].take() {
            self.fleet.disconnect(self.now, store, link);
        }
    }

    pub fn tell_all(&mut self, launch: &TestLaunch, message: ToStore) {
        for (store, link) in launch.links.iter().enumerate() {
            link.iter().for_each(|link| self.send(store, *link, message.clone()));
        }
    }

    pub fn receipts(&self, launch: &TestLaunch, wanted: Digest) -> BTreeSet<usize> {
        let is_it =
            |it: &FromStore| matches!(it, FromStore::Receipt { digest, .. } if *digest == wanted);
        let has_it = |link| self.is_open(link) && self.inbox(link).iter().rev().any(is_it);
        (0..self.stores).filter(|store| launch.links[*store].is_some_and(has_it)).collect()
    }

    /// Sends `messages` on every link, and again on new ones, until two zones have given the receipt.
    pub fn gather(
        &mut self,
        launch: &mut TestLaunch,
        messages: &[ToStore],
        digest: Digest,
        patience: Duration,
    ) -> bool {
        messages.iter().for_each(|message| self.tell_all(launch, message.clone()));
        let end = self.now + patience;
        while self.now < end {
            self.redial(launch, messages);
            let zones = |it: &Self| {
                BTreeSet::from_iter(it.receipts(launch, digest).iter().map(|it| it % 3))
            };
            if self.run_until(SECOND / 10, |it| zones(it).len() >= 2) {
                return true;
            }
        }
        false
    }

    pub fn command(&mut self, launch: &TestLaunch, command: Command) {
        let sender = Sender { owner: launch.peer.launch, security_version: 0, native: true };
        self.mesh.apply(&sender, &command, self.generation);
    }

    pub fn try_to_boot(&mut self, patience: Duration) -> Result<TestLaunch, Box<TestLaunch>> {
        let launch = self.launch();
        self.try_to_boot_as(launch, patience)
    }

    pub fn try_to_boot_as(
        &mut self,
        mut launch: TestLaunch,
        patience: Duration,
    ) -> Result<TestLaunch, Box<TestLaunch>> {
        let Record { epoch, digest, .. } = self.record();
        if !self.gather(&mut launch, &[ToStore::Ask { head: digest }], digest, patience) {
            return Err(launch.into());
        }
        self.command(&launch, Command::Claim { epoch, digest });
        let (epoch, group) = (self.record().epoch, launch.peer.volume.group_id());
        launch.epoch = Some(epoch);
        launch.pen = Some(Pen::new(self.volume, group, epoch, digest, &self.needs()));
        self.tell_all(&launch, ToStore::Claimed { epoch });
        Ok(launch)
    }

    pub fn boot(&mut self) -> TestLaunch {
        self.try_to_boot(10 * SECOND)
            .unwrap_or_else(|launch| panic!("no boot: {:?}", self.last_words(&launch)))
    }

    pub fn last_words(&self, launch: &TestLaunch) -> Vec<Option<FromStore>> {
        launch.links.iter().map(|link| self.inbox((*link)?).last().cloned()).collect()
    }

    /// Sends pieces that end in a record, and advances to it.
    pub fn try_to_commit(
        &mut self,
        launch: &mut TestLaunch,
        pieces: Vec<FilePiece>,
        patience: Duration,
    ) -> bool {
        let state = |it: &FilePiece| {
            if let Completes::State(digest) = it.completes { Some(digest) } else { None }
        };
        let digest = pieces.iter().rev().find_map(state).expect("they end a record");
        let is_kept = self.gather(
            launch,
            &Vec::from_iter(pieces.into_iter().map(ToStore::Append)),
            digest,
            patience,
        );
        if is_kept {
            self.command(
                launch,
                Command::Advance { counter: tallyguard_layout::counter_of(digest), digest },
            );
            launch.pen().acked = Some(digest);
        }
        is_kept
    }

    pub fn commit(&mut self, launch: &mut TestLaunch, pieces: Vec<FilePiece>) {
        let is_kept = self.try_to_commit(launch, pieces, 10 * SECOND);
        assert!(is_kept, "no receipts: {:?}", self.last_words(launch));
    }

    pub fn write(&mut self, launch: &mut TestLaunch, count: usize) {
        for _ in 0..count {
            let pieces = launch.pen().record(100);
            self.commit(launch, pieces);
        }
    }

    pub fn beat(&mut self, launch: &mut TestLaunch) {
        let acked = launch.pen().acked;
        self.tell_all(launch, ToStore::Beat { acked });
    }

    /// An owner whose volume has a checkpoint, two segments and a log, in each store.
    pub fn filled(&mut self) -> TestLaunch {
        let mut owner = self.boot();
        self.write(&mut owner, 3);
        let pen = owner.pen();
        let pieces = [
            pen.segment(2000, false),
            pen.segment(900, false),
            pen.checkpoint(1000),
            pen.record(10),
        ];
        self.commit(&mut owner, pieces.concat());
        self.write(&mut owner, 5);
        self.beat(&mut owner);
        self.wait(SECOND);
        owner
    }

    /// Commits a segment that replaces all others.
    pub fn rewrite(&mut self, owner: &mut TestLaunch, bytes: usize) {
        let pen = owner.pen();
        pen.piece_length = 1 << 20;
        let pieces = [pen.segment(bytes, true), pen.record(10)];
        self.commit(owner, pieces.concat());
        self.beat(owner);
        self.wait(SECOND / 4);
    }

    pub fn end(&mut self, mut launch: TestLaunch) {
        (0..self.stores).for_each(|store| self.hang_up(&mut launch, store));
    }

    pub fn mends(&mut self, store: usize, patience: Duration) -> bool {
        let believes =
            |it: &Self| it.fleet.core(store).is_some_and(|core| core.holds(it.volume, it.head()));
        self.run_until(patience, |it| believes(it) && it.has_head(store))
    }
}

/// The message of the panic that `test` must end in while the bug is planted.
#[cfg(debug_assertions)]
pub fn caught(bug: tallyguard_protocol::planted::Bug, test: fn()) -> String {
    let panic = bug.plant(|| std::panic::catch_unwind(test)).expect_err("the bug was not noticed");
    panic
        .downcast_ref::<String>()
        .cloned()
        .unwrap_or_else(|| panic.downcast_ref::<&str>().unwrap().to_string())
}
