//! A secret behind a PIN, with a budget of attempts that no restart or old disk can refill.
//!
//! An account has a timer only while it has no attempts left, so every refill clears it.

use crate::args::{self, LimiterArgs};
use crate::serve::PendingAnswer;
use crate::service::{SampleService, ServiceLaunch};
use crate::stored::Stored;
use crate::turns::AccountQueues;
use serde::ser::SerializeTuple;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::{Value, json};
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tallyguard_sdk::protocol::Hash;
use tallyguard_sdk::{Error, Transaction, View, Volume};
use tallyguard_time::{Timer, TimerState};

/// One charge takes at most one of so many shares of what is left, rounded up. A crash wastes no more.
const SHARES: u32 = 16;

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

impl Account {
    fn verdict_on(&mut self, pin: &Hash) -> Value {
        if !constant_time_eq::constant_time_eq_32(&pin.0, &self.pin.0) {
            self.remaining -= 1;
            return json!({"verdict": "wrong", "remaining": self.remaining});
        }
        self.remaining = self.attempts;
        json!({"verdict": "right", "remaining": self.remaining, "secret": self.secret})
    }
}

pub struct PinLimiter {
    volume: Volume,
    /// Without it, a lockout never ends.
    lockout: Option<Timer>,
    queues: AccountQueues,
    is_in_doubt: AtomicBool,
}

enum AccountState {
    Open(Account),
    /// With the time that is left, if the lockout will end.
    Locked(Option<Duration>),
}

pub fn boot() -> Result<(PinLimiter, ServiceLaunch), Error> {
    let LimiterArgs { lockout, service } = args::own()?;
    let launch = ServiceLaunch::boot(service, lockout.is_some())?;
    let timer = launch.clock.as_ref().zip(lockout).map(|(clock, it)| Timer::new(clock, "lock", it));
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
            Request::Remaining { account } => {
                let read =
                    self.volume.read(|view| self.state_of(view, &account).map(|it| it.fields()));
                PendingAnswer::after(read, |fields| fields)
            }
        }
    }
}

impl PinLimiter {
    fn new(volume: Volume, lockout: Option<Timer>) -> Self {
        Self { volume, lockout, queues: AccountQueues::default(), is_in_doubt: false.into() }
    }

    async fn guess(&self, name: &str, pin: &str) -> Result<Value, Error> {
        self.queues.of(name).answer(hash(pin), |pins| self.charge_and_judge(name, pins)).await
    }

    /// Compares a guess only once its charge is acked. Any earlier, and a host that watched the
    /// enclave's timing could kill it before each wrong guess was counted.
    async fn charge_and_judge(&self, name: &str, mut pins: Vec<Hash>) -> Vec<Result<Value, Error>> {
        let verdicts = async {
            // Every charge of an outage would land at its end, though nobody had looked at the guesses.
            if self.is_in_doubt.load(Ordering::SeqCst) {
                self.volume.read(|_| ()).await?;
                self.is_in_doubt.store(false, Ordering::SeqCst);
            }
            match self.charge(name, &mut pins).await? {
                AccountState::Open(account) => self.judge(name, &pins, account).await,
                locked => {
                    let mut fields = locked.fields();
                    fields["verdict"] = "locked".into();
                    Ok(vec![fields; pins.len()])
                }
            }
        };
        match verdicts.await {
            Ok(verdicts) => verdicts.into_iter().map(Ok).collect(),
            Err(error) => {
                self.is_in_doubt.fetch_or(error.in_doubt(), Ordering::SeqCst);
                vec![Err(error); pins.len()]
            }
        }
    }

    /// Answers as if each guess had been charged only after the one before it was judged.
    async fn judge(
        &self,
        name: &str,
        pins: &[Hash],
        mut account: Account,
    ) -> Result<Vec<Value>, Error> {
        let charged = account.remaining;
        account.remaining += pins.len() as u32;
        let verdicts = pins.iter().map(|pin| account.verdict_on(pin)).collect();
        if account.remaining != charged {
            // The charge has landed, so no failure may say that the guess changed nothing.
            let doubted = |it: Error| if it.in_doubt() { it } else { Error::InDoubt(it.into()) };
            self.volume.transact(|tx| self.save(tx, name, &account)).await.map_err(doubted)?;
        }
        Ok(verdicts)
    }

    /// Unless the account is locked, takes an attempt for each of the first `pins`, and drops the rest.
    async fn charge(&self, name: &str, pins: &mut Vec<Hash>) -> Result<AccountState, Error> {
        let mut is_locked = false;
        let charged = self.volume.transact(|tx| {
            let mut state = self.state_of(tx, name)?;
            is_locked = true;
            if let AccountState::Open(account) = &mut state {
                pins.truncate(account.remaining.div_ceil(SHARES) as usize);
                account.remaining -= pins.len() as u32;
                is_locked = account.remaining == 0;
                self.save(tx, name, account)?;
            }
            Ok::<_, Error>(state)
        });
        // A call of its own, so that a full volume refuses only this. The next guess tries it again.
        if let Some(lockout) = self.lockout.as_ref().filter(|_| is_locked) {
            let _ = self.volume.transact(|tx| start_if_locked(lockout, tx, name)).await;
        }
        Ok(charged.await?.value)
    }

    fn state_of(&self, view: &View, name: &str) -> Result<AccountState, Error> {
        let account = Account::load(view, name)?;
        if account.remaining > 0 {
            return Ok(AccountState::Open(account));
        }
        Ok(match self.lockout.as_ref().map(|it| it.state(view, name)).transpose()? {
            Some(TimerState::Over) => {
                AccountState::Open(Account { remaining: account.attempts, ..account })
            }
            Some(TimerState::Running(left)) => AccountState::Locked(Some(left)),
            Some(TimerState::Unset) | None => AccountState::Locked(None),
        })
    }

    fn save(&self, tx: &mut Transaction, name: &str, account: &Account) -> Result<(), Error> {
        account.save(tx, name)?;
        self.lockout.as_ref().map_or(Ok(()), |lockout| lockout.clear(tx, name))
    }
}

fn start_if_locked(lockout: &Timer, tx: &mut Transaction, name: &str) -> Result<(), Error> {
    let is_due =
        Account::load(tx, name)?.remaining == 0 && lockout.state(tx, name)? == TimerState::Unset;
    if is_due { lockout.start(tx, name) } else { Ok(()) }
}

impl AccountState {
    fn fields(&self) -> Value {
        match self {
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
mod tests {
    use super::*;
    use pollster::block_on;
    use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
    use tallyguard_sdk::{Code, Options};
    use tallyguard_time::{Clock, TimeServers};

    fn account(attempts: u32, remaining: u32) -> Account {
        Account { pin: hash("1234"), secret: "s".into(), attempts, remaining }
    }

    fn enrolled(mesh: &MemoryMesh, disk: &MemoryDisk, timeout: Duration) -> PinLimiter {
        let options = Options { timeout, ..Options::default() };
        let volume = Volume::open(mesh.launch("pins"), disk.clone(), mesh.link(), options);
        let volume = block_on(volume).unwrap();
        volume.transact(|tx| account(3, 3).save(tx, "a")).wait().unwrap();
        PinLimiter::new(volume, None)
    }

    #[test]
    fn a_guess_that_fails_after_its_charge_is_in_doubt() {
        let (mesh, disk) = (MemoryMesh::new(0), MemoryDisk::default());
        let (limiter, mut pins) =
            (enrolled(&mesh, &disk, Duration::from_secs(2)), vec![hash("1234")]);
        let Ok(AccountState::Open(charged)) = block_on(limiter.charge("a", &mut pins)) else {
            panic!("no charge")
        };
        let _successor = mesh.open("pins", &disk).unwrap();
        limiter.volume.ended().wait();
        let failure = block_on(limiter.judge("a", &pins, charged)).unwrap_err();
        assert_eq!((failure.code(), failure.in_doubt()), (Code::Fenced, true));
    }

    #[test]
    fn an_outage_costs_one_attempt_however_often_the_guess_is_repeated() {
        let mesh = MemoryMesh::new(0);
        let limiter = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(2));
        let ask = |pin| block_on(limiter.guess("a", pin));
        let silent_mesh = mesh.cell();
        assert_eq!([(); 3].map(|()| ask("1234").unwrap_err().in_doubt()), [true, false, false]);
        drop(silent_mesh);
        assert_eq!(ask("0000").unwrap(), json!({"verdict": "wrong", "remaining": 1}));
        assert_eq!(ask("1234").unwrap()["verdict"], "right");
    }

    #[test]
    fn guesses_that_share_a_charge_get_the_answers_that_they_would_one_by_one() {
        let mesh = MemoryMesh::new(0);
        let limiter = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(60));
        for (rights, remaining) in (0..32).flat_map(|it| [(it, 1), (it, 3), (it, 20), (it, 100)]) {
            let pins = [0, 1, 2, 3, 4].map(|bit| if rights >> bit & 1 == 1 { "1234" } else { "0" });
            for name in ["alone", "together"] {
                limiter
                    .volume
                    .transact(|tx| account(100, remaining).save(tx, name))
                    .wait()
                    .unwrap();
            }
            let mut together = Vec::new();
            while together.len() < pins.len() {
                let waiting = pins.map(hash)[together.len()..].to_vec();
                let answers = block_on(limiter.charge_and_judge("together", waiting));
                assert!(
                    !together.is_empty() || answers.len() as u32 == remaining.div_ceil(16).min(5)
                );
                together.extend(answers);
            }
            assert_eq!(together, pins.map(|pin| block_on(limiter.guess("alone", pin))));
            let [alone, together] =
                ["alone", "together"].map(|it| block_on(limiter.guess(it, "0")));
            assert_eq!(alone, together);
        }
    }

    #[test]
    fn a_volume_with_no_room_for_a_timer_still_judges_the_last_attempt() {
        let mesh = MemoryMesh::new(0);
        let volume = enrolled(&mesh, &MemoryDisk::default(), Duration::from_secs(120)).volume;
        let mut keys = (0u32..).map(u32::to_be_bytes);
        for size in (0..=20).rev().map(|bits| 1 << bits) {
            while volume.put(keys.next().unwrap(), vec![0; size]).wait().is_ok() {}
        }
        let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (key, address) = ("11".repeat(32).parse().unwrap(), silent.local_addr().unwrap());
        let servers = TimeServers::new(&[key], None, &address.to_string()).unwrap();
        let clock = Clock::start(servers, &volume).unwrap();
        let limiter =
            PinLimiter::new(volume, Some(Timer::new(&clock, "lock", Duration::MAX).unwrap()));
        let ask = |pin| block_on(limiter.guess("a", pin)).unwrap();
        let verdicts = ["0", "0", "1234", "0", "0", "0"].map(|pin| ask(pin)["verdict"] == "right");
        assert_eq!(verdicts, [false, false, true, false, false, false]);
        assert_eq!(ask("1234"), json!({"verdict": "locked", "remaining": 0}));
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
