use crate::clock::Clock;
use crate::error::LimitError;
use crate::rule::TimedRule;
use crate::tally::SpendTally;
use std::time::Duration;
use tallyguard_sdk::{Committed, Error, Pending, Transaction};

/// For each account, at most so much is acked within any window of time.
///
/// It has no calendar days, which would allow twice the limit around midnight.
#[derive(Clone)]
pub struct SlidingLimit {
    rule: TimedRule,
    limit: u64,
}

impl SlidingLimit {
    /// `name` keeps its records apart from those of the volume's other limits.
    ///
    /// # Errors
    /// [`Error::BadRequest`] if `window` is zero, or the error that has ended the instance.
    pub fn new(clock: &Clock, name: &str, limit: u64, window: Duration) -> Result<Self, Error> {
        Ok(Self { rule: TimedRule::new(clock, "limit", name, window)?, limit })
    }

    /// Checks and spends in one write, and resolves to what is left.
    ///
    /// # Errors
    /// Those of [`Self::spend_in`], and those of a transaction.
    pub fn spend(
        &self,
        account: impl AsRef<[u8]>,
        amount: u64,
    ) -> Pending<Committed<u64>, LimitError> {
        self.rule.volume().transact(|tx| self.spend_in(tx, account, amount))
    }

    /// The same, as part of a transaction on the clock's volume. An amount of 0 writes nothing.
    ///
    /// # Errors
    /// [`LimitError::Limited`] if less than `amount` is left, and [`Error::BadRequest`] if it is over
    /// the whole limit.
    pub fn spend_in(
        &self,
        tx: &mut Transaction,
        account: impl AsRef<[u8]>,
        amount: u64,
    ) -> Result<u64, LimitError> {
        let (Self { rule, limit }, key) = (self, self.rule.key(account.as_ref()));
        let never = || Error::BadRequest(format!("{amount} is over the whole limit of {limit}"));
        let room = limit.checked_sub(amount).ok_or_else(never)?;
        let mut tally = SpendTally::load(tx, &key)?.unwrap_or_else(SpendTally::new);
        tally.release(|stamp| rule.is_over(stamp));
        let Some(left) = room.checked_sub(tally.used()) else {
            let stamp = tally.stamp_of(tally.used() - room);
            return Err(LimitError::Limited { retry_after: rule.refuse(key, stamp) });
        };
        if amount > 0 {
            tally.spend(amount);
            tally.save(tx, &key)?;
            rule.ask_for_stamp(key);
        }
        Ok(left)
    }

    /// Forgets all that the account has spent, as when it is closed.
    ///
    /// # Errors
    /// Those of [`Transaction::delete`].
    pub fn clear(&self, tx: &mut Transaction, account: impl AsRef<[u8]>) -> Result<(), Error> {
        self.rule.clear(tx, account.as_ref())
    }
}
