//! What a clock knows, and when it should ask again. The host's clock decides only the latter.

use crate::tally::{SpendTally, UNSTAMPED};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tallyguard_sdk::{Error, View};

/// While any wait runs, a bound that a liar has spoiled is replaced at least this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

/// Records' keys, each with its rule's period.
pub type Unstamped = BTreeMap<String, u64>;

/// Transactions take its lock inside the volume's, so its holder must never call the volume.
#[derive(Default)]
pub struct TimeAgenda {
    notes: Mutex<AgendaNotes>,
    unsaved: Mutex<BTreeMap<String, SpendTally>>,
    changed: Condvar,
    has_tried: Condvar,
}

#[derive(Default)]
struct AgendaNotes {
    lower: u64,
    heard_at: Option<Instant>,
    unstamped: Unstamped,
    /// The times at which waits end.
    ends: BTreeSet<u64>,
    /// Counts of the clock's tries to hear the time and to stamp.
    tries_wanted: u64,
    tries_begun: u64,
    tries_ended: u64,
    last_try_failed: bool,
    /// The prefixes of the rules that have been made.
    rules: BTreeSet<String>,
    is_stopped: bool,
}

impl TimeAgenda {
    fn notes(&self) -> MutexGuard<'_, AgendaNotes> {
        self.notes.lock().expect("no holder of the lock panics")
    }

    /// The records that the volume had no room for.
    pub fn unsaved(&self) -> MutexGuard<'_, BTreeMap<String, SpendTally>> {
        self.unsaved.lock().expect("no holder of the lock panics")
    }

    pub fn tally(&self, view: &View, key: &str) -> Result<Option<SpendTally>, Error> {
        Ok(SpendTally::load(view, key)?.or_else(|| self.unsaved().get(key).cloned()))
    }

    pub fn lower(&self) -> u64 {
        self.notes().lower
    }

    /// What the lower bound would be after a query, if the host's clock is right.
    pub fn estimate(&self) -> u64 {
        let notes = self.notes();
        notes.lower.saturating_add(notes.heard_at.map_or(0, |at| at.elapsed().as_secs()))
    }

    pub fn hear(&self, lower: u64) {
        let mut notes = self.notes();
        let lower = lower.max(notes.lower);
        (notes.lower, notes.heard_at) = (lower, Some(Instant::now()));
        notes.ends = notes.ends.split_off(&lower.saturating_add(1));
    }

    pub fn ask_for_stamps(&self, records: impl IntoIterator<Item = (String, u64)>) {
        let mut notes = self.notes();
        if notes.unstamped.is_empty() {
            self.changed.notify_one();
        }
        notes.unstamped.extend(records);
    }

    pub fn note_wait(&self, stamp: u64, period: u64) {
        if stamp != UNSTAMPED && self.notes().ends.insert(stamp.saturating_add(period)) {
            self.changed.notify_one();
        }
    }

    /// Ends a try, and waits out `pause` unless a rule wants the next one.
    pub fn end_try(&self, has_failed: bool, pause: Duration) {
        let mut notes = self.notes();
        (notes.tries_ended, notes.last_try_failed) = (notes.tries_begun, has_failed);
        self.has_tried.notify_all();
        drop(self.changed.wait_timeout_while(notes, pause, |it| it.tries_wanted <= it.tries_begun));
    }

    /// True only the first time for each rule.
    pub fn add_rule(&self, prefix: &str) -> bool {
        self.notes().rules.insert(prefix.into())
    }

    /// Waits for a try that begins after now, unless the clock is failing.
    pub fn wait_for_a_try(&self, limit: Duration) {
        let mut notes = self.notes();
        let wanted = notes.tries_begun + 1;
        notes.tries_wanted = wanted;
        self.changed.notify_one();
        let is_open = |it: &mut AgendaNotes| it.tries_ended < wanted && !it.last_try_failed;
        drop(self.has_tried.wait_timeout_while(notes, limit, is_open));
    }

    pub fn stop(&self) {
        self.notes().is_stopped = true;
        self.changed.notify_one();
    }

    /// Blocks until a query is due, and returns what it should stamp. None once it is stopped.
    pub fn next_query(&self) -> Option<Unstamped> {
        let mut notes = self.notes();
        while !notes.is_stopped {
            let sleep = notes.sleep();
            if sleep.is_zero() || notes.tries_wanted > notes.tries_begun {
                notes.tries_begun += 1;
                return Some(std::mem::take(&mut notes.unstamped));
            }
            notes = self.changed.wait_timeout(notes, sleep).expect("no holder panics").0;
        }
        None
    }
}

impl AgendaNotes {
    fn sleep(&self) -> Duration {
        match (self.ends.first(), self.heard_at) {
            _ if !self.unstamped.is_empty() => Duration::ZERO,
            (None, _) => Duration::MAX,
            (Some(_), None) => Duration::ZERO,
            (Some(end), Some(heard_at)) => {
                let left = Duration::from_secs(end.saturating_sub(self.lower));
                left.min(LONGEST_SLEEP).saturating_sub(heard_at.elapsed())
            }
        }
    }
}
