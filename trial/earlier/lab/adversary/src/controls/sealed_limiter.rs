//! A limiter with sealing alone. Its host can neither read nor alter its file, only keep a copy.

use anyhow::{Context, Result};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::{ErrorKind, Read, Write};
use tallyguard_enclave::{DefaultPlatform, Dir, Platform};
use tallyguard_protocol::wire::Format;

const FORMAT: Format = Format::new("accounts", 1);
const FILE: &str = "accounts";
const STAGED: &str = "accounts.new";

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Request {
    Enrol { account: String, pin: String, secret: String, attempts: u32 },
    Guess { account: String, pin: String },
    Remaining { account: String },
}

#[derive(Serialize, Deserialize)]
struct Account {
    pin: String,
    secret: String,
    remaining: u32,
}

pub struct Limiter {
    key: LessSafeKey,
    dir: Dir,
    accounts: BTreeMap<String, Account>,
}

impl Limiter {
    pub fn boot() -> Result<Self> {
        let enclave = DefaultPlatform::default().enter()?;
        let key = enclave.credentials.sealing_key.derive("tallyguard sealed limiter", &[]);
        let key = UnboundKey::new(&AES_256_GCM, key.expose()).expect("the key has 256 bits");
        let key = LessSafeKey::new(key);
        let accounts = match enclave.dir.open(FILE) {
            Err(error) if error.kind() == ErrorKind::NotFound => BTreeMap::new(),
            file => unseal(&key, file?)?,
        };
        Ok(Self { key, dir: enclave.dir, accounts })
    }

    pub fn answer(&mut self, request: Request) -> Result<Value> {
        let answer = match request {
            Request::Enrol { account, pin, secret, attempts } => {
                self.accounts.insert(account, Account { pin, secret, remaining: attempts });
                json!({"remaining": attempts})
            }
            Request::Guess { account, pin } => self.account(&account)?.guess(&pin),
            Request::Remaining { account } => {
                json!({"remaining": self.account(&account)?.remaining})
            }
        };
        self.seal().map(|()| answer)
    }

    fn account(&mut self, name: &str) -> Result<&mut Account> {
        self.accounts.get_mut(name).context("there is no such account")
    }

    fn seal(&self) -> Result<()> {
        let (nonce, mut sealed) = (rand::random(), FORMAT.encode(&self.accounts));
        self.key
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut sealed,
            )
            .expect("the accounts are within the cipher's limit");
        self.dir.create(STAGED)?.write_all(&[&nonce[..], &sealed].concat())?;
        Ok(self.dir.rename(STAGED, FILE)?)
    }
}

fn unseal(key: &LessSafeKey, mut file: impl Read) -> Result<BTreeMap<String, Account>> {
    let (mut nonce, mut sealed) = ([0; NONCE_LEN], Vec::new());
    file.read_exact(&mut nonce)?;
    file.read_to_end(&mut sealed)?;
    let opened = key.open_in_place(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut sealed);
    Ok(FORMAT.decode(opened.ok().context("the file is damaged")?)?)
}

impl Account {
    fn guess(&mut self, pin: &str) -> Value {
        let Some(remaining) = self.remaining.checked_sub(1) else {
            return json!({"verdict": "locked", "remaining": 0});
        };
        self.remaining = remaining;
        if pin == self.pin {
            json!({"verdict": "right", "remaining": remaining, "secret": self.secret})
        } else {
            json!({"verdict": "wrong", "remaining": remaining})
        }
    }
}
