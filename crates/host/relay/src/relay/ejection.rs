//! Whether a link is in use for a cell.
//!
//! One that is ejected gets no new requests, but now and then a *trial*: the copy of one. It returns
//! once it has been answering those in good time.

use super::table::SentRequest;
use std::time::{Duration, Instant};

/// The wait between an ejected link's trials. It grows if the link is soon ejected again, since
/// each return to a link that flaps costs some requests a wait.
const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const BACKOFF_GROWTH: u32 = 8;
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);
/// A link returns once it has been well for longer than it was ill, or for this long.
const LONGEST_HOLD_DOWN: Duration = Duration::from_millis(700);
const PROBATION: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum TrialResult {
    Quick,
    /// That is no pass, but no relapse either.
    Middling,
    Late,
}

#[derive(Debug)]
struct Ejection {
    since: Instant,
    next_trial: Instant,
    trial: Option<SentRequest>,
    /// When it passed the first of the trials that it has passed in a row.
    well_since: Option<Instant>,
}

#[derive(Debug, Default)]
pub(super) struct PathStanding {
    ejection: Option<Ejection>,
    /// That of its latest ejection.
    backoff: Duration,
    probation_until: Option<Instant>,
}

impl PathStanding {
    pub fn is_ejected(&self) -> bool {
        self.ejection.is_some()
    }

    /// One that was only slow has had no hiccup, and its trials wait until others have set the pace.
    pub fn eject(&mut self, was_late: bool, now: Instant) {
        self.backoff = match Some(now) < self.probation_until {
            true => LONGEST_BACKOFF.min(BACKOFF_GROWTH * self.backoff),
            false if was_late => FIRST_BACKOFF,
            false => BACKOFF_GROWTH * FIRST_BACKOFF,
        };
        let next_trial = now + self.backoff;
        self.ejection = Some(Ejection { since: now, next_trial, trial: None, well_since: None });
    }

    pub fn reinstate(&mut self, now: Instant) {
        if self.ejection.take().is_some() {
            self.probation_until = Some(now + PROBATION);
        }
    }

    /// Its silence has ended. That is enough to end an ejection, unless it has flapped.
    pub fn revived(&mut self, now: Instant) {
        if self.backoff == FIRST_BACKOFF {
            self.reinstate(now);
        }
    }

    pub fn stopped_serving(&mut self) {
        self.ejection.iter_mut().for_each(|ejection| ejection.well_since = None);
    }

    pub fn is_due_a_trial(&self, now: Instant) -> bool {
        self.ejection.as_ref().is_some_and(|ejection| ejection.next_trial <= now)
    }

    pub fn start_trial(&mut self, sent: SentRequest) {
        if let Some(ejection) = &mut self.ejection {
            ejection.next_trial =
                sent.at + ejection.well_since.map_or(self.backoff, |_| FIRST_BACKOFF);
            if ejection.trial.replace(sent).is_some() {
                ejection.well_since = None;
            }
        }
    }

    /// Takes the tag of any reply. If it is the trial's, returns when that was sent.
    pub fn take_trial(&mut self, tag: u64) -> Option<Instant> {
        Some(self.ejection.as_mut()?.trial.take_if(|trial| trial.tag == tag)?.at)
    }

    pub fn end_trial(&mut self, verdict: TrialResult, now: Instant) {
        let Some(ejection) = &mut self.ejection else { return };
        if verdict != TrialResult::Quick {
            ejection.well_since.take_if(|_| verdict == TrialResult::Late);
            return;
        }
        let well_since = *ejection.well_since.get_or_insert(now);
        let was_ill_for = well_since.saturating_duration_since(ejection.since + 2 * self.backoff);
        ejection.next_trial = ejection.next_trial.min(now + FIRST_BACKOFF);
        if now - well_since >= LONGEST_HOLD_DOWN.min(2 * was_ill_for) {
            self.reinstate(now);
        }
    }
}
