//! A secret behind a PIN, with a budget of attempts that no restart or old disk can refill.
//!
//! It has no clock, because the host owns the clock.

use crate::serve::PendingAnswer;
use crate::stored::Stored;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::num::NonZeroU32;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Error, Volume};

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    Enrol { account: String, pin: String, secret: String, attempts: NonZeroU32 },
    Guess { account: String, pin: String },
    Remaining { account: String },
}

#[derive(Serialize, Deserialize)]
struct Account {
    /// Hashed, so that comparing a guess tells nothing of the PIN's length.
    pin: Hash,
    secret: String,
    attempts: u32,
    remaining: u32,
}

impl Stored for Account {
    const KIND: &'static str = "account";
}

pub fn answer(volume: &Volume, request: Request) -> PendingAnswer {
    match request {
        Request::Enrol { account: name, pin, secret, attempts } => {
            let attempts = attempts.get();
            let account = Account { pin: hash(&pin), secret, attempts, remaining: attempts };
            let saved = volume.transact(|tx| account.save_new(tx, &name));
            PendingAnswer::after(saved, move |_| Ok(json!({"remaining": attempts})))
        }
        // Guesses are not pipelined: a right one restores the budget that the next one draws on.
        Request::Guess { account, pin } => {
            let verdict = guess(volume, &account, &pin);
            let secret = verdict.as_ref().ok().and_then(|fields| fields["secret"].as_str());
            let bytes = secret.map_or(0, str::len);
            PendingAnswer::ready(verdict).holding(bytes)
        }
        Request::Remaining { account } => {
            let read = volume.read(|view| Account::load(view, &account).map(|it| it.remaining));
            PendingAnswer::after(read, |remaining| Ok(json!({"remaining": remaining?})))
        }
    }
}

/// Looks at the guess only once the charge is acked. Any earlier, and a host that watched the
/// enclave's timing could kill it before each wrong guess was counted.
fn guess(volume: &Volume, name: &str, pin: &str) -> Result<Value, Error> {
    let Some(mut account) = charge(volume, name)? else {
        return Ok(json!({"verdict": "locked", "remaining": 0}));
    };
    if !constant_time_eq::constant_time_eq_32(&hash(pin).0, &account.pin.0) {
        return Ok(json!({"verdict": "wrong", "remaining": account.remaining}));
    }
    account.remaining = account.attempts;
    volume.transact(|tx| account.save(tx, name)).wait()?;
    Ok(json!({"verdict": "right", "remaining": account.remaining, "secret": account.secret}))
}

/// Takes one attempt, if there is one left.
fn charge(volume: &Volume, name: &str) -> Result<Option<Account>, Error> {
    let charged = volume.transact(|tx| {
        let account = Account::load(tx, name)?;
        let Some(remaining) = account.remaining.checked_sub(1) else { return Ok(None) };
        let account = Account { remaining, ..account };
        account.save(tx, name).map(|()| Some(account))
    });
    Ok(charged.wait()?.value)
}

fn hash(pin: &str) -> Hash {
    Hash::of("tallyguard limiter pin", pin)
}
