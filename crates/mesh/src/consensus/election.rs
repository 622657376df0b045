//! When to campaign. The library's own timer is random and slow, so it is switched off.
//!
//! Voters take turns by rank, so the first usually wins unopposed. Only progress depends on this.

use std::time::Duration;
use tallyguard_protocol::ids::MemberId;

/// Lets the others notice a broken link too. Until they do, they ignore a campaign.
const AFTER_RESET: Duration = Duration::from_millis(2);
/// The same for silence, which each notices on a tick of its own.
const AFTER_SILENCE: Duration = Duration::from_millis(20);
/// Between ranks: longer than a message takes between zones.
const TURN: Duration = Duration::from_millis(15);
/// Time for one election. It doubles with each failure, for slow disks and far zones.
const ROUND: Duration = Duration::from_millis(80);
const MAX_DOUBLINGS: u32 = 4;

pub(super) struct Election {
    due: Option<Duration>,
    link_was_reset: bool,
    attempts: u32,
    /// Differs between members, which keeps their retries apart.
    jitter: u64,
}

impl Election {
    pub fn new(me: MemberId) -> Self {
        Self { due: None, link_was_reset: false, attempts: 0, jitter: u64::from_le_bytes(me.0) }
    }

    /// Forgets earlier attempts: there is a leader, or someone new to ask.
    pub fn reset(&mut self) {
        self.due = None;
        self.link_was_reset = false;
        self.attempts = 0;
    }

    pub fn leader_link_reset(&mut self) {
        self.link_was_reset = true;
    }

    /// Gives a candidate that we have just backed the time to finish.
    pub fn stand_aside(&mut self, now: Duration) {
        self.due = self.due.max(Some(now + self.round()));
    }

    /// Whether to campaign now, given that there is no leader and `rank` voters go before us.
    pub fn is_due(&mut self, now: Duration, rank: u32) -> bool {
        let wait = if self.link_was_reset { AFTER_RESET } else { AFTER_SILENCE };
        if now < *self.due.get_or_insert(now + wait + TURN * rank) {
            return false;
        }
        self.due = Some(now + self.round());
        self.attempts += 1;
        true
    }

    pub fn due(&self) -> Option<Duration> {
        self.due
    }

    fn round(&mut self) -> Duration {
        self.jitter = self.jitter.rotate_left(7);
        let round = ROUND * (1 << self.attempts.min(MAX_DOUBLINGS));
        round + round * u32::from(self.jitter as u8) / 512
    }
}
