//! Damage to the files of running programs, the disk's checks that find it, and what must follow.
//!
//! If a program ends before it has healed, its host undoes the damage. The volume must then boot as ever,
//! so a healing that is cut short may do no harm of its own.

use super::ProgramId;
use crate::faults::{Fault, ProgramFault};
use crate::hard::Hard;
use crate::rng::ms;
use crate::world::{World, log};
use std::collections::BTreeSet;
use tallyguard_adversary::disk::Flaw;
use tallyguard_sdk::instance::Instance;
use tallyguard_sdk::{DiskOp, DiskReply, FileName, Lane};

#[derive(Default)]
pub struct DamageWatch {
    /// The files that the program's disk checks.
    needed: BTreeSet<FileName>,
    flawed: Vec<FileName>,
    /// Each file that was flawed when the disk reported damage, with the program's last write by then.
    reported: Vec<(FileName, u64)>,
    /// Those that were flawed when it was asked to close.
    before_close: Option<Vec<FileName>>,
    /// A successor had booted before the disk reported damage.
    was_fenced: bool,
}

impl World {
    pub fn damage_a_file(&mut self, id: ProgramId) {
        let program = &self.programs[id];
        let (volume, is_running) = (program.volume, program.is_alive() && program.has_booted);
        let Some(&file) = self.rng.any(&program.damage.needed).filter(|_| is_running) else {
            return;
        };
        let flipped = Flaw::Flipped(self.rng.within(0..1 << 20));
        let flaw = self.rng.one_of(&[Flaw::Missing, flipped]);
        log!(self, "{file} of program {id} is damaged: {flaw:?}");
        if self.disk(id).set_flaw(file, Some(flaw)) {
            self.programs[id].damage.flawed.push(file);
        }
        let others = self.programs.iter_mut().filter(|other| other.volume == volume);
        others.for_each(|other| other.has_true_disk = false);
        if self.rng.chance(0.1) {
            self.close_program(id);
        }
        // Its minute is up.
        let delay = self.rng.up_to(ms(300));
        self.after(delay, move |world| world.drive(id, Instance::check_files));
    }

    /// Whether a log or a checkpoint is damaged now on the disk that this program uses.
    pub fn has_a_damaged_chain(&self, id: ProgramId) -> bool {
        let own = &self.programs[id];
        let mut sharers =
            self.programs.iter().filter(|it| (it.volume, it.disk) == (own.volume, own.disk));
        sharers.any(|it| !it.damage.flawed.is_empty())
    }

    pub(super) fn mend_damage(&mut self, id: ProgramId) {
        if self.programs[id].core.as_ref().is_some_and(|core| core.is_healing()) {
            self.reach(Hard::EndedWhileHealing);
        }
        for file in std::mem::take(&mut self.programs[id].damage.flawed) {
            self.disk(id).set_flaw(file, None);
        }
    }

    /// Only a thorough check is sure to find a wrong byte.
    pub(super) fn finds_damage(&mut self, id: ProgramId, op: &DiskOp) -> bool {
        if !self.plan.faults.contains(&Fault::Program(ProgramFault::Damage)) {
            return false;
        }
        let (disk, watch) = (self.disk(id), &mut self.programs[id].damage);
        let mut made = None;
        match op {
            DiskOp::Append { file, .. } if file.is_segment() => return false,
            DiskOp::Remove(files)
                if !files.is_empty() && files.iter().all(|it| it.is_segment()) =>
            {
                return false;
            }
            DiskOp::Append { file, offset: 0, .. } => made = Some(*file),
            DiskOp::Remove(files) => watch.needed.retain(|file| !files.contains(file)),
            DiskOp::Append { .. } | DiskOp::Check { .. } => {}
            DiskOp::Sync(files) => {
                watch.needed = files.names().into_iter().collect();
                return false;
            }
            DiskOp::StartAfresh => {
                watch.needed.clear();
                if watch.was_fenced {
                    self.violate(format!("program {id} began to heal, though it had been fenced"));
                }
                return false;
            }
            _ => return false,
        }
        let is_found = |&file: &FileName| match disk.flaw(file) {
            None | Some(Some(Flaw::Missing)) => true,
            Some(Some(_)) => *op == DiskOp::Check { is_thorough: true } || self.rng.chance(0.3),
            Some(None) => false,
        };
        let is_damaged = watch.needed.iter().any(is_found);
        watch.needed.extend(made);
        is_damaged
    }

    pub(super) fn report_damage(&mut self, id: ProgramId, lane: Lane) {
        self.on_program(id, move |world| {
            log!(world, "program {id} finds damage");
            let owner = world.volumes[world.programs[id].volume].owner;
            let was_fenced = owner.is_some_and(|it| it != id && world.programs[it].has_booted);
            let is_again = world.instance(id).is_healing();
            world.reached.extend(was_fenced.then_some(Hard::FencedOwnerLostFiles));
            world.reached.extend(is_again.then_some(Hard::DamagedAgain));
            let (writes, watch) = (world.programs[id].writes, &mut world.programs[id].damage);
            // A healing that has begun may have been confirmed before the fence.
            watch.was_fenced |= was_fenced && !is_again;
            watch.reported.extend(watch.flawed.iter().map(|&file| (file, writes)));
            world.drive(id, move |core| core.disk_done(lane, Ok(DiskReply::Damaged)));
        });
    }

    /// A renewal heals too, with no damage.
    pub fn is_healing_damage(&self, id: ProgramId) -> bool {
        let program = &self.programs[id];
        !program.damage.reported.is_empty()
            && program.core.as_ref().is_some_and(|it| it.is_healing())
    }

    pub fn close_program(&mut self, id: ProgramId) {
        let watch = &mut self.programs[id].damage;
        watch.before_close.get_or_insert_with(|| watch.flawed.clone());
        self.drive(id, |core| _ = core.close());
    }

    pub(super) fn audit_ack_after_damage(&mut self, id: ProgramId, write: u64) {
        let earlier = self.programs[id].damage.reported.extract_if(.., |it| it.1 < write);
        let files = earlier.map(|(file, _)| file).collect();
        self.audit_healing(id, files, "acked a write", Hard::Healed);
    }

    pub(super) fn audit_close_after_damage(&mut self, id: ProgramId) {
        let files = self.programs[id].damage.before_close.take().unwrap_or_default();
        self.audit_healing(id, files, "closed", Hard::HealedAtClose);
    }

    fn audit_healing(&mut self, id: ProgramId, flawed: Vec<FileName>, deed: &str, healed: Hard) {
        for file in flawed {
            // A later file may have taken its name, and a flaw of its own.
            let times = self.programs[id].damage.flawed.iter().filter(|it| **it == file).count();
            match self.disk(id).flaw(file) {
                Some(Some(_)) if times == 1 => {
                    self.violate(format!("program {id} {deed} beside the damaged {file}"));
                }
                _ => self.reach(healed),
            }
        }
    }
}
