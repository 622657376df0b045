//! What a clock knows, and when it should ask again. The host's clock decides only the latter.

use crate::tally::UNSTAMPED;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// While any wait runs, a bound that a liar has spoiled is replaced at least this often.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

/// Records' keys, each with its rule's period.
pub type Unstamped = BTreeMap<String, u64>;

/// Transactions take its lock inside the volume's, so its holder must never call the volume.
#[derive(Default)]
pub struct TimeAgenda {
    notes: Mutex<AgendaNotes>,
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
    has_tried: bool,
    is_stopped: bool,
}

impl TimeAgenda {
    fn notes(&self) -> MutexGuard<'_, AgendaNotes> {
        self.notes.lock().expect("no holder of the lock panics")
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

    /// The clock has asked for the time, with or without success.
    pub fn note_try(&self) {
        self.notes().has_tried = true;
        self.has_tried.notify_all();
    }

    pub fn wait_for_first_try(&self, limit: Duration) {
        let waited = self.has_tried.wait_timeout_while(self.notes(), limit, |it| !it.has_tried);
        waited.expect("no holder panics").0.has_tried = true;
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
            if sleep.is_zero() {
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
