use crate::clock::Clock;
use crate::rule::{TimedRule, key_under, prefix_of};
use crate::tally::SpendTally;
use std::time::Duration;
use tallyguard_sdk::{Error, Transaction, View};

const KIND: &str = "timer";

/// A wait for each account, which a program starts and reads inside its own transactions.
#[derive(Clone)]
pub struct Timer(TimedRule);

/// Where one account's wait stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TimerState {
    /// It was never started, or has been cleared.
    Unset,
    /// About this long is left.
    Running(Duration),
    /// At least the whole duration has passed since its start was acked.
    Over,
}

impl Timer {
    /// `name` keeps its records apart from those of the volume's other timers.
    ///
    /// # Errors
    /// [`Error::BadRequest`] if `duration` is zero, or the error that has ended the instance.
    pub fn new(clock: &Clock, name: &str, duration: Duration) -> Result<Self, Error> {
        TimedRule::new(clock, KIND, name, duration).map(Self)
    }

    /// Starts the wait afresh, from the time at which `tx` is acked.
    ///
    /// # Errors
    /// Those of [`Transaction::put`].
    pub fn start(&self, tx: &mut Transaction, account: impl AsRef<[u8]>) -> Result<(), Error> {
        let (key, mut tally) = (self.0.key(account.as_ref()), SpendTally::new());
        tally.spend(1);
        tally.save(tx, &key).map(|()| self.0.ask_for_stamp(key))
    }

    /// For a volume with no room for [`Self::start`]. It starts a wait that only this launch knows,
    /// from the time at which all that `view` shows is acked, unless the account has a wait.
    pub fn start_unsaved(&self, view: &View, account: impl AsRef<[u8]>) {
        let (key, mut tally) = (self.0.key(account.as_ref()), SpendTally::new());
        tally.spend(1);
        if view.get(&key).is_none() {
            self.0.agenda().unsaved().entry(key.clone()).or_insert(tally);
            self.0.ask_for_stamp(key);
        }
    }

    /// Whether only this launch knows of the account's wait.
    pub fn is_unsaved(&self, view: &View, account: impl AsRef<[u8]>) -> bool {
        let key = self.0.key(account.as_ref());
        view.get(&key).is_none() && self.0.agenda().unsaved().contains_key(&key)
    }

    /// Deletes the account's record. An unsaved wait is gone even if `tx` is then refused.
    ///
    /// # Errors
    /// Those of [`Transaction::delete`].
    pub fn clear(&self, tx: &mut Transaction, account: impl AsRef<[u8]>) -> Result<(), Error> {
        self.0.clear(tx, account.as_ref())
    }

    /// Like [`Self::clear`] of the timer `name`, for a launch that has no clock.
    ///
    /// # Errors
    /// Those of [`Transaction::delete`].
    pub fn clear_stored(
        tx: &mut Transaction,
        name: &str,
        account: impl AsRef<[u8]>,
    ) -> Result<(), Error> {
        let key = key_under(&prefix_of(KIND, name), account.as_ref());
        if tx.get(&key).is_some() { tx.delete(key) } else { Ok(()) }
    }

    /// Like all that a view shows, it is true only once the call has succeeded.
    ///
    /// # Errors
    /// [`Error::BadRequest`] if something else has written the record.
    pub fn state(&self, view: &View, account: impl AsRef<[u8]>) -> Result<TimerState, Error> {
        let key = self.0.key(account.as_ref());
        Ok(match self.0.agenda().tally(view, &key)?.map(|tally| tally.stamp_of(1)) {
            None => TimerState::Unset,
            Some(stamp) if self.0.is_over(stamp) => TimerState::Over,
            Some(stamp) => TimerState::Running(self.0.refuse(key, stamp)),
        })
    }
}
