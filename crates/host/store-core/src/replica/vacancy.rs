//! Whether a volume's owner has fallen silent.
//!
//! An owner stops its beats when the mesh stops answering it. So silence counts only if it lasts from before
//! one of the store's own readings until well after it, and a cell's outage starts no takeover.
//! Nor does a slow cell: an owner that says that it is waiting has as long as the store's own reading shows it to need.

use super::heads::{FreshReading, HeadWatch};
use crate::wake::NextWake;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::BEAT_INTERVAL;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::planted::Bug;

const PATIENCE: Duration = BEAT_INTERVAL.saturating_mul(2);
/// A waiting owner gets the time of this many readings, since its request may have to go more than once.
const READINGS_FOR_THE_OWNER: u32 = 4;
/// A longer reading has met an outage, and says nothing of how quick the cell is now.
const LONGEST_READING: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum OwnerSigns {
    /// A beat came then, or the store first learned of the epoch.
    Heard(Duration),
    Asking {
        reading: FreshReading,
        since: Duration,
    },
    Answered {
        /// When the reading came, or the owner last said in time that it is waiting.
        at: Duration,
        may_wait_until: Duration,
    },
    Vacant,
}

impl OwnerSigns {
    pub fn hear_waiting(&mut self, now: Duration) {
        if let Self::Answered { at, may_wait_until } = self {
            *at = now.min(*may_wait_until);
        }
    }

    /// Call it only while a standby watches, since it costs the mesh a reading.
    pub fn advance(
        &mut self,
        heads: &mut HeadWatch,
        manifest: &Arc<CopiedVolume>,
        now: Duration,
        wake: &mut NextWake,
    ) {
        loop {
            *self = match *self {
                Self::Heard(at) if wake.is_due(at + PATIENCE) => {
                    Self::Asking { reading: heads.want(manifest), since: now }
                }
                Self::Asking { reading, since }
                    if heads.has(reading) || Bug::VacantWithoutTheMesh.is_planted() =>
                {
                    let allowed = READINGS_FOR_THE_OWNER * LONGEST_READING.min(now - since);
                    Self::Answered { at: now, may_wait_until: now + allowed }
                }
                Self::Answered { at, .. } if wake.is_due(at + PATIENCE) => Self::Vacant,
                _ => return,
            };
        }
    }
}
