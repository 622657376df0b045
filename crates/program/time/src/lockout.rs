use crate::clock::Clock;
use crate::error::LimitError;
use crate::rule::TimedRule;
use crate::tally::SpendTally;
use std::time::Duration;
use tallyguard_sdk::{Committed, Error, Pending};

/// A budget of attempts for each account. The write that spends the last one locks the account, and
/// the whole budget is back once the lockout's duration has surely passed.
#[derive(Clone)]
pub struct Lockout {
    rule: TimedRule,
    attempts: u32,
}

/// How an attempt that was allowed ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use = "a wrong guess is not an error"]
pub enum Guessed {
    /// The budget is whole again.
    Right,
    /// The attempt is spent.
    Wrong {
        /// At 0 the account is locked.
        remaining: u32,
    },
}

impl Lockout {
    /// `name` keeps its records apart from those of the volume's other lockouts.
    ///
    /// # Errors
    /// [`Error::BadRequest`] if a number is zero, or the error that has ended the instance.
    pub fn new(
        clock: &Clock,
        name: &str,
        attempts: u32,
        duration: Duration,
    ) -> Result<Self, Error> {
        if attempts == 0 {
            return Err(Error::BadRequest(format!("the lockout {name:?} must allow an attempt")));
        }
        Ok(Self { rule: TimedRule::new(clock, "lockout", name, duration)?, attempts })
    }

    /// Spends an attempt, and calls `is_right` only once that is acked. Any earlier, and a host that
    /// watched the enclave could kill it before each wrong guess was counted.
    ///
    /// # Errors
    /// Those of [`Self::charge`]. Any failure after the charge is in doubt.
    pub async fn attempt(
        &self,
        account: impl AsRef<[u8]>,
        is_right: impl FnOnce() -> bool,
    ) -> Result<Guessed, LimitError> {
        let remaining = self.charge(&account).await?.value;
        if !is_right() {
            return Ok(Guessed::Wrong { remaining });
        }
        let doubted = |it: Error| if it.in_doubt() { it } else { Error::InDoubt(it.into()) };
        self.reset(&account).await.map_err(doubted)?;
        Ok(Guessed::Right)
    }

    /// Like [`Self::attempt`], and blocks this thread.
    ///
    /// # Errors
    /// Those of [`Self::attempt`].
    pub fn attempt_blocking(
        &self,
        account: impl AsRef<[u8]>,
        is_right: impl FnOnce() -> bool,
    ) -> Result<Guessed, LimitError> {
        pollster::block_on(self.attempt(account, is_right))
    }

    /// The first half of [`Self::attempt`]. It resolves to the attempts that remain.
    ///
    /// # Errors
    /// [`LimitError::Limited`] if the account is locked, and those of a transaction.
    pub fn charge(&self, account: impl AsRef<[u8]>) -> Pending<Committed<u32>, LimitError> {
        let (rule, key) = (&self.rule, self.rule.key(account.as_ref()));
        rule.volume().transact(|tx| {
            let mut tally = SpendTally::load(tx, &key)?.unwrap_or_else(SpendTally::new);
            if tally.used() >= self.attempts.into() {
                let locked_by = tally.stamp_of(tally.used());
                if !rule.is_over(locked_by) {
                    return Err(LimitError::Limited { retry_after: rule.refuse(key, locked_by) });
                }
                tally = SpendTally::new();
            }
            tally.spend(1);
            tally.save(tx, &key)?;
            let remaining = self.attempts - tally.used() as u32;
            if remaining == 0 {
                rule.ask_for_stamp(key);
            }
            Ok(remaining)
        })
    }

    /// Restores the budget, as after a right guess, and deletes the account's record.
    ///
    /// # Errors
    /// Those of a transaction.
    pub fn reset(&self, account: impl AsRef<[u8]>) -> Pending<Committed<()>> {
        self.rule.volume().transact(|tx| self.rule.clear(tx, account.as_ref()))
    }
}
