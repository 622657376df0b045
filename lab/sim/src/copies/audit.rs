//! Checks of what the stores' disks really hold, made with no help from their cores.

use super::world::CopiesWorld;
use crate::world::{Checked, log};
use tallyguard_check::{Checker, Ending};
use tallyguard_copies::{FromStore, Shortfall};
use tallyguard_layout::counter_of;
use tallyguard_protocol::ids::Digest;
use tallyguard_protocol::record::Command;
use tallyguard_sdk::instance::Purpose;
use tallyguard_sdk::{Code, Error};

impl CopiesWorld {
    pub fn holds(&self, host: usize, digest: Digest) -> bool {
        self.stores.shelf(host).verify(self.volume.id(), digest).is_ok()
    }

    /// Two zones must hold the head. The hostile one counts, since it may have given a receipt.
    pub fn audit_head(&mut self) {
        let (head, hostile) = (self.mesh.record.digest, self.hostile.as_ref().map(|it| it.zone));
        let holds = |zone: &usize| {
            Some(*zone) == hostile
                || (*zone..self.hosts.len()).step_by(3).any(|host| self.holds(host, head))
        };
        if (0..3).filter(holds).take(2).count() < 2 {
            self.violate(format!("fewer than two zones hold write {}", counter_of(head)));
        }
    }

    /// Once a zone that has repented holds all that it may have vouched for, another may turn hostile.
    pub fn forgive(&mut self) {
        let Some((zone, Some(links))) =
            self.hostile.as_ref().map(|it| (it.zone, it.repented_after))
        else {
            return;
        };
        let is_counted_on = self.links[..links].iter().any(|it| it.is_open && it.store % 3 == zone);
        let has_three = |&state: &Digest| self.homes().iter().all(|&home| self.holds(home, state));
        if !is_counted_on
            && has_three(&self.mesh.record.digest)
            && self.mesh.advances.iter().all(has_three)
        {
            log!(self, "zone {zone} is whole again");
            self.reach("A hostile zone was mended, so that another could turn");
            self.hostile = None;
        }
    }

    /// An alarm needs a cause, since a product that always refuses would keep every other promise.
    pub fn judge_end(&mut self, id: usize, error: &Error) {
        match error.code() {
            Code::Unavailable => {}
            Code::Fenced => self.reach("An owner was fenced"),
            Code::VersionTooLow if self.programs[id].volume != self.volume => {}
            _ if self.expects_an_alarm => self.reach("A boot was rightly refused"),
            _ => self.violate(format!("program {id} ended for no good reason: {error}")),
        }
    }

    pub fn check_history(&self) -> Checked {
        let mut checker = Checker::default();
        self.history.iter().for_each(|call| checker.add(call));
        let report = checker.finish(Ending::Any);
        if report.violations == 0 { Ok(()) } else { Err(format!("{report}")) }
    }

    pub fn note_change(&mut self, id: usize, command: Command) {
        match command {
            Command::Fence { .. } => self.reach("A boot fenced a busy owner"),
            Command::Claim { epoch: 1.., .. } if self.programs[id].purpose == Purpose::Standby => {
                self.reach("A standby took over");
            }
            _ => {}
        }
    }

    pub fn note_answer(&mut self, answer: &FromStore) {
        match answer {
            FromStore::Lacks { why: Shortfall::Mending, .. } => {
                self.reach("A boot met a store that was mending")
            }
            FromStore::Lacks { why: Shortfall::Passed, .. } => {
                self.reach("A boot's head was passed")
            }
            FromStore::Missed => self.reach("A store missed a linked owner's beats"),
            _ => {}
        }
        let is_spare =
            |host| !self.homes().contains(&host) && self.holds(host, self.mesh.record.digest);
        if matches!(answer, FromStore::Keeps { .. })
            && self.mesh.record.digest != Digest::EMPTY
            && (0..self.hosts.len()).any(is_spare)
        {
            self.reach("A spare stood in");
        }
    }
}
