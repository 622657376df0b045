//! Ed25519 keys that never leave the enclave, and never sign again once deleted.
//!
//! A paused instance still holds a deleted key in its memory. So a signature is made inside a read,
//! and is released only once the mesh has confirmed that this instance still owns the volume.

use crate::args::{self, VaultArgs};
use crate::serve::{KeyedRequest, PendingAnswer};
use crate::service::{SampleService, ServiceLaunch};
use crate::stored::Stored;
use ed25519_dalek::{Signer, SigningKey};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::sync::Arc;
use tallyguard_sdk::protocol::{PublicKey, Secret};
use tallyguard_sdk::{Error, KeyRange, Proof, Transaction, View, Volume};
use tallyguard_time::{LimitError, SlidingLimit};
use zeroize::Zeroizing;

const NAMES_IN_A_LIST: usize = 1000;

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    Create { key: String },
    Import { key: String, seed: String },
    Sign { key: String, message: String },
    Delete { key: String },
    Describe { key: String },
    List { from: Option<String> },
    ProveDeleted { key: String, nonce: String },
}

impl KeyedRequest for Request {
    fn key(&self) -> Option<String> {
        match self {
            Self::Create { key }
            | Self::Import { key, .. }
            | Self::Sign { key, .. }
            | Self::Delete { key }
            | Self::Describe { key }
            | Self::ProveDeleted { key, .. } => StoredKey::key(key).ok(),
            Self::List { .. } => None,
        }
    }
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

/// Kept for ever under an imported key's public key. A second import would revive a deleted key, or
/// double its daily limit.
#[derive(Serialize, Deserialize)]
struct ImportedAs(String);

impl Stored for ImportedAs {
    const KIND: &'static str = "import";
}

impl StoredKey {
    fn new(seed: Secret) -> Self {
        let public = SigningKey::from_bytes(seed.expose()).verifying_key();
        Self { public: PublicKey(public.to_bytes()), seed: Some(seed) }
    }

    fn describe(&self) -> Value {
        json!({"public_key": self.public, "deleted": self.seed.is_none()})
    }
}

pub struct KeyVault {
    volume: Volume,
    daily_limit: Option<SlidingLimit>,
    is_private: bool,
}

pub fn boot() -> Result<(KeyVault, ServiceLaunch), Error> {
    let VaultArgs { daily_limit, window, service } = args::own()?;
    let launch = ServiceLaunch::boot(service, daily_limit.is_some())?;
    let limit = |(clock, limit)| SlidingLimit::new(clock, "signatures", limit, window);
    let daily_limit = launch.clock.as_ref().zip(daily_limit).map(limit).transpose()?;
    let (volume, is_private) = (launch.volume.clone(), launch.is_private());
    Ok((KeyVault { volume, daily_limit, is_private }, launch))
}

impl SampleService for KeyVault {
    type Request = Request;

    fn answer(self: &Arc<Self>, request: Request) -> PendingAnswer {
        let volume = &self.volume;
        match request {
            Request::Create { key: name } => {
                let key = StoredKey::new(Secret::random());
                let created =
                    volume.transact(|tx| key.save_new(tx, &name).map(|()| key.describe()));
                PendingAnswer::after(created, |created| Ok(created.value))
            }
            Request::Import { .. } if !self.is_private => {
                let why = "the host reads this input, so a key can be imported only over HTTPS";
                PendingAnswer::ready(Err(Error::BadRequest(why.into())))
            }
            Request::Import { key, seed } => {
                let imported = volume.transact(|tx| import(tx, &key, &Zeroizing::new(seed)));
                PendingAnswer::after(imported, |imported| Ok(imported.value))
            }
            Request::Sign { key, message } => {
                let Some(limit) = &self.daily_limit else {
                    return PendingAnswer::after(
                        volume.read(|it| sign(it, &key, &message)),
                        |it| it,
                    );
                };
                let signed = volume.transact(|tx| {
                    let signature = sign(tx, &key, &message)?;
                    limit.spend_in(tx, &key, 1).and(Ok::<_, LimitError>(signature))
                });
                PendingAnswer::after(signed, |signed| Ok(signed.value))
            }
            Request::Delete { key: name } => {
                let deleted = volume.transact(|tx| {
                    let mut record = StoredKey::load(tx, &name)?;
                    // A repeat writes nothing, so a full disk cannot fail it.
                    if record.seed.take().is_some() {
                        self.daily_limit.iter().try_for_each(|limit| limit.clear(tx, &name))?;
                        record.save(tx, &name)?;
                    }
                    Ok::<_, Error>(record.describe())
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
                    let name =
                        |key: &[u8]| String::from_utf8_lossy(&key[prefix.len()..]).into_owned();
                    let names: Vec<_> = page.iter().map(|(key, _)| name(key)).collect();
                    Ok(json!({"keys": names, "next": page.rest().map(|rest| name(rest.start()))}))
                })
            }
            Request::ProveDeleted { key, nonce } => {
                let volume = volume.clone();
                PendingAnswer::in_steps(async move { prove_deleted(&volume, &key, &nonce).await })
            }
        }
    }
}

fn import(tx: &mut Transaction, name: &str, seed: &str) -> Result<Value, Error> {
    let mut bytes = Zeroizing::new([0; 32]);
    let malformed =
        |_| Error::BadRequest("a seed is an Ed25519 private key, in 64 hex digits".into());
    hex::decode_to_slice(seed, &mut *bytes).map_err(malformed)?;
    let key = StoredKey::new(Secret::from_bytes(*bytes));
    let public = key.public.to_string();
    if let Ok(ImportedAs(earlier)) = ImportedAs::load(tx, &public) {
        return Err(Error::BadRequest(format!(
            "that key has been imported before, as {earlier:?}"
        )));
    }
    ImportedAs(name.into()).save_new(tx, &public)?;
    key.save_new(tx, name).map(|()| key.describe())
}

fn sign(view: &View, name: &str, message: &str) -> Result<Value, Error> {
    let seed = StoredKey::load(view, name)?.seed;
    let seed = seed.ok_or_else(|| Error::BadRequest(format!("the key {name:?} was deleted")))?;
    let signature = SigningKey::from_bytes(seed.expose()).sign(message.as_bytes());
    Ok(json!({"signature": hex::encode(signature.to_bytes())}))
}

/// The deletion record, attested, for someone who trusts the operator's root keys but not the host.
async fn prove_deleted(volume: &Volume, name: &str, nonce: &str) -> Result<Value, Error> {
    const MAX_NONCE: usize = 256;
    if nonce.len() > MAX_NONCE {
        return Err(Error::TooLarge { what: "nonce", found: nonce.len(), limit: MAX_NONCE });
    }
    let found = volume.read(|view| {
        let key = StoredKey::load(view, name)?;
        Ok::<_, Error>((ImportedAs::load(view, &key.public.to_string()).is_ok(), key))
    });
    let (was_imported, key) = found.await??;
    if key.seed.is_some() {
        return Err(Error::BadRequest(format!("the key {name:?} has not been deleted")));
    }
    // An imported key may have copies elsewhere, so its proof must not pass for the other kind.
    let kind = if was_imported { "deleted import" } else { "deleted" };
    let record = json!([kind, name, key.public, nonce]).to_string();
    let Proof { quote, position } = volume.prove(record.as_bytes()).await?;
    let counter = position.unverified().counter;
    Ok(json!({"quote": quote, "position": position, "counter": counter, "record": record}))
}
