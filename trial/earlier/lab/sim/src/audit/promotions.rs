//! A standby disturbs no owner but the one that it was promoted to replace.

use crate::fleet::{Program, ProgramId};
use crate::world::World;
use tallyguard_protocol::frame::Request;
use tallyguard_protocol::record::Command;
use tallyguard_sdk::instance::Purpose;

impl World {
    pub fn known_epoch(&self, volume: usize) -> u64 {
        self.audit.volumes.get(&volume).map_or(0, |shown| shown.known.tenure.epoch)
    }

    pub fn note_promotion(&mut self, id: ProgramId, epoch: u64) {
        self.audit.promotions.insert((id, epoch));
    }

    pub fn audit_promotion(&mut self, volume: usize, request: Request) {
        let (Command::Claim { epoch, .. } | Command::Fence { epoch }) = request.command else {
            return;
        };
        let id = Program::id_of(request.caller.sender.owner);
        let is_standby = self.programs.get(id).is_some_and(|it| it.purpose == Purpose::Standby);
        let is_free =
            epoch == 0 || self.audit.volumes.get(&volume).is_some_and(|it| it.was_vacated(epoch));
        if is_standby && !is_free && !self.audit.promotions.contains(&(id, epoch)) {
            self.violate(format!("program {id} was not promoted, but sent {:?}", request.command));
        }
    }
}
