//! What lockouts, limits and timers share: a period, and a record for each account.

use crate::agenda::TimeAgenda;
use crate::clock::Clock;
use crate::servers::QUERY_TIMEOUT;
use crate::tally::{SpendTally, UNSTAMPED};
use std::time::Duration;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Error, KeyRange, Transaction, View, Volume};

const PREFIX: &str = "tallyguard.time/";
/// An estimate that is longer than the period by more than this comes from a missing or false time.
const MAX_RADII: u64 = 60;

#[derive(Clone)]
pub struct TimedRule {
    clock: Clock,
    prefix: String,
    /// In seconds.
    period: u64,
}

pub(crate) fn prefix_of(kind: &str, name: &str) -> String {
    format!("{PREFIX}{:.16}/", Hash::of("tallyguard timed rule", &(kind, name)))
}

pub(crate) fn key_under(prefix: &str, account: &[u8]) -> String {
    format!("{prefix}{:.32}", Hash::of("tallyguard timed account", account))
}

impl TimedRule {
    /// Takes up the waits that earlier launches have left.
    pub fn new(clock: &Clock, kind: &str, name: &str, period: Duration) -> Result<Self, Error> {
        if period.is_zero() {
            return Err(Error::BadRequest(format!("the {kind} {name:?} must last some time")));
        }
        let period = period.as_secs().saturating_add((period.subsec_nanos() > 0).into());
        let prefix = prefix_of(kind, name);
        let rule = Self { clock: clock.clone(), prefix, period };
        // This only sets the agenda, so it needs no confirmation.
        let has_records = rule.volume().read_unconfirmed(|view| rule.resume(view))??;
        if rule.agenda().add_rule(&rule.prefix) && has_records {
            // Until it has heard the time, a launch takes every wait for one that still runs.
            rule.agenda().wait_for_a_try(2 * QUERY_TIMEOUT);
        }
        Ok(rule)
    }

    /// Returns whether there are any.
    fn resume(&self, view: &View) -> Result<bool, Error> {
        let (mut records, mut has_any) = (view.cursor(KeyRange::prefix(&self.prefix)), false);
        while let Some((key, bytes)) = records.next()? {
            has_any = true;
            for stamp in SpendTally::decode(bytes)?.stamps() {
                match stamp {
                    UNSTAMPED => self.ask_for_stamp(String::from_utf8_lossy(key).into()),
                    _ => self.clock.0.agenda.note_wait(stamp, self.period),
                }
            }
        }
        Ok(has_any)
    }

    pub fn volume(&self) -> &Volume {
        &self.clock.0.volume
    }

    pub fn agenda(&self) -> &TimeAgenda {
        &self.clock.0.agenda
    }

    /// Hashed, so that an account's name may have any length.
    pub fn key(&self, account: &[u8]) -> String {
        key_under(&self.prefix, account)
    }

    pub fn ask_for_stamp(&self, key: String) {
        self.clock.0.agenda.ask_for_stamps([(key, self.period)]);
    }

    /// Whether a whole period has surely passed since `stamp`.
    pub fn is_over(&self, stamp: u64) -> bool {
        stamp.checked_add(self.period).is_some_and(|end| end <= self.clock.0.agenda.lower())
    }

    /// Estimates the rest of a wait that refuses somebody. A liar may have set `stamp` too late, so
    /// this also asks for a new one, which replaces it if it is earlier.
    pub fn refuse(&self, key: String, stamp: u64) -> Duration {
        self.ask_for_stamp(key);
        let left = stamp.saturating_add(self.period).saturating_sub(self.clock.0.agenda.estimate());
        let is_plausible = left <= self.period.saturating_add(MAX_RADII);
        Duration::from_secs(if is_plausible { left.max(1) } else { self.period })
    }

    pub fn clear(&self, tx: &mut Transaction, account: &[u8]) -> Result<(), Error> {
        let key = self.key(account);
        self.agenda().unsaved().remove(&key);
        if tx.get(&key).is_some() { tx.delete(key) } else { Ok(()) }
    }
}
