//! What one host has heard of one cell's being busy.
//!
//! A relay does not know the voters, so the links that say "busy" may all be liars, however many
//! they are. So while it is believed, the host's envelopes go to each other link in turn.

use super::LinkId;
use super::table::Attempt;
use std::time::{Duration, Instant};

/// For this long, a host's envelopes are not taken round the cell.
const BELIEVED_FOR: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(super) struct BusySpell {
    believed_until: Option<Instant>,
    /// The links that have said it in this turn, and when.
    refusals: Vec<(Attempt, Instant)>,
    /// Every link has said it since the last answer, so it was true.
    was_true: bool,
}

impl BusySpell {
    pub fn is_believed(&self, now: Instant) -> bool {
        Some(now) < self.believed_until
    }

    pub fn refusers(&self) -> impl Iterator<Item = LinkId> {
        self.refusals.iter().map(|(attempt, _)| attempt.link)
    }

    /// An envelope goes back to its client for these `refusals`.
    pub fn believe(&mut self, refusals: &[Attempt], now: Instant) {
        if !self.is_believed(now) {
            self.believed_until = Some(now + BELIEVED_FOR);
        }
        for &attempt in refusals {
            self.refusals.retain(|(known, _)| known.link != attempt.link);
            self.refusals.push((attempt, now));
        }
    }

    /// No link is left to ask, so they take turns again.
    pub fn confirm(&mut self) {
        self.refusals.clear();
        self.was_true = true;
    }

    /// Takes an answer, and returns the refusals that it shows to have been needless.
    pub fn end(&mut self, answered: Attempt) -> Vec<Attempt> {
        let own = self.refusals.iter().find(|(refused, _)| refused.link == answered.link);
        // A liar could keep an answer back, to have its refusal forgotten.
        if own.is_some_and(|&(_, at)| answered.sent <= at) {
            return Vec::new();
        }
        let is_sound = std::mem::take(&mut self.was_true) || own.is_some();
        self.refusals.drain(..).filter(|_| !is_sound).map(|(attempt, _)| attempt).collect()
    }
}
