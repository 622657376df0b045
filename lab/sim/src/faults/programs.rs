//! What hosts and bad luck do to programs.

use crate::fleet::ProgramId;
use crate::rng::ms;
use crate::world::{World, log};
use tallyguard_adversary::disk::{Damage, Snapshot};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ProgramFault {
    Kill,
    LosePower,
    Close,
    Pause,
    Clone,
    /// Launches it on an old, damaged, empty or foreign disk.
    Tamper,
    /// Answers it with old replies while a clone takes over.
    Stonewall,
    StallDisk,
    FillDisk,
    /// Fails some syncs for a while, and then cuts the power, which empties the cache.
    FailSyncs,
    /// Damages a file that its next boot needs.
    Damage,
    /// Damages a segment for a while.
    DamageSegment,
    WarpClock,
    /// Gives it a standby.
    StandBy,
}

impl World {
    pub(super) fn strike_program(&mut self, id: ProgramId, fault: ProgramFault) {
        let (volume, until) = (self.programs[id].volume, self.spell_end());
        log!(self, "{fault:?} strikes program {id} until {until:?}");
        match fault {
            ProgramFault::Kill => self.amid_a_write(id, move |world| world.kill_program(id)),
            ProgramFault::LosePower => self.amid_a_write(id, move |world| world.cut_power(id)),
            ProgramFault::Close => self.amid_a_write(id, move |world| world.close_program(id)),
            ProgramFault::Pause => self.amid_a_write(id, move |world| {
                world.pause_program(id);
                world.at(until, move |world| world.resume_program(id));
                world.clone_program(volume);
            }),
            ProgramFault::Clone => {
                (0..self.rng.within(1..4)).for_each(|_| self.clone_program(volume))
            }
            ProgramFault::Tamper => {
                let copy = self.tampered(volume);
                self.launch_on_copy(volume, &copy);
            }
            ProgramFault::Stonewall => {
                self.programs[id].stonewalled_until = until;
                self.clone_program(volume);
            }
            ProgramFault::StallDisk => self.volumes[volume].stalled_until = until,
            ProgramFault::FillDisk => self.volumes[volume].full_until = until,
            ProgramFault::FailSyncs => {
                self.volumes[volume].failing_until = until;
                let later = until + self.rng.up_to(ms(300));
                self.at(later.min(self.calm_at), move |world| world.cut_power(id));
            }
            ProgramFault::Damage if self.rng.chance(0.5) => self.damage_a_file(id),
            ProgramFault::Damage => self.amid_a_write(id, move |world| world.damage_a_file(id)),
            ProgramFault::DamageSegment => self.damage_a_segment(id),
            ProgramFault::StandBy => self.launch_standby(volume),
            ProgramFault::WarpClock => self.programs[id].tick = ms(self.rng.one_of(&[2, 20, 700])),
        }
    }

    /// Has the program make a call, and strikes at some step of it.
    fn amid_a_write(&mut self, id: ProgramId, strike: impl FnOnce(&mut Self) + 'static) {
        self.on_program(id, move |world| world.make_any_call(id));
        let time = self.now + self.rng.up_to(3 * self.plan.sync + 4 * self.plan.hop);
        self.at(time.min(self.calm_at), strike);
    }

    fn clone_program(&mut self, volume: usize) {
        match self.rng.chance(0.5) {
            true => self.launch_on_true_disk(volume),
            false => self.launch_on_copy(volume, &self.snapshot(volume)),
        };
    }

    pub fn tampered(&mut self, volume: usize) -> Snapshot {
        let earlier = self.rng.one_of(&self.volumes[volume].snapshots);
        match self.rng.within(0..5) {
            0 => earlier,
            1 => self.rng.one_of(&self.volumes[volume].disks).snapshot(),
            // An empty volume boots on any disk, and would be left with the other's files for good.
            2 if self.volumes[volume].is_written => {
                self.snapshot((volume + 1) % self.volumes.len())
            }
            _ => {
                let damage = self.rng.one_of(&[Damage::Flip, Damage::Truncate, Damage::Splice]);
                self.snapshot(volume).damaged(damage, &earlier, &mut self.rng.0)
            }
        }
    }
}
