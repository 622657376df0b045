//! One launch of a program: the driver of a real SDK instance, and of its disk.

use super::calls::Waiting;
use super::damage::DamageWatch;
use super::segments::SegmentWatch;
use crate::hard::Hard;
use crate::keys;
use crate::world::{Event, World, log};
use std::io;
use std::time::Duration;
use tallyguard_adversary::disk::{FailedSync, ModelDisk};
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::envelope::Envelope;
use tallyguard_protocol::frame::Caller;
use tallyguard_protocol::ids::{self, CellId, MachineTag, OwnerId};
use tallyguard_protocol::record::Sender;
use tallyguard_sdk::instance::{Instance, Launch, Output, Purpose};
use tallyguard_sdk::{DiskOp, DiskReply, Error, FileKind, Lane, TICK};

pub type ProgramId = usize;

pub struct Program {
    pub volume: usize,
    pub disk: usize,
    pub purpose: Purpose,
    pub release: u32,
    pub machine: MachineTag,
    pub launched_at: Duration,
    /// None once it is dead.
    pub core: Option<Box<Instance>>,
    /// Why it ended by itself.
    pub ended: Option<Error>,
    /// Its boot's line in the history, until that has a result.
    pub booting: Option<usize>,
    pub has_booted: bool,
    pub waiting: Vec<Waiting>,
    pub writes: u64,
    pub acks: u64,
    /// Its disk has been the volume's true one since it was launched.
    pub has_true_disk: bool,
    /// The identity that its last handshake was with.
    pub handshake_with: Option<CellId>,
    pub claimed_in: Option<usize>,
    pub appending: usize,
    pub damage: DamageWatch,
    pub segments: SegmentWatch,
    pub tick: Duration,
    /// What has piled up since it was paused.
    pub held: Option<Vec<Event>>,
    /// Until this, its host passes nothing on, and answers with `replies`.
    pub stonewalled_until: Duration,
    pub replies: Vec<Vec<u8>>,
}

impl Program {
    pub const NAME: &str = "simulated";

    pub fn id_of(owner: OwnerId) -> ProgramId {
        u128::from_le_bytes(owner.0) as u64 as ProgramId
    }

    pub fn is_alive(&self) -> bool {
        self.core.is_some()
    }
}

impl World {
    pub fn launch_program(&mut self, volume: usize, disk: usize) -> ProgramId {
        self.launch_for(Purpose::Serve, volume, disk)
    }

    pub fn launch_for(&mut self, purpose: Purpose, volume: usize, disk: usize) -> ProgramId {
        let (id, of) = (self.programs.len(), &self.volumes[volume]);
        log!(
            self,
            "program {id} starts on disk {disk} of volume {volume}, pinned to cell {}",
            of.pinned
        );
        // A host keeps old manifests. One of a release that is newer than the activation pins that.
        let charter = self.cells[of.pinned].charter();
        let old_pin = self.rng.any(charter.predecessors()).filter(|_| self.rng.chance(0.6));
        let old_pin =
            old_pin.filter(|_| self.cells[of.pinned].office.activating_key >= self.release);
        let launch = Launch {
            volume: of.id,
            sealing_key: keys::secret(&of.id),
            cell: CellRef { id: old_pin.unwrap_or(charter.id()), ..charter.reference() },
            entropy: keys::secret(&id),
            purpose,
            group: None,
            checks_later: false,
        };
        // Whoever has a revoked machine's secrets goes on trying them.
        let is_thief = !of.revoked_machines.is_empty() && !self.is_calm() && self.rng.chance(0.4);
        let machine = if is_thief { self.rng.one_of(&of.revoked_machines) } else { of.machine };
        let has_true_disk = disk == of.true_disk && !of.disks[disk].has_flaws();
        if of.disks[disk].has_lost_writes() {
            self.reach(Hard::BootAfterFailedSync);
        }
        if self.running(volume).iter().any(|&other| self.programs[other].disk == disk) {
            self.reach(Hard::SharedDirectory);
        }
        self.programs.push(Program {
            volume,
            disk,
            purpose,
            release: self.release,
            machine,
            core: Some(Box::new(Instance::new(launch, self.plan.options))),
            ended: None,
            booting: None,
            launched_at: self.now,
            has_booted: false,
            waiting: Vec::new(),
            writes: 0,
            acks: 0,
            has_true_disk,
            handshake_with: None,
            claimed_in: None,
            appending: 0,
            damage: DamageWatch::default(),
            segments: SegmentWatch::default(),
            tick: TICK,
            held: None,
            stonewalled_until: Duration::ZERO,
            replies: Vec::new(),
        });
        self.begin_boot(id);
        self.drive(id, |_| {});
        self.keep_ticking(id);
        id
    }

    /// What an attested handshake with a node of `cell` would establish.
    pub fn caller(&self, id: ProgramId, cell: usize) -> Caller {
        let Program { volume, release, machine, .. } = self.programs[id];
        Caller { machine, ..self.caller_of(volume, cell, id, release) }
    }

    /// Both halves of an owner's id are its program's number, since a node's quotas use both.
    pub fn caller_of(&self, volume: usize, cell: usize, id: ProgramId, release: u32) -> Caller {
        let owner = OwnerId((id as u128 | (id as u128) << 64).to_le_bytes());
        let volume = &self.volumes[volume];
        Caller {
            volume: volume.id,
            sender: Sender { owner, security_version: release, native: volume.born_in == cell },
            machine: volume.machine,
            program: ids::ProgramId::new(Program::NAME),
            signer_serial: release,
        }
    }

    /// Runs `event` now, or when the program wakes, or never if it is dead.
    pub fn on_program(&mut self, id: ProgramId, event: impl FnOnce(&mut Self) + 'static) {
        let program = &mut self.programs[id];
        match &mut program.held {
            _ if program.core.is_none() => {}
            Some(held) => held.push(Box::new(move |world| world.on_program(id, event))),
            None => event(self),
        }
    }

    /// Gives the instance an input, and carries out all that follows.
    pub fn drive(&mut self, id: ProgramId, input: impl FnOnce(&mut Instance) + 'static) {
        self.on_program(id, move |world| {
            input(world.instance(id));
            while let Some(news) = world.instance(id).next_news() {
                world.audit_news(id, news);
                world.audit_news_of_segments(id, news);
            }
            while let Some(job) = world.instance(id).next_job() {
                world.start_job(id, job);
            }
            while let Some(output) = world.instance(id).next_output() {
                match output {
                    Output::Handshake(cell) => world.shake_hands(id, cell),
                    Output::Request { route, serial, frame } => {
                        world.send_request(id, route, serial, frame)
                    }
                    Output::Complaint { tag } => world.pass_to_agent(id, Envelope::complaint(tag)),
                    Output::Disk(lane, op) => world.submit(id, lane, op),
                }
            }
            world.collect_results(id);
        });
    }

    pub fn instance(&mut self, id: ProgramId) -> &mut Instance {
        self.programs[id].core.as_mut().expect("the program is alive")
    }

    fn keep_ticking(&mut self, id: ProgramId) {
        let tick = if self.is_calm() { TICK } else { self.programs[id].tick };
        self.after(tick, move |world| {
            world.on_program(id, move |world| {
                world.keep_ticking(id);
                if world.instance(id).wants_tick() {
                    world.drive(id, Instance::tick);
                }
            });
        });
    }

    pub fn pause_program(&mut self, id: ProgramId) {
        log!(self, "program {id} is paused");
        self.programs[id].held.get_or_insert_default();
    }

    pub fn resume_program(&mut self, id: ProgramId) {
        log!(self, "program {id} wakes");
        self.programs[id].held.take().into_iter().flatten().for_each(|event| event(self));
    }

    /// Its calls never return, and what it wrote is never synced.
    pub fn kill_program(&mut self, id: ProgramId) {
        log!(self, "program {id} ends");
        self.mend_damage(id);
        self.note_end_of_builds(id);
        self.programs[id].core = None;
        self.programs[id].held = None;
        let (agent, now) = (self.volumes[self.programs[id].volume].agent, self.instant());
        self.relays[agent].core.client_left(id, now);
    }

    /// Cuts the power of the program's host, and so of all that share its disk.
    pub fn cut_power(&mut self, id: ProgramId) {
        let Program { volume, disk, .. } = self.programs[id];
        log!(self, "disk {disk} of volume {volume} loses power");
        for other in self.running(volume) {
            if self.programs[other].disk == disk {
                self.reached
                    .extend((self.programs[other].appending > 0).then_some(Hard::TornVolume));
                self.kill_program(other);
            }
        }
        self.disk(id).crash(&mut self.rng.0);
    }

    pub fn disk(&self, id: ProgramId) -> ModelDisk {
        self.volumes[self.programs[id].volume].disks[self.programs[id].disk].clone()
    }

    /// A real directory shows this by the owner's lock.
    fn boots_beside_the_owner(&self, id: ProgramId) -> bool {
        let Program { volume, disk, has_booted, .. } = self.programs[id];
        let owner = self.volumes[volume].owner.map(|owner| &self.programs[owner]);
        !has_booted && owner.is_some_and(|it| it.is_alive() && it.disk == disk)
    }

    fn submit(&mut self, id: ProgramId, lane: Lane, op: DiskOp) {
        self.audit_disk_op(id, &op);
        self.watch_segments(id, lane, &op);
        let delay = self.rng.up_to(self.plan.sync / 2);
        self.after(delay, move |world| {
            world.on_program(id, move |world| world.start(id, lane, op))
        });
    }

    fn start(&mut self, id: ProgramId, lane: Lane, op: DiskOp) {
        self.update_copy(id, &op);
        self.note_check(id, &op);
        let volume = &self.volumes[self.programs[id].volume];
        let (is_full, stalled_until) = (self.now < volume.full_until, volume.stalled_until);
        let is_failing = self.now < volume.failing_until;
        let appended = if let DiskOp::Append { file, .. } = op { Some(file.kind) } else { None };
        self.reached
            .extend((appended == Some(FileKind::Checkpoint)).then_some(Hard::VolumeCheckpoint));
        let (disk, appends) = (self.disk(id), usize::from(appended.is_some()));
        let is_damaged = self.finds_damage(id, &op);
        // An append can find damage before its write, or after its sync.
        if is_damaged && (appended.is_none() || self.rng.chance(0.5)) {
            return self.report_damage(id, lane);
        }
        let started = disk.start(op);
        if is_full && appended.is_some() {
            if self.instance(id).is_healing() {
                self.reach(Hard::HealingLackedRoom);
            }
            return self.drive(id, move |core| {
                core.disk_done(lane, Err(io::ErrorKind::StorageFull.into()))
            });
        }
        self.programs[id].appending += appends;
        let time = match started.needs_sync() {
            true => stalled_until.max(self.now) + self.rng.about(self.plan.sync),
            false => self.now,
        };
        let fails = is_failing && started.needs_sync() && self.rng.chance(0.2);
        let failure = fails.then(|| self.rng.one_of(&[FailedSync::Data, FailedSync::Directory]));
        self.at(time, move |world| {
            world.programs[id].appending -= appends;
            let result = match failure {
                // Writeback goes on after its process has died, and can fail then too.
                Some(how) => disk.fail(started, how),
                None => world.programs[id].is_alive().then(|| disk.finish(started)).flatten(),
            };
            match result {
                Some(Ok(_)) if is_damaged => world.report_damage(id, lane),
                Some(Ok(DiskReply::Files(files))) if world.boots_beside_the_owner(id) => {
                    world.drive(id, move |core| {
                        core.disk_done(lane, Ok(DiskReply::WritersFiles(files)))
                    });
                }
                Some(result) => world.drive(id, move |core| core.disk_done(lane, result)),
                None => {}
            }
        });
    }
}
