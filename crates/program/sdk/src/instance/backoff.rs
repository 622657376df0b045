//! When to ask again. Programs that all wait must not keep up the overload that they wait for.

/// Ticks of silence before the first resend. The agent resends sooner; this is for hosts that do not.
const FIRST_TIMEOUT: u32 = 4;
/// Short enough for a call to outlast a failure that ends well within its timeout.
const LONGEST_PAUSE: u32 = 20;
/// Pauses this long are cut by up to a quarter, so that a fleet does not resend in step.
const SPREAD_FROM: u32 = 8;

/// Each pause grows with the wait so far. Start a new one when the cell answers.
#[derive(Default)]
pub(super) struct Backoff {
    /// Ticks before the last resend, and since.
    waited: u32,
    paused: u32,
}

impl Backoff {
    /// Returns whether a resend is due. That is sooner if the last request was `turned_away`, since
    /// no answer to it can come.
    pub fn tick(&mut self, turned_away: bool, random: u64) -> bool {
        let pause = if turned_away { self.waited / 2 } else { self.waited + FIRST_TIMEOUT };
        let pause = pause.clamp(1, LONGEST_PAUSE);
        let spread = if pause < SPREAD_FROM { 0 } else { random % u64::from(pause / 4 + 1) };
        self.paused += 1;
        let is_due = self.paused + spread as u32 >= pause;
        if is_due {
            self.waited = (2 * LONGEST_PAUSE).min(self.waited + std::mem::take(&mut self.paused));
        }
        is_due
    }
}
