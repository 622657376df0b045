//! A volume that only a peer has named, with a key that may be retired.
//!
//! An idle volume may have no later manifest, so the store must try to mend it. But a thief could sign any number.
//! So the store keeps it only once the head names one of its groups. Until then it has vouched for nothing, and
//! may erase it.

use super::{Replica, ReplicaStage};
use crate::surroundings::Surroundings;
use crate::wake::NextWake;
use std::time::Duration;
use tallyguard_copies::LinkRefusal;
use tallyguard_protocol::ids::PublicKey;

#[derive(Debug, Clone, Copy)]
pub(super) struct VolumeTrial {
    sponsor: PublicKey,
    deadline: Duration,
}

impl Replica {
    pub fn put_on_trial(&mut self, sponsor: PublicKey, around: &Surroundings) {
        self.trial =
            Some(VolumeTrial { sponsor, deadline: around.now + around.settings.periods.look });
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub fn is_on_trial_for(&self, sponsor: PublicKey) -> bool {
        self.trial.is_some_and(|it| it.sponsor == sponsor)
    }

    pub(super) fn judge_trial(&mut self, around: &mut Surroundings, wake: &mut NextWake) {
        let Some(trial) = self.trial else { return };
        self.verify_head();
        if self.manifests.has_the_heads() {
            self.trial = None;
        } else if wake.is_due(trial.deadline) {
            // It may only be waiting for its turn to fetch the head's record.
            if self.heads.trusted().is_some() && self.verified.is_none() && !self.mending.is_stuck {
                self.put_on_trial(trial.sponsor, around);
                return self.judge_trial(around, wake);
            }
            self.close(LinkRefusal::NotInGroup, around);
            self.stage = ReplicaStage::Doomed;
        }
    }
}
