//! One launch of a program: the driver of a real SDK instance, and of its disk over stores.

use super::calls::OpenCall;
use super::segments::OpenRead;
use super::world::{CopiesEvent, CopiesWorld};
use crate::keys;
use crate::rng::ms;
use crate::world::log;
use std::collections::BTreeMap;
use std::time::Duration;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_sdk::copies::{BEAT_INTERVAL, BlockTicket, CopiesCore, CopiesOutput};
use tallyguard_sdk::instance::{Instance, Launch, Output, Purpose, StoresWord};
use tallyguard_sdk::{DiskOp, Ends, Error, FileKind, Lane, TICK};

pub struct LaunchCores {
    pub instance: Instance,
    pub copies: CopiesCore,
}

pub struct CopiedProgram {
    pub host: usize,
    pub purpose: Purpose,
    /// Its manifest.
    pub volume: CopiedVolume,
    /// None once it is dead.
    pub cores: Option<Box<LaunchCores>>,
    /// Why it ended by itself.
    pub ended: Option<Error>,
    /// Of the cell that its session is with.
    pub generation: Option<u16>,
    /// Its boot's line in the history, until that has a result.
    pub booting: Option<usize>,
    pub has_booted: bool,
    pub calls: Vec<OpenCall>,
    pub reads: BTreeMap<BlockTicket, OpenRead>,
    /// A record of its awaits receipts.
    pub is_logging: bool,
    /// It has sent part of a merge's segment.
    pub is_merging: bool,
    pub writes: u64,
    pub acked_writes: u64,
    pub first_ack_at: Option<Duration>,
    /// What has piled up since it was paused.
    pub held: Option<Vec<CopiesEvent>>,
}

impl CopiesWorld {
    pub fn launch(&mut self, host: usize, purpose: Purpose) -> usize {
        let is_member = self.volume.group().zone_of(self.hosts[host].machine).is_some();
        let (id, host) =
            (self.programs.len(), if is_member { host } else { self.homes()[host % 3] });
        log!(self, "program {id} starts on host {host}, for {purpose:?}");
        let launch = Launch {
            volume: self.volume.id(),
            sealing_key: keys::secret(&self.volume.id()),
            cell: self.volume.cell(),
            entropy: keys::secret(&id),
            purpose,
            group: Some(self.volume.signed_group()),
            checks_later: false,
        };
        let instance = Instance::new(launch, self.plan.options);
        let copies = CopiesCore::new(&self.volume, self.hosts[host].machine);
        self.programs.push(CopiedProgram {
            host,
            purpose,
            volume: self.volume.clone(),
            cores: Some(Box::new(LaunchCores { instance, copies })),
            ended: None,
            generation: None,
            booting: None,
            has_booted: false,
            calls: Vec::new(),
            reads: BTreeMap::new(),
            is_logging: false,
            is_merging: false,
            writes: 0,
            acked_writes: 0,
            first_ack_at: None,
            held: None,
        });
        self.begin_boot(id);
        self.drive(id, |_| {});
        self.repeat(id, TICK, |cores| {
            if cores.instance.wants_tick() {
                cores.instance.tick();
            }
        });
        self.repeat(id, BEAT_INTERVAL, |cores| cores.copies.tick());
        id
    }

    fn repeat(&mut self, id: usize, interval: Duration, input: fn(&mut LaunchCores)) {
        self.after(interval, move |world| {
            world.on_program(id, move |world| {
                world.repeat(id, interval, input);
                world.drive(id, input);
            });
        });
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.programs.len()).filter(|&id| self.programs[id].cores.is_some()).collect()
    }

    pub fn cores(&mut self, id: usize) -> &mut LaunchCores {
        self.programs[id].cores.as_mut().expect("the program is alive")
    }

    /// Runs `event` now, or when the program wakes, or never if it is dead.
    pub fn on_program(&mut self, id: usize, event: impl FnOnce(&mut Self) + 'static) {
        let program = &mut self.programs[id];
        match &mut program.held {
            _ if program.cores.is_none() => {}
            Some(held) => held.push(Box::new(move |world| world.on_program(id, event))),
            None => event(self),
        }
    }

    /// Gives the cores an input, and carries out all that follows.
    pub fn drive(&mut self, id: usize, input: impl FnOnce(&mut LaunchCores) + 'static) {
        self.on_program(id, move |world| {
            input(world.cores(id));
            world.settle(id);
            world.collect_results(id);
        });
    }

    pub fn settle(&mut self, id: usize) {
        loop {
            let LaunchCores { instance, copies } = self.cores(id);
            if let Some(news) = instance.next_news() {
                copies.note(news);
            } else if let Some(output) = instance.next_output() {
                self.carry_out(id, output);
            } else if let Some(output) = copies.next_output() {
                self.carry_out_for_copies(id, output);
            } else if let Some(job) = instance.next_job() {
                self.start_job(id, job);
            } else if instance.take_room_request() {
                instance.note_room(copies.room());
            } else {
                return;
            }
        }
    }

    fn carry_out(&mut self, id: usize, output: Output) {
        match output {
            Output::Handshake(cell) => self.shake_hands(id, cell),
            Output::Request { frame, .. } => self.send_request(id, frame),
            Output::Complaint { .. } => {}
            Output::Disk(lane, op) => {
                if matches!(op, DiskOp::Append { file, .. } if file.kind == FileKind::Checkpoint) {
                    self.reach("An owner wrote a checkpoint");
                }
                match (&op, lane) {
                    (DiskOp::Append { .. }, Lane::Main) => self.programs[id].is_logging = true,
                    (DiskOp::Append { ends, .. }, Lane::Merge) => {
                        self.programs[id].is_merging = *ends == Ends::Nothing;
                    }
                    _ => {}
                }
                self.cores(id).copies.submit(lane, op);
            }
        }
    }

    fn carry_out_for_copies(&mut self, id: usize, output: CopiesOutput) {
        match output {
            CopiesOutput::Dial(link, machine) => self.dial(id, link, self.host_of(machine)),
            CopiesOutput::Send(link, message) => self.send_to_store(id, link, message),
            CopiesOutput::HangUp(link) => self.hang_up(id, link),
            CopiesOutput::Done(lane, result) => {
                self.programs[id].is_logging &= lane != Lane::Main;
                self.cores(id).instance.disk_done(lane, result);
            }
            CopiesOutput::Word(StoresWord::ShowLife) if self.is_old(id) => {}
            CopiesOutput::Word(word) => {
                log!(self, "program {id} hears {word:?}");
                self.cores(id).instance.hear_stores(word);
            }
            CopiesOutput::Block(ticket, result) => self.end_read(id, ticket, result),
            CopiesOutput::Refused(_, why) => self.refusals.push(why),
            CopiesOutput::StandsBy { .. } => {}
        }
    }

    pub fn pause(&mut self, id: usize, until: Duration) {
        log!(self, "program {id} is paused");
        self.programs[id].held.get_or_insert_default();
        self.at(until, move |world| {
            world.programs[id].held.take().into_iter().flatten().for_each(|event| event(world));
        });
    }

    pub fn kill(&mut self, id: usize) {
        log!(self, "program {id} ends");
        if self.programs[id].is_merging {
            self.reach("An owner ended in the middle of a merge");
        }
        (self.programs[id].cores, self.programs[id].held) = (None, None);
        self.hang_up_all(id);
    }

    /// While there is traffic, keeps the volume served: by a standby on each home, or by one program anywhere.
    pub fn supervise(&mut self) {
        if self.now >= self.traffic_until {
            return;
        }
        let running = self.running();
        if self.plan.has_standbys {
            for home in self.homes() {
                let is_served = running.iter().any(|&id| self.programs[id].host == home);
                if !is_served && self.hosts[home].down_until <= self.now {
                    self.launch(home, Purpose::Standby);
                }
            }
        } else if let (true, host) = (running.is_empty(), self.any_host())
            && self.hosts[host].down_until <= self.now
        {
            self.launch(host, Purpose::Serve);
        }
        for id in running {
            for _ in 0..self.rng.one_of(&[0, 1, 1, 1, 2, 4]) {
                if self.programs[id].held.is_none() {
                    self.on_program(id, move |world| world.make_any_call(id));
                }
            }
        }
        let delay = ms(1) + self.rng.up_to(2 * self.plan.between_calls);
        self.after(delay, Self::supervise);
    }
}
