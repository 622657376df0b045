//! Instances of one volume, two cells and some disks, moved on one seeded step at a time.

mod disk;
mod keyless_disk;
mod story;

pub use disk::{CachedDisk, FailedSync};
pub use keyless_disk::{KeylessDisk, verify};
pub use story::Life;

use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::frame::{Answer, Caller};
use tallyguard_protocol::ids::{Digest, MachineTag, OwnerId, ProgramId, Route, VolumeId};
use tallyguard_protocol::keys::Secret;
use tallyguard_protocol::record::{Command, Record, Sender, VolumeState};
use tallyguard_protocol::testbed::Testbed;
use tallyguard_sdk::instance::{HeldState, Instance, Launch, Output, Purpose, Ticket, VolumeJob};
use tallyguard_sdk::testbed::{Files, MemoryCell};
use tallyguard_sdk::{
    Booted, Code, DiskOp, DiskReply, DiskResult, Error, Lane, Options, SignedGroup, SpillLimits,
    View,
};

pub const VOLUME: VolumeId = VolumeId([7; 16]);
pub const OPTIONS: Options = Options {
    timeout: Duration::from_secs(60),
    checkpoint_after: 200,
    cache_bytes: 4 << 10,
    spills: SpillLimits::DEFAULT,
};

pub type Content = BTreeMap<Vec<u8>, Vec<u8>>;

/// Something on its way to or from a program.
#[derive(Debug)]
pub enum Event {
    Handshake(CellRef),
    Request(Route, Vec<u8>),
    Reply(Vec<u8>),
    Write(Lane, DiskOp),
    Sync(Lane, DiskOp, DiskResult),
    Job(VolumeJob),
}

pub struct Program {
    pub instance: Instance,
    pub disk: usize,
    pub events: Vec<Event>,
    pub paused: bool,
    /// Every frame that it has sent and received, for replaying.
    pub requests: Vec<Vec<u8>>,
    pub replies: Vec<Vec<u8>>,
    sender: Sender,
}

impl Program {
    /// Who it is to the cell with this number.
    pub fn caller(&self, cell: usize) -> Caller {
        Caller {
            volume: VOLUME,
            sender: Sender { native: cell == 0, ..self.sender },
            machine: MachineTag([0; 8]),
            program: ProgramId([0; 8]),
            signer_serial: 1,
        }
    }
}

pub struct Rig {
    pub rng: StdRng,
    /// The volume is native to the first.
    pub cells: [MemoryCell; 2],
    pub disks: Vec<CachedDisk>,
    pub programs: Vec<Program>,
    pub options: Options,
    pub security_version: u32,
    pub sealing_key: Secret,
    /// The cell that new launches pin.
    pub pinned: usize,
    /// The stores that new launches name.
    pub group: Option<SignedGroup>,
    pub checks_later: bool,
    /// The share of frames that is lost, and the share that is repeated.
    pub loss: f64,
    /// How long the random values of a `Life` are.
    pub value_bytes: Range<i32>,
    /// How many keys it writes to.
    pub keys: u8,
    /// What the files of a disk may take. An append fails past it.
    pub capacity: Option<usize>,
    pub merges_lack_room: bool,
    /// Appends to a spill's segments find the disk full from this offset on.
    pub spills_lack_room_from: Option<u64>,
    /// How many appends have been asked for, and how many found no room.
    pub appends: usize,
    pub overflows: usize,
    /// Tell an owner as little as a node may: its request's own counter, or for a read a low one.
    pub terse_replies: bool,
    /// Every listing says that the newest log's maker writes to that very disk.
    pub shows_the_writer: bool,
    /// Has a sync fail, after this many more operations that sync.
    pub failing_sync: Option<(usize, FailedSync)>,
    /// It stands between every program and the first disk.
    pub keyless: Option<KeylessDisk>,
}

impl Rig {
    pub fn new(seed: u64) -> Self {
        static CELLS: LazyLock<[MemoryCell; 2]> = LazyLock::new(|| {
            let testbed = Testbed::new(1);
            [(); 2].map(|()| MemoryCell::new(&testbed))
        });
        Self {
            rng: StdRng::seed_from_u64(seed),
            cells: CELLS.clone(),
            disks: vec![CachedDisk::default()],
            programs: Vec::new(),
            options: OPTIONS,
            security_version: 1,
            sealing_key: Secret::from_bytes([1; 32]),
            pinned: 0,
            group: None,
            checks_later: false,
            loss: 0.0,
            value_bytes: 8..40,
            keys: 6,
            capacity: None,
            merges_lack_room: false,
            spills_lack_room_from: None,
            appends: 0,
            overflows: 0,
            terse_replies: false,
            shows_the_writer: false,
            failing_sync: None,
            keyless: None,
        }
    }

    pub fn add_disk(&mut self, files: Files) -> usize {
        self.disks.push(CachedDisk::unsynced(files));
        self.disks.len() - 1
    }

    pub fn files(&self, disk: usize) -> Files {
        self.disks[disk].visible.clone()
    }

    pub fn copy_disk(&mut self, disk: usize) -> usize {
        self.add_disk(self.files(disk))
    }

    pub fn head(&self) -> Record {
        match self.cells[0].volumes[&VOLUME] {
            VolumeState::Live(record) => record,
            other => panic!("the volume is {other:?}"),
        }
    }

    pub fn launch(&mut self, disk: usize, purpose: Purpose) -> usize {
        let launch = Launch {
            volume: VOLUME,
            sealing_key: self.sealing_key.clone(),
            cell: self.cells[self.pinned].charter.reference(),
            entropy: Secret::from_bytes(self.rng.random()),
            purpose,
            group: self.group,
            checks_later: self.checks_later,
        };
        let owner = OwnerId(self.rng.random());
        self.programs.push(Program {
            instance: Instance::new(launch, self.options),
            disk,
            events: Vec::new(),
            paused: false,
            requests: Vec::new(),
            replies: Vec::new(),
            sender: Sender { owner, security_version: self.security_version, native: true },
        });
        self.programs.len() - 1
    }

    pub fn instance(&mut self, program: usize) -> &mut Instance {
        &mut self.programs[program].instance
    }

    /// Carries out one event of a running program, drawn at random. Returns whether there was one.
    pub fn step(&mut self) -> bool {
        self.step_where(|_| true)
    }

    pub fn step_where(&mut self, allowed: impl Fn(&Event) -> bool) -> bool {
        let mut ready = Vec::new();
        for (at, program) in self.programs.iter_mut().enumerate().filter(|(_, it)| !it.paused) {
            if let Some(keyless) = &mut self.keyless {
                let news = std::iter::from_fn(|| program.instance.next_news());
                news.for_each(|news| keyless.note(at, news, &mut self.disks[0].visible));
            }
            if let Some(capacity) = self.capacity.filter(|_| program.instance.take_room_request()) {
                let room = capacity.saturating_sub(self.disks[program.disk].used());
                program.instance.note_room(room as u64);
            }
            program.collect_outputs();
            let events = program.events.iter().enumerate().filter(|(_, event)| allowed(event));
            ready.extend(events.map(|(event, _)| (at, event)));
        }
        if ready.is_empty() {
            return false;
        }
        let (at, event) = ready[self.rng.random_range(0..ready.len())];
        let event = self.programs[at].events.remove(event);
        self.carry_out(at, event);
        true
    }

    fn carry_out(&mut self, at: usize, event: Event) {
        let program = &mut self.programs[at];
        let disk = &mut self.disks[program.disk];
        let cell_at =
            |route| self.cells.iter().position(|it| it.charter.reference().route == route);
        match event {
            Event::Request(..) | Event::Reply(_) if self.rng.random_bool(self.loss) => {}
            Event::Handshake(cell) => {
                let at = cell_at(cell.route).unwrap();
                let caller = program.caller(at);
                program.instance.handshake_done(cell, Ok(self.cells[at].sessions.session(caller)));
            }
            Event::Request(route, frame) => {
                let at = cell_at(route).unwrap();
                let mut reply = self.cells[at].apply(&frame);
                if self.terse_replies {
                    reply = terse_reply(&self.cells[at], &frame, &mut self.rng).or(reply);
                }
                program.events.extend(reply.map(Event::Reply));
                if self.rng.random_bool(self.loss) {
                    program.events.push(Event::Request(route, frame.clone()));
                }
                program.requests.push(frame);
            }
            Event::Reply(frame) => {
                program.instance.receive(&frame);
                program.replies.push(frame);
            }
            Event::Job(job) => program.instance.job_done(job.run(&disk.visible)),
            Event::Write(lane, op) => {
                if let DiskOp::Append { file, offset, bytes, .. } = &op {
                    self.appends += 1;
                    let is_spill = lane == Lane::Background && file.is_segment();
                    if self.capacity.is_some_and(|it| disk.used() + bytes.len() > it)
                        || self.merges_lack_room && lane == Lane::Merge
                        || is_spill && self.spills_lack_room_from.is_some_and(|it| it <= *offset)
                    {
                        self.overflows += 1;
                        return program
                            .instance
                            .disk_done(lane, Err(io::ErrorKind::StorageFull.into()));
                    }
                }
                let result = match &mut self.keyless {
                    Some(keyless) => keyless.perform(at, op.clone(), &mut disk.visible),
                    None => disk.visible.perform(op.clone()),
                };
                let result = result.map(|reply| match reply {
                    DiskReply::Files(files)
                        if self.shows_the_writer && program.instance.booted().is_none() =>
                    {
                        DiskReply::WritersFiles(files)
                    }
                    other => other,
                });
                program.events.push(Event::Sync(lane, op, result));
            }
            Event::Sync(lane, op, result) => {
                match &mut self.failing_sync {
                    Some((0, how)) if disk.fail_sync_for(&op, *how) => {
                        self.failing_sync = None;
                        return program.instance.disk_done(lane, Err(io::Error::other("EIO")));
                    }
                    Some((left @ 1.., _))
                        if matches!(op, DiskOp::Append { .. } | DiskOp::Sync(_)) =>
                    {
                        *left -= 1;
                    }
                    _ => {}
                }
                program.instance.disk_done(lane, disk.sync_for(&op, result));
            }
        }
    }

    /// Steps, or lets time pass if nothing else can happen. Returns whether anything still waits.
    pub fn step_or_tick(&mut self) -> bool {
        self.step() || {
            let waiting =
                self.programs.iter_mut().filter(|it| !it.paused && it.instance.wants_tick());
            waiting.map(|program| program.instance.tick()).count() > 0
        }
    }

    pub fn run_until<T>(&mut self, mut done: impl FnMut(&mut Self) -> Option<T>) -> T {
        loop {
            if let Some(result) = done(self) {
                return result;
            }
            assert!(self.step_or_tick(), "nothing more can happen");
        }
    }

    /// Runs all that can run without time passing.
    pub fn settle(&mut self) {
        while self.step() {}
    }

    /// Runs until no instance has anything left to do.
    pub fn rest(&mut self) {
        assert!((0..1_000_000).any(|_| !self.step_or_tick()), "it never comes to rest");
    }

    pub fn finish_boot(&mut self, program: usize) -> Result<Booted, Error> {
        self.run_until(|rig| rig.instance(program).booted())
    }

    pub fn boot(&mut self, disk: usize) -> Result<usize, Code> {
        let program = self.launch(disk, Purpose::Serve);
        self.finish_boot(program).map(|_| program).map_err(|error| error.code())
    }

    pub fn boot_on(&mut self, files: Files) -> Result<usize, Code> {
        let disk = self.add_disk(files);
        self.boot(disk)
    }

    pub fn wait(&mut self, program: usize, ticket: Ticket) -> Result<u64, Error> {
        self.run_until(|rig| rig.instance(program).outcome(&ticket))
    }

    pub fn start_put(&mut self, program: usize, key: &str, value: &str) -> Ticket {
        self.instance(program).transact(|tx| tx.put(key, value)).unwrap().1
    }

    pub fn put(&mut self, program: usize, key: &str, value: &str) -> Result<u64, Error> {
        let ticket = self.start_put(program, key, value);
        self.wait(program, ticket)
    }

    fn try_read(&mut self, program: usize) -> (Result<Content, Error>, Ticket) {
        let Program { instance, disk, .. } = &mut self.programs[program];
        instance.read_through(&self.disks[*disk].visible, all_of).unwrap()
    }

    pub fn start_read(&mut self, program: usize) -> (Content, Ticket) {
        let (content, ticket) = self.try_read(program);
        (content.unwrap(), ticket)
    }

    pub fn content(&mut self, program: usize) -> Result<Content, Error> {
        let (content, ticket) = self.try_read(program);
        self.wait(program, ticket).and(content)
    }

    pub fn content_of(&self, held: &HeldState, disk: usize) -> Content {
        held.read_through(&self.disks[disk].visible, all_of).unwrap()
    }

    /// The process dies. Its requests may still arrive, and what it wrote stays in the cache.
    pub fn kill(&mut self, at: usize) {
        let program = &mut self.programs[at];
        program.collect_outputs();
        program.paused = true;
        for event in std::mem::take(&mut program.events) {
            if matches!(event, Event::Request(..)) && self.rng.random() {
                self.carry_out(at, event);
            }
        }
    }

    pub fn cut_power(&mut self, disk: usize) {
        for at in 0..self.programs.len() {
            if self.programs[at].disk == disk {
                self.kill(at);
            }
        }
        self.disks[disk].cut_power(&mut self.rng);
    }
}

fn all_of(view: &View) -> Content {
    view.scan("").map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

fn terse_reply(cell: &MemoryCell, frame: &[u8], rng: &mut StdRng) -> Option<Vec<u8>> {
    let (request, reply_to) = cell.sessions.open_request(frame).ok()?;
    let VolumeState::Live(record) = cell.volumes[&VOLUME] else { return None };
    let (counter, digest) = match request.command {
        _ if record.owner != Some(request.caller.sender.owner) => return None,
        Command::Advance { counter, digest } => (counter, digest),
        Command::Head if rng.random() => (record.epoch, Digest(rng.random())),
        _ => return None,
    };
    let mut reply = Vec::new();
    reply_to.seal(
        Answer::VolumeState(VolumeState::Live(Record { counter, digest, ..record })),
        &mut reply,
    );
    Some(reply)
}

impl Program {
    fn collect_outputs(&mut self) {
        self.events.extend(std::iter::from_fn(|| self.instance.next_job()).map(Event::Job));
        while let Some(output) = self.instance.next_output() {
            self.events.push(match output {
                Output::Complaint { .. } => unreachable!("the rig gives no tags"),
                Output::Handshake(cell) => Event::Handshake(cell),
                Output::Request { route, frame, .. } => Event::Request(route, frame),
                Output::Disk(lane, op) => Event::Write(lane, op),
            });
        }
    }
}

impl Event {
    pub fn is_disk(&self) -> bool {
        matches!(self, Self::Write(..) | Self::Sync(..))
    }
}

pub fn content(pairs: &[(&str, &str)]) -> Content {
    pairs.iter().map(|(key, value)| (key.as_bytes().to_vec(), value.as_bytes().to_vec())).collect()
}
