//! A secret behind a PIN, with a budget of attempts that no restart or old disk can refill.
//!
//! It has no clock, because the host owns the clock.

use crate::serve::PendingAnswer;
use crate::stored::Stored;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Serialize, Serializer};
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

#[derive(Deserialize)]
struct Account {
    /// Hashed, so that comparing a guess tells nothing of the PIN's length.
    pin: Hash,
    secret: String,
    attempts: u32,
    remaining: u32,
}

/// Pads `remaining` to the width of `attempts`, so that a full volume cannot refuse a refill.
/// Postcard reads a padded number like any other.
impl Serialize for Account {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let width = self.attempts.max(1).ilog(128) + 1;
        let mut fields = serializer.serialize_tuple(1 + width as usize)?;
        fields.serialize_element(&(&self.pin, &self.secret, self.attempts))?;
        for at in 0..width {
            let more = if at + 1 < width { 0x80 } else { 0 };
            fields.serialize_element(&((self.remaining >> (7 * at)) as u8 & 0x7f | more))?;
        }
        fields.end()
    }
}

impl Stored for Account {
    const KIND: &'static str = "account";
}

pub fn program() -> impl FnMut(&Volume, Request) -> PendingAnswer {
    let mut is_in_doubt = false;
    move |volume, request| match request {
        Request::Enrol { account: name, pin, secret, attempts } => {
            let attempts = attempts.get();
            let account = Account { pin: hash(&pin), secret, attempts, remaining: attempts };
            let saved = volume.transact(|tx| account.save_new(tx, &name));
            PendingAnswer::after(saved, move |_| Ok(json!({"remaining": attempts})))
        }
        // Guesses are not pipelined: a right one restores the budget that the next one draws on.
        Request::Guess { account, pin } => {
            let verdict = guess(volume, &account, &pin, &mut is_in_doubt);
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
fn guess(volume: &Volume, name: &str, pin: &str, is_in_doubt: &mut bool) -> Result<Value, Error> {
    // Every charge of an outage would land at its end, though nobody had looked at the guesses.
    if *is_in_doubt {
        volume.read(|_| ()).wait()?;
    }
    let verdict = charge(volume, name).and_then(|charged| match charged {
        Some(account) => judge(volume, name, pin, account),
        None => Ok(json!({"verdict": "locked", "remaining": 0})),
    });
    *is_in_doubt = verdict.as_ref().is_err_and(Error::in_doubt);
    verdict
}

fn judge(volume: &Volume, name: &str, pin: &str, mut account: Account) -> Result<Value, Error> {
    if !constant_time_eq::constant_time_eq_32(&hash(pin).0, &account.pin.0) {
        return Ok(json!({"verdict": "wrong", "remaining": account.remaining}));
    }
    account.remaining = account.attempts;
    // The charge has landed, so no failure may say that the guess changed nothing.
    let doubted =
        |error: Error| if error.in_doubt() { error } else { Error::InDoubt(error.into()) };
    volume.transact(|tx| account.save(tx, name)).wait().map_err(doubted)?;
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;
    use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
    use tallyguard_sdk::{Code, Options};

    fn account(attempts: u32, remaining: u32) -> Account {
        Account { pin: hash("1234"), secret: "s".into(), attempts, remaining }
    }

    fn enrolled(mesh: &MemoryMesh, disk: &MemoryDisk) -> Volume {
        let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
        let volume = Volume::open(mesh.launch("pins"), disk.clone(), mesh.link(), options);
        let volume = pollster::block_on(volume).unwrap();
        volume.transact(|tx| account(3, 3).save(tx, "a")).wait().unwrap();
        volume
    }

    #[test]
    fn a_guess_that_fails_after_its_charge_is_in_doubt() {
        let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
        let volume = enrolled(&mesh, &disk);
        let charged = charge(&volume, "a").unwrap().unwrap();
        let _successor = mesh.open("pins", &disk).unwrap();
        volume.ended().wait();
        let failure = judge(&volume, "a", "1234", charged).unwrap_err();
        assert_eq!((failure.code(), failure.in_doubt()), (Code::Fenced, true));
    }

    #[test]
    fn an_outage_costs_one_attempt_however_often_the_guess_is_repeated() {
        let mesh = MemoryMesh::new(0);
        let (volume, mut is_in_doubt) = (enrolled(&mesh, &MemoryDisk::default()), false);
        let mut ask = |pin| guess(&volume, "a", pin, &mut is_in_doubt);
        let silent_mesh = mesh.cell();
        assert_eq!([(); 3].map(|()| ask("1234").unwrap_err().in_doubt()), [true, false, false]);
        drop(silent_mesh);
        assert_eq!(ask("0000").unwrap(), json!({"verdict": "wrong", "remaining": 1}));
        assert_eq!(ask("1234").unwrap()["verdict"], "right");
    }

    #[test]
    fn a_refill_takes_no_more_room_than_the_charge_left() {
        for attempts in [1, 127, 128, 16_384, u32::MAX] {
            let full = postcard::to_stdvec(&(hash("1234"), "s", attempts, attempts)).unwrap();
            for remaining in [0, attempts - 1, attempts] {
                let bytes = postcard::to_stdvec(&account(attempts, remaining)).unwrap();
                let (read, rest): (Account, _) = postcard::take_from_bytes(&bytes).unwrap();
                assert_eq!((bytes.len(), read.remaining, rest.len()), (full.len(), remaining, 0));
            }
        }
    }
}
