//! The time for which a fault lasts, and how it waits that out.

use std::time::Duration;

pub struct Span<'a> {
    pub length: Duration,
    /// The fault is on and off in turn, for this long each.
    pub flap: Option<Duration>,
    /// Returns once the fault has lasted that long, or with false if the run is given up.
    pub wait_until: &'a (dyn Fn(Duration) -> bool + Sync),
}

impl Span<'_> {
    pub fn wait_out(&self) {
        (self.wait_until)(self.length);
    }

    /// Until the end, tells `set` how long the fault has lasted and whether it is on. It does so
    /// whenever that flips, and at least every `step`.
    pub fn drive<E>(
        &self,
        step: Duration,
        mut set: impl FnMut(Duration, bool) -> Result<(), E>,
    ) -> Result<(), E> {
        let flap = self.flap.unwrap_or(self.length);
        let (mut elapsed, mut next_flip, mut is_on) = (Duration::ZERO, flap, true);
        while (self.wait_until)(elapsed) && elapsed < self.length {
            set(elapsed, is_on)?;
            elapsed = elapsed.saturating_add(step).min(next_flip).min(self.length);
            if elapsed == next_flip {
                next_flip += flap;
                is_on = !is_on;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flapping_fault_starts_on_and_flips_on_time_between_steps() {
        let [length, flap, step] = [25, 10, 7].map(Duration::from_millis);
        let (span, mut calls) = (Span { length, flap: Some(flap), wait_until: &|_| true }, vec![]);
        let note = |at: Duration, is_on| {
            calls.push((at.as_millis(), is_on));
            anyhow::Ok(())
        };
        span.drive(step, note).unwrap();
        assert_eq!(calls, [(0, true), (7, true), (10, false), (17, false), (20, true)]);
    }
}
