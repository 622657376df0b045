//! Ed25519 keys that never leave the enclave, and never sign again once deleted.
//!
//! A paused instance still holds a deleted key in its memory. So a signature is made inside a read,
//! and is released only once the mesh has confirmed that this instance still owns the volume.

use crate::serve::PendingAnswer;
use crate::stored::Stored;
use ed25519_dalek::{Signer, SigningKey};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tallyguard_sdk::protocol::{PublicKey, Secret};
use tallyguard_sdk::{Error, KeyRange, Proof, View, Volume};

const NAMES_IN_A_LIST: usize = 1000;

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    Create { key: String },
    Sign { key: String, message: String },
    Delete { key: String },
    Describe { key: String },
    List { from: Option<String> },
    ProveDeleted { key: String, nonce: String },
}

/// Without its seed it is the deletion record, which stays for ever and keeps the name taken.
#[derive(Serialize, Deserialize)]
struct StoredKey {
    public: PublicKey,
    seed: Option<Secret>,
}

impl Stored for StoredKey {
    const KIND: &'static str = "key";
}

impl StoredKey {
    fn generate() -> Self {
        let seed = Secret::random();
        let public = SigningKey::from_bytes(seed.expose()).verifying_key();
        Self { public: PublicKey(public.to_bytes()), seed: Some(seed) }
    }

    fn describe(&self) -> Value {
        json!({"public_key": self.public, "deleted": self.seed.is_none()})
    }
}

pub fn answer(volume: &Volume, request: Request) -> PendingAnswer {
    match request {
        Request::Create { key: name } => {
            let key = StoredKey::generate();
            let created = volume.transact(|tx| key.save_new(tx, &name).map(|()| key.describe()));
            PendingAnswer::after(created, |created| Ok(created.value))
        }
        Request::Sign { key, message } => {
            PendingAnswer::after(volume.read(|view| sign(view, &key, &message)), |signed| signed)
        }
        Request::Delete { key: name } => {
            let deleted = volume.transact(|tx| {
                let record = StoredKey { seed: None, ..StoredKey::load(tx, &name)? };
                record.save(tx, &name).map(|()| record.describe())
            });
            PendingAnswer::after(deleted, |deleted| Ok(deleted.value))
        }
        Request::Describe { key } => {
            PendingAnswer::after(volume.read(|view| StoredKey::load(view, &key)), |key| {
                Ok(key?.describe())
            })
        }
        Request::List { from } => {
            let (prefix, from) = (format!("{}/", StoredKey::KIND), from.unwrap_or_default());
            let range = KeyRange::prefix(&prefix).starting_at(prefix.clone() + &from);
            PendingAnswer::after(volume.scan_page(range, NAMES_IN_A_LIST), move |page| {
                let name = |key: &[u8]| String::from_utf8_lossy(&key[prefix.len()..]).into_owned();
                let names: Vec<_> = page.iter().map(|(key, _)| name(key)).collect();
                Ok(json!({"keys": names, "next": page.rest().map(|rest| name(rest.start()))}))
            })
        }
        Request::ProveDeleted { key, nonce } => {
            PendingAnswer::ready(prove_deleted(volume, &key, &nonce))
        }
    }
}

fn sign(view: &View, name: &str, message: &str) -> Result<Value, Error> {
    let seed = StoredKey::load(view, name)?.seed;
    let seed = seed.ok_or_else(|| Error::BadRequest(format!("the key {name:?} was deleted")))?;
    let signature = SigningKey::from_bytes(seed.expose()).sign(message.as_bytes());
    Ok(json!({"signature": hex::encode(signature.to_bytes())}))
}

/// The deletion record, attested, for someone who trusts the operator's root keys but not the host.
fn prove_deleted(volume: &Volume, name: &str, nonce: &str) -> Result<Value, Error> {
    const MAX_NONCE: usize = 256;
    if nonce.len() > MAX_NONCE {
        return Err(Error::TooLarge { what: "nonce", found: nonce.len(), limit: MAX_NONCE });
    }
    let key = volume.read(|view| StoredKey::load(view, name)).wait()??;
    if key.seed.is_some() {
        return Err(Error::BadRequest(format!("the key {name:?} has not been deleted")));
    }
    let record = json!(["deleted", name, key.public, nonce]).to_string();
    let Proof { quote, position } = volume.prove(record.as_bytes()).wait()?;
    let counter = position.unverified().counter;
    Ok(json!({"quote": quote, "position": position, "counter": counter, "record": record}))
}
