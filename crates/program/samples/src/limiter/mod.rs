//! A secret behind a PIN, with a budget of attempts that no restart or old disk can refill.
//!
//! Every guess is stored with its charge, so no verdict needs a second write, which a full volume could refuse.
//! A charge that takes the last attempt starts the account's timer, which counts only while no attempt is left.

mod account;
mod turns;

use crate::args::{self, LimiterArgs};
use crate::serve::{KeyedRequest, PendingAnswer};
use crate::service::{SampleService, ServiceLaunch};
use crate::stored::Stored;
use account::{Account, ChargedAccount};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Error, Transaction, View, Volume};
use tallyguard_time::{Timer, TimerState};
use turns::{AccountQueues, lock};

/// One charge takes at most one of so many shares of what is left, rounded up. A crash wastes no more.
const SHARES: u32 = 16;
const TIMER: &str = "lock";

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    Enrol { account: String, pin: String, secret: String, attempts: NonZeroU32 },
    Guess { account: String, pin: String },
    Remaining { account: String },
    Delete { account: String },
}

impl KeyedRequest for Request {
    fn key(&self) -> Option<String> {
        let (Self::Enrol { account, .. }
        | Self::Guess { account, .. }
        | Self::Remaining { account }
        | Self::Delete { account }) = self;
        Account::key(account).ok()
    }
}

pub struct PinLimiter {
    volume: Volume,
    /// Without it, a lockout never ends.
    lockout: Option<Timer>,
    queues: AccountQueues,
    /// What some of the stored [`ChargedAccount`]s came to. The next charge stores these in their place.
    judged: Mutex<BTreeMap<String, Account>>,
    is_in_doubt: AtomicBool,
}

enum AccountState {
    Open(Account),
    /// With its timer, if the charge took the last attempt.
    Unjudged(ChargedAccount, TimerState),
    /// With the time that is left, if the lockout will end.
    Locked(Option<Duration>),
}

/// What a confirmed call to charge some guesses has done.
enum ChargeOutcome {
    Charged(ChargedAccount),
    /// Nothing, since the account's last charge must be judged first.
    Deferred(ChargedAccount),
    Locked(Option<Duration>),
}

pub fn boot() -> Result<(PinLimiter, ServiceLaunch), Error> {
    let LimiterArgs { lockout, service } = args::own()?;
    let launch = ServiceLaunch::boot(service, lockout.is_some())?;
    let timer = launch.clock.as_ref().zip(lockout).map(|(clock, it)| Timer::new(clock, TIMER, it));
    Ok((PinLimiter::new(launch.volume.clone(), timer.transpose()?), launch))
}

impl SampleService for PinLimiter {
    type Request = Request;

    fn answer(self: &Arc<Self>, request: Request) -> PendingAnswer {
        match request {
            Request::Enrol { account: name, pin, secret, attempts } => {
                let attempts = attempts.get();
                let account = Account { pin: hash(&pin), secret, attempts, remaining: attempts };
                let saved = self.volume.transact(|tx| account.save_new(tx, &name));
                PendingAnswer::after(saved, move |_| Ok(json!({"remaining": attempts})))
            }
            Request::Guess { account, pin } => {
                let limiter = self.clone();
                PendingAnswer::in_steps(async move { limiter.guess(&account, &pin).await })
            }
            Request::Delete { account } => {
                let limiter = self.clone();
                PendingAnswer::in_steps(async move { limiter.delete(&account).await })
            }
            Request::Remaining { account } => {
                let read = self.volume.read(|view| self.state_of(view, &account));
                PendingAnswer::after(read, |state| state.map(AccountState::fields))
            }
        }
    }
}

impl PinLimiter {
    fn new(volume: Volume, lockout: Option<Timer>) -> Self {
        let (queues, judged, is_in_doubt) = Default::default();
        Self { volume, lockout, queues, judged, is_in_doubt }
    }

    async fn guess(&self, name: &str, pin: &str) -> Result<Value, Error> {
        self.queues.answer(name, hash(pin), |pins| self.charge_and_judge(name, pins)).await
    }

    /// It takes the account's turn, or the verdict on an earlier guess could save the account again.
    async fn delete(&self, name: &str) -> Result<Value, Error> {
        let delete = |tx: &mut Transaction| {
            self.state_of(tx, name)?;
            lock(&self.judged).remove(name);
            self.lockout.iter().try_for_each(|lockout| lockout.clear(tx, name))?;
            tx.delete(Account::key(name)?).map(|()| json!({"deleted": true}))
        };
        self.queues.alone(name, async { Ok(self.volume.transact(delete).await?.value) }).await
    }

    async fn charge_and_judge(&self, name: &str, mut pins: Vec<Hash>) -> Vec<Result<Value, Error>> {
        match self.verdicts(name, &mut pins).await {
            Ok(verdicts) => verdicts.into_iter().map(Ok).collect(),
            Err(error) => {
                self.is_in_doubt.fetch_or(error.in_doubt(), Ordering::SeqCst);
                vec![Err(error); pins.len()]
            }
        }
    }

    async fn verdicts(&self, name: &str, pins: &mut Vec<Hash>) -> Result<Vec<Value>, Error> {
        // Every charge of an outage would land at its end, though nobody had looked at the guesses.
        if self.is_in_doubt.load(Ordering::SeqCst) {
            self.volume.read(|_| ()).await?;
            self.is_in_doubt.store(false, Ordering::SeqCst);
        }
        loop {
            match self.charge(name, pins).await? {
                ChargeOutcome::Charged(charged) => return Ok(self.judge(name, charged)),
                ChargeOutcome::Deferred(earlier) => drop(self.judge(name, earlier)),
                ChargeOutcome::Locked(left) => {
                    let mut fields = AccountState::Locked(left).fields();
                    fields["verdict"] = "locked".into();
                    return Ok(vec![fields; pins.len()]);
                }
            }
        }
    }

    fn judge(&self, name: &str, stored: ChargedAccount) -> Vec<Value> {
        let (account, verdicts) = stored.judge();
        lock(&self.judged).insert(name.into(), account);
        verdicts
    }

    /// If the account is open, takes an attempt for each of the first `pins`, and drops the rest.
    async fn charge(&self, name: &str, pins: &mut Vec<Hash>) -> Result<ChargeOutcome, Error> {
        let mut is_locked = false;
        let outcome = self.volume.transact(|tx| {
            let account = match self.state_of(tx, name)? {
                AccountState::Open(account) => account,
                AccountState::Unjudged(earlier, _) => return Ok(ChargeOutcome::Deferred(earlier)),
                AccountState::Locked(left) => {
                    is_locked = true;
                    return Ok(ChargeOutcome::Locked(left));
                }
            };
            pins.truncate(account.remaining.div_ceil(SHARES) as usize);
            let charged = account.charge(pins);
            // If this write is refused, each of these is judged again at its next guess.
            let mut judged = std::mem::take(&mut *lock(&self.judged));
            judged.remove(name);
            for (name, account) in judged {
                account.save(tx, &name)?;
                if account.remaining > 0 {
                    self.clear_timer(tx, &name)?;
                }
            }
            charged.save(tx, name)?;
            match &self.lockout {
                Some(lockout) if charged.account.remaining == 0 => lockout.start(tx, name)?,
                // A timer that an earlier launch left would end a later lockout at once.
                None if charged.account.remaining == 0 => Timer::clear_stored(tx, TIMER, name)?,
                _ => self.clear_timer(tx, name)?,
            }
            Ok::<_, Error>(ChargeOutcome::Charged(charged))
        });
        // The account may have been locked with no `--lockout`.
        if let Some(lockout) = self.lockout.as_ref().filter(|_| is_locked) {
            let _ = self.volume.transact(|tx| start_if_unset(lockout, tx, name)).await;
        }
        Ok(outcome.await?.value)
    }

    fn state_of(&self, view: &View, name: &str) -> Result<AccountState, Error> {
        let timer_of = |account: &Account| match &self.lockout {
            Some(lockout) if account.remaining == 0 => lockout.state(view, name),
            _ => Ok(TimerState::Unset),
        };
        let known = lock(&self.judged).get(name).cloned();
        if let Some(account) = known.or_else(|| Account::load(view, name).ok()) {
            return timer_of(&account).map(|timer| AccountState::of(account, timer));
        }
        let charged = ChargedAccount::load(view, name)?;
        timer_of(&charged.account).map(|timer| AccountState::Unjudged(charged, timer))
    }

    /// A wait that is only in memory stays, since a write that is refused would take it along.
    fn clear_timer(&self, tx: &mut Transaction, name: &str) -> Result<(), Error> {
        let saved = self.lockout.as_ref().filter(|lockout| !lockout.is_unsaved(tx, name));
        saved.map_or(Ok(()), |lockout| lockout.clear(tx, name))
    }
}

/// The caller must have the turn of an account that is locked.
fn start_if_unset(lockout: &Timer, tx: &mut Transaction, name: &str) -> Result<(), Error> {
    if lockout.state(tx, name)? != TimerState::Unset {
        return Ok(());
    }
    // The volume may refuse the write for its size.
    lockout.start_unsaved(tx, name);
    lockout.start(tx, name)
}

impl AccountState {
    fn of(account: Account, timer: TimerState) -> Self {
        match timer {
            _ if account.remaining > 0 => Self::Open(account),
            TimerState::Over => Self::Open(Account { remaining: account.attempts, ..account }),
            TimerState::Running(left) => Self::Locked(Some(left)),
            TimerState::Unset => Self::Locked(None),
        }
    }

    /// Only for a state that the mesh has confirmed.
    fn fields(self) -> Value {
        match self {
            Self::Unjudged(charged, timer) => Self::of(charged.judge().0, timer).fields(),
            Self::Open(account) => json!({"remaining": account.remaining}),
            Self::Locked(None) => json!({"remaining": 0}),
            Self::Locked(Some(left)) => json!({"remaining": 0, "retry_after_s": left.as_secs()}),
        }
    }
}

fn hash(pin: &str) -> Hash {
    Hash::of("tallyguard limiter pin", pin)
}

#[cfg(test)]
mod tests;
