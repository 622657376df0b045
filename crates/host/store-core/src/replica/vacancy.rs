//! Whether a volume's owner has fallen silent.
//!
//! An owner stops its beats when the mesh stops answering it. So silence counts only if it lasts from before
//! one of the store's own readings until well after it, and a cell's outage starts no takeover.

use super::heads::{FreshReading, HeadWatch};
use crate::wake::NextWake;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_copies::BEAT_INTERVAL;
use tallyguard_protocol::copied_volume::CopiedVolume;
use tallyguard_protocol::planted::Bug;

const PATIENCE: Duration = BEAT_INTERVAL.saturating_mul(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum OwnerSigns {
    /// A beat came then, or the store first learned of the epoch.
    Heard(Duration),
    Asking(FreshReading),
    Answered(Duration),
    Vacant,
}

impl OwnerSigns {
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
                Self::Heard(at) if wake.is_due(at + PATIENCE) => Self::Asking(heads.want(manifest)),
                Self::Asking(it) if heads.has(it) || Bug::VacantWithoutTheMesh.is_planted() => {
                    Self::Answered(now)
                }
                Self::Answered(at) if wake.is_due(at + PATIENCE) => Self::Vacant,
                _ => return,
            };
        }
    }
}
