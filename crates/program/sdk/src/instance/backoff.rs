//! When to ask again. Programs that all wait must not keep up the overload that they wait for.

/// The most ticks of silence before the first resend. The agent resends sooner; this is for hosts that do not.
const MOST_PATIENCE: u32 = 4;
/// Short enough for a call to outlast a failure that ends well within its timeout.
const LONGEST_PAUSE: u32 = 20;
/// Pauses this long are cut by up to a quarter, so that a fleet does not resend in step.
const SPREAD_FROM: u32 = 8;

/// Each pause grows with the wait so far.
pub(super) struct Backoff {
    /// Ticks before the last resend, and since.
    waited: u32,
    paused: u32,
    /// Ticks in which an answer should come.
    patience: u32,
    /// An answer has come since the last tick, so the next ends no whole tick of silence.
    is_mid_tick: bool,
}

impl Default for Backoff {
    fn default() -> Self {
        Self { waited: 0, paused: 0, patience: MOST_PATIENCE, is_mid_tick: false }
    }
}

impl Backoff {
    /// Starts afresh. A cell that answers within a tick is asked again after one, and a far or
    /// slow one gets longer.
    pub fn answered(&mut self, is_latest_request: bool) {
        let took = self.paused + if is_latest_request { 0 } else { self.waited };
        let patience = (2 * took + 1).min(MOST_PATIENCE);
        *self = Self { patience, is_mid_tick: true, ..Self::default() };
    }

    /// A tick at which no answer is owed.
    pub fn rest(&mut self) {
        self.is_mid_tick = false;
    }

    /// Returns whether a resend is due. That is sooner if the last request was `turned_away`, since
    /// no answer to it can come.
    pub fn tick(&mut self, turned_away: bool, random: u64) -> bool {
        if std::mem::take(&mut self.is_mid_tick) && !turned_away {
            return false;
        }
        let pause = match turned_away {
            true => self.waited / 2,
            false => self.waited / 2 + self.patience,
        };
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

#[cfg(test)]
mod tests {
    use super::*;

    fn ticks_until_a_resend(backoff: &mut Backoff) -> usize {
        (1..).find(|_| backoff.tick(false, 0)).unwrap()
    }

    #[test]
    fn a_lost_message_costs_one_tick_unless_the_cell_was_slow_to_answer() {
        let mut backoff = Backoff::default();
        assert_eq!(ticks_until_a_resend(&mut backoff), 4);
        // The resend was answered at once, so the first request had been lost.
        backoff.answered(true);
        backoff.rest();
        assert_eq!([(); 4].map(|()| ticks_until_a_resend(&mut backoff)), [1, 1, 2, 3]);
        // The first request was answered after all.
        backoff.answered(false);
        backoff.rest();
        assert_eq!(ticks_until_a_resend(&mut backoff), 4);
    }

    #[test]
    fn a_busy_volume_resends_nothing_while_answers_come_in_every_tick() {
        let mut backoff = Backoff::default();
        for _ in 0..5 {
            backoff.answered(true);
            assert!(!backoff.tick(false, 0));
        }
        assert!(backoff.tick(false, 0));
    }
}
