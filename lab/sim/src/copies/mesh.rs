//! The mesh as one record, and the ways to it.

use super::world::{CopiesWorld, MESH};
use crate::keys;
use crate::rng::ms;
use crate::world::log;
use std::time::Duration;
use tallyguard_protocol::cell::CellRef;
use tallyguard_protocol::frame::{Answer, Caller, SessionRoot};
use tallyguard_protocol::head_reader::{HeadReading, ReadHead};
use tallyguard_protocol::ids::{self, Digest, OwnerId};
use tallyguard_protocol::keys::CellSecret;
use tallyguard_protocol::record::{Command, Record, Sender, VolumeState};
use tallyguard_sdk::instance::Instance;

pub struct OneRecordMesh {
    pub record: Record,
    /// Each that it has held, oldest first.
    pub past: Vec<Record>,
    /// How many recoveries there have been.
    pub generation: u16,
    pub down_until: Duration,
    /// It then answers reads, and no advance.
    pub has_stalled_disks: bool,
    /// What its load adds to each way.
    pub delay: Duration,
    /// Of the head, by stores and programs.
    pub readings: u64,
    /// The digests of the advances that have been sent, and may yet land.
    pub advances: Vec<Digest>,
    sessions: SessionRoot,
}

impl Default for OneRecordMesh {
    fn default() -> Self {
        Self {
            record: Record::UNBORN,
            past: vec![Record::UNBORN],
            generation: 0,
            down_until: Duration::ZERO,
            has_stalled_disks: false,
            delay: Duration::ZERO,
            readings: 0,
            advances: Vec::new(),
            sessions: SessionRoot::new(&CellSecret::new(keys::secret(&"one record"))),
        }
    }
}

pub fn owner_id(program: usize) -> OwnerId {
    OwnerId((program as u128).to_le_bytes())
}

impl CopiesWorld {
    /// The launch that the record names.
    pub fn owner(&self) -> Option<usize> {
        self.mesh.record.owner.map(|owner| u128::from_le_bytes(owner.0) as usize)
    }

    fn mesh_is_back_at(&self, host: usize) -> Duration {
        self.mesh.down_until.max(self.cuts[host][MESH])
    }

    /// Runs `arrive` a hop later, unless the way between the program and the mesh is then shut.
    fn cross(&mut self, id: usize, arrive: impl FnOnce(&mut Self) + 'static) {
        let delay = self.hop() + self.rng.up_to(self.plan.sync) + self.mesh.delay;
        self.after(delay, move |world| {
            if world.mesh_is_back_at(world.programs[id].host) <= world.now {
                arrive(world);
            }
        });
    }

    pub fn shake_hands(&mut self, id: usize, cell: CellRef) {
        let caller = Caller {
            volume: self.volume.id(),
            sender: Sender { owner: owner_id(id), security_version: 1, native: true },
            machine: ids::MachineTag::new(self.hosts[self.programs[id].host].machine),
            program: ids::ProgramId::new("test"),
            signer_serial: 1,
        };
        self.cross(id, move |world| {
            let session = world.mesh.sessions.session(caller);
            let generation = *world.programs[id].generation.get_or_insert(world.mesh.generation);
            world.cross(id, move |world| {
                world.drive(id, move |it| {
                    it.instance.note_generation(generation);
                    it.instance.handshake_done(cell, Ok(session));
                });
            });
        });
    }

    pub fn send_request(&mut self, id: usize, frame: Vec<u8>) {
        let (request, reply_to) = self.mesh.sessions.open_request(&frame).expect("it is genuine");
        self.mesh.readings += u64::from(request.command == Command::Head);
        if let Command::Advance { counter, digest } = request.command
            && counter == tallyguard_layout::counter_of(digest)
        {
            self.mesh.advances.push(digest);
        }
        self.cross(id, move |world| {
            let is_stalled =
                world.mesh.has_stalled_disks && matches!(request.command, Command::Advance { .. });
            if is_stalled || world.programs[id].generation != Some(world.mesh.generation) {
                return;
            }
            let mut state = VolumeState::Live(world.mesh.record);
            state.apply(&request.caller.sender, &request.command, world.mesh.generation);
            let VolumeState::Live(record) = state else { unreachable!("nobody destroys it") };
            if record != world.mesh.record {
                log!(world, "the mesh takes {:?} of program {id}", request.command);
                world.note_change(id, request.command);
                world.set_record(record);
                world.audit_head();
            }
            let mut reply = Vec::new();
            reply_to.seal(Answer::VolumeState(state), &mut reply);
            world.cross(id, move |world| world.drive(id, move |it| it.instance.receive(&reply)));
        });
    }

    fn set_record(&mut self, record: Record) {
        self.mesh.record = record;
        self.mesh.past.push(record);
        self.mesh.advances.retain(|it| tallyguard_layout::counter_of(*it) > record.counter);
    }

    /// A store asks until it is answered. After an outage its next attempt comes a while later.
    pub fn read_head(&mut self, store: usize, ticket: u64) {
        let (deaths, back_at) = (self.hosts[store].deaths, self.mesh_is_back_at(store));
        let is_same_launch = move |world: &Self| world.hosts[store].deaths == deaths;
        if back_at > self.now {
            let time = back_at + self.rng.up_to(ms(300));
            return self.at(time, move |world| {
                if is_same_launch(world) {
                    world.read_head(store, ticket);
                }
            });
        }
        self.mesh.readings += 1;
        let (there, back) = (self.hop(), self.hop() + self.plan.sync + 2 * self.mesh.delay);
        self.after(there, move |world| {
            let head = match world.mesh.record {
                Record::UNBORN => ReadHead::Unborn,
                record => ReadHead::Live(record),
            };
            let reading = HeadReading { volume: world.volume.id(), ticket, head };
            world.after(back, move |world| {
                if is_same_launch(world) {
                    world.stores.give_reading(world.now, store, reading);
                }
            });
        });
    }

    /// A successor starts from `record`, with no owner. Each program hears of that sooner or later.
    pub fn recover(&mut self, record: Record) {
        log!(self, "the cell is recovered at counter {}", record.counter);
        self.mesh.generation += 1;
        self.set_record(Record { owner: None, ..record });
        for id in self.running() {
            let delay = self.rng.up_to(ms(500));
            self.after(delay, move |world| {
                if world.programs[id].generation.is_some_and(|it| it < world.mesh.generation) {
                    world.programs[id].generation = None;
                    world.drive(id, |it| Instance::cell_recovered(&mut it.instance));
                }
            });
        }
    }
}
