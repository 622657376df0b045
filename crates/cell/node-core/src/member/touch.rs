//! Whether a voter is in touch with a majority, over links whose heartbeats may come unevenly.
//!
//! Only progress depends on it.

use crate::consensus::TICK;
use crate::failure_detector::{FailureDetector, HEARTBEAT, SILENT};
use crate::state::Membership;
use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// A voter that has heard no majority for this long is out of touch.
const OUT_OF_TOUCH: Duration = Duration::from_millis(100);
/// Or for this long, if it has just heard a minority. The network has then split and not stalled,
/// and a relay's hedge may have gone to the other voter on this side.
const SPLIT_OFF: Duration = Duration::from_millis(40);
/// Both waits grow by twice the jitter, which counts up to this.
const MAX_JITTER: Duration = Duration::from_millis(130);
/// One late heartbeat adds at most this, so that a short stall hardly shows. A long one adds nothing.
const JITTER_GROWTH: Duration = Duration::from_millis(10);
/// It loses one part in so many with each tick, which halves it in 7 s. The latest heartbeats of an
/// uneven link come seconds apart.
const JITTER_DECAY: u32 = 1000;

#[derive(Default)]
pub(super) struct Touch {
    /// For how long no majority had been heard, at the last tick.
    silence: Duration,
    /// How late a majority's heartbeats have been. No minority can raise it while the rest are well.
    jitter: Duration,
}

impl Touch {
    /// Call once a tick.
    pub fn review(&mut self, membership: &Membership, failure_detector: &FailureDetector) {
        let silence = failure_detector.silence_of_majority(membership);
        let before = std::mem::replace(&mut self.silence, silence);
        self.jitter -= self.jitter / JITTER_DECAY;
        // An even heartbeat may just miss a tick.
        if silence < before && before > HEARTBEAT + TICK && before < SILENT {
            let late = (before - HEARTBEAT).min(MAX_JITTER);
            self.jitter = late.clamp(self.jitter, self.jitter + JITTER_GROWTH);
        }
    }

    pub fn holds(
        &self,
        mut other_voters: impl Iterator<Item = MemberId>,
        failure_detector: &FailureDetector,
    ) -> bool {
        let hears_another = other_voters.any(|it| failure_detector.has_heard(it, SPLIT_OFF));
        let wait = if hears_another { SPLIT_OFF } else { OUT_OF_TOUCH };
        self.silence < wait + 2 * self.jitter
    }
}
