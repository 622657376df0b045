//! Standbys, the supervisors that promote them, and the copies that hosts show them.

use super::{Program, ProgramId};
use crate::rng::ms;
use crate::world::{World, log};
use tallyguard_adversary::disk::ModelDisk;
use tallyguard_sdk::DiskOp;
use tallyguard_sdk::instance::Purpose;

impl World {
    pub fn launch_standby(&mut self, volume: usize) {
        let of = &mut self.volumes[volume];
        let disk = if self.rng.chance(0.5) { of.true_disk } else { of.disks.len() };
        of.disks.resize_with(of.disks.len().max(disk + 1), ModelDisk::default);
        let id = self.launch_for(Purpose::Standby, volume, disk);
        // Its host hurries it, so that it looks many times in a short chaos.
        self.programs[id].tick = ms(self.rng.one_of(&[2, 10, 100]));
        self.keep_promoting(id);
    }

    /// Some promotions arrive after their epoch has passed.
    fn keep_promoting(&mut self, id: ProgramId) {
        if self.is_calm() || self.programs[id].booting.is_none() {
            return;
        }
        let (epoch, delay) = (self.known_epoch(self.programs[id].volume), self.rng.up_to(ms(600)));
        self.after(delay, move |world| {
            log!(world, "program {id} is promoted at epoch {epoch}");
            world.note_promotion(id, epoch);
            world.drive(id, move |core| core.promote(epoch));
            world.keep_promoting(id);
        });
    }

    /// A standby on a copy sees the true files at each look, or whatever its host likes. The host puts
    /// the true ones back before the sync, so a standby that was misled goes on to claim and serve.
    pub(super) fn update_copy(&mut self, id: ProgramId, before: &DiskOp) {
        let Program { volume, disk, purpose, has_booted, .. } = self.programs[id];
        if purpose != Purpose::Standby || has_booted || disk == self.volumes[volume].true_disk {
            return;
        }
        let shown = match before {
            _ if self
                .programs
                .iter()
                .filter(|it| (it.volume, it.disk) == (volume, disk))
                .count()
                > 1 =>
            {
                return;
            }
            DiskOp::List { .. } if self.rng.chance(0.2) => {
                return self.note_shown_copy(id, self.disk(id).snapshot() == self.snapshot(volume));
            }
            DiskOp::List { .. } if self.rng.chance(0.2) => self.tampered(volume),
            DiskOp::List { .. } | DiskOp::Sync(_) => self.snapshot(volume),
            _ => return,
        };
        self.note_shown_copy(id, shown == self.snapshot(volume));
        self.volumes[volume].disks[disk].restore(&shown);
    }
}
